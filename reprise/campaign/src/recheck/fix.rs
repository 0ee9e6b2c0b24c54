//! The one place that concludes `fixed`, for `reprise verify` and for a farm alike.

use super::recorded_plans::RecordedPlans;
use crate::Profile;
use reprise_driver::runner::{Build, Input, RunError, Runner};
use reprise_driver::triage::{
    Counterexample, FailureType, Oracle, Seeds, Source, TriageError, Verdict, Verification,
    changed_check, deleted_check, has_same_conduct, verify,
};
use reprise_plan::{Failure, FailureKind, Plan, Seed};

/// The question whether a build has fixed a bug.
pub struct FixCheck<'a> {
    /// The plan that shows the bug.
    pub plan: &'a Plan,
    /// How that was seen to fail, if it is a finding's.
    pub former: Option<&'a Failure>,
    /// The profile under which a search has met the bug.
    pub profile: &'a Option<Profile>,
    /// The build that had it, and what makes that build's runs.
    pub before: Option<(&'a Build, &'a dyn Oracle)>,
    /// The same for the build in question.
    pub after: (&'a Build, &'a dyn Oracle),
    /// A failure of the finding that is on record for that very build.
    pub shown_after: Option<(Plan, Failure)>,
    /// Whether there may be recorded failures that could not even be counted.
    pub has_unread_records: bool,
    /// Whether the user vouches that the broken check is as strict as it was, though its source differs.
    pub is_check_trusted: bool,
    /// The most variations to run.
    pub variations: usize,
    /// The fresh seeds to try.
    pub fresh_seeds: std::ops::Range<u64>,
}

/// The answer to a [`FixCheck`].
#[derive(Debug)]
pub struct Conclusion {
    /// The verdict, and the runs behind it.
    pub seen: Verification,
    /// How many recorded failures were not run.
    pub not_rerun: u64,
    /// Whether only those, or unread records, keep the verdict from being `fixed`.
    pub is_incomplete: bool,
    /// What ended the fresh seeds early, if anything did.
    pub fresh_error: Option<RunError>,
}

impl FixCheck<'_> {
    /// How many variations are run at most, unless the user says otherwise.
    pub const VARIATIONS: usize = 8192;

    /// Makes the runs. A recorded failure that is not run, for whatever reason, may still fail.
    pub fn conclude(self, recorded: &mut RecordedPlans<'_>) -> Result<Conclusion, TriageError> {
        let FixCheck { plan, former, profile, before, after: (after, new), .. } = self;
        let (mut runner, mut fresh_error) = (Runner::new(after), None);
        let fresh = self.fresh_seeds.map_while(|seed| {
            let fresh = runner.expand(Seed(seed), Profile::text(profile));
            let fresh = fresh.map_err(|error| fresh_error = Some(error)).ok()?;
            // The campaign may have ignored this very finding, but the finding's own plan does not.
            Some(Plan { report: plan.report.clone(), ..fresh })
        });
        let seeds = Seeds { recorded: &mut *recorded, fresh: fresh.fuse() };
        let mut seen = verify(before.map(|it| it.1), new, plan, former, self.variations, seeds)?;

        if let (Some(found), Some(former), Some((before, _))) =
            (&mut seen.counterexample, former, before)
            && !FailureType::of(former).covers(&FailureType::of(&found.failure))
            && fails_only_outside(profile, &found.plan, before, after)?
        {
            (seen.verdict, found.source) = (Verdict::Inconclusive, Source::OutsideProfile);
        }
        if seen.verdict != Verdict::NotFixed {
            let differing = nondeterminism(after, plan, former)?.map(|it| (plan.clone(), it));
            // A failure may be too rare to show again, but a build that had it still has it.
            if let Some((failing, failure)) = differing.or(self.shown_after) {
                seen.verdict = Verdict::NotFixed;
                seen.after.plan_failed |= failing == *plan;
                let source = Source::Variation;
                seen.counterexample = Some(Counterexample { plan: failing, failure, source });
            }
        }
        if let (Verdict::Fixed, Some((before, old))) = (seen.verdict, before) {
            let bug = if former.is_some() { former.cloned() } else { old.run(plan)?.failure };
            if let Some(bug) = bug {
                let sources = [before, after].map(Build::sources);
                seen.unchecked_property = deleted_check(&bug, &sources[0], &sources[1]);
                if seen.unchecked_property.is_none() && !self.is_check_trusted {
                    seen.changed_check = changed_check(&bug, &sources[0], &sources[1]);
                    seen.has_same_conduct = seen.changed_check.is_none()
                        && has_same_conduct(&bug, &seen.catches, [before, after])?;
                }
            }
            if seen.doubts_the_check() {
                seen.verdict = Verdict::Inconclusive;
            }
        }
        let not_rerun = recorded.due().saturating_sub(seen.rerun) as u64;
        let is_incomplete =
            seen.verdict == Verdict::Fixed && (not_rerun > 0 || self.has_unread_records);
        if is_incomplete {
            seen.verdict = Verdict::Inconclusive;
        }
        Ok(Conclusion { seen, not_rerun, is_incomplete, fresh_error })
    }
}

/// Whether the edit has narrowed what a profile allows, and a plan passes once it is within that.
fn fails_only_outside(
    profile: &Option<Profile>,
    plan: &Plan,
    before: &Build,
    after: &Build,
) -> Result<bool, RunError> {
    let fit = |build| Runner::new(build).fit(plan, Profile::text(profile));
    // An older build cannot fit plans.
    let (Ok(old), Ok(new)) = (fit(before), fit(after)) else { return Ok(false) };
    let new = Plan { report: plan.report.clone(), calm_for: plan.calm_for, ..new };
    let is_narrower =
        (&old.faults, &old.settings, &old.workload) != (&new.faults, &new.settings, &new.workload);
    Ok(is_narrower && Runner::new(after).check(&Input::Plan(&new))?.failure.is_none())
}

/// Checks a plan for nondeterminism, which a single run cannot show.
pub fn nondeterminism(
    build: &Build,
    plan: &Plan,
    former: Option<&Failure>,
) -> Result<Option<Failure>, RunError> {
    Ok(Runner::new(build)
        .check_again(plan, former)?
        .failure
        .filter(|it| it.kind == FailureKind::Nondeterminism))
}
