//! Stops one thread at one site while the others go on, and perhaps kills the node before it wakes.
//!
//! A stall lets the others finish what they would seldom have time for. A kill then keeps what they
//! have made durable, though it rests on what the stalled thread has yet to do. The sites come from
//! the [census](crate::explore::census). `journal/stalls-at-sites.md` has the reasons.

use super::Context;
use crate::expand::Mutator;
use reprise_plan::FaultKind::{Crash, PowerLoss, SiteStall};
use reprise_plan::{Action, CrashPoint, Happening, Plan, Span, StallSite, Target, Trigger};

/// Each census waits for this many more plans than the one before did.
const PLANS_PER_CENSUS: u64 = 10;
const OCCASIONAL_PERCENT: u32 = 20;
/// The share of stalls that go where an earlier one saw another thread change what its own was about to use.
const CONTESTED_PERCENT: u32 = 40;
const KILLS_PERCENT: u32 = 40;
/// The share of plans without kills whose stalls come on top of random faults.
const AMID_FAULTS_PERCENT: u32 = 25;
const KILLS_MAX: u64 = 10;
const OCCASIONAL_STALLS_MAX: u64 = 32;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    mutator.one_of(&[SiteStall])?;
    let census = &mut context.features.census;
    if census.used >= PLANS_PER_CENSUS * census.asked * census.asked.saturating_sub(1) / 2 + census.asked {
        (census.asked, census.is_due) = (census.asked + 1, true);
        return Some(if census.is_empty() { restart_once(mutator) } else { mutator.fresh() });
    }
    census.used += 1;
    let kills = context.rng.percent(KILLS_PERCENT);
    if context.rng.percent(OCCASIONAL_PERCENT) {
        return at_occasional_sites(context, kills);
    } else if kills {
        return kill_at_steady_sites(context, well(mutator));
    }
    let mut mutator = match context.rng.percent(AMID_FAULTS_PERCENT) {
        true => context.mutate_plan(&mutator.fresh()),
        false => well(mutator),
    };
    let (mut at, end) = (mutator.warm_up() / 2, mutator.reaction_time() * 4);
    // Many races need a stall of just some length, and a few long ones would take all the time.
    let scale = mutator.reaction_times(3, 100) / 10;
    while at < end {
        let (lasts, target) = (mutator.share_of(scale, 40, 160), some_nodes(&mut mutator));
        mutator.add(at, lasts, target, Action::SiteStall(steady_site(context)?));
        at += lasts.max(mutator.reaction_time() / 200);
    }
    Some(mutator.close(end))
}

fn steady_site(context: &mut Context<'_>) -> Option<String> {
    let is_contested = context.rng.percent(CONTESTED_PERCENT);
    let contested = is_contested.then(|| context.features.sites.contested(context.rng)).flatten();
    // Generated code has only an address for a name, and no trap can wait in it.
    let contested = contested.filter(|site| StallSite::parse(site).is_some());
    contested.or_else(|| Some(context.features.census.steady.pick(context.rng)?.0))
}

/// A system that serves promptly, with enough keys that a lost write is not soon overwritten.
fn well(mut mutator: Mutator<'_>) -> Mutator<'_> {
    mutator.make_well(100);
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

fn kill_at_steady_sites(context: &mut Context<'_>, mut mutator: Mutator<'_>) -> Option<Plan> {
    let (mut at, mut last) = (mutator.warm_up(), Span::ZERO);
    for _ in 0..mutator.rng.between(KILLS_MAX / 2, KILLS_MAX) {
        let (site, node) = (steady_site(context)?, mutator.any_node());
        last = at + stall_and_kill(&mut mutator, at, Target::Nodes(vec![node]), site)?;
        at = last + mutator.reaction_times(20, 60);
    }
    Some(mutator.close(last))
}

/// Returns how long it is from the stall until the restart.
fn stall_and_kill(mutator: &mut Mutator<'_>, at: Span, target: Target, site: String) -> Option<Span> {
    let kill = mutator.plain(&[Crash, PowerLoss])?;
    let delay = if mutator.rng.percent(10) { Span::ZERO } else { mutator.reaction_times(2, 25) };
    mutator.add(at, delay + Span::millis(1), target, Action::SiteStall(site));
    let on = Trigger { after: Some(Happening::SiteStall), delay, ..Trigger::default() };
    let down_for = mutator.reaction_times(0, 2);
    mutator.add_on(at, Some(on), down_for, Target::Prober, kill);
    mutator.plan.faults.last_mut()?.crash_point = Some(CrashPoint::default());
    Some(delay + down_for)
}

/// Goes back to a plan that reached some, and waits at each from a little before it did.
fn at_occasional_sites(context: &mut Context<'_>, kills: bool) -> Option<Plan> {
    let (parent, sites) = context.features.census.occasion(context.rng)?;
    let count = context.rng.log_uniform(2, if kills { KILLS_MAX } else { OCCASIONAL_STALLS_MAX });
    let sites = Vec::from_iter((0..count).filter_map(|_| sites.pick(context.rng)));
    let (mut mutator, mut end) = (context.mutate_plan(&parent), Span::ZERO);
    for (site, reached_at) in sites {
        let at = reached_at.saturating_sub(mutator.reaction_times(1, 10));
        if at >= parent.calm_at + mutator.reaction_time() {
            continue;
        } else if kills {
            stall_and_kill(&mut mutator, at, Target::All, site)?;
        } else {
            let lasts = mutator.reaction_times(1, 25);
            mutator.add(at, lasts, Target::All, Action::SiteStall(site));
        }
        end = end.max(reached_at);
    }
    Some(mutator.close(end))
}
