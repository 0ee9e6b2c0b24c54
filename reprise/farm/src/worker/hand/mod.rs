//! The process that does a core's leases, for as long as they are of one build.
//!
//! It reads a [`Brief`] and then [`Order`]s from its standard input, and writes unnumbered pieces
//! to its standard output, each a line of JSON.

mod handle;
mod process;
mod seeds;
mod tasks;

pub use handle::{Hand, Reports};
pub use process::assist_if_asked;

use crate::api::Assignment;
use reprise_driver::runner::BuildId;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::Duration;

/// A hand's only argument.
const ARGUMENT: &str = "--do-leases";
/// The longest piece, which must fit in a request with room to spare.
const PIECE_BYTES_MAX: usize = crate::api::REQUEST_BYTES_MAX - (1 << 20);

/// What a hand is for.
#[derive(Serialize, Deserialize)]
pub struct Brief {
    pub build_id: BuildId,
    /// That build, verified.
    pub executable: PathBuf,
    pub run_limit: Duration,
}

#[derive(Serialize, Deserialize)]
enum Order {
    /// Do this lease. The last one has ended.
    Do(Box<Assignment>),
    /// Start no further seed of it.
    WindUp,
}
