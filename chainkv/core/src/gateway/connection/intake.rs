//! How much of a client's input the node takes in ahead of its replies.
//!
//! Pushing back saves memory. But a library whose send stands still for a few seconds sends its whole
//! pipeline again, so a client that is held up for long may use its quota: a quarter of `client_bytes`.

use super::{Connection, Eviction, Step};
use crate::Settings;
use crate::gateway::buffers::{SMALL_BYTES, with_slack};
use crate::gateway::resp::REQUEST_BYTES_MAX;
use crate::io::Io;
use reprise_host::buggify;

/// A client is held up for long once it has got less than this much through in so many ticks. A
/// sender sees no progress until a third of its kernel's buffer is free, which may be this large.
const PROGRESS_BYTES: usize = 4 << 20;
const PROGRESS_TICKS: u8 = 4;

/// How much of `client_bytes` all clients together have left.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::gateway) enum Room {
    /// Only enough for requests that have yet to arrive whole.
    Scarce,
    /// Enough for clients that have been held up for long.
    Low,
    Ample,
}

/// A client that has been pushed back, and has not been idle since.
#[derive(Clone, Copy)]
pub(super) struct Pressure {
    /// How much it had sent by then.
    bytes_received: usize,
    ticks: u8,
}

impl Connection {
    pub(in crate::gateway) fn receive(
        &mut self,
        io: &mut Io<'_>,
        settings: &Settings,
        bytes: &[u8],
    ) {
        if self.has_reached(Step::CutOff) {
            return;
        }
        self.fit_input(bytes.len());
        self.bytes_received = self.bytes_received.saturating_add(bytes.len());
        self.input.extend_from_slice(bytes);
        self.ending.iter_mut().for_each(|ending| ending.heard(io.host.now(), bytes.len()));
        if self.has_reached(Step::Refuse) {
            self.drop_commands();
        } else if self.is_over_quota(settings) && self.clog.is_some_and(|clog| clog.is_stuck(true))
        {
            self.end(Step::Refuse, Eviction::Overload, io.host.now());
        }
    }

    /// Sizes the buffer for its backlog, and for this many more bytes. Commands that have been taken
    /// soon give their room back, since they count again in their batch.
    pub(super) fn fit_input(&mut self, more: usize) {
        let (wanted, capacity) = (with_slack(self.backlog()) + more, self.input.capacity());
        if self.input.len() + more > capacity || capacity > with_slack(wanted).max(SMALL_BYTES) {
            self.input.drain(..core::mem::take(&mut self.consumed));
            self.input.shrink_to(wanted.max(SMALL_BYTES));
            self.input.reserve_exact(wanted - self.input.len());
        }
    }

    fn is_over_quota(&self, settings: &Settings) -> bool {
        self.backlog() as u64 > settings.client_bytes / 4
    }

    /// To be called at each tick. Gives whether the client has now been held up for long.
    pub(in crate::gateway) fn tick_pressure(&mut self) -> bool {
        let is_idle = !self.is_held_up();
        self.pressure.take_if(|_| is_idle);
        let Some(pressure) = &mut self.pressure else { return false };
        pressure.ticks = pressure.ticks.saturating_add(1);
        pressure.ticks == PROGRESS_TICKS
    }

    /// Stops reading from a client that is a whole request's worth ahead of its replies, or ahead at
    /// all unless there is ample room. Reads on if that lasts.
    pub(in crate::gateway) fn push_back(
        &mut self,
        io: &mut Io<'_>,
        settings: &Settings,
        room: Room,
    ) {
        let (backlog, bytes_received) = (self.backlog(), self.bytes_received);
        let is_full = room == Room::Scarce || self.is_over_quota(settings);
        self.pressure.take_if(|it| match it.ticks {
            PROGRESS_TICKS.. => is_full,
            _ => bytes_received - it.bytes_received >= PROGRESS_BYTES,
        });
        let is_far_ahead = backlog >= REQUEST_BYTES_MAX
            || (backlog > 0 && (room < Room::Ample || buggify!(io.host, "client.push_back")));
        let reading = !(self.is_held_up() && is_far_ahead)
            || self.has_reached(Step::Refuse)
            || self.pressure.is_some_and(|it| it.ticks >= PROGRESS_TICKS)
            || self.clog.is_some_and(|clog| clog.is_stuck(is_full));
        if !reading {
            self.pressure.get_or_insert(Pressure { bytes_received, ticks: 0 });
        }
        if reading != self.reading {
            self.reading = reading;
            io.host.set_reading(self.id, reading);
        }
    }
}
