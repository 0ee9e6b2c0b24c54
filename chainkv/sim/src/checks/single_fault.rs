//! Verifies what is promised of one failure in an otherwise healthy cluster: writes never stop for
//! over four seconds, and a node whose disk or link is slow is out of the chain within five, and
//! stays out for as long as it is slow. Timeouts above their defaults add to both.
//!
//! It does not check faults that overlap or closely follow each other, and how soon a node rejoins.

use super::View;
use super::availability::PROPERTY;
use super::excuses::faults_since;
use chainkv_core::{NODES, Settings};
use reprise::linearizability::OpId;
use reprise::plan::{Action, Chance, Pick, Violation};
use reprise::{FiredFault, NodeId, Span};

const STOP_MAX: Span = Span::secs(4);
const EVICTION_MAX: Span = Span::secs(5);
/// A cluster counts as healthy once no fault has struck it for this long.
const QUIET: Span = Span::secs(30);
/// A write that has waited this long shows that writes were stopped when it was sent.
const WAITED_MIN: Span = Span::millis(500);

pub struct SingleFault {
    /// By how much the timeouts exceed their defaults.
    extra: Span,
    /// A delay this long leaves no doubt that a node is slow.
    slow: Span,
    /// When a write was last acknowledged.
    acknowledged_at: Span,
    /// When the last forced recovery was over.
    recovered_at: Span,
}

impl SingleFault {
    pub fn new(settings: &Settings) -> SingleFault {
        let usual = Settings::default();
        let extra = settings.silence_ms.saturating_sub(usual.silence_ms)
            + settings.stall_ms.saturating_sub(usual.stall_ms)
            + settings.retry_ms.saturating_sub(usual.retry_ms);
        let slow = Span::millis(4 * settings.slow_ms + 100);
        SingleFault {
            extra: Span::millis(extra),
            slow,
            acknowledged_at: Span::ZERO,
            recovered_at: Span::ZERO,
        }
    }

    pub fn acknowledged(&mut self, now: Span) {
        self.acknowledged_at = now;
    }

    /// They struck a cluster that was not healthy.
    pub fn ignore_faults_before(&mut self, now: Span) {
        self.recovered_at = now;
    }

    /// To be called every second or so.
    pub fn check(&self, view: &View<'_>) -> Result<(), Violation> {
        let now = view.world.now();
        let faults = faults_since(view.world, now.saturating_sub(QUIET));
        let Some((node, began)) = only_victim(view, &faults) else { return Ok(()) };
        if began < self.recovered_at
            || faults_since(view.world, began.saturating_sub(QUIET)).len() > faults.len()
        {
            return Ok(());
        }
        self.check_stop(view, node, began)?;
        faults.iter().try_for_each(|fault| self.check_eviction(view, node, fault))
    }

    fn check_stop(&self, view: &View<'_>, node: NodeId, began: Span) -> Result<(), Violation> {
        let (since, limit) = (self.acknowledged_at.max(began), STOP_MAX + self.extra);
        let sent_at = |op: OpId| view.record.details(op).called.at;
        if view.world.now() < since + limit {
            return Ok(());
        }
        let mut writes = writes_since(view, node, since);
        let Some(first) = writes.next() else { return Ok(()) };
        let late = writes.find(|&op| sent_at(op) >= sent_at(first) + limit);
        let Some(late) = late.filter(|&op| sent_at(op) + WAITED_MIN <= view.world.now()) else {
            return Ok(());
        };
        let summary = format!(
            "only {node} has failed, yet no write has succeeded since {}; {}",
            sent_at(first),
            view.chains.describe()
        );
        let broken = Violation::new(PROPERTY.0, "one failure stops writes for too long", summary);
        Err(view.record.cite(&[first, late], broken))
    }

    fn check_eviction(
        &self,
        view: &View<'_>,
        node: NodeId,
        fault: &FiredFault<'_>,
    ) -> Result<(), Violation> {
        let (what, is_slow) = match *fault.action {
            Action::DiskSlow { by } => ("disk", by >= self.slow),
            // Each message is held for a random part of this.
            Action::Reorder { by, .. } => ("link", by >= self.slow * 4),
            _ => return Ok(()),
        };
        let (now, limit) = (view.world.now(), EVICTION_MAX + self.extra);
        let is_member = view.chains.non_members().all(|non_member| non_member != node);
        if !is_slow || !is_member || !(fault.from + limit..fault.until).contains(&now) {
            return Ok(());
        }
        // Nobody can know that a disk is slow until it has been written to.
        let first = writes_since(view, node, fault.from).next();
        if first.is_none_or(|op| now < view.record.details(op).called.at + limit) {
            return Ok(());
        }
        let summary = format!(
            "{node}'s {what} has been slow since {}; {}",
            fault.from,
            view.chains.describe()
        );
        let symptom = format!("a node with a slow {what} is in the chain");
        Err(Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, &symptom, summary) })
    }
}

/// The node and the time of the one failure that these faults amount to, if it struck a whole chain
/// whose other members still run. A disk that slows by steps is one failure, and so are losses that
/// begin and end together on one node's links.
fn only_victim(view: &View<'_>, faults: &[FiredFault<'_>]) -> Option<(NodeId, Span)> {
    let began = faults.iter().map(|fault| fault.from).min()?;
    let node = match (faults[0].action, faults[0].nodes, &faults[0].far_side[..]) {
        (_, &[node], _) | (Action::Loss(_), _, &[node]) => node,
        _ => return None,
    };
    // Behind a wrong MTU a node gets or sends no entries, by either route, but all else.
    let is_lost = |name: &str, outbound: bool| {
        faults.iter().any(|fault| {
            matches!(fault.action, Action::Loss(Pick { per_million: Chance::CERTAIN, kind: Some(kind), .. })
                if kind == name && (if outbound { fault.nodes } else { &fault.far_side }) == [node])
        })
    };
    let loses_entries =
        [false, true].into_iter().any(|way| is_lost("append", way) && is_lost("fetched", way));
    let is_covered = |fault: &FiredFault<'_>| match fault.action {
        Action::Loss(Pick { kind, .. }) => {
            (kind.is_none() || loses_entries)
                && (fault.nodes == [node] || fault.far_side == [node])
                && (fault.from, fault.until) == (began, faults[0].until)
        }
        _ if fault.nodes != [node] => false,
        Action::DiskSlow { .. } => true,
        _ if faults.len() > 1 => false,
        Action::Crash
        | Action::PowerLoss
        | Action::Wipe
        | Action::Pause
        | Action::Suspend
        | Action::Freeze => true,
        Action::DiskStall | Action::JobStall | Action::Partition { from: None, .. } => true,
        Action::Reorder { pick, .. } => *pick == Pick::ALL,
        _ => false,
    };
    let chain = view.chains.at(began).filter(|chain| chain.members.len() == NODES)?;
    let mut others = chain.members.iter().filter(|member| member.node != node);
    let is_single = faults.iter().all(is_covered) && others.all(|&it| view.chains.is_staying(it));
    is_single.then_some((node, began))
}

/// The writes that were sent after `since` through any node but this one, oldest first.
fn writes_since(view: &View<'_>, node: NodeId, since: Span) -> impl Iterator<Item = OpId> {
    let record = view.record;
    let recent = record.history.ids().rev().take_while(|&op| record.details(op).called.at > since);
    let is_wanted =
        |&op: &OpId| !record.history.input(op).is_read() && record.details(op).node != node;
    recent.filter(is_wanted).collect::<Vec<_>>().into_iter().rev()
}
