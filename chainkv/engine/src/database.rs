//! The store's [`Engine`], on redb.

use crate::layout::PAGE_BYTES;
use crate::pages::{Backend, Leaves, Pages};
use crate::runs::Runs;
use crate::view;
use bytes::Bytes;
use chainkv_core::engine::{Change, Engine, StorageError, View};
use redb::{
    Database, Durability, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction,
};
use reprise_host::File;
use std::sync::Arc;

pub const VALUES: TableDefinition<&[u8], &[u8]> = TableDefinition::new("values");
pub const SUMMARY: TableDefinition<(), &[u8]> = TableDefinition::new("summary");

/// The most changes that one transaction of a large engine makes, for the reason that `stage`
/// gives.
const SLICE_KEYS: usize = 4096;

/// Opens the engine in a file, as [`OpenEngine`](chainkv_core::engine::OpenEngine) describes.
///
/// After any error the engine and its views may keep answering with that error. Open the file
/// again to carry on.
pub fn open(
    file: Arc<dyn File>,
    cache_bytes: usize,
    large_bytes: u64,
) -> Result<Box<dyn Engine>, StorageError> {
    // A byte of checksums covers 512 of data, so this share covers 32 times what redb caches.
    let checksum_cache_bytes = cache_bytes / 16;
    // Two MiB with the default cache. It is scaled so that small tests meet such syncs too.
    let unsynced_max = (cache_bytes / 64).clamp(256 << 10, 2 << 20) / PAGE_BYTES * PAGE_BYTES;
    let pages = Arc::new(Pages::open(file, checksum_cache_bytes, unsynced_max)?);
    let database = Database::builder()
        .set_cache_size(cache_bytes - checksum_cache_bytes)
        .create_with_backend(Backend(pages.clone()))
        .map_err(|error| pages.explain(error))?;
    let load = || Runs::load(&database.begin_read()?);
    let runs = load().map_err(|error| pages.explain(error))?;
    Ok(Box::new(RedbEngine { database, pages, runs, large_bytes }))
}

struct RedbEngine {
    database: Database,
    pages: Arc<Pages>,
    runs: Runs,
    large_bytes: u64,
}

impl RedbEngine {
    fn uses_runs(&self) -> bool {
        !self.runs.is_empty() || self.pages.virtual_size() >= self.large_bytes
    }

    /// A transaction that makes these changes.
    fn write(&self, changes: &[Change]) -> Result<WriteTransaction, redb::Error> {
        let transaction = self.database.begin_write()?;
        let mut values = transaction.open_table(VALUES)?;
        for (key, value) in changes {
            match value {
                Some(value) => values.insert(&key[..], &value[..])?,
                None => values.remove(&key[..])?,
            };
        }
        drop(values);
        Ok(transaction)
    }
}

impl Drop for RedbEngine {
    /// Otherwise redb would make what is staged durable, and that is half a checkpoint.
    /// It would also prepare that commit, in vain, unless it had seen its file fail. The check is
    /// the cheapest call that goes to the file, and it ends there.
    fn drop(&mut self) {
        self.pages.close();
        _ = self.database.check_integrity();
    }
}

impl Engine for RedbEngine {
    fn begin(&mut self, mut changes: Vec<Change>) -> Result<Vec<Change>, StorageError> {
        if !self.uses_runs() {
            return Ok(changes);
        }
        let RedbEngine { database, pages, runs, .. } = self;
        pages.gather();
        pages.writing(Leaves::Staged, || {
            let mut transaction = database.begin_write()?;
            let values = transaction.open_table(VALUES)?;
            let last = values.last()?.map(|(key, _)| Bytes::copy_from_slice(key.value()));
            drop(values);
            let taken = std::mem::take(&mut changes);
            changes = runs.exchange(&transaction, taken, last, pages.virtual_size())?;
            transaction.set_durability(Durability::None)?;
            Ok(transaction.commit()?)
        })?;
        Ok(changes)
    }

    fn finish(&mut self, mut changes: &[Change], summary: &[u8]) -> Result<(), StorageError> {
        while changes.len() > SLICE_KEYS && self.uses_runs() {
            self.stage(&changes[..SLICE_KEYS])?;
            changes = &changes[SLICE_KEYS..];
        }
        self.pages.writing(Leaves::Committed, || {
            let mut transaction = self.write(changes)?;
            // Saves the allocator's state, so that opening never has to scan the data.
            transaction.set_quick_repair(true);
            transaction.open_table(SUMMARY)?.insert((), summary)?;
            Ok(transaction.commit()?)
        })
    }

    /// A commit of redb's reads and rewrites every page of its transaction that has left the cache.
    /// One that is not durable settles them while they are still there.
    fn stage(&mut self, changes: &[Change]) -> Result<(), StorageError> {
        self.pages.writing(Leaves::Staged, || {
            let mut transaction = self.write(changes)?;
            transaction.set_durability(Durability::None)?;
            Ok(transaction.commit()?)
        })
    }

    fn view(&self) -> Result<Arc<dyn View>, StorageError> {
        let view = || view::of(self.database.begin_read()?, &self.runs, self.pages.clone());
        view().map_err(|error| self.pages.explain(error))
    }
}
