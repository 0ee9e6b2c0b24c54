use crate::expect;
use crate::queues::promise;
use crate::random::{Op, Outcome, follows_real_time, missed_percent, ops, orders};
use fastrand::Rng;
use itertools::Itertools;

#[test]
fn each_anomaly_is_named() {
    let promised = promise("logs", &["at_least_once", "at_most_once", "ordered"]);
    let after = |lines| {
        format!(
            "1 publish l a; 1 ok; 2 watch l w; 2 ok; 1 publish l b; 1 ok; 1 publish l c; 1 ok; {lines}"
        )
    };
    let overlapping = |lines| {
        format!("4 publish l a; 5 publish l b; 6 publish l c; 2 poll l r; 2 ok a b c; {lines}")
    };
    expect(
        &promised,
        &[
            ("pass", &after("2 poll l w; 2 ok b c; @102; 2 poll l w; 2 ok")),
            (
                "pass",
                &after(
                    "2 poll l r; 2 ok a; restart; 2 poll l r; 2 ok a b c; @102; 2 poll l r; 2 ok",
                ),
            ),
            ("unchecked", &after("2 poll l w; 2 ok b")),
            ("lost item", &after("2 poll l w; 2 ok b; @102; 2 poll l w; 2 ok")),
            ("lost item", &after("2 poll l w; 2 ok c")),
            ("lost item", &after("2 poll l r; 2 ok b c")),
            ("lost item", &after("2 poll l r; 2 ok a; 2 poll l r; 2 ok c")),
            ("lost item", &overlapping("3 poll l s; 3 ok a c")),
            ("duplicated item", &after("2 poll l r; 2 ok a b; 2 poll l r; 2 ok b")),
            ("reordered items", &after("2 poll l r; 2 ok a c b")),
            ("reordered items", &overlapping("3 poll l s; 3 ok a c b")),
            ("phantom item", &after("2 poll l r; 2 ok d")),
        ],
    );
    let truncated = after(
        "@99; 1 publish l d; 1 ok; 2 poll l w; 2 ok b c d; @110; 3 poll l r; 3 ok a b c; \
         3 poll l r; 3 ok",
    );
    expect(&promised, &[("lost item", &truncated)]);
    expect(&(promised + "\nmay_lose.within = '1s'"), &[("pass", &truncated)]);
}

#[test]
fn a_poll_within_a_window_of_loss_binds_no_order() {
    let after = |lines| {
        format!(
            "@99; 1 publish l a; 2 poll l r; 2 ok a; @110; 3 publish l b; 3 ok; 1 ok; {lines}; \
             @120; 4 poll l s; 4 ok"
        )
    };
    let all = ["ordered", "at_least_once", "at_most_once"];
    for count in 1..=3 {
        expect(
            &(promise("logs", &all[..count]) + "\nmay_lose.within = '1s'"),
            &[
                ("pass", &after("2 poll l r; 2 ok b a; 4 poll l s; 4 ok b a")),
                ("pass", &after("4 poll l s; 4 ok b a")),
                (
                    "pass",
                    &after("2 poll l r; 2 ok b; 4 poll l s; 4 ok a b; @119; 2 poll l r; 2 ok"),
                ),
                ("reordered items", &after("2 poll l r; 2 ok a b; 4 poll l s; 4 ok b a")),
            ],
        );
    }
}

/// Each session is a reader.
#[derive(Clone, PartialEq)]
enum Action {
    Publish,
    Watch,
    Poll(Vec<usize>),
}

fn generate(rng: &mut Rng, has_watches: bool) -> Vec<Op<Action>> {
    let mut ops = ops(rng, 10, |rng, number| {
        if number < 6 && rng.u8(..3) > 0 { Action::Publish } else { Action::Poll(vec![]) }
    });
    let (mut log, mut cursors) = (Vec::new(), [None; 3]);
    for (number, op) in ops.iter_mut().enumerate() {
        if op.what == Action::Publish {
            log.extend((op.is_ok() || rng.bool()).then_some(number));
        } else if has_watches && cursors[op.session].is_none() {
            (op.what, cursors[op.session]) = (Action::Watch, Some(rng.usize(..=log.len() + 1)));
        } else if op.is_ok() {
            let slip = *[-1, 1].get(rng.usize(..16)).unwrap_or(&0);
            let from = cursors[op.session].unwrap_or(0).saturating_add_signed(slip).min(log.len());
            let mut items = log[from..].iter().copied().take(rng.usize(..12)).collect_vec();
            if rng.u8(..8) == 0 {
                rng.shuffle(&mut items);
            }
            (cursors[op.session], op.what) = (Some(from + items.len()), Action::Poll(items));
        }
    }
    ops
}

