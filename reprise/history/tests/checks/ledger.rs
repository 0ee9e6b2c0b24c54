use crate::random::{Op, Outcome, missed_percent, ops};
use crate::{expect, try_report};
use fastrand::Rng;
use itertools::Itertools;

const LEDGER: &str = "[ledger]\naccounts = 2\nopening_balance = 10";

#[test]
fn each_anomaly_is_named() {
    let retried = |balances| {
        format!("1 transfer t a b 3; 1 transfer t a b 3; 1 ok; 2 balances a b; 2 ok {balances}")
    };
    let overdrawn = "1 transfer t a b 11; 1 ok; 2 balances a b; 2 ok -1 21";
    expect(
        LEDGER,
        &[
            ("pass", &retried("7 13")),
            ("wrong total", &retried("7 10")),
            ("lost or repeated transfer", &retried("4 16")),
            ("lost or repeated transfer", &retried("10 10")),
            ("stale read", &retried("10 10; 2 balances a b; 2 ok 7 13")),
            ("lost or repeated transfer", &retried("4 16; 2 balances a b; 2 ok 7 13")),
            ("lost or repeated transfer", "1 transfer t a b 3; 1 fail; 2 balances a; 2 ok 7"),
            ("lost or repeated transfer", "1 transfer t a b 3; 2 balances a; 2 ok 8"),
            (
                "no order of transfers",
                "1 transfer t a b 3; 2 balances a; 2 ok 7; 2 balances b; 2 ok 10",
            ),
            ("overdraft", overdrawn),
            ("overdraft", "1 transfer t a b 11; 2 balances a; 2 ok -1"),
            ("unchecked", "1 transfer t a b 3; 1 ok; 2 balances a; 2 ok 7"),
        ],
    );
    expect(&format!("{LEDGER}\nmay_overdraw = true"), &[("pass", overdrawn)]);
    let late = |balances| format!("{}; @110; 2 balances a b; 2 ok {balances}", retried("10 10"));
    expect(
        &format!("converge_within = '5s'\n{LEDGER}\nstale_reads = true"),
        &[("pass", &late("7 13")), ("lost or repeated transfer", &late("10 10"))],
    );
}

#[test]
fn the_one_transfer_that_would_explain_a_balance_is_named() {
    let evidence = |second, balance| {
        let transfers = format!("1 transfer t1 a b 3; 1 ok; 1 transfer t2 a b {second}; 1 ok");
        let report = try_report(LEDGER, &format!("{transfers}; 2 balances a; 2 ok {balance}"));
        report.unwrap().anomalies[0].evidence.join("\n")
    };
    for (balance, fate) in [(9, "`t1` was lost."), (3, "`t1` was counted twice.")] {
        let evidence = evidence(1, balance);
        assert!(evidence.ends_with(fate) && !evidence.contains("t2"), "{evidence}");
    }
    let either = evidence(3, 7);
    assert!(either.contains("t1") && either.contains("t2") && !either.contains("was"), "{either}");
}

#[test]
fn a_balance_that_is_only_bounded_is_counted() {
    let doubts = (0..13).map(|it| format!("1 transfer t{it} a b 2")).join(";");
    let report =
        |balance| try_report(LEDGER, &format!("{doubts}; 2 balances a; 2 ok {balance}")).unwrap();
    assert_eq!((report(8).balances_only_bounded, report(8).anomalies.len()), (1, 0));
    assert_eq!(report(9).anomalies[0].name, "no order of transfers");
    assert_eq!(report(11).anomalies.len(), 1);
    let vague = format!("1 transfer t b a 1; 1 ok; {doubts}; @110; 2 balances a b; 2 ok 11 9");
    expect(LEDGER, &[("unchecked", &vague)]);
}

#[test]
fn transfers_that_seemed_lost_may_come_late_but_only_once() {
    let lost = (1..=4).map(|it| format!("1 transfer t{it} a b {it};")).join("");
    let unseen = "2 balances a b; 2 ok 11 9;".repeat(100);
    let history = |seen: &[i64]| {
        let reads =
            seen.iter().map(|it| format!("2 balances a b; 2 ok {it} {}", 20 - it)).join(";");
        format!("1 transfer t b a 1; 1 ok; {lost}{unseen}@110;{reads}")
    };
    expect(LEDGER, &[("pass", &history(&[8, 7, 1])), ("pass", &history(&[2, 1]))]);
    expect(LEDGER, &[("no order of transfers", &history(&[8, 7, 6]))]);
}

