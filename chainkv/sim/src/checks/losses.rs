//! Tracks which losses operators have accepted, and verifies that their commands lose no more: a backup
//! holds every write that was acknowledged before it began, a restore brings those back and can be run
//! again if it is killed, and a recovery keeps all that the disks which it showed had committed.
//!
//! It checks only how far logs go. What they hold is left to `lineages.rs`.

use super::lineages::{Fork, Lineages};
use crate::runbook::tools::ToolEvent;
use chainkv_admin::Status;
use chainkv_core::{Chain, Lineage, LineageId, Member, Position};
use reprise::plan::{Action, Violation};
use reprise::{DamageKind, Inspector, NodeId, Span};
use std::collections::BTreeMap;

pub const PROPERTY: (&str, &str) =
    ("runbook", "An operator's command does what it says, and loses no more than it warns of.");

#[derive(Default)]
pub struct Losses {
    pub lineages: Lineages,
    /// When a loss was last accepted, unless all five nodes have served in a later chain. Until then, any
    /// of several histories may be the one that goes on.
    accepted_at: Option<Span>,
    /// When that last ended.
    settled_at: Option<Span>,
    /// The end of what has been acknowledged since then.
    acknowledged: Position,
    /// The same in each lineage, whatever may be lost, and that as the latest backup began.
    acknowledged_in: BTreeMap<LineageId, Position>,
    before_backup: BTreeMap<LineageId, Position>,
    /// When each backup began, and what had been acknowledged by then.
    backups: Vec<(Span, Position)>,
    /// The nodes that each recovery has shown, and how much of a backup's log it must keep.
    shown: Vec<(Vec<Status>, u64)>,
}

pub fn is_restoring(world: &dyn Inspector) -> bool {
    world.allowed_losses().last().is_some_and(|loss| loss.until.is_none())
}

/// Whether a node has two machines, or had so lately that a lease may rest on the old one.
pub fn has_replaced_machine(world: &dyn Inspector) -> bool {
    let mut faults = world.fired_faults().into_iter();
    faults.any(|it| {
        matches!(it.action, Action::Spare { .. }) && world.now() <= it.until + Span::secs(2)
    })
}

impl Losses {
    pub fn is_in_doubt(&self) -> bool {
        self.accepted_at.is_some()
    }

    pub fn has_recover_run(&self) -> bool {
        !self.shown.is_empty()
    }

    pub fn any_accepted(&self) -> bool {
        self.is_in_doubt() || self.settled_at.is_some()
    }

    /// Whether a write that was sent at this time may belong to a history that is given up.
    pub fn may_lose(&self, called: Span) -> bool {
        self.is_in_doubt() || Some(called) <= self.settled_at
    }

    /// Whether the members of this lineage's chain may yet give it up for another. They may not once it
    /// has served, if it began after the last loss was accepted and no replaced machine has a rival.
    pub fn may_abandon(&self, lineage: LineageId) -> bool {
        let has_prevailed = |fork: &Fork| {
            Some(fork.at) > self.accepted_at
                && !fork.has_rival
                && self.acknowledged_in.contains_key(&lineage)
        };
        self.is_in_doubt() && !self.lineages.forks.get(&lineage).is_some_and(has_prevailed)
    }

    pub fn accept(&mut self, now: Span) {
        (self.accepted_at, self.acknowledged) = (Some(now), Position::default());
    }

    /// A chain of five that began at `since` has acknowledged a write.
    pub fn served_by_all(&mut self, since: Span, now: Span) {
        if self.accepted_at.take_if(|at| *at < since).is_some() {
            self.settled_at = Some(now);
        }
    }

    pub fn report(&self, into: &mut BTreeMap<String, u64>) {
        let recoveries =
            self.lineages.forks.values().filter(|it| it.parent != LineageId::default());
        into.insert("recoveries".into(), recoveries.clone().count() as u64);
        into.insert("risky_recoveries".into(), recoveries.filter(|it| it.may_lose).count() as u64);
    }

    pub fn acknowledged(&mut self, position: Position) {
        self.acknowledged = self.acknowledged.max(position);
    }

    /// Even if the lineage is given up later, a backup of it must hold the write.
    pub fn acknowledged_in(&mut self, lineage: LineageId, position: Position) {
        let end = self.acknowledged_in.entry(lineage).or_default();
        *end = position.max(*end);
    }

