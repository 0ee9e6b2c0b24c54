//! Stops one thread at one site while the others go on, and kills the node before it wakes.
//!
//! The kill keeps what the others have made durable, though that rests on what the stalled thread has
//! yet to do. `journal/stalls-at-sites.md` has the reasons.

use super::Context;
use super::site_stalls::{occasional_sites, take_census, well};
use crate::expand::Mutator;
use reprise_plan::FaultKind::{Crash, Lull, PowerLoss, SiteStall};
use reprise_plan::{Action, Chance, CrashPoint, Happening, Plan, Span, Target, Trigger};

const OCCASIONAL_PERCENT: u32 = 15;
const KILLS_MAX: u64 = 10;
const STALLS_PER_KILL_MAX: u64 = 3;
const DRAWS_FOR_STORAGE: u32 = 8;
const LULL_PERCENT: u32 = 80;
const OUTLASTS_KILL_BY: Span = Span::millis(1);

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    mutator.one_of(&[SiteStall]).and(mutator.one_of(&[Crash, PowerLoss]))?;
    if let Some(census) = take_census(context) {
        return Some(census);
    } else if context.rng.percent(OCCASIONAL_PERCENT) {
        return at_occasional_sites(context);
    }
    let mut mutator = well(mutator);
    let (mut at, mut last, delay) = (mutator.warm_up(), Span::ZERO, delay_of_kills(&mut mutator));
    // A restart costs far more than a stall, but a second stall may stop the thread that would do the harm.
    let stalls_per_kill = mutator.rng.between(1, STALLS_PER_KILL_MAX);
    for _ in 0..mutator.rng.between(KILLS_MAX / 2, KILLS_MAX) {
        let target = Target::Nodes(vec![mutator.any_node()]);
        for _ in 0..stalls_per_kill {
            let stall = Action::SiteStall(site_near_storage(context)?);
            mutator.add(at, delay + OUTLASTS_KILL_BY, target.clone(), stall);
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

/// A kill does harm only through what is on the disk, so most are spent on the code that leads there.
fn site_near_storage(context: &mut Context<'_>) -> Option<String> {
    let census = &context.features.census;
    for _ in 1..DRAWS_FOR_STORAGE {
        let site = census.steady.pick(context.rng)?.0;
        if census.is_near_storage(&site) {
            return Some(site);
        }
    }
    Some(census.steady.pick(context.rng)?.0)
}

fn at_occasional_sites(context: &mut Context<'_>) -> Option<Plan> {
    let (mut mutator, sites) = occasional_sites(context, KILLS_MAX)?;
    let (delay, end) = (delay_of_kills(&mut mutator), sites.iter().map(|site| site.1).max());
    for (site, reached_at) in sites {
        let at = reached_at.saturating_sub(mutator.reaction_times(1, 10));
        mutator.add(at, delay + OUTLASTS_KILL_BY, Target::All, Action::SiteStall(site));
        kill_after_stall(&mut mutator, at, delay)?;
    }
    Some(mutator.close(end.unwrap_or_default()))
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
