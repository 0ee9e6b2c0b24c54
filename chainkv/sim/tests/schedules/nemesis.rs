//! The faults with which `chainkv-audit` strikes real processes, many times faster. After each that
//! harms disks, all five nodes must form a chain, and none may have exited.

use crate::lab::{ALL, Lab};
use chainkv_fuzz::Memory;
use fastrand::Rng;
use reprise::test::{Connection, Span};
use std::sync::Arc;

struct Nemesis {
    lab: Lab,
    random: Rng,
    backups: Vec<Arc<Memory>>,
    increments: Vec<Connection>,
}

impl Nemesis {
    /// Lets time pass under load. Now and then a node gets no processor for a while.
    fn idle(&mut self, millis: u64) {
        for _ in 0..millis / 50 {
            let Nemesis { lab, random, .. } = self;
            let (machine, key) = (random.usize(..5), random.u8(..60));
            lab.send(machine, &format!("SET key{key} {}", "v".repeat(random.usize(1..200))));
            self.increments.push(lab.send(machine, "INCR count"));
            lab.wait(Span::millis(50));
            if random.u8(..100) == 0 {
                lab.pause(&[machine]);
                lab.wait(Span::millis(random.u64(..1_500)));
                lab.resume(&[machine]);
            }
        }
    }

    fn idle_up_to(&mut self, millis: u64) {
        let millis = self.random.u64(..millis);
        self.idle(millis);
    }

    fn idle_until(&mut self, what: &str, mut holds: impl FnMut(&mut Lab) -> bool) {
        let end = self.lab.now() + Span::secs(120);
        while !holds(&mut self.lab) {
            let fields =
                ["lineage", "blank", "promised", "last_position", "rebuild_bytes", "chain"];
            let states = || ALL.map(|it| fields.map(|name| self.lab.field(it, name)).join(" "));
            assert!(self.lab.now() < end, "waited in vain for {what}: {:#?}", states());
            self.idle(50);
        }
    }

    /// All machines in random order, of which the first is in the newest chain.
    fn aim(&mut self) -> [usize; 5] {
        let is_intact = |lab: &Lab, machine| {
            let counter =
                |it| lab.field(it, "promised")[1..].split('.').next()?.parse::<u64>().ok();
            has_started(lab, machine) && ALL.iter().all(|&it| counter(it) <= counter(machine))
        };
        self.idle_until("a chain", |lab| ALL.iter().any(|&it| is_intact(lab, it)));
        let mut machines = ALL;
        self.random.shuffle(&mut machines);
        let member = machines.iter().position(|&it| is_intact(&self.lab, it));
        machines.swap(0, member.unwrap());
        machines
    }

    fn back_up(&mut self) {
        self.backups.clear();
        for machine in ALL {
            self.backups.push(self.lab.disk(machine));
            self.idle_up_to(400);
        }
    }

    /// Keeps some nodes away until they need a snapshot.
    fn interrupt(&mut self) {
        let (machines, count) = (self.aim(), self.random.usize(1..=2));
        let (struck, others) = machines.split_at(count);
        if self.random.bool() {
            self.lab.kill(struck);
            self.idle(4_500);
            self.lab.start(struck);
        } else {
            self.lab.split(&[struck, others]);
            self.idle(4_500);
            self.lab.split(&[&ALL]);
        }
    }

    fn harm_disks(&mut self, rolls_back: bool) {
        if rolls_back && (self.backups.is_empty() || self.random.u8(..3) == 0) {
            self.back_up();
        }
        let (machines, count) = (self.aim(), [1, 2, 4, 4][self.random.usize(..4)]);
        let struck = &machines[1..=count];
        println!("{} {struck:?} are {}", self.lab.now(), if rolls_back { "old" } else { "wiped" });
        let killed = if count == 4 { &machines } else { struck };
        self.lab.kill(killed);
        for &machine in struck {
            let blank = Arc::default();
            self.lab.put_disk(machine, if rolls_back { &self.backups[machine] } else { &blank });
        }
        self.idle_up_to(2_000);
        if self.random.u8(..4) == 0 {
            self.lab.start(&machines[..1]);
        }
        for &machine in killed {
            self.lab.start(&[machine]);
            self.idle_up_to(300);
        }
        if count == 4 && !rolls_back {
            self.idle(2_000);
            self.idle_until("a recovery", |lab| {
                let is_serving = ALL.iter().any(|&it| lab.field(it, "serving") == "1");
                if !is_serving {
                    lab.send(0, &lab.order(&ALL));
                }
                is_serving
            });
        }
        self.idle_until("a chain of five", |lab| {
            let promised = lab.field(0, "promised");
            ALL.iter().all(|&it| has_started(lab, it) && lab.field(it, "promised") == promised)
        });
    }
}

fn has_started(lab: &Lab, machine: usize) -> bool {
    lab.field(machine, "chain") != "none"
        && lab.field(machine, "last_position").starts_with(&lab.field(machine, "promised"))
}

#[test]
fn no_order_of_wipes_and_rollbacks_makes_a_node_exit_or_stay_out() {
    for seed in crate::random::seeds() {
        println!("seed {seed}");
        let (mut lab, mut random) = (Lab::new(seed), Rng::with_seed(reprise::plan::salted(seed)));
        let delay = [1, 10, 60][random.usize(..3)];
        // A copy must be faster than the load.
        lab.settings.chunk_bytes = 256 + 40 * delay;
        lab.start(&ALL);
        lab.recover(&ALL);
        lab.slow_down(Span::millis(delay));
        let mut nemesis = Nemesis { lab, random, backups: Vec::new(), increments: Vec::new() };
        for _ in 0..12 {
            nemesis.idle_up_to(2_000);
            match nemesis.random.u8(..5) {
                0 | 1 => nemesis.interrupt(),
                fault => nemesis.harm_disks(fault > 2),
            }
            assert!(nemesis.lab.exits().is_empty(), "a node has exited");
        }
        let Nemesis { mut lab, increments, .. } = nemesis;
        let replies = increments.into_iter().filter_map(|conn| lab.reply(conn));
        let mut counts: Vec<u64> =
            replies.filter_map(|reply| reply.strip_prefix(':')?.parse().ok()).collect();
        counts.sort_unstable();
        assert!(counts.is_sorted_by(|a, b| a < b), "a count was acknowledged twice");
        lab.await_chain(&ALL);
        assert!(lab.get(0, "count").parse().ok() >= counts.pop());
    }
}
