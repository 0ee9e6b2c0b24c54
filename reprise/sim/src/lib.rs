//! The simulator: a seed expands into a plan, and a plan runs a [`System`] to an outcome.

mod api;

pub use api::*;
