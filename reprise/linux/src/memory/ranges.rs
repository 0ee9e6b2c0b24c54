//! A set of addresses.

use rangemap::RangeSet;
use std::ops::Range;

/// Unlike a plain [`RangeSet`], it takes empty ranges too.
#[derive(Clone, Default)]
pub(crate) struct Ranges(RangeSet<u64>);

impl FromIterator<Range<u64>> for Ranges {
    fn from_iter<T: IntoIterator<Item = Range<u64>>>(ranges: T) -> Ranges {
        Ranges(ranges.into_iter().filter(|it| !it.is_empty()).collect())
    }
}

impl Ranges {
    /// Puts a range in the set, or takes it out.
    pub fn set(&mut self, range: Range<u64>, is_member: bool) {
        match is_member {
            _ if range.is_empty() => {}
            true => self.0.insert(range),
            false => self.0.remove(range),
        }
    }

    pub fn without(&self, other: &Ranges) -> Ranges {
        let mut rest = self.clone();
        other.iter().for_each(|it| rest.set(it, false));
        rest
    }

    pub fn contains(&self, address: u64) -> bool {
        self.0.contains(&address)
    }

    #[inline]
    pub fn covers(&self, range: &Range<u64>) -> bool {
        self.0.get(&range.start).is_some_and(|it| range.end <= it.end)
    }

    pub fn overlaps(&self, range: &Range<u64>) -> bool {
        self.0.overlaps(range)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }
}
