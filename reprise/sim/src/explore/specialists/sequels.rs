//! Has a whole new plan play out in the aftermath of another. Each specialist begins with a system to
//! which nothing has happened, and some bugs need its work to follow an earlier failover, rebuild or
//! operator's procedure.

use super::Context;
use crate::expand::{first_event, is_event};
use reprise_plan::{Burst, Fault, Plan, Span};

/// The share of plans that go on from a rare feature. The rest go on from the end of a new plan.
const FROM_RARE_FEATURE_PERCENT: u32 = 50;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let entry = context.rare_feature().filter(|_| context.rng.percent(FROM_RARE_FEATURE_PERCENT));
    let (mut mutator, at) = match entry {
        Some(entry) => (context.mutate(&entry), entry.moment.at),
        None => {
            let first = context.whole_plan()?;
            let mut mutator = context.mutate_plan(&first);
            let at = first.calm_at.saturating_sub(mutator.reaction_times(0, 50));
            (mutator, at)
        }
    };
    let sequel = context.whole_plan()?;
    mutator.keep_until(at);
    let pause = if mutator.rng.percent(40) { Span::ZERO } else { mutator.reaction_times(0, 100) };
    let (start, own_start) = (at + pause + Span::micros(1), first_event(&sequel));
    let moved = |time: Span| start + time.saturating_sub(own_start);

    let mut plan = mutator.plan;
    let faults = sequel.faults.into_iter().filter(|fault| fault.at >= own_start || !is_event(fault));
    plan.faults.extend(faults.map(|fault| Fault { at: moved(fault.at), ..fault }));
    let bursts = sequel.workload.bursts.into_iter().filter(|burst| burst.at >= own_start);
    plan.workload.bursts.extend(bursts.map(|burst| Burst { at: moved(burst.at), ..burst }));
    plan.calm_at = moved(sequel.calm_at);
    context.within_profile(plan)
}
