//! Fits a saved plan to this build and profile, which may both have changed since it was made.
//!
//! A corpus may also be shared, so the plan can be anything. What comes out is a plan that a search
//! under this profile could have made, and a plan that one did make comes out unchanged.

use crate::expand::{READ_BACK_KEYS_MAX, reaction_time};
use crate::profile::{Rules, WorkloadRules};
use crate::validate::validate;
use reprise_plan::{Action, Burst, Catalog, Fault, Plan, PlanError, Span, Workload};

/// Mutations can make a short run outlast the profile's `duration`, but not by this many reaction
/// times.
const REACTION_TIMES_MAX: u64 = 200;
/// Mutations pile up bursts whatever the profile's count, but hardly ever this many.
const PILED_BURSTS_MAX: u32 = 16;

/// As [`cap`], but also raises what is lighter than the profile allows, as a search's plans never are.
pub(super) fn repair(plan: &mut Plan, rules: &Rules, catalog: &Catalog) -> Result<bool, PlanError> {
    let rules = rules.of(plan);
    let was_capped = cap(plan, rules, catalog)?;
    if plan.starts_at > Span::ZERO {
        return Err(PlanError::new("starts_at", "a search's runs start at zero"));
    }
    let before = plan.clone();
    fit_numbers(plan, rules);
    restore_operations(&mut plan.workload, rules);
    validate(plan, catalog)?;
    Ok(was_capped || *plan != before)
}

/// Removes what the build no longer knows, and what the profile no longer allows: a failure that
/// needs a forbidden fault, setting or load would be a false alarm. Returns whether anything changed.
pub(super) fn cap(plan: &mut Plan, rules: &Rules, catalog: &Catalog) -> Result<bool, PlanError> {
    let rules = rules.of(plan);
    plan.variant = rules.variant.clone();
    plan.report = rules.report.clone();
    plan.fixed_settings = rules.fixed_settings();
    plan.forbidden_faults = rules.forbidden_faults();
    let before = plan.clone();
    plan.beyond_budget = false;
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
    let longest = rules.duration.max(reaction_time(rules) * REACTION_TIMES_MAX);
    if plan.calm_at > longest {
        return Err(PlanError::new("calm_at", "no run under this profile is so long"));
    }
    fit_numbers(plan, &without_lower_bounds(rules));
    repair_bursts(&mut plan.workload.bursts, rules);
    validate(plan, catalog)?;
    Ok(*plan != before)
}

fn allows(rules: &Rules, fault: &Fault) -> bool {
    rules.allows(fault.action.kind())
        && match &fault.action {
            Action::Buggify { site, .. } => rules.buggify.chances(site).high > 0,
            Action::Reconfigure(settings) => settings.iter().all(|(name, &value)| {
                rules
                    .settings
                    .get(name)
                    .is_some_and(|it| it.percent != Some(0) && it.range.clamp(value) == value)
            }),
            _ => true,
        }
}

fn repair_settings(plan: &mut Plan, rules: &Rules) {
    plan.settings.retain(|name, _| rules.settings.contains_key(name));
    for (name, rule) in &rules.settings {
        let short = rule.guided.unwrap_or(rule.range);
        let (low, high) = (rule.range.low.min(short.low), rule.range.high.max(short.high));
        match (plan.settings.get_mut(name), rule.percent.unwrap_or(100)) {
            (_, 0) | (None, ..100) if let Some(value) = rule.otherwise => {
                plan.settings.insert(name.clone(), value);
            }
            (Some(_), 0) => drop(plan.settings.remove(name)),
            (Some(value), _) => *value = (*value).clamp(low, high),
            (None, 100) => drop(plan.settings.insert(name.clone(), short.low)),
            (None, _) => {}
        }
    }
}

fn without_lower_bounds(rules: &Rules) -> Rules {
    let mut rules = rules.clone();
    let load = &mut rules.workload;
    let sizes = [&mut load.value_bytes_min, &mut load.value_bytes_max];
    let counts = [&mut load.clients, &mut load.keys, &mut load.key_skew, &mut load.rate];
    let sites = rules.buggify.sites.values_mut().chain([&mut rules.buggify.per_million]);
    sizes.into_iter().chain(counts).chain(sites).for_each(|range| range.low = 0);
    (load.hot_keys_move_every.low, load.zipf_percent) = (Span::ZERO, load.zipf_percent.min(99));
    for rule in rules.faults.values_mut() {
        (rule.by.low, rule.per_million.low) = (Span::ZERO, 0);
    }
    rules
}

