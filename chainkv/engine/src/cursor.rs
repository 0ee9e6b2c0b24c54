//! Reads runs in key order. Only the first seek uses the cache, which a long walk would flush.

use crate::Result;
use crate::block::{Block, Entry, entry_bytes};
use crate::cache::Priority;
use crate::files::Pointer;
use crate::table::{Partition, Table};
use bytes::Bytes;
use std::cmp::Ordering;
use std::sync::Arc;

/// The runs of one walk share this, since the four parts of a merge may each walk nine.
const READ_AHEAD_BYTES: u64 = 1 << 20;

/// A block, and a place in it.
#[derive(Default)]
struct Step {
    block: Block,
    at: usize,
}

impl Step {
    fn first(bytes: Bytes) -> Step {
        Step { block: Block::new(bytes), at: 0 }
    }

    fn floor(block: Block, key: &[u8]) -> Step {
        Step { at: block.floor(key), block }
    }

    /// Returns whether the block has another entry.
    fn advance(&mut self) -> bool {
        self.at += 1;
        self.at < self.block.count
    }
}

/// A place in one run.
#[derive(Default)]
struct Cursor<'a> {
    /// The present one, and those after it.
    tables: &'a [Arc<Table>],
    top: Step,
    index: Step,
    data: Step,
    /// Bytes of the present table that have not been checked yet, and their offset.
    ahead: (u64, Bytes),
    ahead_max: u64,
}

impl<'a> Cursor<'a> {
    /// At the first entry whose key is at least `key`.
    fn seek(tables: &'a [Arc<Table>], key: &[u8], ahead_max: u64) -> Result<Cursor<'a>> {
        let tables = &tables[tables.partition_point(|table| *table.info.last < *key)..];
        let Some(table) = tables.first() else { return Ok(Cursor::default()) };
        let top = Step::floor(table.block(table.info.top, Priority::Index)?, key);
        let partition: Partition = top.block.child(top.at);
        let index = Step::floor(table.block(partition.index, Priority::Index)?, key);
        let data = Step::floor(table.block(index.block.child(index.at), Priority::Data)?, key);
        let mut cursor = Cursor { tables, top, index, data, ahead: Default::default(), ahead_max };
        if cursor.entry().0 < key {
            cursor.advance()?;
        }
        Ok(cursor)
    }

    fn has_ended(&self) -> bool {
        self.tables.is_empty()
    }

    #[inline]
    fn entry(&self) -> Entry<'_> {
        self.data.block.entry(self.data.at)
    }

    fn advance(&mut self) -> Result<()> {
        if self.data.advance() {
            return Ok(());
        }
        if !self.index.advance() {
            if !self.top.advance() {
                (self.tables, self.ahead) = (&self.tables[1..], Default::default());
                let Some(table) = self.tables.first() else { return Ok(()) };
                self.top = Step::first(table.file.read(table.info.top)?);
            }
            let partition: Partition = self.top.block.child(self.top.at);
            self.index = Step::first(self.tables[0].file.read(partition.index)?);
        }
        self.data = Step::first(self.read_ahead(self.index.block.child(self.index.at))?);
        Ok(())
    }

    /// Each read is four times the last, so that a short scan reads little and a long one seldom.
    fn read_ahead(&mut self, at: Pointer) -> Result<Bytes> {
        let (table, (offset, bytes)) = (&self.tables[0], &mut self.ahead);
        let held = bytes.len() as u64;
        if at.offset + at.length > *offset + held {
            let length = (4 * held).min(self.ahead_max).min(table.bytes() - at.offset);
            *bytes = table.file.read_unchecked(at.offset, length.max(at.length))?;
            *offset = at.offset;
        }
        let start = (at.offset - *offset) as usize;
        at.check(table.file.id, bytes.slice(start..start + at.length as usize))
    }
}

/// Visits each key's newest entry in order, from `first` on, until `visit` answers false. The newest
/// run comes first. Each visit is told the length of all entries so far, older ones included.
pub fn walk<'a>(
    runs: impl IntoIterator<Item = &'a [Arc<Table>]>,
    first: &[u8],
    mut visit: impl FnMut(Entry<'_>, u64) -> Result<bool>,
) -> Result<()> {
    let runs = Vec::from_iter(runs);
    let ahead_max = READ_AHEAD_BYTES / runs.len().max(2) as u64;
    let cursors = runs.into_iter().map(|tables| Cursor::seek(tables, first, ahead_max));
    let (mut cursors, mut holders) = (cursors.collect::<Result<Vec<_>>>()?, Vec::new());
    let mut walked = 0;
    loop {
        // There are few runs, and in most merges two, so a heap would cost more than it saved.
        let mut least: Option<Entry<'_>> = None;
        for (age, cursor) in cursors.iter().enumerate().filter(|(_, it)| !it.has_ended()) {
            let entry = cursor.entry();
            match least.map_or(Ordering::Less, |least| entry.0.cmp(least.0)) {
                Ordering::Less => {
                    least = Some(entry);
                    holders.clear();
                    holders.push(age);
                }
                Ordering::Equal => holders.push(age),
                Ordering::Greater => {}
            }
        }
        let Some(least) = least else { return Ok(()) };
        walked += entry_bytes(least);
        walked += holders[1..].iter().map(|&age| entry_bytes(cursors[age].entry())).sum::<u64>();
        if !visit(least, walked)? {
            return Ok(());
        }
        holders.iter().try_for_each(|&age| cursors[age].advance())?;
    }
}
