//! Counts the heartbeats that this node misses. A link that loses messages has short round trips
//! between its losses, so those do not show it.

use super::Peers;
use crate::NODES;
use crate::chain::{MAJORITY, NodeSet, all_nodes};
use crate::protocol::timeouts::{HEARTBEAT_MISSED, LOSS_MEMORY, MISS_NAMED_FOR};
use alloc::collections::VecDeque;
use reprise_host::{Instant, NodeId};

/// For each peer, the arrival of each recent heartbeat whose successor did not come in time. So a
/// crash, a pause or a partition counts once, however long it lasts.
#[derive(Default)]
pub(super) struct LossMeter([VecDeque<Instant>; NODES]);

impl LossMeter {
    /// A node that has been busy or paused itself may have heartbeats waiting to be read.
    pub(super) fn tick(&mut self, now: Instant, peers: &Peers, is_on_time: bool) {
        for (node, gaps) in all_nodes().zip(&mut self.0) {
            gaps.retain(|&began| now.since(began) < LOSS_MEMORY);
            if let Some((_, at)) = peers.latest(node)
                && (HEARTBEAT_MISSED..LOSS_MEMORY).contains(&now.since(at))
                && is_on_time
                && now.since(at) >= HEARTBEAT_MISSED + peers.allowance(node, now)
                && gaps.back() != Some(&at)
            {
                gaps.push_back(at);
            }
        }
    }

    /// The peers whose heartbeats have lately been missed.
    pub(super) fn missed_from(&self, now: Instant) -> NodeSet {
        let is_recent = |&began: &Instant| now.since(began) < MISS_NAMED_FOR;
        all_nodes().filter(|node| self.0[node.index()].back().is_some_and(is_recent)).collect()
    }

    /// Whether losses, in either direction, meet more of this node's links than of most nodes'. Each
    /// end of one bad link blames the other, but a node with several has itself to blame.
    pub(super) fn stands_out(&self, me: NodeId, now: Instant, peers: &Peers) -> bool {
        let hears: NodeSet = peers.heard(now).map(|(node, _)| node).collect();
        let (missed, up) = (self.missed_from(now), peers.seem_up(now));
        let misses = |by: NodeId, from: NodeId| match peers.latest(by) {
            _ if by == me => missed.contains(from) || !hears.contains(from),
            Some((it, _)) if hears.contains(by) => {
                it.missed_from.contains(from) || !it.hears.contains(from)
            }
            _ => false,
        };
        let bad_links = |node| {
            let others = up.iter().filter(|&other| other != node);
            others.filter(|&other| misses(node, other) || misses(other, node)).count()
        };
        let own = bad_links(me);
        own >= 2 && up.iter().filter(|&node| bad_links(node) < own).count() >= MAJORITY
    }

    /// The count for the second worst peer. The worst may be that peer's fault.
    pub(super) fn missed(&self) -> u32 {
        let mut counts = self.0.each_ref().map(VecDeque::len);
        counts.sort_unstable();
        counts[NODES - 2] as u32
    }
}
