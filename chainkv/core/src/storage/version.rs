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

use super::summary::Owner;
use super::{Store, replies};
use crate::command::{RESERVED_PREFIX, transfer_ids};
use crate::engine::StorageError;
use crate::io::info;
use crate::{Command, Entry, Lineage};
use alloc::collections::BTreeSet;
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
    /// Whether this used disk holds only what format 1 wrote. That format did not record recoveries,
    /// so a snapshot of the same lineage may lack writes that were acknowledged here.
    pub(crate) fn may_be_of_another_history(&self) -> bool {
        let (lineage, last) = (self.log.lineage(), self.log.last());
        let is_old = lineage.id == Lineage::FORMAT_1.id
            || lineage.kept_of(&Lineage::FORMAT_1).is_some_and(|kept| last < kept);
        is_old && !self.log.is_blank() && last.index > 0
    }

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
        self.check_reserved_keys()?;
        let mut changes = Vec::new();
        for (request, lane) in self.summary.lanes() {
            let value = lane.take_long_replies(request);
            changes.extend(value.map(|it| (replies::key(request).into(), Some(it.into()))));
        }
        self.table.checkpoint_now(changes, &self.summary.encode(Owner::of(&self.config)))?;
        let earlier = core::mem::replace(&mut self.version, DISK_VERSION);
        info!(instruments, "upgraded the data directory from format {earlier} to {DISK_VERSION}");
        Ok(())
    }

    /// The first programs of format 1 let clients store keys that are now the store's own. Those
    /// would be out of reach, or be taken for records of transfers.
    fn check_reserved_keys(&self) -> Result<(), StorageError> {
        let mut clients_keys = transfer_ids::other_reserved_keys(&**self.table.view())?;
        let logged = self.log.unapplied_after(self.applied().index).map(Entry::commands);
        for command in logged.flat_map(Command::decode_all).filter(Command::names_reserved_key) {
            command.for_each_key_written(|key| match command {
                Command::Delete(_) => drop(BTreeSet::remove(&mut clients_keys, key)),
                _ => clients_keys.extend(key.starts_with(RESERVED_PREFIX).then(|| key.to_vec())),
            });
        }
        let Some(first) = clients_keys.first() else { return Ok(()) };
        Err(StorageError::Foreign(format!(
            "a client stored the key \"{}\", and keys that begin with \"{}\" are now reserved; nothing \
             was changed, so move and delete those keys with the program that stored them. If a later \
             program has run here since, first follow \"Stopping and upgrading\" in \
             docs/chainkv/operating.md, or the earlier one would undo transfers with an ID",
            first.escape_ascii(),
            RESERVED_PREFIX.escape_ascii(),
        )))
    }
}
