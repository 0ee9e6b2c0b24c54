//! Makes the runs of one recheck.
//!
//! Two bugs can have one symptom, so the symptom alone does not show that a finding's bug is still
//! there. Its shrunk plan, or enough of its variations, must fail in the same way.

use super::evidence::run_id;
use super::{Backlog, Recheck, RecheckTask, RecordedFailures, Remaining};
use crate::guided::failure_id;
use crate::{Finding, Goal, Profile, Totals, plain_type};
use reprise_driver::runner::{Input, Run, RunError, Runner};
use reprise_driver::triage::{Difference, FailureType, ShrunkFailure};
use reprise_plan::{Catalog, Failure, FailureKind, Plan, Seed};
use std::collections::BTreeSet;
use std::time::Duration;

/// No more of the sample is begun after so many simulated events, which take some seconds. Unlike CPU
/// time, they are the same on every machine.
const SAMPLE_EVENTS_MAX: u64 = 12_000_000;

/// The error of an open finding's recheck that could not run something which has failed.
pub(super) const REFUSED: &str = "this build refuses a plan that has failed, even within this \
    hunt's profile; verify the fix apart from the edit that refuses it, or --ignore the finding";

impl RecheckTask {
    /// Makes the runs, for a campaign with this goal. `charge` is told each run's CPU time, and says
    /// whether to go on. The result is of no use once it has said no.
    pub fn run(
        &self,
        goal: &Goal,
        runner: &mut Runner,
        charge: impl FnMut(Duration) -> bool,
    ) -> Result<Recheck, RunError> {
        let runs = Runs {
            task: self,
            goal,
            catalog: runner.catalog()?,
            runner,
            charge,
            events: 0,
            stopped: false,
            recheck: Recheck { backlog: self.backlog.clone(), ..Recheck::of(self) },
            recurred_as: None,
        };
        let mut recheck = if self.is_part { runs.run_part()? } else { runs.run_all()? };
        if recheck.fails(goal) {
            recheck.backlog.skip();
        }
        Ok(recheck)
    }

    fn has_its_symptom(&self, failure: &Failure) -> bool {
        self.finding.failure_type.covers(&plain_type(failure))
    }
}

struct Runs<'a, Charge> {
    task: &'a RecheckTask,
    goal: &'a Goal,
    runner: &'a mut Runner,
    catalog: Catalog,
    charge: Charge,
    events: u64,
    stopped: bool,
    recheck: Recheck,
    /// The first failure that was the same as the finding's in more than its symptom.
    recurred_as: Option<FailureType>,
}

/// Which of a finding's plans a run is of.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Own,
    Variation,
    /// With its seed, if that means the same in this campaign.
    Sample(Option<Seed>),
}

