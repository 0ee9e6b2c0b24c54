//! A client that leaves many replies unread.
//!
//! Its commands wait, and soon the node stops reading from it. But a client that sends a whole
//! pipeline before it reads would then wait for ever, or time out and send it all again. So the node
//! reads on from one that is stuck. Once memory is short, it only counts the commands, to refuse
//! each in its turn. To close the connection instead would have the whole pipeline retried too.

use crate::gateway::resp;
use crate::io::Io;
use alloc::vec::Vec;
use reprise_host::{ConnId, Instant, Span};

/// A few bytes can ask for a long value, so commands wait while this much output does.
pub(super) const UNREAD_BYTES_MAX: usize = 16 << 20;
/// The same while the host is short of room for output, which it would make by cutting a client off.
const UNREAD_BYTES_MAX_WHEN_SHORT: usize = 64 << 10;

/// A client that takes none of that output for this long may be waiting to send.
const STUCK_AFTER: Span = Span::secs(1);
/// Dropping cannot be undone, and TCP shows a slow reader's progress only in steps. So it waits for
/// longer, but well within the five seconds after which redis-py sends all again.
const DROP_AFTER: Span = Span::secs(3);

/// A refused pipeline has ended once its client has taken every reply, and sent nothing for this long.
const QUIET_FOR: Span = Span::secs(2);
/// A connection that is used again may never be quiet. It is closed this long after its client first
/// took every reply, by when the pipeline's end has had time to arrive.
const REFUSING_MAX: Span = Span::secs(30);

#[derive(Default)]
pub(super) struct Unread {
    /// While commands wait: how much output is unsent, and since when.
    clog: Option<(usize, Instant)>,
    /// For how long that had not changed, at the last check.
    stuck_for: Span,
    /// How much of the input's end has yet to be split into commands.
    unsplit: usize,
    /// Commands that were dropped, and have yet to be refused. They follow all that were kept.
    dropped: u64,
    /// Whether any ever was, so that no command that arrives from now on will be executed.
    is_refusing: bool,
    /// When the client first had no reply left to take, after that.
    caught_up_at: Option<Instant>,
    /// Since when it has had none, and has sent nothing.
    quiet_since: Option<Instant>,
    /// Whether a planned stop is out of time, so that commands cannot wait for others to make room.
    pub(super) is_out_of_time: bool,
}

impl Unread {
    pub(super) fn is_clogged(&self) -> bool {
        self.clog.is_some()
    }

    pub(super) fn has_dropped(&self) -> bool {
        self.dropped > 0
    }

    pub(super) fn is_refusing(&self) -> bool {
        self.is_refusing
    }

    /// Whether it is time to close a connection whose commands are being refused.
    pub(super) fn has_refused_all(&mut self, io: &mut Io<'_>, conn: ConnId) -> bool {
        if !self.is_refusing || self.has_dropped() || io.host.unsent(conn) > 0 {
            return false;
        }
        let now = io.host.now();
        let is_quiet = now.since(*self.quiet_since.get_or_insert(now)) >= QUIET_FOR;
        now.since(*self.caught_up_at.get_or_insert(now)) >= REFUSING_MAX
            || (is_quiet && self.unsplit == 0)
    }

    /// Whether to read from the client, however far ahead it is. A request that never ends is
    /// malformed, and nothing behind it can be answered.
    pub(super) fn must_read_on(&self, is_low_on_memory: bool) -> bool {
        let patience = if is_low_on_memory { DROP_AFTER } else { STUCK_AFTER };
        (self.stuck_for >= patience || self.is_refusing()) && self.unsplit < resp::REQUEST_BYTES_MAX
    }

    /// Whether commands must wait, if there are any.
    pub(super) fn check(&mut self, io: &mut Io<'_>, conn: ConnId, has_commands: bool) -> bool {
        let unsent = if has_commands { io.host.unsent(conn) } else { 0 };
        let is_short = !self.is_out_of_time && io.host.is_short_of_unsent_room();
        if unsent < if is_short { UNREAD_BYTES_MAX_WHEN_SHORT } else { UNREAD_BYTES_MAX } {
            (self.clog, self.stuck_for) = (None, Span::ZERO);
            return false;
        }
        let now = io.host.now();
        self.clog.take_if(|&mut (before, _)| before != unsent);
        self.stuck_for = now.since(self.clog.get_or_insert((unsent, now)).1);
        true
    }

    pub(super) fn received(&mut self, bytes: usize) {
        self.unsplit = self.unsplit.saturating_add(bytes);
        self.quiet_since = None;
    }

    /// Looks at the commands that have arrived behind `input[..consumed]`, and drops them if need be.
    pub(super) fn split(&mut self, input: &mut Vec<u8>, consumed: usize, is_low_on_memory: bool) {
        self.unsplit = self.unsplit.min(input.len() - consumed);
        if self.stuck_for < STUCK_AFTER && !self.is_refusing() {
            return;
        }
        let first = input.len() - self.unsplit;
        let (mut end, mut count, mut words) = (first, 0, resp::Words::new());
        while let Ok(Some(size)) = resp::parse(&input[end..], &mut words) {
            end += size;
            count += u64::from(!words.is_empty());
        }
        drop(words);
        self.unsplit = input.len() - end;
        if (is_low_on_memory && self.stuck_for >= DROP_AFTER) || self.is_refusing() {
            self.dropped += count;
            self.is_refusing |= count > 0;
            input.drain(first..end);
        }
    }

    /// Takes up to `limit` dropped commands to refuse, if none that was kept is in the `backlog`.
    pub(super) fn take_dropped(&mut self, backlog: usize, limit: u64) -> u64 {
        let count = if backlog <= self.unsplit { self.dropped.min(limit) } else { 0 };
        self.dropped -= count;
        count
    }
}
