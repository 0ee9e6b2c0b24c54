//! Notes which ranges of an executable's code run, for line coverage.
//!
//! A watched range is filled with traps in each copy that is mapped. Wherever a thread enters it,
//! the code is put back. The thread is charged nothing, so no run is changed.

use super::Executable;
use super::patches::TRAP;
use crate::sys::PAGE;
use crate::sys::pages::{self, Access};
use rangemap::RangeMap;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

pub(super) struct Watched {
    range: Range<u64>,
    /// As the rewriter left it. It is read from the first copy that is mapped.
    code: OnceLock<Vec<u8>>,
    has_run: AtomicBool,
    is_reported: AtomicBool,
}

impl Executable {
    /// Watches these ranges in the copies that are mapped from now on. Only the first call counts.
    pub fn watch_code(&self, ranges: &[Range<u64>]) {
        let mut pieces =
            RangeMap::from_iter(ranges.iter().filter(|it| !it.is_empty()).cloned().zip(0..));
        // A patch is one instruction, though it may cover the ends of two ranges.
        for (patch, number) in self.stubs.patches.iter().zip(ranges.len()..) {
            if pieces.overlaps(&patch.range()) {
                pieces.insert(patch.range(), number);
            }
        }
        let protections = self.protections();
        let may_run = |address| protections.get(&address) == Some(&Access::Code);
        let pieces = pieces.into_iter().map(|(range, _)| range);
        let watched =
            pieces.filter(|it| may_run(it.start) && may_run(it.end - 1)).map(|range| Watched {
                range,
                code: OnceLock::new(),
                has_run: false.into(),
                is_reported: false.into(),
            });
        self.watched.get_or_init(|| watched.collect());
    }

    /// The watched ranges that have run since the last call.
    pub fn take_code_that_ran(&self) -> Vec<Range<u64>> {
        let ran = self
            .watched()
            .iter()
            .filter(|it| it.has_run.load(Relaxed) && !it.is_reported.swap(true, Relaxed));
        ran.map(|it| it.range.clone()).collect()
    }

    /// Puts traps in a copy that has just been mapped. They may outlast the run.
    pub fn set_traps(&self, base: u64) {
        let (Some(first), Some(last)) = (self.watched().first(), self.watched().last()) else {
            return;
        };
        self.change_code(base, first.range.start..last.range.end, || {
            for Watched { range, code, has_run, .. } in self.watched() {
                let length = (range.end - range.start) as usize;
                code.get_or_init(|| read(base + range.start, length));
                if !has_run.load(Relaxed) {
                    pages::write(base + range.start, &vec![TRAP; length]);
                }
            }
        });
        self.let_code_run(base);
    }

    /// Handles an illegal instruction at an address. Returns whether it was one of those traps.
    pub fn remove_trap(&self, base: u64, address: u64) -> bool {
        let all = self.watched();
        let next = all.get(all.partition_point(|it| it.range.end <= address));
        let Some(Watched { range, code, has_run, .. }) =
            next.filter(|it| it.range.contains(&address))
        else {
            return false;
        };
        has_run.store(true, Relaxed);
        let is_missing = |code: &&Vec<u8>| **code != read(base + range.start, code.len());
        let Some(code) = code.get().filter(is_missing) else { return false };
        self.change_code(base, range.clone(), || pages::write(base + range.start, code));
        let (start, end) = (range.start / PAGE * PAGE, range.end.next_multiple_of(PAGE));
        pages::protect(base + start..base + end, Access::Code);
        true
    }

    fn watched(&self) -> &[Watched] {
        self.watched.get().map_or(&[], Vec::as_slice)
    }
}

fn read(address: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    pages::read(address, &mut bytes);
    bytes
}
