//! The simulated disk, from bytes up: an [`image::Image`] holds pages, an [`inode::Inode`] knows
//! which changes to them are volatile, a [`FileSystem`] names inodes, a [`Drive`] adds time and
//! faults, and a [`Mount`] is one process's way in.

mod contents;
mod crash_points;
mod damage;
mod drive;
mod filesystem;
mod image;
mod inode;
mod mount;
mod names;
mod page_cache;
mod power_loss;
#[cfg(test)]
mod tests;
mod tree;
mod tree_mount;
#[cfg(test)]
mod tree_tests;

pub(crate) use contents::Holders;
pub(crate) use damage::StrayWrite;
pub(crate) use drive::{Drive, Impact, Report, SyncPoint, sync_error};
pub(crate) use filesystem::FileSystem;
pub(crate) use mount::Mount;
pub(crate) use power_loss::{DiskPromises, PowerCut};
