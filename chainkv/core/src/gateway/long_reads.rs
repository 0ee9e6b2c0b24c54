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

    /// Whether another read may set out on these lanes.
    pub(super) fn allows(&self, lanes: &Lanes) -> bool {
        self.narrow_ticks == 0
            || (self.long_bytes < LONG_BYTES_PER_TICK && lanes.flights.iter().all(Option::is_none))
    }
}

impl Gateway {
    /// The tail has answered only so many of a flight's commands. Leaves the flight with those,
    /// and queues the rest again.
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
            if let Some(waiting) = self.connections.get(conn).and_then(|it| it.waiting) {
                runs.extend(
                    (run.origin.count > 0).then_some(Run { deadline: waiting.deadline, ..run }),
                );
            }
        }
        flight.origins.retain(|origin| origin.count > 0);
        runs.into_iter().rev().for_each(|run| self.paths[path.index()].queue.push_front(run));
    }
}
