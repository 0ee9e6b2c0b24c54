//! What `--ignore` learns of its findings before a hunt.

use crate::Context;
use crate::jobs::Jobs;
use crate::show::{self, note};
use crate::subject::own_build;
use anyhow::Result;
use reprise_campaign::{Finding, Goal, IgnoredFinding, SeedRange, StoredFinding};
use reprise_driver::runner::{Build, RunError, Runner};
use reprise_driver::triage::{FailureType, KnownBug, Oracle, ShrunkFailure, TriageError, analyse};

/// Those of the findings whose bugs this build has. The symptom of any other would be another bug,
/// and must not be ignored. It is settled here, since a farm does not know this state directory.
pub fn ignored_findings(
    cx: &Context,
    findings: &[StoredFinding],
    build: &Build,
    jobs: Jobs,
) -> Result<Vec<IgnoredFinding>> {
    let (state, mut runner, mut present) = (cx.state()?, Runner::new(build), Vec::new());
    for StoredFinding { finding, .. } in findings {
        let id = finding.id.clone();
        let _spinner = show::spinner("Rechecking", id.to_string());
        let history = state.history(&id)?;
        let Some(task) = state.recheck_task(&history)? else {
            // Runs that the simulator cannot finish have no bug to mistake for another.
            present.push(IgnoredFinding::by_symptom(id, finding.failure_type.clone()));
            continue;
        };
        let goal = Goal { profile: task.profile.clone(), ..Goal::new(SeedRange::new(0, 1)?) };
        let reproduced = task.run(&goal, &mut runner, |_| true)?.reproduced_as;
        let was_seen_here = history.iter().any(|it| it.build_id == *build.id());
        // The build that gave its plan has none of the bugs that were written since.
        let origin =
            history.iter().find(|it| !it.finding.ignored && it.finding.plan == task.finding.plan);
        let origin = origin.and_then(|it| jobs.oracle(&own_build(cx, it).ok()?).ok());
        let oracle = origin.map_or_else(|| jobs.oracle(build), Ok)?;
        match reproduced.or(was_seen_here.then(|| finding.failure_type.clone())) {
            Some(failure_type) => present.push(IgnoredFinding {
                bug: learn(&oracle, task.finding)?,
                ..IgnoredFinding::by_symptom(id, failure_type)
            }),
            None => note(format_args!(
                "note: this build does not show {id}, so its symptom would be another bug, and is not ignored"
            )),
        }
    }
    Ok(present)
}

/// Only a shrunk plan shows which faults the bug needs.
fn learn(oracle: &dyn Oracle, finding: Finding) -> Result<KnownBug> {
    let Finding { failure_type, plan, failure, variations, faults_before, shrunk, minimal, .. } =
        finding;
    let known = match shrunk || !KnownBug::can_learn(&failure_type) {
        true => ShrunkFailure { plan, failure, variations, faults_before, minimal },
        false => match analyse(oracle, &plan) {
            Ok(shrunk) if failure_type.covers(&FailureType::of(&shrunk.failure)) => shrunk,
            Err(TriageError::Run(error)) if !matches!(error, RunError::Invalid(_)) => Err(error)?,
            _ => return Ok(KnownBug::default()),
        },
    };
    Ok(KnownBug::learn(oracle, &known)?)
}
