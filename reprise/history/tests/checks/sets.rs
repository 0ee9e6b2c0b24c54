use crate::expect;
use crate::random::{choices, missed_percent, ops};
use crate::registers::{Access, GUARANTEES, binds};
use fastrand::Rng;
use itertools::Itertools;

#[test]
fn each_anomaly_is_named() {
    expect(
        "sets = ['fresh']",
        &[
            ("pass", "1 add s a; 1 ok; 1 add s b; 2 members s; 2 ok a; 2 members s; 2 ok b a"),
            ("lost item", "1 add s a; 1 ok; 2 members s; 2 ok"),
            ("lost item", "1 add s a; 2 members s; 2 ok a; 3 members s; 3 ok"),
            ("duplicated item", "1 add s a; 2 members s; 2 ok a a"),
            ("phantom item", "1 add t a; 2 members s; 2 ok a"),
            ("phantom item", "1 add s a; 1 fail; 2 members s; 2 ok a"),
            ("unchecked", "1 add s a; 1 ok"),
            ("unchecked", "1 add s a; 1 ok; 1 members s; 1 ok a; 1 add s b; 1 ok"),
        ],
    );
    expect(
        "sets = ['convergence']\nconverge_within = '5s'\nmay_lose.within = '1s'",
        &[
            ("unchecked", "1 add s a; 1 ok; @105; 1 members s; 1 ok"),
            ("lost item", "1 add s a; 1 ok; @107; 1 members s; 1 ok"),
            (
                "pass",
                "1 add s a; 1 ok; @99; 1 add s b; 1 ok; 1 members s; 1 ok b; @107; 1 members s; 1 ok a",
            ),
        ],
    );
}

#[test]
fn sets_agree_with_brute_force() {
    let generate = |rng: &mut Rng| {
        let mut added = Vec::new();
        ops(rng, 9, |rng, number| {
            let is_add = rng.u8(..3) == 0;
            added.extend(is_add.then_some(number));
            (!is_add).then(|| added.iter().copied().filter(|_| rng.u8(..6) > 0).collect_vec())
        })
    };
    let print = |number, op: &Access<Vec<usize>>| match &op.what {
        None => (format!("add s {number}"), String::new()),
        Some(items) => ("members s".into(), items.iter().join(" ")),
    };
    for promise in GUARANTEES {
        let is_legal = |ops: &[Access<Vec<usize>>]| {
            choices(ops, |op| op.what.is_none()).iter().any(|added| {
                ops.iter().filter(|it| it.is_ok()).all(|read| {
                    let Some(seen) = &read.what else { return true };
                    let earlier = ops.iter().positions(|it| binds(promise, it, read));
                    let mut due = earlier.flat_map(|it| ops[it].what.clone().unwrap_or(vec![it]));
                    seen.iter().all(|it| added.contains(it)) && due.all(|it| seen.contains(&it))
                })
            })
        };
        assert_eq!(missed_percent(&format!("sets = {promise}"), generate, print, is_legal), 0);
    }
}
