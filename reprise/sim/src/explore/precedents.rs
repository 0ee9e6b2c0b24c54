//! Makes short runs from a *precedent*: the plan of an earlier bug, or of a story. It leads to a
//! dangerous state that someone has already picked out, and a bug's siblings are often a step or two
//! from there. See journal/precedents-and-states.md.

use super::repair::{cap, repair};
use crate::Rng;
use crate::expand::{Moment, Mutator, Stepper};
use crate::profile::Rules;
use reprise_plan::{
    Action, Burst, Catalog, Chance, FaultKind, Plan, PlanError, Seed, Span, Target, Window,
};

/// The share of variations that have no load when the precedent had none.
const LULLS_PERCENT: u32 = 60;
/// The share that have other luck from the start.
const NEW_LUCK_PERCENT: u32 = 60;
/// The shares that take a step in its middle, and that go on from its middle with new steps. The rest
/// are mutated as any other plan is.
const INSERTED_PERCENT: u64 = 45;
const CONTINUED_PERCENT: u64 = 35;
/// The weights of its operations are scaled up to about this sum. A profile's total about a hundred.
const WEIGHTS_MIN: u32 = 1_000;

/// The nearest plan that a search under this profile could have made. It is an error if there is none.
pub(super) fn fitted(plan: &Plan, rules: &Rules, catalog: &Catalog) -> Result<Plan, PlanError> {
    fit(Mutator::new(rules.of(plan), catalog, plan.luck, Some(plan)), catalog, true)
}

/// A plan that differs from the precedent by a few large steps, around one of its faults.
pub(super) fn varied(
    plan: &Plan,
    rules: &Rules,
    catalog: &Catalog,
    rng: &mut Rng,
) -> Result<Plan, PlanError> {
    let rules = rules.of(plan);
    let mutator = Mutator::new(rules, catalog, Seed(rng.next_u64()), Some(plan));
    let mut parent = fit(mutator, catalog, rng.percent(LULLS_PERCENT))?;
    if rng.percent(NEW_LUCK_PERCENT) {
        (parent.luck, parent.luck_changes) = (Seed(rng.next_u64()), Vec::new());
    }
    let mut mutator = Mutator::new(rules, catalog, Seed(rng.next_u64()), Some(&parent));
    let moment = Moment::plain(turning_point(&mut mutator), mutator.any_node());
    mutator.read_after_write_from(moment.at);
    let way = rng.below(100);
    let mut plan = if way < INSERTED_PERCENT {
        Stepper::new(mutator, moment.at).insert_into(&parent)
    } else if way < INSERTED_PERCENT + CONTINUED_PERCENT {
        Stepper::new(mutator, moment.at).go_on(1)
    } else if rng.percent(40) {
        mutator.small_mutation(&moment)
    } else {
        mutator.large_mutation(&moment)
    };
    repair(&mut plan, rules, catalog).map(|_| plan)
}

/// Just before a fault begins or ends, or the calm begins. Or else a little after that.
fn turning_point(mutator: &mut Mutator<'_>) -> Span {
    let Plan { faults, calm_at, .. } = &mutator.plan;
    let changes = faults.iter().flat_map(|fault| [fault.at, fault.at + fault.lasts]);
    let changes = Vec::from_iter(changes.chain([*calm_at]).filter(|&at| at > Span::ZERO));
    let (at, calm_at) = (mutator.rng.pick(&changes).copied().unwrap_or_default(), *calm_at);
    let later = if mutator.rng.percent(60) { Span::ZERO } else { mutator.reaction_times(0, 60) };
    (at + later).min(calm_at)
}

/// People and the shrinker write long faults and sharp load, where a search has several faults in a
/// row, bursts and lulls. Most bugs need their number of operations, and only few their rate.
fn fit(mut mutator: Mutator<'_>, catalog: &Catalog, has_lulls: bool) -> Result<Plan, PlanError> {
    let rules = mutator.rules();
    // It may be anything, so no sum of its times is safe before this.
    let mut capped = mutator.plan.clone();
    cap(&mut capped, rules, catalog)?;
    let Plan { workload, calm_at, settings, .. } = &mut mutator.plan;
    // Its bug showed with the system's defaults, and a search's small sizes are furthest from those.
    for (name, rule) in rules.settings.iter().filter(|(_, rule)| rule.percent.unwrap_or(100) == 100)
    {
        settings.entry(name.clone()).or_insert(rule.range.high);
    }
    // Every run has some operations that it may lack, and those must not crowd out its own.
    let weights: u32 = workload.mix.values().fold(0, |sum, &weight| sum.saturating_add(weight));
    let scale = WEIGHTS_MIN.checked_div(weights).unwrap_or(0).max(1);
    workload.mix.values_mut().for_each(|weight| *weight *= scale);
    let (calm_at, excess) = (*calm_at, workload.rate.saturating_sub(rules.workload.rate.high));
    let whole_run = (workload.rate > 0).then_some(Window { from: Span::ZERO, until: calm_at });
    let mut busy = workload.only_during.clone().unwrap_or(Vec::from_iter(whole_run));
    let steady = busy.iter().map(|time| Burst::new(time.from, time.until - time.from, excess));
    let mut too_sharp = Vec::from_iter(steady);
    let bursts = std::mem::replace(&mut workload.bursts, capped.workload.bursts);
    too_sharp.extend(bursts.iter().filter(|burst| !workload.bursts.contains(burst)));
    for load in too_sharp.into_iter().filter(|load| load.at < calm_at && load.shape.is_none()) {
        mutator.add_load_like(Burst { lasts: load.lasts.min(calm_at - load.at), ..load });
    }
    busy.extend(
        bursts.iter().map(|burst| Window { from: burst.at, until: burst.at + burst.lasts }),
    );
    busy.retain(|time| time.from < calm_at);
    busy.sort_by_key(|time| time.from);
    // A system that has never served may have nothing to lose.
    if has_lulls && !busy.is_empty() {
        let mut quiet_from = Span::ZERO;
        for time in busy {
            add_lull(&mut mutator, quiet_from, time.from);
            quiet_from = quiet_from.max(time.until).max(time.from + rules.bursts.lasts.high);
        }
        add_lull(&mut mutator, quiet_from, calm_at);
    }
    mutator.fit_lengths();
    mutator.plan.calm_for = rules.calm;
    repair(&mut mutator.plan, rules, catalog).map(|_| mutator.plan)
}

fn add_lull(mutator: &mut Mutator<'_>, from: Span, until: Span) {
    if from < until && mutator.one_of(&[FaultKind::Lull]).is_some() {
        let lull = Action::Lull { per_million: Chance::CERTAIN, except: None };
        mutator.add(from, until - from, Target::All, lull);
    }
}
