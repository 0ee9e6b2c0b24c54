//! Stores that say, or do, what their own knowledge contradicts.

mod copies;
mod disks;
mod proposals;
mod statuses;
