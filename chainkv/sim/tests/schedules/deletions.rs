//! Random schedules on disks that cannot hold two copies of the data.

use crate::lab::{ALL, Lab};
use crate::random::{Counter, seeds, some_time};
use fastrand::Rng;
use reprise::Span;

const KEYS: usize = 150;

struct Schedule {
    lab: Lab,
    random: Rng,
    counter: Counter,
    deletions: usize,
}

impl Schedule {
    /// Leaves one or two nodes further behind than the log reaches, with little room. Gives all
    /// machines, those first, and how many they are.
    fn leave_behind(&mut self) -> (Vec<usize>, usize) {
        let Schedule { lab, random, counter, .. } = self;
        let (mut machines, count) = (ALL.to_vec(), random.usize(1..=2));
        random.shuffle(&mut machines);
        let (behind, rest) = machines.split_at(count);
        lab.split(&[rest]);
        lab.await_chain(rest);
        (0..20).for_each(|key| lab.set(rest[0], &format!("key{key}"), &"b".repeat(3_000)));
        counter.finish(lab, rest[0]);
        behind.iter().for_each(|&it| lab.leave_room(it, random.usize(..30)));
        (machines, count)
    }

    /// Stops a few events after one of these machines has begun to delete its data, if one does.
    fn await_deletion(&mut self, machines: &[usize]) {
        let Schedule { lab, random, deletions, .. } = self;
        let end = lab.now() + Span::secs(8);
        while lab.step(end) {
            if machines.iter().any(|&it| lab.field(it, "last_index") == "0") {
                *deletions += 1;
                let most = [4, 40, 2_000][random.usize(..3)];
                (0..random.usize(..most)).for_each(|_| _ = lab.step(end));
                return;
            }
        }
    }

    /// A crash, a wipe, a partition or an order, and then some load. Every order names `intact`.
    fn strike(&mut self, intact: usize, may_wipe: &[usize]) {
        let Schedule { lab, random, counter, .. } = self;
        let mut machines = ALL.to_vec();
        random.shuffle(&mut machines);
        let (some, others) = machines.split_at(random.usize(3..=5));
        match random.u8(..6) {
            0 => lab.start(&machines[..random.usize(1..=5)]),
            1 => {
                let wiped = &may_wipe[..random.usize(..=may_wipe.len())];
                lab.wipe(wiped);
                lab.start(wiped);
            }
            2 if some.contains(&intact) => {
                lab.split(&[some, others]);
                lab.force(some);
            }
            _ => lab.split(&[some, others]),
        }
        machines.iter().for_each(|&it| counter.load(lab, it, some_time(random)));
    }
}

/// An operator is needed if three disks are blank, or if a member of a recovery was wiped before the
/// disks with entries beyond its fork returned.
fn help_if_needed(lab: &mut Lab) {
    let epoch = |it: &usize| lab.field(*it, "promised")[1..].split('.').next()?.parse::<u64>().ok();
    let used: Vec<_> = ALL.into_iter().filter(|&it| lab.field(it, "blank") == "0").collect();
    let newest = used.iter().copied().max_by_key(epoch).unwrap();
    let (kept, others): (Vec<_>, Vec<_>) =
        ALL.iter().partition(|&&it| lab.field(it, "lineage") == lab.field(newest, "lineage"));
    if used.len() < 3 || !others.is_empty() {
        lab.wipe(&others);
        lab.start(&others);
        lab.force(&[kept, others].concat());
    }
    lab.await_chain(&ALL);
}

#[test]
fn no_fault_at_or_after_a_deletion_loses_a_count() {
    let mut deletions = 0;
    for seed in seeds() {
        println!("seed {seed}");
        let (mut lab, random) = (Lab::founded(seed), Rng::with_seed(reprise::plan::salted(seed)));
        (0..KEYS).for_each(|key| lab.set(0, &format!("key{key}"), &"a".repeat(3_000)));
        let mut it = Schedule { lab, random, counter: Counter::default(), deletions: 0 };
        let (machines, count) = it.leave_behind();
        let intact = machines[count];
        let hear = &machines[..it.random.usize(count + 1..=5)];
        it.lab.split(&[hear]);
        if it.random.u8(..3) == 0 && hear.len() >= 3 {
            it.lab.start(hear);
            it.lab.force(hear);
        }
        it.await_deletion(&machines[..count]);
        // Two disks at most, so that every chain keeps an intact replica.
        let mut may_wipe: Vec<_> = ALL.into_iter().filter(|&it| it != intact).collect();
        it.random.shuffle(&mut may_wipe);
        (0..4).for_each(|_| it.strike(intact, &may_wipe[..2]));
        let Schedule { mut lab, mut counter, .. } = it;
        deletions += it.deletions;
        ALL.into_iter().for_each(|it| lab.lift_room_limit(it));
        lab.split(&[&ALL]);
        lab.wait(Span::secs(10));
        help_if_needed(&mut lab);
        counter.finish(&mut lab, 0);
        assert!(lab.get(0, "key0").starts_with('b') && lab.get(0, "key20").starts_with('a'));
    }
    println!("DELETIONS {deletions}");
    assert!(deletions > 0);
}