#[derive(Clone, Copy)]
enum Action {
    Transfer(usize),
    /// What the first account held.
    Read(i64),
}

/// What each transfer does to the first account.
const EFFECTS: [i64; 5] = [-7, 3, -6, 8, 3];

/// Runs the calls in every order that real time allows.
fn can_finish(ops: &[Op<Action>], left: &[usize], done: &[usize]) -> bool {
    let balance = 10 + done.iter().unique().map(|&it| EFFECTS[it]).sum::<i64>();
    let mut ready =
        left.iter().filter(|&&it| !left.iter().any(|&other| ops[other].precedes(&ops[it])));
    (0..=20).contains(&balance)
        && (left.iter().all(|&it| !ops[it].is_ok())
            || ready.any(|&next| {
                let left = left.iter().copied().filter(|&it| it != next).collect_vec();
                match ops[next].what {
                    Action::Read(seen) => seen == balance && can_finish(ops, &left, done),
                    Action::Transfer(name) => can_finish(ops, &left, &[done, &[name]].concat()),
                }
            }))
}

fn missed(reads: &[usize], promises: &str, is_legal: fn(&[Op<Action>]) -> bool) -> u64 {
    let generate = |rng: &mut Rng| {
        let mut applied = Vec::new();
        ops(rng, 7, |rng, number| {
            if reads.contains(&number) {
                let seen = applied.iter().filter(|_| rng.u8(..6) > 0);
                return Action::Read(10 + seen.map(|&it: &usize| EFFECTS[it]).sum::<i64>());
            }
            let name = rng.usize(..EFFECTS.len());
            applied.extend((!applied.contains(&name) || rng.u8(..4) == 0).then_some(name));
            Action::Transfer(name)
        })
    };
    let print = |_, op: &Op<Action>| match op.what {
        Action::Read(seen) => ("balances a b".into(), format!("{seen} {}", 20 - seen)),
        Action::Transfer(name) => {
            let accounts = if EFFECTS[name] < 0 { "a b" } else { "b a" };
            (format!("transfer t{name} {accounts} {}", EFFECTS[name].abs()), String::new())
        }
    };
    missed_percent(promises, generate, print, is_legal)
}

#[test]
fn each_balance_by_itself_agrees_with_brute_force() {
    let is_legal = |ops: &[Op<Action>]| {
        let read @ Op { what: Action::Read(seen), .. } = &ops[5] else { unreachable!() };
        let attempts = |name| {
            ops.iter().filter(move |op| matches!(op.what, Action::Transfer(it) if it == name))
        };
        let may =
            |name| attempts(name).any(|op| op.outcome != Outcome::Failed && !read.precedes(op));
        let must = |name| attempts(name).any(|op| op.precedes(read));
        !read.is_ok()
            || (0..EFFECTS.len()).powerset().any(|done| {
                (0..EFFECTS.len())
                    .all(|name| if done.contains(&name) { may(name) } else { !must(name) })
                    && *seen == 10 + done.iter().map(|&it| EFFECTS[it]).sum::<i64>()
            })
    };
    // Reads that may be stale need not fit one order, and these may be so for no time at all.
    let promises =
        format!("converge_within = '0s'\n{LEDGER}\nmay_overdraw = true\nstale_reads = true");
    assert_eq!(missed(&[5], &promises, is_legal), 0);
}

#[test]
fn a_ledger_agrees_with_brute_force() {
    let is_legal = |ops: &[Op<Action>]| {
        can_finish(
            ops,
            &ops.iter().positions(|it| it.outcome != Outcome::Failed).collect_vec(),
            &[],
        )
    };
    assert_eq!(missed(&[3, 5, 6], LEDGER, is_legal), 0);
}

#[test]
fn stale_reads_allow_no_overdraft() {
    let lines =
        |middle| format!("1 transfer t a b 90; 1 ok; {middle}; @110; 1 balances a b; 1 ok 5 195");
    expect(
        "ledger = { accounts = 2, opening_balance = 100, stale_reads = true }\nconverge_within = '2s'",
        &[
            ("overdraft", &lines("1 transfer u a b 80; 1 ok; 2 transfer v b a 75; 2 ok")),
            ("pass", &lines("1 transfer u a b 80; 2 transfer v b a 75; 1 ok; 2 ok")),
        ],
    );
}
