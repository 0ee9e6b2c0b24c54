//! Sorted runs, which buffer changes before they enter redb's tree, as in an LSM tree.
//!
//! In a large tree nearly every changed key lies on a page of its own, which would have to be read
//! and rewritten for it. So a checkpoint's changes become a *run*: a table of their own, written in
//! order. Each checkpoint also *sweeps* one range of keys out of all the runs and into the tree,
//! where a page now gets several changes at once. The sweep cycles through the keys.
//!
//! A key's value is that of the newest run that has it, or else the tree's. That stays true because
//! a key leaves all runs in the checkpoint in which it enters the tree.

use crate::filter::{Filter, Fingerprint};
use crate::merge::Merge;
use bytes::Bytes;
use chainkv_core::engine::Change;
use redb::{
    Error, ReadOnlyTable, ReadTransaction, ReadableTable, ReadableTableMetadata, Table,
    TableDefinition, TableError, WriteTransaction,
};
use std::ops::Bound;
use std::sync::Arc;

/// The weight and the filter of each run, by its number.
const RUNS: TableDefinition<u64, (u64, &[u8])> = TableDefinition::new("runs");

/// The runs that one round of the sweep gathers should come to this fraction of the file, so that
/// a page of the tree gets about that share of its keys changed at once.
const FILE_DIVISOR: u64 = 6;
/// A round takes about this many checkpoints, which is also how many runs a lookup must consider.
const ROUND_MIN: u64 = 2;
const ROUND_MAX: u64 = 32;
/// What a change weighs beyond its bytes, so that a weight bounds memory too.
const CHANGE_WEIGHT: u64 = 16;

pub type Key = &'static [u8];
/// `None` stands for a deletion.
pub type Value = Option<&'static [u8]>;
type Definition<'a> = TableDefinition<'a, Key, Value>;

/// What is kept in memory of one run. Neither its weight nor its filter shrinks as it is swept.
struct Run {
    number: u64,
    name: String,
    weight: u64,
    filter: Filter,
}

impl Run {
    fn new(number: u64, weight: u64, filter: Filter) -> Arc<Run> {
        Arc::new(Run { number, name: format!("run {number}"), weight, filter })
    }

    fn table(&self) -> Definition<'_> {
        TableDefinition::new(&self.name)
    }
}

/// The writer's side of the runs.
#[derive(Default)]
pub struct Runs {
    /// The newest comes first.
    runs: Vec<Arc<Run>>,
    /// Where the sweep goes on. Any key would be right, so it is not saved.
    cursor: Bytes,
}

impl Runs {
    pub fn load(transaction: &ReadTransaction) -> Result<Runs, Error> {
        let mut loaded = Runs::default();
        let table = match transaction.open_table(RUNS) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(loaded),
            table => table?,
        };
        for entry in table.iter()?.rev() {
            let (number, about) = entry?;
            let (weight, filter) = about.value();
            loaded.runs.push(Run::new(number.value(), weight, Filter(filter.into())));
        }
        Ok(loaded)
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Takes in sorted changes, and gives out those that the tree, whose last key is given, must
    /// get before the next commit that is durable.
    pub fn exchange(
        &mut self,
        transaction: &WriteTransaction,
        mut changes: Vec<Change>,
        last_in_tree: Option<Bytes>,
        file_bytes: u64,
    ) -> Result<Vec<Change>, Error> {
        // Keys beyond all others, as in a bulk load or a snapshot, fill whole pages as it is.
        let mut last = last_in_tree;
        for table in self.open(transaction)? {
            last = last.max(table.last()?.map(|(key, _)| Bytes::copy_from_slice(key.value())));
        }
        let within = changes.partition_point(|(key, _)| Some(key) <= last.as_ref());
        if within > 0 {
            self.add(transaction, changes.drain(..within).as_slice())?;
        }
        changes.splice(..0, self.sweep(transaction, file_bytes)?);
        Ok(changes)
    }

