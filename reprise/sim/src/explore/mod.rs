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

use crate::expand::{Breeder, Style, beat};
use crate::luck::{Purpose, mix};
use crate::profile::{Rules, Signal};
use crate::run::run_in;
use crate::{Dice, Profile, System, Watcher, catalog};
use archive::{Archive, Cell, OVERHEAD};
use reprise_plan::{Catalog, Logbook, Plan, PlanError, Seed, Span};
use scout::Scout;

/// So many runs are fresh before any is a branch, so that what is rare can be told from what is not.
const FRESH_AT_FIRST: u64 = 100;
/// Standings are many and dear to read. They would only delay the bugs that so few runs can find.
const RUNS_BEFORE_STANDINGS: u64 = 1_000;
/// One run in so many is given the whole calm at once, in case the harm shows only late in it.
const RUNS_PER_WHOLE_CALM: u64 = 32;

/// One guided seed. All that it does depends only on the build, the profile and the seed.
pub struct Expedition {
    rules: Rules,
    catalog: Catalog,
    dice: Dice,
    style: Style,
    archive: Archive,
    logbook: Logbook,
    /// The events that it may use in all.
    allowance: u64,
    /// How long a run is at first given to recover. The profile's calm is generous, and would be
    /// most of a short run, so a run gets all of it only if it fails with less.
    short_calm: Span,
    next: Option<Plan>,
}

impl Expedition {
    /// The expedition that a seed stands for.
    pub fn new<S: System>(Profile(rules): Profile, seed: Seed) -> Expedition {
        let mut dice = Dice::new(mix(seed.0, Purpose::Expansion.of(0)));
        let mut expedition = Expedition {
            allowance: rules.guided.events.log_uniform(&mut dice),
            style: if dice.percent(rules.guided.pointed_percent) {
                Style::Pointed
            } else {
                Style::Broad
            },
            short_calm: rules.calm / 8,
            rules,
            catalog: catalog::<S>(),
            dice,
            archive: Archive::default(),
            logbook: Logbook::default(),
            next: None,
        };
        expedition.next = Some(expedition.breed());
        expedition
    }

    /// The plan that [`Expedition::advance`] will run, unless the expedition has ended.
    pub fn next_plan(&self) -> Option<&Plan> {
        self.next.as_ref()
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
        let Some(plan) = self.next.take() else { return Ok(()) };
        let mut signals = self.rules.guided.signals.clone();
        if self.style == Style::Broad || self.logbook.runs < RUNS_BEFORE_STANDINGS {
            signals.retain(|&it| it != Signal::Standings);
        }
        let mut scout = Scout::new(watcher, &self.catalog, &signals, &plan, beat(&self.rules) / 8);
        let outcome = run_in::<S>(&self.catalog, &plan, &mut scout)?;
        let sightings = scout.sightings;
        self.logbook.add(&outcome);

        // These two steps balance when one run in seventeen needs a second try.
        let step = self.short_calm / 256 + Span::micros(1);
        if outcome.violation.is_none() {
            self.short_calm = self.short_calm.saturating_sub(step).max(self.rules.calm / 64);
            self.archive.add(plan, sightings, &mut self.dice);
            let used = self.logbook.sum.events + self.logbook.runs * OVERHEAD;
            self.next = (used < self.allowance).then(|| self.breed());
        } else if plan.calm_for < self.rules.calm {
            self.short_calm = (self.short_calm + step * 16).min(self.rules.calm);
            self.next = Some(Plan { calm_for: self.rules.calm, ..plan });
        } else {
            self.logbook.sum.violation = outcome.violation;
        }
        self.logbook.ended = self.next.is_none();
        Ok(())
    }

    fn breed(&mut self) -> Plan {
        let Expedition { rules, catalog, dice, style, archive, logbook, .. } = self;
        let is_fresh = logbook.runs < FRESH_AT_FIRST || dice.percent(rules.guided.fresh_percent);
        let seed = Seed(dice.roll());
        let plan = match (!is_fresh).then(|| archive.choose(dice)).flatten() {
            Some((signal, Cell { plan, moment, .. })) => {
                Breeder::new(rules, catalog, seed, *style, Some(plan)).branch(moment, signal)
            }
            None => Breeder::new(rules, catalog, seed, *style, None).fresh(),
        };
        let is_whole = dice.below(RUNS_PER_WHOLE_CALM) == 0;
        Plan { calm_for: if is_whole { rules.calm } else { self.short_calm }, ..plan }
    }
}
