//! Counts the heartbeats that this node misses. A link that loses messages has short round trips
//! between its losses, so those do not show it.

use super::Peers;
use crate::NODES;
use crate::chain::all_nodes;
use crate::protocol::timeouts::{HEARTBEAT_MISSED, LOSS_MEMORY};
use alloc::collections::VecDeque;
use reprise_host::Instant;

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
                && gaps.back() != Some(&at)
            {
                gaps.push_back(at);
            }
        }
    }

    /// The count for the second worst peer. The worst may be that peer's fault.
    pub(super) fn missed(&self) -> u32 {
        let mut counts = self.0.each_ref().map(VecDeque::len);
        counts.sort_unstable();
        counts[NODES - 2] as u32
    }
}
