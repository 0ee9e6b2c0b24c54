//! Guided search: short runs that are dense with faults, most of them mutations of earlier runs
//! that showed something rare. See `docs/concepts/search.md`.
//!
//! This file makes one run at a time, as the driver asks. `strategy` chooses plans and learns from
//! runs. `repair` fits a saved plan to this build, and `fingerprint` finds where its run changed.
//! `precedents` varies the plans of earlier bugs, and `sightings` tells other processes of features.

mod census;
mod cues;
mod feature_map;
mod features;
mod fingerprint;
mod hidden_damage;
mod precedents;
mod repair;
mod shared_sites;
mod shares;
mod sightings;
mod size;
mod specialists;
mod strategy;

pub(crate) use specialists::SPECIALISTS;

use crate::luck::{Purpose, mix};
use crate::profile::Rules;
use crate::{Profile, Rng, System, Watcher, catalog};
use fingerprint::Fingerprinter;
use repair::{cap, repair};
use reprise_plan::{
    Catalog, Fingerprint, GuidedRun, IgnoredSymptom, News, NodeId, Plan, PlanError, RunPoint,
    SearchStep, Seed, Shares, Span,
};
use sightings::Seen;
use std::collections::BTreeMap;
use strategy::{Candidate, Strategy};

/// One run in this many is given the whole calm at once, in case the harm shows only late in it.
const RUNS_PER_WHOLE_CALM: u64 = 32;
/// The short calm settles where this many runs pass for each that must be made again with the whole
/// calm. An idle second costs far less than a retry, so retries are kept rare.
const PASSES_PER_RETRY: u64 = 48;
/// The share of new plans that go past each common failure. The others may show another bug with its symptom.
const GOING_PAST_PERCENT: u32 = 90;
const RUNS_PER_SHARES_REPORT: u64 = 256;

/// The part of a guided search that lives in a build's process. What it does depends only on the
/// build, the profile, the seed and the steps that it is asked for.
pub struct Search {
    rules: Rules,
    catalog: Catalog,
    rng: Rng,
    strategy: Strategy,
    runs: u64,
    /// How long a run is at first given to recover. The profile's calm is generous, and would be
    /// most of a short run, so a run gets all of it only if it fails with less. Each variant has its own.
    short_calms: BTreeMap<String, Span>,
    /// The failures that the hunt has had so often that they only hide others.
    common: Vec<IgnoredSymptom>,
}

/// A short run that is ready to be made.
pub struct PreparedRun {
    candidate: Candidate,
    /// For a replay, the fingerprint to compare with.
    earlier: Fingerprint,
    repaired: bool,
}

/// What came of [`Search::run`].
pub enum Attempt {
    /// The run has its verdict.
    Finished(Box<GuidedRun>),
    /// The run failed with a shortened calm, and must be made again with the whole calm.
    Again(Box<PreparedRun>),
}

/// A plan from anywhere, with no more in it than the profile allows. It has the whole calm, since a
/// shorter one can fail a correct system.
pub(crate) fn fit<S: System>(mut plan: Plan, Profile(rules): &Profile) -> Result<Plan, PlanError> {
    cap(&mut plan, rules, &catalog::<S>())?;
    Ok(Plan { calm_for: rules.of(&plan).calm, ..plan })
}

impl PreparedRun {
    /// The plan that will run.
    pub fn plan(&self) -> &Plan {
        &self.candidate.plan
    }

    /// The specialist that made it, if the step was a proposal.
    pub fn specialist(&self) -> Option<&'static str> {
        self.candidate.specialist()
    }
}

impl Search {
    /// A search that knows nothing but the shares with which an earlier one ended.
    pub fn new<S: System>(Profile(rules): Profile, seed: Seed, shares: &Shares) -> Search {
        let mut rng = Rng::new(mix(reprise_plan::salted(seed.0), Purpose::Expansion.of(0)));
        let catalog = catalog::<S>();
        let mut strategy = Strategy::new(rules.clone(), catalog.clone(), Seed(rng.next_u64()));
        strategy.set_shares(shares);
        let all = rules.variants.iter().chain([&rules]);
        let short_calms = all.map(|it| (it.variant.clone(), it.calm / 8)).collect();
        Search { short_calms, rules, catalog, rng, strategy, runs: 0, common: Vec::new() }
    }

    /// Learns what the hunt's other processes have done. A lesson may be anything, and one that does not
    /// fit this build and profile is passed over.
    pub fn hear<S: System>(&mut self, News { hunt_runs, lessons, mut found }: News) {
        let enough = u64::from(self.rules.guided.goes_past_after);
        found.retain(|(_, count)| enough > 0 && *count >= enough);
        self.common = found.into_iter().map(|(symptom, _)| symptom).collect();
        self.strategy.set_hunt_runs(hunt_runs.into(), self.runs);
        for lesson in lessons {
            let Ok(mut plan) = serde_json::from_str(&lesson.plan) else { continue };
            if repair(&mut plan, &self.rules, &self.catalog) == Ok(false) {
                let read = |text| sightings::read::<S>(text, &plan, &self.catalog);
                let seen = lesson.sightings.iter().filter_map(read).collect();
                self.strategy.learn_lesson(plan, seen, lesson.runs);
            }
        }
    }

