//! The checkpoint of formats 1 and 2, which is a database of redb's.
//!
//! Its table `values` has the keys. A large one also has *runs*, which are tables of later changes.
//! A key's value is that of the newest run that has it, or else the one in `values`.

use crate::pages::Pages;
use chainkv_core::engine::{Keys, StorageError};
use redb::{
    Database, ReadOnlyTable, ReadableDatabase, ReadableTable, ReadableTableMetadata,
    TableDefinition, TableError,
};
use reprise_host::{Disk, DiskError};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{Arc, OnceLock};

const STATE: &str = "state";
const CACHE_BYTES: usize = 16 << 20;

const VALUES: TableDefinition<&[u8], &[u8]> = TableDefinition::new("values");
const SUMMARY: TableDefinition<(), &[u8]> = TableDefinition::new("summary");
/// The weight and the filter of each run, by its number.
const RUNS: TableDefinition<u64, (u64, &[u8])> = TableDefinition::new("runs");
/// `None` stands for a deletion.
type Run = ReadOnlyTable<&'static [u8], Option<&'static [u8]>>;

type Change = (Vec<u8>, Option<Vec<u8>>);
type Changes<'a> = Box<dyn Iterator<Item = Result<Change, redb::StorageError>> + 'a>;

pub(crate) struct OldState {
    pub(crate) summary: Vec<u8>,
    values: ReadOnlyTable<&'static [u8], &'static [u8]>,
    /// The newest comes first.
    runs: Vec<Run>,
    entries: u64,
    /// Declared after its tables, which must be dropped first.
    _database: Database,
    failure: Arc<OnceLock<StorageError>>,
}

/// Whether the directory's checkpoint is of these formats. The store reports one that is missing,
/// or too damaged to tell.
pub(crate) fn is_old(disk: &dyn Disk) -> Result<bool, DiskError> {
    match disk.open(STATE) {
        Err(DiskError::NotFound) => Ok(false),
        file => Ok(Pages::open(file?)?.is_some()),
    }
}

impl OldState {
    pub(crate) fn open(disk: &dyn Disk) -> Result<OldState, StorageError> {
        let unsound = || {
            StorageError::Damaged(format!("`{STATE}` is missing, damaged, or not of format 1 or 2"))
        };
        let file = match disk.open(STATE) {
            Err(DiskError::NotFound) => return Err(unsound()),
            file => file?,
        };
        // The last process may have left a header unsynced, or in the cache alone after a failed sync.
        file.sync()?;
        file.drop_cache()?;
        let pages = Pages::open(file)?.ok_or_else(unsound)?;
        let failure = pages.failure.clone();
        OldState::load(pages).map_err(|error| explain(&failure, error))
    }

    fn load(pages: Pages) -> Result<OldState, redb::Error> {
        let failure = pages.failure.clone();
        let database =
            Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(pages)?;
        let (transaction, mut runs) = (database.begin_read()?, Vec::<Run>::new());
        match transaction.open_table(RUNS) {
            Err(TableError::TableDoesNotExist(_)) => {}
            list => {
                for entry in list?.iter()?.rev() {
                    let name = format!("run {}", entry?.0.value());
                    runs.push(transaction.open_table(TableDefinition::new(&name))?);
                }
            }
        }
        let (values, summary) = (transaction.open_table(VALUES)?, transaction.open_table(SUMMARY)?);
        let summary = summary.get(())?.map(|it| it.value().to_vec()).unwrap_or_default();
        let entries = runs.iter().map(Run::len).chain([values.len()]).sum::<Result<_, _>>()?;
        Ok(OldState { summary, values, runs, entries, _database: database, failure })
    }

    fn merge(
        &self,
        first: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), redb::Error> {
        let mut sources: Vec<Changes<'_>> = Vec::new();
        for run in &self.runs {
            sources.push(Box::new(run.range(first..)?.map(|entry| {
                entry.map(|(key, value)| (key.value().into(), value.value().map(Vec::from)))
            })));
        }
        sources.push(Box::new(self.values.range(first..)?.map(|entry| {
            entry.map(|(key, value)| (key.value().into(), Some(value.value().into())))
        })));

        let (mut heads, mut previous) = (BinaryHeap::new(), None);
        let mut to_advance = 0..sources.len();
        loop {
            for age in to_advance {
                let next = sources[age].next().transpose()?;
                heads.extend(next.map(|(key, value)| Reverse((key, age, value))));
            }
            let Some(Reverse((key, age, value))) = heads.pop() else { return Ok(()) };
            if previous.as_ref() != Some(&key) && value.is_some_and(|value| !visit(&key, &value)) {
                return Ok(());
            }
            (previous, to_advance) = (Some(key), age..age + 1);
        }
    }
}

impl Keys for OldState {
    fn keys_estimate(&self) -> u64 {
        self.entries
    }

    fn scan(
        &self,
        first: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StorageError> {
        self.merge(first, visit).map_err(|error| explain(&self.failure, error))
    }
}

/// Turns an error from redb into its cause.
fn explain(failure: &OnceLock<StorageError>, error: redb::Error) -> StorageError {
    failure.get().cloned().unwrap_or_else(|| StorageError::Damaged(format!("redb: {error}")))
}
