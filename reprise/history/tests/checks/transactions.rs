use crate::random::{Op, Outcome, follows_real_time, missed_percent, ops, orders};
use crate::{expect, try_report, verdict};
use fastrand::Rng;
use itertools::Itertools;

const LEVELS: [&str; 4] =
    ["read_committed", "snapshot_isolation", "serializable", "strict_serializable"];
const WRITE_SKEW: &str = "1 txn read x write y 1; 2 txn read y write x 1; 1 ok nil; 2 ok nil";

fn promise(level: &str) -> String {
    format!("transactions = '{level}'")
}

#[test]
fn each_anomaly_is_named_from_the_level_that_forbids_it() {
    let cases = [
        (0, "impossible read", "1 txn read x; 1 ok 7"),
        (0, "impossible read", "1 txn read x; 1 ok 7; 1 txn append x 7; 1 ok"),
        (0, "aborted read (G1a)", "1 txn append x 1; 1 fail; 1 txn read x; 1 ok [1]"),
        (0, "intermediate read (G1b)", "1 txn write x 1 write x 2; 1 ok; 1 txn read x; 1 ok 1"),
        (0, "internal inconsistency", "1 txn append x 1 read x; 1 ok {}"),
        (0, "internal inconsistency", "1 txn read x write x 1; 1 ok 1"),
        (0, "duplicated append", "1 txn append x 1; 2 txn read x; 2 ok 1,1"),
        (
            0,
            "incompatible order",
            "1 txn append x 1; 2 txn append x 2; 3 txn read x; 3 ok 1,2; 3 txn read x; 3 ok 2,1",
        ),
        (
            0,
            "write cycle (G0)",
            "1 txn append x 1 append y 1; 2 txn append x 2 append y 2; 3 txn read x read y; 3 ok 1,2 2,1",
        ),
        (
            0,
            "circular information flow (G1c)",
            "1 txn write x 1 read y; 2 txn write y 1 read x; 1 ok 1; 2 ok 1",
        ),
        (1, "non-repeatable read", "1 txn write x 1; 2 txn read x read x; 2 ok nil 1"),
        (1, "lost update", "1 txn read x write x 1; 2 txn read x write x 2; 1 ok nil; 2 ok nil"),
        (1, "read skew (G-single)", "1 txn write x 1 write y 1; 2 txn read x read y; 2 ok nil 1"),
        (
            1,
            "long fork (G-nonadjacent)",
            "1 txn write x 1; 2 txn write y 1; 3 txn read x read y; 3 ok 1 nil; \
             3 txn read x read y; 3 ok nil 1",
        ),
        (
            1,
            "no order of writes",
            "1 txn write x 1 write y 1; 2 txn write x 2 write y 2; 3 txn read x read y; 3 ok 1 2",
        ),
        (2, "write skew (G2-item)", WRITE_SKEW),
        (3, "real-time order", "1 txn append x 1; 1 ok; 2 txn read x; 2 ok nil"),
        (3, "stale read", "1 txn write x 1; 1 ok; 1 txn write x 2; 1 ok; 2 txn read x; 2 ok 1"),
    ];
    for (weakest, name, lines) in cases {
        let lines = format!("9 txn write z 1; 9 ok; 9 txn read z; 9 ok 1; {lines}");
        for (rank, level) in LEVELS.iter().enumerate() {
            let expected = if rank < weakest { "pass" } else { name };
            assert_eq!(verdict(&promise(level), &lines), expected, "{level}: {lines}");
        }
    }
}

#[test]
fn the_shortest_cycle_is_drawn() {
    let longer = "7 txn read a write b 1 read x; 8 txn read b write c 1; \
                  9 txn read c write a 1 read y; 7 ok nil nil; 8 ok nil";
    let lines = format!("{longer}; {WRITE_SKEW}; 9 ok nil 1");
    let report = try_report(&promise("serializable"), &lines).unwrap();
    let drawing = [
        "T1 at 0s: c called `txn read x write y 1`; `ok nil` at 0s",
        "  ↓ rw: T1 did not see what T2 wrote to `x`",
        "T2 at 0s: c called `txn read y write x 1`; `ok nil` at 0s",
        "  ↺ rw: T2 did not see what T1 wrote to `y`",
    ];
    assert_eq!(report.anomalies[0].evidence, drawing);
}

