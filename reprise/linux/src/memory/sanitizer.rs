//! The addresses of AddressSanitizer, whose own runtime runs unchanged. See journal/address-sanitizer.md.
//!
//! It maps terabytes at fixed addresses, for its shadow and its allocator, and touches little of them.
//! All its processes take turns at those addresses, and each has pages only where it needs them.

use super::arena::ALL_SLOTS;
use super::{AddressSpace, Purpose};
use crate::errno::{ENOMEM, Result};
use crate::sys::pages::Access;
use crate::sys::{GUEST_RANGE, SANITIZER_RANGES};
use std::ops::Range;

/// A mapping up to this size may be given to a system call, so it has its pages at once.
const AT_ONCE_BYTES_MAX: u64 = 64 << 20;
/// A larger one gets so many at each fault.
const BLOCK_BYTES: u64 = 64 << 10;
/// Its allocator reserves more than this.
const ALLOCATOR_BYTES_MIN: u64 = 1 << 40;

impl AddressSpace {
    /// Makes an anonymous mapping if it is the sanitizer's, and gives its address. The first is that of
    /// the lowest shadow, which no other program asks for.
    pub fn map_for_sanitizer(
        &mut self,
        fixed_at: Option<u64>,
        length: u64,
        access: Access,
    ) -> Option<Result<u64>> {
        let [low_shadow, _, allocator] = SANITIZER_RANGES;
        if fixed_at == Some(low_shadow.start) && self.seats.sanitizer.is_none() {
            self.seats = self.arena.seat_sanitizer(self.id);
        }
        self.seats.sanitizer?;
        let Some(start) = fixed_at else {
            // Later versions let the kernel place their allocator.
            let is_allocator = access == Access::None && length >= ALLOCATOR_BYTES_MIN;
            return is_allocator.then_some(Ok(allocator.start));
        };
        (start >= low_shadow.start && !ALL_SLOTS.contains(&start)).then_some(())?;
        let range = start..start.saturating_add(length);
        if start < ALL_SLOTS.start && range.end > ALL_SLOTS.start {
            return Some(Err(ENOMEM));
        }
        self.unmap(range.clone());
        self.marks.on_demand.set(range.clone(), access != Access::None);
        let is_wanted_now = access != Access::None && length <= AT_ONCE_BYTES_MAX;
        Some(if is_wanted_now { self.give_pages(range) } else { Ok(()) }.map(|()| start))
    }

    /// Gives pages to an address that has faulted, if that is all it lacks.
    pub fn give_pages_on_demand(&mut self, address: u64) -> Option<Result<()>> {
        let whole = self.marks.on_demand.iter().find(|range| range.contains(&address))?;
        let block = address / BLOCK_BYTES * BLOCK_BYTES;
        Some(self.give_pages(whole.start.max(block)..whole.end.min(block + BLOCK_BYTES)))
    }

    fn give_pages(&mut self, range: Range<u64>) -> Result<()> {
        let holds = |bounds: &Range<u64>| bounds.start <= range.start && range.end <= bounds.end;
        let is_guests =
            SANITIZER_RANGES.iter().any(holds) || holds(&(GUEST_RANGE.start..ALL_SLOTS.start));
        if !is_guests || !self.arena.lend_to_sanitizer(&range) {
            return Err(ENOMEM);
        }
        self.mappings.borrowed.set(range.clone(), true);
        self.map_at(range, Purpose::Data)
    }
}
