//! The table through which one process's [copies](super::copies) jump to each other.

use crate::sys::PAGE;
use crate::sys::pages::{self, Access};
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::ops::Range;

/// An address goes by its low 16 bits. Each copy checks that it is the one that was meant.
const ENTRIES: usize = 1 << 16;
pub const TABLE_BYTES: u64 = 8 * ENTRIES as u64;
/// The last instruction of a page may reach into the next.
const INSTRUCTION_BYTES_MAX: u64 = 15;

pub fn offset_of_entry(address: u64) -> u64 {
    8 * (address % ENTRIES as u64)
}

pub(super) struct Links {
    pub table: u64,
    /// The code that asks the simulator, which is what an unused entry leads to.
    unlinked: u64,
    /// The addresses that may have an entry, by the number of their page.
    linked: BTreeMap<u64, FxHashSet<u64>>,
}

impl Links {
    pub fn new(table: u64, unlinked: u64) -> Links {
        pages::map(table..table + TABLE_BYTES, Access::All, None);
        pages::write(table, bytemuck::cast_slice(&vec![unlinked; ENTRIES]));
        Links { table, unlinked, linked: BTreeMap::new() }
    }

    pub fn add(&mut self, address: u64, entrance: u64) {
        pages::write(self.table + offset_of_entry(address), &entrance.to_le_bytes());
        self.linked.entry(address / PAGE).or_default().insert(address);
    }

    /// Called when the bytes or the protection of some pages change.
    pub fn remove(&mut self, range: &Range<u64>) {
        let starts = range.start.saturating_sub(INSTRUCTION_BYTES_MAX)..range.end;
        let pages = self.linked.range_mut(starts.start / PAGE..starts.end.div_ceil(PAGE));
        for address in pages.flat_map(|(_, all)| all.extract_if(|it| starts.contains(it))) {
            pages::write(self.table + offset_of_entry(address), &self.unlinked.to_le_bytes());
        }
    }
}
