//! Decides which short plan to run next, and learns from what each run showed.
//!
//! Only plans and [`Strategy::shares`] are saved between processes. A strategy learns everything
//! else again when it replays the saved plans.

use super::feature_map::{FeatureMap, OVERHEAD};
use super::features::{Extractor, Hit};
use super::shares::Shares;
use super::specialists::{Context, SPECIALISTS};
use crate::expand::{Moment, Mutator, reaction_time};
use crate::profile::{Rules, Signal};
use crate::run::run_in;
use crate::{Rng, System, Watcher};
use reprise_plan::{Catalog, NodeId, Outcome, Plan, PlanError, Seed, Span};
use std::collections::BTreeMap;

/// This many runs are made before any is mutated, so that what is rare can be told from what is
/// not.
const RUNS_BEFORE_MUTATIONS: u64 = 40;
/// Random plans find shallow bugs soonest, so they get extra turns early on: half of all turns
/// after this many runs, and ever fewer later.
const RUNS_AT_HALF_RANDOM: u32 = 200;
/// Describing nodes is expensive, so only some runs compare counters, and none of the first do.
const COUNTER_ORDER_PERCENT: u32 = 35;
const RUNS_BEFORE_COUNTER_ORDER: u64 = 1_000;

/// A plan that is about to run. The search loop may change its `calm_for`, and nothing else.
pub(super) struct Candidate {
    pub plan: Plan,
    /// The specialist that made it, if one did.
    specialist: Option<usize>,
    compares_counters: bool,
}

/// What a run showed, apart from its outcome.
pub(super) struct RunFeatures(Vec<Hit>);

pub(super) struct Strategy {
    rules: Rules,
    catalog: Catalog,
    rng: Rng,
    features: FeatureMap,
    shares: Shares,
    runs: u64,
}

impl Strategy {
    pub fn new(rules: Rules, catalog: Catalog, seed: Seed) -> Strategy {
        let (rng, shares) = (Rng::new(seed.0), Shares::new(&rules.guided));
        Strategy { rules, catalog, rng, features: FeatureMap::default(), shares, runs: 0 }
    }

    /// A plan from the specialist whose turn it is. If that has nothing to work on, the turn is
    /// spent on a random plan, which may give it something.
    pub fn propose(&mut self) -> Candidate {
        let Strategy { rules, catalog, rng, features, shares, runs } = self;
        let early = u64::from(RUNS_AT_HALF_RANDOM);
        let is_random = *runs < RUNS_BEFORE_MUTATIONS || rng.below(early + *runs) < early;
        let specialist = shares.next().filter(|_| !is_random);
        let mut context = Context { rules, catalog, features, rng };
        let plan = specialist.and_then(|it| (SPECIALISTS[it].propose)(&mut context));
        let plan = plan.unwrap_or_else(|| context.new_plan().fresh());
        // Charged now, so that a specialist whose runs end in a panic does not keep the turn.
        specialist.into_iter().for_each(|it| shares.charge(it, OVERHEAD));
        Candidate { specialist, ..self.adopt(plan) }
    }

    /// A plan from the corpus, to be run as it is. It is valid for this build.
    pub fn adopt(&mut self, plan: Plan) -> Candidate {
        let compares_counters =
            self.runs >= RUNS_BEFORE_COUNTER_ORDER && self.rng.percent(COUNTER_ORDER_PERCENT);
        Candidate { plan, specialist: None, compares_counters }
    }

    /// A mutation of `parent` around something that happened on `node` at time `at`.
    pub fn branch(&mut self, parent: &Plan, at: Span, node: NodeId) -> Candidate {
        let mut mutator =
            Mutator::new(&self.rules, &self.catalog, Seed(self.rng.next_u64()), Some(parent));
        mutator.read_after_write_from(at);
        let plan = match self.rng.percent(20) {
            true => mutator.small_mutation(&Moment::plain(at, node)),
            false => mutator.large_mutation(&Moment::plain(at, node)),
        };
        self.adopt(plan)
    }

    /// Runs a candidate exactly as a replay of its plan would.
    pub fn run<S: System>(
        &mut self,
        candidate: &Candidate,
        watcher: &mut dyn Watcher,
    ) -> Result<(Outcome, RunFeatures), PlanError> {
        let mut signals = self.rules.guided.signals.clone();
        signals.retain(|&it| it != Signal::Removed);
        signals.retain(|&it| it != Signal::CounterOrder || candidate.compares_counters);
        let (plan, idle_gap) = (&candidate.plan, reaction_time(&self.rules) / 8);
        let mut extractor = Extractor::new(watcher, &self.catalog, &signals, plan, idle_gap);
        let outcome = run_in::<S>(&self.catalog, plan, &mut extractor)?;
        candidate.specialist.into_iter().for_each(|it| self.shares.charge(it, extractor.cost()));
        Ok((outcome, RunFeatures(extractor.hits)))
    }

    /// Learns from a run that passed. Returns the features that no earlier run had shown. The
    /// corpus keeps a plan for the sake of these, so each must mean the same in every build.
    pub fn learn(&mut self, candidate: Candidate, seen: RunFeatures, _: &Outcome) -> Vec<u64> {
        self.runs += 1;
        let new = self.features.add(candidate.plan, seen.0, &mut self.rng);
        if let Some(specialist) = candidate.specialist {
            // A new feature is worth less the more of its kind there are.
            let worth =
                |&(signal, _): &(Signal, u64)| 1_000_000 / (100 + self.features.count(signal));
            self.shares.reward(specialist, new.iter().map(worth).max().unwrap_or(0) as u64);
        }
        new.into_iter().map(|(_, id)| id).collect()
    }

    /// What each specialist has earned, by name, for a later search to start from.
    pub fn shares(&self) -> BTreeMap<String, u32> {
        self.shares.factors()
    }

    /// Starts from an earlier search's [`Strategy::shares`], whose names and values may be
    /// anything.
    pub fn set_shares(&mut self, shares: &BTreeMap<String, u32>) {
        self.shares.set_factors(shares);
    }
}
