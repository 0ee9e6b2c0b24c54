//! Some links are far slower than the rest. The chain soon does without them, and then stays.

use crate::lab::{ALL, Lab};
use reprise::Span;

fn assert_settles_on(lab: &mut Lab, candidates: &[Vec<usize>], seed: u64) {
    let gateway =
        *candidates[0].iter().find(|it| candidates.iter().all(|all| all.contains(it))).unwrap();
    let stop = lab.longest_stop(gateway, Span::secs(5));
    assert!(stop < Span::secs(4), "with seed {seed}, writes stopped for {stop}");
    assert!(candidates.iter().any(|it| lab.is_chain(it)), "with seed {seed}, a slow link stays");
    let promised = lab.field(gateway, "promised");
    let stop = lab.longest_stop(gateway, Span::secs(30));
    assert!(stop <= Span::millis(100), "with seed {seed}, writes stopped for {stop}");
    assert_eq!(lab.field(gateway, "promised"), promised, "with seed {seed}");
    lab.delay(|_, _| Span::ZERO);
    lab.await_chain(&ALL);
}

fn without(nodes: &[usize]) -> Vec<usize> {
    ALL.into_iter().filter(|it| !nodes.contains(it)).collect()
}

/// For each seed, a chain that has run for a while, and two of its members.
fn pairs() -> impl Iterator<Item = (u64, Lab, [usize; 2])> {
    let places = (0..5).flat_map(|one| (0..one).map(move |other| [one, other]));
    (0..).zip(places.cycle().take(20)).map(|(seed, places)| {
        let mut lab = Lab::founded(seed);
        lab.wait(Span::millis(2_000 + 37 * seed));
        let chain = lab.order_of_chain();
        (seed, lab, places.map(|place| chain[place]))
    })
}

#[test]
fn one_end_of_a_slow_link_is_dropped() {
    for (seed, mut lab, ends) in pairs() {
        let lag = Span::millis(if seed < 10 { 400 } else { 75 });
        lab.delay(move |from, to| lag * u64::from(ends.contains(&from) && ends.contains(&to)));
        assert_settles_on(&mut lab, &ends.map(|end| without(&[end])), seed);
    }
}

#[test]
fn two_nodes_with_slow_links_are_both_dropped() {
    for (seed, mut lab, far) in pairs() {
        let lag = Span::millis(if seed < 10 { 200 } else { 75 });
        lab.delay(move |from, to| lag * u64::from(far.contains(&from) || far.contains(&to)));
        assert_settles_on(&mut lab, &[without(&far)], seed);
    }
}

#[test]
fn the_chain_stays_if_no_three_nodes_are_nearer_to_each_other() {
    for (seed, mut lab, near) in pairs().take(10) {
        let promised = lab.field(0, "promised");
        let is_near = move |from, to| near.contains(&from) && near.contains(&to);
        lab.delay(move |from, to| Span::millis(150) * u64::from(!is_near(from, to)));
        lab.longest_stop(0, Span::secs(20));
        assert_eq!(lab.field(0, "promised"), promised, "with seed {seed}");
    }
}

/// A write is answered after six hops, and acknowledged to the head eight hops after it was logged.
#[test]
fn writes_that_are_answered_in_time_are_not_held_back_for_their_late_acknowledgements() {
    let mut lab = Lab::new(1);
    lab.settings.request_timeout_ms = 2_000;
    lab.start(&ALL);
    lab.recover(&ALL);
    let [_, gateway, ..] = lab.order_of_chain();
    lab.set(gateway, "key", "first");
    lab.delay(|_, _| Span::millis(260));
    lab.wait(Span::secs(3));
    let write = |_| {
        lab.wait(Span::millis(700));
        lab.send(gateway, "SET key value")
    };
    let conns = Vec::from_iter((0..20).map(write));
    lab.wait(Span::secs(3));
    let failures = conns.into_iter().filter(|&conn| lab.reply(conn).is_none_or(|it| it != "+OK"));
    assert_eq!(failures.count(), 0);
}
