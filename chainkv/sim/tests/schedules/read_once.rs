//! Writes whose keys the gateway looks up for all replicas.

use crate::lab::{ALL, Lab};
use reprise::Span;

const ACCOUNTS: usize = 16;

/// A chain whose accounts each hold 100, and are in no node's memory. Each lies in a block of its own.
fn cold() -> Lab {
    let mut lab = Lab::founded(1);
    for account in 0..ACCOUNTS {
        lab.set(0, &format!("account{account:02}"), "100");
        lab.set(0, &format!("account{account:02}:notes"), &"v".repeat(9_000));
    }
    lab.wait(Span::secs(1));
    lab.start(&ALL);
    lab.await_chain(&ALL);
    ALL.into_iter().for_each(|machine| lab.set(machine, "session", "begun"));
    lab
}

/// The reply, and how long it took.
fn time(lab: &mut Lab, gateway: usize, command: &str) -> (String, Span) {
    let began = lab.now();
    (lab.ask(gateway, command), lab.now() - began)
}

#[test]
fn only_the_gateways_disk_is_read_for_a_transfer() {
    let mut lab = cold();
    let [head, gateway, rest @ ..] = lab.order_of_chain();
    rest.into_iter().chain([head]).for_each(|machine| lab.slow_reads(machine, Span::secs(10)));
    let (reply, took) = time(&mut lab, gateway, "TRANSFER account03 account11 60 ID first");
    assert!(reply == ":1" && took < Span::millis(100), "{reply} after {took}");
    for machine in ALL {
        assert_eq!(lab.ask(machine, "TRANSFER account03 account11 60 ID first"), ":1");
        assert_eq!(lab.ask(machine, "INCRBY account11 0"), ":160");
    }
}

#[test]
fn a_requests_keys_are_read_side_by_side() {
    let mut lab = cold();
    ALL.into_iter().for_each(|machine| lab.slow_reads(machine, Span::millis(10)));
    let accounts = String::from_iter((0..ACCOUNTS).map(|account| format!(" account{account:02}")));
    let (reply, took) = time(&mut lab, 0, &format!("DEL{accounts}"));
    assert!(reply == ":16" && took < Span::millis(150), "{reply} after {took}");
}

#[test]
fn a_gateway_whose_reads_hang_delays_a_write_by_one_retry() {
    let mut lab = cold();
    let [_, gateway, ..] = lab.order_of_chain();
    lab.slow_reads(gateway, Span::secs(40));
    let (reply, took) = time(&mut lab, gateway, "INCR account03");
    assert!(reply == ":101" && took < Span::secs(1), "{reply} after {took}");
}

/// The other write is in the recent changes, in the saved ones, or no longer in memory.
#[test]
fn a_value_that_has_changed_since_its_lookup_is_not_used() {
    for checkpoints in 0..4 {
        let mut lab = cold();
        let [head, gateway, ..] = lab.order_of_chain();
        lab.slow_reads(gateway, Span::millis(40));
        let late = lab.send(gateway, "INCR account03");
        lab.wait(Span::millis(5));
        assert_eq!(lab.ask(head, "INCRBY account03 10"), ":110");
        for _ in 0..checkpoints {
            lab.set(head, "filler", &"v".repeat(3_000));
            lab.wait(Span::millis(10));
        }
        assert_eq!(lab.reply(late), None, "it is still being looked up");
        lab.until(|lab| lab.reply(late).is_some());
        assert_eq!(lab.reply(late).unwrap(), ":111", "after {checkpoints} checkpoints");
    }
}
