//! A chain change is not begun again, or kept waiting, without need.

use crate::lab::{ALL, Lab};
use chainkv_core::Settings;
use reprise::Span;

fn fill(lab: &mut Lab, through: usize, keys: usize, bytes: usize) {
    (0..keys).for_each(|key| lab.set(through, &format!("key{key}"), &"v".repeat(bytes)));
}

#[test]
fn a_proposer_waits_for_a_member_that_copies_from_another_node() {
    for seed in 0..8 {
        let mut lab = Lab::founded(seed);
        lab.split(&[&[0, 1, 2, 3]]);
        lab.await_chain(&[0, 1, 2, 3]);
        fill(&mut lab, 0, 300, 1_000);
        lab.narrow(&[4], 16_000);
        lab.split(&[&[0, 1, 2, 3], &[0, 4]]);
        lab.until(|lab| lab.field(4, "rebuild_bytes") != "0");

        // Node 4 is now needed, and its lender may not be the one that proposes.
        lab.split(&[&[0, 3, 4]]);
        lab.wait(Span::secs(6));
        let epoch = lab.field(4, "promised");
        assert_ne!(lab.field(4, "rebuild_bytes"), "0");
        lab.await_chain(&[0, 3, 4]);
        assert_eq!(lab.field(4, "promised"), epoch, "with seed {seed}, the proposer gave up");
    }
}

#[test]
fn a_node_that_has_reported_copies_no_more_from_one_that_is_left_out() {
    for seed in 0..32 {
        let mut lab = Lab::founded(seed);
        let [head, _, quorum @ ..] = lab.order_of_chain();
        lab.set(head, "key", "old");
        lab.wait(Span::millis(1_000 + 37 * seed));
        let is_cut = move |from, to, kind: &str| {
            let is_inside = quorum.contains(&from) && quorum.contains(&to);
            !is_inside && !["heartbeat", "fetch", "fetched"].contains(&kind)
        };
        let is_far = |from, to| [from, to].iter().all(|it| *it != quorum[0]);
        let is_cut =
            |from, to, kind: &str| is_cut(from, to, if is_far(from, to) { "" } else { kind });
        lab.lose(|from, to, kind| is_cut(from, to, kind) || kind == "confirm");
        lab.send(head, "SET key new");
        lab.until(|lab| quorum.iter().any(|&it| lab.is_proposing(it)));
        lab.wait(Span::millis(200));
        let epoch = lab.field(quorum[0], "promised");
        lab.lose(is_cut);
        lab.await_chain(&quorum);
        assert_eq!(lab.field(quorum[0], "promised"), epoch, "with seed {seed}, it began again");
    }
}

#[test]
fn a_new_chain_does_not_wait_for_a_node_that_lacks_a_few_long_entries() {
    for seed in 0..8 {
        let mut lab = Lab::new(seed);
        lab.settings = Settings { chunk_bytes: 32 << 10, ..Settings::default() };
        lab.start(&ALL);
        lab.recover(&ALL);
        lab.kill(&[4]);
        lab.await_chain(&[0, 1, 2, 3]);
        fill(&mut lab, 0, 60, 30_000);
        lab.narrow(&ALL, 200_000);
        let before = lab.field(0, "promised");
        lab.start(&[4]);
        lab.wait(Span::millis(500));
        lab.kill(&[3]);
        lab.until(|lab| lab.field(0, "promised") != before && lab.field(0, "chain") != "none");
        assert!(!lab.field(0, "chain").contains("n4"), "with seed {seed}, node 4 is awaited");
        let stop = lab.longest_stop(0, Span::secs(20));
        assert!(stop < Span::secs(4), "with seed {seed}, writes stopped for {stop}");
        lab.await_chain(&[0, 1, 2, 4]);
    }
}

#[test]
fn a_node_that_crashes_whenever_it_joins_stops_writes_for_under_a_third_of_the_time() {
    a_node_crashes_whenever_it_joins(0);
}

/// Its vote matters more than the writes that it stops.
#[test]
#[should_panic(expected = "were prompt")]
fn known_issue_it_stops_no_more_writes_while_another_node_is_down() {
    a_node_crashes_whenever_it_joins(1);
}

fn a_node_crashes_whenever_it_joins(dead: usize) {
    for seed in 0..8 {
        let mut lab = Lab::founded(seed);
        let [head, middle @ .., tail] = lab.order_of_chain();
        middle[..dead].iter().for_each(|&it| lab.kill(&[it]));
        let mut served = 0;
        for _ in 0..400 {
            let (write, end) = (lab.send(head, "SET key value"), lab.now() + Span::millis(100));
            while lab.step(end) {
                if lab.field(tail, "voter") == "1" {
                    lab.start(&[tail]);
                }
            }
            served += usize::from(lab.reply(write).as_deref() == Some("+OK"));
        }
        assert!(served > 400 * 2 / 3, "with seed {seed}, {served} writes of 400 were prompt");
        lab.await_chain(&ALL);
    }
}

