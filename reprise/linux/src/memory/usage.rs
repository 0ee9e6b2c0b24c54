//! How much memory a process holds.
//!
//! Which pages are really in memory depends on earlier runs. Which are not all zeros does not, so
//! those are counted.

use super::{AddressSpace, Purpose};
use crate::sys::PAGE;
use crate::sys::pages::Access;
use std::ops::Range;

/// A process that holds less than this counts as empty, which can mostly be told without reading it.
const SMALL_BYTES: u64 = 256 << 20;

fn bytes_in(ranges: impl IntoIterator<Item = Range<u64>>) -> u64 {
    ranges.into_iter().map(|it| it.end - it.start).sum()
}

impl AddressSpace {
    /// The runs of pages that hold data, in order.
    fn filled(&self) -> Vec<Range<u64>> {
        self.filled_among(self.used())
    }

    fn readable_among(&self, ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let mut readable = Vec::new();
        for range in ranges {
            let mut end = range.end;
            let unreadable = self.protected_pages(range.clone()).filter(|it| it.1 == Access::None);
            for pages in unreadable.map(|it| it.0).chain(Some(range.start..range.start)) {
                readable.extend(Some(pages.end..end).filter(|it| !it.is_empty()));
                end = pages.start;
            }
        }
        readable
    }

    fn filled_among(&self, ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let not_zero = |range: Range<u64>| {
            self.in_region(range.start, |it, member| it.not_zero(member, range.clone()))
        };
        let mut filled = Vec::from_iter(self.readable_among(ranges).into_iter().flat_map(not_zero));
        filled.sort_by_key(|it| it.start);
        filled
    }

    /// Whether the program has stored anything in the anonymous mappings of a range.
    pub fn has_data_in(&self, range: &Range<u64>) -> bool {
        !self.filled_among(self.mappings.anonymous_in(range.clone())).is_empty()
    }

    /// A hash of all that the program can have stored.
    pub fn hash_of_data(&self) -> u64 {
        let (mut hash, mut bytes) = (0, [0; PAGE as usize]);
        let statics = self
            .modules
            .iter()
            .map(|it| it.base + it.executable.writable.start..it.base + it.executable.writable.end);
        for page in statics.chain(self.filled()).flat_map(|it| it.step_by(PAGE as usize)) {
            if self.read_bytes(page, &mut bytes).is_ok() {
                hash = xxhash_rust::xxh3::xxh3_64_with_seed(&bytes, hash ^ page);
            }
        }
        hash
    }

    /// Counts the bytes that it holds, apart from files' pages, which Linux could write out.
    pub fn count_bytes(&mut self) -> u64 {
        let at_most =
            |it: Range<u64>| self.in_region(it.start, |region, _| region.bytes_held_at_most(it));
        // A database may map gigabytes beyond the end of its file.
        let readable = self.readable_among(self.used());
        let may_be_large = bytes_in(readable.clone()) >= SMALL_BYTES
            && readable.into_iter().map(at_most).sum::<u64>() >= SMALL_BYTES;
        let filled = may_be_large.then(|| self.filled());
        let filled = filled.filter(|it| bytes_in(it.clone()) >= SMALL_BYTES).unwrap_or_default();
        let is_file = |it| matches!(it, Purpose::File | Purpose::SharedFile);
        let of_files =
            bytes_in(filled.iter().flat_map(|it| self.mappings.parts(it.clone(), is_file)));
        let held = bytes_in(filled);
        self.is_large |= held >= SMALL_BYTES;
        self.arena.note_held_bytes(self.id, held);
        held - of_files + bytes_in(self.marks.dropped.iter())
    }

    /// What all nodes' processes really held when they were last counted.
    pub fn bytes_of_all_nodes(&self) -> u64 {
        self.arena.held_bytes()
    }

    /// About how many mappings the real kernel needs for all nodes, if this process is copied so
    /// many times. It needs one for each run of pages that have the same protection.
    pub fn count_real_mappings(&self, copies: usize) -> usize {
        let runs = self.protected.windows(2).map(|pair| match (pair[0], pair[1]) {
            ((_, end, _), (start, ..)) if end < start => 2,
            ((.., one), (.., other)) => usize::from(one != other),
        });
        let count = runs.sum();
        self.arena.note_real_mappings(self.id, count) + copies * count
    }

    /// Throws away pages that are likely to have been leaked: long runs, but neither the first nor
    /// the last that the process filled.
    pub fn drop_leaked_pages(&mut self) {
        const KEPT_BYTES: u64 = 128 << 20;
        const RUN_BYTES_MIN: u64 = 512 << 10;
        let filled = self.filled();
        let (mut before, mut after) = (0, bytes_in(filled.iter().cloned()));
        for run in filled {
            after -= run.end - run.start;
            let start = run.start + KEPT_BYTES.saturating_sub(before);
            let end = run.end.saturating_sub(KEPT_BYTES.saturating_sub(after));
            before += run.end - run.start;
            if start + RUN_BYTES_MIN <= end && !self.has_shared(&(start..end)) {
                for part in self.mappings.parts(start..end, |it| it == Purpose::Data) {
                    self.withdraw(part.clone());
                    self.marks.dropped.set(part, true);
                }
            }
        }
    }
}
