//! Notices within a few `slow_ms` that a member has stopped altogether, which heartbeats take a second for.
//!
//! A node whose clients wait pings its peers in *heats*. A heat ends only once two peers have answered it,
//! so a slow network or a pause of this node makes heats longer, and counts against nobody. A member that
//! sends nothing for a heat is named in the next pings, which makes the others ping it too. It is *lost* once
//! it has missed several heats in a row, and nobody else hears it either.
//!
//! Until then nothing is sealed, so a false alarm costs only the pings. An idle node sets no timer.

use crate::NODES;
use crate::chain::{MAJORITY, NodeSet, all_nodes};
use reprise_host::{Instant, NodeId};

/// For each node, how many heats in a row it has missed.
pub(crate) type Missed = [u8; NODES];

/// A member is lost after so many heats, if each other node has missed it for half as many.
const HEATS_TO_LOSE: u8 = 4;
/// One that others still hear after so many is left to the heartbeats.
const HEATS_MAX: u8 = 8;

#[derive(Default)]
pub(in crate::protocol) struct Lookout {
    pub(in crate::protocol) is_timer_set: bool,
    /// Whether that timer ends a heat as soon as it can.
    pub(in crate::protocol) is_hurried: bool,
    pings: u64,
    open: Option<Heat>,
    pub(in crate::protocol) missed: Missed,
    /// The same, from each peer's latest ping or answer.
    reported: [Missed; NODES],
}

struct Heat {
    began: Instant,
    first_ping: u64,
    heard: NodeSet,
    answered: NodeSet,
}

impl Lookout {
    /// Any message will do, since a node that is merely busy keeps sending some.
    pub(super) fn heard(&mut self, from: NodeId) {
        self.missed[from.index()] = 0;
        if let Some(heat) = &mut self.open {
            heat.heard.insert(from);
        }
    }

    /// Notes what a peer has sent with a ping, or with its answer to one.
    pub(in crate::protocol) fn report(
        &mut self,
        from: NodeId,
        missed: Missed,
        answers: Option<u64>,
    ) {
        self.reported[from.index()] = missed;
        if let Some(heat) = self.open.as_mut().filter(|heat| answers >= Some(heat.first_ping)) {
            heat.answered.insert(from);
        }
    }

    /// Begins a heat unless one is open, and gives the next ping's number and the heat's beginning.
    pub(in crate::protocol) fn open_heat(&mut self, now: Instant) -> (u64, Instant) {
        self.pings += 1;
        let (first_ping, (heard, answered)) = (self.pings, Default::default());
        let heat = self.open.get_or_insert(Heat { began: now, first_ping, heard, answered });
        (self.pings, heat.began)
    }

    pub(in crate::protocol) fn abandon_heat(&mut self) {
        self.open = None;
    }

    /// Ends the open heat if enough have answered it, and gives those of `watched` that are lost.
    pub(in crate::protocol) fn end_heat(&mut self, watched: NodeSet) -> NodeSet {
        let Some(heat) = self.open.take_if(|heat| heat.answered.iter().count() >= MAJORITY - 1)
        else {
            return NodeSet::default();
        };
        for node in watched.iter().filter(|&node| !heat.heard.contains(node)) {
            self.missed[node.index()] = self.missed[node.index()].saturating_add(1);
        }
        let is_lost = |node: &NodeId| {
            let mut reports = heat.answered.iter().map(|peer| self.reported[peer.index()]);
            self.missed[node.index()] >= HEATS_TO_LOSE
                && reports.all(|missed| missed[node.index()] >= HEATS_TO_LOSE / 2)
        };
        watched.iter().filter(is_lost).collect()
    }
}

/// Whether these counts call for another heat, to decide about one of the `watched` nodes.
pub(in crate::protocol) fn is_in_doubt(missed: Missed, watched: NodeSet) -> bool {
    all_nodes()
        .zip(missed)
        .any(|(node, heats)| watched.contains(node) && (1..HEATS_MAX).contains(&heats))
}
