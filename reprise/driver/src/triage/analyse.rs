//! Prepares a failure to be a finding's example: shrinks it, and finds variations that also fail.

use crate::runner::Run;
use crate::triage::parallel::{RunMode, run_until};
use crate::triage::shrink::{is_runaway, shrink_within};
use crate::triage::vary::vary;
use crate::triage::{FailureType, Oracle, TriageError, Variations, Witness};
use reprise_plan::{Failure, Plan};
use serde::{Deserialize, Serialize};

/// A saved plan that passes is varied for so many rounds, or for about ten seconds' events.
const ROUNDS_MAX: u64 = 16;
const ROUND: u64 = 16;
const EVENTS_MAX: u64 = 15_000_000;

/// A failure that has been shrunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShrunkFailure {
    /// The shrunk plan.
    pub plan: Plan,
    /// How it fails.
    pub failure: Failure,
    /// How a later build is tested for the same bug.
    #[serde(default)]
    pub variations: Variations,
    /// The number of faults before shrinking.
    pub faults_before: usize,
    /// Whether shrinking went on until nothing more could be removed.
    pub minimal: bool,
}

impl ShrunkFailure {
    /// A failure as it is, with nothing taken away.
    pub(super) fn whole(witness: &Witness) -> ShrunkFailure {
        ShrunkFailure {
            plan: witness.plan.clone(),
            failure: witness.failure().clone(),
            variations: Variations::default(),
            faults_before: witness.plan.faults.len(),
            minimal: false,
        }
    }
}

/// Shrinks a failing plan, and finds variations of it that fail too. If the oracle is stopped
/// midway, the result is what is known so far.
pub fn analyse(oracle: &dyn Oracle, plan: &Plan) -> Result<ShrunkFailure, TriageError> {
    analyse_within(oracle, plan, u64::MAX)
}

/// The same, but shrinking gives up after about so many events.
pub(crate) fn analyse_within(
    oracle: &dyn Oracle,
    plan: &Plan,
    events_max: u64,
) -> Result<ShrunkFailure, TriageError> {
    let plan = &reporting_its_failure(oracle, plan)?;
    let shrunk = shrink_within(oracle, plan, events_max)?;
    let failure_type = FailureType::of(&shrunk.failure);
    // A run that exhausts its memory or CPU time is too slow to be varied.
    let variations = match is_runaway(&failure_type) {
        true => Variations::default(),
        // The longer plan is the likelier to fail under other luck, but also to meet another bug.
        false => {
            match Variations::find(oracle, &[&shrunk.unthinned, &shrunk.trimmed], &failure_type) {
                Err(TriageError::Stopped) => Variations::default(),
                found => found?,
            }
        }
    };
    Ok(ShrunkFailure {
        variations,
        faults_before: plan.faults.len(),
        minimal: shrunk.minimal,
        plan: shrunk.plan,
        failure: shrunk.failure,
    })
}

/// Brings back the failure of a plan that was shrunk on an earlier build. Edits since may have shifted
/// the schedule, so that only some variations of the plan still fail.
pub fn reproduce(
    oracle: &dyn Oracle,
    plan: &Plan,
    is_sought: impl Fn(&Run) -> bool + Sync,
) -> Result<Option<Witness>, TriageError> {
    let is_sought = |run: &Run| run.failure.is_some() && is_sought(run);
    let mut plans = vec![Plan { recorded: None, ..plan.clone() }];
    let mut events = 0;
    for round in 0..=ROUNDS_MAX {
        let runs = run_until(oracle, &plans, RunMode::Once, |_, run| is_sought(run))?.runs;
        events += runs.iter().flatten().map(|run| run.events).sum::<u64>();
        let mut witnesses =
            plans.into_iter().zip(runs).filter_map(|(plan, run)| Some(Witness { plan, run: run? }));
        let found = witnesses.find(|witness| is_sought(&witness.run));
        if found.is_some() || events >= EVENTS_MAX {
            return Ok(found);
        }
        let numbers = round * ROUND..(round + 1) * ROUND;
        plans = Vec::from_iter(numbers.map(|number| vary(plan, oracle.catalog(), number)));
    }
    Ok(None)
}

/// The plan, changed to report its failure if that is one which it ignores.
fn reporting_its_failure(oracle: &dyn Oracle, plan: &Plan) -> Result<Plan, TriageError> {
    let mut plan = plan.clone();
    if !plan.report.ignore.is_empty() {
        let run = oracle.run(&plan)?;
        if let Some(ignored) =
            run.outcome.and_then(|it| it.ignored).filter(|_| run.failure.is_none())
        {
            plan.report.stop_ignoring(&ignored.property, &ignored.symptom);
        }
    }
    Ok(plan)
}
