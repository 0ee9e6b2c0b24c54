//! chainkv as a [`System`](reprise::System) for the simulator.
//!
//! - `model` says what each command means, apart from the store's own code;
//! - `workload` is the clients, which speak the Redis protocol to any node;
//! - `record` is what they asked and were told, with the store's hints about when it acted;
//! - `checks` check that record, the wire, the clocks and the disks, one property to a file.
//!
//! `docs/chainkv/checks.md` lists what is checked.

mod checks;
mod describe;
mod fault_budget;
mod known_bugs;
pub mod model;
mod record;
mod runbook;
mod stats;
mod system;
mod workload;

pub use system::ChainKv;
