//! Verifies that an outsider copies when it knows of a better log, and only then: it asks a peer that
//! may be ahead, and does not sit idle, however many of its requests are lost.
//!
//! It leaves alone whom a node copies from once it has been picked for a chain.

use super::hearsay::Hearsay;
use crate::checks::conduct::troubles::was_held;
use crate::checks::economy::PROPERTY;
use chainkv_core::{NODES, Position, Status};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;

/// A request is repeated at every tick, or at every other if the timer is a little early.
const IDLE_MAX: Span = Span::millis(1_400);

/// One process's copying.
#[derive(Default)]
pub struct Sources {
    /// The best log that each peer has ever told it of.
    best: [Position; NODES],
    /// A peer that it could have asked all the time since then, and the status that it had then.
    idle: Option<(NodeId, Span, Status)>,
}

fn can_lend(node: NodeId, own: &Status, its: &Status) -> bool {
    its.rank > own.rank && its.hears.contains(node)
}

impl Sources {
    pub fn ranked(&mut self, peer: NodeId, rank: Position) {
        self.best[peer.index()] = self.best[peer.index()].max(rank);
    }

    pub fn told(&mut self, (peer, node): (NodeId, NodeId), status: &Status, is_unbroken: bool) {
        self.ranked(peer, status.rank);
        self.idle
            .take_if(|(it, _, own)| *it == peer && !(is_unbroken && can_lend(node, own, status)));
    }

    pub fn asks(&mut self) {
        self.idle = None;
    }

    pub fn fetches(
        &mut self,
        (node, knows): (NodeId, &Hearsay),
        source: NodeId,
        last: Position,
    ) -> Result<(), Violation> {
        self.asks();
        if last < self.best[source.index()] || !knows.is_surely_outside() {
            return Ok(());
        }
        let summary = format!("{node} has a log to {last:?}, and asks {source}, which has no more");
        Err(violation(node, "a node asks for what it has", summary))
    }

    /// `disk_is_idle` says that the node has not synced anything since its last heartbeat.
    pub fn heartbeat(
        &mut self,
        world: &dyn Inspector,
        (node, knows): (NodeId, &Hearsay),
        status: &Status,
        disk_is_idle: bool,
    ) -> Result<(), Violation> {
        let now = world.now();
        let is_free = disk_is_idle
            && knows.is_surely_outside()
            && !status.congested
            && status.promised.proposer != status.boot;
        let mut lenders =
            knows.surely_heard(now).filter(|(_, it)| is_free && can_lend(node, status, &it.status));
        let Some((peer, since, _)) = self.idle.filter(|it| it.2.promised == status.promised) else {
            self.idle = lenders.next().map(|(peer, _)| (peer, now, *status));
            return Ok(());
        };
        if lenders.all(|(lender, _)| lender != peer) {
            self.idle = None;
        } else if now > since + IDLE_MAX && !was_held(world, node, since) {
            let summary =
                format!("since {since}, {node} has asked for nothing, though {peer} is ahead");
            return Err(violation(node, "an outsider does not catch up", summary));
        }
        Ok(())
    }
}

fn violation(node: NodeId, symptom: &str, summary: String) -> Violation {
    Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, symptom, summary) }
}
