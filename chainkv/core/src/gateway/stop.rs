//! A planned stop. The node first has itself replaced in the chain, so that no request sent to
//! another node fails. It then answers what its own clients have sent, and closes their
//! connections.

use super::Gateway;
use crate::CheckEvent;
use crate::io::{Io, info, warning};
use crate::protocol::Protocol;
use alloc::vec::Vec;
use reprise_host::{Instant, Span, emit, sometimes};

/// The node stops after this long even if it could not be replaced, as when the others stop too.
const HANDOVER_TIMEOUT: Span = Span::secs(5);
/// And after this long even if some client is still sending.
const STOP_TIMEOUT: Span = Span::secs(10);

pub(super) struct Stop {
    since: Instant,
    /// Whether the replica ends the process itself, for its supervisor to start another.
    restarts: bool,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    HandingOver,
    Draining,
    Done,
}

impl Stop {
    pub(super) fn begin(io: &mut Io<'_>, protocol: &mut Protocol, restarts: bool) -> Stop {
        info!(io.host, "handing over before a planned stop");
        emit!(io.host, CheckEvent::Stopping);
        protocol.begin_leaving(io);
        Stop { since: io.host.now(), restarts, phase: Phase::HandingOver }
    }
}

impl Gateway {
    /// Begins a planned stop that the caller ends, once [`Gateway::has_stopped`].
    pub(crate) fn begin_stop(&mut self, io: &mut Io<'_>, protocol: &mut Protocol) {
        self.stop.get_or_insert_with(|| Stop::begin(io, protocol, false)).restarts = false;
    }

    pub(crate) fn has_stopped(&self) -> bool {
        self.stop.as_ref().is_some_and(|stop| stop.phase == Phase::Done)
    }

    /// Whether each connection is closed as soon as it has been answered.
    pub(super) fn is_draining(&self) -> bool {
        self.stop.as_ref().is_some_and(|stop| stop.phase != Phase::HandingOver)
    }

    pub(super) fn tick_stop(&mut self, io: &mut Io<'_>, protocol: &mut Protocol, now: Instant) {
        let Some(stop) = &mut self.stop else { return };
        let waited = now.since(stop.since);
        match stop.phase {
            Phase::HandingOver if protocol.has_handed_over(now) => {
                sometimes!(io.host, "stop.handed_over");
                stop.phase = Phase::Draining;
            }
            Phase::HandingOver if waited >= HANDOVER_TIMEOUT => {
                warning!(io.host, "stopping although no chain has formed without this node");
                stop.phase = Phase::Draining;
            }
            Phase::Draining if self.connections.is_empty() || waited >= STOP_TIMEOUT => {
                stop.phase = Phase::Done;
                if stop.restarts {
                    io.host.exit(format_args!("an operator asked for a restart"));
                }
            }
            _ => {}
        }
        if self.is_draining() {
            for conn in self.connections.keys().copied().collect::<Vec<_>>() {
                self.serve(io, protocol, conn, |_, _| {});
            }
        }
    }
}
