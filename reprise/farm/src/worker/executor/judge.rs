//! Judges whether another build has a finding's bug.

use super::Equipment;
use super::lending::{self, Limit};
use super::process::{LeaseError, Report};
use crate::api::{Comparison, End, Presence};
use reprise_campaign::{Profile, RecheckTask};
use reprise_driver::runner::{Build, RunError, Runner};
use reprise_driver::triage::{
    BugOrigin, BuildOracle, Change, FailureType, Seeds, TriageError, Verdict, verify,
};
use reprise_plan::{FailureKind, Plan, Seed};
use std::time::Duration;

const TIME_MAX: Duration = Duration::from_secs(3600);
/// As `reprise verify` has by default.
const VARIATIONS: usize = 8192;
const FRESH_SEEDS: usize = 1024;

/// `own` is the build that showed the finding.
pub fn judge(
    [own, other]: [&Build; 2],
    Comparison { finding: task, is_later, .. }: &Comparison,
    equipment: &Equipment,
    report: &mut Report,
) -> Result<End, LeaseError> {
    let work = |[before, after]: [BuildOracle; 2]| match task.finding.failure.kind {
        _ if own.id() == other.id() => Ok(Presence::Present),
        _ if !is_later => on_earlier(Change { head: &before, base: &after }, task),
        FailureKind::Nondeterminism => {
            on_later([&before.running_twice(), &after.running_twice()], other, task)
        }
        _ => on_later([&before, &after], other, task),
    };
    let limit = Limit { time: TIME_MAX, cpu: None };
    Ok(End::Judged(match lending::triage([own, other], (equipment, limit), report, work)? {
        // This machine may be to blame, so another should try.
        Err(TriageError::Run(error @ RunError::Process(_))) => return Err(error.into()),
        presence => presence.unwrap_or(Presence::Undecided),
    }))
}

fn on_earlier(change: Change<'_>, task: &RecheckTask) -> Result<Presence, TriageError> {
    Ok(match change.attribute(&task.finding.example())?.origin {
        BugOrigin::Inherited => Presence::Present,
        BugOrigin::Introduced => Presence::Absent,
        BugOrigin::Undecided => Presence::Undecided,
    })
}

fn on_later(
    [before, after]: [&BuildOracle; 2],
    build: &Build,
    task: &RecheckTask,
) -> Result<Presence, TriageError> {
    let (finding, [mut expanding, mut freshening]) = (&task.finding, [build; 2].map(Runner::new));
    let FailureType { property, symptom, .. } = &finding.failure_type;
    let recorded = task.failures().filter_map(|(seed, plan, profile)| {
        let mut plan =
            plan.cloned().or_else(|| expanding.expand(seed, Profile::text(profile)).ok())?;
        plan.report.stop_ignoring(property, symptom);
        Some(plan)
    });
    let fresh = (fastrand::u64(..1 << 62)..).take(FRESH_SEEDS).map_while(|seed| {
        let plan = freshening.expand(Seed(seed), Profile::text(&task.profile)).ok()?;
        Some(Plan { report: finding.plan.report.clone(), ..plan })
    });
    let seeds = Seeds { recorded, fresh };
    let seen =
        verify(Some(before), after, &finding.plan, Some(&finding.failure), VARIATIONS, seeds)?;
    Ok(match seen.verdict {
        Verdict::NotFixed => Presence::Present,
        // A failure that the build refuses to run may still be there.
        Verdict::Fixed if seen.rerun == task.failures().count() => Presence::Absent,
        Verdict::Fixed | Verdict::Inconclusive => Presence::Undecided,
    })
}
