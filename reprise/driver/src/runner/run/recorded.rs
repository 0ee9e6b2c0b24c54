//! Writing a run's trace hash into its plan, and comparing a later replay with that.
//!
//! The two runs of a check share a machine, so they cannot show that a run depends on the
//! processor. A hash that travels with the plan can.

use super::crash::MEMORY;
use super::{Run, Runner};
use crate::runner::BuildId;
use reprise_plan::{FailureKind, Plan, RecordedRun, TraceHash};
use serde::{Deserialize, Serialize};

/// A plan ran differently than it did when it was recorded, although the build is the same.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "this replay differs from the recorded run of the same plan on the same build\n  \
     recorded: trace hash {} after {} events\n  \
     here:     trace hash {trace_hash} after {events} events\n\
     The run depends on something outside its plan, such as the processor's features. To find \
     the first event that differs, run `reprise replay --trace FILE` on both machines and compare \
     the files. To accept this machine's run, save the plan with `reprise plan` and \
     delete its `recorded` field",
    recorded.trace_hash,
    recorded.events
)]
pub struct ReplayDiffers {
    /// What the plan says.
    pub recorded: RecordedRun,
    /// The hash of the replay.
    pub trace_hash: TraceHash,
    /// The number of events in the replay.
    pub events: u64,
}

/// A run's trace hash, and the number of events that it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunHash(TraceHash, u64);

impl Run {
    /// What every replay of this run must give. There is no such thing for a nondeterministic run,
    /// nor for one that ran out of memory, since tracing uses memory too.
    pub fn hash(&self) -> Option<RunHash> {
        let ran_out = self.failure.as_ref().is_some_and(|failure| failure.property == MEMORY);
        (!ran_out && !is_nondeterministic(self)).then_some(RunHash(self.trace_hash, self.events))
    }
}

impl RunHash {
    /// Notes in `plan` that its run on `build` had this hash.
    pub fn record_in(self, plan: &mut Plan, build: &BuildId) {
        let (RunHash(trace_hash, events), build_id) = (self, build.to_string());
        plan.recorded =
            Some(RecordedRun { build_id, plan_hash: plan_hash(plan), trace_hash, events });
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
        let applies = |recorded: &&RecordedRun| {
            recorded.build_id == self.build.id().as_str() && recorded.plan_hash == plan_hash(plan)
        };
        match plan.recorded.as_ref().filter(applies) {
            // A run that is itself reported as nondeterministic has more to say than two hashes.
            Some(_) if is_nondeterministic(run) => Ok(None),
            Some(recorded) if recorded.trace_hash != run.trace_hash => Err(ReplayDiffers {
                recorded: recorded.clone(),
                trace_hash: run.trace_hash,
                events: run.events,
            }),
            recorded => Ok(recorded.map(|recorded| recorded.trace_hash)),
        }
    }
}

fn is_nondeterministic(run: &Run) -> bool {
    run.failure.as_ref().is_some_and(|failure| failure.kind == FailureKind::Nondeterminism)
}

fn plan_hash(plan: &Plan) -> String {
    let plan = Plan { note: String::new(), ..plan.for_build().into_owned() };
    blake3::hash(plan.to_json().as_bytes()).to_hex()[..16].into()
}
