//! The gateway's part in `SCAN` and `DBSIZE`.
//!
//! A scan goes on from a key, but Redis clients expect its cursor to be a 64-bit number. So the
//! gateway remembers the key for each number that it has handed out.

use super::Gateway;
use super::lanes::{Batch, InFlight, Path};
use crate::io::Io;
use crate::{Command, Reply};
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use reprise_host::{Span, buggify, sometimes};

/// Beyond this many cursors, the oldest that has been used is forgotten, or else the oldest.
const CURSORS_MAX: usize = 1_024;

/// The keys that `DBSIZE` counts with one request to the tail.
const COUNT_PAGE_KEYS: u32 = 1 << 16;

#[derive(Default)]
pub(super) struct Cursors(VecDeque<Cursor>);

struct Cursor {
    number: u64,
    from: Vec<u8>,
    is_used: bool,
}

impl Cursors {
    /// The key at which a cursor goes on. Cursor 0 begins a scan.
    pub(super) fn resume(&mut self, number: u64) -> Option<Vec<u8>> {
        if number == 0 {
            return Some(Vec::new());
        }
        let cursor = self.0.iter_mut().rfind(|cursor| cursor.number == number)?;
        cursor.is_used = true;
        Some(cursor.from.clone())
    }

    /// A new cursor. Its number is random, so that no other node or process mistakes it for its
    /// own.
    pub(super) fn issue(&mut self, io: &mut Io<'_>, from: &[u8]) -> u64 {
        if self.0.len() == CURSORS_MAX {
            self.0.remove(self.0.iter().position(|cursor| cursor.is_used).unwrap_or(0));
        }
        // Clients written in JavaScript lose any bits beyond 53.
        let number = io.host.random() >> 11 | 1;
        self.0.push_back(Cursor { number, from: from.into(), is_used: false });
        number
    }
}

/// The command for one page of `DBSIZE`.
pub(super) fn count_page<'a>(io: &mut Io<'_>, from: &'a [u8], so_far: u64) -> Command<'a> {
    let count = if buggify!(io.host, "count.short_page") { 7 } else { COUNT_PAGE_KEYS };
    Command::Count { from, count, so_far }
}

impl Gateway {
    /// If `replies` say that `DBSIZE` has more to count, asks for its next page and returns true.
    /// Each page gets the full request timeout, since a large store takes longer than one.
    pub(super) fn count_on(
        &mut self,
        io: &mut Io<'_>,
        path: Path,
        in_flight: &InFlight,
        replies: &[u8],
    ) -> bool {
        let Some(Reply::Counted { next, so_far }) = Reply::decode_all(replies).next() else {
            return false;
        };
        sometimes!(io.host, "count.goes_on");
        let source = in_flight.sources[0];
        if self.connections.contains_key(&source.conn) {
            let deadline = io.host.now() + Span::millis(self.settings.request_timeout_ms);
            let mut batch = Batch::new(source.conn, source.first_command, path, deadline);
            batch.add(&count_page(io, next, so_far));
            self.paths[path.index()].queue.push_back(batch);
        }
        true
    }
}
