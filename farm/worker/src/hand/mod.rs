//! The process that does one lease.
//!
//! It reads a [`Handover`] from its standard input, and writes unnumbered pieces to its standard
//! output, each a line of JSON. When its input is closed, it winds up.

mod handle;
mod process;
mod seeds;
mod tasks;

pub use handle::{Hand, Reports};
pub use process::assist_if_asked;

use reprise_farm_api::Assignment;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::Duration;

/// A hand's only argument.
const ARGUMENT: &str = "--do-one-lease";
/// The longest piece, which must fit in a request with room to spare.
const PIECE_BYTES_MAX: usize = reprise_farm_api::REQUEST_BYTES_MAX - (1 << 20);

/// All that a hand is told.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    pub assignment: Assignment,
    /// The assignment's build, verified.
    pub executable: PathBuf,
    pub run_limit: Duration,
}
