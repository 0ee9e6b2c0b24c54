//! A farm's worker: takes leases, runs them, and reports their results.
//!
//! Three kinds of process are involved, each trusted less than the one before.
//!
//! - The **worker** has the token. Its `uploader` thread talks to the coordinators, and it has one
//!   `core` thread for each core. They share the `lease_table`.
//! - An **executor** does one core's leases of one build. It has no token, and is the only process
//!   that parses a build's output or symbols. If a build crashes it, the worker loses one lease.
//! - The **build** runs in a sandbox.
//!
//! Each failure is in the `spool` until it is on record, and a copy is kept in case the database loses
//! it. The `heartbeat` thread names those that are slow to get there, and the `courier` delivers those
//! that no lease has. The cache of `builds` saves downloads, and keeps the builds of the spool's failures.

mod builds;
mod core;
mod corpora;
mod courier;
mod executor;
mod heartbeat;
mod idle;
mod lease;
mod lease_table;
mod main_loop;
mod memory;
mod spool;
mod uploader;

pub use executor::{GateCase, Gatekeeper, run_helper_if_asked};
pub use main_loop::{Config, Error, work};
