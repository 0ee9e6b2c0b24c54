//! Stops one thread at one site while the others go on, and perhaps kills the node before it wakes.
//!
//! A stall lets the others finish what they would seldom have time for. A kill then keeps what they
//! have made durable, though it rests on what the stalled thread has yet to do. The sites come from
//! the [census](crate::explore::census). `journal/stalls-at-sites.md` has the reasons.

use super::Context;
use crate::expand::Mutator;
use reprise_plan::FaultKind::{Crash, Lull, PowerLoss, SiteStall};
use reprise_plan::{Action, Chance, CrashPoint, Happening, Plan, Span, StallSite, Target, Trigger};

const OCCASIONAL_PERCENT: u32 = 20;
/// The share of stalls that go where an earlier one saw another thread change what its own was about to use.
const CONTESTED_PERCENT: u32 = 40;
const KILLS_PERCENT: u32 = 40;
/// The share of plans without kills whose stalls come on top of random faults.
const AMID_FAULTS_PERCENT: u32 = 25;
const KILLS_MAX: u64 = 10;
const STALLS_PER_KILL_MAX: u64 = 3;
const DRAWS_FOR_STORAGE: u32 = 8;
const LULL_PERCENT: u32 = 80;
/// How much likelier the operations that every run has become. Those are the writes.
const ESSENTIAL_FACTOR: u32 = 4;
const OUTLASTS_KILL_BY: Span = Span::millis(1);
const OCCASIONAL_STALLS_MAX: u64 = 32;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    mutator.one_of(&[SiteStall])?;
    let census = &mut context.features.census;
    if census.takes_turn() {
        return Some(if census.is_empty() { restart_once(mutator) } else { mutator.fresh() });
    }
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

/// A kill does harm only through what is on the disk, so most are spent on the code that leads there.
fn site_near_storage(context: &mut Context<'_>) -> Option<String> {
    for _ in 1..DRAWS_FOR_STORAGE {
        let site = steady_site(context)?;
        if context.features.census.is_near_storage(&site) {
            return Some(site);
        }
    }
    steady_site(context)
}

/// A system that serves promptly and writes much, with enough keys that a lost write is not soon overwritten.
fn well(mut mutator: Mutator<'_>) -> Mutator<'_> {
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

fn kill_at_steady_sites(context: &mut Context<'_>, mut mutator: Mutator<'_>) -> Option<Plan> {
    let (mut at, mut last, delay) = (mutator.warm_up(), Span::ZERO, delay_of_kills(&mut mutator));
    // A restart costs far more than a stall, but a second stall may stop the thread that would do the harm.
    let stalls_per_kill = mutator.rng.between(1, STALLS_PER_KILL_MAX);
    for _ in 0..mutator.rng.between(KILLS_MAX / 2, KILLS_MAX) {
        let target = Target::Nodes(vec![mutator.any_node()]);
        for _ in 0..stalls_per_kill {
            mutator.add(at, delay + OUTLASTS_KILL_BY, target.clone(), Action::SiteStall(site_near_storage(context)?));
        }
        // The others can save half of an update only if they have something to save.
        let lead = mutator.reaction_times(3, 8);
        mutator.add_steady_load(at.saturating_sub(lead), at + lead / 4);
        last = at + delay + kill_after_stall(&mut mutator, at, delay)?;
        let next = last + mutator.reaction_times(30, 60);
        // Further writes would hide a loss before the restarted node is asked.
        if mutator.one_of(&[Lull]).is_some() && mutator.rng.percent(LULL_PERCENT) {
            let (on, lasts) = (after_stall(Span::ZERO), (next - at).saturating_sub(lead * 2));
            let lull = Action::Lull { per_million: Chance::CERTAIN, except: None };
            mutator.add_on(at, Some(on), lasts, Target::All, lull);
        }
        at = next;
    }
    Some(mutator.close(last))
}

/// A plan's kills all have one delay, since any of its stalls may set off the next.
fn delay_of_kills(mutator: &mut Mutator<'_>) -> Span {
    if mutator.rng.percent(10) { Span::ZERO } else { mutator.reaction_times(2, 25) }
}

fn after_stall(delay: Span) -> Trigger {
    Trigger { after: Some(Happening::SiteStall), delay, ..Trigger::default() }
}

/// Returns how long the node stays down.
fn kill_after_stall(mutator: &mut Mutator<'_>, at: Span, delay: Span) -> Option<Span> {
    let (kill, down_for) = (mutator.plain(&[Crash, PowerLoss])?, mutator.reaction_times(0, 2));
    mutator.add_on(at, Some(after_stall(delay)), down_for, Target::Prober, kill);
    mutator.plan.faults.last_mut()?.crash_point = Some(CrashPoint::default());
    Some(down_for)
}

/// Goes back to a plan that reached some, and waits at each from a little before it did.
fn at_occasional_sites(context: &mut Context<'_>, kills: bool) -> Option<Plan> {
    let (parent, sites) = context.features.census.occasion(context.rng)?;
    let count = context.rng.log_uniform(2, if kills { KILLS_MAX } else { OCCASIONAL_STALLS_MAX });
    let sites = Vec::from_iter((0..count).filter_map(|_| sites.pick(context.rng)));
    let (mut mutator, mut end) = (context.mutate_plan(&parent), Span::ZERO);
    let (delay, latest) = (delay_of_kills(&mut mutator), parent.calm_at + mutator.reaction_time());
    for (site, reached_at) in sites.into_iter().filter(|(_, reached_at)| *reached_at < latest) {
        let at = reached_at.saturating_sub(mutator.reaction_times(1, 10));
        let lasts = if kills { delay + OUTLASTS_KILL_BY } else { mutator.reaction_times(1, 25) };
        mutator.add(at, lasts, Target::All, Action::SiteStall(site));
        if kills {
            kill_after_stall(&mut mutator, at, delay)?;
        }
        end = end.max(reached_at);
    }
    Some(mutator.close(end))
}
