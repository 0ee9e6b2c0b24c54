//! Random schedules under a load of `INCR`s. No count may be acknowledged twice or be lost, except
//! by a forced recovery that comes later.

use crate::lab::{ALL, Lab};
use fastrand::Rng;
use reprise::test::{Connection, Span};
use std::collections::BTreeSet;

/// `SCHEDULES=FIRST..END` tries others.
#[allow(clippy::disallowed_methods, reason = "this runs outside the simulation")]
pub fn seeds() -> std::ops::Range<u64> {
    let range = std::env::var("SCHEDULES").unwrap_or("0..20".into());
    let (first, end) = range.split_once("..").expect("SCHEDULES is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[derive(Default)]
pub struct Counter {
    /// Each with its machine, and with the lineage and highest count from when it was sent.
    waiting: Vec<(Connection, usize, (usize, u64))>,
    /// In the order in which they first acknowledged a write, with their counts.
    lineages: Vec<(String, BTreeSet<u64>)>,
}

impl Counter {
    fn latest(&self) -> (usize, u64) {
        let highest = self.lineages.last().and_then(|(_, counts)| counts.last());
        (self.lineages.len().saturating_sub(1), highest.copied().unwrap_or(0))
    }

    pub fn load(&mut self, lab: &mut Lab, machine: usize, span: Span) {
        self.waiting.push((lab.send(machine, "INCR count"), machine, self.latest()));
        let end = lab.now() + span;
        while lab.step(end) {
            if let Some(at) = self.waiting.iter().position(|it| lab.reply(it.0).is_some()) {
                let (conn, machine, floor) = self.waiting.remove(at);
                if let Some(count) = lab.reply(conn).unwrap().strip_prefix(':') {
                    self.acknowledged(lab.field(machine, "lineage"), count.parse().unwrap(), floor);
                }
            }
        }
        lab.wait(end.saturating_sub(lab.now()));
        self.waiting.drain(..self.waiting.len().saturating_sub(20));
    }

    fn acknowledged(&mut self, lineage: String, count: u64, floor: (usize, u64)) {
        let at = self.lineages.iter().position(|(id, _)| *id == lineage).unwrap_or_else(|| {
            self.lineages.push((lineage, BTreeSet::new()));
            self.lineages.len() - 1
        });
        assert!((at, count) > floor, "{:?} follows {floor:?}", (at, count));
        assert!(self.lineages[at].1.insert(count), "{count} was acknowledged twice");
    }

    pub fn finish(&mut self, lab: &mut Lab, machine: usize) {
        let floor = self.latest();
        let reply = lab.persist(machine, "INCR count").expect("the cluster does not serve");
        self.acknowledged(lab.field(machine, "lineage"), reply[1..].parse().unwrap(), floor);
    }
}

pub fn some_time(random: &mut Rng) -> Span {
    let longest = [50, 500, 5_000][random.usize(..3)];
    Span::millis(random.u64(1..longest))
}

fn split_at_random(lab: &mut Lab, random: &mut Rng, mut machines: Vec<usize>) {
    random.shuffle(&mut machines);
    let (one, other) = machines.split_at(random.usize(..machines.len()));
    lab.split(&[one, other]);
}

/// Two nodes have two machines each, so every chain keeps an intact replica within reach.
#[test]
fn two_processes_of_one_node_never_make_two_histories() {
    for seed in seeds() {
        println!("seed {seed}");
        let (mut lab, mut random) =
            (Lab::founded(seed), Rng::with_seed(reprise::plan::salted(seed)));
        let (spares, mut counter) = ([3, 4].map(|node| lab.add_machine(node)), Counter::default());
        lab.start(&spares);
        lab.slow_down(Span::millis([1, 10, 60][random.usize(..3)]));
        for _ in 0..80 {
            let mut machines = vec![0, 1, 2, 3, 4, spares[0], spares[1]];
            random.shuffle(&mut machines);
            match random.u8(..12) {
                0 => lab.start(&machines[..1]),
                1 => lab.pause(&machines[..1]),
                2 | 3 => lab.resume(&machines),
                4 | 5 => lab.split(&[&machines]),
                6..=8 => split_at_random(&mut lab, &mut random, machines.clone()),
                _ => {}
            }
            for &machine in &machines[1..4] {
                counter.load(&mut lab, machine, some_time(&mut random));
            }
        }
        lab.split(&[&ALL]);
        lab.start(&ALL);
        lab.wait(Span::secs(20));
        // No node can know that two disks were not rolled back, which would leave a spare the only replica.
        if lab.field(0, "wait") == "replaced_process" {
            assert!(["n3", "n4", "n3,n4"].contains(&&*lab.field(0, "wait_nodes")));
            lab.recover(&ALL);
            assert!(lab.get(0, "count").parse::<u64>().unwrap() >= counter.latest().1);
        }
        counter.finish(&mut lab, 0);
        assert!(lab.exits().is_empty());
    }
}

#[test]
fn what_a_recovered_cluster_acknowledges_outlasts_every_old_disk() {
    for seed in seeds() {
        println!("seed {seed}");
        let (mut lab, mut random) =
            (Lab::founded(seed), Rng::with_seed(reprise::plan::salted(seed)));
        let mut counter = Counter::default();
        // Only two disks are ever harmed, so each chain keeps an intact replica.
        let mut old_disks = vec![(3, lab.disk(3)), (4, lab.disk(4))];
        lab.slow_down(Span::millis([1, 10, 60][random.usize(..3)]));
        for _ in 0..80 {
            let mut machines = ALL.to_vec();
            random.shuffle(&mut machines);
            let harmed = random.usize(3..5);
            match random.u8(..15) {
                0 | 1 => lab.start(&machines[..random.usize(1..4)]),
                2 => old_disks.push((harmed, lab.disk(harmed))),
                3 => {
                    let (machine, disk) = &old_disks[random.usize(..old_disks.len())];
                    lab.put_disk(*machine, disk);
                    lab.start(&[*machine]);
                }
                4 => {
                    lab.wipe(&[harmed]);
                    lab.start(&[harmed]);
                }
                5 | 6 => lab.split(&[&machines]),
                7 | 8 => split_at_random(&mut lab, &mut random, machines.clone()),
                9..=11 => {
                    let (named, absent) = machines.split_at(random.usize(3..=5));
                    lab.split(&[named, absent]);
                    lab.start(&named[..random.usize(..3)]);
                    counter.load(&mut lab, named[0], some_time(&mut random));
                    lab.send(named[0], &lab.order(named));
                }
                12 => {
                    // Two nodes fall behind, and are then recovered from, with a wiped third.
                    machines.retain(|&it| it < 3);
                    let (ahead, named) = ([machines[0], 3, 4], [machines[1], machines[2], harmed]);
                    lab.split(&[&ahead, &named[..2]]);
                    (0..3).for_each(|_| counter.load(&mut lab, ahead[0], Span::secs(2)));
                    lab.wipe(&[harmed]);
                    lab.start(&[harmed]);
                    lab.split(&[&named, &[ahead[0], 7 - harmed]]);
                    lab.force(&named);
                    (0..3).for_each(|_| counter.load(&mut lab, named[0], some_time(&mut random)));
                }
                _ => {}
            }
            for &machine in &machines[1..3] {
                counter.load(&mut lab, machine, some_time(&mut random));
            }
        }
        lab.split(&[&ALL]);
        (0..20).for_each(|turn| counter.load(&mut lab, turn % 5, Span::secs(1)));
    }
}

/// Any disk but one may come back from any earlier time, or blank. Nobody helps unless three are.
#[test]
fn one_intact_replica_is_enough_however_many_recoveries_the_others_missed() {
    for seed in seeds() {
        println!("seed {seed}");
        let (mut lab, mut random) =
            (Lab::founded(seed), Rng::with_seed(reprise::plan::salted(seed)));
        let (mut old_disks, mut count) = (Vec::new(), 0);
        lab.slow_down(Span::millis([1, 10, 60][random.usize(..3)]));
        for _ in 0..8 {
            old_disks.push(ALL.map(|machine| lab.disk(machine)));
            for _ in 0..random.usize(1..60) {
                count += 1;
                assert_eq!(lab.ask(random.usize(..5), "INCR count"), format!(":{count}"));
            }
            let mut machines = ALL.to_vec();
            random.shuffle(&mut machines);
            lab.kill(&ALL);
            let (wiped, rest) = machines[1..].split_at(random.usize(..=4));
            lab.wipe(wiped);
            for &machine in rest {
                lab.put_disk(machine, &old_disks[random.usize(..old_disks.len())][machine]);
            }
            for &machine in &machines {
                lab.start(&[machine]);
                lab.wait(some_time(&mut random));
            }
            if wiped.len() >= 3 {
                lab.wait(Span::secs(10));
                lab.recover(&ALL);
            }
            lab.await_chain(&ALL);
            lab.wait(Span::secs(3));
        }
        assert_eq!(lab.get(0, "count"), count.to_string());
    }
}

/// The head loses its START, or its disk, once others have entered the new lineage. The order may
/// leave out the only nodes that hold the last counts, which then stay out rather than lose them.
#[test]
fn a_recovery_whose_start_is_lost_makes_no_disk_give_up_a_count() {
    for seed in seeds() {
        println!("seed {seed}");
        let (mut lab, mut random) =
            (Lab::founded(seed), Rng::with_seed(reprise::plan::salted(seed)));
        let (mut machines, mut counter) = (ALL.to_vec(), Counter::default());
        random.shuffle(&mut machines);
        counter.finish(&mut lab, 0);
        let old_disks = ALL.map(|machine| lab.disk(machine));
        lab.slow_down(Span::millis([1, 10, 60][random.usize(..3)]));
        let (named, absent) = machines.split_at(3);
        if random.bool() {
            lab.split(&[&machines[2..]]);
            lab.await_chain(&machines[2..]);
            (0..random.u8(1..60)).for_each(|_| counter.finish(&mut lab, absent[0]));
            lab.put_disk(machines[2], &old_disks[machines[2]]);
        }
        lab.split(&[named, absent]);
        lab.start(named);
        let (_, floor) = counter.latest();
        let old = lab.field(absent[0], "lineage");
        lab.lose(|_, _, kind| ["append", "fetched", "snapshot_offer"].contains(&kind));
        assert_eq!(lab.force(named), "+OK");
        let end = lab.now() + Span::secs(20);
        while named[1..].iter().all(|&it| lab.field(it, "lineage") == old) && lab.step(end) {}
        lab.wait(Span::millis(random.u64(..200)));
        lab.put_disk(named[0], &old_disks[named[0]]);
        lab.lose(|_, _, _| false);
        lab.start(&named[..random.usize(1..=3)]);
        for _ in 0..6 {
            split_at_random(&mut lab, &mut random, ALL.to_vec());
            lab.start(&machines[random.usize(..5)..][..1]);
            counter.load(&mut lab, random.usize(..5), some_time(&mut random));
        }
        lab.split(&[&ALL]);
        (0..20).for_each(|turn| counter.load(&mut lab, turn % 5, Span::secs(1)));
        assert!(lab.exits().is_empty());
        // An entry beyond the fork keeps its disk out even if it never committed.
        if lab.field(absent[0], "serving") == "0" {
            let (kept, entered): (Vec<_>, Vec<_>) =
                ALL.iter().partition(|&&it| lab.field(it, "lineage") == old);
            assert!(!kept.is_empty(), "all five have followed, and no chain serves");
            lab.wipe(&entered);
            lab.start(&entered);
            lab.force(&[kept, entered].concat());
            lab.await_chain(&ALL);
        }
        assert!(lab.get(0, "count").parse::<u64>().unwrap() >= floor);
    }
}
