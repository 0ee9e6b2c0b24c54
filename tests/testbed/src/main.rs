//! A ticket dispenser on three nodes, small enough to run in about a millisecond.
//!
//! Clients `take` a ticket from the leader, which hands it out once every node has synced it, and
//! `peek` at any node. By default it is correct. Settings, turned on by a plan or by a profile's
//! `[settings]` table, plant the bugs of [`bugs::Bugs`] and the crashes and leaks of [`defects`].
//!
//! It is not the workspace's default simulation: choose it with `REPRISE_PACKAGE=reprise-testbed`.

#![allow(clippy::disallowed_macros, reason = "a defect needs one, and only a crate can allow it")]

mod bugs;
mod defects;
mod message;
mod node;
mod system;

reprise::main!(system::Testbed);
