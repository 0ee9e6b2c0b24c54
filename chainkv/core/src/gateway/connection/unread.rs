//! Replies that a client has yet to read. A few bytes can ask for a long value, so its commands wait
//! while it has too many, and go on when the host reports that some have drained.
//!
//! Each connection has a small allowance of its own, which is all that a fast reader needs. It
//! borrows the rest from a pool: half of the host's room for output, beyond which it cuts clients off.

use crate::Settings;
use crate::io::Io;
use reprise_host::{Instant, Span};

/// A client that takes none of its output for this long may be one that sends a whole pipeline before
/// it reads. It would wait for ever, or time out and send it all again, unless the node read on.
const STUCK_AFTER: Span = Span::secs(1);
/// The same while memory is short, when to read on means to refuse the rest. That cannot be undone,
/// and TCP shows a slow reader's progress only in steps. But redis-py repeats after five seconds.
const REFUSE_AFTER: Span = Span::secs(3);

/// Output that holds a connection's commands up.
#[derive(Clone, Copy)]
pub(super) struct Clog {
    unsent: usize,
    /// When that last changed.
    since: Instant,
    checked_at: Instant,
}

impl Clog {
    pub(super) fn restart(&mut self, now: Instant) {
        (self.since, self.checked_at) = (now, now);
    }

    /// The clog that this much unsent output makes, if any.
    pub(super) fn check(
        earlier: Option<Clog>,
        io: &mut Io<'_>,
        settings: &Settings,
        unsent: usize,
        may_borrow: bool,
    ) -> Option<Clog> {
        let is_below = |limit: u64| (unsent as u64) < limit;
        if is_below(settings.unread_own_bytes)
            || (may_borrow && is_below(settings.unread_bytes) && !io.host.is_short_of_unsent_room())
        {
            return None;
        }
        let now = io.host.now();
        let since = earlier.filter(|it| it.unsent == unsent).map_or(now, |it| it.since);
        Some(Clog { unsent, since, checked_at: now })
    }

    /// Whether to read from the client, however far ahead it is.
    pub(super) fn is_stuck(self, is_low_on_memory: bool) -> bool {
        self.checked_at.since(self.since)
            >= if is_low_on_memory { REFUSE_AFTER } else { STUCK_AFTER }
    }

    /// Whether time alone has changed that since the last check.
    pub(super) fn is_due(self, now: Instant) -> bool {
        let deadlines = [self.since + STUCK_AFTER, self.since + REFUSE_AFTER];
        deadlines.iter().any(|&deadline| self.checked_at < deadline && deadline <= now)
    }
}
