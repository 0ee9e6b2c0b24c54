//! Where things lie in the file.
//!
//! ```text
//! header, header | slots, 512 data pages | slots, 512 data pages | ...
//! ```
//!
//! Each group begins with two slots for every level of the checksum tree. A node lives in the
//! first group that it covers, so most slots above the lowest level stay holes. Everything is
//! aligned to a page, so no write shares a sector with bytes that must survive it.

use chainkv_core::engine::StorageError;
use reprise_host::{DiskError, File};

/// The size of redb's pages, and of the checksum tree's nodes.
pub const PAGE_BYTES: usize = 4096;

/// The checksums in one node.
pub const FANOUT: u64 = PAGE_BYTES as u64 / 8;

/// The height of the checksum tree, enough for 256 TiB.
pub const LEVELS: u32 = 4;

/// The number of copies of the header.
pub const HEADER_COPIES: usize = 2;

const SLOT_PAGES: u64 = 2 * LEVELS as u64;

/// The offset of a copy of the header.
pub fn header_offset(copy: usize) -> u64 {
    (copy * PAGE_BYTES) as u64
}

/// The offset of one of the two slots of a node of the checksum tree.
pub fn node_offset(level: u32, index: u64, slot: u64) -> u64 {
    offset_in_group(index * FANOUT.pow(level), 2 * u64::from(level) + slot)
}

/// The offset of a data page.
pub fn page_offset(page: u64) -> u64 {
    offset_in_group(page / FANOUT, SLOT_PAGES + page % FANOUT)
}

fn offset_in_group(group: u64, page: u64) -> u64 {
    (HEADER_COPIES as u64 + group * (SLOT_PAGES + FANOUT) + page) * PAGE_BYTES as u64
}

/// Reads bytes that are known to have been written, so that their absence is damage.
pub fn read_written(file: &dyn File, offset: u64, buffer: &mut [u8]) -> Result<(), StorageError> {
    file.read(offset, buffer).map_err(|error| match error {
        DiskError::PastEnd => {
            StorageError::Damaged(format!("the engine's file is cut short near byte {offset}"))
        }
        other => other.into(),
    })
}
