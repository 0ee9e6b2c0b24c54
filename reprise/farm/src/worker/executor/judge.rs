//! Judges whether another build has a finding's bug.

use super::Equipment;
use super::lending::{self, Limit};
use super::process::{LeaseError, Report};
use crate::api::{Comparison, End, Presence};
use reprise_campaign::RecheckTask;
use reprise_campaign::recheck::{FixCheck, PlanSource, RecordedFailures, RecordedPlans};
use reprise_driver::runner::{Build, BuildId, RunError};
use reprise_driver::triage::{
    BugOrigin, BuildOracle, Change, TriageError, Verdict, changed_check, deleted_check,
};
use reprise_plan::FailureKind;
use std::time::Duration;

const TIME_MAX: Duration = Duration::from_secs(3600);
const FRESH_SEEDS: u64 = 1024;

/// `own` is the build that showed the finding.
pub fn judge(
    [own, other]: [&Build; 2],
    comparison @ Comparison { finding: task, is_later, .. }: &Comparison,
    equipment: &Equipment,
    report: &mut Report,
) -> Result<End, LeaseError> {
    let work = |[before, after]: [BuildOracle; 2]| match task.finding.failure.kind {
        _ if own.id() == other.id() => Ok(Presence::Present),
        _ if !is_later => on_earlier(Change { head: &before, base: &after }, [own, other], task),
        FailureKind::Nondeterminism => {
            on_later([&before.running_twice(), &after.running_twice()], [own, other], comparison)
        }
        _ => on_later([&before, &after], [own, other], comparison),
    };
    let limit = Limit { time: TIME_MAX, cpu: None };
    Ok(End::Judged(match lending::triage([own, other], (equipment, limit), report, work)? {
        // This machine may be to blame, so another should try.
        Err(TriageError::Run(error @ RunError::Process(_))) => return Err(error.into()),
        presence => presence.unwrap_or(Presence::Undecided),
    }))
}

fn on_earlier(
    change: Change<'_>,
    builds: [&Build; 2],
    task: &RecheckTask,
) -> Result<Presence, TriageError> {
    let has_the_check = || {
        let ([own, earlier], bug) = (builds.map(Build::sources), &task.finding.failure);
        deleted_check(bug, &own, &earlier).is_none() && changed_check(bug, &own, &earlier).is_none()
    };
    Ok(match change.attribute(&task.finding.example())?.origin {
        BugOrigin::Inherited => Presence::Present,
        // Without the check, a build may have the bug and never show it.
        BugOrigin::Introduced if has_the_check() => Presence::Absent,
        BugOrigin::Introduced | BugOrigin::Undecided => Presence::Undecided,
    })
}

fn on_later(
    [old, new]: [&BuildOracle; 2],
    [before, after]: [&Build; 2],
    Comparison { finding: task, elsewhere, is_accepted, .. }: &Comparison,
) -> Result<Presence, TriageError> {
    let RecheckTask { finding, profile, sample, seen_on, .. } = task;
    let (plan, former, first) = (&finding.plan, Some(&finding.failure), fastrand::u64(..1 << 62));
    let total = sample.iter().map(RecordedFailures::runs).sum();
    // The worker has had every other build expand its own seeds.
    let builds = &|id: &BuildId| (id == before.id()).then(|| before.clone());
    let [first_pages, pages] = &mut [(); 2].map(|()| sample.iter().cloned());
    let [mut at_first, mut recorded] = [first_pages, pages].map(|pages| {
        let source = PlanSource { total, pages, builds, optional: elsewhere };
        RecordedPlans::new(source, (plan, former), after)
    });
    let absent = |recorded: &RecordedPlans<'_>| match recorded.left_out() {
        0 => Presence::Absent,
        _ => Presence::AbsentFromBranch,
    };
    let has_shown_it = seen_on.iter().any(|(build, _)| build == after.id());
    // A failure among them may be another bug's, which only the whole procedure can tell.
    if *is_accepted && !has_shown_it && at_first.all_pass(plan, new)? {
        return Ok(absent(&at_first));
    }
    let check = FixCheck {
        plan,
        former,
        profile,
        before: Some((before, old)),
        after: (after, new),
        shown_after: has_shown_it.then(|| (plan.clone(), finding.failure.clone())),
        has_unread_records: false,
        is_check_trusted: false,
        variations: FixCheck::VARIATIONS,
        fresh_seeds: first..first + FRESH_SEEDS,
    };
    Ok(match check.conclude(&mut recorded)?.seen.verdict {
        Verdict::NotFixed => Presence::Present,
        Verdict::Fixed => absent(&recorded),
        Verdict::Inconclusive => Presence::Undecided,
    })
}