    /// Whether a person would recover from these disks: not with no data, and after a restore only from
    /// a log that goes as far as the backup's. Blank disks' copies are left for the command to refuse.
    pub fn would_confirm(&mut self, world: &dyn Inspector, shown: &[Status]) -> bool {
        let wanted = if is_restoring(world) { self.owed_by_restore(world).index.max(1) } else { 1 };
        let used = || shown.iter().filter(|it| !it.is("blank"));
        let confirms = match used().next() {
            Some(_) => used().any(|it| it.number("last_index") >= wanted),
            None => shown.iter().any(|it| it.number("last_index") + it.number("rebuild_bytes") > 0),
        };
        // Beside other used disks, the restored one need not be the one that is kept.
        let is_restore = confirms && is_restoring(world) && used().count() <= 1;
        self.shown.push((shown.into(), if is_restore { wanted } else { 0 }));
        confirms
    }

    fn owed_by_restore(&self, world: &dyn Inspector) -> Position {
        let since = world.allowed_losses().last().expect("a restore has begun").since;
        self.backups.iter().find(|(at, _)| *at >= since).expect("it has a backup").1
    }

    pub fn lineage_begun(&mut self, world: &dyn Inspector, lineage: &Lineage) {
        let fork = Fork {
            parent: lineage.ancestors[0].id,
            kept: lineage.fork,
            epoch: lineage.epoch,
            at: world.now(),
            may_lose: self.is_in_doubt(),
            has_rival: self.is_in_doubt() && has_replaced_machine(world),
        };
        self.lineages.forks.insert(lineage.id, fork);
    }

    /// `chain` is of `lineage`. Only its first is checked.
    pub fn check_recovery(&self, lineage: LineageId, chain: &Chain) -> Result<(), Violation> {
        let fork = self.lineages.forks.get(&lineage).filter(|it| it.epoch == chain.epoch);
        let Some(Fork { parent, kept, .. }) = fork else { return Ok(()) };
        let is_among = |members: &[Member], node: &Status| {
            let boot = u64::from_str_radix(node.field("boot_id"), 16);
            members.iter().any(|it| Ok(it.boot.0) == boot)
        };
        let is_member = |node: &&Status| is_among(&chain.members, node);
        let ordered = self.shown.iter().filter(|(nodes, _)| nodes.iter().all(|it| is_member(&it)));
        if let Some(owed) = ordered.map(|&(_, owed)| owed).find(|&owed| owed > kept.index) {
            let summary = format!("the backup reaches #{owed}, but {chain} goes on from {kept:?}");
            return Err(Violation::new(PROPERTY.0, "restore lacks an acknowledged write", summary));
        }
        let took_part =
            |node: &&Status| is_member(node) && node.field("lineage") == parent.to_string();
        // The head obeys only an order that names it.
        let has_head =
            |nodes: &&Vec<Status>| nodes.iter().any(|it| is_among(&chain.members[..1], it));
        let shown =
            self.shown.iter().map(|(nodes, _)| nodes).filter(has_head).flatten().filter(took_part);
        let committed = shown.map(|it| it.number("committed_index")).max().unwrap_or(0);
        if committed <= kept.index {
            return Ok(());
        }
        let summary = format!(
            "`recover` showed a disk with #{committed} committed, but {chain} goes on from {kept:?}"
        );
        Err(Violation::new(PROPERTY.0, "recovery drops what its disks held", summary))
    }

    pub fn tool_emitted(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        event: &ToolEvent,
    ) -> Result<(), Violation> {
        let lacks = |symptom, found: Position, owed: Position| {
            let summary = format!(
                "its log ends at {found:?}, but {owed:?} was acknowledged before the backup began"
            );
            (found < owed).then_some((symptom, summary))
        };
        let broken = match *event {
            ToolEvent::BackupBegun => {
                self.backups.push((world.now(), self.acknowledged));
                self.before_backup = self.acknowledged_in.clone();
                None
            }
            ToolEvent::BackupUnanswered => None,
            ToolEvent::BackupMade(lineage, found) => {
                let (_, owed) = *self.backups.last().expect("it has begun");
                let own = self.before_backup.get(&lineage).copied().unwrap_or_default();
                lacks("backup lacks an acknowledged write", found, owed.max(own))
            }
            ToolEvent::Restored(found) => {
                lacks("restore lacks an acknowledged write", found, self.owed_by_restore(world))
            }
            ToolEvent::NotEmpty => {
                let last = world.damage().iter().rfind(|it| it.node == node);
                let summary =
                    format!("only `restore` has written to {node}'s directory, and refuses it");
                last.filter(|it| it.kind == DamageKind::Wipe)
                    .map(|_| ("restore cannot be run again", summary))
            }
        };
        broken.map_or(Ok(()), |(symptom, summary)| {
            Err(Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, symptom, summary) })
        })
    }
}
