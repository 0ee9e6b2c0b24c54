//! Anonymous memory that a process shares with those that it has forked, at the same addresses.

use super::AddressSpace;
use super::ranges::Ranges;
use std::ops::Range;

impl AddressSpace {
    /// The pages that a child is to share. Code is left out, since one process could change it
    /// after it had been searched for another.
    pub(super) fn pages_to_share(&self) -> Ranges {
        self.marks.shared.without(&self.marks.runnable)
    }

    pub fn can_share_all(&self) -> bool {
        self.marks.shared.without(&self.pages_to_share()).is_empty()
    }

    /// The parts of a range that a `fork` has shared.
    pub(super) fn shared_parts(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        self.arena.region(self.seats.slot).shared_parts(self.seats.slot.member, range)
    }

    /// Leaves the shared pages of a range to the relatives that still map them, and gets zeros.
    pub(super) fn stop_sharing(&mut self, range: &Range<u64>) {
        self.shared_parts(range).into_iter().for_each(|part| self.withdraw(part));
    }

    pub fn has_shared(&self, range: &Range<u64>) -> bool {
        !self.shared_parts(range).is_empty()
    }

    /// Whether two address spaces have the very same page at an address.
    pub fn shares_page_with(&self, other: &AddressSpace, address: u64) -> bool {
        let (own, other) = (self.seats.slot, other.seats.slot);
        own.region == other.region
            && self.arena.region(own).is_shared_by([own.member, other.member], address)
    }
}
