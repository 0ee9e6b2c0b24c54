//! One module for each subcommand.

pub mod cluster;
pub mod recover;
pub mod serve;
pub mod status;
