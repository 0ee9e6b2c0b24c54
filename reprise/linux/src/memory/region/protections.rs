//! The protection that pages really have, so that the kernel is asked only for changes.

use crate::sys::pages::{self, Access};
use rangemap::{RangeMap, RangeSet};
use std::ops::Range;

pub(super) fn overlap(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

#[derive(Default)]
pub struct Protections(RangeMap<u64, Access>);

impl Protections {
    /// Records pages that have just been mapped.
    pub fn note(&mut self, range: Range<u64>, access: Access) {
        if !range.is_empty() {
            self.0.insert(range, access);
        }
    }

    pub fn forget(&mut self, range: Range<u64>) {
        self.0.remove(range);
    }

    pub fn at(&self, address: u64) -> Option<Access> {
        self.0.get(&address).copied()
    }

    /// About how many mappings the kernel needs for these pages.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn parts(&self, range: Range<u64>) -> impl Iterator<Item = (Range<u64>, Access)> {
        self.0.overlapping(range.clone()).map(move |(part, &it)| (overlap(part, &range), it))
    }

    /// The longest runs of pages that are recorded.
    pub fn ranges(&self) -> Vec<Range<u64>> {
        RangeSet::from_iter(self.0.iter().map(|it| it.0.clone())).into_iter().collect()
    }

    /// The whole range must be recorded.
    pub fn set(&mut self, range: Range<u64>, access: Access) {
        let differing = self.parts(range).filter(|it| it.1 != access && !it.0.is_empty());
        if let Some(hull) = differing.map(|it| it.0).reduce(|first, last| first.start..last.end) {
            pages::protect(hull.clone(), access);
            self.0.insert(hull, access);
        }
    }

    /// Makes changes that are in order of address, and joins neighbours into one call.
    pub fn set_all(&mut self, mut changes: Vec<(Range<u64>, Access)>) {
        changes.dedup_by(|(later, access), (earlier, same)| {
            let joins = earlier.end == later.start && access == same;
            earlier.end = if joins { later.end } else { earlier.end };
            joins || later.is_empty()
        });
        changes.into_iter().for_each(|(range, access)| self.set(range, access));
    }
}