/// Node 3 crashes four times as it joins, and is then well for four seconds.
fn nodes_die_around_repeated_crashes(before: &[usize], after: &[usize]) {
    for seed in 0..8 {
        let mut lab = Lab::founded(seed);
        lab.kill(before);
        lab.set(0, "key", "early");
        for _ in 0..4 {
            lab.until(|lab| lab.field(3, "voter") == "1");
            lab.wait(Span::millis(300));
            lab.start(&[3]);
        }
        lab.wait(Span::secs(4));
        lab.kill(after);
        assert!(lab.persist(0, "SET key late").is_some(), "with seed {seed}, no quorum is left");
    }
}

#[test]
fn a_chain_of_three_takes_back_a_node_that_has_kept_crashing() {
    nodes_die_around_repeated_crashes(&[4], &[2]);
}

#[test]
#[should_panic(expected = "no quorum is left")]
fn known_issue_two_nodes_may_die_at_once_during_a_third_ones_probation() {
    nodes_die_around_repeated_crashes(&[], &[2, 4]);
}

/// While it is away, the others serve so many `updates` that read its keys, whose values are too long for an
/// entry to carry.
fn mend_after_a_promise_of_a_chain_that_never_started(updates: usize) {
    let mut lab = Lab::new(0);
    lab.settings.log_retain_bytes = 1 << 20;
    lab.start(&ALL);
    lab.recover(&ALL);
    let [head, damaged, rest @ ..] = lab.order_of_chain();
    let long = "v".repeat(1_100);
    (0..40).for_each(|key| lab.set(head, &format!("key{key}"), &long));
    let disk = lab.disk(damaged);
    let (name, mut bytes) =
        disk.files().into_iter().rfind(|it| it.0.starts_with("table.")).unwrap();
    bytes[20] ^= 1;
    disk.put(&name, bytes);
    lab.put_disk(damaged, &disk);
    lab.settings.scrub_ms = 1_000;
    lab.start(&[damaged]);
    lab.await_chain(&ALL);
    lab.until(|lab| lab.field(damaged, "damage_found") != "0");

    lab.split(&[&[head, rest[0], rest[1], rest[2]]]);
    // Alone, it proposes ever higher epochs until the order lapses.
    assert_eq!(lab.force(&[damaged, head, rest[0]]), "+OK");
    lab.wait(Span::secs(15));
    lab.set(head, "key", "new");
    let value = format!("{long} IFEQ {long}");
    (0..updates).for_each(|nth| lab.set(head, &format!("key{}", nth % 40), &value));

    // Its turn to be mended comes before it has caught up.
    lab.lose(|_, to, kind| to == damaged && kind == "fetched");
    lab.split(&[&ALL]);
    lab.wait(Span::secs(5));
    lab.lose(|_, _, _| false);
    lab.wait(Span::secs(30));
    assert_eq!(lab.exits(), [damaged], "it has not given its data up");
    lab.await_chain(&ALL);
}

#[test]
fn a_damaged_node_is_mended_though_it_has_promised_a_chain_that_never_started() {
    mend_after_a_promise_of_a_chain_that_never_started(0);
}

/// A known issue. Nobody proposes a chain for a node that is behind.
#[test]
#[should_panic(expected = "it has not given its data up")]
fn such_a_node_is_mended_though_its_damage_keeps_it_from_catching_up() {
    mend_after_a_promise_of_a_chain_that_never_started(120);
}

/// The old head's log parts from the others' after several chunks. Once it has restarted it asks for
/// those again and again, since only a quorum may have it cut its own entry off.
#[test]
fn five_form_a_chain_though_one_with_a_dead_end_restarts_before_it_confirms() {
    for seed in 0..16 {
        let mut lab = Lab::new(seed);
        (lab.settings.checkpoint_bytes, lab.settings.log_retain_bytes) = (1 << 20, 1 << 20);
        lab.start(&ALL);
        lab.recover(&ALL);
        let [head, others @ ..] = lab.order_of_chain();
        (0..8).for_each(|_| lab.set(head, "key", &"v".repeat(100)));
        lab.split(&[&others]);
        lab.send(head, "SET key lost");
        lab.await_chain(&others);

        lab.start(&ALL);
        lab.split(&[&ALL]);
        lab.lose(|_, to, kind| to == head && kind == "confirm");
        lab.until(|lab| others.iter().any(|&it| lab.field(it, "chain") != "none"));
        lab.start(&[head]);
        lab.lose(|_, _, _| false);
        lab.await_chain(&ALL);
    }
}
