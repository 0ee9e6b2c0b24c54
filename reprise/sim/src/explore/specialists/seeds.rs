//! Seeds, most of them cut short. Some of what a variant is for, such as a large store, takes longer
//! to come about than other plans last.

use super::Context;
use crate::expand::{expand_in, reaction_time};
use crate::explore::repair::repair;
use crate::profile::Range;
use reprise_plan::{Plan, Seed};

const REACTION_TIMES_MIN: u64 = 5;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let Context { rules, catalog, rng, .. } = context;
    let mut plan = expand_in(rules, catalog, Seed(rng.next_u64()));
    let low = rules.duration.min(reaction_time(rules) * REACTION_TIMES_MIN);
    let end = Range { low, high: rules.duration }.log_uniform(rng);
    plan.calm_at = end;
    plan.faults.retain(|fault| fault.at < end);
    plan.workload.bursts.retain(|burst| burst.at + burst.lasts <= end);
    repair(&mut plan, rules, catalog).ok().map(|_| plan)
}
