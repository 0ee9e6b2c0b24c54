//! A finding's evidence, as plans for another build to run.

use super::evidence::{RecordedFailures, run_id};
use crate::Profile;
use reprise_driver::runner::{Build, BuildId, Input, Run, RunError, Runner};
use reprise_driver::triage::{FailureType, Oracle, RunMode, TriageError};
use reprise_plan::{Failure, Plan, Seed};
use std::collections::{BTreeSet, VecDeque};

/// So many plans are run together.
const ROUND: usize = 256;

/// Where [`RecordedPlans`] come from.
pub struct PlanSource<'a> {
    /// How many runs the databases say that there are. Those that `pages` lack count as not run.
    pub total: usize,
    /// The evidence.
    pub pages: &'a mut dyn Iterator<Item = RecordedFailures>,
    /// Gives a build that has failed, unless it is missing.
    pub builds: &'a dyn Fn(&BuildId) -> Option<Build>,
    /// The occurrences whose failures may be left out if they cannot be run.
    pub optional: &'a BTreeSet<String>,
}

/// Plans are made a few at a time, since a finding may have millions.
pub struct RecordedPlans<'a> {
    source: PlanSource<'a>,
    symptom: Option<FailureType>,
    subject: Seed,
    runner: Runner,
    /// The build whose seeds are being expanded, with no runner if it is missing.
    origin: Option<(BuildId, Option<Runner>)>,
    ready: VecDeque<Plan>,
    given: BTreeSet<Seed>,
    repeated: usize,
    left_out: usize,
}

impl<'a> RecordedPlans<'a> {
    /// The plans for `build`, apart from the finding's plan `subject`, which failed as `former`.
    pub fn new(
        source: PlanSource<'a>,
        (subject, former): (&Plan, Option<&Failure>),
        build: &Build,
    ) -> Self {
        let (origin, ready, given, repeated, left_out) = Default::default();
        let (symptom, subject) = (former.map(FailureType::of), run_id(subject));
        let runner = Runner::new(build);
        RecordedPlans { source, symptom, subject, runner, origin, ready, given, repeated, left_out }
    }

    /// Whether a build runs `subject` and every one of them to its end, and none fails.
    pub fn all_pass(&mut self, subject: &Plan, build: &dyn Oracle) -> Result<bool, TriageError> {
        let ends_early = |run: &Run| {
            run.failure.is_some() || run.outcome.as_ref().is_some_and(|outcome| outcome.cut_short)
        };
        let mut round = vec![Plan { recorded: None, ..subject.clone() }];
        let mut given = 0;
        while !round.is_empty() {
            let batch = build.run_batch(&round, RunMode::Checked, &|_, run| ends_early(run))?;
            if batch.runs.iter().any(|run| run.as_ref().is_none_or(ends_early)) {
                return Ok(false);
            }
            round = self.by_ref().take(ROUND).collect();
            given += round.len();
        }
        Ok(given >= self.due())
    }

    /// How many runs a fix must have passed.
    pub(super) fn due(&self) -> usize {
        self.source.total.saturating_sub(self.repeated + self.left_out)
    }

    /// How many failures of the [optional](PlanSource::optional) occurrences could not be run.
    pub fn left_out(&self) -> usize {
        self.left_out
    }

    fn take_in(&mut self, mut page: RecordedFailures) {
        if let Some(build) = page.build_needed() {
            self.origin.take_if(|(id, _)| id != build);
            let start = || (build.clone(), (self.source.builds)(build).as_ref().map(Runner::new));
            if let (_, Some(runner)) = self.origin.get_or_insert_with(start) {
                // A seed that is left without its plan counts as not run.
                let _ = page.expand(|seed, profile| runner.expand(seed, profile));
            }
        }
        self.repeated += usize::from(page.plan.take_if(|it| run_id(it) == self.subject).is_some());
        let is_optional = self.source.optional.contains(&page.occurrence);
        let failures = page.failures.into_iter().map(|(_, plan)| plan);
        for plan in page.plan.map(Some).into_iter().chain(failures) {
            let Some(mut plan) = plan.and_then(|it| self.accepted(it, &page.profile)) else {
                self.left_out += usize::from(is_optional);
                continue;
            };
            // The run must get past all else that its campaign ignored, as it did then.
            for it in page.failure_type.iter().chain(&self.symptom) {
                plan.report.stop_ignoring(&it.property, &it.symptom);
            }
            match self.given.insert(run_id(&plan)) {
                true => self.ready.push_back(plan),
                false => self.repeated += 1,
            }
        }
    }

    /// A fix may remove a setting, a probe or a `buggify!` site that a recorded plan names. The plan
    /// then runs without those. `None` if the build refuses its profile too.
    fn accepted(&mut self, plan: Plan, profile: &Option<Profile>) -> Option<Plan> {
        let fitted = self.runner.fit(&plan, Profile::text(profile)).ok();
        let differs = |it: &Plan| it.faults != plan.faults || it.settings != plan.settings;
        let is_refused = fitted.as_ref().is_none_or(differs)
            && matches!(self.runner.run(&Input::Plan(&plan)), Err(RunError::Invalid(_)));
        if is_refused { fitted } else { Some(plan) }
    }
}

impl Iterator for RecordedPlans<'_> {
    type Item = Plan;

    fn next(&mut self) -> Option<Plan> {
        while self.ready.is_empty() {
            let page = self.source.pages.next()?;
            self.take_in(page);
        }
        self.ready.pop_front()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        let handed_out = self.given.len() - self.ready.len();
        (self.ready.len(), Some(self.due().saturating_sub(handed_out).max(self.ready.len())))
    }
}
