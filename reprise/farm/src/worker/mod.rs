//! A farm's worker: takes leases, runs them, and gets their results back.
//!
//! Three kinds of process are involved, each trusted less than the last.
//!
//! - The **worker** has the token. One thread, the uploader, talks to the coordinators, and one
//!   thread for each core sees leases through. They meet in the lease table.
//! - A **executor** does one core's leases of one build. It has no token, and is all that ever reads
//!   what a build says or contains. Whatever a build does to it, the worker loses one lease.
//! - The **build** runs in a sandbox.
//!
//! Nothing on the worker's disk is needed for a right answer. The spool saves a restarted worker
//! from having its failures found again, and the cache saves it a download.

mod builds;
mod core;
mod executor;
mod lease;
mod lease_table;
mod main_loop;
mod spool;
mod uploader;

pub use executor::run_helper_if_asked;
pub use main_loop::{Config, Error, work};
