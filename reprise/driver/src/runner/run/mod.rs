//! Runs a build in child processes.
//!
//! - `runner` and `process` make single runs, and `crash` turns a process's end into a failure.
//! - `counted` has the work of a slow handler counted.
//! - `confirmed` makes sure that an executable does not fail only because it was rewritten, and
//!   `late_set_up` that faults did not strike too early.
//! - `check` runs a seed twice. If the two runs differ, that is a *mismatch*.
//! - `mismatch` finds the first event that differs, and `diff` shows both versions of it.
//! - `experiments` and `leaked_static` find the cause, which `diagnosis` puts into words.

mod check;
mod confirmed;
mod counted;
mod crash;
mod dead_code;
mod diagnosis;
mod diff;
mod experiments;
mod growth;
mod history;
mod late_set_up;
mod leaked_static;
mod learnt;
mod mismatch;
mod process;
mod recorded;
mod recording;
mod runner;
mod search;
mod stopped;
mod story;
mod supervisor;
mod trace_filter;
mod trace_text;
mod two_machines;
mod watching;

pub(crate) use crash::SITE;
pub use crash::SPIN;
pub(crate) use crash::backtrace;
pub use mismatch::MISMATCH;
pub use process::use_the_usual_address_layout;
pub use recorded::{ReplayDiffers, RunHash};
pub use runner::Runner;
pub use search::{SearchProcess, StepEnd, StepResult, unrepeated_in_search};
pub(crate) use story::StoryProcess;
pub use supervisor::{Supervisor, Wait};
pub use two_machines::{BisectStep, MACHINE_MISMATCH};
pub(crate) use watching::Code;

use reprise_plan::protocol::Subject;
use reprise_plan::{Failure, Outcome, Plan, PlanError, Seed, Span, TraceHash};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::time::Duration;

/// What to run.
#[derive(Clone, Copy, Debug)]
pub enum Input<'a> {
    /// A seed, which the build expands.
    Seed {
        /// The seed.
        seed: Seed,
        /// A profile's TOML text. By default, the reference profile.
        profile: Option<&'a str>,
    },
    /// A plan.
    Plan(&'a Plan),
}

impl<'a> Input<'a> {
    /// A seed under a profile's TOML text, or under the reference profile.
    pub fn seed(seed: Seed, profile: Option<&'a str>) -> Input<'a> {
        Input::Seed { seed, profile }
    }

    fn subject(&self) -> Subject<'a> {
        match *self {
            Input::Seed { seed, profile } => Subject::Seed(seed, profile.map(Cow::Borrowed)),
            Input::Plan(plan) => Subject::Plan(Box::new(plan.for_build())),
        }
    }
}

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// `None` for a pass.
    pub failure: Option<Failure>,
    /// `None` if the run crashed, hung or was nondeterministic. An ignored mismatch has that of one of
    /// its runs, if that met ignored violations too.
    pub outcome: Option<Outcome>,
    /// If its process died, the places in the catalog of the probes that it had reached, if those are known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub probes_at_death: Option<Vec<usize>>,
    /// The hash of the run to its end, or to the start of the fatal handler.
    pub trace_hash: TraceHash,
    /// The number of events that the hash covers.
    pub events: u64,
    /// The simulated time at that point.
    pub simulated: Span,
    /// Whether a fresh process has repeated this result, with full tracing. Only
    /// [`Runner::check`] tries.
    pub replayed: bool,
    /// The CPU time of all the runs that this took.
    pub cpu: Duration,
    /// The CPU time of the slowest of them, traced ones aside.
    pub slowest: Duration,
    /// The most resident memory, in bytes, that any process which finished them has held.
    pub peak_memory: u64,
}

/// Why there is no result. A crash of the system under test is a result, not an error.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum RunError {
    /// The build refused the plan or profile.
    #[error(transparent)]
    Invalid(#[from] PlanError),
    /// The build could not be started or understood.
    #[error("{0}")]
    Process(String),
    /// The build's [`Supervisor`] ended the run, for this reason.
    #[error("{0}")]
    Ended(String),
    /// A run that another machine made for this one ended otherwise here.
    #[error(
        "a run on one of the farm's cores differs from the same run here, so either the build is not \
         deterministic or a worker is faulty; try it without --farm"
    )]
    DiffersElsewhere,
    /// The trace could not be written.
    #[error("cannot write the trace: {0}")]
    Trace(std::io::Error),
}
