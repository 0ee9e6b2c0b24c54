//! The record of which addresses `mmap` has handed out.

use super::ranges::Ranges;
use std::collections::BTreeMap;
use std::ops::Range;

/// What a mapping is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Data,
    /// Data of which a child gets only zeros.
    WipedOnFork,
    /// A private copy of a file, which may differ from it only if it has been writable.
    File,
    WritableFile,
    SharedFile,
    Stack,
    /// It only holds addresses, with `PROT_NONE`. Runtimes reserve gigabytes this way, and those
    /// pages need not be cleared or copied.
    Reserved,
}

#[derive(Clone)]
pub(super) struct Mappings {
    bounds: Range<u64>,
    /// Addresses below the bounds, which are handed out only to a program that names them.
    pub borrowed: Ranges,
    /// By start, with their ends.
    all: BTreeMap<u64, (u64, Purpose)>,
}

impl Mappings {
    pub fn new(bounds: Range<u64>) -> Mappings {
        Mappings { bounds, borrowed: Ranges::default(), all: BTreeMap::new() }
    }

    pub fn end(&self) -> u64 {
        self.bounds.end
    }

    pub fn may_hold(&self, range: &Range<u64>) -> bool {
        self.bounds.start <= range.start && range.end <= self.bounds.end
            || self.borrowed.covers(range)
    }

    fn last_in(&self, range: &Range<u64>) -> Option<(Range<u64>, Purpose)> {
        let (&start, &(end, purpose)) = self.all.range(..range.end).next_back()?;
        (end > range.start && !range.is_empty()).then_some((start..end, purpose))
    }

    pub fn is_free(&self, range: &Range<u64>) -> bool {
        self.may_hold(range) && self.last_in(range).is_none()
    }

    /// The hinted address if it is free, or else the lowest that is.
    pub fn find_room(&self, hint: u64, length: u64) -> Option<u64> {
        if self.is_free(&(hint..hint.saturating_add(length))) {
            return Some(hint);
        }
        let mut free_from = self.bounds.start;
        for (&start, &(end, _)) in self.all.range(self.bounds.clone()) {
            if start - free_from >= length {
                break;
            }
            free_from = end;
        }
        (self.bounds.end - free_from >= length).then_some(free_from)
    }

    /// The range must be free.
    pub fn insert(&mut self, range: Range<u64>, purpose: Purpose) {
        self.all.insert(range.start, (range.end, purpose));
    }

    /// Frees a range, and returns what was mapped there.
    fn cut(&mut self, range: Range<u64>) -> Vec<(Range<u64>, Purpose)> {
        let mut removed = Vec::new();
        while let Some((found, purpose)) = self.last_in(&range) {
            self.all.remove(&found.start);
            for rest in [found.start..range.start, range.end..found.end] {
                if !rest.is_empty() {
                    self.insert(rest, purpose);
                }
            }
            removed.push((found.start.max(range.start)..found.end.min(range.end), purpose));
        }
        removed
    }

    /// Frees a range, and returns the parts of it that may hold data.
    pub fn remove(&mut self, range: Range<u64>) -> Vec<Range<u64>> {
        self.cut(range).into_iter().filter(|it| it.1 != Purpose::Reserved).map(|it| it.0).collect()
    }

    pub fn change(&mut self, range: Range<u64>, from: Purpose, to: Purpose) {
        for part in self.parts(range, |purpose| purpose == from) {
            self.cut(part.clone());
            self.insert(part, to);
        }
    }

    pub fn anonymous_in(&self, range: Range<u64>) -> Vec<Range<u64>> {
        self.parts(range, |purpose| {
            matches!(purpose, Purpose::Data | Purpose::WipedOnFork | Purpose::Stack)
        })
    }

    pub fn private_in(&self, range: Range<u64>) -> Vec<Range<u64>> {
        self.parts(range, |purpose| !matches!(purpose, Purpose::SharedFile | Purpose::Reserved))
    }

    pub fn parts(&self, range: Range<u64>, is_wanted: impl Fn(Purpose) -> bool) -> Vec<Range<u64>> {
        let overlapping = self.all.range(..range.end).rev().take_while(|it| it.1.0 > range.start);
        let wanted = overlapping.filter(|(_, (_, purpose))| is_wanted(*purpose));
        wanted.map(|(&start, &(end, _))| start.max(range.start)..end.min(range.end)).collect()
    }

    /// The mappings that may hold data, with neighbours joined.
    pub fn accessible(&self) -> Vec<Range<u64>> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for (&start, &(end, _)) in self.all.iter().filter(|it| it.1.1 != Purpose::Reserved) {
            match ranges.last_mut() {
                Some(last) if last.end == start && end - last.start < 64 << 20 => last.end = end,
                _ => ranges.push(start..end),
            }
        }
        ranges
    }

    pub fn start_of_stack(&self, address: u64) -> Option<u64> {
        let (range, purpose) = self.last_in(&(address.saturating_sub(1)..address))?;
        (purpose == Purpose::Stack).then_some(range.start)
    }
}
