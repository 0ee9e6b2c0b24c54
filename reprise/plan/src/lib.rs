//! The data that a build and the driver exchange: a [`Plan`] goes in, and an [`Outcome`] and
//! perhaps a trace come out. This crate knows nothing of how a run is made.
//!
//! A *build* is a system linked with the simulator, and the *driver* is the `reprise` program that
//! runs builds. All times are true simulated time since the start of the run, unless a field says
//! otherwise.

mod catalog;
mod choices;
mod departure;
mod expected;
mod failure;
mod fault;
mod fault_kind;
mod guided;
mod outcome;
mod plan;
mod probability;
pub mod protocol;
pub mod recorder;
mod reporting;
mod salt;
pub mod script;
mod seed;
mod text;
mod trace;
mod workload;

pub use catalog::{Catalog, DeclaredBug, FaultChoice, Setting, SiteInfo};
pub use choices::{Bias, Choices, Turn};
pub use departure::Departure;
pub use expected::Expected;
pub use failure::{Failure, FailureKind, HandlerInfo};
pub use fault::{
    Action, Chance, CrashPoint, Fate, Fault, Happening, Pick, Target, Throttle, Trigger,
    is_stream_kind,
};
pub use fault_kind::{FaultKind, UnknownFaultKind};
pub use guided::{Fingerprint, GuidedRun, Lesson, News, RunPoint, SearchStep, Shares, Sighting};
pub use outcome::{FaultEffect, Outcome, TraceHash, Violation};
pub use plan::{Ending, LuckChange, Plan, PlanError, RecordedRun};
pub use probability::{FailureProbability, FailureProbabilityAt};
pub use reporting::{IgnoredSymptom, Reporting};
#[doc(hidden)]
pub use reprise_host::unportable_instructions;
pub use reprise_host::{FunctionShape, NodeId, Span, StallSite, split_site};
pub use salt::{fix_salt, salted};
pub use seed::{ParseSeedError, Seed};
pub use trace::{
    Actor, Effect, EventKind, FileState, Note, TraceEvent, TraceOptions, UnsyncedChange,
};
pub use workload::{Burst, ReadAfterWrite, Shape, Visit, Window, Workload};
