//! Guided search: a seed stands for an *expedition* of thousands of short runs, some of them fresh
//! and the rest branches off the rarest moments of earlier ones. See `docs/guided-search.md`.
//!
//! `scout` says what a run showed, with `gauges` to compare the nodes and `hearsay` to tell who
//! could know what. `archive` remembers it and chooses where to go back to, and `expand::breed`
//! makes the plans.

mod archive;
mod gauges;
mod hearsay;
mod scout;
mod strategy;

use crate::luck::{Purpose, mix};
use crate::profile::Rules;
use crate::{Dice, Profile, System, Watcher, catalog};
use reprise_plan::{Logbook, Plan, PlanError, Seed, Span};
use strategy::{Candidate, Strategy};

/// What a run costs apart from its events, in events.
const OVERHEAD: u64 = 1_000;
/// One run in so many is given the whole calm at once, in case the harm shows only late in it.
const RUNS_PER_WHOLE_CALM: u64 = 32;

/// One guided seed. All that it does depends only on the build, the profile and the seed.
pub struct Expedition {
    rules: Rules,
    dice: Dice,
    strategy: Strategy,
    logbook: Logbook,
    /// The events that it may use in all.
    allowance: u64,
    /// How long a run is at first given to recover. The profile's calm is generous, and would be
    /// most of a short run, so a run gets all of it only if it fails with less.
    short_calm: Span,
    next: Option<Candidate>,
}

impl Expedition {
    /// The expedition that a seed stands for.
    pub fn new<S: System>(Profile(rules): Profile, seed: Seed) -> Expedition {
        let mut dice = Dice::new(mix(seed.0, Purpose::Expansion.of(0)));
        let mut expedition = Expedition {
            allowance: rules.guided.events.log_uniform(&mut dice),
            strategy: Strategy::new(rules.clone(), catalog::<S>(), Seed(dice.roll())),
            short_calm: rules.calm / 8,
            rules,
            dice,
            logbook: Logbook::default(),
            next: None,
        };
        expedition.next = Some(expedition.breed());
        expedition
    }

    /// The plan that [`Expedition::advance`] will run, unless the expedition has ended.
    pub fn next_plan(&self) -> Option<&Plan> {
        self.next.as_ref().map(|next| &next.plan)
    }

    /// What it has done so far.
    pub fn logbook(&self) -> &Logbook {
        &self.logbook
    }

    /// Runs the next plan. The expedition ends at a violation, or when its events are used up.
    ///
    /// # Panics
    ///
    /// If the system does.
    pub fn advance<S: System>(&mut self, watcher: &mut dyn Watcher) -> Result<(), PlanError> {
        let Some(mut candidate) = self.next.take() else { return Ok(()) };
        let (outcome, observation) = self.strategy.run::<S>(&candidate, watcher)?;
        self.logbook.add(&outcome);

        // These two steps balance when one run in seventeen needs a second try.
        let step = self.short_calm / 256 + Span::micros(1);
        if outcome.violation.is_none() {
            self.short_calm = self.short_calm.saturating_sub(step).max(self.rules.calm / 64);
            self.strategy.learn(candidate, observation, &outcome);
            let used = self.logbook.sum.events + self.logbook.runs * OVERHEAD;
            self.next = (used < self.allowance).then(|| self.breed());
        } else if candidate.plan.calm_for < self.rules.calm {
            self.short_calm = (self.short_calm + step * 16).min(self.rules.calm);
            candidate.plan.calm_for = self.rules.calm;
            self.next = Some(candidate);
        } else {
            self.logbook.sum.violation = outcome.violation;
        }
        self.logbook.ended = self.next.is_none();
        Ok(())
    }

    fn breed(&mut self) -> Candidate {
        let mut candidate = self.strategy.propose();
        let is_whole = self.dice.below(RUNS_PER_WHOLE_CALM) == 0;
        candidate.plan.calm_for = if is_whole { self.rules.calm } else { self.short_calm };
        candidate
    }
}
