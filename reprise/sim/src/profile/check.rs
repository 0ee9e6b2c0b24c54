//! Checks that every plan that a profile can give is valid.

use super::{FaultRule, Range, Rules, ShapeRules};
use crate::expand::reaction_time;
use crate::validate::{
    MAX_ARRIVALS, MAX_BANDWIDTH, MAX_CLIENTS, MAX_DEPTH, MAX_DRIFT, MAX_KEY_SKEW, MAX_KEYS,
    MAX_RATE, MAX_SPAN, MAX_VALUE_BYTES, named, one_of, reporting, setting, site, within,
};
use reprise_plan::{Catalog, Chance, FaultKind, PlanError, Span};
use std::fmt::Display;

/// The most faults of one kind, or bursts, in a seed.
const MAX_COUNT: u32 = 2_000;
/// Some hours of one core.
const MAX_WEIGHT: u32 = 1_000_000;
/// The least calm in which any system is judged for liveness.
const MIN_CALM: Span = Span::millis(500);
/// A system needs one reaction time to notice that faults have ended, and another to recover.
const REACTIONS_PER_CALM: u64 = 2;
const LIVENESS: &str = "liveness";

type Checked = Result<(), PlanError>;

fn percent(field: impl Display, value: u32) -> Checked {
    within(field, value, 0, 100)
}

fn span(field: impl Display, range: Range<Span>) -> Checked {
    range.check(field, Span::ZERO, MAX_SPAN)
}

pub(super) fn check(rules: &Rules, catalog: &Catalog) -> Checked {
    within("duration", rules.duration, Span::millis(1), MAX_SPAN)?;
    within("calm", rules.calm, Span::ZERO, MAX_SPAN)?;
    percent("share", rules.share)?;
    reporting(&rules.report, catalog)?;
    if catalog.runbook.is_empty() && rules.allows(FaultKind::Operator) {
        return Err(PlanError::new("only_faults", "this system has no runbook for an `operator`"));
    }
    workload(rules, catalog)?;
    load(rules)?;
    shapes(&rules.shapes)?;
    percent("aim.role_percent", rules.aim.role_percent)?;
    for role in &rules.aim.roles {
        one_of("aim.roles", role, catalog.roles.iter().map(String::as_str))?;
    }
    for (step, &weight) in &rules.aim.steps {
        one_of("aim.steps", step, catalog.runbook.iter().map(|(name, _)| name.as_str()))?;
        within(format!("aim.steps.{step}"), weight, 1, 100)?;
    }
    percent("workload.zipf_percent", rules.workload.zipf_percent)?;
    percent("workload.steered_percent", rules.workload.steered_percent)?;
    span("workload.hot_keys_move_every", rules.workload.hot_keys_move_every)?;
    percent("aim.probe_percent", rules.aim.probe_percent)?;
    percent("aim.episode_percent", rules.aim.episode_percent)?;
    span("aim.episode_gap", rules.aim.episode_gap)?;
    rules.aim.patterns.check("aim.patterns", 0, MAX_COUNT)?;
    percent("long_fault.percent", rules.long_fault.percent)?;
    span("long_fault.lasts", rules.long_fault.lasts)?;
    percent("guided.read_after_write_percent", rules.guided.read_after_write_percent)?;
    percent("guided.fresh_percent", rules.guided.fresh_percent.unwrap_or(0))?;
    for (name, &share) in &rules.guided.shares {
        let field = format!("guided.shares.{name}");
        one_of(&field, name, crate::explore::SPECIALISTS.iter().map(|it| it.name))?;
        percent(&field, share)?;
    }
    for (name, rule) in &rules.settings {
        let limits = setting(name, catalog)?;
        rule.range.check(format_args!("settings.{name}"), limits.min, limits.max)?;
        if let Some(range) = rule.guided {
            range.check(format_args!("settings.{name}.guided"), limits.min, limits.max)?;
        }
        if let Some(value) = rule.otherwise {
            let field = format_args!("settings.{name}.otherwise");
            Range { low: value, high: value }.check(field, limits.min, limits.max)?;
        }
        percent(format_args!("settings.{name}.percent"), rule.percent.unwrap_or(100))?;
    }
    buggify(rules, catalog)?;
    rules.faults.iter().try_for_each(|(&kind, rule)| fault(kind, rule, rules.duration))
}

/// Checks that a correct system has time to recover. Its `reference` profile knows how long that
/// takes, and is `None` when it is itself checked.
pub(super) fn calm(rules: &Rules, reference: Option<&Rules>, catalog: &Catalog) -> Checked {
    let needed = |own: &Rules| own.calm.min(reaction_time(own) * REACTIONS_PER_CALM);
    let least = reference.map_or(MIN_CALM, |own| needed(own).max(MIN_CALM));
    let reported = &rules.report.properties;
    let is_judged = catalog.properties.iter().any(|(name, _)| name == LIVENESS)
        && (reported.is_empty() || reported.iter().any(|name| name == LIVENESS));
    if is_judged && rules.calm < least {
        let problem = format!(
            "a correct system may not recover in {}; give it at least {least}, or leave \
             `{LIVENESS}` out of `report.properties`",
            rules.calm
        );
        return Err(PlanError::new("calm", problem));
    }
    Ok(())
}

