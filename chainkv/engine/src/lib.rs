//! chainkv's storage engine: a levelled LSM tree of immutable files.
//!
//! ```text
//! tree       Engine: commits checkpoints and merges
//! merge      which tables to merge next, and the merging
//! cores      running the parts of a merge side by side
//! waste      finding space that small entries hide
//! manifest   the one file that changes, which names all the others
//! version    View: the runs of one checkpoint
//! stack      why IDs have levels of their own
//! run        tables whose keys do not overlap
//! cursor     reading runs in key order
//! writer     writing tables
//! table      a table's layout, and looking a key up; with `block` and `filter`
//! files      verified reads, and when a file is removed; with `cache`
//! ```
//!
//! Whatever points to some bytes holds their checksum, so the manifest vouches for every byte, and a
//! lost write fails like any other damage. `docs/chainkv/storage.md` has the format and the costs.
//!
//! The crate reads no clock and draws no random number. On [one core](Cores::One) it starts no thread
//! either, so the same calls always make the same disk operations.

extern crate alloc;

mod block;
mod cache;
mod cores;
mod cursor;
mod files;
mod filter;
mod manifest;
mod merge;
mod run;
mod stack;
mod table;
mod tree;
mod version;
mod waste;
mod writer;

pub use cores::Cores;
pub use tree::{open, open_on};

use std::sync::{Mutex, MutexGuard};

type Result<T, E = chainkv_core::engine::StorageError> = std::result::Result<T, E>;

/// No lock is ever held across a disk call.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
