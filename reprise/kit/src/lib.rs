//! All that a simulation needs, as one dependency.
//!
//! - A node implements [`Node`], and reaches its world through a [`Host`]. If it has no format of
//!   its own, it can [`encode`] and [`decode`] any `serde` value with a checksum.
//! - A [`System`] boots the nodes, drives them and judges them. [`Calls`] makes its clients'
//!   requests, and for a key-value store [`registers`] has the whole of the clients and their checks.
//!   An [`Agreement`] checks that nodes never contradict each other.
//! - The package's one binary calls [`main`].
//!
//! This crate replaces the global allocator and turns on [`buggify!`], so keep it out of production
//! programs. Code that also runs for real depends on `reprise-host`, and perhaps `reprise-wire`.

mod agreement;
mod calls;
pub mod engine;
pub mod registers;

pub use agreement::Agreement;
pub use calls::Calls;
pub use reprise_build::main;
pub use reprise_host::*;
pub use reprise_linearizability as linearizability;
pub use reprise_plan::{PlanError, Setting, Violation, Workload};
pub use reprise_sim::{
    Answer, Arrival, ClientEvent, Clients, Damage, DamageKind, Dice, Directed, DiskWork, Inspector,
    KeyDistribution, Observation, Reaches, Setup, Spec, Strike, Survival, System,
};
pub use reprise_wire::*;
