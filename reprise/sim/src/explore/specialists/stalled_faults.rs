//! Random faults, each of which finds one of its node's threads stopped at some site.
//!
//! A restart or a failover is most of what a run of executables costs, and a stall costs nothing. So each
//! kill also tests what `site_kills` does, and each other fault lets a thread act on what it knew before.

use super::Context;
use super::site_kills::{OUTLASTS_KILL_BY, site_near_storage};
use super::site_stalls::take_census;
use crate::expand::is_event;
use reprise_plan::FaultKind::{Lull, SiteStall};
use reprise_plan::{Action, Chance, Fault, Plan, Target};

/// The share of plans that have stalls at other faults than kills. Those may hide what the fault would show.
const BEYOND_KILLS_PERCENT: u32 = 40;
const STALLS_PER_FAULT_MAX: u64 = 3;
const LULL_PERCENT: u32 = 60;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    mutator.one_of(&[SiteStall])?;
    if let Some(census) = take_census(context) {
        return Some(census);
    }
    let plan = mutator.fresh();
    let mut mutator = context.mutate_plan(&plan);
    let goes_beyond_kills = mutator.rng.percent(BEYOND_KILLS_PERCENT);
    let has_lulls = mutator.one_of(&[Lull]).is_some() && mutator.rng.percent(LULL_PERCENT);
    let is_timed = |it: &&Fault| {
        is_event(it) && it.on.is_none() && matches!(it.target, Target::Nodes(_))
    };
    for Fault { at, lasts, target, action, .. } in plan.faults.iter().filter(is_timed) {
        let is_kill = matches!(action, Action::Crash | Action::PowerLoss);
        if !is_kill && !goes_beyond_kills {
            continue;
        }
        // A stall is shorter than most faults, so it spans either the start or the end.
        let is_at_end = !is_kill && *at + *lasts < plan.calm_at && mutator.rng.percent(50);
        let moment = if is_at_end { *at + *lasts } else { *at };
        let from = moment.saturating_sub(mutator.reaction_times(5, 25));
        let until = moment + if is_kill { OUTLASTS_KILL_BY } else { mutator.reaction_times(2, 25) };
        for _ in 0..mutator.rng.between(1, STALLS_PER_FAULT_MAX) {
            let site = match is_kill {
                true => site_near_storage(context)?,
                false => context.features.census.steady.pick(context.rng)?.0,
            };
            mutator.add(from, until - from, target.clone(), Action::SiteStall(site));
        }
        let lead = mutator.reaction_times(3, 8);
        mutator.add_steady_load(from.saturating_sub(lead), from + lead / 4);
        if is_kill && has_lulls {
            let lull = Action::Lull { per_million: Chance::CERTAIN, except: None };
            let lasts = (*at - from) + *lasts + mutator.reaction_times(10, 30);
            mutator.add(from + lead / 4, lasts, Target::All, lull);
        }
    }
    mutator.plan.faults.sort_by_key(|fault| fault.at);
    Some(mutator.plan)
}