#[test]
fn a_lost_commit_needs_a_promise_about_reads_and_may_be_excused_by_a_window() {
    let lost = |at| {
        format!("@{at}; 1 txn append x 1; 1 ok; @110; 1 txn append x 2; 1 ok; 2 txn read x; 2 ok 2")
    };
    let level = promise("serializable");
    expect(&level, &[("pass", &lost(99)), ("unchecked", "1 txn append x 1; 1 ok")]);
    let converges = level + "\ntransaction_reads = ['convergence']\nconverge_within = '5s'";
    expect(&converges, &[("no convergence", &lost(99))]);
    let window =
        |kind| format!("{}\nmay_lose = {{ within = '2s', of = ['{kind}'] }}", promise(LEVELS[3]));
    expect(
        &window("crash"),
        &[("pass", &lost(99)), ("real-time order", &lost(97)), ("real-time order", &lost(104))],
    );
    expect(&window("power_loss"), &[("real-time order", &lost(99))]);
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Workload {
    ListsWithFinalRead,
    Lists,
    /// Registers, each read before it is written, and no unknown outcomes.
    Updates,
    BlindWrites,
}

#[derive(Clone)]
enum Step {
    Read(usize, Vec<usize>),
    Write(usize, usize),
}

type Txn = Op<Vec<Step>>;
type State = [Vec<usize>; 3];

fn apply(workload: Workload, state: &State, steps: &[Step]) -> State {
    let mut state = state.clone();
    for step in steps {
        match *step {
            Step::Write(key, value) if workload <= Workload::Lists => state[key].push(value),
            Step::Write(key, value) => state[key] = vec![value],
            Step::Read(..) => {}
        }
    }
    state
}

fn states(workload: Workload, txns: &[Txn], order: &[usize]) -> Vec<State> {
    let mut states = vec![State::default()];
    for &txn in order {
        states.push(apply(workload, states.last().unwrap(), &txns[txn].what));
    }
    states
}

/// A database whose reads are often old, and now and then from the future or from another order.
fn generate(workload: Workload, rng: &mut Rng) -> Vec<Txn> {
    let mut txns = ops(rng, 5, |rng, number| {
        let step = |place| match (rng.usize(..3), rng.bool()) {
            (key, true) => vec![Step::Read(key, vec![])],
            (key, _) if workload == Workload::Updates => {
                vec![Step::Read(key, vec![]), Step::Write(key, 10 * number + place)]
            }
            (key, _) => vec![Step::Write(key, 10 * number + place)],
        };
        (0..1 + (number + 1) % 3).flat_map(step).collect_vec()
    });
    for txn in
        txns.iter_mut().filter(|it| workload == Workload::Updates && it.outcome == Outcome::Unknown)
    {
        txn.outcome = Outcome::Ok;
    }
    let mut order = txns.iter().positions(|it| it.is_ok() || rng.u8(..3) == 0).collect_vec();
    let mut other = order.clone();
    rng.shuffle(&mut other);
    if rng.bool() {
        rng.shuffle(&mut order);
        for (session, txn) in (3..).zip(&mut txns).filter(|_| rng.u8(..4) > 0) {
            (txn.session, txn.end) = (session, txn.end + 100);
        }
    }
    let worlds = [states(workload, &txns, &order), states(workload, &txns, &other)];
    for (position, &txn) in order.iter().enumerate() {
        let snapshot = &worlds[0][position.saturating_sub(rng.usize(..5).saturating_sub(2))];
        let steps = txns[txn].what.clone();
        for (place, step) in txns[txn].what.iter_mut().enumerate() {
            let Step::Read(key, seen) = step else { continue };
            let state = if rng.u8(..10) == 0 {
                &worlds[rng.usize(..2)][rng.usize(..=order.len())]
            } else {
                snapshot
            };
            *seen = apply(workload, state, &steps[..place])[*key].clone();
        }
    }
    if workload == Workload::ListsWithFinalRead {
        let what = (0..3).map(|key| Step::Read(key, worlds[0][order.len()][key].clone())).collect();
        txns.push(Op { what, session: 0, start: 900, end: 901, outcome: Outcome::Ok });
    }
    txns
}

/// Tries every order of commits, and every earlier state for each read or snapshot.
fn is_legal(workload: Workload, level: &str, txns: &[Txn]) -> bool {
    let foresees = |txn: &Txn, step: &Step| matches!(step, Step::Read(_, seen) if seen.iter().any(|it| txn.precedes(&txns[it / 10])));
    if txns.iter().any(|txn| txn.what.iter().any(|step| foresees(txn, step))) {
        return false;
    }
    let mut orders =
        orders(txns, |_| true).filter(|it| level != LEVELS[3] || follows_real_time(txns, it));
    orders.any(|order| {
        let states = states(workload, txns, &order);
        order.iter().enumerate().filter(|&(_, &txn)| txns[txn].is_ok()).all(|(now, &txn)| {
            let steps = &txns[txn].what;
            let fits = |place: usize, then: usize| match &steps[place] {
                Step::Read(key, seen) => {
                    apply(workload, &states[then], &steps[..place])[*key] == *seen
                }
                Step::Write(key, _) => states[then][*key] == states[now][*key],
            };
            match level {
                "read_committed" => (0..steps.len()).all(|it| (0..=now).any(|then| fits(it, then))),
                "snapshot_isolation" => {
                    (0..=now).any(|then| (0..steps.len()).all(|it| fits(it, then)))
                }
                _ => (0..steps.len()).all(|it| fits(it, now)),
            }
        })
    })
}

fn print(workload: Workload, txn: &Txn) -> (String, String) {
    let verb = if workload <= Workload::Lists { "append" } else { "write" };
    let (mut request, mut reply) = ("txn".to_string(), String::new());
    for step in &txn.what {
        match step {
            Step::Write(key, value) => request += &format!(" {verb} k{key} {value}"),
            Step::Read(key, seen) => {
                request += &format!(" read k{key}");
                reply += &format!("[{}] ", seen.iter().join(","));
            }
        }
    }
    (request, reply)
}

fn missed(workload: Workload) -> [u64; 4] {
    LEVELS.map(|level| {
        missed_percent(
            &promise(level),
            |rng| generate(workload, rng),
            |_, txn| print(workload, txn),
            |txns| is_legal(workload, level, txns),
        )
    })
}

#[test]
fn lists_agree_with_brute_force() {
    assert_eq!(missed(Workload::ListsWithFinalRead), [0; 4]);
}

#[test]
fn appends_that_nobody_read_agree_with_brute_force() {
    assert_eq!(missed(Workload::Lists), [0; 4]);
}

#[test]
fn registers_that_are_read_before_each_write_agree_with_brute_force() {
    assert_eq!(missed(Workload::Updates), [0; 4]);
}

#[test]
fn blind_writes_agree_with_brute_force() {
    assert_eq!(missed(Workload::BlindWrites), [0; 4]);
}

#[test]
fn one_order_of_writes_must_keep_both_the_level_and_the_guarantees() {
    let promise = |it| format!("transactions = 'serializable'\ntransaction_reads = {it}");
    let lost = "2 txn write x 1; 1 txn read x write x 2; 1 ok 1; 1 txn read x; 1 ok 2; @110; 1 txn read x; 1 ok 1";
    let names = ["own write missed", "read went back", "stale read", "no convergence"];
    for (guarantee, name) in crate::registers::GUARANTEES.into_iter().zip(names) {
        expect(&promise(guarantee), &[(name, lost)]);
        // Only `y` shows which write of `x` is the later.
        let through_y = lost
            .replace("write x 1", "write x 1 write y 1")
            .replace("read x write", "read y write");
        expect(&promise(guarantee), &[("circular information flow (G1c)", &through_y)]);
    }
}

#[test]
fn fresh_reads_of_blind_writes_agree_with_brute_force() {
    let workload = Workload::BlindWrites;
    let is_legal = |txns: &[Txn]| {
        is_legal(workload, "serializable", txns)
            && orders(txns, |_| true).any(|order| {
                let states = states(workload, txns, &order);
                let rank = |txn: usize| order.iter().position(|&it| it == txn);
                // Each access, as its transaction, its key and the rank of its version.
                let mut accesses = Vec::new();
                for (now, &txn) in order.iter().enumerate() {
                    let steps = &txns[txn].what;
                    for (place, step) in steps.iter().enumerate() {
                        match step {
                            Step::Write(key, _) => accesses.push((txn, *key, Some(now))),
                            Step::Read(..) if !txns[txn].is_ok() => {}
                            Step::Read(key, seen)
                                if apply(workload, &states[now], &steps[..place])[*key]
                                    != *seen =>
                            {
                                return false;
                            }
                            Step::Read(key, seen) => accesses.push((
                                txn,
                                *key,
                                seen.first().and_then(|it| rank(it / 10)),
                            )),
                        }
                    }
                }
                let mut pairs = accesses.iter().cartesian_product(&accesses);
                pairs.all(|(a, b)| a.1 != b.1 || !txns[a.0].precedes(&txns[b.0]) || a.2 <= b.2)
            })
    };
    let promise = "transactions = 'serializable'\ntransaction_reads = ['fresh']";
    assert_eq!(
        missed_percent(
            promise,
            |rng| generate(workload, rng),
            |_, txn| print(workload, txn),
            is_legal
        ),
        0
    );
}
