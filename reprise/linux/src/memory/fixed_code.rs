//! The code of executables that are linked at a fixed address.
//!
//! All nodes that run one such executable share its code, and only their data takes turns. The code
//! itself moves only when a node with another executable runs next.

use crate::loader::Executable;
use crate::sys::pages;
use std::sync::Arc;

/// Each executable has this much room in which to wait.
const PARKING_BYTES: u64 = 2 << 30;

pub(super) struct FixedCode {
    parking: std::ops::Range<u64>,
    known: Vec<Arc<Executable>>,
    in_place: Option<usize>,
}

impl FixedCode {
    pub const fn new(parking: std::ops::Range<u64>) -> FixedCode {
        FixedCode { parking, known: Vec::new(), in_place: None }
    }

    fn parked_at(&self, index: usize) -> u64 {
        self.parking.start + index as u64 * PARKING_BYTES
    }

    /// Moves all of an executable but its writable pages from one base to another.
    fn relocate(&self, index: usize, from: u64, to: u64) {
        let Executable { span, writable, .. } = &*self.known[index];
        let relays = self.known[index].relay_pages();
        for part in [span.start..writable.start, writable.end..span.end].into_iter().chain(relays) {
            if !part.is_empty() {
                pages::relocate(from + part.start..from + part.end, to + part.start);
            }
        }
    }

    /// Puts an executable's code at its own addresses. No data may be there.
    pub fn put_in_place(&mut self, executable: &Arc<Executable>) {
        let known = self.known.iter().position(|it| Arc::ptr_eq(it, executable));
        if known.is_some() && known == self.in_place {
            return;
        }
        if let Some(other) = self.in_place.take() {
            self.relocate(other, 0, self.parked_at(other));
        }
        let index = known.unwrap_or_else(|| self.add(executable));
        self.relocate(index, self.parked_at(index), 0);
        // An emulator gives all the pages that it moves the protection of the first.
        executable.let_code_run(0);
        self.in_place = Some(index);
    }

    fn add(&mut self, executable: &Arc<Executable>) -> usize {
        let unused = self.known.iter().position(|it| Arc::strong_count(it) == 1);
        let index = unused.unwrap_or(self.known.len());
        assert!(
            self.parked_at(index) < self.parking.end,
            "too many executables with a fixed address"
        );
        self.known.splice(index..self.known.len().min(index + 1), [executable.clone()]);
        executable.map(self.parked_at(index));
        index
    }
}
