//! The simulator: a seed expands into a plan, and a plan runs a [`System`] to an outcome.
//!
//! - `api` is what a system implements and is handed.
//! - `profile` and `expand` turn a seed into a plan; `validate` checks a plan from anywhere.
//! - `explore` is the guided search: many short plans, each chosen by what the earlier ones showed.
//! - `run` is the event loop, `world` all that it acts on, and `disk` the largest part of that.
//!
//! A run has one thread and no floating point, and leaves no global state. Times are microseconds.

// A few modules keep thread-local state, and clippy takes this only for a whole crate.
#![allow(clippy::disallowed_macros)]

mod annotate;
mod api;
mod arrivals;
mod catalog;
mod clock;
mod digest;
mod disk;
mod expand;
mod explore;
mod luck;
mod profile;
mod run;
mod settings;
mod validate;
mod world;

pub use api::*;
pub use catalog::catalog;
pub use expand::expand;
pub use explore::{Attempt, PreparedRun, Search};
pub use profile::Profile;
pub use run::run;
