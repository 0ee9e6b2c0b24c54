//! Fits a saved plan to this build and profile, which may both have changed since it was made.

use crate::profile::Rules;
use crate::validate::validate;
use reprise_plan::{Action, Catalog, Fault, Plan, PlanError};

/// Removes what the build no longer knows, and what the profile no longer allows: a failure that
/// needs a forbidden fault or setting would be a false alarm. Returns whether anything changed.
pub(super) fn repair(plan: &mut Plan, rules: &Rules, catalog: &Catalog) -> Result<bool, PlanError> {
    plan.report = rules.report.clone();
    plan.fixed_settings = rules.fixed_settings();
    plan.forbidden_faults = rules.forbidden_faults();
    let before = plan.clone();
    plan.calm_for = plan.calm_for.min(rules.calm);
    plan.faults.retain(|fault| allows(rules, fault));
    repair_settings(plan, rules);
    plan.workload.mix.retain(|name, _| catalog.operations.contains(name));
    plan.workload.skip_operations.retain(|name| catalog.operations.contains(name));
    if validate(plan, catalog).is_err() {
        for fault in std::mem::take(&mut plan.faults) {
            plan.faults.push(fault);
            if validate(plan, catalog).is_err() {
                plan.faults.pop();
            }
        }
        validate(plan, catalog)?;
    }
    Ok(*plan != before)
}

fn allows(rules: &Rules, fault: &Fault) -> bool {
    let kind = fault.action.kind();
    match (&rules.only_faults, &fault.action) {
        (Some(kinds), _) => kinds.contains(&kind),
        (None, Action::Buggify { .. }) => rules.buggify.percent > 0,
        (None, _) => rules.faults.get(&kind).is_some_and(|rule| rule.percent > 0),
    }
}

fn repair_settings(plan: &mut Plan, rules: &Rules) {
    plan.settings.retain(|name, _| rules.settings.contains_key(name));
    for (name, rule) in &rules.settings {
        let short = rule.guided.unwrap_or(rule.range);
        let (low, high) = (rule.range.low.min(short.low), rule.range.high.max(short.high));
        match (plan.settings.get_mut(name), rule.percent.unwrap_or(100)) {
            (Some(_), 0) => drop(plan.settings.remove(name)),
            (Some(value), _) => *value = (*value).clamp(low, high),
            (None, 100) => drop(plan.settings.insert(name.clone(), short.low)),
            (None, _) => {}
        }
    }
}