/// Whether one reader's polls fit this log.
fn fits(promised: &[&str], ops: &[Op<Action>], log: &[usize], session: usize) -> bool {
    let own = ops.iter().filter(|op| op.session == session);
    let watch = own.clone().find(|op| op.what == Action::Watch);
    let is_owed = |item: usize| watch.is_none_or(|watch| watch.precedes(&ops[item]));
    let [is_complete, is_once, is_ordered, by_sender] =
        ["at_least_once", "at_most_once", "ordered", "ordered_by_sender"]
            .map(|it| promised.contains(&it));
    let ever_gets =
        |item| own.clone().any(|op| matches!(&op.what, Action::Poll(it) if it.contains(&item)));
    let mut places = Vec::new();
    for poll in own.clone().filter(|op| op.is_ok()) {
        let Action::Poll(items) = &poll.what else { continue };
        let is_known = |item: usize| {
            ops[item].precedes(poll)
                || ops.iter().any(|op| {
                    op.precedes(poll) && matches!(&op.what, Action::Poll(it) if it.contains(&item))
                })
        };
        let is_wanted = |place: usize| {
            is_owed(log[place]) || is_ordered && places.first().is_some_and(|&it| it < place)
        };
        // A reader's first call may come too soon for the items that it goes on to get.
        let is_first = own.clone().filter(|op| op.start < poll.start).all(|op| match op.what {
            Action::Poll(_) => op.outcome == Outcome::Failed,
            ref other => *other == Action::Publish,
        });
        let has = |place: usize| places.contains(&place) || is_first && ever_gets(log[place]);
        if is_complete
            && items.is_empty()
            && (0..log.len()).any(|it| is_wanted(it) && is_known(log[it]) && !has(it))
        {
            return false;
        }
        for &item in items {
            let Some(place) = log.iter().position(|&it| it == item) else { return false };
            if places.contains(&place) && !is_once {
                continue;
            }
            let last = places.last().copied();
            let skips =
                last.map_or(log[..place].iter().any(|&it| is_owed(it)), |it| it + 1 < place);
            let overtook = |&it: &usize| {
                ops[item].precedes(&ops[log[it]]) && ops[item].session == ops[log[it]].session
            };
            let needed = if is_ordered { &log[..=place] } else { &log[place..=place] };
            if places.contains(&place)
                || needed.iter().any(|&it| poll.precedes(&ops[it]))
                || is_ordered && (last > Some(place) || is_complete && skips)
                || by_sender && places.iter().any(overtook)
            {
                return false;
            }
            places.push(place);
        }
    }
    true
}

fn missed(promised: &[&str], has_watches: bool) -> u64 {
    let print = |number, op: &Op<Action>| match &op.what {
        Action::Publish => (format!("publish l {number}"), String::new()),
        Action::Watch => (format!("watch l r{}", op.session), String::new()),
        Action::Poll(items) => (format!("poll l r{}", op.session), items.iter().join(" ")),
    };
    let is_legal = |ops: &[Op<Action>]| {
        orders(ops, |op| op.what == Action::Publish).any(|log| {
            follows_real_time(ops, &log) && (0..3).all(|it| fits(promised, ops, &log, it))
        })
    };
    missed_percent(&promise("logs", promised), |rng| generate(rng, has_watches), print, is_legal)
}

#[test]
fn logs_agree_with_brute_force() {
    for promised in
        ["at_least_once", "at_most_once", "ordered", "ordered_by_sender"].into_iter().powerset()
    {
        assert_eq!(missed(&promised, false), 0);
        assert_eq!(missed(&promised, true), 0);
    }
}

#[test]
fn a_window_of_loss_excuses_only_the_deliveries_within_it() {
    let once = "1 publish l a; 1 ok; @100; 2 poll l r; 2 ok a; @110; 2 poll l r; 2 ok a";
    expect(
        "logs = ['at_most_once']\nmay_lose.within = '1s'",
        &[("pass", once), ("duplicated item", &format!("{once}; 2 poll l r; 2 ok a"))],
    );
}
