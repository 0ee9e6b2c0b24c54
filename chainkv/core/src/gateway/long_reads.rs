//! Reads of long values, which the tail answers a part at a time.

use super::Gateway;
use super::lanes::{Flight, Lanes, Origin, Path, Run};
use crate::command::LONG_BYTES;
use crate::{Command, Message};
use alloc::vec::Vec;

/// How long reads go one at a time after a long answer.
const NARROW_TICKS: u8 = 20;
/// The most that such answers may bring in a tick. It is about what a gigabit link carries.
const LONG_BYTES_PER_TICK: usize = 32 << 20;
/// Room beyond that for reads that are not known to be long, so that they need not wait for a tick.
const SPARE_BYTES_PER_TICK: usize = 8 << 20;

/// Keeps long reads from taking all of the tail's time, so that its heartbeats are late. The
/// tail's own clients need this most, since no network slows them.
#[derive(Default)]
pub(super) struct Pace {
    narrow_ticks: u8,
    long_bytes: usize,
}

impl Pace {
    pub(super) fn answered(&mut self, bytes: usize) {
        if bytes >= LONG_BYTES {
            *self = Pace { narrow_ticks: NARROW_TICKS, long_bytes: self.long_bytes + bytes };
        }
    }

    pub(super) fn tick(&mut self) {
        *self = Pace { narrow_ticks: self.narrow_ticks.saturating_sub(1), long_bytes: 0 };
    }

    /// Whether a read may set out on these lanes. If so, it is at the front of their queue. Long
    /// reads get every other request, so that neither kind can starve the other.
    pub(super) fn line_up(&self, lanes: &mut Lanes) -> bool {
        let is_spent = self.long_bytes >= LONG_BYTES_PER_TICK + SPARE_BYTES_PER_TICK;
        if self.narrow_ticks > 0 && (is_spent || lanes.flights.iter().any(Option::is_some)) {
            return false;
        }
        let is_turn = lanes.is_turn_of_long_reads || lanes.queue.is_empty();
        let long =
            lanes.long_reads.pop_front_if(|_| is_turn && self.long_bytes < LONG_BYTES_PER_TICK);
        lanes.is_turn_of_long_reads = long.is_none();
        long.into_iter().for_each(|run| lanes.queue.push_front(run));
        !lanes.queue.is_empty()
    }
}

impl Gateway {
    /// The tail has answered only so many of a flight's commands. Leaves the flight with those,
    /// and queues the rest again. The run that it stopped in goes behind all others.
    pub(super) fn requeue_after(&mut self, mut answered: u32, flight: &mut Flight) {
        let Message::Read { mode, commands, .. } = &flight.message else { unreachable!() };
        let mut commands = Command::decode_all(commands).skip(answered as usize);
        let (path, mut runs) = (Path::Read(*mode), Vec::new());
        for Origin { conn, first_command, count } in &mut flight.origins {
            let done = answered.min(*count);
            let mut run = Run::new(*conn, *first_command + u64::from(done), path, flight.deadline);
            for command in commands.by_ref().take((*count - done) as usize) {
                run.add(&command);
            }
            (answered, *count) = (answered - done, done);
            // A client that has left is owed nothing.
            let waiting = self.connections.get(conn).and_then(|it| it.waiting);
            let Some(waiting) = waiting.filter(|_| run.origin.count > 0) else { continue };
            run.deadline = waiting.deadline;
            match done {
                0 => runs.push(run),
                _ => self.paths[path.index()].long_reads.push_back(run),
            }
        }
        flight.origins.retain(|origin| origin.count > 0);
        runs.into_iter().rev().for_each(|run| self.paths[path.index()].queue.push_front(run));
    }
}
