//! Most settings at a limit at once. Some code runs only when several sizes are tiny together, such
//! as a lookup that overlaps a checkpoint, and independent draws seldom give that.

use super::Context;
use crate::expand::Mutator;
use crate::profile::SettingRule;
use reprise_plan::Plan;

/// The share of plans that keep the faults of a plan with a rare feature.
const FROM_RARE_FEATURE_PERCENT: u32 = 25;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    if context.rng.percent(FROM_RARE_FEATURE_PERCENT)
        && let Some(entry) = context.rare_feature()
    {
        let mut mutator = context.mutate(&entry);
        move_to_limits(&mut mutator, 30);
        mutator.add_load(entry.moment.at, 4);
        return Some(mutator.close(entry.moment.at));
    }
    let mut mutator = context.new_plan();
    move_to_limits(&mut mutator, 75);
    Some(mutator.fresh())
}

/// Puts this share of the settings, and of the workload's sizes, at a limit.
pub(super) fn move_to_limits(mutator: &mut Mutator<'_>, percent: u32) {
    move_settings(mutator, percent, |_, _| true);
    let (rules, rng) = (mutator.rules(), &mut mutator.rng);
    let (limits, load) = (&rules.workload, &mut mutator.plan.workload);
    if rng.percent(percent / 2) {
        load.keys = limits.keys.low;
    }
    if rng.percent(percent) {
        load.value_bytes_max = limits.value_bytes_max.high.max(load.value_bytes_min);
    }
    if rng.percent(percent) {
        load.rate = limits.rate.high;
    }
}

/// Puts this share of the chosen settings at a limit.
pub(super) fn move_settings(mutator: &mut Mutator<'_>, percent: u32, is_chosen: fn(&str, &SettingRule) -> bool) {
    let (rules, rng) = (mutator.rules(), &mut mutator.rng);
    for (name, rule) in rules.settings.iter().filter(|(name, rule)| rule.percent != Some(0) && is_chosen(name, rule)) {
        // A setting with a range of its own for short runs is a size, which is best small.
        let low_percent = if rule.guided.is_some() { 90 } else { 55 };
        let range = rule.guided.unwrap_or(rule.range);
        // A range of one value is a switch, whose other position is the default.
        if range.low < range.high && rng.percent(percent) {
            let value = if rng.percent(low_percent) { range.low } else { range.high };
            mutator.plan.settings.insert(name.clone(), value);
        }
    }
}