    fn add(&mut self, transaction: &WriteTransaction, changes: &[Change]) -> Result<(), Error> {
        let number = self.runs.first().map_or(0, |newest| newest.number + 1);
        let filter = Filter::of(changes.iter().map(|(key, _)| &key[..]));
        let run = Run::new(number, changes.iter().map(weight).sum(), filter);
        transaction.open_table(RUNS)?.insert(number, (run.weight, &run.filter.0[..]))?;
        let mut table = transaction.open_table(run.table())?;
        for (key, value) in changes {
            table.insert(&key[..], value.as_deref())?;
        }
        self.runs.insert(0, run);
        Ok(())
    }

    /// Takes the next stretch of keys out of every run. The more runs there are, the longer the
    /// stretch, so their number settles at the length of a round.
    fn sweep(
        &mut self,
        transaction: &WriteTransaction,
        file_bytes: u64,
    ) -> Result<Vec<Change>, Error> {
        let Some(heaviest) = self.runs.iter().map(|run| run.weight).max() else {
            return Ok(Vec::new());
        };
        let round = (file_bytes / FILE_DIVISOR / heaviest).clamp(ROUND_MIN, ROUND_MAX);
        let quota = self.runs.iter().map(|run| run.weight).sum::<u64>().div_ceil(round);

        let tables = self.open(transaction)?;
        let mut merge = Merge::new(&tables, &self.cursor)?;
        let (mut swept, mut swept_weight) = (Vec::new(), 0);
        while let Some(change) = merge.pop_if(|_| swept_weight < quota)? {
            swept_weight += weight(&change);
            swept.push(change);
        }
        let next = merge.next_key().cloned();
        drop(merge);

        let end = next.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        for (run, mut table) in std::mem::take(&mut self.runs).into_iter().zip(tables) {
            table.retain_in((Bound::Included(&self.cursor[..]), end), |_, _| false)?;
            if table.is_empty()? {
                transaction.delete_table(table)?;
                transaction.open_table(RUNS)?.remove(run.number)?;
            } else {
                self.runs.push(run);
            }
        }
        self.cursor = next.unwrap_or_default();
        Ok(swept)
    }

    fn open<'a>(
        &self,
        transaction: &'a WriteTransaction,
    ) -> Result<Vec<Table<'a, Key, Value>>, TableError> {
        self.runs.iter().map(|run| transaction.open_table(run.table())).collect()
    }

    /// The runs as of the latest checkpoint, which `transaction` must show.
    pub fn freeze(&self, transaction: &ReadTransaction) -> Result<FrozenRuns, TableError> {
        let tables = self.runs.iter().map(|run| transaction.open_table(run.table()));
        Ok(FrozenRuns { tables: tables.collect::<Result<_, _>>()?, runs: self.runs.clone() })
    }
}

fn weight((key, value): &Change) -> u64 {
    (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64 + CHANGE_WEIGHT
}

/// A view's side of the runs.
pub struct FrozenRuns {
    runs: Vec<Arc<Run>>,
    tables: Vec<ReadOnlyTable<Key, Value>>,
}

impl FrozenRuns {
    /// What the newest change to a key made of it, if one is waiting.
    pub fn get(&self, key: &[u8]) -> Result<Option<Option<Bytes>>, Error> {
        let mut fingerprint = None;
        for (run, table) in self.runs.iter().zip(&self.tables) {
            if run.filter.may_hold(*fingerprint.get_or_insert_with(|| Fingerprint::of(key)))
                && let Some(value) = table.get(key)?
            {
                return Ok(Some(value.value().map(Bytes::copy_from_slice)));
            }
        }
        Ok(None)
    }

    /// How many changes are waiting.
    pub fn changes(&self) -> Result<u64, Error> {
        self.tables.iter().map(|table| Ok(table.len()?)).sum()
    }

    pub fn merge(&self, first: &[u8]) -> Result<Merge<'_>, Error> {
        Ok(Merge::new(&self.tables, first)?)
    }
}
