//! A table: one file of sorted entries, as a tree of blocks that is always three deep.
//!
//! ```text
//! data, data, ..., index, filter | data, data, ..., index, filter | ... | top
//! ```
//!
//! The top block points to each *partition's* index and filter, and an index to its blocks of data.
//! So a lookup needs only small pieces in memory, however large the table is.

use crate::Result;
use crate::block::Block;
use crate::cache::Priority;
use crate::files::{Pin, Pointer, Reach};
use crate::filter::{self, Fingerprint};
use crate::stack::Stack;
use bytes::Bytes;
use chainkv_core::codec::layout;
use chainkv_core::engine::FileInfo;

/// The size of a block of data, unless tables are tiny or it holds one long entry.
pub const BLOCK_BYTES: u64 = 8 << 10;

/// What the manifest says of a table.
pub struct TableInfo {
    pub file: FileInfo,
    pub top: Pointer,
    pub first: Vec<u8>,
    pub last: Vec<u8>,
    pub counts: Counts,
}

layout!(struct TableInfo { file, top, first, last, counts });

/// How many entries there are of each kind.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub values: u64,
    /// Those of the values whose keys are the store's own.
    pub reserved: u64,
    pub deletions: u64,
}

layout!(struct Counts { values, reserved, deletions });

impl Counts {
    /// Whether any of the entries can be for one of the store's own keys.
    pub fn may_have_reserved(self) -> bool {
        self.reserved + self.deletions > 0
    }
}

/// An entry of the top block.
pub struct Partition {
    pub index: Pointer,
    pub filter: Pointer,
}

layout!(struct Partition { index, filter });

pub struct Table {
    pub info: TableInfo,
    pub file: Pin,
}

impl Table {
    pub fn bytes(&self) -> u64 {
        self.info.file.bytes
    }

    pub fn block(&self, at: Pointer, priority: Priority) -> Result<Block> {
        self.file.read_cached(at, priority).map(Block::new)
    }

    /// The key's entry, if it has one here.
    ///
    /// The oldest run has most of the keys, so its filters would take most of the cache, only to
    /// spare missing keys their one read. They are used only if that read would be a long one.
    /// An ID is nearly always missing, so its filter is read in place of an index and a block, and
    /// is kept no longer than that block would be.
    pub fn get<R: Reach>(
        &self,
        key: &[u8],
        fingerprint: Fingerprint,
        is_oldest: bool,
    ) -> Result<Option<Option<Bytes>>, R::Error> {
        let block = |at, priority| R::read(&self.file, at, priority).map(Block::new);
        let top = block(self.info.top, Priority::Index)?;
        let partition: Partition = top.child(top.floor(key));
        let is_id = Stack::of(key) == Stack::Ids;
        let is_ruled_out = || {
            let priority = if is_oldest && is_id { Priority::Data } else { Priority::Index };
            let filter = R::read(&self.file, partition.filter, priority);
            filter.map(|filter| !filter::may_hold(&filter, fingerprint))
        };
        if (!is_oldest || is_id) && is_ruled_out()? {
            return Ok(None);
        }
        let index = block(partition.index, Priority::Index)?;
        let at: Pointer = index.child(index.floor(key));
        if is_oldest && at.length > 2 * BLOCK_BYTES && is_ruled_out()? {
            return Ok(None);
        }
        let data = block(at, Priority::Data)?;
        let (found, value) = data.entry(data.floor(key));
        Ok((found == key).then(|| value.map(Bytes::copy_from_slice)))
    }
}
