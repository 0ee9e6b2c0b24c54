//! How the checks follow what operators do: recoveries that may lose writes, and replaced machines.

use super::Context;
use super::{Checks, Watched, excuses, losses};
use crate::record::Record;
use crate::runbook::tools::{ANSWER_WAIT_MAX, ToolEvent};
use chainkv_admin::Status;
use chainkv_core::{CheckEvent, LineageId, Message, NODES};
use reprise::plan::Violation;
use reprise::{Damage, DamageKind, Inspector, NodeId, Observation, Span};

impl Checks {
    /// `recover` asks whether to go on from these nodes. It promises to lose nothing if one of them is
    /// intact, and no history is given up. Otherwise, an operator who agrees accepts a loss.
    ///
    /// The operator who comes once faults have stopped is no step, and keeps an intact node's history if it can.
    pub fn confirm_recovery(
        &mut self,
        world: &dyn Inspector,
        shown: &[Status],
        keep: Option<NodeId>,
        is_step: bool,
    ) -> bool {
        if !self.chains.losses.would_confirm(world, shown) {
            return false;
        }
        let lineage = self.chains.lineage().to_string();
        let is_current = |node: &Status| node.field("lineage") == lineage;
        let is_intact = |node: &Status| {
            let number = node.number("node");
            !node.is("blank") && self.chains.intact().any(|it| number == u64::from(it.0))
        };
        let is_safe = shown.iter().any(|node| is_intact(node) && is_current(node))
            && shown.iter().all(|node| is_current(node) || node.number("last_index") == 0)
            && !losses::has_replaced_machine(world);
        if (is_step && !is_safe) || !shown.iter().any(is_intact) {
            self.accept_loss(world.now());
            let id = |node: &Status| {
                LineageId(u64::from_str_radix(node.field("lineage"), 16).unwrap_or(0))
            };
            if let Some(kept) =
                shown.iter().find(|it| keep == Some(NodeId(it.number("node") as u8)))
            {
                self.chains
                    .losses
                    .lineages
                    .choices
                    .extend(shown.iter().map(|it| (id(kept), id(it))));
            }
        }
        true
    }

    fn accept_loss(&mut self, now: Span) {
        self.chains.losses.accept(now);
        self.agreement.allow_branches(self.chains.lineage());
        self.excuse_delays(now);
    }

    pub fn tool_emitted(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        event: &ToolEvent,
    ) -> Result<(), Violation> {
        // Nodes keep their logs for a backup as they do for a rebuild.
        (0..NODES as u8).for_each(|node| self.log_size.transferring(NodeId(node), world.now()));
        if matches!(event, ToolEvent::BackupUnanswered) && self.is_all_well(world) {
            let summary =
                format!("a backup for {node} gets no answer from {}", self.chains.describe());
            return Err(Violation::new(losses::PROPERTY.0, "backup fails with no fault", summary));
        }
        self.chains.losses.tool_emitted(world, node, event)
    }

    /// Whether one chain of five has served since before a backup began, with no fault but that step.
    fn is_all_well(&self, world: &dyn Inspector) -> bool {
        let since = world.now().saturating_sub(ANSWER_WAIT_MAX * 2);
        let is_steady = self.chains.current().is_some_and(|(_, created)| created.at < since);
        self.has_time_limits()
            && self.chains.is_whole()
            && is_steady
            && excuses::faults_since(world, since).len() == 1
    }

    /// A fault or a step has damaged a node's disk.
    pub fn injected(&mut self, world: &dyn Inspector, mut damage: Damage) {
        if damage.kind == DamageKind::Spare {
            let (node, old) = (damage.node, world.old_machine());
            self.chains.replace(node, old);
            self.leases.replace(node, old);
            self.membership.replace(node, old);
            damage.kind = DamageKind::Wipe;
        }
        self.damaged(damage);
        if losses::is_restoring(world) {
            self.accept_loss(world.now());
        }
    }

    /// A replaced machine must execute, vote and read as correctly as any. Nothing relies on its disk.
    pub fn observe_replaced(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        seen: Observation<'_>,
    ) -> Result<(), Violation> {
        let old = world.old_machine();
        match seen {
            Observation::Emitted { node, event } => {
                let Some(event) = event.downcast_ref::<CheckEvent>() else { return Ok(()) };
                self.chains.emitted_by_replaced(world, node, event);
                if self.watches_nodes {
                    self.check_process(world, old, event)?;
                }
                if let CheckEvent::ChainStarted(chain) = event {
                    self.leases.chain_started(world, &self.chains, old, chain)?;
                    if self.watches_nodes {
                        self.durability.chain_started(&Context {
                            world,
                            record,
                            chains: &self.chains,
                        })?;
                    }
                }
            }
            Observation::Sent { bytes, .. } if self.watches_nodes => {
                match Message::kind(bytes).map(|kind| self.watched[kind]) {
                    Some(Watched::ReadDone) => self.leases.answer_sent(old)?,
                    Some(Watched::Heartbeat) => self.leases.heartbeat(old, bytes),
                    _ => self.decode_sent(world, old, bytes)?,
                }
            }
            Observation::Delivered { from, bytes, .. } if self.watches_nodes => {
                if let Some(Message::Renewed { epoch, round, .. }) = Message::decode(bytes) {
                    self.leases.answered(world, &self.chains, (from, old), epoch, round);
                }
            }
            Observation::Down { .. } => {
                self.chains.replaced_down(old);
                self.leases.down(old);
                self.membership.down(old);
            }
            _ => {}
        }
        Ok(())
    }
}
