//! How much of a client's input the node takes in ahead of its replies.
//!
//! Pushing back saves memory. But a library whose send stands still for a few seconds sends its whole
//! pipeline again, so a client that is held up for long may use its quota: a quarter of `client_bytes`.
//! Beyond that, or once all clients together have too little room, it is still only slowed, unless it
//! has sent a write with no ID. It is then refused instead.

use super::{Connection, Eviction, Step};
use crate::gateway::buffers::{SMALL_BYTES, with_slack};
use crate::gateway::resp::REQUEST_BYTES_MAX;
use crate::io::Io;
use crate::{Command, Settings};
use alloc::collections::VecDeque;
use reprise_host::buggify;

/// A client is held up for long once it has got less than this much through in so many ticks. A
/// sender sees no progress until a third of its kernel's buffer is free, which may be this large.
const PROGRESS_BYTES: usize = 4 << 20;
const PROGRESS_TICKS: u8 = 4;

/// A client's send may be standing still if less than this much has got through from the first of so
/// many ticks to the last. That is four seconds. redis-py repeats after five, and any less refuses
/// crowds that would have got through.
const STALL_BYTES: usize = 2 << 20;
const STALL_TICKS: usize = 17;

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

/// Whether it would do harm to send this command again. Even a plain `SET` may undo a later write.
fn counts_twice(command: Command<'_>) -> bool {
    match command {
        Command::TransferOnce { .. } | Command::Transaction { id: Some(_), .. } => false,
        Command::Transaction { id: None, commands } => Command::parts(commands).any(counts_twice),
        _ => !command.is_read(),
    }
}

/// What tells whether a client is about to give up on its send, and what that would do.
#[derive(Default)]
pub(super) struct Stall {
    /// How much it had sent at each of the latest ticks, since it was first pushed back.
    received: VecDeque<usize>,
    /// Whether any command that it has sent would count twice. The node cannot tell where a pipeline begins.
    is_harmful: bool,
}

impl Stall {
    pub(super) fn note(&mut self, commands: &[u8]) {
        self.is_harmful = self.is_harmful || Command::decode_all(commands).any(counts_twice);
    }
}

impl Connection {
    pub(in crate::gateway) fn receive(
        &mut self,
        io: &mut Io<'_>,
        settings: &Settings,
        room: Room,
        bytes: &[u8],
    ) {
        if self.has_reached(Step::CutOff) {
            return;
        }
        let is_stalled = self.is_stalled();
        let is_stuck = is_stalled || self.clog.is_some_and(|clog| clog.is_stuck(true));
        self.fit_input(bytes.len());
        self.bytes_received = self.bytes_received.saturating_add(bytes.len());
        self.input.extend_from_slice(bytes);
        self.ending.iter_mut().for_each(|ending| ending.heard(io.host.now(), bytes.len()));
        if self.has_reached(Step::Refuse) {
            self.drop_commands();
        } else if (is_stuck && self.is_over_quota(settings)) || (is_stalled && room == Room::Scarce)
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

    /// Whether its send has stood still for so long that the node must read on, with room or without.
    fn is_stalled(&self) -> bool {
        let Stall { received, is_harmful } = &self.stall;
        // A client whose replies hold it up is judged by how it reads those.
        *is_harmful
            && !self.is_clogged()
            && received.len() == STALL_TICKS
            && self.bytes_received - received[0] < STALL_BYTES
    }

    /// To be called at each tick. Gives whether time alone may make the node read on.
    pub(in crate::gateway) fn tick_pressure(&mut self) -> bool {
        if !self.is_held_up() {
            self.pressure = None;
            self.stall.received.clear();
            return false;
        }
        let received = &mut self.stall.received;
        if !self.reading || !received.is_empty() {
            if received.len() == STALL_TICKS {
                received.pop_front();
            }
            received.push_back(self.bytes_received);
        }
        let is_held_for_long = self.pressure.as_mut().is_some_and(|pressure| {
            pressure.ticks = pressure.ticks.saturating_add(1);
            pressure.ticks == PROGRESS_TICKS
        });
        is_held_for_long || (!self.reading && self.is_stalled())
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
            || self.is_stalled()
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
