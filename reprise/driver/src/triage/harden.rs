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
    let same = |failure: &Option<Failure>| shows(&original, failure);
    let score = |plan: &Plan| -> Result<Hardened, TriageError> {
        let results = try_lucks(oracle, plan, 1..Hardened::LUCKS + 1)?;
        Ok(Hardened { plan: plan.clone(), failures: results.iter().filter(|it| same(it)).count() })
    };
    let mut best = score(plan)?;
    for generation in 0..GENERATIONS {
        if best.failures == Hardened::LUCKS as usize {
            break;
        }
        let numbers = generation * VARIATIONS..(generation + 1) * VARIATIONS;
        let plans: Vec<_> = numbers.map(|n| vary(&best.plan, oracle.catalog(), n)).collect();
        let runs = run_all(oracle, &plans)?.runs;
        let failing = runs
            .iter()
            .zip(&plans)
            .filter(|(run, _)| run.as_ref().is_some_and(|run| same(&run.failure)));
        for (_, plan) in failing.take(CANDIDATES) {
            let candidate = score(plan)?;
            if candidate.failures > best.failures {
                best = candidate;
            }
        }
    }
    Ok(best)
}
