//! The limit of a machine's memory, and the simulator's own.
//!
//! Memory is counted at points that a replay reaches too. The simulator can hold less than one
//! machine claims. When it is full it drops pages that look leaked, and goes on counting them. So a
//! leak reaches the machine's limit, and a program that needs those pages again is unsupported.

use super::{Kernel, MEMORY_BYTES, Running, Stop, unsupported};

/// The most that all nodes may really hold. A farm allows a whole build 4 GiB.
const CAPACITY_BYTES: u64 = 3 << 30;
pub(super) const OVER_CAPACITY: &str = "more than 3 GiB of memory in use";
/// The watchdog ends a run that takes so much between two counts.
pub(super) const RESIDENT_BYTES_MAX: u64 = CAPACITY_BYTES + (640 << 20);

/// Linux allows a process 65,530 mappings by default, and the simulator needs some for itself and for
/// programs' files. A machine may allow more, but a run must end in the same way on all.
const REAL_MAPPINGS_MAX: usize = 60_000;
const TOO_MANY_MAPPINGS: &str = "more than 60,000 mappings and gaps between them on all machines";

/// A process is counted whenever it has mapped so much more, and after so many nanoseconds.
const BYTES_PER_COUNT: u64 = 128 << 20;
const COUNT_INTERVAL: u64 = 1_000_000_000;

#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    /// It is counted at its first system call from this time on.
    pub next_count: u64,
    mapped_since_count: u64,
    counted: u64,
}

impl Kernel {
    /// Fails unless there is room for the current process to change its mappings, and for so many copies of it.
    pub(super) fn check_mappings(&self, copies: usize) -> Result<(), Stop> {
        let has_room = self.memory().count_real_mappings(copies) <= REAL_MAPPINGS_MAX;
        if has_room { Ok(()) } else { unsupported(TOO_MANY_MAPPINGS) }
    }

    /// Notes that the current process may write to so many more bytes.
    pub fn note_mapping(&mut self, bytes: u64) {
        let usage = &mut self.process_mut().usage;
        usage.mapped_since_count += bytes;
        if usage.mapped_since_count >= BYTES_PER_COUNT {
            usage.next_count = 0;
        }
    }
}

impl Running<'_> {
    /// Makes a call that changes mappings, if there is room. Counts them afterwards too, so that
    /// what it has freed is not held against other processes.
    pub fn change_mappings<T>(
        &mut self,
        call: impl FnOnce(&mut Self) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        self.check_mappings(0)?;
        let result = call(self);
        self.memory().count_real_mappings(0);
        result
    }

    /// Counts the current process. Says whether it may go on.
    #[cold]
    pub(super) fn check_memory(&mut self) -> bool {
        let (next_count, process) = (self.clock.monotonic + COUNT_INTERVAL, self.process_mut());
        let counted = process.memory.count_bytes();
        let earlier = std::mem::replace(
            &mut process.usage,
            Usage { next_count, mapped_since_count: 0, counted },
        );
        if counted > MEMORY_BYTES {
            self.machine().run_out_of_memory();
        }
        // Filling memory is slow, and the watchdog would take too much of it in one event for a hang.
        // After a large mapping, all that it holds may be new.
        let old = if earlier.mapped_since_count >= BYTES_PER_COUNT { 0 } else { earlier.counted };
        if counted >= old + BYTES_PER_COUNT / 2 {
            self.charge(u64::MAX);
        }
        let memory = &mut self.process_mut().memory;
        if memory.bytes_of_all_nodes() > CAPACITY_BYTES {
            memory.drop_leaked_pages();
            memory.count_bytes();
        }
        memory.bytes_of_all_nodes() <= CAPACITY_BYTES || self.cannot_run(OVER_CAPACITY)
    }
}
