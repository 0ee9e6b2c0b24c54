//! Executables that are linked at a fixed address.
//!
//! All processes that run one such executable share its code, and its static data is a region. Where
//! two executables overlap, the pages of the one that is not running are moved to a *parking area*.

use super::region::Region;
use crate::loader::Executable;
use crate::sys::pages::{self, Access};
use rangemap::RangeMap;
use std::ops::Range;
use std::sync::Arc;

/// Each executable has this much room in which to wait.
const PARKING_BYTES: u64 = 2 << 30;

struct Known {
    executable: Arc<Executable>,
    /// Of all but its static data.
    protections: RangeMap<u64, Access>,
}

/// Its methods take the regions of the executables, in the order of their numbers.
pub(super) struct FixedCode {
    parking: Range<u64>,
    known: Vec<Known>,
    /// Whose pages are at each address.
    in_place: RangeMap<u64, usize>,
    latest: Option<usize>,
}

impl FixedCode {
    pub fn new(parking: Range<u64>) -> FixedCode {
        FixedCode { parking, known: Vec::new(), in_place: RangeMap::new(), latest: None }
    }

    pub fn capacity(&self) -> usize {
        ((self.parking.end - self.parking.start) / PARKING_BYTES) as usize
    }

    fn parked_at(&self, number: usize) -> u64 {
        self.parking.start + number as u64 * PARKING_BYTES
    }

    /// Moves part of an executable from one base to another. Most kernels move pages with several
    /// protections slowly, and an emulator gives them all that of the first.
    fn relocate(
        &self,
        number: usize,
        range: &Range<u64>,
        [from, to]: [u64; 2],
        regions: &[Region],
    ) {
        let code = self.known[number].protections.overlapping(range);
        let code = code.map(|(it, _)| it.start.max(range.start)..it.end.min(range.end));
        for part in code.chain(regions[number].real.parts(range.clone()).map(|it| it.0)) {
            pages::relocate(from + part.start..from + part.end, to + part.start);
        }
    }

    /// Puts an executable at its own addresses.
    #[inline]
    pub fn put_in_place(&mut self, number: usize, regions: &[Region]) {
        if self.latest.replace(number) != Some(number) {
            self.move_in(number, regions);
        }
    }

    fn move_in(&mut self, number: usize, regions: &[Region]) {
        let executable = &self.known[number].executable;
        for range in [executable.span.clone()].into_iter().chain(executable.relay_pages()) {
            let mut missing = Vec::from_iter(self.in_place.gaps(&range));
            for (held, &other) in self.in_place.overlapping(&range).filter(|it| *it.1 != number) {
                let part = held.start.max(range.start)..held.end.min(range.end);
                self.relocate(other, &part, [0, self.parked_at(other)], regions);
                missing.push(part);
            }
            for part in missing {
                self.relocate(number, &part, [self.parked_at(number), 0], regions);
            }
            self.in_place.insert(range, number);
        }
    }

    /// An executable's number. One that is new is mapped in its parking area.
    pub fn number_of(&mut self, executable: &Arc<Executable>, regions: &mut [Region]) -> usize {
        if let Some(number) =
            self.known.iter().position(|it| Arc::ptr_eq(&it.executable, executable))
        {
            return number;
        }
        let unused = self.known.iter().position(|it| Arc::strong_count(&it.executable) == 1);
        let number = unused.unwrap_or(self.known.len());
        assert!(number < self.capacity(), "too many executables with a fixed address");
        let left = self.in_place.iter().filter(|it| *it.1 == number).map(|it| it.0.clone());
        for range in Vec::from_iter(left) {
            pages::unmap(range.clone());
            self.in_place.remove(range);
        }
        let new = Known { executable: executable.clone(), protections: executable.protections() };
        self.known.splice(number..self.known.len().min(number + 1), [new]);
        self.latest = None;

        let (base, data) = (self.parked_at(number), executable.writable.clone());
        executable.map(base);
        if !data.is_empty() {
            super::arena::map_without_access(base + data.start..base + data.end);
        }
        regions[number].real = Default::default();
        regions[number].real.note(data, Access::None);
        number
    }
}