fn workload(rules: &Rules, catalog: &Catalog) -> Checked {
    let load = &rules.workload;
    load.clients.check("workload.clients", 1, MAX_CLIENTS)?;
    load.keys.check("workload.keys", 1, MAX_KEYS)?;
    load.key_skew.check("workload.key_skew", 1, MAX_KEY_SKEW)?;
    load.value_bytes_max.check("workload.value_bytes_max", 0, MAX_VALUE_BYTES)?;
    load.value_bytes_min.check("workload.value_bytes_min", 0, load.value_bytes_max.high)?;
    percent("workload.omit_percent", load.omit_percent)?;
    within("workload.mix_spread", load.mix_spread, 1, 1_000)?;
    for (name, &weight) in &load.mix {
        named(format_args!("workload.mix.{name}"), name, &catalog.operations)?;
        within(format_args!("workload.mix.{name}"), weight, 0, MAX_WEIGHT)?;
    }
    if !load.mix.is_empty() && load.mix.values().all(|&weight| weight == 0) {
        return Err(PlanError::new("workload.mix", "every weight is zero; raise one"));
    }
    load.essential.iter().enumerate().try_for_each(|(index, name)| {
        named(format_args!("workload.essential[{index}]"), name, &catalog.operations)
    })
}

fn load(rules: &Rules) -> Checked {
    let Rules { bursts, load_windows, .. } = rules;
    bursts.count.check("bursts.count", 0, MAX_COUNT)?;
    span("bursts.lasts", bursts.lasts)?;
    percent("bursts.aimed_percent", bursts.aimed_percent)?;
    span("load_windows.lasts", load_windows.lasts)?;
    percent("load_windows.percent", load_windows.percent)?;

    // Load windows never overlap, so they cover the run once at most.
    let whole_run = rules.duration + rules.calm;
    [
        ("workload.rate", rules.workload.rate, whole_run),
        ("load_windows.rate", load_windows.rate, whole_run),
        ("bursts.rate", bursts.rate, bursts.lasts.high * bursts.count.high.into()),
    ]
    .into_iter()
    .try_for_each(|(field, rate, lasts)| {
        let affordable = MAX_ARRIVALS / 3 * 1_000_000 / lasts.as_micros().max(1);
        rate.check(field, 0, affordable.min(MAX_RATE.into()) as u32)
    })
}

fn shapes(rules: &ShapeRules) -> Checked {
    rules.operations.check("shapes.operations", 0, MAX_DEPTH)?;
    rules.clients.check("shapes.clients", 1, MAX_CLIENTS)?;
    rules.idle_clients.check("shapes.idle_clients", 1, MAX_CLIENTS)?;
    rules.depth.check("shapes.depth", 1, MAX_DEPTH)?;
    rules.keys.check("shapes.keys", 1, MAX_DEPTH)?;
    rules.value_bytes.check("shapes.value_bytes", 0, MAX_VALUE_BYTES.min(rules.bytes.high))?;
    span("shapes.reads_after", rules.reads_after)
}

fn buggify(rules: &Rules, catalog: &Catalog) -> Checked {
    let buggify = &rules.buggify;
    percent("buggify.percent", buggify.percent)?;
    percent("buggify.sites_percent", buggify.sites_percent)?;
    percent("buggify.whole_run_percent", buggify.whole_run_percent)?;
    buggify.per_million.check("buggify.per_million", 0, Chance::CERTAIN.0)?;
    span("buggify.lasts", buggify.lasts)?;
    buggify.sites.iter().try_for_each(|(name, chance)| {
        site(format_args!("buggify.sites.{name}"), name, &catalog.buggify_sites)?;
        chance.check(format_args!("buggify.sites.{name}"), 0, Chance::CERTAIN.0)
    })
}

fn fault(kind: FaultKind, rule: &FaultRule, duration: Span) -> Checked {
    percent(format_args!("faults.{kind}.percent"), rule.percent)?;
    let shortest = (duration / MAX_COUNT.into()).max(Span::micros(1));
    rule.every.check(format_args!("faults.{kind}.every"), shortest, MAX_SPAN)?;
    span(format_args!("faults.{kind}.lasts"), rule.lasts)?;
    span(format_args!("faults.{kind}.by"), rule.by)?;
    if let Some(range) = rule.bytes_per_second {
        range.check(format_args!("faults.{kind}.bytes_per_second"), 1, MAX_BANDWIDTH)?;
    }
    let most = if kind == FaultKind::ClockDrift { MAX_DRIFT as u32 } else { Chance::CERTAIN.0 };
    rule.per_million.check(format_args!("faults.{kind}.per_million"), 0, most)
}
