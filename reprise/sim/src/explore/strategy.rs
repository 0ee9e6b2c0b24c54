//! Decides which short plan to run next, and learns from what each run showed.
//!
//! Only plans and [`Strategy::shares`] outlive a process. All else that a strategy knows must be
//! learnt again when a saved plan is adopted and run.

use super::archive::{Archive, Cell};
use super::scout::{Scout, Sighting};
use crate::expand::{Breeder, Moment, Style, beat};
use crate::profile::{Rules, Signal};
use crate::run::run_in;
use crate::{Dice, System, Watcher};
use reprise_plan::{Catalog, NodeId, Outcome, Plan, PlanError, Seed, Span};
use std::collections::BTreeMap;

/// So many runs are fresh before any is a branch, so that what is rare can be told from what is not.
const FRESH_AT_FIRST: u64 = 100;
/// Standings are many and dear to read. They would only delay the bugs that so few runs can find.
const RUNS_BEFORE_STANDINGS: u64 = 1_000;

/// A plan that is about to run. The search loop may change its `calm_for`, and nothing else.
pub(super) struct Candidate {
    pub plan: Plan,
    style: Style,
}

/// What a run showed, apart from its outcome.
pub(super) struct Observation(Vec<Sighting>);

pub(super) struct Strategy {
    rules: Rules,
    catalog: Catalog,
    dice: Dice,
    archive: Archive,
    runs: u64,
}

impl Strategy {
    pub fn new(rules: Rules, catalog: Catalog, seed: Seed) -> Strategy {
        Strategy { rules, catalog, dice: Dice::new(seed.0), archive: Archive::default(), runs: 0 }
    }

    /// A new plan: a fresh one, or a mutation of an earlier one.
    pub fn propose(&mut self) -> Candidate {
        let style = self.any_style();
        let Strategy { rules, catalog, dice, archive, runs } = self;
        let is_fresh = *runs < FRESH_AT_FIRST || dice.percent(rules.guided.fresh_percent);
        let seed = Seed(dice.roll());
        let plan = match (!is_fresh).then(|| archive.choose(dice)).flatten() {
            Some((signal, Cell { plan, moment, .. })) => {
                Breeder::new(rules, catalog, seed, style, Some(plan)).branch(moment, signal)
            }
            None => Breeder::new(rules, catalog, seed, style, None).fresh(),
        };
        Candidate { plan, style }
    }

    /// A plan from the corpus, to be run as it is. It is valid for this build.
    pub fn adopt(&mut self, plan: Plan) -> Candidate {
        Candidate { plan, style: self.any_style() }
    }

    /// A mutation of `parent` around something that happened on `node` at time `at`.
    pub fn branch(&mut self, parent: &Plan, at: Span, node: NodeId) -> Candidate {
        let (style, seed) = (self.any_style(), Seed(self.dice.roll()));
        let breeder = Breeder::new(&self.rules, &self.catalog, seed, style, Some(parent));
        Candidate { plan: breeder.branch(&Moment::plain(at, node), Signal::Probes), style }
    }

    /// Runs a candidate exactly as a replay of its plan would.
    pub fn run<S: System>(
        &mut self,
        Candidate { plan, style }: &Candidate,
        watcher: &mut dyn Watcher,
    ) -> Result<(Outcome, Observation), PlanError> {
        let mut signals = self.rules.guided.signals.clone();
        if *style == Style::Broad || self.runs < RUNS_BEFORE_STANDINGS {
            signals.retain(|&it| it != Signal::Standings);
        }
        let mut scout = Scout::new(watcher, &self.catalog, &signals, plan, beat(&self.rules) / 8);
        let outcome = run_in::<S>(&self.catalog, plan, &mut scout)?;
        Ok((outcome, Observation(scout.sightings)))
    }

    /// Learns from a run that passed. Returns the features that no earlier run had shown, or that
    /// this one showed much better. The corpus keeps a plan for the sake of these, so each must
    /// mean the same in every build.
    pub fn learn(&mut self, candidate: Candidate, seen: Observation, _: &Outcome) -> Vec<u64> {
        self.runs += 1;
        self.archive.add(candidate.plan, seen.0, &mut self.dice)
    }

    /// What each way of making plans has earned, by name, for a later search to start from.
    pub fn shares(&self) -> BTreeMap<String, u32> {
        BTreeMap::new()
    }

    /// Starts from an earlier search's [`Strategy::shares`], whose names and values may be anything.
    pub fn set_shares(&mut self, _shares: &BTreeMap<String, u32>) {}

    fn any_style(&mut self) -> Style {
        match self.dice.percent(self.rules.guided.pointed_percent) {
            true => Style::Pointed,
            false => Style::Broad,
        }
    }
}
