//! A set of addresses.

use std::ops::Range;

/// In no order, and without overlaps.
#[derive(Clone, Default)]
pub(crate) struct Ranges(Vec<Range<u64>>);

/// The ranges must not overlap.
impl FromIterator<Range<u64>> for Ranges {
    fn from_iter<T: IntoIterator<Item = Range<u64>>>(ranges: T) -> Ranges {
        Ranges(ranges.into_iter().collect())
    }
}

impl Ranges {
    /// Puts a range in the set, or takes it out.
    pub fn set(&mut self, range: Range<u64>, is_member: bool) {
        let cut = self.0.extract_if(.., |it| it.start < range.end && range.start < it.end);
        let rests = Vec::from_iter(cut.flat_map(|it| [it.start..range.start, range.end..it.end]));
        let kept = rests.into_iter().chain(is_member.then_some(range));
        self.0.extend(kept.filter(|it| !it.is_empty()));
    }

    pub fn without(&self, other: &Ranges) -> Ranges {
        let mut rest = self.clone();
        other.iter().for_each(|it| rest.set(it, false));
        rest
    }

    pub fn contains(&self, address: u64) -> bool {
        self.0.iter().any(|it| it.contains(&address))
    }

    #[inline]
    pub fn covers(&self, range: &Range<u64>) -> bool {
        self.contains(range.start) && Ranges(vec![range.clone()]).without(self).is_empty()
    }

    pub fn overlaps(&self, range: &Range<u64>) -> bool {
        self.0.iter().any(|it| it.start < range.end && range.start < it.end)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }
}
