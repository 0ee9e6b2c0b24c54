//! One node loses a share of its messages. The rules against that hide each other's mistakes, so each
//! also has a test in which only the messages that it is about are lost.

use crate::lab::{ALL, Lab};
use reprise::Span;

/// The seed also picks the node's place and the direction, and whether another node is down.
#[test]
fn a_node_that_loses_most_of_its_messages_never_stops_writes_for_long() {
    for seed in 0..240 {
        let mut lab = Lab::founded(seed);
        let chain = lab.order_of_chain();
        let [victim, gateway, down] = [0, 2, 3].map(|step| chain[(seed as usize + step) % 5]);
        let (outbound, inbound) = (seed / 5 % 3 != 0, seed / 5 % 3 != 1);
        if seed / 15 % 4 == 0 {
            lab.kill(&[down]);
        }
        lab.wait(Span::millis(6_000 + 37 * (seed % 27)));
        lab.lose_share(60, |from, to, _| (outbound && from == victim) || (inbound && to == victim));
        let stop = lab.longest_stop(gateway, Span::secs(20));
        assert!(stop < Span::millis(3_500), "with seed {seed}, writes stopped for {stop}");
    }
}

/// Losses show whether the node is in a chain or not, so a longer probation would prove nothing.
#[test]
fn a_node_rejoins_as_soon_after_its_fifth_spell_of_losses_as_after_its_first() {
    let mut lab = Lab::founded(1);
    for spell in 0..5 {
        lab.lose_share(60, |_, to, _| to == 4);
        lab.longest_stop(1, Span::secs(8));
        lab.lose(|_, _, _| false);
        lab.longest_stop(1, Span::secs(10));
        assert!(lab.is_chain(&ALL), "node 4 is still out after spell {spell}");
    }
}

/// Five nodes whose chain has settled, and their order in it.
fn settled() -> (Lab, [usize; 5]) {
    let mut lab = Lab::founded(1);
    lab.wait(Span::secs(3));
    let chain = lab.order_of_chain();
    (lab, chain)
}

#[test]
fn a_node_that_misses_every_other_heartbeat_leaves_a_chain_that_still_commits() {
    let (mut lab, [head, _, victim, ..]) = settled();
    // Each node sends one every 500 ms.
    for beat in 0..16 {
        lab.lose(|_, to, kind| beat % 2 == 0 && to == victim && kind == "heartbeat");
        lab.longest_stop(head, Span::millis(500));
    }
    assert_eq!(lab.field(victim, "role"), "non_member");
}

#[test]
fn a_proposer_soon_goes_on_without_a_node_whose_confirmations_are_lost() {
    let (mut lab, [_, dead, ..]) = settled();
    lab.kill(&[dead]);
    lab.until(|lab| ALL.iter().any(|&it| lab.is_proposing(it)));
    let proposer = ALL.into_iter().find(|&it| lab.is_proposing(it)).unwrap();
    let victim = ALL.into_iter().find(|&it| it != dead && it != proposer).unwrap();
    lab.lose(move |from, _, kind| from == victim && kind == "confirmed");
    let stop = lab.longest_stop(proposer, Span::secs(3));
    assert!(stop < Span::millis(1_500), "writes stopped for {stop}");
}

#[test]
fn a_member_that_is_dropped_as_silent_is_not_taken_back_as_soon_as_it_is_heard() {
    let (mut lab, [head, _, victim, ..]) = settled();
    lab.lose(move |from, to, kind| (from, to) == (victim, head) && kind == "heartbeat");
    lab.until(|lab| lab.is_proposing(head));
    lab.lose(|_, _, _| false);
    lab.wait(Span::millis(1_900));
    assert_eq!([head, victim].map(|it| lab.field(it, "role")), ["head", "non_member"]);
}

#[test]
fn late_word_from_the_tail_ends_the_lease_wait() {
    let (mut lab, [_, dead, .., tail]) = settled();
    lab.kill(&[dead]);
    lab.lose(move |from, to, kind| (from == tail || to == tail) && kind == "seal");
    let proposer = |lab: &Lab| ALL.into_iter().find(|&it| it != tail && lab.is_proposing(it));
    lab.until(|lab| proposer(lab).is_some());
    let proposer = proposer(&lab).unwrap();
    let began = lab.now();
    lab.wait(Span::millis(200));
    lab.lose(|_, _, _| false);
    lab.until(|lab| !lab.is_proposing(proposer));
    let took = lab.now().saturating_sub(began);
    assert!(took < Span::millis(480), "the chain started after {took}");
}
