//! Sending clients' commands to the chain: choosing a lane, retrying, and giving up at a deadline.

use super::Gateway;
use super::answers::Failure;
use super::lanes::{Batch, Gathered, InFlight, Lanes, Path, Source, gather, time_left_ms};
use crate::command::LONG_BYTES;
use crate::io::Io;
use crate::links::LONG_MESSAGE_BYTES;
use crate::protocol::Protocol;
use crate::{CheckEvent, Command, Entry, Message, ReadId, RequestId, Route, codec};
use alloc::vec::Vec;
use reprise_host::{Instant, Span, buggify, emit, sometimes};

/// A logged request's pipelined reads stop once its replies are this long, and the rest is sent
/// again.
const LOGGED_REPLIES_BYTES: u32 = LONG_BYTES as u32;

/// This many bytes of writes may be in flight however small the window is.
const WINDOW_BYTES_MIN: u64 = 512 << 10;

/// An urgent write is waited for this much longer, so that its turn does not end in an answer that
/// is just too late. With the wait for a tick, that is within the half second that clients allow.
const GRACE: Span = Span::millis(200);

impl Gateway {
    /// Sends what is queued, and after a chain change resends what is in flight.
    pub(crate) fn follow(&mut self, io: &mut Io<'_>, route: Option<Route>) {
        if core::mem::replace(&mut self.lineage, io.outbox.lineage) != self.lineage {
            self.session = None;
        }
        let Some(route) = route.filter(|_| !self.is_out_of_time()) else { return };
        if self.route.is_none_or(|known| known.epoch != route.epoch) {
            self.route = Some(route);
            self.metrics.chains += 1;
            self.resend(io, Span::ZERO);
        }
        if self.paths.iter().any(Lanes::has_queued) {
            self.launch_queued(io, route);
        }
        self.pass_abandoned(io, route);
    }

    /// Sends a request on each idle lane whose abandoned write holds a connection up. Held writes go
    /// themselves, since the lane keeps them in order. If they waited for a request of their own, a
    /// chain that took half of the timeout would answer every one of them too late.
    fn pass_abandoned(&mut self, io: &mut Io<'_>, route: Route) {
        let lanes: Vec<usize> = self.abandoned.lanes().collect();
        for lane in lanes {
            if self.session.is_none() || !self.paths[Path::Write.index()].is_idle(lane) {
                continue;
            }
            let turn = self.paths[Path::Write.index()].turns.first();
            let writes = self.abandoned.gather_writes(lane, turn, &self.settings);
            sometimes!(io.host, writes.is_none(), "gateway.sends_empty_request");
            let deadline = io.host.now() + Span::millis(self.settings.request_timeout_ms);
            let request = writes.unwrap_or((Vec::new(), Vec::new(), deadline));
            self.dispatch(io, route, Path::Write, lane, request);
        }
    }

    fn launch_queued(&mut self, io: &mut Io<'_>, route: Route) {
        for path in Path::ALL {
            if path == Path::Write && self.session.is_none() {
                continue;
            }
            let lanes = &mut self.paths[path.index()];
            if lanes.is_spare_ready() && (path == Path::Write || !self.throttle.is_narrow()) {
                sometimes!(io.host, "gateway.uses_spare_lane");
                let (lane, request) =
                    (lanes.spare(), gather(&mut lanes.queue, &self.settings, true));
                self.dispatch(io, route, path, lane, request);
            }
            while let Some(lane) = self.paths[path.index()].ready_lane() {
                if path == Path::Write && self.is_window_full() {
                    break;
                }
                if path != Path::Write && !self.throttle.enqueue_next(&mut self.paths[path.index()])
                {
                    break;
                }
                self.launch(io, route, path, lane);
            }
        }
    }

    /// Whether a command has waited longer than a slow node's round trip.
    pub(crate) fn are_clients_waiting(&self, now: Instant) -> bool {
        self.longest_delay(now) > Span::millis(2 * self.settings.slow_ms)
    }

