//! Steps of a guided search, which the build makes in a process that remembers earlier steps.

use super::process::{Process, misunderstood};
use super::runner::FRESH;
use super::{RunError, Runner, crash};
use reprise_plan::protocol::{Reply, Request};
use reprise_plan::{Failure, FailureKind, GuidedRun, News, SearchStep, Seed, Shares};
use std::borrow::Cow;
use std::time::Duration;

/// A search process that has grown by this much since its first check is replaced, and learns
/// again from the corpus. What the system itself needs for a run is there by the first check.
const GROWTH_BYTES_MAX: u64 = 400 << 20;
const STEPS_PER_MEMORY_CHECK: u64 = 256;

/// The process in which a guided search runs. Dropping it ends the process.
#[derive(Debug)]
pub struct SearchProcess {
    process: Process,
    seed: Seed,
    profile: Option<String>,
    /// Sent with the first step.
    shares: Shares,
    steps: u64,
    first_peak_memory: Option<u64>,
    /// The JSON of the plan of a step that has not come to its end.
    plan: Vec<u8>,
}

/// What came of one step.
#[derive(Debug)]
pub struct StepResult {
    /// The JSON of the plan that ran. It is empty if none began.
    pub plan: Vec<u8>,
    /// The specialist that made that plan, if the build named one.
    pub specialist: Option<String>,
    /// How the run ended.
    pub end: StepEnd,
    /// The step's CPU time.
    pub cpu: Duration,
}

/// How a step ended.
#[derive(Debug)]
pub enum StepEnd {
    /// The run reached its end or a violation.
    Finished(Box<GuidedRun>),
    /// The run ended the process, which said why.
    Died(Box<Failure>),
    /// The process ended without a message. It may have been killed from outside.
    Vanished,
}

impl Runner {
    /// Starts a process for a guided search under a profile's text, or the reference profile.
    pub fn start_search(
        &self,
        seed: Seed,
        profile: Option<&str>,
        shares: Shares,
    ) -> Result<SearchProcess, RunError> {
        // Its own slot gives it an environment unlike that of any second run.
        let process = self.start(FRESH + 1)?;
        Ok(SearchProcess {
            process,
            seed,
            profile: profile.map(String::from),
            shares,
            steps: 0,
            first_peak_memory: None,
            plan: Vec::new(),
        })
    }

    /// Makes one short run. A step that the build refuses is a [`RunError::Invalid`].
    pub fn search_step(
        &self,
        search: &mut SearchProcess,
        step: SearchStep,
        news: News,
    ) -> Result<StepResult, RunError> {
        let SearchProcess { process, seed, profile, shares, steps, first_peak_memory, plan } =
            search;
        let (profile, shares) = (profile.as_deref().map(Cow::Borrowed), std::mem::take(shares));
        let is_of_precedent = matches!(step, SearchStep::Adopt(_) | SearchStep::Vary(_));
        let request =
            Request::Search { seed: *seed, profile, shares, news, step, limits: self.limits };
        plan.clear();
        let mut specialist = None;
        let reply = process.ask(&request, &mut |line| {
            match line {
                [b'"', ..] => specialist = serde_json::from_slice(line).ok(),
                _ => line.clone_into(plan),
            }
            Ok(())
        })?;
        let (end, cpu_micros) = match reply {
            Some(Reply::Searched { run, cpu_micros }) => (StepEnd::Finished(run), Some(cpu_micros)),
            Some(Reply::Died(crash)) => {
                let failure = crash::explained(&crash, &process.recording, &self.build);
                (StepEnd::Died(Box::new(failure)), Some(crash.cpu_micros))
            }
            None => (StepEnd::Vanished, None),
            // The error is about the request as a whole, and not about a field of a plan. A build
            // that knows no precedents is searched without them.
            Some(Reply::Refused(error)) if error.field == "." && !is_of_precedent => {
                let why = "this build was made by another version of reprise; rebuild it";
                return Err(RunError::Process(why.into()));
            }
            Some(Reply::Refused(error)) => return Err(error.into()),
            Some(_) => return Err(misunderstood("it did not answer with a guided run")),
        };
        *steps += 1;
        if steps.is_multiple_of(STEPS_PER_MEMORY_CHECK) {
            let peak = process.peak_memory();
            process.retired |= peak > *first_peak_memory.get_or_insert(peak) + GROWTH_BYTES_MAX;
        }
        let cpu = cpu_micros.map_or(Duration::ZERO, |micros| process.charge(micros));
        Ok(StepResult { plan: std::mem::take(plan), specialist, end, cpu })
    }
}

impl SearchProcess {
    /// The JSON of the plan that it had begun when a step gave an error. It is empty if there was none.
    pub fn unfinished_plan(&self) -> &[u8] {
        &self.plan
    }

    /// Whether it has ended or grown too large, and must be replaced.
    pub fn is_retired(&self) -> bool {
        self.process.retired
    }
}

/// The failure of a short run that other processes did not repeat. `seen` is how it had failed in
/// the search's process, if it had.
pub fn unrepeated_in_search(seen: Option<&Failure>) -> Failure {
    let symptom = "a run went differently within the guided search than by itself".into();
    let summary = "A short run did not repeat in other processes, so some state outlives a run. \
                   A hunt with --blind compares every run, and may be able to say where."
        .into();
    let mut failure =
        crash::failure(FailureKind::Nondeterminism, "mismatch", symptom, summary, None);
    failure.evidence.extend(seen.map(|it| format!("Within the search: {}", it.summary)));
    failure
}
