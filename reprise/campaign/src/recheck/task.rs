//! Makes the runs of one recheck.

use super::{Presence, Recheck, Remaining, Reruns};
use crate::guided::{failure_id, may_be_failure_id};
use crate::{Finding, Profile};
use reprise_driver::runner::{BuildId, Input, Run, RunError, Runner};
use reprise_driver::triage::{Difference, FailureType};
use reprise_plan::{Catalog, Failure, FailureKind, IgnoredSymptom, Plan, Reporting, Seed};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The CPU time for running a finding's failures again while its bug may still be there.
const RERUN_CPU_WHILE_KNOWN: Duration = Duration::from_secs(1);
/// The same once the bug is absent, which may reveal a bug that this one was hiding.
pub(super) const RERUN_CPU_AFTER_A_FIX: Duration = Duration::from_secs(8);
/// Another user's plan can be as heavy as the profile allows. No more of a borrowed finding's
/// variations are begun after this much CPU time, and a borrowed plan's run is given up after this
/// much real time. Either leaves the finding undecided.
const BORROWED_TIME_MAX: Duration = Duration::from_secs(10);
/// How many other violations a recorded failure is run past, to see whether it has the finding's.
const OTHERS_IGNORED_MAX: usize = 3;

/// Another build's finding, with all that a recheck needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecheckTask {
    /// The finding.
    pub finding: Finding,
    /// The profile of the campaign that saw it last.
    #[serde(default)]
    pub profile: Option<Profile>,
    /// Its recorded failures from [`Reruns::next`] on, in the order in which to run them.
    #[serde(default)]
    pub recorded: Vec<RecordedFailures>,
    /// How far earlier rechecks have got. A task that a farm queued before these were counted can
    /// never call its finding gone.
    #[serde(default = "uncounted")]
    pub reruns: Reruns,
    /// If the finding was gone: on which build, and the CPU time to spend on it besides its plan.
    #[serde(default)]
    pub gone_before: Option<(BuildId, Duration)>,
    /// Whether all its runs have passed on this very build, so that none need be made again.
    #[serde(default)]
    pub has_passed_here: bool,
    /// What it has from other users' campaigns, if anything.
    #[serde(default)]
    pub borrowed: Option<Borrowed>,
}

/// Another user's build can make up any plan, so those plans are fitted to this campaign's profile
/// before they run. One that broke its assumptions would fail a correct system.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Borrowed {
    /// This campaign's profile. Other users' failures are listed under it, whatever theirs was.
    pub profile: Option<Profile>,
    /// Whether the finding's own plan and its variations are another user's too.
    pub finding: bool,
}

fn uncounted() -> Reruns {
    Reruns::new(u64::MAX)
}

/// Failures that were recorded under one profile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordedFailures {
    /// The profile.
    pub profile: Option<Profile>,
    /// Whether only other users have recorded them.
    #[serde(default)]
    pub borrowed: bool,
    /// The failures. A reference seed needs no plan.
    pub failures: Vec<(Seed, Option<Plan>)>,
}

impl RecheckTask {
    /// Its recorded failures, each with its profile.
    pub fn failures(&self) -> impl Iterator<Item = (Seed, Option<&Plan>, &Option<Profile>)> {
        self.recorded.iter().flat_map(|RecordedFailures { profile, failures, .. }| {
            failures.iter().map(move |(seed, plan)| (*seed, plan.as_ref(), profile))
        })
    }

    /// Its result before any run.
    pub fn begin(&self) -> Recheck {
        let gone_before = self.gone_before.clone().map(|(build, _)| build);
        Recheck { reruns: Some(self.reruns), gone_before, ..Recheck::new(self.finding.id.clone()) }
    }

    /// Makes the runs. `charge` is told each run's CPU time, and says whether to go on.
    pub fn run(
        &self,
        runner: &mut Runner,
        charge: impl FnMut(Duration) -> bool,
    ) -> Result<Recheck, RunError> {
        if self.has_passed_here {
            return Ok(Recheck { presence: Presence::Absent, ..self.begin() });
        }
        let mut runs = Runs::new(self, runner, charge)?;
        let presence = runs.look_for_the_bug()?;
        runs.rerun_failures(match presence {
            Presence::Absent => RERUN_CPU_AFTER_A_FIX,
            Presence::Present | Presence::Unknown => RERUN_CPU_WHILE_KNOWN,
        })?;
        Ok(runs.conclude(presence))
    }

