//! Has an operator work in bad conditions. Operators come when something has gone wrong, are
//! interrupted, and leave machines and disks behind that know nothing of what they did. So each step
//! here follows an outage, may meet a fault, and is followed by the return of the past.

use super::Context;
use crate::expand::{Moment, Mutator};
use reprise_plan::{Action, CrashPoint, FaultKind, NodeId, Plan, Span, Target};

/// The share of plans that start from new settings and no other faults.
const NEW_PLAN_PERCENT: u32 = 60;
const ABSENCES: [FaultKind; 4] =
    [FaultKind::Partition, FaultKind::Partition, FaultKind::Crash, FaultKind::Pause];
const RESTARTS: [FaultKind; 5] = [
    FaultKind::Crash,
    FaultKind::PowerLoss,
    FaultKind::Wipe,
    FaultKind::Rollback,
    FaultKind::Rollback,
];

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let entry = context.rare_feature().filter(|_| !context.rng.percent(NEW_PLAN_PERCENT));
    let mut mutator = match &entry {
        Some(entry) => context.mutate(entry),
        None => context.new_plan(),
    };
    let mut at = entry.map_or_else(|| mutator.reaction_times(40, 120), |it| it.moment.at);
    mutator.keep_until(at);
    if mutator.rng.percent(50) && wipe_the_rest(&mut mutator, at).is_some() {
        return Some(mutator.close(at));
    }
    for _ in 0..mutator.rng.log_uniform(1, 2) {
        let mut kinds = vec![FaultKind::Operator; context.catalog.runbook.len()];
        kinds.extend([FaultKind::Spare, FaultKind::Reconfigure, FaultKind::Upgrade]);
        let (action, before) = (mutator.plain(&kinds)?, at);
        let node = mutator.any_node();
        at = outage(&mut mutator, &Moment::plain(at, node));
        let lasts = mutator.reaction_times(100, 400);
        mutator.add(at, lasts, Target::Nodes(vec![node]), action);
        if mutator.rng.percent(35) {
            disturb(&mut mutator, &Moment::plain(at, node));
        }
        at += mutator.share_of(mutator.reaction_time(), 5, 150);
        if mutator.rng.percent(60) {
            let nodes = mutator.nodes().collect();
            restart_some(&mut mutator, nodes, before, at);
            at += mutator.reaction_times(5, 100);
        }
    }
    Some(mutator.close(at))
}

/// Empties the disks that the last damage spared. What is left must be right, or silent.
fn wipe_the_rest(mutator: &mut Mutator<'_>, at: Span) -> Option<()> {
    let mut earlier = mutator.plan.faults.iter().rev();
    let last = earlier.find(|it| matches!(it.action, Action::Wipe | Action::Rollback { .. }))?;
    let Target::Nodes(damaged) = &last.target else { return None };
    let rest = Vec::from_iter(mutator.nodes().filter(|node| !damaged.contains(node)));
    let wipe = mutator.plain(&[FaultKind::Wipe]).filter(|_| !rest.is_empty())?;
    let (after, lasts) = (mutator.reaction_times(0, 10), mutator.reaction_times(0, 10));
    mutator.add(at + after, lasts, Target::Nodes(rest), wipe);
    Some(())
}

/// Perhaps makes the trouble that calls for an operator. Returns when the operator comes.
fn outage(mutator: &mut Mutator<'_>, moment: &Moment) -> Span {
    match (mutator.rng.below(12), mutator.plain(&ABSENCES)) {
        (0..3, _) if mutator.can_shift_quorum() => mutator.add_quorum_shift(moment),
        (3..6, Some(absence)) => {
            let away = mutator.victims(moment, 40);
            let rest = mutator.nodes().filter(|node| !away.contains(node)).collect();
            let (alone, lasts) = (mutator.reaction_times(1, 100), mutator.reaction_times(60, 200));
            mutator.add(moment.at, alone + lasts, Target::Nodes(away), absence);
            restart_some(mutator, rest, moment.at, moment.at + alone);
            moment.at + alone
        }
        (6..8, _) => mutator.add_rolling_outage(moment, 2),
        _ => moment.at,
    }
}

/// Kills a tool at one of its disk calls, or holds up a node that the operator is talking to.
fn disturb(mutator: &mut Mutator<'_>, moment: &Moment) {
    let kinds = [FaultKind::Crash, FaultKind::PowerLoss, FaultKind::Pause, FaultKind::Partition];
    let Some(action) = mutator.plain(&kinds) else { return };
    let (at, lasts) = (moment.at + mutator.reaction_times(1, 150), mutator.time_away(&action));
    let target = if mutator.rng.percent(30) { Target::All } else { mutator.target(moment) };
    if matches!(action, Action::Crash | Action::PowerLoss) && mutator.rng.percent(50) {
        let before = Some(CrashPoint::ANY_CALL_OF_TOOL.into());
        let skip = mutator.rng.log_uniform(0, 100) as u32;
        let point = CrashPoint { before, ..CrashPoint::after_calls(skip) };
        return mutator.add_at_crash_point((moment.at, lasts), Target::All, action, point);
    }
    mutator.add(at, lasts, target, action);
}

/// Restarts any number of these nodes alike. An old disk is one from `before`.
fn restart_some(mutator: &mut Mutator<'_>, mut nodes: Vec<NodeId>, before: Span, at: Span) {
    let Some(mut action) = mutator.plain(&RESTARTS).filter(|_| !nodes.is_empty()) else { return };
    if let Action::Rollback { by } = &mut action {
        *by = at - before;
    }
    mutator.rng.shuffle(&mut nodes);
    let mut others = nodes.split_off(mutator.rng.between(1, nodes.len() as u64) as usize);
    nodes.sort();
    others.sort();
    let lasts = mutator.reaction_times(0, 10);
    mutator.add(at, lasts, Target::Nodes(nodes), action);
    // No running process is then left to tell what the disks have forgotten.
    if let Some(crash) = mutator.plain(&[FaultKind::Crash, FaultKind::PowerLoss])
        && !others.is_empty()
        && mutator.rng.percent(30)
    {
        mutator.add(at, lasts, Target::Nodes(others), crash);
    }
    mutator.add_load(at, 1);
}
