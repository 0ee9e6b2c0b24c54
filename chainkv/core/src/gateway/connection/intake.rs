//! How much of a client's input the node takes in ahead of its replies.
//!
//! Pushing back saves memory. But a library whose send stands still for a few seconds sends its whole
//! pipeline again, so a client that is held up for long may use its quota: a quarter of `client_bytes`.
//! Beyond that it is still only slowed, unless a repeat would do harm. It is then refused instead.

use super::{Connection, Eviction, Step};
use crate::gateway::buffers::{SMALL_BYTES, with_slack};
use crate::gateway::resp::REQUEST_BYTES_MAX;
use crate::io::Io;
use crate::{Command, Condition, Settings};
use alloc::collections::VecDeque;
use reprise_host::buggify;

/// A client is held up for long once it has got less than this much through in so many ticks. A
/// sender sees no progress until a third of its kernel's buffer is free, which may be this large.
const PROGRESS_BYTES: usize = 4 << 20;
const PROGRESS_TICKS: u8 = 4;

/// A client's send may be standing still if less than this much has got through in so many ticks.
/// That is three seconds, and redis-py repeats after five.
const STALL_BYTES: usize = 2 << 20;
const STALL_TICKS: usize = 12;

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

/// What it would do if a library sent a command for the second time.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Repeat {
    /// It is a read, or has an ID.
    #[default]
    Harmless,
    /// It stores the same again, which matters only if another client has written in between.
    Overwrites,
    /// Its effect or its reply depends on what the first try did.
    Differs,
}

impl Repeat {
    fn of(command: &Command<'_>) -> Repeat {
        match command {
            _ if command.is_read() => Repeat::Harmless,
            Command::TransferOnce { .. } | Command::Transaction { id: Some(_), .. } => {
                Repeat::Harmless
            }
            Command::Transaction { id: None, commands } => {
                Command::parts(commands).map(|part| Repeat::of(&part)).max().unwrap_or_default()
            }
            Command::Set { only_if: Condition::Always, .. } | Command::SetMany(_) => {
                Repeat::Overwrites
            }
            _ => Repeat::Differs,
        }
    }
}

/// What tells whether a client is about to give up on its send, and what that would do.
#[derive(Default)]
pub(super) struct Stall {
    /// How much it had sent at each of the latest ticks, since it was first pushed back.
    received: VecDeque<usize>,
    /// The worst of the commands that it has sent. The node cannot tell where a pipeline begins.
    repeat: Repeat,
}

impl Stall {
    pub(super) fn note(&mut self, commands: &[u8]) {
        if self.repeat < Repeat::Differs {
            let repeats = Command::decode_all(commands).map(|command| Repeat::of(&command));
            self.repeat = repeats.fold(self.repeat, Repeat::max);
        }
    }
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
        let is_stuck =
            self.clog.is_some_and(|clog| clog.is_stuck(true)) || self.is_stalled(settings);
        self.fit_input(bytes.len());
        self.bytes_received = self.bytes_received.saturating_add(bytes.len());
        self.input.extend_from_slice(bytes);
        self.ending.iter_mut().for_each(|ending| ending.heard(io.host.now(), bytes.len()));
        if self.has_reached(Step::Refuse) {
            self.drop_commands();
        } else if is_stuck && self.is_over_quota(settings) {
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
    fn is_stalled(&self, settings: &Settings) -> bool {
        let Stall { received, repeat } = &self.stall;
        // A client whose replies hold it up is judged by how it reads those.
        if received.len() < STALL_TICKS || self.is_clogged() {
            return false;
        }
        let is_harmful = match repeat {
            Repeat::Harmless => false,
            // Bulk loads that share the node's memory are ordinary work.
            Repeat::Overwrites => self.is_over_quota(settings),
            Repeat::Differs => true,
        };
        is_harmful && self.bytes_received - received[0] < STALL_BYTES
    }

    /// To be called at each tick. Gives whether time alone may make the node read on.
    pub(in crate::gateway) fn tick_pressure(&mut self, settings: &Settings) -> bool {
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
        is_held_for_long || (!self.reading && self.is_stalled(settings))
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
            || self.is_stalled(settings)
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
