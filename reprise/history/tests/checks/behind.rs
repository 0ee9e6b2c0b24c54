//! An anomaly hides no other of its promise, and by itself brings no other.

use crate::queues::promise;
use crate::{all_anomalies, record};

/// Each case is checked alone, and then with the loss after it.
#[track_caller]
fn expect_loss_behind(promises: &str, (loss, losing): (&str, &str), cases: &[(&str, &str)]) {
    let names = |lines: &str| {
        let (history, faults) = record(promises, lines).unwrap();
        all_anomalies(&history, &faults)
    };
    for &(name, lines) in cases {
        assert_eq!(names(lines), [name], "{lines}");
        assert_eq!(names(&format!("{lines}; {losing}")), [name, loss], "{lines}");
    }
}

#[test]
fn in_sets() {
    let cases = [
        ("duplicated item", "1 add s a; 1 ok; 1 members s; 1 ok a a"),
        ("phantom item", "1 add s a; 1 ok; 1 members s; 1 ok a x; 1 members s; 1 ok a"),
    ];
    let loss = "1 add s z; 1 ok; 1 members s; 1 ok a";
    expect_loss_behind("sets = ['fresh']", ("lost item", loss), &cases);
    expect_loss_behind("sets = ['fresh']", ("lost item", &format!("{loss} a")), &cases[..1]);
}

#[test]
fn in_queues_and_logs() {
    for (kind, send, take) in
        [("queues", "enqueue q", "dequeue q 9"), ("logs", "publish l", "poll l r")]
    {
        let got = |items| format!("1 {send} a; 1 ok; 1 {send} b; 1 ok; 2 {take}; 2 ok {items}");
        expect_loss_behind(
            &promise(kind, &["at_least_once", "at_most_once", "ordered"]),
            ("lost item", &format!("1 {send} z; 1 ok; @200; 2 {take}; 2 ok")),
            &[
                ("duplicated item", &got("a b b")),
                ("phantom item", &got("a x b")),
                ("reordered items", &got("b a")),
            ],
        );
    }
}

#[test]
fn in_ledgers() {
    expect_loss_behind(
        "ledger = { accounts = 2, opening_balance = 10 }",
        ("lost or repeated transfer", "1 transfer z b a 1; 1 ok; 1 balances a b; 1 ok 7 13"),
        &[
            ("wrong total", "1 transfer t a b 3; 2 balances a b; 2 ok 7 10; 1 ok"),
            ("overdraft", "1 transfer t a b 13; 1 ok; 1 transfer u b a 10; 1 ok"),
        ],
    );
}

#[test]
fn in_registers() {
    expect_loss_behind(
        "registers = ['read_your_writes', 'convergence']\nconverge_within = '1s'",
        ("no convergence", "1 write z 1; 1 ok; @200; 2 read z; 2 ok nil"),
        &[
            ("impossible read", "1 read k; 1 ok x"),
            ("own write missed", "1 write k 1; 1 ok; 1 read k; 1 ok nil"),
        ],
    );
}

#[test]
fn in_transactions() {
    expect_loss_behind(
        "transactions = 'strict_serializable'",
        ("real-time order", "1 txn append z 1; 1 ok; 1 txn read z; 1 ok nil"),
        &[
            ("impossible read", "1 txn append x 1; 1 ok; 1 txn read x; 1 ok 1,7"),
            ("aborted read (G1a)", "1 txn write x 1; 1 fail; 1 txn read x; 1 ok 1"),
            ("internal inconsistency", "1 txn append x 1 read x; 1 ok nil"),
            ("duplicated append", "1 txn append x 1; 1 ok; 1 txn read x; 1 ok 1,1"),
            ("intermediate read (G1b)", "1 txn append x 1 append x 2; 2 txn read x; 2 ok 1; 1 ok"),
            (
                "incompatible order",
                "3 txn append x 1; 4 txn append x 2; 1 txn read x; 1 ok 1,2; 1 txn read x; 1 ok 2,1",
            ),
            ("non-repeatable read", "1 txn append x 1; 2 txn read x read x; 2 ok nil 1; 1 ok"),
            ("lost update", "1 txn read x write x 1; 2 txn read x write x 2; 1 ok nil; 2 ok nil"),
            (
                "read skew (G-single)",
                "1 txn append x 1 append y 1; 2 txn read x read y; 2 ok nil 1; 1 ok",
            ),
            (
                "write skew (G2-item)",
                "1 txn read x append y 1; 2 txn read y append x 2; 1 ok nil; 2 ok nil",
            ),
        ],
    );
}

#[test]
fn a_non_repeatable_read_hides_no_lost_update() {
    let lines = "1 txn append x 1; 2 txn read x read x; 2 ok nil 1; 1 ok; \
                 1 txn read y write y 1; 2 txn read y write y 2; 1 ok nil; 2 ok nil";
    let (history, faults) = record("transactions = 'snapshot_isolation'", lines).unwrap();
    assert_eq!(all_anomalies(&history, &faults), ["lost update", "non-repeatable read"]);
}

