//! Address hints that Linux would follow, and the simulator cannot.
//!
//! A process may have only its own part of the real address space, so `mmap` gives it another
//! address. Most runtimes hint, and cope with that. One that fails before it has made use of
//! another address may have needed its own, and is not blamed.

use super::processes::Refusal;
use super::{Kernel, ProcessId};
use std::ops::Range;

/// The addresses that Linux hands out.
const USER_ADDRESSES: Range<u64> = 0x1_0000..0x7fff_ffff_f000;

pub(super) struct MissedHint {
    process: ProcessId,
    /// What the program got instead, and when.
    given: Range<u64>,
    at: u64,
}

impl Kernel {
    /// Whether Linux could have a range free, although this process cannot have it here.
    pub(super) fn is_foreign(&self, range: &Range<u64>) -> bool {
        USER_ADDRESSES.start <= range.start
            && range.end <= USER_ADDRESSES.end
            && !self.memory().owns(range)
    }

    /// Notes where `mmap` has put a mapping whose address was not fixed.
    pub(super) fn note_placement(&mut self, hint: u64, given: Range<u64>) {
        let length = given.end - given.start;
        if self.is_foreign(&(hint..hint.saturating_add(length))) {
            let (process, at) = (self.current_process, self.clock.monotonic);
            self.missed_hint = Some(MissedHint { process, given, at });
        } else {
            self.missed_hint.take_if(|missed| missed.given.end - missed.given.start <= length);
        }
    }

    /// Notes that the program is preparing some pages for use.
    pub(super) fn note_use_of(&mut self, address: u64) {
        self.missed_hint.take_if(|missed| missed.given.contains(&address));
    }

    /// Notes that the program is about to give some pages up.
    pub(super) fn note_release_of(&mut self, address: u64) {
        let memory = &self.processes[self.current_process].memory;
        self.missed_hint.take_if(|it| it.given.contains(&address) && memory.has_data_in(&it.given));
    }

    /// Makes a refusal of the hint that an ending process has not got over, if there is one.
    pub(super) fn refuse_missed_hint(&mut self, id: ProcessId) {
        if let Some(MissedHint { given, at, .. }) = self.missed_hint.take_if(|it| it.process == id)
            && !self.processes[id].memory.has_data_in(&given)
            && self.threads.get(self.current).is_some()
        {
            let call = "mmap at an address of the program's choice".into();
            self.refused = Some(Refusal { call, stack: self.stack(self.current), at });
        }
    }
}
