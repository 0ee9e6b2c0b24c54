//! Using a farm from the command line.

mod choice;
mod connection;
pub mod corpus;
mod follower;

pub use choice::FarmChoice;
pub use connection::{Farm, status_word};
pub use follower::{Follower, FollowerRole};
