//! A limit on the bytes of writes that are under way: as many as got through in the last second. More
//! would only wait in the network, where they delay everything and can no longer be turned away.

use crate::constants::TICK;

pub(crate) const TICKS_A_SECOND: u64 = 1_000_000 / TICK.as_micros();

/// The bytes that got through in this tick, and then in each of a second's earlier ticks.
#[derive(Default)]
pub(crate) struct Window([u64; 1 + TICKS_A_SECOND as usize]);

impl Window {
    pub(crate) fn got_through(&mut self, bytes: u64) {
        self.0[0] += bytes;
    }

    pub(crate) fn tick(&mut self) {
        self.0.rotate_right(1);
        self.0[0] = 0;
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.0.iter().sum()
    }
}
