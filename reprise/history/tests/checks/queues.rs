use crate::expect;
use crate::random::{Op, Outcome, missed_percent, ops};
use fastrand::Rng;
use itertools::Itertools;

/// A promise of these deliveries for `queues` or `logs`.
pub fn promise(kind: &str, deliveries: &[&str]) -> String {
    let wait = if deliveries.contains(&"at_least_once") { "converge_within = '0s'" } else { "" };
    format!("{kind} = {deliveries:?}\n{wait}")
}

#[test]
fn each_promise_forbids_its_own_anomaly_and_no_other() {
    let cases = [
        ("at_least_once", "lost item", "b"),
        ("at_most_once", "duplicated item", "a b a"),
        ("ordered", "reordered items", "b a"),
    ];
    for ((promised, ..), (broken, name, items)) in cases.into_iter().cartesian_product(cases) {
        let lines = format!(
            "1 enqueue q a; 1 ok; 2 enqueue q b; 2 ok; 3 dequeue q 3; 3 ok {items}; @102; \
             3 dequeue q; 3 ok"
        );
        expect(
            &promise("queues", &[promised]),
            &[(if promised == broken { name } else { "pass" }, &lines)],
        );
        expect("queues = ['ordered_by_sender']", &[("pass", &lines)]);
    }
    let start = "1 enqueue q a; 1 ok; 1 enqueue q b; 1 ok; 2 dequeue q; 2 ok a";
    expect(
        &promise("queues", &["at_least_once"]),
        &[
            ("phantom item", "1 dequeue q; 1 ok a"),
            ("unchecked", &format!("{start}; 2 dequeue q; 2 ok")),
            ("pass", &format!("{start}; 2 dequeue q; @102; 2 dequeue q; 2 ok")),
            ("lost item", &format!("{start}; 2 dequeue q; 2 fail; @102; 2 dequeue q; 2 ok")),
        ],
    );
}

#[derive(Clone, Copy, PartialEq)]
enum Action {
    Enqueue,
    Dequeue(usize),
    FindEmpty,
}

/// Runs the calls in every order that real time allows, on a queue with just these promises.
fn can_finish(
    promised: &[&str],
    ops: &[Op<Action>],
    left: &[usize],
    queue: &[usize],
    gone: &[usize],
) -> bool {
    let mut ready =
        left.iter().filter(|&&it| !left.iter().any(|&other| ops[other].precedes(&ops[it])));
    left.iter().all(|&it| !ops[it].is_ok())
        || ready.any(|&next| {
            let without =
                |all: &[usize], one| all.iter().copied().filter(|&it| it != one).collect_vec();
            let then = |queue: &[usize], gone: &[usize]| {
                can_finish(promised, ops, &without(left, next), queue, gone)
            };
            let is_seen =
                |item| ops.iter().any(|it| it.is_ok() && it.what == Action::Dequeue(item));
            let may_take = |item: usize| {
                let blocks = |&other: &usize| {
                    let is_own = ops[other].session == ops[item].session;
                    is_seen(other)
                        && (promised.contains(&"ordered")
                            || promised.contains(&"ordered_by_sender") && is_own)
                };
                queue.contains(&item)
                    && !queue.iter().take_while(|&&it| it != item).any(blocks)
                    && then(&without(queue, item), &[gone, &[item]].concat())
            };
            match ops[next].what {
                Action::Enqueue => then(&[queue, &[next]].concat(), gone),
                Action::FindEmpty => queue.is_empty() || !promised.contains(&"at_least_once"),
                Action::Dequeue(_) if !ops[next].is_ok() => {
                    queue.iter().any(|&item| match is_seen(item) {
                        true => !promised.contains(&"at_most_once") && may_take(item),
                        false => then(&without(queue, item), gone),
                    })
                }
                Action::Dequeue(item) if gone.contains(&item) => {
                    !promised.contains(&"at_most_once") && then(queue, gone)
                }
                Action::Dequeue(item) => may_take(item),
            }
        })
}

#[test]
fn queues_agree_with_brute_force() {
    let generate = |rng: &mut Rng| {
        let mut queue = Vec::new();
        let mut ops = ops(rng, 8, |rng, number| {
            if queue.is_empty() || number < 4 && rng.u8(..4) > 0 {
                queue.push(number);
                return Action::Enqueue;
            }
            let place = if rng.bool() { 0 } else { rng.usize(..queue.len()) };
            Action::Dequeue(if rng.u8(..8) == 0 { queue[place] } else { queue.remove(place) })
        });
        ops.push(Op {
            what: Action::FindEmpty,
            session: 0,
            start: 900,
            end: 901,
            outcome: Outcome::Ok,
        });
        ops
    };
    let print = |number, op: &Op<Action>| match op.what {
        Action::Enqueue => (format!("enqueue q {number}"), String::new()),
        Action::Dequeue(item) => ("dequeue q".into(), item.to_string()),
        Action::FindEmpty => ("dequeue q".into(), String::new()),
    };
    for promised in
        ["at_least_once", "at_most_once", "ordered", "ordered_by_sender"].into_iter().powerset()
    {
        let is_legal = |ops: &[Op<Action>]| {
            let left = ops.iter().positions(|it| it.outcome != Outcome::Failed).collect_vec();
            can_finish(&promised, ops, &left, &[], &[])
        };
        assert_eq!(missed_percent(&promise("queues", &promised), generate, print, is_legal), 0);
    }
}

#[test]
fn a_call_that_never_returned_excuses_no_loss_that_showed_before_it_began() {
    let start = "1 enqueue q a; 1 ok; 1 enqueue q b; 1 ok; 2 dequeue q; 2 ok a; @102";
    expect(
        &promise("queues", &["at_least_once"]),
        &[
            ("lost item", &format!("{start}; 2 dequeue q; 2 ok; 2 dequeue q")),
            ("lost item", &format!("{start}; 2 dequeue q; 2 ok; 3 dequeue q; 2 dequeue q; 2 ok")),
            ("pass", &format!("{start}; 2 dequeue q; 3 dequeue q; 2 ok")),
        ],
    );
}

#[test]
fn an_item_must_come_within_the_stated_time() {
    for (kind, send, take) in
        [("queues", "enqueue q", "dequeue q"), ("logs", "publish q", "poll q r")]
    {
        let empty_at = |at| {
            format!(
                "1 {send} a; 1 ok; 2 {take}; 2 ok; @{at}; 2 {take}; 2 ok; @120; 2 {take}; 2 ok a; 2 {take}; 2 ok"
            )
        };
        expect(
            &format!("{kind} = ['at_least_once']\nconverge_within = '5s'"),
            &[("pass", &empty_at(105)), ("lost item", &empty_at(107))],
        );
    }
}

#[test]
fn each_lost_reply_may_have_held_one_item_that_comes_again() {
    let lines = |lost, items| {
        format!(
            "1 enqueue q a; 1 ok; 1 enqueue q b; 1 ok; 1 enqueue q c; 1 ok; {lost}; 3 dequeue q 3; 3 ok {items}"
        )
    };
    expect(
        "queues = ['ordered']",
        &[
            ("pass", &lines("2 dequeue q", "b c a")),
            ("pass", &lines("2 dequeue q; 3 dequeue q; 3 ok b", "a c")),
            ("reordered items", &lines("2 dequeue q", "c a b")),
            ("reordered items", &lines("3 dequeue q; 3 ok b; 2 dequeue q", "a c")),
        ],
    );
    let undone = lines("@100; 2 dequeue q; 2 ok b; @110", "a b c");
    expect("queues = ['ordered']\nmay_lose.within = '1s'", &[("pass", &undone)]);
}
