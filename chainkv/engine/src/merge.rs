//! Merges several runs into one sorted stream.

use crate::runs::{Key, Value};
use bytes::Bytes;
use chainkv_core::engine::Change;
use redb::{Range, ReadableTable, StorageError};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Each key's newest change, in key order.
pub struct Merge<'a> {
    runs: Vec<Range<'a, Key, Value>>,
    /// The next change of each run. Among those to one key, the run's age decides.
    heads: BinaryHeap<Reverse<(Bytes, usize, Option<Bytes>)>>,
}

impl<'a> Merge<'a> {
    /// Reads `runs`, of which the newest comes first, from the key `first` on.
    pub fn new(
        runs: &'a [impl ReadableTable<Key, Value>],
        first: &[u8],
    ) -> Result<Merge<'a>, StorageError> {
        let runs = runs.iter().map(|run| run.range(first..)).collect::<Result<_, _>>()?;
        let mut merge = Merge { runs, heads: BinaryHeap::new() };
        (0..merge.runs.len()).try_for_each(|age| merge.advance(age))?;
        Ok(merge)
    }

    pub fn next_key(&self) -> Option<&Bytes> {
        self.heads.peek().map(|Reverse((key, ..))| key)
    }

    /// The next change, if its key is wanted.
    pub fn pop_if(
        &mut self,
        is_wanted: impl FnOnce(&[u8]) -> bool,
    ) -> Result<Option<Change>, StorageError> {
        if !self.next_key().is_some_and(|key| is_wanted(key)) {
            return Ok(None);
        }
        let newest = self.pop()?;
        while self.next_key() == Some(&newest.0) {
            self.pop()?;
        }
        Ok(Some(newest))
    }

    fn pop(&mut self) -> Result<Change, StorageError> {
        let Reverse((key, age, value)) = self.heads.pop().expect("there is a next key");
        self.advance(age)?;
        Ok((key, value))
    }

    fn advance(&mut self, age: usize) -> Result<(), StorageError> {
        if let Some((key, value)) = self.runs[age].next().transpose()? {
            let owned = Bytes::copy_from_slice;
            self.heads.push(Reverse((owned(key.value()), age, value.value().map(owned))));
        }
        Ok(())
    }
}
