//! Verifies that a proposer waits a moment for each node that it is in touch with, and longer for one
//! whose disk is slow, before it goes on without. Otherwise the chain must soon be changed again.
//!
//! It leaves alone disks so slow that they need not be waited for.

use super::hearsay::Hearsay;
use crate::checks::conduct::troubles::{has_fired, was_held};
use crate::checks::economy::PROPERTY;
use chainkv_core::{Epoch, Member, NODES, Status};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;

/// A little less than the store's 150 ms, for a fast clock.
const GRACE_MS: u32 = 140;
/// A report may need two syncs, and any disk that is this quick is waited for.
const SYNC_MS_MAX: u32 = 1_000;

/// One process's latest proposal.
#[derive(Default)]
pub struct Grace {
    epoch: Epoch,
    sealed_at: Span,
    /// The peers that it has been in touch with ever since, and the least time that they are owed.
    owed: [Option<u32>; NODES],
}

fn owed(me: NodeId, status: &Status) -> Option<u32> {
    let sync_ms = if status.sync_ms <= SYNC_MS_MAX { status.sync_ms } else { 0 };
    status.hears.contains(me).then_some(GRACE_MS + 2 * sync_ms)
}

impl Grace {
    pub fn seals(&mut self, (node, knows): (NodeId, &Hearsay), epoch: Epoch, now: Span) {
        if self.epoch != epoch {
            *self = Grace { epoch, sealed_at: now, owed: [None; NODES] };
            for (peer, word) in knows.surely_heard(now) {
                self.owed[peer.index()] = owed(node, &word.status);
            }
        }
    }

    pub fn told(&mut self, (peer, node): (NodeId, NodeId), status: &Status, is_unbroken: bool) {
        let least = &mut self.owed[peer.index()];
        *least = owed(node, status).filter(|_| is_unbroken).min(*least);
    }

    pub fn picked(
        &mut self,
        world: &dyn Inspector,
        (node, knows): (NodeId, &Hearsay),
        epoch: Epoch,
        quorum: &[Member],
    ) -> Result<(), Violation> {
        let (owed, now) = (std::mem::take(&mut self.owed), world.now());
        let waited = now.saturating_sub(self.sealed_at);
        let is_slighted = |&peer: &NodeId| {
            quorum.iter().all(|member| member.node != peer)
                && owed[peer.index()].is_some_and(|it| waited < Span::millis(it.into()))
        };
        let slighted = knows.surely_heard(now).map(|(peer, _)| peer).find(is_slighted);
        let Some(peer) = slighted.filter(|_| epoch == self.epoch) else { return Ok(()) };
        if has_fired(world, "proposal.no_grace", Span::ZERO)
            || was_held(world, node, self.sealed_at)
        {
            return Ok(());
        }
        let summary = format!("{node} went on without {peer}, which it hears, after only {waited}");
        let broken = Violation::new(PROPERTY.0, "a proposer does not wait for a node", summary);
        Err(Violation { nodes: vec![node, peer], ..broken })
    }
}
