//! A recheck runs an earlier build's finding on this build, to learn whether its bug is still
//! there.
//!
//! Two bugs can have one symptom, so the symptom alone cannot answer that. The bug counts as
//! present if the finding's shrunk plan, or enough of its variations, fail in the same way. The
//! finding's other failing seeds are run again too: any that still fail after a fix show a second
//! bug.

use crate::numbers::{counted, grouped};
use crate::{Finding, Label, Profile};
use reprise_driver::runner::{Input, Run, RunError, Runner};
use reprise_driver::triage::{FailureType, FindingId, SAMPLE_MAX};
use reprise_plan::{Failure, FailureKind, Plan, Reporting, Seed};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The CPU time for running a finding's failures again while its bug is still there.
const RERUN_CPU_WHILE_KNOWN: Duration = Duration::from_secs(1);
/// The same once the bug is gone. That happens once, and may reveal a bug that this one was hiding.
const RERUN_CPU_AFTER_A_FIX: Duration = Duration::from_secs(8);

/// Another build's finding, with all that a recheck needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecheckTask {
    /// The finding.
    pub finding: Finding,
    /// Its campaign's profile.
    pub profile: Option<Profile>,
    /// Its failures, in the order in which to run them. A reference seed needs no plan.
    pub failures: Vec<(Seed, Option<Plan>)>,
}

/// What came of a [`RecheckTask`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recheck {
    /// The finding.
    pub id: FindingId,
    /// Whether its bug is still there.
    pub presence: Presence,
    /// How many of its failures were run again.
    pub rerun: u64,
    /// How many of those passed.
    pub passed: u64,
    /// The others, by the symptom that they have now.
    pub remaining: Vec<Remaining>,
    /// Why a farm's workers could not make it, if they could not.
    #[serde(default)]
    pub error: Option<String>,
}

/// Whether a build has a finding's bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Presence {
    /// It has.
    Present,
    /// The runs that showed the bug now pass.
    Absent,
    /// The build refuses those runs, another failure cuts them short, or they disagree.
    Unknown,
}

/// An earlier finding's failures that still fail, all with one symptom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remaining {
    /// How many there are.
    pub count: u64,
    /// The first of them.
    pub seed: Seed,
    /// How that fails.
    pub failure: Failure,
    /// Its plan, if it is to be listed as a finding even when no seed of the campaign fails alike.
    pub plan: Option<Plan>,
}

impl Recheck {
    /// The most that one campaign makes, so that a long history cannot crowd out a short hunt.
    pub const MAX: usize = 64;
    /// The most symptoms in [`Recheck::remaining`].
    pub const SYMPTOMS_MAX: usize = 8;

    /// A recheck that could not be made.
    pub fn given_up(id: FindingId, why: &str) -> Recheck {
        let (presence, error) = (Presence::Unknown, Some(why.into()));
        Recheck { id, presence, rerun: 0, passed: 0, remaining: Vec::new(), error }
    }

    /// The finding's label according to this recheck alone.
    pub fn label(&self) -> Option<Label> {
        match self.presence {
            Presence::Present => Some(Label::Known),
            Presence::Absent => Some(Label::Gone),
            Presence::Unknown => None,
        }
    }

    /// What became of the failures that were run again, such as "1,470 are fixed, and 45 remain as
    /// F-3a9c21". `listed` are the findings of the campaign that made the recheck.
    pub fn describe<'a>(&self, listed: impl Iterator<Item = &'a Finding> + Clone) -> String {
        let is_fixed = self.presence == Presence::Absent;
        let mut parts = vec![match (is_fixed, self.passed) {
            (true, 1) => "1 is fixed".into(),
            (true, passed) => format!("{} are fixed", grouped(passed)),
            (false, 1) => "1 passes".into(),
            (false, passed) => format!("{} pass", grouped(passed)),
        }];
        for Remaining { count, failure, .. } in &self.remaining {
            let failure_type = FailureType::of(failure);
            let name = match listed.clone().find(|finding| finding.failure_type == failure_type) {
                Some(Finding { id, label: Label::New, .. }) => format!("the new finding {id}"),
                Some(finding) => finding.id.to_string(),
                None => failure_type.to_string(),
            };
            let verb = if *count == 1 { "remains" } else { "remain" };
            parts.push(format!("{} {verb} as {name}", grouped(*count)));
        }
        if let [_, .., last] = &mut parts[..] {
            last.insert_str(0, "and ");
        }
        format!("of {} run again, {}", counted(self.rerun, "failure"), parts.join(", "))
    }
}

impl RecheckTask {
    /// The most failures that are offered to a recheck.
    pub const FAILURES_MAX: usize = 2_000;

    /// The task for a finding with these failures. `guided_plan` gives the plan of a failure that
    /// is not a reference seed.
    pub fn new<E>(
        finding: Finding,
        profile: Option<Profile>,
        seeds: Vec<Seed>,
        mut guided_plan: impl FnMut(Seed) -> Result<Option<Plan>, E>,
    ) -> Result<RecheckTask, E> {
        let rest = seeds.into_iter().filter(|seed| !finding.sample.contains(seed));
        let mut failures = Vec::new();
        for seed in finding.sample.iter().copied().chain(rest).take(RecheckTask::FAILURES_MAX) {
            // Plans are large, so only those of the sample are carried.
            let plan = guided_plan(seed)?;
            if plan.is_none() || failures.len() < SAMPLE_MAX {
                failures.push((seed, plan));
            }
        }
        Ok(RecheckTask { finding, profile, failures })
    }

