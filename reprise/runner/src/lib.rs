//! Makes, caches and supervises builds.
//!
//! ```no_run
//! # use reprise_runner::*;
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let build = BuildCache::new(".reprise").make(&Source::new("."))?;
//! let run = Runner::new(&build).check(&Input::seed(reprise_plan::Seed(7), None))?;
//! # Ok(()) }
//! ```
#![allow(unused_variables, dead_code)]

use reprise_plan::{
    Catalog, Outcome, Plan, PlanError, Seed, Span, TraceEvent, TraceHash, TraceOptions,
};
pub use reprise_plan::{Failure, FailureKind, HandlerInfo};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A hash of a build's executable: 32 hex digits. A string in JSON.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BuildId(String);

impl BuildId {
    /// All the digits.
    pub fn as_str(&self) -> &str {
        &self.0
    }
    /// The first 12 digits, which [`BuildCache::find`] accepts too.
    pub fn short(&self) -> &str {
        &self.0[..12]
    }
}

impl std::fmt::Display for BuildId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&self.0)
    }
}

impl std::str::FromStr for BuildId {
    type Err = BuildError;
    fn from_str(text: &str) -> Result<BuildId, BuildError> {
        Ok(BuildId(text.into()))
    }
}

/// What to make a build from.
#[derive(Clone, Debug, Default)]
pub struct Source {
    /// Any directory of a cargo workspace.
    pub directory: PathBuf,
    /// The package. By default `$REPRISE_PACKAGE`, or else the one that cargo's metadata marks.
    pub package: Option<String>,
    /// Patches to apply, in order, to a copy of the workspace.
    pub patches: Vec<PathBuf>,
    /// Show cargo's progress on standard error.
    pub show_progress: bool,
    /// Trade speed for full debug information. The ID differs, and the traces do not.
    pub debuggable: bool,
}

impl Source {
    /// The working tree of the workspace that holds `directory`.
    pub fn new(directory: impl Into<PathBuf>) -> Source {
        Source { directory: directory.into(), ..Source::default() }
    }
}

/// The builds kept under a state directory. Safe to use from many threads and processes.
#[derive(Clone, Debug)]
pub struct BuildCache(PathBuf);

impl BuildCache {
    /// The cache under this state directory.
    pub fn new(state: impl AsRef<Path>) -> BuildCache {
        BuildCache(state.as_ref().into())
    }
    /// Compiles `source` and keeps the result.
    pub fn make(&self, source: &Source) -> Result<Build, BuildError> {
        todo!()
    }
    /// The build whose ID starts with `prefix`, verified against that ID.
    pub fn find(&self, prefix: &str) -> Result<Build, BuildError> {
        todo!()
    }
    /// Keeps a copy of an executable that was built elsewhere.
    pub fn import(&self, executable: &Path) -> Result<Build, BuildError> {
        todo!()
    }
}

/// A verified executable in the cache.
#[derive(Clone, Debug)]
pub struct Build(BuildId, PathBuf);

impl Build {
    /// Its ID.
    pub fn id(&self) -> &BuildId {
        &self.0
    }
    /// The executable's absolute path.
    pub fn path(&self) -> &Path {
        &self.1
    }
    /// A gdb session, to be run from the workspace's root, stopped at the start of an event.
    pub fn debugger(&self, plan_file: &Path, event: u64) -> std::process::Command {
        todo!()
    }
}

/// Why there is no build. Each message says what to do.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum BuildError {
    /// No cached build has that ID.
    #[error("no build {0}")]
    Unknown(String),
}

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
}

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// `None` for a pass.
    pub failure: Option<Failure>,
    /// `None` if the run died, hung or was trapped.
    pub outcome: Option<Outcome>,
    /// The hash of the run to its end, or to the start of the fatal handler.
    pub trace_hash: TraceHash,
    /// The number of events that the hash covers.
    pub events: u64,
    /// The simulated time at that point.
    pub simulated: Span,
    /// Whether a fresh process has repeated this result, with full tracing. Only `check` tries.
    pub replayed: bool,
    /// The CPU time of all the runs that this took.
    pub cpu: Duration,
    /// The CPU time of the slowest of them, traced ones aside.
    pub slowest: Duration,
    /// The most memory that any of their processes has held, in bytes.
    pub peak_memory: u64,
}

/// Why there is no result. A death of the system under test is a result, not an error.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum RunError {
    /// The build refused the plan or profile.
    #[error(transparent)]
    Invalid(#[from] PlanError),
    /// The build could not be started or understood.
    #[error("{0}")]
    Process(String),
    /// The trace could not be written.
    #[error("cannot write the trace: {0}")]
    Trace(std::io::Error),
}

/// One core's worth of a build: make one for each thread, and keep it. It starts processes when
/// they are needed, replaces those that die, and kills them when dropped. Ctrl-C does not reach them.
#[derive(Debug)]
pub struct Runner(Build);

impl Runner {
    /// A runner of `build`. This starts nothing yet.
    pub fn new(build: &Build) -> Runner {
        Runner(build.clone())
    }
    /// The build that it runs.
    pub fn build(&self) -> &Build {
        &self.0
    }
    /// What the build says about itself.
    pub fn catalog(&mut self) -> Result<Catalog, RunError> {
        todo!()
    }
    /// The plan for a seed, under a profile's TOML text or the reference profile.
    pub fn expand(&mut self, seed: Seed, profile: Option<&str>) -> Result<Plan, RunError> {
        todo!()
    }
    /// Runs once. Only a trapped leak can show as nondeterminism.
    pub fn run(&mut self, input: &Input<'_>) -> Result<Run, RunError> {
        todo!()
    }
    /// Runs twice and compares; reruns failures and a sample of passes; locates any mismatch.
    pub fn check(&mut self, input: &Input<'_>) -> Result<Run, RunError> {
        todo!()
    }
    /// Runs once in a fresh process, handing over each selected event, up to any fatal handler.
    pub fn trace(
        &mut self,
        input: &Input<'_>,
        options: &TraceOptions,
        each: impl FnMut(TraceEvent),
    ) -> Result<Run, RunError> {
        todo!()
    }
    /// As `trace`, but writes a trace file: one event's JSON on each line.
    pub fn write_trace(
        &mut self,
        input: &Input<'_>,
        options: &TraceOptions,
        to: impl std::io::Write,
    ) -> Result<Run, RunError> {
        todo!()
    }
}
