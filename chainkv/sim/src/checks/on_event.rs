//! Hands the events that nodes emit to the checks.

use super::durability::{Context, Occasion};
use super::{Checks, View, churn, membership, view};
use crate::record::Record;
use chainkv_core::{CheckEvent, NODES, Position};
use reprise::plan::Violation;
use reprise::{Inspector, NodeId};

impl Checks {
    pub fn emitted(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        node: NodeId,
        event: &CheckEvent,
    ) -> Result<(), Violation> {
        self.chains.emitted(world, node, event);
        match event {
            CheckEvent::ChainStarted(_) => self.service.note_members(&self.chains, world.now()),
            CheckEvent::LacksRoom if let Some(room) = &mut self.room => {
                room.claimed(node, world.now())
            }
            CheckEvent::Stopping | CheckEvent::DamageFound | CheckEvent::Superseded => {
                self.service.excuse_moment(world.now())
            }
            _ => {}
        }
        if !self.watches_nodes {
            return Ok(());
        }
        self.check_process(world, node, event)?;
        let context = &Context { world, record, chains: &self.chains };
        match *event {
            CheckEvent::LeavesToMend => membership::check_damage_is_real(&self.chains, node),
            CheckEvent::DamageFound => {
                // Its files will be set aside, and their names used again.
                self.rebuilds.forget(node);
                self.durability.damaged(node);
                membership::check_damage_is_real(&self.chains, node)?;
                membership::check_can_be_spared(&self.chains, node)
            }
            CheckEvent::Superseded => {
                self.rebuilds.forget(node);
                self.durability.damaged(node);
                Ok(())
            }
            CheckEvent::Outdated => {
                self.log_size.down(node);
                self.rebuilds.forget(node);
                self.durability.damaged(node);
                membership::check_is_outdated(&self.chains, node)
            }
            CheckEvent::Booted(_) => {
                self.durability.audit(context, node, Occasion::Boot)?;
                self.handlers.booted(world, node);
                Ok(())
            }
            CheckEvent::ChainStarted(ref chain) => {
                self.durability.chain_started(context)?;
                if self.fits_timeouts && self.ordered_at.is_none() && self.has_served {
                    let old = self.chains.before(chain.epoch);
                    let was_whole = old.is_some_and(|(it, _)| it.members.len() == NODES);
                    let is_unlucky = self.unlucky_disks.explain_change(world.now(), was_whole);
                    let view = view!(self, world, record);
                    self.defer(world, churn::check_has_cause(view, self.read_latency, is_unlucky));
                }
                if self.has_time_limits() && self.has_served {
                    let verdict = self.churn.chain_started(view!(self, world, record), chain);
                    self.defer(world, verdict);
                }
                self.leases.chain_started(world, &self.chains, node, chain)
            }
            CheckEvent::Checkpointed { index } => {
                self.durability.checkpointed(context, node)?;
                let verdict = self.files.checkpointed(view!(self, world, record), node, index);
                self.defer(world, verdict);
                if self.chains.may_be_corrupt(node) {
                    return Ok(());
                }
                self.log_size.checkpointed(view!(self, world, record), node, index)
            }
            CheckEvent::LogReplaced { lineage, last, kept } => {
                self.durability.log_replaced(context, node, lineage, last, kept)
            }
            CheckEvent::LogTrimmed { free_bytes } => {
                self.log_size.trimmed(node);
                self.files.trimmed(view!(self, world, record), node, free_bytes);
                Ok(())
            }
            CheckEvent::SnapshotSaved { lender, bytes } => {
                let verdict = self.rebuilds.saved(world, &self.chains, (node, lender), bytes);
                self.defer(world, verdict);
                Ok(())
            }
            CheckEvent::SnapshotDiscarded => {
                self.rebuilds.forget(node);
                Ok(())
            }
            CheckEvent::SnapshotInstalled => {
                self.rebuilds.forget(node);
                self.files.forget(node);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// The checks that follow a process, on whichever machine it runs.
    pub(super) fn check_process(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        event: &CheckEvent,
    ) -> Result<(), Violation> {
        let losses = &self.chains.losses;
        match *event {
            CheckEvent::Applied { request, index, reply_hash, epoch, lineage, .. } => {
                let entry = (lineage, Position { epoch, index });
                self.agreement.applied(world, &losses.lineages, node, request, entry, reply_hash)
            }
            CheckEvent::ReadArrived(read) => {
                self.leases.read_arrived(world, node, read);
                Ok(())
            }
            CheckEvent::ReadServed { read, leased, after_round } => {
                self.leases.read_served(world, &self.chains, node, read, (leased, after_round))
            }
            CheckEvent::LeaseGranted { round } => self.leases.granted(node, round),
            CheckEvent::ChainStarted(ref chain) => {
                losses.check_recovery(self.chains.lineage_of(chain.epoch), chain)
            }
            _ => Ok(()),
        }
    }
}
