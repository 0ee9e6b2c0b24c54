//! What heartbeats say about the other nodes. It steers liveness only, but for
//! [`Peers::tail_has_left`], which rests on what was said and not on when.

use crate::chain::all_nodes;
use crate::{Chain, NODES, Status};
use reprise_host::{Instant, NodeId, Span};

pub(super) struct Peers {
    me: NodeId,
    silence: Span,
    latest: [Option<(Status, Instant)>; NODES],
}

impl Peers {
    pub(super) fn new(me: NodeId, silence: Span) -> Peers {
        Peers { me, silence, latest: [None; NODES] }
    }

    pub(super) fn record(&mut self, node: NodeId, status: Status, now: Instant) {
        if node != self.me {
            self.latest[node.index()] = Some((status, now));
        }
    }

    /// A seal shows that its sender is proposing, before any heartbeat can.
    pub(super) fn note_proposer(&mut self, node: NodeId) {
        if let Some((status, _)) = &mut self.latest[node.index()] {
            status.proposing = true;
        }
    }

    /// A peer's last status, and when it came.
    pub(super) fn last_word(&self, node: NodeId) -> Option<&(Status, Instant)> {
        self.latest[node.index()].as_ref()
    }

    /// Whether the very process that was this chain's tail has told of a later promise. A lease
    /// lives in memory, so that ended it even if the promise never reaches the disk.
    pub(super) fn tail_has_left(&self, chain: &Chain) -> bool {
        let tail = chain.members.last().expect("a chain has members");
        let word = self.last_word(tail.node);
        word.is_some_and(|(it, _)| it.boot == tail.boot && it.promised > chain.epoch)
    }

    /// The peers that have been heard from lately.
    pub(super) fn heard(&self, now: Instant) -> impl Iterator<Item = (NodeId, &Status)> {
        all_nodes().filter_map(move |node| {
            let (status, at) = self.last_word(node)?;
            (now.since(*at) < self.silence).then_some((node, status))
        })
    }

    /// Those of them that hear this node too.
    pub(super) fn reachable(&self, now: Instant) -> impl Iterator<Item = (NodeId, &Status)> {
        self.heard(now).filter(|(_, status)| status.hears.contains(self.me))
    }
}

/// Whether two nodes, as they describe themselves, hear each other.
pub(super) fn are_linked(a: (NodeId, &Status), b: (NodeId, &Status)) -> bool {
    a.1.hears.contains(b.0) && b.1.hears.contains(a.0)
}