    /// How long the oldest command has waited, for a lane or for its answer.
    pub(crate) fn longest_delay(&self, now: Instant) -> Span {
        let fresh = now + Span::millis(self.settings.request_timeout_ms);
        let deadlines = self.paths.iter().flat_map(|lanes| {
            let sent = lanes.in_flight.iter().flatten().map(|request| request.deadline);
            sent.chain(lanes.queue.front().map(|command| command.deadline))
        });
        deadlines.min().map_or(Span::ZERO, |earliest| fresh.since(earliest))
    }

    /// Whether a request has been sent since the last call.
    pub(crate) fn take_has_sent(&mut self) -> bool {
        core::mem::take(&mut self.has_sent)
    }

    /// How long ago the oldest unanswered request was first sent.
    pub(crate) fn longest_wait(&self, now: Instant) -> Option<Span> {
        let in_flight = self.paths.iter().flat_map(|lanes| &lanes.in_flight).flatten();
        in_flight.map(|request| now.since(request.first_sent_at)).max()
    }

    fn is_window_full(&self) -> bool {
        let writes = self.paths[Path::Write.index()].in_flight.iter().flatten();
        let bytes: usize = writes.map(|it| it.commands().len()).sum();
        bytes as u64 >= self.window.bytes().max(WINDOW_BYTES_MIN)
    }

    fn launch(&mut self, io: &mut Io<'_>, route: Route, path: Path, lane: usize) {
        let (lanes, now) = (&mut self.paths[path.index()], io.host.now());
        lanes.pass_over_late(now, &self.settings);
        let alone = lanes.queue.len() > 1 && buggify!(io.host, "gateway.short_request");
        let request = gather(&mut lanes.queue, &self.settings, alone);
        self.dispatch(io, route, path, lane, request);
    }

    fn dispatch(
        &mut self,
        io: &mut Io<'_>,
        route: Route,
        path: Path,
        lane: usize,
        (mut commands, sources, deadline): Gathered,
    ) {
        let is_urgent = path == Path::Write && self.is_urgent(lane);
        // The deadline of a merged request is already later than some of its commands' own.
        let deadline = if is_urgent && sources.len() == 1 { deadline + GRACE } else { deadline };
        let (lanes, now) = (&mut self.paths[path.index()], io.host.now());
        sometimes!(io.host, sources.len() > 1, "gateway.batched");
        self.requests += 1;
        self.has_sent = true;
        let message = match path {
            Path::Read(mode) | Path::Range(mode) => {
                let read = ReadId { boot: self.me.boot, number: self.requests };
                Message::Read { read, mode, commands }
            }
            Path::Write => {
                let (node, session) = (self.me.node, self.session.expect("writes wait for one"));
                let request =
                    RequestId { node, session, lane: lane as u8, sequence: self.requests };
                let mut offset = 0;
                for &Source { conn, first_command, count, .. } in &sources {
                    emit!(
                        io.host,
                        CheckEvent::Submitted { conn, first_command, count, request, offset }
                    );
                    offset += count;
                }
                if sources.iter().any(|source| source.reads > 0) {
                    sometimes!(io.host, "gateway.reads_follow_writes");
                    let is_short = buggify!(io.host, "gateway.short_replies");
                    let limit = if is_short { 16 } else { LOGGED_REPLIES_BYTES };
                    codec::encode(&Command::ReplyLimit(limit), &mut commands);
                }
                let time_left_ms = time_left_ms(deadline, now);
                let entry = Entry::Request { request, commands };
                Message::Submit { entry, time_left_ms, is_urgent }
            }
        };
        match path {
            Path::Write => self.unsent.push(message.clone()),
            Path::Read(_) | Path::Range(_) => send(io, route, &message),
        }
        if buggify!(io.host, "gateway.send_twice") {
            send(io, route, &message);
        }
        lanes.occupy(
            lane,
            InFlight { message, sources, deadline, first_sent_at: now, sent_at: now },
        );
    }

