//! How fast a node that is behind copies. The head keeps writes slower than that (`pace.rs`).

use crate::protocol::timeouts::{CAUGHT_UP_FOR, COPY_RATE_HELD_MAX, COPY_RATE_PERIOD};
use reprise_host::{Instant, Span};

#[derive(Default)]
pub(super) struct CopyRate {
    /// When the present period of measurement began, and the bytes copied since.
    period: Option<(Instant, u64)>,
    /// Bytes a second in the last whole period, and when that ended.
    measured: Option<(u64, Instant)>,
    /// When the node last had no room for more, while it had a rate.
    congested_at: Option<Instant>,
    /// Whether it has lacked room since it last reached the end of its source's log.
    was_congested: bool,
}

impl CopyRate {
    pub(super) fn copied(&mut self, bytes: u64, now: Instant) {
        let Some((began, sum)) = &mut self.period else {
            // These bytes were on their way before the period began.
            self.period = Some((now, 0));
            return;
        };
        *sum = sum.saturating_add(bytes);
        let took = now.since(*began);
        if took >= COPY_RATE_PERIOD {
            self.measured = Some((sum.saturating_mul(1_000_000) / took.as_micros(), now));
            self.period = Some((now, 0));
        }
    }

    /// The node asks for nothing until it has applied more. That is part of the time that copying takes.
    pub(super) fn congested(&mut self, now: Instant) {
        if self.bytes_a_second(now) > 0 {
            self.congested_at = Some(now);
        }
        self.was_congested = true;
    }

    /// The node has logged all that its source had. It may still be too slow to apply it.
    pub(super) fn reached_end(&mut self) {
        if !core::mem::take(&mut self.was_congested) {
            self.end_period();
        }
    }

    /// A node that has caught up copies only as fast as clients write, which is no measure of it.
    pub(super) fn end_period(&mut self) {
        self.period = None;
    }

    /// The rate outlasts the copy, or writes would leave the node behind again before it had joined.
    pub(super) fn bytes_a_second(&self, now: Instant) -> u64 {
        let Some((rate, at)) = self.measured else { return 0 };
        let held = self.congested_at.map_or(Span::ZERO, |it| it.since(at));
        let lasts = COPY_RATE_PERIOD + CAUGHT_UP_FOR * 2 + held.min(COPY_RATE_HELD_MAX);
        if now.since(at) < lasts { rate } else { 0 }
    }
}
