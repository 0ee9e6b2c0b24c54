//! Verifies that a node has grounds for each proposal, by what it has been told. A proposal seals
//! everyone, so one that cannot succeed, or has nothing to mend, stops the clients for nothing.
//!
//! It leaves alone proposals that an operator forces, and how soon a needed one is made.

use super::hearsay::{Hearsay, Word};
use crate::checks::economy::PROPERTY;
use chainkv_core::{Chain, NODES, Settings};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;

pub fn check(
    settings: &Settings,
    (node, knows): (NodeId, &Hearsay),
    now: Span,
) -> Result<(), Violation> {
    let content = knows.surely_heard(now).find(|(_, word)| word.status.content);
    let (symptom, why) = if !may_see_quorum(node, knows) {
        ("a node proposes with no quorum in sight", "it is in touch with no quorum".into())
    } else if let Some((rival, _)) = knows.surely_heard(now).find(|it| it.1.status.proposing) {
        ("a node proposes against a known rival", format!("it knows that {rival} is proposing"))
    } else if let Some((peer, _)) = content.filter(|_| knows.is_surely_outside()) {
        ("an outsider breaks a serving chain", format!("it knows that {peer} is serving"))
    } else if let Some(chain) = knows.sound_chain(node, 0, now).filter(|_| content.is_some())
        && !may_grow(node, knows, chain, now)
    {
        ("a member breaks a sound chain", format!("{chain} works, and no node is ready to join"))
    } else if let Some((said, _)) = knows.said
        && !knows.was_invited()
        && knows.fed.is_none()
        && let Some((peer, its)) = (knows
            .peers_beyond(said.rank.index + settings.join_lag_entries, now))
        .find(|(_, its)| its.hears.contains(node))
    {
        (
            "a laggard proposes",
            format!("it has #{}, and {peer} has #{}", said.rank.index, its.rank.index),
        )
    } else {
        return Ok(());
    };
    let summary = format!("{node} proposed a new chain, though {why}");
    Err(Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, symptom, summary) })
}

fn may_see_quorum(node: NodeId, knows: &Hearsay) -> bool {
    let peers = || knows.perhaps_heard().filter(|(_, word)| word.status.hears.contains(node));
    let voters = peers().filter(|(_, word)| word.status.voter).count();
    voters + usize::from(knows.was_invited()) > NODES / 2 || peers().count() == NODES - 1
}

/// Whether the node is the head, and may know of an outsider that is ready and in touch with all.
fn may_grow(node: NodeId, knows: &Hearsay, chain: &Chain, now: Span) -> bool {
    let is_member = |peer: NodeId| chain.members.iter().any(|member| member.node == peer);
    let is_ready = |(outsider, Word { status, .. }): (NodeId, &Word)| {
        let mut members = knows.surely_heard(now).filter(|&(peer, _)| is_member(peer));
        (!is_member(outsider) && status.level && !status.congested && status.hears.contains(node))
            && members
                .all(|(peer, it)| status.hears.contains(peer) && it.status.hears.contains(outsider))
    };
    chain.members[0].node == node && knows.perhaps_heard().any(is_ready)
}
