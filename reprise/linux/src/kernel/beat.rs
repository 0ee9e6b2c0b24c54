//! Makes threads that sleep for different times wake together.
//!
//! Linux may end any timed wait late, and gathers timers to save power. Sessions that sleep between
//! their requests then send them all at once. See `journal/pace.md`.

use super::{Kernel, NEVER};

/// A wait keeps to a beat of less than this many times its length, so polling is slowed only so much.
const STRETCH_MAX: u64 = 4;

impl Kernel {
    /// Puts off the end of the wait that the current thread has just begun.
    #[inline]
    pub(super) fn wake_on_the_beat(&mut self) {
        let wakes_at = self.thread().wakes_at;
        if self.beat == 0 || wakes_at == NEVER {
            return;
        }
        let (mut beat, length) = (self.beat, wakes_at.saturating_sub(self.clock.monotonic));
        // Each beat's moments are among those of the shorter ones.
        while beat > 1 && beat / STRETCH_MAX >= length {
            beat /= 2;
        }
        // All machines have the same wall clock, unless a fault has struck them.
        let lateness = self.clock.wall_at(wakes_at).wrapping_neg() % beat;
        self.call().lateness = lateness;
        self.thread().wakes_at = wakes_at.saturating_add(lateness);
    }
}
