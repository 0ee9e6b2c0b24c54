//! Takes nodes away at every distinct point of every step of the runbook, and lets the operator go on
//! without them. A step's dangerous states may last milliseconds, so timed faults seldom meet them.
//!
//! The points are learnt from *rehearsals*, in which a step has data to work on and time to finish.

use super::Context;
use super::operators::{ABSENCES, restart_some};
use crate::expand::Mutator;
use crate::explore::feature_map::Entry;
use crate::explore::features::Detail;
use crate::profile::{Rules, Signal};
use reprise_plan::{Action, Catalog, FaultKind, Plan, Span, Target};

const REHEARSAL_PERCENT: u32 = 25;
/// The share of rehearsals that follow an outage.
const OUTAGE_PERCENT: u32 = 50;
const SMALL_SIZE_PERCENT: u32 = 70;
/// A step that goes back to saved data has no replica to make up for a mistake.
const GOING_BACK_WEIGHT: u64 = 4;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    if context.rng.percent(REHEARSAL_PERCENT) || context.features.count(Signal::Steps) == 0 {
        return rehearse(context);
    }
    let cost = |it: &Entry| (1 + it.mutations) * 10_000 / weight(context.rules, context.catalog, it);
    let entry = context.features.least(Signal::Steps, 16, context.rng, cost)?;
    let Detail::Step { target, .. } = entry.detail else { return None };
    let (mut mutator, moment) = (context.mutate_plan(&entry.plan), entry.moment);
    mutator.keep_until(moment.at);
    let present = mutator.nodes().filter(|node| !moment.conditions[node.index()].is_away());
    let others = Vec::from_iter(present.filter(|&node| node != target));
    let victim = *mutator.rng.pick(&others).filter(|_| mutator.rng.percent(50)).unwrap_or(&target);
    // A person is more patient than a failure detector, and does harm only on giving up.
    let lasts = match mutator.rng.percent(60) {
        true => mutator.reaction_times(250, 500),
        false => mutator.reaction_times(20, 150),
    };
    let at = moment.at + Span::micros(1);
    // What was in force goes on as long, so that the absent nodes return together, or the victim first.
    let later = if mutator.rng.percent(40) { Span::ZERO } else { mutator.reaction_times(5, 100) };
    mutator.hand_over(at, at, at + lasts + later);
    take_away(&mut mutator, Target::Nodes(vec![victim]), at, lasts)?;
    Some(mutator.close(at + lasts + later))
}

/// How many turns a point gets. One that few rehearsals have shown may be an accident.
fn weight(rules: &Rules, catalog: &Catalog, point: &Entry) -> u64 {
    let Detail::Step { step, .. } = point.detail else { return 1 };
    let aimed = rules.aim.steps.get(step).map_or(1, |&weight| u64::from(weight).max(1));
    let goes_back = catalog.runbook.iter().any(|(name, to)| name == step && to.is_some());
    aimed * point.runs.min(4) * if goes_back { GOING_BACK_WEIGHT } else { 1 }
}

fn rehearse(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    let (step, node) = (mutator.plain(&[FaultKind::Operator])?, mutator.any_node());
    mutator.make_well(75);
    // Many keys and small sizes, so that data moves in several pieces.
    mutator.plan.workload.keys = context.rules.workload.keys.uniform(&mut mutator.rng);
    for (name, rule) in context.rules.settings.iter().filter(|(name, _)| name.ends_with("_bytes")) {
        if rule.percent != Some(0) && mutator.rng.percent(SMALL_SIZE_PERCENT) {
            mutator.plan.settings.insert(name.clone(), rule.guided.unwrap_or(rule.range).low);
        }
    }
    let (before, lasts) = (mutator.reaction_times(100, 150), mutator.reaction_times(600, 1000));
    mutator.add_steady_load(before / 8, before / 2);
    let mut at = before;
    if mutator.rng.percent(OUTAGE_PERCENT) {
        let (mut away, rest) = mutator.minority_without(node);
        away.sort();
        if !away.is_empty() {
            take_away(&mut mutator, Target::Nodes(away), before, lasts);
        }
        at += mutator.reaction_times(1, 100);
        restart_some(&mut mutator, rest, before, at);
    }
    mutator.add(at, lasts, Target::Nodes(vec![node]), step);
    Some(mutator.close(at + lasts / 4))
}

/// The operator cannot reach them either.
fn take_away(mutator: &mut Mutator<'_>, nodes: Target, at: Span, lasts: Span) -> Option<()> {
    let mut action = mutator.plain(&ABSENCES)?;
    if let Action::Partition { clients, .. } = &mut action {
        *clients = true;
    }
    mutator.add(at, lasts, nodes, action);
    Some(())
}
