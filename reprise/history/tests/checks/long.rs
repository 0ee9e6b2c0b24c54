//! The exact searches neither refuse nor give up on the long histories of correct systems.

use crate::try_report;
use fastrand::Rng;
use itertools::Itertools;

const SESSIONS: usize = 10;
const STEPS: usize = 9_000;

/// Sessions take turns at random to call, to have the call carried out, and to hear the reply. One call
/// in fifty loses its reply, and one its request, which may yet arrive long after. `serve` gets the steps
/// of the call and of the present.
fn passes<Request: Clone>(
    (promises, sessions): (&str, usize),
    rng: &mut Rng,
    ask: impl Fn(&mut Rng, usize) -> (Request, String),
    mut serve: impl FnMut(&mut Rng, Request, [usize; 2]) -> Option<String>,
) {
    let (mut requests, mut replies) = (vec![None; sessions], vec![None; sessions]);
    let mut lines = vec!["@200".to_string()];
    let mut lost = Vec::new();
    for now in 1..STEPS {
        if !lost.is_empty() && rng.u32(..1_000) == 0 {
            let (request, sent) = lost.swap_remove(rng.usize(..lost.len()));
            serve(rng, request, [sent, now]);
            continue;
        }
        let session = rng.usize(..sessions);
        if let Some((request, sent)) = requests[session].take() {
            let reply =
                serve(rng, request, [sent, now]).map_or("fail".into(), |it| format!("ok {it}"));
            replies[session] = (rng.u8(..50) > 0).then_some(reply);
        } else if let Some(reply) = replies[session].take() {
            lines.push(format!("{session} {reply}"));
        } else {
            let (request, text) = ask(rng, now);
            match rng.u8(..50) {
                0 => lost.push((request, now)),
                _ => requests[session] = Some((request, now)),
            }
            lines.push(format!("{session} {text}"));
        }
    }
    let report = try_report(promises, &lines.join(";")).unwrap();
    assert!(report.anomalies.is_empty() && report.unchecked.is_empty(), "{promises}: {report:#?}");
}

#[test]
fn a_database_with_blind_writes_passes() {
    // Each level, with how many steps a snapshot may lag.
    let levels = [
        ("snapshot_isolation", 0),
        ("snapshot_isolation", 200),
        ("serializable", 0),
        ("serializable", 200),
        ("strict_serializable", 0),
    ];
    for (seed, ((level, lag), keys)) in
        (0..).zip(levels.into_iter().cartesian_product([2, 8, 50].repeat(3)))
    {
        let ask = |rng: &mut Rng, now| {
            let count = rng.usize(1..=4);
            let steps = rng.choose_multiple(0..keys, count).into_iter().map(|it| (it, rng.bool()));
            let steps = steps.collect_vec();
            let mut words = steps.iter().map(|&(key, is_write)| match is_write {
                true => format!("write k{key} {now}"),
                false => format!("read k{key}"),
            });
            let text = format!("txn {}", words.join(" "));
            (steps, text)
        };
        // Each key's times of commit, with the values.
        let mut versions = vec![vec![(0, "nil".to_string())]; keys];
        let serve = |rng: &mut Rng, steps: Vec<(usize, bool)>, [sent, now]: [usize; 2]| {
            let (writes, reads): (Vec<_>, Vec<_>) = steps.into_iter().partition(|it| it.1);
            let snapshot = match level == "snapshot_isolation" || writes.is_empty() {
                true => rng.usize(sent.saturating_sub(lag)..now),
                false => now,
            };
            let at = |key: usize| &versions[key].iter().rfind(|it| it.0 <= snapshot).unwrap().1;
            let reply = reads.iter().map(|it| at(it.0)).join(" ");
            writes.iter().all(|it| versions[it.0].last().unwrap().0 <= snapshot).then(|| {
                writes.iter().for_each(|it| versions[it.0].push((now, sent.to_string())));
                reply
            })
        };
        let promise = format!("transactions = '{level}'");
        passes((&promise, SESSIONS), &mut Rng::with_seed(seed), ask, serve);
    }
}

fn a_ledger_passes(seed: u64, sessions: usize, accounts: usize, most: i64) {
    let ask = |rng: &mut Rng, now| {
        let (from, to, sum) = (rng.usize(..accounts), rng.usize(..accounts), rng.i64(1..=most));
        match rng.u8(..4) {
            0 => (None, format!("balances {}", (0..accounts).join(" "))),
            _ => (Some((from, to, sum)), format!("transfer t{now} {from} {to} {sum}")),
        }
    };
    let mut balances = vec![2 * most; accounts];
    let serve = |_: &mut Rng, transfer: Option<(usize, usize, i64)>, _| {
        let Some((from, to, sum)) = transfer else { return Some(balances.iter().join(" ")) };
        (balances[from] >= sum).then(|| {
            balances[from] -= sum;
            balances[to] += sum;
            String::new()
        })
    };
    let promise = format!("ledger = {{ accounts = {accounts}, opening_balance = {} }}", 2 * most);
    passes((&promise, sessions), &mut Rng::with_seed(seed), ask, serve);
}

#[test]
fn a_ledger_passes_though_no_transfer_is_retried() {
    let sizes = [8, 40, 4, 4, 4, 2, 5].into_iter().cartesian_product([5, 100, 100_000]);
    for (seed, (accounts, most)) in (0..).zip(sizes) {
        a_ledger_passes(seed, SESSIONS, accounts, most);
    }
}

mod slow {
    #[test]
    #[should_panic = "gave up"]
    fn a_crowded_ledger_of_small_amounts_passes_though_no_transfer_is_retried() {
        (0..10).for_each(|seed| super::a_ledger_passes(seed, 24, 4, 5));
    }
}
