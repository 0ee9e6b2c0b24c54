//! Simulations as ordinary tests, for `cargo test` and nextest.
//!
//! ```no_run
//! use reprise_driver::test::{Simulation, Story};
//!
//! // Random faults.
//! Simulation::new().check_seeds(0..200);
//!
//! // Scripted faults.
//! let story = Story::new().wait("2s").partition(0).wait("3s").crash(1).wait("1s").heal();
//! Simulation::new().check_story(&story, 0..20);
//!
//! // The plans that `reprise verify --save` has kept, and the stories in files beside them.
//! Simulation::new().check_regressions("regressions");
//!
//! // Executables, in place of handlers.
//! Simulation::system("reprise.toml").check_story(&story, 0..4);
//! ```
//!
//! A test compiles the same build as the driver would, and runs it in child processes, so traps
//! and the comparison of two runs apply as in a hunt. A failure is shrunk, and the test panics
//! with its explanation and a command that replays it.

mod batch;
mod error;
mod live_story;
mod own_package;
mod project;
mod replies;
mod saved;
mod schedule;
mod simulation;
mod story;
mod story_file;
mod teller;

pub use live_story::{Connection, FaultId, LiveStory};
pub use replies::Received;
pub use reprise_plan::script::{Bytes, Files};
pub use reprise_plan::{Action, Chance, NodeId, Outcome, Pick, Span, Target, Throttle};
pub use simulation::Simulation;
pub use story::{Story, Who};
#[doc(hidden)]
pub use {error::Error, saved::Saved};

/// Where, in a corpus's directory, a system's stories leave their plans.
#[doc(hidden)]
pub fn stories_in(corpus: &std::path::Path, system: &str) -> std::path::PathBuf {
    corpus.join(format!("stories-{:08x}", xxhash_rust::xxh3::xxh3_64(system.as_bytes()) as u32))
}
