//! What lies beyond one process's life: memory that outlives it, and the other machines.

use crate::lab::Program;
use serde_json::{Value, json};
use std::sync::LazyLock;

static PROGRAM: LazyLock<Program> = LazyLock::new(|| Program::compile("machines.c", &[]));

#[test]
fn named_shared_memory_outlives_a_crash_unattached_but_not_a_power_loss() {
    for (action, lives) in [("crash", "2 2 1"), ("power_loss", "1 1 1")] {
        let fault = json!([{ "at": "1s", "lasts": "1s", "target": "all", "do": action }]);
        let expected = ["1 1 1", lives].map(|it| format!("attached 0, lives {it}"));
        assert_eq!(PROGRAM.simulate("lives", 1, fault).lines, expected, "{action}");
    }
}

#[test]
fn the_clock_steps_at_every_place_in_a_loop_that_reads_it() {
    assert_eq!(PROGRAM.simulate("clock", 1, json!([])).lines, ["measured"]);
}

#[test]
fn only_one_machine_gets_an_address_that_all_hint_at() {
    assert_eq!(heard("hint", json!([])), ["0", "0", "1"]);
}

/// The sorted lines of three machines.
fn heard(case: &str, faults: Value) -> Vec<String> {
    let mut lines = PROGRAM.simulate_on::<3>(case, 1, faults, false).lines;
    lines.sort();
    lines
}

#[test]
fn a_datagram_to_a_group_reaches_each_machine_once_unless_it_is_cut_off() {
    let cut = json!([{ "at": "1200ms", "lasts": "2s", "target": { "nodes": [2] }, "do": { "partition": {} } }]);
    for group in ["239.1.2.3", "255.255.255.255", "10.0.0.255"] {
        let expected = ["1: 111", "1: 111", "1: 111", "2: 001", "2: 110", "2: 110"];
        assert_eq!(heard(group, cut.clone()), expected, "{group}");
    }
}

#[test]
fn multicast_reaches_only_members_and_its_sender_only_if_it_loops() {
    assert_eq!(heard("no_members", json!([]))[..3], ["1: 000"; 3]);
    assert_eq!(heard("no_loop", json!([]))[..3], ["1: 011", "1: 101", "1: 110"]);
}

#[test]
fn a_port_that_is_open_only_on_loopback_refuses_other_machines() {
    let lines = PROGRAM.simulate_on::<2>("knock", 1, json!([]), false).lines;
    assert_eq!(lines, ["Connection refused", "open"].repeat(2));
}
