//! A planned stop. The node first has itself replaced in the chain, so that no request sent to
//! another node fails. It then answers what its own clients have sent, and closes their
//! connections.

use super::answers::Failure;
use super::connection::{Eviction, Step};
use super::lanes::Path;
use super::{Gateway, enqueue};
use crate::CheckEvent;
use crate::io::{Io, info, warning};
use crate::protocol::Protocol;
use alloc::vec::Vec;
use reprise_host::{Instant, Span, emit, sometimes};

/// A node that has not been replaced by now, as when the others stop too, begins to close its
/// connections all the same.
const HANDOVER_TIMEOUT: Span = Span::secs(4);
/// When whatever is still unanswered fails, for a node that has been replaced and for one that has
/// not. The second ends up to two ticks later, and so within 5 s.
const DEADLINE: Span = Span::millis(8_500);
const DEADLINE_WITHOUT_HANDOVER: Span = Span::millis(4_500);
/// Until when the first delivers its refusals. It ends up to a tick later, and so within 10 s.
const LAST_DELIVERY: Span = Span::millis(9_250);

pub(super) struct Stop {
    since: Instant,
    /// Whether the replica ends the process itself, for its supervisor to start another.
    restarts: bool,
    has_handed_over: bool,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    HandingOver,
    Draining,
    /// Time is up, and the last errors are on their way.
    Closing,
    Done,
}

impl Stop {
    pub(super) fn begin(io: &mut Io<'_>, protocol: &mut Protocol, restarts: bool) -> Stop {
        info!(io.host, "handing over before a planned stop");
        emit!(io.host, CheckEvent::Stopping);
        protocol.begin_leaving(io);
        Stop { since: io.host.now(), restarts, has_handed_over: false, phase: Phase::HandingOver }
    }
}

impl Gateway {
    /// Begins a planned stop that the caller ends, once [`Gateway::has_stopped`].
    pub(crate) fn begin_stop(&mut self, io: &mut Io<'_>, protocol: &mut Protocol) {
        self.stop.get_or_insert_with(|| Stop::begin(io, protocol, false)).restarts = false;
    }

    /// Begins one that ends the process by itself.
    pub(crate) fn begin_restart(&mut self, io: &mut Io<'_>, protocol: &mut Protocol) {
        self.stop.get_or_insert_with(|| Stop::begin(io, protocol, true));
    }

    pub(crate) fn has_stopped(&self) -> bool {
        self.stop.as_ref().is_some_and(|stop| stop.phase == Phase::Done)
    }

    /// Whether all connections are being ended.
    pub(super) fn is_draining(&self) -> bool {
        self.stop.as_ref().is_some_and(|stop| stop.phase != Phase::HandingOver)
    }

    /// Whether nothing more may be sent to the chain.
    pub(super) fn is_out_of_time(&self) -> bool {
        self.stop.as_ref().is_some_and(|stop| matches!(stop.phase, Phase::Closing | Phase::Done))
    }

    pub(super) fn tick_stop(&mut self, io: &mut Io<'_>, protocol: &mut Protocol, now: Instant) {
        let Some(stop) = &mut self.stop else { return };
        let waited = now.since(stop.since);
        if !stop.has_handed_over && protocol.has_handed_over(now) {
            sometimes!(io.host, "stop.handed_over");
            stop.has_handed_over = true;
        }
        let deadline = if stop.has_handed_over { DEADLINE } else { DEADLINE_WITHOUT_HANDOVER };
        let is_drained = self.connections.is_empty() && !io.host.is_delivering();
        let before = stop.phase;
        stop.phase = match stop.phase {
            Phase::Closing if stop.has_handed_over && !is_drained && waited < LAST_DELIVERY => {
                Phase::Closing
            }
            Phase::Closing | Phase::Done => Phase::Done,
            Phase::Draining if stop.has_handed_over && is_drained => Phase::Done,
            _ if waited >= deadline => {
                match stop.has_handed_over {
                    true => warning!(io.host, "stopping although some clients are not done"),
                    false => {
                        warning!(io.host, "stopping although no chain has formed without this node")
                    }
                }
                Phase::Closing
            }
            _ if stop.has_handed_over || waited >= HANDOVER_TIMEOUT => Phase::Draining,
            phase => phase,
        };
        if stop.phase == Phase::Done && stop.restarts {
            io.host.exit(format_args!("an operator asked for a restart"));
        }
        let phase = stop.phase;
        if phase == before {
            return;
        }
        for conn in self.connections.keys().copied().collect::<Vec<_>>() {
            self.serve(io, protocol, conn, |_, connection, _| match phase {
                Phase::Done => connection.finished = true,
                Phase::Closing => connection.end(Step::Refuse, Eviction::Stop, now),
                _ => connection.end(Step::WindDown, Eviction::Stop, now),
            });
        }
        if phase == Phase::Closing {
            self.fail_all(io, protocol, now);
        }
    }

    /// Fails the batch that each connection has begun, wherever it waits.
    fn fail_all(&mut self, io: &mut Io<'_>, protocol: &mut Protocol, now: Instant) {
        for connection in self.connections.values_mut() {
            if let Some(batch) = connection.paused.take() {
                enqueue(&mut self.paths, connection, batch);
            }
        }
        for path in Path::ALL {
            while let Some(in_flight) = self.paths[path.index()].take_in_flight(now, |_| true) {
                self.give_up(io, protocol, &in_flight);
            }
        }
        let end_of_time = Instant(Span::micros(u64::MAX));
        loop {
            let queued = self.paths.iter_mut().find_map(|lanes| lanes.pop_late(end_of_time));
            let Some(batch) = queued.or_else(|| self.abandoned.pop_late(end_of_time)) else {
                return;
            };
            self.fail(io, protocol, &[batch.source], &batch.load.commands, Failure::Unavailable);
        }
    }
}
