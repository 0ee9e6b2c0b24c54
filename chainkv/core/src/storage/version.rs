//! The version of the disk's format.
//!
//! The checkpoint and each segment name the format in which their layout last changed. A layout that
//! this program does not know is refused before anything is changed.
//! To change what is stored, or what an entry does:
//!
//! 1. Raise [`DISK_VERSION`], unless it has been raised since the last release.
//! 2. Keep a decoder for the old bytes, since backups hold them for good. `format_4.rs` converts
//!    summaries and batches as they are read. `chainkv/old-formats` rewrites whole directories.
//! 3. Let a new meaning begin at a new kind of entry or command. Replicas replay their logs from
//!    different checkpoints, so one that began at boot would make them differ.
//! 4. Add a directory that the last release wrote to `chainkv/server/tests/fixtures`.

use crate::engine::StorageError;
use crate::{Lineage, Position};
use alloc::format;

/// The format that this program writes.
pub const DISK_VERSION: u32 = 5;

/// Refuses a file of another version.
pub(super) fn unknown(file: &str, version: u32) -> StorageError {
    match version {
        1 => needs_conversion(),
        _ => unreadable(&format!("`{file}` is in format {version}")),
    }
}

/// Refuses sound data that this program cannot understand.
pub(super) fn unreadable(what: &str) -> StorageError {
    StorageError::Foreign(format!(
        "{what}, and this program reads only formats 1 to {DISK_VERSION}; nothing was changed, so \
         run the version of chainkv that wrote it, or a later one"
    ))
}

/// Refuses data that came from format 1, and that no chain of a later format has used. It may be
/// from either side of a forced recovery, and its positions cannot show which.
pub(super) fn check_history_is_recorded(
    lineage: &Lineage,
    last: Position,
    is_blank: bool,
) -> Result<(), StorageError> {
    // A used disk of format 1 took its cluster's lineage before it had compared their logs.
    let is_uncompared = |kept| !is_blank && last.index > 0 && last < kept;
    if lineage.id == Lineage::UNRECORDED.id
        || lineage.kept_of(&Lineage::UNRECORDED).is_some_and(is_uncompared)
    {
        return Err(needs_conversion());
    }
    Ok(())
}

fn needs_conversion() -> StorageError {
    StorageError::Foreign(
        "the data is from disk format 1, which does not record which history it holds; nothing was \
         changed. If the other nodes already serve with a later format, start this one on an empty \
         directory. Otherwise stop all five, choose a directory with `chainkv inspect`, and see \
         `chainkv convert --help`"
            .into(),
    )
}
