//! Admission control: limits on the connections, memory and time that all clients together can use.

use super::Gateway;
use super::connection::{Connection, Eviction, Room, Step};
use crate::io::{Io, Timer};
use crate::protocol::Protocol;
use alloc::vec::Vec;
use reprise_host::{ConnId, Instant, Span};

/// How long a client may take to log in, or to finish sending a request.
const REQUEST_ARRIVAL_TIMEOUT: Span = Span::secs(30);

/// If this long passes between two ticks, the node has stood still.
const PAUSE: Span = Span::secs(2);

/// The most connections that have yet to log in. This bounds their memory, which is left out of
/// `client_bytes` so that they cannot take it from clients.
const ANONYMOUS_MAX: usize = 4096;

/// How many connections that used up their turn get another in one handler.
const RESUMED_MAX: usize = 16;

impl Gateway {
    /// Whether another connection fits. If need be, a connection that has not logged in is
    /// closed, so that idle unauthenticated connections cannot lock clients out.
    pub(super) fn make_room(&mut self, io: &mut Io<'_>, protocol: &mut Protocol) -> bool {
        if self.has_room() {
            return true;
        }
        let next = self.anonymous.next_to_go(io.host);
        next.map(|(conn, _)| self.evict(io, protocol, conn, Step::CutOff, Eviction::Full)).is_some()
    }

    fn has_room(&self) -> bool {
        (self.connections.len() as u64) < self.settings.connections_max
            && self.anonymous.len() < ANONYMOUS_MAX
    }

    /// Leaves newcomers waiting, while the connection that the next would displace has had too little
    /// time to log in.
    pub(crate) fn pace_newcomers(&mut self, io: &mut Io<'_>) {
        let next = if self.has_room() { None } else { self.anonymous.next_to_go(io.host) };
        let wait = next.map_or(Span::ZERO, |(_, safe_until)| safe_until.since(io.host.now()));
        io.host.set_accepting(wait == Span::ZERO);
        if wait > Span::ZERO {
            io.set_timer(Timer::Accept, wait);
        }
    }

    /// Gives another turn to the connections that have waited longest for one.
    pub(crate) fn resume(&mut self, io: &mut Io<'_>, protocol: &mut Protocol) {
        for _ in 0..self.deferred.len().min(RESUMED_MAX) {
            let conn = self.deferred.pop_front().expect("they were counted");
            self.serve(io, protocol, conn, |_, connection, _| connection.is_deferred = false);
        }
        if !self.deferred.is_empty() {
            io.set_timer(Timer::Resume, Span::ZERO);
        }
    }

    /// Pushing back is usually enough to bound memory, so it begins well before [`Self::shed`] does.
    pub(super) fn room(&self) -> Room {
        match self.metrics.held_bytes / (self.settings.client_bytes / 4) {
            0 => Room::Ample,
            1 | 2 => Room::Low,
            _ => Room::Scarce,
        }
    }

    /// Stops reading ahead as soon as room is scarce. One more read from each client might not fit.
    pub(super) fn push_all_back(&mut self, io: &mut Io<'_>) {
        if self.room() == Room::Scarce && !core::mem::replace(&mut self.has_pushed_all_back, true) {
            for connection in self.connections.values_mut() {
                connection.push_back(io, &self.settings, Room::Scarce);
            }
        }
    }

    /// Disconnects the clients with the most buffered input, until the rest fit. Waiting would not
    /// help, since an incomplete request frees no memory until more of it is read.
    pub(super) fn shed(&mut self, io: &mut Io<'_>, protocol: &mut Protocol) {
        while self.metrics.held_bytes > self.settings.client_bytes {
            let sizes = self.connections.iter().map(|(&conn, it)| (it.input_bytes(), conn));
            let Some((1.., conn)) = sizes.max() else { return };
            // What refusals leave is an unfinished request.
            let is_refused = self.connections[&conn].has_reached(Step::Refuse);
            let step = if is_refused { Step::CutOff } else { Step::Refuse };
            self.evict(io, protocol, conn, step, Eviction::Overload);
        }
    }

    /// Attends to the clients whose time is up.
    pub(super) fn check_clients(&mut self, io: &mut Io<'_>, protocol: &mut Protocol, now: Instant) {
        if self.ticked_at.replace(now).is_some_and(|last| now.since(last) >= PAUSE) {
            self.connections.values_mut().for_each(|connection| connection.restart_timeouts(now));
        }
        self.has_pushed_all_back = false;
        let is_due = |(&conn, connection): (&ConnId, &mut Connection)| {
            (connection.tick_pressure() || connection.is_due(now)).then_some(conn)
        };
        for conn in self.connections.iter_mut().filter_map(is_due).collect::<Vec<_>>() {
            self.serve(io, protocol, conn, |_, _, _| {});
        }
        let is_slow = |(&conn, connection): (&ConnId, &mut Connection)| {
            (connection.idle_for(now) >= REQUEST_ARRIVAL_TIMEOUT).then_some(conn)
        };
        for conn in self.connections.iter_mut().filter_map(is_slow).collect::<Vec<_>>() {
            self.evict(io, protocol, conn, Step::CutOff, Eviction::Slow);
        }
    }

    fn evict(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        conn: ConnId,
        step: Step,
        why: Eviction,
    ) {
        self.serve(io, protocol, conn, |io, connection, _| {
            connection.end(step, why, io.host.now())
        });
    }
}
