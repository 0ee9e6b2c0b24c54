//! A deterministic simulator, and the one crate that a simulation depends on.
//!
//! - A node implements [`Node`], and reaches its world through a [`Host`]. If it has no format of
//!   its own, it can [`encode`] and [`decode`] any `serde` value with a checksum.
//! - A [`System`] boots the nodes, drives them and checks them. [`Calls`] makes its clients'
//!   requests, and [`registers`] has complete clients and checks for a key-value store. An
//!   [`Agreement`] checks that nodes never contradict each other, and [`history`] checks
//!   transactions, ledgers, sets, queues and logs.
//! - The package's one binary consists of [`main!`].
//!
//! This crate turns on [`buggify!`], so keep it out of production programs. Code that also runs for
//! real depends on `reprise-host`, all of which is re-exported here.
//!
//! Inside the crate, a seed expands into a plan, and a plan runs a system to an outcome:
//!
//! - `api` is what a system implements and is handed.
//! - `profile` and `expand` turn a seed into a plan; `validate` checks a plan from anywhere.
//! - `explore` is the guided search: many short plans, each chosen by what the earlier ones showed.
//! - `kit` and `linearizability` are the ready-made clients and checks.
//! - `service` checks that a few faulty nodes do not hold the others up.
//! - `build` is the executable's `main`, which serves the driver. All `unsafe` code is in its
//!   `sys`.
//! - `run` is the event loop, `world` all that it acts on, and `disk` the largest part of that.
//!
//! A run has one thread and no floating point, and leaves no global state. Times are microseconds.

// A few modules keep thread-local state, and clippy takes this only for a whole crate.
#![allow(clippy::disallowed_macros)]

mod afterlife;
mod annotate;
mod api;
mod arrivals;
#[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it guards the real world")]
mod build;
mod catalog;
mod clock;
mod digest;
mod disk;
mod expand;
mod explore;
mod kit;
mod limits;
pub mod linearizability;
mod luck;
mod profile;
mod renamed;
mod run;
mod service;
mod settings;
mod validate;
mod world;

pub use api::*;
pub use build::{Allocator, Guests, main, run_supervised};
pub use catalog::catalog;
pub use expand::expand;
pub use explore::{Attempt, PreparedRun, Search};
pub use kit::*;
pub use profile::Profile;
#[cfg(feature = "test")]
pub use reprise_driver::test;
pub use reprise_host::wire::*;
pub use reprise_host::*;
pub use reprise_plan::{self as plan, PlanError, Setting, Violation, Workload};
pub use run::run;
