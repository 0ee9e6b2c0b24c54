//! Hostile input for the three decoders. `cargo xtask fuzz` runs the [`targets`] under libFuzzer,
//! and `cargo test` runs them on their examples and on a fixed series of mutations.
//!
//! The simulator takes milliseconds to form a chain, which is too slow for this. So replicas run
//! on a [`Rig`], with no faults and no delays.

mod disk;
mod fixtures;
mod rig;
pub mod targets;

pub use disk::{Memory, READS};
pub use fixtures::{unpack, unpack_folder};
pub use rig::{PASSWORD, Rig, SEAT, TOKEN, config};
