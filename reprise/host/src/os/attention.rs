//! The clock by which clients are judged. It stands still while the event loop does, so that a
//! pause of the node is never taken for a client's silence or slowness.

use crate::{Instant, Span};

/// The most that one turn of the loop counts for. An idle one takes half of this.
const TURN_MAX: Span = Span::millis(100);

pub struct Attention {
    /// When this turn began, by the monotonic clock.
    began: Instant,
    /// The same by this one.
    turned_at: Instant,
}

impl Attention {
    pub fn new(now: Instant) -> Attention {
        Attention { began: now, turned_at: now }
    }

    /// Its reading, given that of the monotonic clock.
    pub fn at(&self, now: Instant) -> Instant {
        self.turned_at + now.since(self.began).min(TURN_MAX)
    }

    pub fn turned_at(&self) -> Instant {
        self.turned_at
    }

    pub fn turn(&mut self, began: Instant) {
        *self = Attention { began, turned_at: self.at(began) };
    }
}
