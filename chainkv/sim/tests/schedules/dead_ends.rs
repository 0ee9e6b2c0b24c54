//! A proposer is cut off with a START that never commits, and the next chain commits older entries in
//! its place. A node that has copied those, but not yet that chain's START, ranks below the proposer.

use crate::lab::Lab;
use reprise::test::{Action, Pick, Span};

fn index(lab: &Lab, machine: usize, name: &str) -> u64 {
    lab.field(machine, name).parse().expect("the node is running")
}

fn value() -> String {
    "v".repeat(300)
}

/// Gives the serving chain, the proposer and the copier. The last two hear only each other.
fn stranded(seed: u64) -> (Lab, [usize; 3], usize, usize) {
    let mut lab = Lab::founded(seed);
    let [head, copier, quorum @ ..] = lab.order_of_chain();
    lab.set(head, "key", "old");
    lab.wait(Span::secs(1));
    let shared = index(&lab, head, "last_index");

    // Only the head logs this write, which fills a chunk. Only the proposer logs the next START.
    lab.split(&[&[head], &[copier], &quorum]);
    lab.lose(|_, _, kind| ["append", "fetched"].contains(&kind));
    lab.send(head, &format!("SET key {}", value()));
    let has_started = |lab: &Lab, it: usize| index(lab, it, "last_index") > shared;
    lab.until(|lab| quorum.iter().any(|&it| has_started(lab, it)));
    let mut quorum = quorum;
    quorum.sort_by_key(|&it| has_started(&lab, it));
    let (chain, proposer) = ([head, quorum[0], quorum[1]], quorum[2]);

    // The copier asks for that START, and the answers are long on their way.
    let (pick, by) = (Pick { kind: Some("fetched".into()), ..Pick::ALL }, Span::secs(20));
    let target = lab.target(proposer);
    let lag = lab.story().inject(target, Action::Reorder { pick, by, at_least: by });
    lab.split(&[&chain, &[proposer, copier]]);
    lab.lose(|_, _, _| false);
    lab.await_chain(&chain);
    lab.wait(Span::secs(3));

    let others = [chain[0], chain[1], chain[2], copier];
    lab.split(&[&others, &[proposer]]);
    lab.until(|lab| index(lab, copier, "committed_index") > shared);
    lab.split(&[&chain, &[proposer, copier]]);
    lab.wait(by);
    lab.story().end(lag);
    lab.wait(Span::secs(3));
    assert_eq!(index(&lab, copier, "last_index"), shared + 1, "with seed {seed}");
    (lab, chain, proposer, copier)
}

#[test]
fn a_copier_keeps_committed_entries_and_leaves_a_source_that_contradicts_them() {
    for seed in 0..8 {
        let (mut lab, chain, proposer, copier) = stranded(seed);
        let stranded_at = index(&lab, copier, "committed_index");
        // The proposer goes on answering, and hears of no better log until the copier has one.
        lab.split(&[&[chain[0], chain[1], chain[2], copier], &[proposer, copier]]);
        lab.until(|lab| index(lab, copier, "committed_index") > stranded_at);
        assert_eq!(lab.get(copier, "key"), value(), "with seed {seed}");
        assert!(lab.exits().is_empty(), "with seed {seed}");
    }
}

/// This pins a known issue. The copier should give its data up by itself.
#[test]
fn after_a_recovery_from_a_dead_end_the_copier_stays_out_until_it_is_wiped() {
    let (mut lab, [head, first, second], proposer, copier) = stranded(0);
    lab.wipe(&[head, first, second]);
    lab.start(&[first, second]);
    lab.split(&[&[proposer, first, second], &[copier]]);
    lab.recover(&[proposer, first, second]);
    let all = [proposer, first, second, copier];
    lab.split(&[&all]);
    lab.wait(Span::secs(20));
    assert!(!lab.is_chain(&all));
    assert_eq!(lab.get(copier, "key"), "old");

    lab.wipe(&[copier]);
    lab.start(&[copier]);
    lab.await_chain(&all);
}
