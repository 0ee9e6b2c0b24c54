//! Verifies that what a node says of itself fits what it has been told. Others act on its word: they
//! leave a content member's chain alone, stop their own to take in a node that is level, and an
//! operator forces recovery on a node that knows of no serving chain.
//!
//! It leaves alone a chain that commits nothing, since the wire does not show whether it should.

use super::hearsay::{Hearsay, Word};
use crate::checks::economy::PROPERTY;
use crate::checks::replies;
use chainkv_core::{Member, Settings, Status};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;

/// A node stays level for a second and two syncs. Even at hurried ticks, so many heartbeats take
/// longer than the second, and one for each 50 ms of a sync longer than the syncs.
const HEARTBEATS_WHILE_LEVEL: u32 = 12;

pub fn check_content(
    world: &dyn Inspector,
    settings: &Settings,
    (node, knows): (NodeId, &Hearsay),
    status: &Status,
) -> Result<(), Violation> {
    let Some((chain, since)) = knows.serving() else { return Ok(()) };
    if !status.content && knows.sound_chain(node, status.sync_ms, world.now()).is_some() {
        let summary = format!("{node} finds fault with {chain}, which it knows to be working");
        return Err(violation(node, "a member complains of a sound chain", summary));
    }
    // The time for a member to have heard it, if its clock is slow but has never stood still.
    let deaf_from = since + Span::millis(settings.silence_ms) * 102 / 100;
    for &Member { node: other, boot } in chain.members.iter().filter(|_| status.content) {
        let Some(Word { status: its, at, .. }) = knows.word(other).filter(|it| it.at > since)
        else {
            continue;
        };
        let trouble = if its.boot != boot || its.promised > chain.epoch {
            "has left it"
        } else if !status.hears.contains(other) {
            "is silent"
        } else if !its.hears.contains(node)
            && *at > deaf_from
            && world.suspended_for(node) == Span::ZERO
        {
            "does not hear it"
        } else {
            continue;
        };
        let summary = format!("{node} is content with {chain}, and knows that {other} {trouble}");
        return Err(violation(node, "a member is content with a broken chain", summary));
    }
    Ok(())
}

/// `is_settled` says that the status gives all of the node's log, with no entry waiting for a sync.
pub fn check_level(
    (node, knows): (NodeId, &Hearsay),
    status: &Status,
    is_settled: bool,
    now: Span,
) -> Result<(), Violation> {
    let is_idle = match knows.fed {
        None => is_settled || !knows.was_invited(),
        Some(heartbeats) => is_settled && heartbeats > HEARTBEATS_WHILE_LEVEL + status.sync_ms / 50,
    };
    if !status.level || !is_idle {
        return Ok(());
    }
    let index = status.rank.index;
    let Some((peer, theirs)) = knows.peers_beyond(index, now).next() else { return Ok(()) };
    let theirs = theirs.rank.index;
    let summary = format!(
        "{node} says that it is level at #{index}, with nothing copied, though {peer} has #{theirs}"
    );
    Err(violation(node, "a node that knows better claims to be level", summary))
}

/// A node that was asked at `asked_at` has answered an operator so.
pub fn check_serving(
    (node, knows): (NodeId, &Hearsay),
    says_serving: bool,
    (asked_at, now): (Span, Span),
) -> Result<(), Violation> {
    let is_witness = |it: &Word| it.at < asked_at && it.status.content && it.status.route.is_some();
    let Some((peer, _)) = knows.surely_heard(now).find(|it| !says_serving && is_witness(it.1))
    else {
        return Ok(());
    };
    let summary = format!("{node} told an operator that no chain serves, though {peer} is in one");
    let broken = violation(node, "status denies a serving chain", summary);
    Err(Violation { property: replies::PROPERTY.0.into(), ..broken })
}

fn violation(node: NodeId, symptom: &str, summary: String) -> Violation {
    Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, symptom, summary) }
}
