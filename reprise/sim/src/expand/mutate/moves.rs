//! A *move* is one or two timed faults that make a system do something intricate: fail over, recover,
//! catch up or take back entries. A plan can repeat its faults, on the same nodes or on others.

use super::{Moment, Mutator, is_event};
use reprise_plan::FaultKind::*;
use reprise_plan::{Action, CrashPoint, Fault, NodeId, Pick, Span, Target};

/// The share of moves that only lose heartbeats.
const SUSPICION_PERCENT: u32 = 20;
/// The share of the rest that replace a machine which still runs, if the profile has spares.
const REPLACEMENT_PERCENT: u32 = 10;
/// The share of partitions that the last messages before them outlive.
const LATE_MESSAGES_PERCENT: u32 = 40;

impl Mutator<'_> {
    /// Adds a move at the moment, and returns how long it lasts.
    pub fn add_move(&mut self, moment: &Moment) -> Option<Span> {
        let (at, target) = (moment.at, self.role_or_nodes(moment));
        let everyone = if self.rng.percent(30) { Target::All } else { target.clone() };
        let (long, brief) = (self.reaction_times(35, 130), self.reaction_times(0, 8));
        if self.rng.percent(SUSPICION_PERCENT) {
            let (node, others) = (target, self.rng.percent(40).then(|| self.target(moment)));
            return match self.rng.percent(60) {
                true => self.lose_heartbeats(moment, long, node, others),
                false => {
                    self.lose_heartbeats(moment, long, others.unwrap_or(Target::All), Some(node))
                }
            };
        }
        if self.rng.percent(REPLACEMENT_PERCENT) && self.one_of(&[Spare]).is_some() {
            // The old machine was only thought dead, and goes on serving its clients.
            let hangs_for = self.reaction_times(0, 10);
            let spare = Action::Spare {
                hangs_for,
                stale_peers: None,
                stale_clients: true,
                stale_on_waking: false,
            };
            self.add(at, long, target, spare);
            self.add_steady_load(at, at + long / 3);
            return Some(long);
        }
        match self.rng.below(20) {
            0..=5 => {
                let action =
                    self.plain(&[Partition, Partition, Partition, Crash, Pause, Suspend])?;
                if action.kind() == Partition && self.rng.percent(LATE_MESSAGES_PERCENT) {
                    self.delay_last_messages(target.clone(), at, long * 2);
                    self.add(at, long * 2, target, action);
                    return Some(long * 2);
                }
                self.add(at, long, target, action);
            }
            6..=8 => {
                // What it sends takes effect, and it never learns so.
                let cut = self.plain(&[Partition])?;
                let others = Target::AllBut(Box::new(target.clone()));
                let deaf =
                    Action::Partition { from: Some(target.clone()), one_way: true, clients: false };
                let deaf_for = self.reaction_times(1, 20);
                self.add(at, deaf_for, others, deaf);
                self.add(at + deaf_for, long, target, cut);
            }
            9 | 10 => {
                // Each of two nodes takes the other for dead, and both can reach a majority.
                self.one_of(&[Partition])?;
                let from = Some(Target::Nodes(vec![self.any_node()]));
                let cut = Action::Partition { from, one_way: false, clients: false };
                self.add(at, long * 2, target, cut);
            }
            11..=14 => {
                let mut action =
                    self.plain(&[Crash, Crash, PowerLoss, PowerLoss, Wipe, Rollback])?;
                self.aim_rollback(&mut action, at);
                let keeps_disk = matches!(action, Action::Crash | Action::PowerLoss);
                self.add(at, brief, if keeps_disk { everyone } else { target }, action);
                self.drop_unsynced(50);
                if self.rng.percent(20) {
                    self.interrupt_recovery();
                }
                return Some(brief);
            }
            15 | 16 => {
                let action =
                    self.plain(&[SyncFailure, SyncFailure, WriteError, DiskFull, DiskStall])?;
                self.add(at, long / 3, everyone, action);
                return Some(long / 3);
            }
            _ => {
                let (lasts, target, action) = self.any_fault(target)?;
                self.add(at, lasts.min(long * 2), target, action);
            }
        }
        Some(long)
    }

    /// For nodes that are cut off from `at` on, holds the last messages to them, or from them, until
    /// the others have moved on. The nodes are then told what is no longer true.
    pub fn delay_last_messages(&mut self, nodes: Target, at: Span, cut_for: Span) -> Option<()> {
        self.one_of(&[Clog])?;
        let (from, to) =
            if self.rng.percent(80) { (Target::All, Some(nodes)) } else { (nodes, None) };
        let (before, after) = (self.reaction_times(4, 20).min(at), self.share_of(cut_for, 55, 99));
        self.add(at - before, before + after, from, Action::Clog(Pick { to, ..Pick::ALL }));
        Some(())
    }

    /// The receivers give up a node that still does everything else.
    pub(super) fn lose_heartbeats(
        &mut self,
        moment: &Moment,
        lasts: Span,
        from: Target,
        to: Option<Target>,
    ) -> Option<Span> {
        self.one_of(&[Loss])?;
        let mut kinds = self.swarm.catalog.message_kinds.iter();
        let kind = kinds.find(|kind| Some(kind.as_str()) == moment.latest_message)?.clone();
        self.add(moment.at, lasts, from, Action::Loss(Pick { to, kind: Some(kind), ..Pick::ALL }));
        Some(lasts)
    }

    /// Cuts the power again within the boot that follows the latest fault.
    fn interrupt_recovery(&mut self) -> Option<()> {
        let Fault { at, lasts, target, .. } = self.plan.faults.last()?.clone();
        let action = self.plain(&[PowerLoss, PowerLoss, Crash])?;
        let point = CrashPoint::after_calls(self.rng.log_uniform(1, 10) as u32 - 1);
        self.plan.faults.last_mut()?.crash_point.get_or_insert_default();
        self.add_at_crash_point((at + lasts / 2, lasts), target, action, point);
        Some(())
    }

    /// The holder of a role, or some nodes.
    pub fn role_or_nodes(&mut self, moment: &Moment) -> Target {
        let (chosen, all) = (&self.rules().aim.roles, &self.swarm.catalog.roles);
        let roles = if chosen.is_empty() { all } else { chosen };
        let holders = |role: &String| {
            let bit = all.iter().take(32).position(|known| known == role);
            moment
                .conditions
                .iter()
                .filter(|it| bit.is_some_and(|bit| it.roles >> bit & 1 == 1))
                .count()
        };
        let exclusive: Vec<_> = roles.iter().filter(|role| holders(role) == 1).collect();
        match self.rng.pick(&exclusive).copied().or(self.rng.pick(roles)) {
            Some(role) if self.rng.percent(55) => Target::Role(role.clone()),
            _ => self.target(moment),
        }
    }

    /// Adds most of these faults again, later by `shift`. With `turn`, each strikes the nodes that
    /// many places further on.
    pub fn repeat(&mut self, faults: &[Fault], shift: Span, turn: u8, percent: u32) {
        let count = self.swarm.catalog.nodes;
        for fault in faults.iter().filter(|it| is_event(it)) {
            let mut fault = Fault { at: fault.at + shift, salt: self.salt(), ..fault.clone() };
            let far_side = fault.action.far_side_mut().and_then(Option::as_mut);
            far_side.into_iter().chain([&mut fault.target]).for_each(|it| rotate(it, turn, count));
            self.plan.faults.extend(self.rng.percent(percent).then_some(fault));
        }
    }
}

fn rotate(target: &mut Target, turn: u8, count: u8) {
    match target {
        Target::Nodes(nodes) => {
            nodes.iter_mut().for_each(|node| *node = NodeId((node.0 + turn) % count));
            nodes.sort();
        }
        Target::AnyOf(targets) => targets.iter_mut().for_each(|it| rotate(it, turn, count)),
        Target::AllBut(target) => rotate(target, turn, count),
        _ => {}
    }
}
