//! Guided seeds. The build makes the expedition; this follows it, and confirms what it says.

use super::process::misunderstood;
use super::runner::FRESH;
use super::{Input, Run, RunError, Runner, death};
use reprise_plan::protocol::{Reply, Request};
use reprise_plan::{Failure, FailureKind, Logbook, Plan, Seed};
use std::borrow::Cow;
use std::time::Duration;

/// The stat that counts an expedition's runs.
pub const GUIDED_RUNS: &str = "guided_runs";

/// An expedition that is under way. Dropping it calls it off.
#[derive(Debug)]
pub struct Expedition<'a> {
    runner: &'a mut Runner,
    seed: Seed,
    profile: Option<&'a str>,
    logbook: Logbook,
    /// The JSON of the latest plan.
    latest: Vec<u8>,
    /// How the build's process died in that plan, if it did.
    death: Option<Failure>,
    cpu: Duration,
    peak_memory: u64,
}

/// How an expedition ended.
#[derive(Debug)]
pub(super) struct Ending {
    seed: Seed,
    profile: Option<String>,
    plan: Plan,
}

impl Runner {
    /// Begins a guided seed's expedition, in a process of its own.
    pub fn explore<'a>(&'a mut self, seed: Seed, profile: Option<&'a str>) -> Expedition<'a> {
        self.processes[FRESH] = None;
        let (logbook, latest, death, cpu, peak_memory) = Default::default();
        Expedition { runner: self, seed, profile, logbook, latest, death, cpu, peak_memory }
    }

    /// The last plan of a guided seed's expedition, which is the failing one if there is any.
    pub fn last_plan_of(&mut self, seed: Seed, profile: Option<&str>) -> Result<Plan, RunError> {
        let is_it = |it: &Ending| (it.seed, it.profile.as_deref()) == (seed, profile);
        if !self.ending.as_ref().is_some_and(is_it) {
            self.explore(seed, profile).finish()?;
        }
        Ok(self.ending.as_ref().expect("an expedition has ended").plan.clone())
    }
}

impl Expedition<'_> {
    /// Makes a few more runs, and says whether there are more to make.
    pub fn advance(&mut self) -> Result<bool, RunError> {
        if self.logbook.ended {
            return Ok(false);
        }
        let (runner, after_runs) = (&mut *self.runner, self.logbook.runs);
        let (seed, profile) = (self.seed, self.profile.map(Cow::Borrowed));
        let request = Request::Explore { seed, profile, after_runs, limits: runner.limits };
        let answer = runner.ask(FRESH, &request, &mut |line| {
            line.clone_into(&mut self.latest);
            Ok(())
        })?;
        let process = runner.processes[FRESH].as_mut().expect("it was just asked");
        self.death = match answer {
            Ok(Reply::Explored { logbook, cpu_micros }) if logbook.runs > after_runs => {
                self.cpu += process.charge(cpu_micros);
                if logbook.ended {
                    self.peak_memory = process.peak_memory();
                }
                self.logbook = logbook;
                None
            }
            Ok(Reply::Died(death)) => {
                self.cpu += process.charge(death.cpu_micros);
                Some(death::explained(&death, &process.recording, &runner.build.symbols))
            }
            Err(failure) => Some(*failure),
            Ok(_) => return Err(misunderstood("it did not carry its expedition on")),
        };
        self.logbook.ended |= self.death.is_some();
        Ok(!self.logbook.ended)
    }

    /// How many runs it has made.
    pub fn runs(&self) -> u64 {
        self.logbook.runs
    }

    /// What they have cost since this was last asked.
    pub fn take_cpu(&mut self) -> Duration {
        std::mem::take(&mut self.cpu)
    }

    /// Goes on to the end, and checks the last plan in other processes, as a blind seed's would be.
    /// The result has all the cost not yet taken. The outcome of a pass is the sum of its runs.
    pub fn finish(mut self) -> Result<Run, RunError> {
        while self.advance()? {}
        self.runner.processes[FRESH] = None;
        if let Some(death) = self.death.as_ref().filter(|_| self.latest.is_empty()) {
            let why = format!("the build cannot prepare a run. {}", death.summary);
            return Err(RunError::Process(why));
        }
        let plan: Plan = serde_json::from_slice(&self.latest).map_err(misunderstood)?;
        let (plan, mut run) = self.check(plan)?;

        let expected = self.death.take().or(self.logbook.sum.violation.take().map(Failure::from));
        let is_a_leak = |it: &Failure| it.kind == FailureKind::Nondeterminism;
        let agrees = match (&expected, &run.failure) {
            (Some(_), Some(_)) => true,
            (None, Some(failure)) => is_a_leak(failure),
            (Some(_), None) => false,
            (None, None) => run.trace_hash == self.logbook.latest,
        };
        if !agrees {
            (run.failure, run.outcome, run.replayed) = (Some(self.mismatch(expected)), None, false);
        } else if run.failure.is_none() {
            run.trace_hash = self.logbook.sum.trace_hash;
            run.outcome = Some(self.logbook.sum.clone());
        }
        if let Some(outcome) = &mut run.outcome {
            outcome.stats.insert(GUIDED_RUNS.into(), self.logbook.runs);
        }
        (run.cpu, run.peak_memory) = (self.cpu, run.peak_memory.max(self.peak_memory));
        let (seed, profile) = (self.seed, self.profile.map(String::from));
        self.runner.ending = Some(Ending { seed, profile, plan });
        Ok(run)
    }

    /// A plan that killed its process may have a shortened calm, in which variations of it could
    /// not recover. It gets the whole calm back, if it still fails then.
    fn check(&mut self, plan: Plan) -> Result<(Plan, Run), RunError> {
        if self.death.is_some() {
            let calm_for = self.runner.expand(self.seed, self.profile)?.calm_for;
            let whole = self.check_as_it_is(Plan { calm_for, ..plan.clone() })?;
            if whole.1.failure.is_some() {
                return Ok(whole);
            }
        }
        self.check_as_it_is(plan)
    }

    fn check_as_it_is(&mut self, plan: Plan) -> Result<(Plan, Run), RunError> {
        let run = self.runner.check(&Input::Plan(&plan))?;
        self.cpu += run.cpu;
        Ok((plan, run))
    }

    fn mismatch(&self, within: Option<Failure>) -> Failure {
        let symptom = "a run went differently within an expedition than by itself".into();
        let summary = format!(
            "Run {} of the expedition did not repeat in other processes, so something outlives a \
             run. A hunt without --guided compares every run, and can say where.",
            self.logbook.runs
        );
        let mut failure =
            death::failure(FailureKind::Nondeterminism, "mismatch", symptom, summary, None);
        failure.evidence.extend(within.map(|it| format!("Within the expedition: {}", it.summary)));
        failure
    }
}

impl Drop for Expedition<'_> {
    fn drop(&mut self) {
        self.runner.processes[FRESH] = None;
    }
}
