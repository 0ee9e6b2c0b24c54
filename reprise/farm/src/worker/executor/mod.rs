//! The process that does a core's leases, for as long as they are of one build.
//!
//! It reads a [`ExecutorSpec`] and then [`Instruction`]s from its standard input, and writes
//! pieces of results to its standard output, each a line of JSON.

mod corpus;
mod cover;
mod gate;
mod handle;
mod judge;
mod lending;
mod process;
mod sample;
mod seeds;
mod tasks;

pub use gate::{GateCase, Gatekeeper};
pub use handle::{Executor, PieceStream};
pub use process::run_helper_if_asked;

use crate::api::{Address, Assignment, Dossier, Key};
use reprise_driver::runner::BuildId;
use reprise_plan::Seed;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::Duration;

/// An executor's only argument.
const ARGUMENT: &str = "--do-leases";
/// The longest piece, which must fit in a request with room to spare.
const PIECE_BYTES_MAX: usize = crate::api::REQUEST_BYTES_MAX - (1 << 20);

/// The build that an executor is to run.
#[derive(Serialize, Deserialize)]
pub struct ExecutorSpec {
    pub build_id: BuildId,
    /// That build, verified.
    pub executable: PathBuf,
    pub run_limit: Duration,
}

/// What a lease may need besides the executor's build.
#[derive(Serialize, Deserialize)]
pub(super) struct Equipment {
    pub farm: Address,
    /// As in a [`LentRun`](crate::api::LentRun).
    pub worker: i64,
    /// The key of a loan that has been opened for it.
    pub loan: Option<Key>,
    /// The executable of its task's other build, verified.
    pub other_executable: Option<PathBuf>,
    /// The worker's copy of its corpus, which grows.
    pub corpus: Option<PathBuf>,
    /// If its task is a step of a gate.
    pub dossier: Option<Box<Dossier>>,
}

#[derive(Serialize, Deserialize)]
enum Instruction {
    /// Do this lease. The last one has ended.
    Do(Box<Assignment>, Equipment),
    /// Start no further seed of it.
    Drain,
    /// Write the plan of this seed under this profile, or `null`. It has no lease meanwhile.
    Expand(Seed, Option<String>),
}
