//! Injected bugs that `replies` must catch.

use super::{fires, quiet, replace, unloaded, with};
use crate::injected_bug::{InjectedBug, WithBug};

#[test]
fn replies_catches_a_value_with_a_damaged_byte() {
    edits_replies!(CorruptsValues, |bytes| {
        if bytes.starts_with(b"$12\r\nv") {
            bytes[16] ^= 1;
        }
    });
    fires::<CorruptsValues>(&quiet(), "replies", "value that nobody wrote");

    let mut narrow = quiet();
    narrow.report.properties = vec!["linearizability".into()];
    fires::<CorruptsValues>(&narrow, "linearizability", "value that nobody wrote");
}

#[test]
fn an_answer_that_is_not_the_protocol_breaks_linearizability_too() {
    edits_replies!(GarblesLengths, |bytes| replace(bytes, "$12\r\nv", "$1x\r\nv"));
    let mut narrow = quiet();
    narrow.report.properties = vec!["linearizability".into()];
    fires::<GarblesLengths>(&narrow, "linearizability", "malformed reply");
}

#[test]
fn replies_catches_a_status_with_the_wrong_role() {
    edits_replies!(ReportsWrongRole, |bytes| {
        if let Some(at) = bytes.windows(9).position(|line| line == b"role:tail") {
            bytes[at..at + 9].copy_from_slice(b"role:head");
        }
    });
    fires::<ReportsWrongRole>(&quiet(), "replies", "status contradicts itself");
}

#[test]
fn replies_catches_a_false_status_at_rest() {
    edits_replies!(ReportsNoLease, |bytes| replace(bytes, "lease:1", "lease:0"));
    fires::<ReportsNoLease>(&unloaded(), "replies", "status is false");
}

#[test]
fn replies_catches_a_serving_node_that_accepts_recovery() {
    edits_replies!(AcceptsRecovery, |bytes| replace(bytes, "-ERR a chain is serving", "+OK"));
    fires::<AcceptsRecovery>(&unloaded(), "replies", "recovery forced on a serving chain");
}

#[test]
fn replies_catches_a_wrong_password_that_is_accepted() {
    edits_replies!(AcceptsAnyPassword, |bytes| replace(bytes, "-WRONGPASS", "+OK"));
    fires::<AcceptsAnyPassword>(
        &with(unloaded(), &[("password", 1)]),
        "replies",
        "password ignored",
    );
}

#[test]
fn replies_catches_a_transaction_that_is_answered_in_part() {
    edits_replies!(DropsPartOfReply, |bytes| replace(bytes, "*2\r\n+OK\r\n+OK", "*1\r\n+OK"));
    fires::<DropsPartOfReply>(
        &with(quiet(), &[("transactions", 1)]),
        "replies",
        "reply of the wrong shape",
    );
}

#[test]
fn a_bad_reply_that_is_not_reported_neither_ends_the_run_nor_confuses_the_clients() {
    edits_replies!(CorruptsValues, |bytes| {
        if bytes.starts_with(b"$12\r\nv") {
            bytes[16] ^= 1;
        }
    });
    let mut plan = quiet();
    plan.report.properties = vec!["linearizability".into()];
    let (property, symptom) = ("linearizability".into(), "value that nobody wrote".into());
    plan.report.ignore = vec![reprise::plan::IgnoredSymptom { property, symptom }];
    let outcome = crate::run::<WithBug<CorruptsValues>>(&plan);
    assert_eq!(outcome.violation, None);
    assert!(outcome.ignored.is_some());
    assert!(outcome.simulated >= plan.calm_at + plan.calm_for);
}
