//! Recovery without a running node, for tools and checks that ask what a disk really holds.

use super::{Store, directory};
use crate::engine::StorageError;
use crate::{Config, Entry, Epoch, Lineage, Position};
use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use bytes::Bytes;
use core::fmt;
use reprise_host::{Disk, Instruments, Level};

/// What a boot would find.
pub struct Recovered {
    /// The last entry in the checkpoint.
    pub checkpoint: Position,
    /// The entries after it, committed or not.
    pub entries: Vec<Entry>,
    /// The log's last position.
    pub last_position: Position,
    /// The node's promise.
    pub promised: Epoch,
    /// The history that these positions belong to.
    pub lineage: Lineage,
    /// Whether the disk is blank.
    pub blank: bool,
    pub(super) store: Store,
}

/// Runs a boot's recovery, which may write, so give it a copy. Damage is an error here.
pub fn recover(disk: Arc<dyn Disk>, config: &Config) -> Result<Recovered, StorageError> {
    let mut store = Store::recover(disk.clone(), &mut Unwatched, config, 0)?;
    directory::remove_tables(&*disk, core::mem::take(&mut store.strays))?;
    let (checkpoint, log) = (store.applied(), &store.log);
    Ok(Recovered {
        checkpoint,
        entries: log.unapplied_after(checkpoint.index).cloned().collect(),
        last_position: log.last(),
        promised: log.promised(),
        lineage: *log.lineage(),
        blank: log.is_blank(),
        store,
    })
}

impl Recovered {
    /// Whether the manifest names the table in this file.
    pub fn has_table(&self, name: &str) -> bool {
        self.store.table.view().files().iter().any(|file| file.id.name() == name)
    }

    /// Every key and value, after applying the log up to `index` or its end.
    pub fn contents_at(mut self, index: u64) -> Result<BTreeMap<Bytes, Bytes>, StorageError> {
        while self.store.applied().index < index.min(self.last_position.index) {
            self.store.apply_next(&mut Unwatched)?;
        }
        let mut contents = BTreeMap::new();
        self.store.table.view().scan(&[], &mut |key, value| {
            contents.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)).is_none()
        })?;
        for (key, value) in self.store.table.changes() {
            match value {
                Some(value) => contents.insert(key, value),
                None => contents.remove(&key),
            };
        }
        Ok(contents)
    }
}

struct Unwatched;

impl Instruments for Unwatched {
    fn log(&mut self, _level: Level, _message: fmt::Arguments<'_>) {}
}
