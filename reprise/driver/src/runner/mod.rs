//! Makes, caches and supervises builds.
//!
//! A [`BuildCache`] compiles a [`Source`] into a [`Build`]. A [`Runner`] runs seeds and plans on
//! that, in child processes, so that a crash, a hang or a nondeterminism is just another [`Run`].
//!
//! ```no_run
//! # use reprise_driver::runner::*;
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let build = BuildCache::new(".reprise").make(&Source::new("."))?;
//! let run = Runner::new(&build).check(&Input::seed(reprise_plan::Seed(7), None))?;
//! if let Some(failure) = run.failure {
//!     println!("{}: {}", failure.kind, failure.summary);
//! }
//! # Ok(()) }
//! ```

mod build;
mod run;

pub use build::{
    Access, Build, BuildCache, BuildError, BuildId, DEFAULT_STATE, DEFAULT_SYSTEM, Frame, Mode,
    ON_TRIAL, Process, Provenance, REGRESSIONS, RUNTIME_VARIABLE, Source, Traced, Use, copies,
    enclosing_function, forget_repository, git, implies_system, released_runtime, trace,
    use_own_sccache,
};
pub(crate) use build::{is_of_tester, with_debug_information};
pub use reprise_plan::protocol::Limits;
pub use reprise_plan::{Failure, FailureKind, HandlerInfo};
pub use run::{
    BisectStep, Input, MACHINE_MISMATCH, MISMATCH, ReplayDiffers, Run, RunError, RunHash, Runner,
    SPIN, SearchProcess, StepEnd, StepResult, Supervisor, Wait, unrepeated_in_search,
    use_the_usual_address_layout,
};
pub(crate) use run::{Code, SITE, StoryProcess};
