//! The two ways in which a process can have addresses outside its slot.

use super::arena::{CHUNK, LENT, SLOT_BYTES};
use super::{AddressSpace, Purpose};
use crate::sys::pages::Access;
use std::ops::Range;

/// Half of what Linux has to give.
const RESERVATION_BYTES_MAX: u64 = 64 << 40;
/// How much of a reservation that is larger than a slot can be used.
const USABLE_BYTES: u64 = 32 << 30;
const BORROWED_CHUNKS_MAX: u64 = 64;

impl AddressSpace {
    /// Makes a range one where `mmap` may map, if it consists of whole chunks that can be lent, and
    /// that no unrelated process has.
    /// A program that `insists` on part of a chunk gets all of it.
    pub fn borrow(&mut self, range: Range<u64>, insists: bool) {
        let is_whole = (range.start | range.end).is_multiple_of(CHUNK);
        let can_be_lent = LENT.iter().any(|it| it.start <= range.start && range.end <= it.end);
        if !(can_be_lent && (is_whole || insists)) || self.seats.sanitizer.is_some() {
            return;
        }
        let range = range.start / CHUNK * CHUNK..range.end;
        let chunks =
            range.step_by(CHUNK as usize).filter(|&it| !self.mappings.may_hold(&(it..it + CHUNK)));
        let chunks = Vec::from_iter(chunks);
        let earlier: u64 = self.mappings.borrowed.iter().map(|it| it.end - it.start).sum();
        let count = earlier / CHUNK + chunks.len() as u64;
        if count <= BORROWED_CHUNKS_MAX && self.arena.lend(self.seats.slot, &chunks) {
            for chunk in chunks {
                self.mappings.borrowed.set(chunk..chunk + CHUNK, true);
                self.record_protection(chunk..chunk + CHUNK, Access::None);
            }
        }
    }

    /// Reserves more addresses than a slot has, once. Only the start is really the process's own.
    /// The rest is its *overhang*, in which nothing can be mapped or given access.
    pub fn reserve_with_overhang(&mut self, length: u64) -> Option<u64> {
        let start = self.anonymous_end + USABLE_BYTES;
        let usable = start..start + USABLE_BYTES;
        (SLOT_BYTES..=RESERVATION_BYTES_MAX).contains(&length).then_some(())?;
        (usable.end < self.mappings.end() && self.is_free(&(start..self.mappings.end())))
            .then_some(())?;
        self.map_at(usable.clone(), Purpose::Reserved).ok()?;
        self.marks.overhang.set(usable.end..start + length, true);
        self.mappings.insert(usable.end..self.mappings.end(), Purpose::Reserved);
        Some(start)
    }
}
