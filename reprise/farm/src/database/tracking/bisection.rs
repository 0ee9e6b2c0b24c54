//! Chooses which earlier commit to try next. It keeps nothing, and goes only by the answers so far.

use crate::api::{Cause, Commit, Presence};

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    Try(Commit),
    Done(Cause),
}

/// `earlier` are the commits before `first_seen`, the latest first, with what is known of each.
pub(super) fn next_step(first_seen: &Commit, earlier: &[(Commit, Option<Presence>)]) -> Step {
    let good = earlier.iter().position(|it| it.1 == Some(Presence::Absent));
    let since_good = &earlier[..good.unwrap_or(earlier.len())];
    let bad = since_good.iter().rposition(|it| it.1 == Some(Presence::Present));
    let passed = bad.map_or(0, |bad| bad + 1);
    let untried = Vec::from_iter(since_good[passed..].iter().filter(|it| it.1.is_none()));
    // Most bugs are found soon, and old builds are the likeliest to refuse a plan. So the steps back
    // start at one and double, until they come to a good commit.
    let next = if good.is_some() { untried.len() / 2 } else { passed };
    match untried.get(next).or(untried.last()) {
        Some((commit, _)) => Step::Try(commit.clone()),
        None => Step::Done(Cause {
            last_good: good.map(|good| earlier[good].0.clone()),
            first_bad: bad.map_or(first_seen, |bad| &earlier[bad].0).clone(),
        }),
    }
}

#[test]
fn it_brackets_the_first_bad_commit_in_few_steps_and_passes_over_those_it_cannot_judge() {
    let commit = |time: i64| Commit { time, id: time.to_string() };
    for (first_bad, undecided) in
        (0..=100).flat_map(|it| [(it, -1), (it, it), (it, it - 1), (it, 99)])
    {
        let mut earlier = Vec::from_iter((0..100).rev().map(|time| (commit(time), None)));
        let mut steps = 0;
        let cause = loop {
            match next_step(&commit(100), &earlier) {
                Step::Done(cause) => break cause,
                Step::Try(Commit { time, .. }) => {
                    steps += 1;
                    earlier[99 - time as usize].1 = Some(match time {
                        _ if time == undecided => Presence::Undecided,
                        _ if time >= first_bad => Presence::Present,
                        _ => Presence::Absent,
                    });
                }
            }
        };
        let last_good = (0..first_bad).rfind(|&it| it != undecided).map(commit);
        let bad = (first_bad..100).find(|&it| it != undecided).unwrap_or(100);
        assert_eq!(cause, Cause { last_good, first_bad: commit(bad) });
        assert!(steps <= if first_bad == 100 { 2 } else { 15 }, "{first_bad}: {steps}");
    }
}
