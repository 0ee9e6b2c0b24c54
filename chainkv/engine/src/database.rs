//! The store's [`Engine`] and [`View`], on redb.

use crate::pages::{Backend, Leaves, Pages};
use bytes::Bytes;
use chainkv_core::engine::{Change, Engine, StorageError, View};
use redb::{
    Database, Durability, ReadOnlyTable, ReadTransaction, ReadableDatabase, ReadableTable,
    TableDefinition, TableError, WriteTransaction,
};
use reprise_host::File;
use std::sync::Arc;

const VALUES: TableDefinition<&[u8], &[u8]> = TableDefinition::new("values");
const SUMMARY: TableDefinition<(), &[u8]> = TableDefinition::new("summary");

/// Opens the engine in a file, as [`OpenEngine`](chainkv_core::engine::OpenEngine) describes.
///
/// After any error the engine and its views may keep answering with that error. Open the file
/// again to carry on.
pub fn open(file: Arc<dyn File>, cache_bytes: usize) -> Result<Box<dyn Engine>, StorageError> {
    // A byte of checksums covers 512 of data, so this share covers 32 times what redb caches.
    let checksum_cache_bytes = cache_bytes / 16;
    // Two MiB with the default cache. It is scaled so that small tests meet such syncs too.
    let unsynced_max = (cache_bytes / 64).clamp(256 << 10, 2 << 20);
    let pages = Arc::new(Pages::open(file, checksum_cache_bytes, unsynced_max)?);
    let database = Database::builder()
        .set_cache_size(cache_bytes - checksum_cache_bytes)
        .create_with_backend(Backend(pages.clone()))
        .map_err(|error| pages.explain(error))?;
    Ok(Box::new(RedbEngine { database, pages }))
}

struct RedbEngine {
    database: Database,
    pages: Arc<Pages>,
}

impl RedbEngine {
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
    fn drop(&mut self) {
        self.pages.stop_writing();
    }
}

impl Engine for RedbEngine {
    fn checkpoint(&mut self, changes: &[Change], summary: &[u8]) -> Result<(), StorageError> {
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
        let pages = self.pages.clone();
        let transaction = self.database.begin_read().map_err(|error| pages.explain(error))?;
        let values = match transaction.open_table(VALUES) {
            Ok(values) => values,
            Err(TableError::TableDoesNotExist(_)) => return Ok(Arc::new(EmptyView)),
            Err(error) => return Err(pages.explain(error)),
        };
        Ok(Arc::new(RedbView { values, transaction, file_bytes: pages.virtual_size(), pages }))
    }
}

/// While a view lives, no page freed since its checkpoint is reused, and the file grows instead.
struct RedbView {
    values: ReadOnlyTable<&'static [u8], &'static [u8]>,
    transaction: ReadTransaction,
    file_bytes: u64,
    pages: Arc<Pages>,
}

impl View for RedbView {
    fn summary(&self) -> Result<Vec<u8>, StorageError> {
        let table = self.transaction.open_table(SUMMARY);
        let table = table.map_err(|error| self.pages.explain(error))?;
        let summary = table.get(()).map_err(|error| self.pages.explain(error))?;
        Ok(summary.expect("every checkpoint saves a summary").value().to_vec())
    }

    fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        let value = self.values.get(key).map_err(|error| self.pages.explain(error))?;
        Ok(value.map(|value| Bytes::copy_from_slice(value.value())))
    }

    fn scan(
        &self,
        first: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StorageError> {
        for entry in self.values.range(first..).map_err(|error| self.pages.explain(error))? {
            let (key, value) = entry.map_err(|error| self.pages.explain(error))?;
            if !visit(key.value(), value.value()) {
                break;
            }
        }
        Ok(())
    }
}

/// The view before the first checkpoint.
struct EmptyView;

impl View for EmptyView {
    fn summary(&self) -> Result<Vec<u8>, StorageError> {
        Ok(Vec::new())
    }

    fn file_bytes(&self) -> u64 {
        0
    }

    fn get(&self, _key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        Ok(None)
    }

    fn scan(&self, _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), StorageError> {
        Ok(())
    }
}
