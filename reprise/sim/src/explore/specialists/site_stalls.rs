//! Stops one thread at a time, each at another site, while the others go on.
//!
//! A stall lets the others finish what they would seldom have time for. The sites come from the
//! [census](crate::explore::census). `journal/stalls-at-sites.md` has the reasons.

use super::Context;
use crate::expand::Mutator;
use crate::explore::census::Reached;
use reprise_plan::FaultKind::{Crash, PowerLoss, SiteStall};
use reprise_plan::{Action, Plan, Target};

const OCCASIONAL_PERCENT: u32 = 15;
/// The share of plans whose stalls come on top of random faults.
const AMID_FAULTS_PERCENT: u32 = 15;
/// The share of plans whose stalls are all long, and at I/O calls. Those hold a request or a transaction
/// open while others come and go.
const SLOW_CALLS_PERCENT: u32 = 25;
/// Up to so many threads are stopped at once.
const OVERLAP_MAX: u64 = 4;
/// How much likelier the operations that every run has become. Those are the writes.
const ESSENTIAL_FACTOR: u32 = 4;
const OCCASIONAL_STALLS_MAX: u64 = 32;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    mutator.one_of(&[SiteStall])?;
    if let Some(census) = take_census(context) {
        return Some(census);
    } else if context.rng.percent(OCCASIONAL_PERCENT) {
        return at_occasional_sites(context);
    }
    let mut mutator = match context.rng.percent(AMID_FAULTS_PERCENT) {
        true => context.mutate_plan(&mutator.fresh()),
        false => well(mutator),
    };
    let (mut at, end) = (mutator.warm_up() / 2, mutator.reaction_time() * 4);
    let has_slow_calls = mutator.rng.percent(SLOW_CALLS_PERCENT);
    // Many races need a stall of just some length, and a few long ones would take all the time.
    let (low, high) = if has_slow_calls { (50, 250) } else { (3, 100) };
    let scale = mutator.reaction_times(low, high) / 10;
    let (steady, overlap) = (&context.features.census.steady, mutator.rng.between(1, OVERLAP_MAX));
    while at < end {
        let (lasts, target) = (mutator.share_of(scale, 40, 160), some_nodes(&mut mutator));
        let call = steady.pick_call(context.rng).filter(|_| has_slow_calls);
        let (site, _) = call.or_else(|| steady.pick(context.rng))?;
        mutator.add(at, lasts, target, Action::SiteStall(site));
        at += (lasts / overlap).max(mutator.reaction_time() / 200);
    }
    Some(mutator.close(end))
}

/// A plan whose run is to list its sites, if one is due.
pub(super) fn take_census(context: &mut Context<'_>) -> Option<Plan> {
    context.features.census.takes_turn().then_some(())?;
    let mutator = context.new_plan();
    Some(if context.features.census.is_empty() { restart_once(mutator) } else { mutator.fresh() })
}

/// A system that serves promptly and writes much, with enough keys that a lost write is not soon overwritten.
pub(super) fn well(mut mutator: Mutator<'_>) -> Mutator<'_> {
    mutator.make_well(100);
    let essential = &mutator.rules().workload.essential;
    let weights = mutator.plan.workload.mix.iter_mut().filter(|(name, _)| essential.contains(name));
    weights.for_each(|(_, weight)| *weight = weight.saturating_mul(ESSENTIAL_FACTOR));
    (mutator.plan.workload.keys, mutator.plan.workload.key_skew) = (mutator.rules().workload.keys.high, 1);
    mutator
}

/// Shows what a well system does under load, and how it recovers.
fn restart_once(mutator: Mutator<'_>) -> Plan {
    let mut mutator = well(mutator);
    let (at, node) = (mutator.reaction_time() * 3 / 2, mutator.any_node());
    if let Some(kill) = mutator.plain(&[Crash, PowerLoss]) {
        mutator.add(at, mutator.reaction_time() / 10, Target::Nodes(vec![node]), kill);
    }
    mutator.close(at)
}

/// Replicas run the same code, and a stall on all of them leaves none to hide the harm.
fn some_nodes(mutator: &mut Mutator<'_>) -> Target {
    if mutator.rng.percent(50) { Target::All } else { Target::Nodes(vec![mutator.any_node()]) }
}

/// Goes back to a plan that reached occasional sites, and draws up to so many of them.
pub(super) fn occasional_sites<'a>(
    context: &mut Context<'a>,
    most: u64,
) -> Option<(Mutator<'a>, Vec<Reached>)> {
    let (parent, sites) = context.features.census.occasion(context.rng)?;
    let count = context.rng.log_uniform(2, most);
    let mut sites = Vec::from_iter((0..count).filter_map(|_| sites.pick(context.rng)));
    let mutator = context.mutate_plan(&parent);
    sites.retain(|(_, reached_at)| *reached_at < parent.calm_at + mutator.reaction_time());
    Some((mutator, sites))
}

/// Waits at each from a little before the plan reached it.
fn at_occasional_sites(context: &mut Context<'_>) -> Option<Plan> {
    let (mut mutator, sites) = occasional_sites(context, OCCASIONAL_STALLS_MAX)?;
    let end = sites.iter().map(|site| site.1).max();
    for (site, reached_at) in sites {
        let at = reached_at.saturating_sub(mutator.reaction_times(1, 10));
        let lasts = mutator.reaction_times(1, 25);
        mutator.add(at, lasts, Target::All, Action::SiteStall(site));
    }
    Some(mutator.close(end.unwrap_or_default()))
}
