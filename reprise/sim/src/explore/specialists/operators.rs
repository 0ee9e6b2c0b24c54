//! Has an operator work in bad conditions. Operators come when something has gone wrong, are
//! interrupted, and leave machines and disks behind that know nothing of what they did. So each step
//! here follows an outage, may meet a fault, and is followed by the return of the past, or by the loss
//! of the present. New versions and settings are rolled out.

use super::Context;
use crate::expand::{Moment, Mutator};
use reprise_plan::{Action, CrashPoint, Fault, FaultKind, NodeId, Plan, Span, Target};

/// The share of plans that start from new settings and no other faults.
const NEW_PLAN_PERCENT: u32 = 60;
pub(super) const ABSENCES: [FaultKind; 4] =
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
    let mut at = entry.as_ref().map_or_else(|| mutator.reaction_times(40, 120), |it| it.moment.at);
    mutator.keep_until(at);
    if let Some(entry) = entry.filter(|_| mutator.rng.percent(50)) {
        let mut spared = mutator.victims(&entry.moment, 70);
        spared.push(entry.moment.node);
        disaster(&mut mutator, &spared, Span::ZERO, at);
        return Some(mutator.close(at));
    }
    for _ in 0..mutator.rng.log_uniform(1, 2) {
        let mut kinds = vec![FaultKind::Operator; context.catalog.runbook.len()];
        kinds.extend([FaultKind::Spare, FaultKind::Reconfigure]);
        kinds.extend([FaultKind::Upgrade, FaultKind::Upgrade, FaultKind::Downgrade]);
        let action = mutator.plain(&kinds)?;
        at = match action {
            Action::Operator(_) | Action::Spare { .. } => operate(&mut mutator, action, at),
            _ => roll_out(&mut mutator, action, at),
        };
    }
    Some(mutator.close(at))
}

/// Adds one step with all that surrounds it, and returns when that is over.
fn operate(mutator: &mut Mutator<'_>, action: Action, before: Span) -> Span {
    let (first_new, node) = (mutator.plan.faults.len(), mutator.any_node());
    let mut at = outage(mutator, &Moment::plain(before, node));
    let (absent, return_at) = absent(&mutator.plan.faults[first_new..], at);
    if mutator.rng.percent(50) {
        hide_from_operator(&mut mutator.plan.faults[first_new..], at);
    }
    let present = Vec::from_iter(mutator.nodes().filter(|node| !absent.contains(node)));
    let node = *mutator.rng.pick(&present).filter(|_| mutator.rng.percent(80)).unwrap_or(&node);
    let lasts = mutator.reaction_times(100, 400);
    mutator.add(at, lasts, Target::Nodes(vec![node]), action);
    if mutator.rng.percent(35) {
        disturb(mutator, &Moment::plain(at, node));
    }
    if !absent.is_empty() && mutator.rng.percent(40) {
        let strikes_at = return_at + mutator.share_of(mutator.reaction_time(), 0, 30);
        disaster(mutator, &absent, at, strikes_at);
        return strikes_at;
    }
    at += mutator.share_of(mutator.reaction_time(), 5, 150);
    if mutator.rng.percent(60) {
        let nodes = mutator.nodes().collect();
        restart_some(mutator, nodes, before, at);
        at += mutator.reaction_times(5, 100);
    }
    at
}

/// The nodes that the longest of these faults keeps away after `at`, and when they return.
fn absent(faults: &[Fault], at: Span) -> (Vec<NodeId>, Span) {
    let absences = faults.iter().filter(|it| ABSENCES.contains(&it.action.kind()));
    match absences.map(|it| (&it.target, it.at + it.lasts)).max_by_key(|&(_, end)| end) {
        Some((Target::Nodes(nodes), end)) if end > at => (nodes.clone(), end),
        _ => (Vec::new(), at),
    }
}

/// Has the partitions that last beyond `at` cut clients off too. An operator goes on without a node
/// only if it does not answer.
fn hide_from_operator(faults: &mut [Fault], at: Span) {
    for fault in faults.iter_mut().filter(|it| it.at + it.lasts > at) {
        if let Action::Partition { clients, .. } = &mut fault.action {
            *clients = true;
        }
    }
}

/// Changes every node, in turn or at once, and lets the system work. A new format is often used only
/// when all have it, and the nodes that are changed last mend what the first have lost.
fn roll_out(mutator: &mut Mutator<'_>, action: Action, mut at: Span) -> Span {
    let mut nodes = Vec::from_iter(mutator.nodes());
    mutator.rng.shuffle(&mut nodes);
    let gap = if mutator.rng.percent(50) { Span::ZERO } else { mutator.reaction_times(2, 60) };
    for node in nodes {
        let lasts = mutator.reaction_times(0, 5);
        mutator.add(at, lasts, Target::Nodes(vec![node]), action.clone());
        at += gap;
    }
    mutator.add_load(at, 3);
    at + mutator.reaction_times(50, 200)
}

/// Empties each of the other nodes' disks, or takes it back to about `since` or later, as far as the
/// fault budget allows. What is left must be right, or silent.
fn disaster(mutator: &mut Mutator<'_>, spared: &[NodeId], since: Span, at: Span) {
    let mut blows = Vec::new();
    for node in mutator.nodes().filter(|node| !spared.contains(node)) {
        blows.extend(mutator.plain(&[FaultKind::Wipe, FaultKind::Rollback]).zip(Some(node)));
    }
    // A budget is likelier to allow the last blow if that leaves no old data.
    blows.sort_by_key(|(action, _)| *action == Action::Wipe);
    for (mut action, node) in blows {
        if let Action::Rollback { by } = &mut action {
            *by = mutator.share_of(at - since, 5, 110);
        }
        let lasts = mutator.reaction_times(0, 10);
        mutator.add(at, lasts, Target::Nodes(vec![node]), action);
    }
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
pub(super) fn restart_some(mutator: &mut Mutator<'_>, mut nodes: Vec<NodeId>, before: Span, at: Span) {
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
