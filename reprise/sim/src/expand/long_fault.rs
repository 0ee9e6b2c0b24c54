//! One long fault that a system should be able to tolerate, while little else goes wrong.
//!
//! Other faults are short and close together, so a system that merely waits for each to end would
//! pass. A long fault gives checks the time to demand that the system serves meanwhile.

use super::actions::slow_disk;
use super::{Expansion, rounded};
use reprise_plan::{Action, Fault, FaultKind, NodeId, Plan, Span, Target};

/// The kinds that make a minority unavailable, or slow down any nodes, for as long as they last.
const KINDS: [FaultKind; 5] = [
    FaultKind::Crash,
    FaultKind::Pause,
    FaultKind::Partition,
    FaultKind::DiskStall,
    FaultKind::DiskSlow,
];

/// How often it strikes a second node, if two are a minority.
const PAIR_PERCENT: u32 = 35;

impl Expansion<'_> {
    /// Puts a long fault in the middle of the plan's longest idle gap, if that has room for one.
    pub(super) fn add_long_fault(&self, plan: &mut Plan) {
        // The topic's name keys the draws, so changing it would change what every seed means.
        let (rules, mut rng) = (&self.rules.long_fault, self.rng("siege", ""));
        let used =
            KINDS.into_iter().filter(|&kind| self.uses(kind, self.rules.faults[&kind].percent));
        let Some(&kind) = rng.pick(&used.collect::<Vec<_>>()) else { return };
        let (from, room) = longest_idle_gap(plan);
        if self.rules.only_faults.is_some() || room < rules.lasts.low || !rng.percent(rules.percent)
        {
            return;
        }
        let mut victim = self.one_node(&mut rng);
        if self.catalog.nodes >= 5 && rng.percent(PAIR_PERCENT) {
            let second = NodeId(rng.below(self.catalog.nodes.into()) as u8);
            victim = Target::AnyOf(vec![victim, Target::Nodes(vec![second])]);
        }
        let (target, action) = match kind {
            FaultKind::Crash => (victim, Action::Crash),
            FaultKind::Pause => (victim, Action::Pause),
            FaultKind::DiskStall => (victim, Action::DiskStall),
            FaultKind::DiskSlow => {
                let target = if rng.percent(50) { Target::All } else { victim };
                (target, slow_disk(&self.rules.faults[&kind], &mut rng))
            }
            _ => self.partition(victim, &mut rng),
        };
        let lasts = rounded(rules.lasts.uniform(&mut rng).min(room));
        let at = from + rounded(room.saturating_sub(lasts) / 2);
        plan.faults.push(Fault::timed(at, lasts, target, action));
    }
}

/// The start and the length of the longest time in which no fault is due to be in force, apart
/// from buggify sites and small errors of clocks, which hold nobody up.
fn longest_idle_gap(plan: &Plan) -> (Span, Span) {
    let is_mild = |fault: &&Fault| {
        matches!(
            fault.action,
            Action::Buggify { .. } | Action::ClockOffset { .. } | Action::ClockDrift { .. }
        )
    };
    let faults = plan.faults.iter().filter(|fault| !is_mild(fault));
    let mut busy: Vec<_> = faults.map(|fault| (fault.at, fault.at + fault.lasts)).collect();
    busy.push((plan.calm_at, plan.calm_at));
    busy.sort_unstable();
    let (mut longest, mut free_from) = ((Span::ZERO, Span::ZERO), Span::ZERO);
    for (at, until) in busy {
        if at.saturating_sub(free_from) > longest.1 {
            longest = (free_from, at.saturating_sub(free_from));
        }
        free_from = free_from.max(until);
    }
    longest
}
