//! The simulated disk, in layers from the bottom up:
//!
//! - [`image::Image`] holds a file's bytes;
//! - [`inode::Inode`] tracks which changes to them are not synced yet;
//! - [`FileSystem`] gives inodes names;
//! - [`Drive`] adds latency and faults;
//! - [`Mount`] is one process's handle on a drive;
//! - [`Bay`] lets other machines reach that drive, for the folders that they share.

mod contents;
mod crash_points;
mod damage;
mod drive;
mod errors;
mod filesystem;
mod image;
mod inode;
mod limits;
mod mount;
mod names;
mod page_cache;
mod power_loss;
mod space;
#[cfg(test)]
mod tests;
mod tree;
mod tree_mount;
#[cfg(test)]
mod tree_tests;
mod visits;

pub(crate) use contents::Holders;
pub(crate) use crash_points::AwaitedCall;
pub(crate) use damage::StrayWrite;
pub(crate) use drive::{Drive, Impact, Report, SyncPoint, sync_error};
pub(crate) use errors::error_for;
pub(crate) use filesystem::FileSystem;
pub(crate) use mount::Mount;
pub(crate) use power_loss::{DiskPromises, PowerCut};
pub(crate) use visits::Bay;