    /// Makes the plan for a step. It is an error if a saved plan cannot be repaired.
    pub fn prepare(&mut self, step: SearchStep) -> Result<PreparedRun, PlanError> {
        let mut candidate = match step {
            SearchStep::Replay(mut plan, earlier) => {
                let repaired = repair(&mut plan, &self.rules, &self.catalog)?;
                let earlier = if repaired { Fingerprint::default() } else { earlier };
                return Ok(PreparedRun {
                    candidate: self.strategy.adopt(*plan),
                    earlier,
                    repaired,
                });
            }
            SearchStep::Mutate(mut plan, RunPoint { at, node }) => {
                repair(&mut plan, &self.rules, &self.catalog)?;
                let at = at.min(plan.calm_at + self.rules.calm);
                self.strategy.branch(&plan, at, NodeId(node.0 % self.catalog.nodes))
            }
            SearchStep::Adopt(plan) => {
                self.strategy.adopt(precedents::fitted(&plan, &self.rules, &self.catalog)?)
            }
            SearchStep::Vary(plan) => self.strategy.vary(&plan)?,
            SearchStep::Propose => self.strategy.propose(),
        };
        // A mutation would inherit what its parent went past.
        candidate.plan.report = self.rules.of(&candidate.plan).report.clone();
        let passed = self.common.iter().filter(|_| self.rng.percent(GOING_PAST_PERCENT));
        candidate.plan.report.ignore.extend(passed.cloned());
        let is_whole = self.rng.below(RUNS_PER_WHOLE_CALM) == 0;
        let Rules { variant, calm, .. } = self.rules.of(&candidate.plan);
        candidate.plan.calm_for = if is_whole { *calm } else { self.short_calms[variant] };
        Ok(PreparedRun { candidate, earlier: Fingerprint::default(), repaired: false })
    }

    /// Makes a run, and learns from it if it passes.
    ///
    /// # Panics
    ///
    /// If the system does.
    pub fn run<S: System>(
        &mut self,
        mut prepared: PreparedRun,
        watcher: &mut dyn Watcher,
    ) -> Result<Attempt, PlanError> {
        let mut watcher = Fingerprinter::new(watcher, &prepared.earlier);
        let (outcome, observation) = self.strategy.run::<S>(&prepared.candidate, &mut watcher)?;
        let Fingerprinter { fingerprint, diverged, .. } = watcher;

        let Rules { variant, calm, .. } = self.rules.of(prepared.plan());
        let (calm, short_calm) = (*calm, self.short_calms.get_mut(variant).expect("each has one"));
        let step = *short_calm / 256 + Span::micros(1);
        let longer = (*short_calm + step * PASSES_PER_RETRY).min(calm);
        let failed = outcome.violation.is_some();
        if failed && prepared.plan().calm_for < calm {
            *short_calm = longer;
            prepared.candidate.plan.calm_for = calm;
            return Ok(Attempt::Again(Box::new(prepared)));
        }
        self.runs += 1;
        let mut new = Vec::new();
        if failed {
            // The short calm was not to blame, so a common failure must not lengthen it.
            let shorter = short_calm.saturating_sub(step * (PASSES_PER_RETRY - 1));
            *short_calm = shorter.max(calm / 64);
        } else if outcome.ignored.is_none() {
            // A run that lengthens its own calm needs no retry, so the others need not pay for it.
            if !outcome.stats.contains_key(crate::run::LENGTHENED_CALMS) {
                *short_calm = short_calm.saturating_sub(step).max(calm / 64);
            }
            new = self.strategy.learn(prepared.candidate, observation);
        }
        let faults = outcome.faults.into_iter().filter(|fault| fault.count > 0);
        let reports_shares = self.runs.is_multiple_of(RUNS_PER_SHARES_REPORT);
        Ok(Attempt::Finished(Box::new(GuidedRun {
            trace_hash: outcome.trace_hash,
            events: outcome.events,
            violation: outcome.violation,
            ignored: outcome.ignored.is_some(),
            ignored_symptoms: (outcome.ignored.into_iter())
                .map(|first| IgnoredSymptom { property: first.property, symptom: first.symptom })
                .chain(outcome.also_ignored)
                .collect(),
            cut_short: outcome.cut_short,
            features: new.iter().map(Seen::id).collect(),
            sightings: sightings::write(&new, &self.catalog),
            fingerprint,
            repaired: prepared.repaired,
            diverged,
            probe_hits: outcome.probe_hits,
            faults: faults.map(|fault| (fault.kind, fault.count)).collect(),
            stats: Vec::from_iter(
                outcome.stats.into_iter().filter(|it| reprise_plan::Catalog::is_coverage(&it.0)),
            ),
            shares: reports_shares.then(|| self.strategy.shares()),
        })))
    }
}
