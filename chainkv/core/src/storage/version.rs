//! The version of the disk's format, and the upgrade from an earlier one.
//!
//! The checkpoint and each segment name their own version. An earlier one is read, and an unknown
//! one is refused before anything is changed. To change what is stored, or what an entry does:
//!
//! 1. Raise [`DISK_VERSION`], unless it has been raised since the last release.
//! 2. Keep a decoder for the old bytes, as `version_1.rs` does. Backups hold them for good.
//! 3. Let a new meaning begin at a new kind of entry or command. Replicas replay their logs from
//!    different checkpoints, so one that began at boot would make them differ.
//! 4. Add a directory that the last release wrote to `chainkv/server/tests/fixtures`.

use super::Store;
use super::summary::Owner;
use crate::engine::StorageError;
use crate::io::info;
use alloc::format;
use alloc::vec::Vec;
use reprise_host::Instruments;

/// The format that this program writes.
pub const DISK_VERSION: u32 = 2;

/// Refuses a file whose version this program does not know.
pub(super) fn unknown(file: &str, version: u32) -> StorageError {
    unreadable(&format!("`{file}` is in format {version}"))
}

/// Refuses sound data that this program cannot understand.
pub(super) fn unreadable(what: &str) -> StorageError {
    StorageError::Foreign(format!(
        "{what}, and this program reads only formats 1 to {DISK_VERSION}; nothing was changed, so \
         run the version of chainkv that wrote it, or a later one"
    ))
}

impl Store {
    /// Saves the checkpoint again in the present format, if it has an earlier one. That is atomic,
    /// and must come before any batch: older programs look only at the checkpoint's version, and
    /// would cut newer batches off as a torn write.
    pub(super) fn upgrade(
        &mut self,
        instruments: &mut dyn Instruments,
    ) -> Result<(), StorageError> {
        if self.version == DISK_VERSION {
            return Ok(());
        }
        self.table.checkpoint_now(Vec::new(), &self.summary.encode(Owner::of(&self.config)))?;
        let earlier = core::mem::replace(&mut self.version, DISK_VERSION);
        info!(instruments, "upgraded the data directory from format {earlier} to {DISK_VERSION}");
        Ok(())
    }
}
