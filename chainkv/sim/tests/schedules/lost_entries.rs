//! Messages of some kinds are all lost on some links, while heartbeats arrive. Writes stop once, for
//! under four seconds, and all five form a chain again afterwards.

use crate::lab::{ALL, Lab};
use reprise::Span;

const ENTRIES: &[&str] = &["append", "fetched"];
const STOP_MAX: Span = Span::secs(4);

/// For each place in the chain, loses these kinds on the links for which `is_hit(victim, from, to)`.
fn play(kinds: &'static [&str], is_hit: fn(usize, usize, usize) -> bool, changes_max: u64) {
    for seed in 0..15 {
        let mut lab = Lab::founded(seed);
        let (chain, place) = (lab.order_of_chain(), seed as usize % 5);
        let (victim, gateway) = (chain[place], chain[(place + 2) % 5]);
        lab.set(gateway, "key", "before");
        lab.wait(Span::millis(1_000 + 37 * seed));
        let before = epoch(&lab, gateway);
        lab.lose(move |from, to, kind| is_hit(victim, from, to) && kinds.contains(&kind));
        let stop = lab.longest_stop(gateway, Span::secs(40));
        assert!(stop < STOP_MAX, "with seed {seed}, writes stopped for {stop}");
        let changes = epoch(&lab, gateway) - before;
        assert!(changes <= changes_max, "with seed {seed}, {changes} chains were proposed");
        lab.lose(|_, _, _| false);
        lab.await_chain(&ALL);
    }
}

fn epoch(lab: &Lab, machine: usize) -> u64 {
    lab.field(machine, "promised")[1..].split('.').next().unwrap().parse().unwrap()
}

#[test]
fn writes_go_on_without_a_node_that_can_send_no_entries() {
    play(ENTRIES, |victim, from, _| from == victim, 5);
}

#[test]
fn writes_go_on_without_a_node_that_can_receive_no_entries() {
    play(ENTRIES, |victim, _, to| to == victim, 5);
}

#[test]
fn writes_go_on_without_a_node_that_can_do_neither() {
    play(ENTRIES, |victim, from, to| from == victim || to == victim, 5);
}

/// The node can copy and be copied, so it is tried again after each probation.
#[test]
fn writes_go_on_whichever_of_the_chains_messages_a_node_loses() {
    for kind in [&["append"], &["synced"], &["ack"]] {
        play(kind, |victim, from, _| from == victim, 16);
    }
}

#[test]
fn a_node_whose_log_nobody_can_copy_is_left_out_of_a_change_that_had_another_cause() {
    for seed in 0..16 {
        let mut lab = Lab::founded(seed);
        let [head, _, gateway, leaver, _] = lab.order_of_chain();
        lab.wait(Span::secs(1));
        lab.lose(move |from, _, kind| from == head && ENTRIES.contains(&kind));
        lab.send(gateway, "SET key early");
        lab.wait(Span::millis(20));
        assert_eq!(lab.ask(leaver, "CHAINKV RESTART"), "+OK");
        let stop = lab.longest_stop(gateway, Span::secs(20));
        assert!(stop < STOP_MAX * 2, "with seed {seed}, writes stopped for {stop}");
    }
}