    /// Makes the runs, for a campaign with `profile`. `charge` is told each run's CPU time, and
    /// says whether to go on.
    pub fn run(
        &self,
        runner: &mut Runner,
        profile: &Option<Profile>,
        charge: impl FnMut(Duration) -> bool,
    ) -> Result<Recheck, RunError> {
        let mut runs = Runs { task: self, runner, charge, cpu: Duration::ZERO, stopped: false };
        let (id, presence) = (self.finding.id.clone(), runs.look_for_the_bug()?);
        let mut recheck =
            Recheck { id, presence, rerun: 0, passed: 0, remaining: Vec::new(), error: None };
        runs.rerun_failures(&mut recheck)?;

        let is_own = |it: &Remaining| FailureType::of(&it.failure) == self.finding.failure_type;
        let alike = recheck.remaining.iter().find(|it| is_own(it)).map_or(0, |it| it.count);
        // Where the variations cannot tell, as for a hang, the failures themselves decide.
        if presence != Presence::Present && !self.finding.variations.is_decisive() {
            if 2 * alike > recheck.rerun {
                recheck.presence = Presence::Present;
            } else if 3 * alike > recheck.passed {
                recheck.presence = Presence::Unknown;
            }
        }
        // While the bug is there, its finding stands for its own symptom and for what only its own
        // profile shows. Otherwise no finding would lead to these failures.
        let is_same_profile = Profile::text(profile) == Profile::text(&self.profile);
        for remaining in &mut recheck.remaining {
            if recheck.presence == Presence::Present && (is_own(remaining) || !is_same_profile) {
                remaining.plan = None;
            }
        }
        Ok(recheck)
    }
}

struct Runs<'a, Charge> {
    task: &'a RecheckTask,
    runner: &'a mut Runner,
    charge: Charge,
    cpu: Duration,
    stopped: bool,
}

/// How one run ended.
enum End {
    Passed,
    Failed(Box<Failure>),
    /// The plan names something that this build no longer has.
    Refused,
}

impl<Charge: FnMut(Duration) -> bool> Runs<'_, Charge> {
    fn look_for_the_bug(&mut self) -> Result<Presence, RunError> {
        let Finding { failure_type, plan, failure, variations, .. } = &self.task.finding;
        let is_alike =
            |end: &End| matches!(end, End::Failed(it) if FailureType::of(it) == *failure_type);
        let run = self.runner.check_again(plan, Some(failure));
        let own = self.account(run)?;
        if is_alike(&own) {
            return Ok(Presence::Present);
        }
        let catalog = self.runner.catalog()?;
        let (mut alike, mut passed, mut tried) = (0, usize::from(self.is_clean(plan, own)?), 1);
        for plan in variations.plans(&catalog) {
            if self.stopped {
                return Ok(Presence::Unknown);
            }
            let end = self.run(&plan)?;
            tried += 1;
            alike += usize::from(is_alike(&end));
            passed += usize::from(self.is_clean(&plan, end)?);
            if alike >= variations.failures_needed() {
                return Ok(Presence::Present);
            }
        }
        Ok(if 2 * passed > tried { Presence::Absent } else { Presence::Unknown })
    }

    /// Whether a run that ended so speaks for a fix. It does not if it passed only because its plan
    /// leaves out another failure, which may have kept it from reaching the bug.
    fn is_clean(&mut self, plan: &Plan, mut end: End) -> Result<bool, RunError> {
        if matches!(end, End::Passed) && plan.report != Reporting::default() {
            end = self.run(&Plan { report: Reporting::default(), ..plan.clone() })?;
        }
        Ok(matches!(end, End::Passed))
    }

    fn rerun_failures(&mut self, recheck: &mut Recheck) -> Result<(), RunError> {
        let RecheckTask { profile, failures, .. } = self.task;
        let limit = self.cpu
            + match recheck.presence {
                Presence::Absent => RERUN_CPU_AFTER_A_FIX,
                Presence::Present | Presence::Unknown => RERUN_CPU_WHILE_KNOWN,
            };
        for &(seed, ref plan) in failures {
            if self.stopped || self.cpu >= limit {
                break;
            }
            let expand = || self.runner.expand(seed, Profile::text(profile));
            let plan = match plan.clone().map_or_else(expand, Ok) {
                Err(RunError::Invalid(_)) => break,
                plan => plan?,
            };
            match self.run(&plan)? {
                End::Refused => continue,
                End::Passed => recheck.passed += 1,
                End::Failed(failure) => {
                    let (failure_type, remaining) =
                        (FailureType::of(&failure), &mut recheck.remaining);
                    let is_full = remaining.len() >= Recheck::SYMPTOMS_MAX;
                    match remaining
                        .iter_mut()
                        .find(|it| FailureType::of(&it.failure) == failure_type)
                    {
                        Some(alike) => alike.count += 1,
                        None if is_full => {}
                        None => {
                            let (failure, plan) = (*failure, Some(plan));
                            remaining.push(Remaining { count: 1, seed, failure, plan });
                        }
                    }
                }
            }
            recheck.rerun += 1;
        }
        Ok(())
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
        // A finding that its own campaign ignored is still failing if its plans note it.
        let ignored = run.outcome.and_then(|outcome| outcome.ignored).map(Failure::from);
        let own =
            ignored.filter(|failure| FailureType::of(failure) == self.task.finding.failure_type);
        Ok(run.failure.or(own).map_or(End::Passed, |failure| End::Failed(Box::new(failure))))
    }
}