impl<Charge: FnMut(Duration) -> bool> Runs<'_, Charge> {
    fn run_all(mut self) -> Result<Recheck, RunError> {
        let (task, finding, goal) = (self.task, &self.task.finding, self.goal);
        let mut is_there = self.run_its_plans()? || self.run_variations()?;
        // Those of an ignored finding may be where a second bug has been hiding.
        let is_ignored = goal.ignore.iter().any(|it| it.id == finding.id);
        if !is_there || is_ignored || goal.base.is_some() {
            // A bug that is still there may be the base's, and any failure that is listed with it may not.
            let was_there = is_there;
            let are_alike = self.run_sample(|name| !task.is_answered_for(name, goal, was_there))?;
            // Where the variations cannot tell, as for a hang, the failures themselves decide.
            is_there |= are_alike && !finding.variations.is_decisive();
        }
        self.recheck.backlog.retain(|name| !task.is_answered_for(name, goal, is_there));
        self.recheck.reproduced_as = self.recurred_as.take().filter(|_| is_there);
        self.recheck.gone_on.take_if(|_| is_there);
        let is_named = is_ignored && goal.declaration(&finding.id).is_none();
        let is_beside_the_point = is_named
            || goal.profile_ignores(&finding.failure_type)
            || !goal.selects(&finding.failure);
        if is_beside_the_point || is_ignored || self.recheck.reproduced_as.is_some() {
            self.recheck.error = None;
            // With no base, more failures would tell nothing of a bug that is still there.
            if is_beside_the_point || goal.base.is_none() {
                self.recheck.backlog = Backlog::default();
            }
            self.recheck.backlog.retain(|name| !task.is_the_teams(name));
        } else if self.is_met_here() {
            self.recheck.backlog.met_on = Some(self.runner.build().id().clone());
        }
        goal.keep_apart(self.runner, &self.catalog, finding, self.recheck)
    }

    fn run_part(mut self) -> Result<Recheck, RunError> {
        for RecordedFailures { plan, profile, .. } in &self.task.sample {
            if let Some(plan) = plan {
                self.try_plan(plan.clone(), profile, Source::Variation)?;
            }
        }
        self.run_sample(|_| true)?;
        Ok(self.recheck)
    }

    /// Runs its plan and then its earlier ones, and says whether one shows the bug.
    fn run_its_plans(&mut self) -> Result<bool, RunError> {
        self.try_plan(self.task.finding.plan.clone(), &self.task.profile, Source::Own)?;
        if self.goal.ignores_older_twin_of(&self.task.finding) {
            // Its other plans were never run on the base, so the old bug may be all that they show.
            return Ok(self.recurred_as.is_some());
        }
        for some in &self.task.sample {
            if let Some(plan) = (some.plan.as_ref())
                .filter(|_| self.recurred_as.is_none() && !self.has_hung() && !self.stopped)
            {
                self.try_recorded(plan, some, Source::Variation)?;
            }
        }
        Ok(self.recurred_as.is_some())
    }

    /// Says whether they show the bug.
    fn run_variations(&mut self) -> Result<bool, RunError> {
        let (variations, catalog) = (&self.task.finding.variations, self.catalog.clone());
        let (mut alike, gone_on) = (0, self.recheck.gone_on.clone());
        let error = self.recheck.error.clone();
        for plan in variations.plans(&catalog) {
            if self.stopped || (alike == 0 && self.fails_by_another_hang()) {
                break;
            }
            alike += usize::from(self.try_plan(plan, &self.task.profile, Source::Variation)?);
            // One bug's wording may vary, so it is enough that some failure has the finding's.
            if self.recurred_as.is_some() && alike >= variations.failures_needed() {
                return Ok(true);
            }
        }
        // A few that fail are a finding of their own, and do not reopen this one.
        self.recheck.gone_on = gone_on;
        // Even the build that failed may refuse a variation.
        self.recheck.error = error;
        Ok(false)
    }

    /// Runs the failures of the occurrences that are `wanted`, and says whether most have the finding's symptom.
    fn run_sample(&mut self, wanted: impl Fn(&str) -> bool) -> Result<bool, RunError> {
        let (limit, mut alike) = (self.events.saturating_add(SAMPLE_EVENTS_MAX), 0);
        let mut seen = BTreeSet::new();
        let task = self.task;
        let sample = task.sample.iter().filter(|some| wanted(&some.occurrence));
        let failures = sample.flat_map(|of| of.failures.iter().map(move |failure| (of, failure)));
        let mut spot_check_limit = None;
        for (some, (seed, plan)) in failures {
            let RecordedFailures { occurrence, build_id, profile, is_spot_check, .. } = some;
            let has_enough = match task.is_part {
                true => self.recheck.fails(self.goal),
                false => self.events >= limit || self.has_hung(),
            };
            if self.stopped || has_enough {
                break;
            }
            if let Some(share) = task.spot_check_events.filter(|_| *is_spot_check)
                && self.events >= *spot_check_limit.get_or_insert(self.events.saturating_add(share))
            {
                continue;
            }
            let (seed, plan) = (*seed, plan.as_ref());
            let is_short_run = plan.is_some_and(|it| failure_id(it) == seed);
            let here = if is_short_run { None } else { self.plan_here(seed, profile)? };
            match build_id.as_ref().filter(|&it| plan.is_none() && it != self.runner.build().id()) {
                None => self.recheck.backlog.cross_off(occurrence, Some(seed)),
                Some(missing) if task.is_part => {
                    self.recheck.error = Some(format!(
                        "only build {} knows the plans of the seeds that failed in {occurrence}, \
                         and it is missing or does not run; make it again, or --ignore the finding",
                        missing.short()
                    ));
                }
                Some(_) => {}
            }
            // Without that build, the seed's plan on this one may still show the bug.
            let Some(plan) = plan.or(here.as_ref()) else {
                self.recheck.refused += 1;
                continue;
            };
            if seen.insert(run_id(plan)) {
                let seed =
                    Some(seed).filter(|_| here.as_ref() == Some(plan) && self.is_own(profile));
                alike += u64::from(self.try_recorded(plan, some, Source::Sample(seed))?);
            }
        }
        Ok(2 * alike > self.recheck.rerun)
    }

    /// As [`Runs::try_plan`], for a plan among `some`. A hunt may pass without a spot check that is refused.
    fn try_recorded(
        &mut self,
        plan: &Plan,
        some: &RecordedFailures,
        source: Source,
    ) -> Result<bool, RunError> {
        let error = self.recheck.error.clone();
        let has_symptom = self.try_plan(plan.clone(), &some.profile, source)?;
        if some.is_spot_check {
            self.recheck.error = error;
        }
        Ok(has_symptom)
    }

    /// A hang takes long but has few events.
    fn has_hung(&self) -> bool {
        self.recheck.remaining.iter().any(|it| it.failure.kind == FailureKind::Hang)
    }

    /// Each further run may then take seconds, and could not change the verdict.
    fn fails_by_another_hang(&self) -> bool {
        let is_one = |it: &Remaining| {
            it.failure.kind == FailureKind::Hang && !self.task.has_its_symptom(&it.failure)
        };
        self.recheck.remaining.iter().any(is_one) && self.recheck.fails(self.goal)
    }

    /// A seed's plan on this build, unless that refuses the profile.
    fn plan_here(
        &mut self,
        seed: Seed,
        profile: &Option<Profile>,
    ) -> Result<Option<Plan>, RunError> {
        match self.runner.expand(seed, Profile::text(profile)) {
            Err(RunError::Invalid(_)) => Ok(None),
            plan => plan.map(Some),
        }
    }

    fn is_own(&self, profile: &Option<Profile>) -> bool {
        Profile::digest(profile) == Profile::digest(&self.goal.profile)
    }

    /// Whether a search has met the finding on this very build, and the user has turned to another
    /// profile than the one that it was met under. A failure then tells them nothing new.
    fn is_set_aside(&self, profile: &Option<Profile>) -> bool {
        !self.is_own(profile) && self.is_met_here()
    }

    fn is_met_here(&self) -> bool {
        let here = self.runner.build().id();
        self.task.backlog.met_on.as_ref() == Some(here)
            || self.task.seen_on.iter().any(|(build, seeds)| build == here && *seeds > 0)
    }

    /// Runs a plan that was made under `profile`, and says whether it failed with the finding's
    /// symptom in a way that counts.
    fn try_plan(
        &mut self,
        mut plan: Plan,
        profile: &Option<Profile>,
        mut source: Source,
    ) -> Result<bool, RunError> {
        self.choose_reports(&mut plan);
        // Its search has shown that this build fails outside the profile, and a hang is slow to show again.
        let is_known = self.is_set_aside(profile) && self.fitted(&plan)?.as_ref() != Some(&plan);
        let mut run = if is_known { None } else { self.run(&plan, source)? };
        let known = is_known.then(|| self.task.finding.failure.clone());
        let first = known.or_else(|| run.as_ref()?.failure.clone());
        let has_its_symptom = first.as_ref().is_some_and(|it| self.task.has_its_symptom(it));
        self.recheck.gone_on.take_if(|_| has_its_symptom);

        // A correct system may fail if it gets more than its profile allows, and an edit may have
        // narrowed the profile. The finding's own symptom is a bug under any profile.
        let is_doubtful = first.is_some() && (!has_its_symptom || self.is_set_aside(profile));
        if is_doubtful || run.is_none() {
            match self.fitted(&plan)? {
                Some(fitted) if fitted == plan => {}
                Some(fitted) => {
                    (run, plan) = (self.run(&fitted, source)?, fitted);
                    source = match source {
                        Source::Sample(_) => Source::Sample(None),
                        Source::Own | Source::Variation => Source::Variation,
                    };
                }
                None => run = None,
            }
        }
        if run.is_none() && first.is_none() {
            self.recheck.refused += 1;
            if self.task.gone_on.is_none() && !self.task.is_borrowed {
                self.recheck.error.get_or_insert(REFUSED.into());
            }
            return Ok(false);
        }
        let last = run.as_ref().and_then(|it| it.failure.clone());
        let is_rerun = matches!(source, Source::Sample(_)) && (!is_known || last.is_some());
        let failure = first.or(last);
        if is_rerun {
            self.recheck.rerun += 1;
            self.recheck.passed += u64::from(failure.is_none());
        }
        match run.filter(|run| run.failure.as_ref().is_some_and(|it| self.goal.selects(it))) {
            Some(run) => self.examine_and_keep(plan, run, source),
            None => {
                let outside = self.recheck.outside.take();
                self.recheck.outside = outside.or(failure.as_ref().map(FailureType::of));
                Ok(false)
            }
        }
    }

    /// Has the run go past whatever this campaign leaves out, except the finding itself.
    fn choose_reports(&self, plan: &mut Plan) {
        let FailureType { property, symptom, .. } = &self.task.finding.failure_type;
        let wanted = self.goal.reporting();
        for ignored in wanted.ignore {
            plan.report.stop_ignoring(&ignored.property, &ignored.symptom);
            plan.report.ignore.push(ignored);
        }
        if wanted.properties.contains(property) {
            plan.report.properties = wanted.properties;
        }
        plan.report.stop_ignoring(property, symptom);
    }

    /// The plan within this campaign's profile, unless that refuses it.
    fn fitted(&mut self, plan: &Plan) -> Result<Option<Plan>, RunError> {
        let fitted = match self.runner.fit(plan, Profile::text(&self.goal.profile)) {
            Err(RunError::Invalid(_)) => return Ok(None),
            fitted => fitted?,
        };
        let is_same = (&fitted.faults, &fitted.settings, &fitted.workload)
            == (&plan.faults, &plan.settings, &plan.workload)
            && fitted.calm_for <= plan.calm_for;
        let (report, calm_for) = (plan.report.clone(), plan.calm_for.max(fitted.calm_for));
        Ok(Some(if is_same { plan.clone() } else { Plan { report, calm_for, ..fitted } }))
    }

    /// `None` if the build refuses the plan.
    fn run(&mut self, plan: &Plan, source: Source) -> Result<Option<Run>, RunError> {
        let former = &self.task.finding.failure;
        let run = match (source, former.kind) {
            (Source::Own, _) => self.runner.check_again(plan, Some(former)),
            // It takes two runs to differ.
            (_, FailureKind::Nondeterminism) => self.runner.check(&Input::Plan(plan)),
            _ => self.runner.run(&Input::Plan(plan)),
        };
        let run = match run {
            Err(RunError::Invalid(_)) => return Ok(None),
            run => run?,
        };
        self.events = self.events.saturating_add(run.events);
        self.stopped |= !(self.charge)(run.cpu);
        Ok(Some(run))
    }

    /// As [`Runs::keep`], but a failure with an ignored finding's symptom may be set apart first.
    fn examine_and_keep(
        &mut self,
        plan: Plan,
        mut run: Run,
        source: Source,
    ) -> Result<bool, RunError> {
        let (mut totals, shown) = (Totals::default(), run.failure.as_ref().map(FailureType::of));
        let is_shown = |it: &FailureType| shown.as_ref() == Some(it);
        for other in
            self.goal.examine(self.runner, &self.catalog, &plan, is_shown, &mut totals)?.set_apart
        {
            if other.plan.faults == plan.faults {
                run = other.run;
            } else {
                self.keep(other.plan, &other.run, Source::Variation);
            }
        }
        self.recheck.undecided += totals.ignored_undecided;
        self.stopped |= !(self.charge)(totals.cpu);
        Ok(self.keep(plan, &run, source))
    }

    /// Keeps a run's failure, and says whether it has the finding's symptom.
    fn keep(&mut self, mut plan: Plan, run: &Run, source: Source) -> bool {
        let Finding { failure: former, variations, faults_before, shrunk, minimal, .. } =
            &self.task.finding;
        let failure = run.failure.clone().expect("it failed");
        let (failure_type, is_own) =
            (FailureType::of(&failure), self.task.has_its_symptom(&failure));
        let plain = Failure { symptom: plain_type(&failure).symptom, ..failure.clone() };
        let has_recurred = is_own
            && !variations.lacks_a_probe(&self.catalog, run)
            && Difference::between(former, &plain).is_none();
        if has_recurred {
            self.recurred_as.get_or_insert(failure_type.clone());
        }

        self.runner.record(&mut plan, run);
        let shrunk = (*shrunk && has_recurred && source == Source::Own).then(|| {
            Box::new(ShrunkFailure {
                plan: plan.clone(),
                failure: failure.clone(),
                variations: variations.clone(),
                faults_before: *faults_before,
                minimal: *minimal,
            })
        });
        let seed = if let Source::Sample(Some(seed)) = source { seed } else { failure_id(&plan) };
        let count = u64::from(matches!(source, Source::Sample(_)));
        let plans = Vec::from_iter(self.goal.base.is_some().then(|| (seed, plan.clone())));
        let this = Remaining {
            count,
            variations: 1 - count,
            seed,
            failure,
            plan,
            shrunk,
            plans,
            stored: Vec::new(),
        };
        let has_room = is_own || self.recheck.remaining.len() < Recheck::SYMPTOMS_MAX;
        self.recheck.add_remaining(this, has_room);
        is_own
    }
}
