//! The particulars of each kind of fault.

use super::Expansion;
use crate::Dice;
use crate::profile::{FaultRule, Range};
use reprise_plan::{Action, Chance, NodeId, Pick, Span, Target};

impl Expansion<'_> {
    /// A fault of this kind that concerns `victim`, and perhaps other nodes too.
    pub(super) fn action(
        &self,
        kind: &str,
        rule: &FaultRule,
        victim: Target,
        dice: &mut Dice,
    ) -> (Target, Action) {
        let (everyone_percent, action) = match kind {
            "partition" => return self.partition(victim, dice),
            "loss" => return self.on_messages(rule, victim, dice, Action::Loss),
            "duplicate" => return self.on_messages(rule, victim, dice, Action::Duplicate),
            "corrupt" => return self.on_messages(rule, victim, dice, Action::Corrupt),
            "clog" => return self.on_messages(rule, victim, dice, Action::Clog),
            "reorder" => {
                let by = rule.by.log_uniform(dice);
                return self.on_messages(rule, victim, dice, |pick| Action::Reorder { pick, by });
            }
            "swizzle" if dice.percent(50) => {
                return (self.with_others(victim, dice), Action::Swizzle);
            }
            "swizzle" => (100, Action::Swizzle),
            "crash" => (4, Action::Crash),
            "power_loss" => (15, Action::PowerLoss),
            "terminate" => (4, Action::Terminate),
            "preempt" => {
                (60, Action::Preempt { per_million: Chance(rule.per_million.often_high(10, dice)) })
            }
            "thread_stall" => {
                let per_million = Chance(rule.per_million.often_high(10, dice));
                (
                    40,
                    Action::ThreadStall {
                        per_million,
                        by: super::rounded(rule.by.log_uniform(dice)),
                    },
                )
            }
            "upgrade" => (5, Action::Upgrade),
            "downgrade" => (5, Action::Downgrade),
            "pause" => (2, Action::Pause),
            "suspend" => (2, Action::Suspend),
            "break_connections" => (20, Action::BreakConnections),
            "disk_stall" => (5, Action::DiskStall),
            "disk_slow" => (35, slow_disk(rule, dice)),
            "job_stall" => (15, Action::JobStall),
            "sync_failure" => (5, Action::SyncFailure),
            "read_error" => (5, Action::ReadError),
            "write_error" => (5, Action::WriteError),
            "disk_full" => (10, Action::DiskFull),
            "bit_rot" => (2, Action::BitRot),
            "misdirected_write" => (0, Action::MisdirectedWrite),
            "wipe" => (2, Action::Wipe),
            "rollback" => (2, Action::Rollback { by: super::rounded(rule.by.log_uniform(dice)) }),
            // Half of clock faults sit at the edge: just inside the bound, or just beyond it.
            "clock_offset" => {
                let edge = Range { low: rule.by.low.max(rule.by.high * 9 / 10), ..rule.by };
                (0, Action::ClockOffset { micros: clock_error(rule.by, edge, dice) })
            }
            "clock_break" => {
                let edge = Range { high: rule.by.high.min(rule.by.low * 6 / 5), ..rule.by };
                (3, Action::ClockBreak { micros: clock_error(rule.by, edge, dice) })
            }
            "clock_drift" => {
                let size = rule.per_million.often_high(50, dice) as i32;
                (0, Action::ClockDrift { per_million: if dice.percent(50) { size } else { -size } })
            }
            _ => unreachable!("a profile has only the kinds in its defaults, not {kind}"),
        };
        let target = if dice.percent(everyone_percent) {
            Target::All
        } else if dice.percent(12) {
            self.with_others(victim, dice)
        } else {
            victim
        };
        (target, action)
    }

    /// The victim and, most often, one more node.
    fn with_others(&self, victim: Target, dice: &mut Dice) -> Target {
        let mut nodes: Vec<NodeId> = (0..self.catalog.nodes).map(NodeId).collect();
        dice.shuffle(&mut nodes);
        nodes.truncate(dice.log_uniform(1, nodes.len().saturating_sub(2).max(1) as u64) as usize);
        if let Target::Nodes(victims) = &victim {
            nodes.extend(victims);
        }
        nodes.sort();
        nodes.dedup();
        match victim {
            Target::Nodes(_) => Target::Nodes(nodes),
            _ => Target::AnyOf(vec![victim, Target::Nodes(nodes)]),
        }
    }

    pub(super) fn partition(&self, victim: Target, dice: &mut Dice) -> (Target, Action) {
        let (mut side, mut from) = match dice.below(10) {
            0..=4 => (victim, None),
            5 | 6 => (self.with_others(victim, dice), None),
            7 | 8 => (victim, Some(self.one_node(dice))),
            _ => (victim, Some(self.with_others(self.one_node(dice), dice))),
        };
        let one_way = dice.percent(35);
        let deaf = one_way && dice.percent(50);
        if deaf {
            let others = from.unwrap_or_else(|| Target::AllBut(Box::new(side.clone())));
            (side, from) = (others, Some(side));
        }
        // A node that its clients still reach is the one that can give a stale answer.
        (side, Action::Partition { from, one_way, clients: !deaf && dice.percent(20) })
    }

    /// Singling out one kind of message holds a protocol in one phase while all else goes on.
    fn on_messages(
        &self,
        rule: &FaultRule,
        victim: Target,
        dice: &mut Dice,
        action: impl FnOnce(Pick) -> Action,
    ) -> (Target, Action) {
        let kind = dice.pick(&self.catalog.message_kinds).filter(|_| dice.percent(50)).cloned();
        let chance = rule.per_million.often_high(if kind.is_some() { 60 } else { 10 }, dice);
        let (from, to) = match dice.below(10) {
            0..=2 => (victim, None),
            3..=5 => (Target::All, Some(victim)),
            6 => (victim, Some(self.one_node(dice))),
            _ => (Target::All, None),
        };
        (from, action(Pick { per_million: Chance(chance), to, kind }))
    }
}

pub(super) fn slow_disk(rule: &FaultRule, dice: &mut Dice) -> Action {
    Action::DiskSlow { by: super::rounded(rule.by.log_uniform(dice)) }
}

fn clock_error(any: Range<Span>, edge: Range<Span>, dice: &mut Dice) -> i64 {
    let size = if dice.percent(50) { edge.often_high(10, dice) } else { any.log_uniform(dice) };
    size.as_micros() as i64 * if dice.percent(50) { 1 } else { -1 }
}
