//! Clocks, and timers on them.

use crate::{Instant, Span, TimerId, WallTime};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

fn micros(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1_000
}

/// Unlike `CLOCK_MONOTONIC`, this clock runs on while the machine is suspended, so a lease does
/// not outlive a suspension.
pub fn now() -> Instant {
    Instant(Span::micros(micros(ClockId::Boottime).unsigned_abs()))
}

pub fn wall_time() -> WallTime {
    WallTime(micros(ClockId::Realtime))
}

/// The processor time that this thread has used.
pub fn used_by_thread() -> Duration {
    Duration::from_micros(micros(ClockId::ThreadCPUTime).unsigned_abs())
}

/// When each timer is due, indexed by its ID.
#[derive(Default)]
pub struct Timers(Vec<Option<Instant>>);

impl Timers {
    pub fn set(&mut self, TimerId(timer): TimerId, due: Instant) {
        let timer = usize::from(timer);
        self.0.resize(self.0.len().max(timer + 1), None);
        self.0[timer] = Some(due);
    }

    pub fn earliest(&self) -> Option<Instant> {
        self.0.iter().flatten().copied().min()
    }

    /// Clears and returns the earliest timer, if it was due before `limit`.
    pub fn take_due_before(&mut self, limit: Instant) -> Option<TimerId> {
        let earliest = self.earliest().filter(|&due| due < limit)?;
        let timer = self.0.iter().position(|&due| due == Some(earliest))?;
        self.0[timer] = None;
        Some(TimerId(timer as u8))
    }
}
