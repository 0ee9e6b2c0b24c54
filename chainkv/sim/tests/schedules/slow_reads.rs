//! Disks that sync promptly but are slow to read, under clients that only read.

use crate::lab::{ALL, Lab};
use reprise::Span;

const KEYS: usize = 200;

/// A chain that has none of its keys in memory.
fn cold(seed: u64) -> Lab {
    let mut lab = Lab::founded(seed);
    (0..KEYS).for_each(|key| lab.set(0, &format!("key{key}"), &"v".repeat(100)));
    lab.wait(Span::secs(1));
    lab.start(&ALL);
    lab.await_chain(&ALL);
    lab.wait(Span::secs(2));
    lab
}

/// Sends a read of each key in this range, ten a second.
fn read(lab: &mut Lab, gateway: usize, keys: std::ops::Range<usize>) {
    for key in keys {
        lab.send(gateway, &format!("GET key{key}"));
        lab.wait(Span::millis(100));
    }
}

#[test]
fn a_tail_that_is_slow_to_read_is_dropped_and_stays_out_until_that_recovers() {
    for (seed, lag) in (0..).zip([600, 1_000, 3_000, 40_000].map(Span::millis)) {
        let mut lab = cold(seed);
        let [others @ .., tail] = lab.order_of_chain();
        lab.slow_reads(tail, lag);
        read(&mut lab, others[1], 0..50);
        assert!(lab.is_chain(&others), "reads take {lag}, and the tail is still there");
        let promised = lab.field(others[0], "promised");
        read(&mut lab, others[1], 50..KEYS);
        assert_eq!(lab.field(others[0], "promised"), promised);
        lab.slow_reads(tail, Span::ZERO);
        lab.wait(lag);
        lab.await_chain(&ALL);
    }
}

#[test]
fn the_chain_stays_if_every_disk_is_as_slow_to_read() {
    slow_down_every_disk(0, &[300, 600, 1_000]);
}

#[test]
fn the_chain_stays_if_every_read_takes_seconds() {
    slow_down_every_disk(3, &[3_000]);
}

#[test]
fn the_chain_stays_if_no_disk_answers_a_read() {
    slow_down_every_disk(4, &[40_000]);
}

fn slow_down_every_disk(first_seed: u64, lags_ms: &[u64]) {
    for (seed, lag) in (first_seed..).zip(lags_ms.iter().copied().map(Span::millis)) {
        let mut lab = cold(seed);
        let promised = lab.field(0, "promised");
        ALL.into_iter().for_each(|machine| lab.slow_reads(machine, lag));
        read(&mut lab, 0, 0..KEYS);
        assert_eq!(lab.field(0, "promised"), promised, "reads take {lag}");
    }
}
