//! Rate limiting for reads of long values, which the tail answers a part at a time.

use super::Gateway;
use super::lanes::{Batch, InFlight, Lanes, Path};
use crate::Command;
use crate::command::LONG_BYTES;
use alloc::vec::Vec;

/// How long reads go one at a time after a long answer.
const ONE_AT_A_TIME_TICKS: u8 = 20;
/// The most that such answers may bring in a tick. It is about what a gigabit link carries.
const LONG_BYTES_PER_TICK: usize = 32 << 20;
/// Room beyond that for reads that are not known to be long, so that they need not wait for a tick.
const SPARE_BYTES_PER_TICK: usize = 8 << 20;

/// Keeps long reads from using this much of the tail's time that its heartbeats are late. This
/// matters most for the tail's own clients, since no network slows them.
#[derive(Default)]
pub(super) struct Throttle {
    narrow_ticks: u8,
    long_bytes: usize,
}

impl Throttle {
    pub(super) fn answered(&mut self, bytes: usize) {
        if bytes >= LONG_BYTES {
            *self =
                Throttle { narrow_ticks: ONE_AT_A_TIME_TICKS, long_bytes: self.long_bytes + bytes };
        }
    }

    pub(super) fn tick(&mut self) {
        *self = Throttle { narrow_ticks: self.narrow_ticks.saturating_sub(1), long_bytes: 0 };
    }

    /// Whether reads go one at a time.
    pub(super) fn is_narrow(&self) -> bool {
        self.narrow_ticks > 0
    }

    /// Whether a read may set out on these lanes. If so, it is at the front of their queue. Long
    /// reads get every other request, so that neither kind can starve the other.
    pub(super) fn enqueue_next(&self, lanes: &mut Lanes) -> bool {
        let is_spent = self.long_bytes >= LONG_BYTES_PER_TICK + SPARE_BYTES_PER_TICK;
        if self.is_narrow() && (is_spent || lanes.in_flight.iter().any(Option::is_some)) {
            return false;
        }
        let is_turn = lanes.is_turn_of_long_reads || lanes.queue.is_empty();
        let long =
            lanes.long_reads.pop_front_if(|_| is_turn && self.long_bytes < LONG_BYTES_PER_TICK);
        lanes.is_turn_of_long_reads = long.is_none();
        long.into_iter().for_each(|batch| lanes.queue.push_front(batch));
        !lanes.queue.is_empty()
    }
}

impl Gateway {
    /// Only the first `executed` of a request's commands were executed. Leaves the request with
    /// those, and queues the rest again. The batch that it stopped in goes behind all others.
    pub(super) fn requeue_after(
        &mut self,
        mut executed: u32,
        path: Path,
        in_flight: &mut InFlight,
    ) {
        let (mut sources, mut untouched) = (core::mem::take(&mut in_flight.sources), Vec::new());
        let mut commands = Command::decode_all(in_flight.commands()).skip(executed as usize);
        let lanes = &mut self.paths[path.index()];
        // A probe has no command to be left over.
        let probes: Vec<_> = sources.extract_if(.., |source| source.count == 0).collect();
        for source in &mut sources {
            let done = executed.min(source.count);
            let first = source.first_command + u64::from(done);
            let mut rest = Batch::new(source.conn, first, path, in_flight.deadline);
            commands.by_ref().take((source.count - done) as usize).for_each(|it| rest.add(&it));
            (executed, source.count) = (executed - done, done);
            source.reads -= rest.source.reads;
            source.writes -= rest.source.writes;
            // A client that has disconnected needs no replies.
            let waiting = self.connections.get(&source.conn).and_then(|it| it.waiting);
            let Some(waiting) = waiting.filter(|_| rest.source.count > 0) else { continue };
            rest.deadline = waiting.deadline;
            match (done, path) {
                (0, _) => untouched.push(rest),
                (_, Path::Write) => lanes.queue.push_back(rest),
                (_, Path::Read(_) | Path::Range(_)) => lanes.long_reads.push_back(rest),
            }
        }
        drop(commands);
        sources.retain(|source| source.count > 0);
        in_flight.sources = sources;
        in_flight.sources.extend(probes);
        untouched.into_iter().rev().for_each(|batch| lanes.queue.push_front(batch));
    }
}
