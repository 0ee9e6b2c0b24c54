//! How many bytes the head may log. An entry in the log must travel the whole chain however late it
//! is, so a load that is too high has to wait before the log, where it can still be turned away.

use super::health::TIMES_WIDER;
use crate::window::{TICKS_A_SECOND, Window};
use alloc::collections::VecDeque;

/// This much may be uncommitted however small the window is.
const WINDOW_BYTES_MIN: u64 = 1 << 20;

/// However slowly a node copies, no write holds up the next for more than this many seconds.
const DEBT_MAX: u64 = 2;

/// A node that is catching up.
pub(super) struct Copier {
    pub(super) bytes_a_second: u64,
    /// Whether it is slow only because it asks for one chunk at a time.
    pub(super) is_sound: bool,
}

#[derive(Default)]
pub(super) struct Pace {
    /// The index and the weight of each uncommitted entry, and the sum of those weights.
    uncommitted: VecDeque<(u64, u64)>,
    uncommitted_bytes: u64,
    window: Window,
    /// Bytes a second while writes were last not slowed.
    free_rate: u64,
    /// In how many ticks they have come near the rate that a node which is catching up allows.
    fast_ticks: u64,
    /// While they are slowed, what may still be logged in this tick. A long entry can overdraw it.
    credit: Option<i64>,
}

impl Pace {
    pub(super) fn has_room(&self) -> bool {
        self.uncommitted_bytes < self.window.bytes().max(WINDOW_BYTES_MIN)
            && self.credit.is_none_or(|credit| credit > 0)
    }

    pub(super) fn is_slowing(&self) -> bool {
        self.credit.is_some()
    }

    pub(super) fn logged(&mut self, index: u64, bytes: u64) {
        self.uncommitted.push_back((index, bytes));
        self.uncommitted_bytes += bytes;
        self.credit = self.credit.map(|credit| credit - bytes as i64);
    }

    pub(super) fn committed(&mut self, up_to: u64) {
        while let Some((_, bytes)) = self.uncommitted.pop_front_if(|(index, _)| *index <= up_to) {
            self.uncommitted_bytes -= bytes;
            self.window.got_through(bytes);
        }
    }

    /// Clients may write half as fast as the slowest of these nodes copies, so that it gains. They
    /// have their way for a second first, which shows how fast that is. A node that is far slower
    /// gets no help unless it is sound, since as a member it would be dropped again.
    pub(super) fn tick(&mut self, copiers: impl Iterator<Item = Copier>) {
        self.window.tick();
        let written = self.window.bytes();
        if self.credit.is_none() {
            self.free_rate = self.free_rate.max(written);
        }
        let least = self.free_rate / u64::from(TIMES_WIDER);
        let helped = copiers.filter(|it| it.is_sound || it.bytes_a_second > least);
        let Some(rate) = helped.map(|it| it.bytes_a_second / 2).min() else {
            (self.free_rate, self.fast_ticks, self.credit) = (written, 0, None);
            return;
        };
        self.fast_ticks += u64::from(written > rate / 2);
        let debt = self
            .credit
            .map_or(0, |credit| credit.clamp(-((rate.min(u32::MAX.into()) * DEBT_MAX) as i64), 0));
        self.credit = (self.fast_ticks > TICKS_A_SECOND)
            .then(|| debt + (rate / TICKS_A_SECOND).max(1) as i64);
    }
}
