//! Goes back to an abstract state that few runs have rested in, and takes a few large steps from there.
//! One state leads to the next, so this reaches bugs that need several phases in order.

use super::Context;
use crate::expand::{Standing, Stepper};
use crate::explore::features::Detail;
use crate::explore::repair::repair;
use crate::profile::Signal;
use reprise_plan::Plan;

/// The share of plans that begin with a cluster to which nothing has happened.
const NEW_PLAN_PERCENT: u32 = 15;
/// The rarest of this many features is taken.
const DRAWS: usize = 24;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let is_new = context.rng.percent(NEW_PLAN_PERCENT);
    let entry = (!is_new).then(|| context.features.rare(Signal::Facts, DRAWS, context.rng)).flatten();
    let mut plan = match &entry {
        Some(entry) => {
            let Detail::State(standing) = &entry.detail else { unreachable!("it is a fact") };
            Stepper::new(context.mutate(entry), entry.moment.at, standing).go_on(1)
        }
        None => {
            let mut mutator = context.brisk_plan();
            let start = mutator.warm_up();
            Stepper::new(mutator, start, &Standing::default()).go_on(3)
        }
    };
    repair(&mut plan, context.rules, context.catalog).ok().map(|_| plan)
}
