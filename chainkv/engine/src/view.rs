//! The store's [`View`], on redb.

use crate::database::{SUMMARY, VALUES};
use crate::pages::Pages;
use crate::runs::{FrozenRuns, Runs};
use bytes::Bytes;
use chainkv_core::engine::{RESERVED_KEYS, StorageError, View};
use redb::{ReadOnlyTable, ReadTransaction, ReadableTable, ReadableTableMetadata, TableError};
use std::sync::{Arc, OnceLock};

/// The checkpoint that `transaction` shows.
pub fn of(
    transaction: ReadTransaction,
    runs: &Runs,
    pages: Arc<Pages>,
) -> Result<Arc<dyn View>, redb::Error> {
    let values = match transaction.open_table(VALUES) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(Arc::new(EmptyView)),
        values => values?,
    };
    let (runs, file_bytes) = (runs.freeze(&transaction)?, pages.virtual_size());
    let keys_estimate = values.len()? + runs.changes()?;
    let count = OnceLock::new();
    Ok(Arc::new(RedbView { values, runs, transaction, file_bytes, keys_estimate, count, pages }))
}

/// While a view lives, no page freed since its checkpoint is reused, and the file grows instead.
struct RedbView {
    values: ReadOnlyTable<&'static [u8], &'static [u8]>,
    runs: FrozenRuns,
    transaction: ReadTransaction,
    file_bytes: u64,
    keys_estimate: u64,
    /// Kept, so that a count that outlasted its client serves the retry.
    count: OnceLock<u64>,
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

    fn keys_estimate(&self) -> u64 {
        self.keys_estimate
    }

    fn count(&self) -> Result<u64, StorageError> {
        if let Some(&count) = self.count.get() {
            return Ok(count);
        }
        let count = self.count_merged().map_err(|error| self.pages.explain(error))?;
        Ok(*self.count.get_or_init(|| count))
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        if let Some(waiting) = self.runs.get(key).map_err(|error| self.pages.explain(error))? {
            return Ok(waiting);
        }
        let value = self.values.get(key).map_err(|error| self.pages.explain(error))?;
        Ok(value.map(|value| Bytes::copy_from_slice(value.value())))
    }

    fn prepare(&self, key: &[u8]) -> Result<(), StorageError> {
        self.values.get(key).map(drop).map_err(|error| self.pages.explain(error))
    }

    fn scan(
        &self,
        first: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StorageError> {
        self.scan_merged(first, visit).map_err(|error| self.pages.explain(error))
    }
}

impl RedbView {
    fn count_merged(&self) -> Result<u64, redb::Error> {
        let mut count = self.count_in_tree()?;
        for (first, end) in [(&b""[..], Some(RESERVED_KEYS.start)), (RESERVED_KEYS.end, None)] {
            let mut runs = self.runs.merge(first)?;
            while let Some((key, value)) = runs.pop_if(|key| end.is_none_or(|end| key < end))? {
                count += u64::from(value.is_some());
                count -= u64::from(self.values.get(&key[..])?.is_some());
            }
        }
        Ok(count)
    }

    /// The tree knows its length, so it is enough to count whichever kind of key is rarer.
    fn count_in_tree(&self) -> Result<u64, redb::Error> {
        let mut reserved = self.values.range(RESERVED_KEYS)?;
        let before = self.values.range(..RESERVED_KEYS.start)?;
        let (mut others, mut count) = (before.chain(self.values.range(RESERVED_KEYS.end..)?), 0);
        while reserved.next().transpose()?.is_some() {
            if others.next().transpose()?.is_none() {
                return Ok(count);
            }
            count += 1;
        }
        Ok(self.values.len()? - count)
    }

    fn scan_merged(
        &self,
        first: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), redb::Error> {
        let (mut tree, mut runs) = (self.values.range(first..)?, self.runs.merge(first)?);
        loop {
            let entry = tree.next().transpose()?;
            let mut saved = entry.as_ref().map(|(key, value)| (key.value(), value.value()));
            let limit = saved.map(|(key, _)| key);
            while let Some((key, value)) = runs.pop_if(|key| limit.is_none_or(|it| key <= it))? {
                saved = saved.filter(|&(saved, _)| saved != key);
                if value.is_some_and(|value| !visit(&key, &value)) {
                    return Ok(());
                }
            }
            if entry.is_none() || saved.is_some_and(|(key, value)| !visit(key, value)) {
                return Ok(());
            }
        }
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

    fn keys_estimate(&self) -> u64 {
        0
    }

    fn count(&self) -> Result<u64, StorageError> {
        Ok(0)
    }

    fn get(&self, _key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        Ok(None)
    }

    fn prepare(&self, _key: &[u8]) -> Result<(), StorageError> {
        Ok(())
    }

    fn scan(&self, _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), StorageError> {
        Ok(())
    }
}
