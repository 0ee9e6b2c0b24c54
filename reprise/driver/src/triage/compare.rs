//! The one way to compare two builds: both run the same plans, and the failures are counted.
//!
//! A plan that fails on both builds, or on neither, says nothing of the edit between them. If the edit
//! has only shifted the schedule, a plan with fresh luck that fails on just one build is as likely to fail
//! on either. So each verdict about an edit is a threshold on [`Counts`].

use crate::runner::Run;
use crate::triage::parallel::run_all;
use crate::triage::shrink::is_runaway;
use crate::triage::{FailureType, Oracle, TriageError};
use reprise_plan::{Failure, Plan};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// The budget is looked at between rounds of so many plans, so no result depends on the number of jobs.
const ROUND: usize = 64;
/// A run that must be waited out, or is given up, has few events but takes as long as this many.
const RUNAWAY_EVENTS: u64 = 5_000_000;

/// One plan's runs. A run is `None` if its build refused the plan.
#[derive(Clone, Debug)]
pub struct Pair {
    /// The plan.
    pub plan: Plan,
    /// Its run on the build without the edit.
    pub before: Option<Run>,
    /// Its run on the build with the edit.
    pub after: Option<Run>,
}

/// The runs of some plans on two builds.
#[derive(Clone, Debug, Default)]
pub struct Comparison {
    /// In the plans' order.
    pub pairs: Vec<Pair>,
    /// What the runs have cost, in simulated events. Unlike CPU time, that is the same on every machine.
    pub events: u64,
    /// Their CPU time.
    pub cpu: Duration,
    /// Whether the budget ended before the plans did.
    pub is_cut_short: bool,
}

/// How many of some plans fail on each of two builds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// The plans that both builds ran.
    pub plans: usize,
    /// Those that failed without the edit, and not with it.
    pub before_only: usize,
    /// Those that failed with the edit, and not without it.
    pub after_only: usize,
    /// Those that failed on both builds.
    pub both: usize,
    /// Further plans, which a build refused. They speak for neither.
    pub refused: usize,
}

/// Runs `plans` on both builds, until they end or `events_max` is spent. An oracle that is stopped
/// gives [`TriageError::Stopped`].
pub fn compare(
    before: &dyn Oracle,
    after: &dyn Oracle,
    plans: impl IntoIterator<Item = Plan>,
    events_max: u64,
) -> Result<Comparison, TriageError> {
    let mut plans = plans.into_iter().peekable();
    let mut comparison = Comparison::default();
    while plans.peek().is_some() {
        if comparison.events >= events_max {
            comparison.is_cut_short = true;
            break;
        }
        let round = Vec::from_iter(plans.by_ref().take(ROUND));
        let old = run_all(before, &round)?;
        let new = run_all(after, &round)?;
        comparison.cpu += old.cpu + new.cpu;
        comparison.events += old.runs.iter().chain(&new.runs).flatten().map(cost).sum::<u64>();
        for (plan, (before, after)) in round.into_iter().zip(old.runs.into_iter().zip(new.runs)) {
            comparison.pairs.push(Pair { plan, before, after });
        }
    }
    Ok(comparison)
}

impl Comparison {
    /// The counts, if a run has failed when `fails` says so.
    pub fn counts(&self, fails: impl Fn(&Run) -> bool) -> Counts {
        Counts::of(&self.pairs, fails)
    }
}

impl Counts {
    /// Those of some pairs, if a run has failed when `fails` says so.
    pub fn of<'a>(
        pairs: impl IntoIterator<Item = &'a Pair>,
        fails: impl Fn(&Run) -> bool,
    ) -> Counts {
        let mut counts = Counts::default();
        for pair in pairs {
            counts.add(pair.before.as_ref().map(&fails), pair.after.as_ref().map(&fails));
        }
        counts
    }

    /// Counts one plan, given whether it failed on each build. `None` is a refusal.
    pub fn add(&mut self, before: Option<bool>, after: Option<bool>) {
        let Some(failed) = before.zip(after) else {
            self.refused += 1;
            return;
        };
        self.plans += 1;
        match failed {
            (true, true) => self.both += 1,
            (true, false) => self.before_only += 1,
            (false, true) => self.after_only += 1,
            (false, false) => {}
        }
    }

    /// How many failed without the edit.
    pub fn before(&self) -> usize {
        self.before_only + self.both
    }

    /// How many failed with it.
    pub fn after(&self) -> usize {
        self.after_only + self.both
    }
}

/// Such as "of 256 plans, 41 failed only before the edit, 0 only after it, and 0 on both builds".
impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Counts { plans, before_only, after_only, both, refused } = self;
        write!(
            f,
            "of {plans} plans, {before_only} failed only before the edit, {after_only} only after \
             it, and {both} on both builds"
        )?;
        if *refused > 0 {
            write!(f, "; a build refused {refused} more")?;
        }
        Ok(())
    }
}

/// What a run counts for against a budget, in events.
pub(crate) fn cost(run: &Run) -> u64 {
    let is_slow =
        |failure: &Failure| !failure.kind.is_bug() || is_runaway(&FailureType::of(failure));
    run.events + if run.failure.as_ref().is_some_and(is_slow) { RUNAWAY_EVENTS } else { 0 }
}