/// The anomalies, and whether they are known to be all.
fn look_behind(level: &str, lines: &str) -> (Vec<&'static str>, bool) {
    let (history, faults) = record(&format!("transactions = '{level}'"), lines).unwrap();
    let behind = history.anomalies_behind(&history.check(&faults).anomalies[0], &faults);
    (all_anomalies(&history, &faults), behind.unchecked.is_empty())
}

const READ_SKEW: &str = "read skew (G-single)";

#[test]
fn a_cycle_hides_no_other_that_shares_its_transactions() {
    // The second transaction sees half of the first. What it missed closes another cycle too.
    let skew = "1 txn append x 1 append y 1 read z; 2 txn read x read y read w";
    let ends = "1 ok nil; 2 ok nil 1 nil";
    let cases = [
        ("serializable", format!("{skew}; {ends}"), None),
        (
            "serializable",
            format!("{skew}; 3 txn append z 1 read v; 4 txn append v 1; {ends}; 3 ok nil; 4 ok"),
            None,
        ),
        (
            "serializable",
            format!("{skew}; 3 txn append w 1 read x; {ends}; 3 ok nil"),
            Some("write skew (G2-item)"),
        ),
        (
            "snapshot_isolation",
            format!("{skew}; 3 txn append w 1; 4 txn read w read x; {ends}; 3 ok; 4 ok 1 nil"),
            Some("long fork (G-nonadjacent)"),
        ),
        (
            "strict_serializable",
            "1 txn append x 1 append y 1; 1 ok; 3 txn append z 1; 3 ok; \
             2 txn read x read y read z; 2 ok nil 1 nil"
                .into(),
            Some("real-time order"),
        ),
    ];
    for (level, lines, other) in cases {
        let expected = Vec::from_iter([READ_SKEW].into_iter().chain(other));
        assert_eq!(look_behind(level, &lines), (expected, true), "{lines}");
    }
}

#[test]
fn an_outdated_read_of_a_list_still_shows_what_it_saw() {
    // The third transaction reads from one that then reads from it.
    let start =
        "1 txn append x 1 read y; 2 txn read x append x 2; 3 txn read x append x 3 append y 1";
    let lines = format!("{start}; 1 ok 1; 2 ok 1; 3 ok 1; 1 txn read x; 1 ok 1,2,3");
    let flow = "circular information flow (G1c)";
    assert_eq!(look_behind("serializable", &lines), (vec!["lost update", flow], true));

    let lines = "1 txn append x 1 append y 1; 2 txn read x read x read y; 2 ok nil 1 nil; 1 ok";
    assert_eq!(look_behind("serializable", lines), (vec!["non-repeatable read", READ_SKEW], true));
}

#[test]
fn an_anomaly_that_may_hide_another_leaves_its_promise_unchecked() {
    let cases = [
        ("internal inconsistency", "1 txn append x 1 read x; 1 ok nil"),
        ("intermediate read (G1b)", "1 txn append x 1 append x 2; 2 txn read x; 2 ok 1; 1 ok"),
        (
            "incompatible order",
            "3 txn append x 1; 4 txn append x 2; 1 txn read x; 1 ok 1,2; 1 txn read x; 1 ok 2,1",
        ),
        ("lost update", "1 txn read x write x 1; 2 txn read x write x 2; 1 ok nil; 2 ok nil"),
        ("stale read", "1 txn write x 1; 1 ok; 1 txn write x 2; 1 ok; 1 txn read x; 1 ok 1"),
        (
            READ_SKEW,
            "1 txn write x 1 write y 1; 3 txn write y 2; 2 txn read x read y; 2 ok nil 1; 1 ok; 3 ok",
        ),
    ];
    for (name, lines) in cases {
        let lines = format!("{lines}; 1 txn append z 1; 1 ok; 1 txn read z; 1 ok 1");
        assert_eq!(look_behind("strict_serializable", &lines), (vec![name], false), "{lines}");
    }
}

#[test]
fn cycles_that_are_too_many_to_try_leave_the_promise_unchecked() {
    // Each transaction reads from every earlier one, and one more sees the last but not the first.
    let history = |count: usize| {
        let reads = |nth| String::from_iter((0..nth).map(|key| format!(" read k{key}")));
        let calls = (0..count).map(|nth| format!("{nth} txn append k{nth} 1{}; ", reads(nth)));
        let ends = (0..count).map(|nth| format!("{nth} ok{}; ", " 1".repeat(nth)));
        let lines = String::from_iter(calls.chain(ends));
        let lines = lines.replacen("append k0 1", "append k0 1 append x 1", 1);
        format!("r txn read x read k{}; {lines}r ok nil 1", count - 1)
    };
    assert_eq!(look_behind("serializable", &history(8)), (vec![READ_SKEW], true));
    assert_eq!(look_behind("serializable", &history(30)), (vec![READ_SKEW], false));
}
