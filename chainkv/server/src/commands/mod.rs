//! One module for each subcommand.

pub mod backup;
pub mod cluster;
pub mod convert;
pub mod init;
pub mod moving;
pub mod recover;
pub mod relocate;
pub mod rotate;
pub mod serve;
pub mod status;