    /// How the finding's bug fails on the runner's build, if it is present there. This makes only
    /// the runs that tell that.
    pub fn reproduce(&self, runner: &mut Runner) -> Result<Option<Failure>, RunError> {
        let mut runs = Runs::new(self, runner, |_| true)?;
        let presence = runs.look_for_the_bug()?;
        if presence != Presence::Present && !self.finding.variations.is_decisive() {
            runs.rerun_failures(RERUN_CPU_WHILE_KNOWN)?;
        }
        Ok(runs.conclude(presence).own_failure(&self.finding.failure_type).cloned())
    }

    fn has_its_symptom(&self, failure: &Failure) -> bool {
        self.finding.failure_type.covers(&FailureType::of(failure))
    }
}

struct Runs<'a, Charge> {
    task: &'a RecheckTask,
    runner: &'a mut Runner,
    catalog: Catalog,
    charge: Charge,
    cpu: Duration,
    stopped: bool,
    recheck: Recheck,
    reruns: Reruns,
    /// Whether any failure has been the same as the finding's in more than its symptom.
    has_recurred: bool,
}

/// How one run ended.
enum End {
    Passed,
    /// A failure that the plan ignores ended it early, so the bug may not have been due yet.
    CutShort,
    /// It also says whether the run missed a probe that the finding's bug reaches.
    Failed {
        failure: Box<Failure>,
        lacks_a_probe: bool,
    },
    /// The plan names something that this build no longer has, or fails only outside its profile.
    Refused,
}

impl<'a, Charge: FnMut(Duration) -> bool> Runs<'a, Charge> {
    fn new(
        task: &'a RecheckTask,
        runner: &'a mut Runner,
        charge: Charge,
    ) -> Result<Self, RunError> {
        let catalog = runner.catalog()?;
        let (recheck, reruns, cpu) = (task.begin(), task.reruns, Duration::ZERO);
        let (stopped, has_recurred) = (false, false);
        Ok(Runs { task, runner, catalog, charge, cpu, stopped, recheck, reruns, has_recurred })
    }

    fn look_for_the_bug(&mut self) -> Result<Presence, RunError> {
        match self.task.borrowed.as_ref().filter(|it| it.finding) {
            None => self.run_its_plans(None),
            borrowed => {
                Ok(self.warily(|it| it.run_its_plans(borrowed)).unwrap_or(Presence::Unknown))
            }
        }
    }

    /// Makes runs of another user's plans. If one cannot be finished the recheck ends there, with
    /// no error, since that user could otherwise keep every hunt of this one's from passing.
    fn warily<T>(&mut self, runs: impl FnOnce(&mut Self) -> Result<T, RunError>) -> Option<T> {
        self.runner.limit_waits(Some(BORROWED_TIME_MAX));
        let result = runs(self);
        self.runner.limit_waits(None);
        self.stopped |= result.is_err();
        result.ok()
    }

    fn run_its_plans(&mut self, borrowed: Option<&Borrowed>) -> Result<Presence, RunError> {
        let Finding { plan, failure, variations, .. } = &self.task.finding;
        let profile = &self.task.profile;
        let Some(mut plan) = self.fitted(plan.clone(), borrowed)? else {
            return Ok(Presence::Unknown);
        };
        let run = self.runner.check_again(&plan, Some(failure));
        let own = self.account(run)?;
        let own = self.within_profile(own, &mut plan, profile)?;
        self.note(&own, None, &plan);
        if self.has_recurred {
            return Ok(Presence::Present);
        }
        let catalog = self.catalog.clone();
        let (mut alike, mut passed, mut tried) = (0, usize::from(self.is_clean(&plan, own)?), 1);
        for plan in variations.plans(&catalog) {
            if self.must_stop() || (borrowed.is_some() && self.cpu >= BORROWED_TIME_MAX) {
                return Ok(Presence::Unknown);
            }
            tried += 1;
            let Some(mut plan) = self.fitted(plan, borrowed)? else { continue };
            let end = self.run(&plan)?;
            let end = self.within_profile(end, &mut plan, profile)?;
            alike += usize::from(self.note(&end, None, &plan));
            passed += usize::from(self.is_clean(&plan, end)?);
            // One bug's wording may vary, so it is enough that some failure has the finding's.
            if self.has_recurred && alike >= variations.failures_needed() {
                return Ok(Presence::Present);
            }
        }
        Ok(if 2 * passed > tried { Presence::Absent } else { Presence::Unknown })
    }

    /// The plan to run in place of one that may be borrowed, unless the build refuses it.
    fn fitted(
        &mut self,
        plan: Plan,
        borrowed: Option<&Borrowed>,
    ) -> Result<Option<Plan>, RunError> {
        let Some(Borrowed { profile, .. }) = borrowed else { return Ok(Some(plan)) };
        match self.runner.fit(&plan, Profile::text(profile)) {
            Err(RunError::Invalid(_)) => Ok(None),
            fitted => Ok(Some(Plan { report: plan.report, ..fitted? })),
        }
    }

