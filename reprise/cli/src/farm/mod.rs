//! Using a farm from the command line.

mod checkout;
mod choice;
mod connection;
pub mod corpus;
mod follower;
mod gatekeeper;
mod records;
mod remote;
mod source;
mod submitted;

pub use choice::{FarmChoice, NetworkChoice};
pub use connection::{ALL_CORES, Farm, SHRINKING_CORES, Whose, campaign_status, check_build};
pub use follower::{Follower, FollowerRole};
pub use gatekeeper::GATEKEEPER;
pub use records::FarmRecords;
pub use source::SourceChoice;
pub use submitted::uncopied_hunts;
