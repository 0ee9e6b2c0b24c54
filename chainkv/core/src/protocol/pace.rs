//! Telling slow disks from stuck ones. Each node says how long its last sync took, and a wait for
//! syncs is lengthened by as much. But a disk that is far slower than most is not waited for, since
//! a chain could do without it.

use super::Protocol;
use crate::chain::MAJORITY;
use crate::{Chain, NODES};
use core::iter;
use reprise_host::{Instant, NodeId, Span};

/// A node whose syncs take this long does not ask to join a chain.
const SLOW: Span = Span::millis(500);
/// How long a sync speaks for an idle disk, which may have recovered since.
const MEMORY: Span = Span::secs(10);
/// A batch that begins a new file needs two syncs, so it may take this many times as long as the last.
const SPREAD: u64 = 2;

/// How much slower than most a disk may be. It is harder to get into a chain than to stay in one,
/// by `SPREAD`, so that a disk at either limit does not go in and out.
#[derive(Clone, Copy)]
enum Tolerance {
    Proposal = 2,
    Chain = 4,
}

/// Times the syncs of this node's log.
#[derive(Default)]
pub(super) struct SyncTimer {
    began: Option<Instant>,
    /// What the last one took, and when it ended.
    last: Option<(Span, Instant)>,
}

impl SyncTimer {
    pub(super) fn is_running(&self) -> bool {
        self.began.is_some()
    }

    pub(super) fn start(&mut self, now: Instant) {
        self.began = Some(now);
    }

    pub(super) fn stop(&mut self, now: Instant) {
        self.last = self.began.take().map(|began| (now.since(began), now));
    }

    pub(super) fn last_sync(&self, now: Instant) -> Span {
        let is_recent =
            |&(_, ended): &(Span, Instant)| self.is_running() || now.since(ended) < MEMORY;
        self.last.filter(is_recent).map_or(Span::ZERO, |(took, _)| took)
    }

    /// A node whose disk has stopped would hold up any chain that it formed.
    pub(super) fn is_stuck(&self, now: Instant) -> bool {
        self.began.is_some_and(|began| now.since(began) >= SLOW)
    }

    pub(super) fn is_slow(&self, now: Instant) -> bool {
        self.is_stuck(now) || self.last_sync(now) >= SLOW
    }
}

impl Protocol {
    /// How long an entry may spend on the disks of a chain, one after the other.
    pub(super) fn pass_time(&self, chain: &Chain, now: Instant) -> Span {
        let syncs = self.tolerated_syncs(now, Tolerance::Chain);
        let members = syncs.filter(|&(node, _)| chain.nodes().any(|member| member == node));
        members.fold(Span::ZERO, |sum, (_, took)| sum + took) * SPREAD
    }

    /// How long the slowest of these nodes may need to answer a proposal: for the sync that is under
    /// way, and then for the one that makes its answer true.
    pub(super) fn answer_time(&self, now: Instant, is_awaited: impl Fn(NodeId) -> bool) -> Span {
        let syncs = self.tolerated_syncs(now, Tolerance::Proposal);
        let slowest = syncs.filter(|&(node, _)| is_awaited(node)).map(|(_, took)| took).max();
        slowest.unwrap_or(Span::ZERO) * 2 * SPREAD
    }

    /// The nodes whose disks are worth waiting for, and what their last syncs took.
    fn tolerated_syncs(
        &self,
        now: Instant,
        tolerance: Tolerance,
    ) -> impl Iterator<Item = (NodeId, Span)> {
        let syncs = move || {
            let others =
                self.peers.heard(now).map(|(node, it)| (node, Span::millis(it.sync_ms.into())));
            others.chain(iter::once((self.me.node, self.sync_timer.last_sync(now))))
        };
        let mut sorted = [None; NODES];
        syncs().for_each(|(node, took)| sorted[node.index()] = Some(took));
        sorted.sort_unstable();
        // Even the quickest chain has a member as slow as this.
        let unavoidable = sorted.into_iter().flatten().nth(MAJORITY - 1).unwrap_or(Span::ZERO);
        syncs().filter(move |&(_, took)| took <= (SLOW + unavoidable) * tolerance as u64)
    }
}
