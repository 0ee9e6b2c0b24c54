//! How fast a node that is behind copies. The head keeps writes slower than that (`pace.rs`).

use crate::protocol::timeouts::{CAUGHT_UP_FOR, COPY_RATE_PERIOD};
use reprise_host::Instant;

#[derive(Default)]
pub(super) struct CopyRate {
    /// When the present period of measurement began, and the bytes copied since.
    period: Option<(Instant, u64)>,
    /// Bytes a second in the last whole period, and when that ended.
    measured: Option<(u64, Instant)>,
}

impl CopyRate {
    pub(super) fn copied(&mut self, bytes: u64, now: Instant) {
        let (began, sum) = self.period.get_or_insert((now, 0));
        *sum = sum.saturating_add(bytes);
        let took = now.since(*began);
        if took >= COPY_RATE_PERIOD {
            self.measured = Some((sum.saturating_mul(1_000_000) / took.as_micros(), now));
            self.period = Some((now, 0));
        }
    }

    /// A node that has caught up copies only as fast as clients write, which is no measure of it.
    pub(super) fn end_period(&mut self) {
        self.period = None;
    }

    /// The rate outlasts the copy, or writes would leave the node behind again before it had joined.
    pub(super) fn bytes_a_second(&self, now: Instant) -> u64 {
        let lasts = COPY_RATE_PERIOD + CAUGHT_UP_FOR * 2;
        self.measured.filter(|&(_, at)| now.since(at) < lasts).map_or(0, |(rate, _)| rate)
    }
}
