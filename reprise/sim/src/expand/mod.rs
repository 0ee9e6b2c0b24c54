//! From a seed to a plan.
//!
//! This is swarm testing: each seed leaves out a random subset of faults, operations and buggify
//! sites, and draws its own rates for the rest, since a bug often needs something *not* to happen.

mod actions;
mod load;
mod long_fault;
mod machines;
mod mutate;
mod schedule;

pub(crate) use actions::later_call;
pub(crate) use mutate::{Moment, Mutator, READ_BACK_KEYS_MAX, Stepper, is_event, reaction_time};

use crate::digest::hash_bytes;
use crate::luck::{Purpose, mix};
use crate::profile::Rules;
use crate::{Profile, Rng, System, catalog};
use reprise_plan::{Action, Catalog, Chance, Fault, FaultKind, Plan, Seed, Span, Target, salted};
use std::collections::BTreeMap;

/// The plan that a seed stands for. It depends only on the build, the profile and the seed.
pub fn expand<S: System>(profile: &Profile, seed: Seed) -> Plan {
    expand_in(&profile.0, &catalog::<S>(), seed)
}

pub(crate) fn expand_in(rules: &Rules, catalog: &Catalog, seed: Seed) -> Plan {
    Expansion { rules, catalog, seed }.plan()
}

#[derive(Clone, Copy)]
struct Expansion<'a> {
    rules: &'a Rules,
    catalog: &'a Catalog,
    seed: Seed,
}

impl Expansion<'_> {
    fn plan(&self) -> Plan {
        let mut faults = self.schedule();
        self.roll_first_upgrade(&mut faults);
        let workload = self.workload(&faults);
        faults.extend(self.buggify());
        let mut plan = Plan {
            note: String::new(),
            expected: Default::default(),
            luck: self.seed,
            luck_changes: Vec::new(),
            script: None,
            beyond_budget: false,
            starts_at: Span::ZERO,
            calm_at: self.rules.duration,
            calm_for: self.rules.calm,
            settings: self.settings(),
            variant: self.rules.variant.clone(),
            fixed_settings: self.rules.fixed_settings(),
            forbidden_faults: self.rules.forbidden_faults(),
            recorded: None,
            report: self.rules.report.clone(),
            workload,
            faults,
        };
        self.add_patterns(&mut plan);
        self.add_long_fault(&mut plan);
        plan.faults.sort_by_key(|fault| fault.at);
        plan
    }

    /// Each topic has its own generator, so that adding a setting or a site does not change the
    /// other draws.
    fn rng(&self, topic: &str, name: &str) -> Rng {
        let key = mix(hash_bytes(topic.as_bytes()), hash_bytes(name.as_bytes()));
        Rng::new(mix(salted(self.seed.0), Purpose::Expansion.of(key)))
    }

    /// Whether this seed uses a kind of fault that `percent` of seeds do.
    fn uses(&self, kind: FaultKind, percent: u32) -> bool {
        match &self.rules.only_faults {
            Some(kinds) if !self.rules.exceptions.contains(&kind) => kinds.contains(&kind),
            _ => self.rng("uses", kind.name()).percent(percent),
        }
    }

    fn settings(&self) -> BTreeMap<String, u64> {
        let vary = |setting: &reprise_plan::Setting| {
            let rule = self.rules.settings.get(&setting.name)?;
            let mut rng = self.rng("setting", &setting.name);
            let varied = rng.percent(rule.percent.unwrap_or(100));
            // Off-by-one errors show at the limits, so those are drawn more often.
            let value =
                if rng.percent(8) { rule.range.low } else { rule.range.often_high(8, &mut rng) };
            let value = if varied { value } else { rule.otherwise? };
            (value != setting.default).then(|| (setting.name.clone(), value))
        };
        self.catalog.settings.iter().filter_map(vary).collect()
    }

    fn buggify(&self) -> Vec<Fault> {
        let (rules, duration) = (&self.rules.buggify, self.rules.duration);
        if !self.uses(FaultKind::Buggify, rules.percent) {
            return Vec::new();
        }
        let enable = |site: &reprise_plan::SiteInfo| {
            let mut rng = self.rng("buggify", &site.name);
            let enabled = rng.percent(rules.sites_percent);
            let chance = rules.chances(&site.name).often_high(20, &mut rng);
            let (at, lasts) = if rng.percent(rules.whole_run_percent) {
                (Span::ZERO, duration)
            } else {
                let lasts = rounded(rules.lasts.log_uniform(&mut rng));
                (
                    rounded(Span::micros(rng.below(duration.saturating_sub(lasts).as_micros()))),
                    lasts,
                )
            };
            let action = Action::Buggify { site: site.name.clone(), per_million: Chance(chance) };
            (enabled && chance > 0).then(|| Fault::timed(at, lasts, Target::All, action))
        };
        self.catalog.buggify_sites.iter().filter_map(enable).collect()
    }
}

/// Drops the microseconds from a long time, which only make a plan harder to read.
fn rounded(span: Span) -> Span {
    if span < Span::millis(100) { span } else { Span::millis(span.as_micros() / 1_000) }
}
