//! Hardening changes a failing plan so that it fails under most luck.
//!
//! Any edit to the system shifts a run's schedule, just as other luck does. So a hardened plan goes
//! on catching its bug, and can be kept as a regression test.

use crate::runner::Run;
use crate::triage::difference::shows;
use crate::triage::parallel::run_all;
use crate::triage::vary::{reroll, vary};
use crate::triage::{Oracle, TriageError};
use reprise_plan::{Failure, Plan};
use std::ops::Range;

const GENERATIONS: u64 = 4;
const VARIATIONS: u64 = 64;
/// How many of a generation's failing variations are scored.
const CANDIDATES: usize = 6;

/// A plan and how reliably it fails.
#[derive(Clone, Debug)]
pub struct Hardened {
    /// The plan, which fails as it stands.
    pub plan: Plan,
    /// Under how many of [`Hardened::LUCKS`] other lucks it failed too.
    pub failures: usize,
}

impl Hardened {
    /// The number of lucks under which each contender is tried.
    pub const LUCKS: u64 = 16;
}

/// A plan under one of its numbered lucks. Number zero is its own.
pub fn with_luck(plan: &Plan, number: u64) -> Plan {
    if number == 0 { plan.clone() } else { reroll(plan, number) }
}

/// How a plan fares under each of some numbered lucks.
pub fn try_lucks(
    oracle: &dyn Oracle,
    plan: &Plan,
    lucks: Range<u64>,
) -> Result<Vec<Option<Failure>>, TriageError> {
    Ok(run_lucks(oracle, plan, lucks)?.into_iter().map(|run| run.failure).collect())
}

/// A plan's run under each of some numbered lucks.
pub fn run_lucks(
    oracle: &dyn Oracle,
    plan: &Plan,
    lucks: Range<u64>,
) -> Result<Vec<Run>, TriageError> {
    let plans: Vec<_> = lucks.map(|number| with_luck(plan, number)).collect();
    let runs = run_all(oracle, &plans)?.runs.into_iter().zip(&plans);
    // A batch hides why a plan was refused, and running it alone tells.
    runs.map(|(run, plan)| run.map_or_else(|| oracle.run(plan), Ok)).collect()
}

/// Derives the variation of a failing plan that most often shows the same bug under other
/// luck. It has the same faults, with more room around them.
pub fn harden(oracle: &dyn Oracle, plan: &Plan) -> Result<Hardened, TriageError> {
    let original = oracle.run(plan)?.failure.ok_or(TriageError::Passes)?;
    let hardener = Hardener { oracle, is_sought: &|run| shows(&original, &run.failure) };
    let score = |plan: Plan| -> Result<Hardened, TriageError> {
        Ok(Hardened { failures: hardener.count(&plan, 1..Hardened::LUCKS + 1)?, plan })
    };
    let mut best = score(plan.clone())?;
    for generation in 0..GENERATIONS {
        if best.failures == Hardened::LUCKS as usize {
            break;
        }
        for plan in hardener.candidates(&best.plan, generation)? {
            let candidate = score(plan)?;
            if candidate.failures > best.failures {
                best = candidate;
            }
        }
    }
    Ok(best)
}

/// The two steps of hardening, for any property of a run.
pub struct Hardener<'a> {
    /// The build.
    pub oracle: &'a dyn Oracle,
    /// Whether a run shows what the plan is for.
    pub is_sought: &'a (dyn Fn(&Run) -> bool + Sync),
}

impl Hardener<'_> {
    /// Under how many of some numbered lucks a plan's run is sought.
    pub fn count(&self, plan: &Plan, lucks: Range<u64>) -> Result<usize, TriageError> {
        let runs = run_lucks(self.oracle, plan, lucks)?;
        Ok(runs.iter().filter(|run| (self.is_sought)(run)).count())
    }

    /// The first few of a generation's variations of a plan whose runs are sought.
    pub fn candidates(&self, parent: &Plan, generation: u64) -> Result<Vec<Plan>, TriageError> {
        let numbers = generation * VARIATIONS..(generation + 1) * VARIATIONS;
        let plans: Vec<_> = numbers.map(|n| vary(parent, self.oracle.catalog(), n)).collect();
        let runs = run_all(self.oracle, &plans)?.runs.into_iter().zip(plans);
        let sought = runs.filter(|(run, _)| run.as_ref().is_some_and(self.is_sought));
        Ok(sought.map(|(_, plan)| plan).take(CANDIDATES).collect())
    }
}
