//! When each operation is due. A slow store makes operations late, and never makes them fewer.

use crate::store::record::Clock;
use std::ops::Range;
use std::time::Duration;

/// The most that one connection takes at once.
const BATCH_MAX: u64 = 256;
/// An operation that no connection could take for this long is given up, and counts as failed.
const OVERDUE_MICROS: i64 = 5_000_000;

/// Evenly spaced operations, numbered from zero.
pub struct Timetable {
    clock: Clock,
    pace: Pace,
    next: u64,
}

/// Turns numbers into times, and back.
#[derive(Clone, Copy)]
pub struct Pace {
    pub began: i64,
    pub rate: u64,
}

impl Pace {
    pub fn due(self, number: u64) -> i64 {
        self.began + (number * 1_000_000).div_ceil(self.rate) as i64
    }

    /// How many are due at or before `time`.
    pub fn count_by(self, time: i64) -> u64 {
        u64::try_from(time - self.began).map_or(0, |micros| micros * self.rate / 1_000_000 + 1)
    }
}

impl Timetable {
    pub fn new(clock: Clock, pace: Pace) -> Timetable {
        Timetable { clock, pace, next: 0 }
    }

    /// Waits for `gather`, and until something is due. Gives the numbers of all that then is.
    pub fn take(&mut self, gather: Duration) -> Range<u64> {
        let now = self.clock.micros();
        if self.pace.count_by(now) < self.next + BATCH_MAX {
            let wait = (self.pace.due(self.next) - now).max(0);
            std::thread::sleep(Duration::from_micros(wait as u64).max(gather));
        }
        let now = self.clock.micros();
        let first = self.next.max(self.pace.count_by(now - OVERDUE_MICROS));
        self.next = self.pace.count_by(now).clamp(first, first + BATCH_MAX);
        first..self.next
    }
}
