//! How many bytes the head may log. An entry in the log must travel the whole chain however late it
//! is, so a load that is too high has to wait before the log, where it can still be turned away.

use crate::window::{TICKS_A_SECOND, Window};
use alloc::collections::VecDeque;

/// This much may be uncommitted however small the window is.
const WINDOW_BYTES_MIN: u64 = 1 << 20;

/// Writes are slowed down for a node that is catching up to no less than one part in this many, and
/// to no less than [`RATE_MIN`] bytes a second. A node that needs more is not worth the wait.
const SLOWDOWN_MAX: u64 = 10;
const RATE_MIN: u64 = 512 << 10;

#[derive(Default)]
pub(super) struct Pace {
    /// The index and the weight of each uncommitted entry, and the sum of those weights.
    uncommitted: VecDeque<(u64, u64)>,
    uncommitted_bytes: u64,
    window: Window,
    slowdown: Option<Slowdown>,
}

struct Slowdown {
    /// Bytes a second before it began.
    free_rate: u64,
    /// What may still be logged in this tick. A long entry can overdraw it.
    credit: i64,
}

impl Pace {
    pub(super) fn has_room(&self) -> bool {
        self.uncommitted_bytes < self.window.bytes().max(WINDOW_BYTES_MIN)
            && self.slowdown.as_ref().is_none_or(|it| it.credit > 0)
    }

    pub(super) fn logged(&mut self, index: u64, bytes: u64) {
        self.uncommitted.push_back((index, bytes));
        self.uncommitted_bytes += bytes;
        self.slowdown.iter_mut().for_each(|it| it.credit -= bytes as i64);
    }

    pub(super) fn committed(&mut self, up_to: u64) {
        while let Some((_, bytes)) = self.uncommitted.pop_front_if(|(index, _)| *index <= up_to) {
            self.uncommitted_bytes -= bytes;
            self.window.got_through(bytes);
        }
    }

    /// Takes the bytes a second at which nodes are catching up. Clients may write half as fast as the
    /// slowest of them copies, so that it gains.
    pub(super) fn tick(&mut self, copy_rates: impl Iterator<Item = u64>) {
        self.window.tick();
        let free_rate = self.slowdown.as_ref().map_or(self.window.bytes(), |it| it.free_rate);
        let least = (free_rate / SLOWDOWN_MAX).max(RATE_MIN);
        let rate = copy_rates.map(|rate| rate / 2).filter(|&rate| rate >= least).min();
        let debt = self.slowdown.as_ref().map_or(0, |it| it.credit.min(0));
        self.slowdown =
            rate.map(|rate| Slowdown { free_rate, credit: debt + (rate / TICKS_A_SECOND) as i64 });
    }
}