    /// An edit may have narrowed the profile, and a new symptom that needs more than it allows is a
    /// false alarm. So such a plan is fitted and run again. If it then passes, it shows nothing.
    fn within_profile(
        &mut self,
        end: End,
        plan: &mut Plan,
        profile: &Option<Profile>,
    ) -> Result<End, RunError> {
        if !matches!(&end, End::Failed { failure, .. } if !self.task.has_its_symptom(failure)) {
            return Ok(end);
        }
        // An older build cannot fit plans.
        let Ok(fitted) = self.runner.fit(plan, Profile::text(profile)) else { return Ok(end) };
        if (&fitted.faults, &fitted.settings, &fitted.workload)
            == (&plan.faults, &plan.settings, &plan.workload)
        {
            return Ok(end);
        }
        *plan = Plan { report: plan.report.clone(), calm_for: plan.calm_for, ..fitted };
        Ok(match self.run(plan)? {
            End::Passed => End::Refused,
            end => end,
        })
    }

    /// Whether a run that ended so speaks for a fix. It does not if it passed only because its plan
    /// leaves out another failure, which may have kept it from reaching the bug.
    fn is_clean(&mut self, plan: &Plan, mut end: End) -> Result<bool, RunError> {
        if matches!(end, End::Passed) && plan.report != Reporting::default() {
            end = self.run(&Plan { report: Reporting::default(), ..plan.clone() })?;
        }
        Ok(matches!(end, End::Passed))
    }

    fn rerun_failures(&mut self, cpu: Duration) -> Result<(), RunError> {
        let (task, limit) = (self.task, self.cpu + cpu);
        for RecordedFailures { profile, borrowed, failures } in &task.recorded {
            let borrowed = task.borrowed.as_ref().filter(|_| *borrowed);
            for (seed, plan) in failures {
                let is_full = self.recheck.remaining.len() >= Recheck::SYMPTOMS_MAX;
                if self.must_stop() || self.cpu >= limit || is_full {
                    return Ok(());
                }
                let rerun = |runs: &mut Self| {
                    let plan = runs.plan_of(*seed, plan.as_ref(), profile, borrowed)?;
                    let has_passed =
                        plan.map_or(Ok(None), |plan| runs.rerun(*seed, plan, profile))?;
                    // What this build or profile refuses is no failure of this user's to be fixed.
                    Ok(has_passed.unwrap_or(borrowed.is_some()))
                };
                let has_passed = match borrowed.and(plan.as_ref()) {
                    Some(_) => self.warily(rerun).unwrap_or(false),
                    None => rerun(self)?,
                };
                self.reruns.advance(has_passed);
            }
        }
        Ok(())
    }

    /// What to run for a recorded failure, unless the build refuses it.
    fn plan_of(
        &mut self,
        seed: Seed,
        plan: Option<&Plan>,
        profile: &Option<Profile>,
        borrowed: Option<&Borrowed>,
    ) -> Result<Option<Plan>, RunError> {
        if let Some(plan) = plan {
            return self.fitted(plan.clone(), borrowed);
        }
        Ok(match self.runner.expand(seed, Profile::text(profile)) {
            Err(RunError::Invalid(_)) => None,
            // This campaign may leave out the property that the other one saw broken.
            plan if borrowed.is_some() => Some(Plan { report: Reporting::default(), ..plan? }),
            plan => Some(plan?),
        })
    }

    /// Says whether a recorded failure's run now gets to its end without the finding's symptom,
    /// unless the build refuses it.
    fn rerun(
        &mut self,
        seed: Seed,
        mut plan: Plan,
        profile: &Option<Profile>,
    ) -> Result<Option<bool>, RunError> {
        // Its campaign may have ignored this very finding.
        let FailureType { property, symptom, .. } = &self.task.finding.failure_type;
        plan.report.stop_ignoring(property, symptom);
        let mut end = self.run(&plan)?;
        if may_be_failure_id(seed) {
            end = self.within_profile(end, &mut plan, profile)?;
        }
        if matches!(end, End::Refused) {
            return Ok(None);
        }
        self.recheck.rerun += 1;
        self.recheck.passed += u64::from(matches!(end, End::Passed));
        for _ in 0..OTHERS_IGNORED_MAX {
            let is_own = self.note(&end, Some(seed), &plan);
            let End::Failed { failure, .. } = &end else { break };
            let Failure { kind, property, symptom, .. } = (**failure).clone();
            if is_own || kind != FailureKind::Violation || plan.report.ignores(&property, &symptom)
            {
                return Ok(Some(false));
            }
            plan.report.ignore.push(IgnoredSymptom { property, symptom });
            end = self.run(&plan)?;
        }
        Ok(Some(matches!(end, End::Passed)))
    }