    /// Whether a connection whose turn it is depends on this lane of writes. One that is held can use
    /// no other until this one has been answered.
    fn is_urgent(&self, lane: usize) -> bool {
        let mut firsts = self.paths.iter().filter_map(|lanes| lanes.turns.first());
        lane == self.paths[Path::Write.index()].spare()
            || firsts.any(|conn| self.abandoned.lane_of(conn) == Some(lane))
    }

    fn resend(&mut self, io: &mut Io<'_>, older_than: Span) {
        let Some(route) = self.route else { return };
        if self.session.is_none() {
            let time_left_ms = self.settings.request_timeout_ms as u32;
            let entry = Entry::Register(self.me);
            send(io, route, &Message::Submit { entry, time_left_ms, is_urgent: true });
        }
        let long_retry = self.paths[Path::Write.index()].long_retry(older_than);
        for in_flight in self.paths.iter_mut().flat_map(|lanes| &mut lanes.in_flight).flatten() {
            if in_flight.write().is_some_and(|it| Some(it.session) != self.session) {
                continue;
            }
            let now = io.host.now();
            let is_long =
                in_flight.write().is_some() && in_flight.commands().len() >= LONG_MESSAGE_BYTES;
            if now.since(in_flight.sent_at) >= if is_long { long_retry } else { older_than }
                || buggify!(io.host, "gateway.retry_early")
            {
                sometimes!(io.host, "gateway.retried");
                in_flight.resent(now);
                send(io, route, &in_flight.message);
            }
        }
    }

    pub(crate) fn tick(&mut self, io: &mut Io<'_>, protocol: &mut Protocol) {
        let now = io.host.now();
        self.check_clients(io, protocol, now);
        self.tick_stop(io, protocol, now);
        self.throttle.tick();
        self.window.tick();
        for path in Path::ALL {
            self.paths[path.index()].turns.tick(now);
            let is_busy = self.paths[path.index()].in_flight.iter().any(Option::is_some);
            let impatient = is_busy && buggify!(io.host, "gateway.time_out_early");
            let is_late = |in_flight: &InFlight| impatient || in_flight.deadline <= now;
            while let Some(in_flight) = self.paths[path.index()].take_in_flight(now, is_late) {
                sometimes!(io.host, path == Path::Write, "gateway.write_timed_out");
                self.claim_turns(path, &in_flight.sources, now);
                self.give_up(io, protocol, &in_flight);
            }
            while let Some(batch) = self.paths[path.index()].pop_late(now) {
                self.claim_turns(path, &[batch.source], now);
                sometimes!(io.host, "gateway.never_sent");
                self.fail(
                    io,
                    protocol,
                    &[batch.source],
                    &batch.load.commands,
                    Failure::Unavailable,
                );
            }
        }
        while let Some(Batch { source, path, load, .. }) = self.abandoned.pop_late(now) {
            self.claim_turns(path, &[source], now);
            self.fail(io, protocol, &[source], &load.commands, Failure::Unavailable);
        }
        self.resend(io, Span::millis(self.settings.retry_ms));
    }

    /// Notes that these commands have timed out.
    fn claim_turns(&mut self, path: Path, sources: &[Source], now: Instant) {
        let timeout = Span::millis(self.settings.request_timeout_ms);
        for source in sources.iter().filter(|source| self.connections.contains_key(&source.conn)) {
            self.paths[path.index()].turns.failed(source.conn, now, timeout);
        }
    }

    /// Fails a request that was sent and not answered.
    pub(super) fn give_up(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        in_flight: &InFlight,
    ) {
        if let Some(write) = in_flight.write() {
            let conns = in_flight.sources.iter().map(|source| source.conn);
            for conn in conns.filter(|conn| self.connections.contains_key(conn)) {
                self.abandoned.add(write, conn);
            }
        }
        let why = if in_flight.write().is_some() { Failure::Unknown } else { Failure::Unavailable };
        self.fail(io, protocol, &in_flight.sources, in_flight.commands(), why);
    }
}

fn send(io: &mut Io<'_>, route: Route, message: &Message) {
    let to = if let Message::Read { .. } = message { route.tail } else { route.head };
    if to == io.me {
        io.send(to, message.clone());
    } else {
        io.send_to_peers([to], message);
    }
}