fn fit_numbers(plan: &mut Plan, rules: &Rules) {
    plan.faults.iter_mut().for_each(|fault| repair_fault(fault, rules));
    repair_workload(&mut plan.workload, rules);
}

/// Puts back the operations that every run has, and the arrivals that only a shrinker leaves out.
fn restore_operations(load: &mut Workload, rules: &Rules) {
    (load.skip_clients, load.skip_operations, load.only_during) = Default::default();
    let WorkloadRules { mix, essential, .. } = &rules.workload;
    for name in essential {
        let weight = if mix.is_empty() { 1 } else { mix.get(name).copied().unwrap_or(0) };
        if weight > 0 && load.mix.get(name).is_none_or(|&own| own == 0) {
            load.mix.insert(name.clone(), weight);
        }
    }
}

fn repair_fault(fault: &mut Fault, rules: &Rules) {
    if let Action::Buggify { site, per_million } = &mut fault.action {
        per_million.0 = rules.buggify.chances(site).clamp(per_million.0);
    } else if let Some(rule) = rules.faults.get(&fault.action.kind()) {
        // A fault that the calm once ended is shorter than its range.
        fault.lasts = fault.lasts.min(rule.lasts.high);
        rule.conform(&mut fault.action);
    }
}

fn repair_workload(load: &mut Workload, rules: &Rules) {
    let limits = &rules.workload;
    load.clients = limits.clients.clamp(load.clients);
    load.keys = limits.keys.clamp(load.keys);
    load.key_skew = limits.key_skew.clamp(load.key_skew);
    load.zipf = (load.zipf && limits.zipf_percent > 0) || limits.zipf_percent == 100;
    load.hot_keys_move_every = limits.hot_keys_move_every.clamp(load.hot_keys_move_every);
    load.value_bytes_min = limits.value_bytes_min.clamp(load.value_bytes_min);
    load.value_bytes_max =
        limits.value_bytes_max.clamp(load.value_bytes_max).max(load.value_bytes_min);
    load.rate = limits.rate.clamp(load.rate);
    load.mix.retain(|name, _| limits.mix.is_empty() || limits.mix.get(name) > Some(&0));

    load.read_after_write.take_if(|_| rules.guided.read_after_write_percent == 0);
    if let Some(reads) = &mut load.read_after_write {
        let reaction = reaction_time(rules);
        let spaced =
            |every: Span, least| if every == Span::ZERO { every } else { every.max(least) };
        reads.keys = reads.keys.min(READ_BACK_KEYS_MAX);
        reads.writes_for = reads.writes_for.min(reaction);
        reads.write_every = spaced(reads.write_every, reaction / 32);
        reads.poll_every = spaced(reads.poll_every, reaction / 400);
    }
}

/// Keeps those that fit the profile's shapes, load windows or bursts, each and together.
fn repair_bursts(all: &mut Vec<Burst>, rules: &Rules) {
    let (bursts, windows) = (&rules.bursts, &rules.load_windows);
    let mut time_left = bursts.lasts.high * bursts.count.high.max(PILED_BURSTS_MAX).into();
    let mut kept_windows: Vec<Burst> = Vec::new();
    let mut shapes = 0..PILED_BURSTS_MAX;
    all.retain(|it| {
        if it.shape.is_some() {
            return rules.has_shapes() && rules.shapes.allow(it) && shapes.next().is_some();
        }
        let overlaps =
            |other: &&Burst| other.at < it.at + it.lasts && it.at < other.at + other.lasts;
        if windows.percent > 0
            && it.lasts <= windows.lasts.high
            && it.rate <= windows.rate.high
            && kept_windows.iter().filter(overlaps).count() < PILED_BURSTS_MAX as usize
        {
            kept_windows.push(*it);
            return true;
        }
        let fits = bursts.count.high > 0
            && it.lasts <= bursts.lasts.high.min(time_left)
            && it.rate <= bursts.rate.high;
        if fits {
            time_left = time_left.saturating_sub(it.lasts);
        }
        fits
    });
}
