//! Writing a run's trace hash and verdict into its plan, and comparing a later replay with that.
//!
//! The two runs of a check share a machine, so they cannot show that a run depends on the
//! processor. A hash that travels with the plan can.

use super::crash::{SPIN, ran_out_of_memory};
use super::{Input, Run, Runner};
use crate::runner::BuildId;
use reprise_plan::{Ending, FailureKind, Plan, RecordedRun, TraceHash, Violation};
use serde::{Deserialize, Serialize};

/// A plan ran differently than it did when it was recorded, although the build is the same.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "this replay differs from the recorded run of the same plan on the same build\n  \
     recorded: trace hash {} after {} events{}\n  \
     here:     trace hash {trace_hash} after {events} events, and {verdict}\n\
     The run depends on something outside its plan, such as the processor's features. To find \
     the first event that differs, run `reprise replay --trace FILE` on both machines and compare \
     the files. To accept this machine's run, save the plan with `reprise plan` and \
     delete its `recorded` field",
    recorded.trace_hash,
    recorded.events,
    recorded.ending.map_or("", in_words)
)]
pub struct ReplayDiffers {
    /// What the plan says.
    pub recorded: RecordedRun,
    /// The hash of the replay.
    pub trace_hash: TraceHash,
    /// The number of events in the replay.
    pub events: u64,
    /// How the replay ended, in words.
    pub verdict: String,
}

fn in_words(ending: Ending) -> &'static str {
    match ending {
        Ending::Passed => ", and it passed",
        Ending::Spin | Ending::ProgramHang => ", and it hung",
        Ending::Failed(_) => ", and it failed",
    }
}

/// A run's trace hash, the number of events that it covers, and how the run ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunHash(TraceHash, u64, #[serde(default)] Option<Ending>);

impl Run {
    /// What every replay of this run must give. There is no such thing for a nondeterministic run,
    /// nor for one that ran out of memory, since tracing uses memory too.
    pub fn hash(&self) -> Option<RunHash> {
        let ran_out = self.failure.as_ref().is_some_and(ran_out_of_memory);
        let hash = RunHash(self.trace_hash, self.events, Some(self.ending()));
        (!ran_out && !is_nondeterministic(self)).then_some(hash)
    }

    fn ending(&self) -> Ending {
        let Some(failure) = &self.failure else { return Ending::Passed };
        match (failure.kind, &*failure.property) {
            (FailureKind::Hang, SPIN) => Ending::Spin,
            (FailureKind::Hang, Violation::PROGRAM_HANG) => Ending::ProgramHang,
            (_, property) => {
                // The driver words the symptom of a crash, and a later one may do that differently.
                let symptom = if self.outcome.is_some() { &*failure.symptom } else { "" };
                let text = format!("{property}\n{symptom}");
                Ending::Failed(TraceHash(xxhash_rust::xxh3::xxh3_64(text.as_bytes())))
            }
        }
    }
}

impl RunHash {
    /// Notes in `plan` that its run on `build` had this hash.
    pub fn record_in(self, plan: &mut Plan, build: &BuildId) {
        let (RunHash(trace_hash, events, ending), build_id) = (self, build.to_string());
        plan.recorded =
            Some(RecordedRun { build_id, plan_hash: plan_hash(plan), trace_hash, events, ending });
    }
}

impl Runner {
    /// Notes in `plan` how its `run` on this build went, for every later replay to compare with.
    pub fn record(&self, plan: &mut Plan, run: &Run) {
        plan.recorded = None;
        if let Some(hash) = run.hash() {
            hash.record_in(plan, self.build.id());
        }
    }

    /// Compares a `run` of `plan` with the recorded one, and returns the hash that they share.
    /// Returns `None` if there is nothing to compare with, as on another build or after an edit.
    pub fn compare_with_recorded(
        &self,
        plan: &Plan,
        run: &Run,
    ) -> Result<Option<TraceHash>, ReplayDiffers> {
        // A run that is itself reported as nondeterministic has more to say than two hashes.
        let Some(recorded) = self.record_of(plan).filter(|_| !is_nondeterministic(run)) else {
            return Ok(None);
        };
        if recorded.trace_hash == run.trace_hash
            && recorded.ending.is_none_or(|ending| ending == run.ending())
        {
            return Ok(Some(run.trace_hash));
        }
        let verdict = run.failure.as_ref().map_or("it passed".into(), |failure| {
            format!("it failed with `{}: {}`", failure.property, failure.symptom)
        });
        let (trace_hash, events) = (run.trace_hash, run.events);
        Err(ReplayDiffers { recorded: recorded.clone(), trace_hash, events, verdict })
    }

    /// Whether a run has ended as its plan says that it does on this build.
    pub(super) fn ends_as_recorded(&self, input: &Input<'_>, run: &Run) -> bool {
        let Input::Plan(plan) = input else { return false };
        self.record_of(plan).is_some_and(|it| it.ending == Some(run.ending()))
    }

    fn record_of<'a>(&self, plan: &'a Plan) -> Option<&'a RecordedRun> {
        plan.recorded.as_ref().filter(|recorded| {
            recorded.build_id == self.build.id().as_str() && recorded.plan_hash == plan_hash(plan)
        })
    }
}

fn is_nondeterministic(run: &Run) -> bool {
    run.failure.as_ref().is_some_and(|failure| failure.kind == FailureKind::Nondeterminism)
}

fn plan_hash(plan: &Plan) -> String {
    let plan = Plan { note: String::new(), ..plan.for_build().into_owned() };
    blake3::hash(plan.to_json().as_bytes()).to_hex()[..16].into()
}