    /// Keeps a run's failure, and says whether it has the finding's symptom. `recorded` is its seed,
    /// if it is one of the recorded failures.
    fn note(&mut self, end: &End, recorded: Option<Seed>, plan: &Plan) -> bool {
        let End::Failed { failure, lacks_a_probe } = end else { return false };
        let is_own = self.task.has_its_symptom(failure);
        self.reruns.symptom_seen |= is_own;
        self.has_recurred |= is_own
            && !lacks_a_probe
            && Difference::between(&self.task.finding.failure, failure).is_none();

        let first = || Remaining {
            count: 0,
            variations: 0,
            seed: recorded.unwrap_or_else(|| failure_id(plan)),
            failure: (**failure).clone(),
            plan: Some(plan.clone()),
        };
        let (remaining, failure_type) = (&mut self.recheck.remaining, FailureType::of(failure));
        let is_alike = |it: &Remaining| FailureType::of(&it.failure) == failure_type;
        if !remaining.iter().any(is_alike) && (is_own || remaining.len() < Recheck::SYMPTOMS_MAX) {
            remaining.push(first());
        }
        match (remaining.iter_mut().find(|it| is_alike(it)), recorded) {
            // A recorded failure is the better example, since the user can name it.
            (Some(alike), Some(_)) if alike.count == 0 => {
                *alike = Remaining { count: 1, variations: alike.variations, ..first() };
            }
            (Some(alike), Some(_)) => alike.count += 1,
            (Some(alike), None) => alike.variations += 1,
            (None, _) => {}
        }
        is_own
    }

    fn conclude(self, mut presence: Presence) -> Recheck {
        let Runs { task, mut recheck, reruns, has_recurred, .. } = self;
        let is_own = |it: &Remaining| task.has_its_symptom(&it.failure);
        let alike: u64 = recheck.remaining.iter().filter(|it| is_own(it)).map(|it| it.count).sum();
        // A panic with no site may now be several. The finding stands for the one of its plan.
        let own = recheck.remaining.iter_mut().find(|it| is_own(it));
        // Where the variations cannot tell, as for a hang, the failures themselves decide.
        if presence != Presence::Present && !task.finding.variations.is_decisive() {
            if has_recurred && 2 * alike > recheck.rerun {
                presence = Presence::Present;
            } else if 3 * alike > recheck.passed {
                presence = Presence::Unknown;
            }
        }
        if let Some(own) = own.filter(|_| presence == Presence::Present) {
            own.plan = None;
        }
        Recheck { presence, reruns: Some(reruns), ..recheck }
    }

    /// A finding that was gone gets little time, unless it shows signs of being back.
    fn must_stop(&self) -> bool {
        let is_spent = self.task.gone_before.as_ref().is_some_and(|(_, cpu)| self.cpu >= *cpu);
        self.stopped || (is_spent && !self.reruns.symptom_seen)
    }

    fn run(&mut self, plan: &Plan) -> Result<End, RunError> {
        let run = match self.task.finding.failure_type.kind {
            // It takes two runs to differ.
            FailureKind::Nondeterminism => self.runner.check(&Input::Plan(plan)),
            _ => self.runner.run(&Input::Plan(plan)),
        };
        self.account(run)
    }

    fn account(&mut self, run: Result<Run, RunError>) -> Result<End, RunError> {
        let run = match run {
            Err(RunError::Invalid(_)) => return Ok(End::Refused),
            run => run?,
        };
        self.cpu += run.cpu;
        self.stopped |= !(self.charge)(run.cpu);
        let lacks_a_probe = self.task.finding.variations.lacks_a_probe(&self.catalog, &run);
        let is_cut_short = run.outcome.as_ref().is_some_and(|outcome| outcome.cut_short);
        // A finding that its own campaign ignored is still failing if its plans note it.
        let ignored = run.outcome.and_then(|outcome| outcome.ignored).map(Failure::from);
        let own = ignored.filter(|failure| self.task.has_its_symptom(failure));
        let failure = run.failure.or(own).map(Box::new);
        let otherwise = if is_cut_short { End::CutShort } else { End::Passed };
        Ok(failure.map_or(otherwise, |failure| End::Failed { failure, lacks_a_probe }))
    }
}
