//! The gateway: the part of a node that serves clients. Every node accepts commands, whatever its
//! place in the chain. It sends writes to the head and reads to the tail, and retries across chain
//! changes.
//!
//! Retried writes take effect once: the gateway registers a session through the log, and every
//! replica remembers the last request on each of the session's lanes.

mod abandoned;
mod access;
mod admission;
mod anonymous;
mod connection;
mod cursors;
mod lanes;
mod long_reads;
mod metrics;
mod request;
mod resp;
mod stop;
mod transaction;
mod turns;

use crate::command::LONG_BYTES;
use crate::io::{Io, Timer};
use crate::links::LONG_MESSAGE_BYTES;
use crate::protocol::Protocol;
use crate::window::Window;
use crate::{
    BootId, CheckEvent, Command, Config, Entry, LineageId, Member, Message, ReadId, Refusal, Reply,
    RequestId, Route, Secrets, Settings, codec,
};
use abandoned::Abandoned;
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use anonymous::Anonymous;
use connection::{Connection, Context, Eviction};
use cursors::Cursors;
use lanes::{Batch, Gathered, InFlight, Lanes, Path, Source, gather, time_left_ms};
use long_reads::Throttle;
use metrics::{Metrics, Outcome};
use reprise_host::{ConnId, Instant, Span, buggify, emit, sometimes};
use resp::Writer;
use stop::Stop;

/// A logged request's pipelined reads stop once its replies are this long, and the rest is sent
/// again.
const LOGGED_REPLIES_BYTES: u32 = LONG_BYTES as u32;

/// This many bytes of writes may be in flight however small the window is.
const WINDOW_BYTES_MIN: u64 = 512 << 10;

/// An urgent write is waited for this much longer, so that its turn does not end in an answer that
/// is just too late. With the wait for a tick, that is within the half second that clients allow.
const GRACE: Span = Span::millis(200);

/// Why a command has no reply of its own.
#[derive(Clone, Copy, Debug, thiserror::Error)]
enum Failure {
    #[error("UNAVAILABLE no chain answered in time; the command had no effect")]
    Unavailable,
    #[error("UNKNOWN the write was sent but not confirmed; it may or may not take effect")]
    Unknown,
    #[error("NOLEASE {0}")]
    NoLease(Refusal),
}

impl Failure {
    fn outcome(self) -> Outcome {
        match self {
            Failure::Unavailable => Outcome::Unavailable,
            Failure::Unknown => Outcome::Unknown,
            Failure::NoLease(_) => Outcome::NoLease,
        }
    }
}

pub(crate) struct Gateway {
    me: Member,
    settings: Settings,
    secrets: Secrets,
    connections: BTreeMap<ConnId, Connection>,
    /// Those of them that have yet to log in.
    anonymous: Anonymous,
    /// Those that used up a turn, in the order in which they get their next.
    deferred: VecDeque<ConnId>,
    /// Indexed by [`Path::index`].
    paths: [Lanes; Path::ALL.len()],
    abandoned: Abandoned,
    throttle: Throttle,
    window: Window,
    cursors: Cursors,
    stop: Option<Stop>,
    route: Option<Route>,
    session: Option<u64>,
    /// The session's. Another lineage may have given its ID to another process of this node.
    lineage: LineageId,
    /// Numbers requests, so that they rise on every lane.
    requests: u64,
    output: Vec<u8>,
    pub(crate) metrics: Metrics,
}

impl Gateway {
    pub(crate) fn new(me: Member, config: &Config) -> Gateway {
        let settings = config.settings;
        Gateway {
            me,
            settings,
            secrets: config.secrets.clone(),
            connections: BTreeMap::new(),
            anonymous: Anonymous::default(),
            deferred: VecDeque::new(),
            paths: Path::ALL.map(|_| Lanes::new(settings.lanes)),
            abandoned: Abandoned::default(),
            throttle: Throttle::default(),
            window: Window::default(),
            cursors: Cursors::default(),
            stop: None,
            route: None,
            session: None,
            lineage: LineageId::default(),
            requests: 0,
            output: Vec::new(),
            metrics: Metrics::default(),
        }
    }

    pub(crate) fn opened(&mut self, io: &mut Io<'_>, protocol: &mut Protocol, conn: ConnId) {
        if !self.make_room(io, protocol) {
            self.metrics.evictions[Eviction::Full as usize] += 1;
            io.host.write(conn, alloc::format!("-{}\r\n", Eviction::Full).as_bytes());
            io.host.close(conn);
        } else if self.is_draining() || buggify!(io.host, "client.refuse") {
            io.host.close(conn);
        } else {
            let connection = Connection::new(conn, &self.secrets);
            if connection.is_anonymous() {
                self.anonymous.insert(conn, io.host.now());
            }
            self.connections.insert(conn, connection);
            self.metrics.connections += 1;
            self.pace_newcomers(io);
        }
    }

    pub(crate) fn received(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        conn: ConnId,
        bytes: &[u8],
    ) {
        let is_low = self.is_low_on_memory();
        self.serve(io, protocol, conn, |io, connection, _| connection.receive(io, bytes, is_low));
        self.shed(io, protocol);
    }

    pub(crate) fn drained(&mut self, io: &mut Io<'_>, protocol: &mut Protocol, conn: ConnId) {
        self.serve(io, protocol, conn, |_, _, _| {});
    }

    pub(crate) fn closed(&mut self, io: &mut Io<'_>, conn: ConnId) {
        if self.forget(conn).is_some_and(|connection| connection.waiting.is_some()) {
            sometimes!(io.host, "client.left_while_waiting");
            for lanes in &mut self.paths {
                lanes.queue.retain(|batch| batch.source.conn != conn);
                lanes.long_reads.retain(|batch| batch.source.conn != conn);
            }
        }
    }

    fn forget(&mut self, conn: ConnId) -> Option<Connection> {
        let connection = self.connections.remove(&conn)?;
        self.abandoned.forget(conn);
        self.cursors.closed(conn);
        self.paths.iter_mut().for_each(|lanes| lanes.turns.forget(conn));
        self.anonymous.remove(conn);
        self.metrics.connections -= 1;
        self.metrics.held_bytes -= connection.held_bytes();
        Some(connection)
    }

    /// Lets `update` feed or answer a connection, and then moves it on to its next batch.
    fn serve(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        conn: ConnId,
        update: impl FnOnce(&mut Io<'_>, &mut Connection, &mut Vec<u8>),
    ) {
        let is_low_on_memory = self.is_low_on_memory();
        let Gateway { connections, settings, secrets, metrics, cursors, stop, output, .. } = self;
        let Some(connection) = connections.get_mut(&conn) else { return };
        let held_before = connection.held_bytes();
        output.clear();
        update(io, connection, output);
        let unsent = io.host.unsent(conn);
        connection.look_for_boundary(unsent, || io.host.now());
        connection.check_clogged(io, settings, unsent.saturating_add(output.len()));
        if let Some(batch) = connection.unpause(io, settings) {
            enqueue(&mut self.paths, connection, batch);
        }
        let context = &mut Context { protocol, settings, secrets, metrics, cursors, stop };
        let was_deferred = connection.is_deferred;
        if connection.waiting.is_none()
            && !was_deferred
            && !connection.is_clogged()
            && let Some(batch) = connection.next_batch(io, context, output)
        {
            sometimes!(io.host, batch.source.count > 1, "client.pipelined");
            match self.abandoned.hold(batch) {
                Some(batch) => enqueue(&mut self.paths, connection, batch),
                None => sometimes!(io.host, "client.held_after_unknown"),
            }
        }
        if !output.is_empty() {
            io.outbox.clients.sent.got_through(output.len() as u64);
            io.host.write(conn, output);
        }
        if connection.is_deferred && !was_deferred {
            if self.deferred.is_empty() {
                io.set_timer(Timer::Resume, Span::ZERO);
            }
            self.deferred.push_back(conn);
        }
        if !connection.is_anonymous() {
            self.anonymous.remove(conn);
        }
        metrics.held_bytes = metrics.held_bytes - held_before + connection.held_bytes();
        if connection.is_over(unsent, || io.host.now()) {
            self.forget(conn);
            return io.host.close(conn);
        }
        connection.push_back(io, is_low_on_memory);
        io.host.set_answering(conn, connection.is_held_up());
        if let (unsent @ 1.., true) =
            (unsent.saturating_add(output.len()), connection.awaits_drain())
        {
            io.host.watch_unsent(conn, unsent - 1);
        }
    }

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
        let fresh = now + Span::millis(self.settings.request_timeout_ms);
        self.paths.iter().any(|lanes| {
            let sent = lanes.in_flight.iter().flatten().map(|it| it.deadline);
            let mut deadlines = sent.chain(lanes.queue.front().map(|it| it.deadline));
            deadlines.any(|it| it + Span::millis(2 * self.settings.slow_ms) < fresh)
        })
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
        let message = match path {
            Path::Read(mode) => {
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
        send(io, route, &message);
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
    fn give_up(&mut self, io: &mut Io<'_>, protocol: &mut Protocol, in_flight: &InFlight) {
        if let Some(write) = in_flight.write() {
            let conns = in_flight.sources.iter().map(|source| source.conn);
            for conn in conns.filter(|conn| self.connections.contains_key(conn)) {
                self.abandoned.add(write, conn);
            }
        }
        let why = if in_flight.write().is_some() { Failure::Unknown } else { Failure::Unavailable };
        self.fail(io, protocol, &in_flight.sources, in_flight.commands(), why);
    }

    pub(crate) fn registered(&mut self, io: &mut Io<'_>, boot: BootId, session: u64) {
        if boot == self.me.boot && self.session.is_none() {
            sometimes!(io.host, "session.registered");
            self.session = Some(session);
        }
    }

    pub(crate) fn written(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        id: RequestId,
        replies: Option<Vec<u8>>,
    ) {
        // An earlier process of this node numbered its own requests, and their answers may still arrive.
        if self.session == Some(id.session) {
            for batch in self.abandoned.settle(id, replies.is_none()) {
                enqueue(&mut self.paths, &self.connections[&batch.source.conn], batch);
            }
        }
        let is_it = |in_flight: &InFlight| in_flight.write() == Some(id);
        let Some(mut in_flight) =
            self.paths[Path::Write.index()].take_answered(io.host.now(), is_it)
        else {
            sometimes!(io.host, "gateway.stray_reply");
            return;
        };
        self.window.got_through(in_flight.commands().len() as u64);
        match replies.as_deref() {
            Some(mut replies) => {
                if let Some(executed) = Reply::take_partial(&mut replies) {
                    sometimes!(io.host, "write.executed_in_part");
                    self.requeue_after(executed, Path::Write, &mut in_flight);
                }
                self.count(io, &in_flight.sources, Outcome::Written, Outcome::LoggedRead);
                self.answer(io, protocol, &in_flight.sources, replies);
            }
            None => {
                // A late registration by an earlier process on this machine has replaced ours.
                // An earlier try of the request may have been executed before that.
                sometimes!(io.host, "session.lost");
                self.session.take_if(|session| *session == id.session);
                self.fail(io, protocol, &in_flight.sources, in_flight.commands(), Failure::Unknown);
            }
        }
    }

    pub(crate) fn read_done(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        read: ReadId,
        (index, leased): (u64, bool),
        mut replies: &[u8],
    ) {
        let Some((path, mut in_flight)) = self.land_read(io.host.now(), read) else { return };
        self.throttle.answered(replies.len());
        if let Some(answered) = Reply::take_partial(&mut replies) {
            sometimes!(io.host, "read.answered_in_part");
            self.requeue_after(answered, path, &mut in_flight);
        }
        for &Source { conn, first_command, count, .. } in &in_flight.sources {
            emit!(
                io.host,
                CheckEvent::ReadAnswered {
                    conn,
                    first_command,
                    count,
                    index,
                    leased,
                    lineage: io.outbox.lineage
                }
            );
        }
        let outcome = if leased { Outcome::LeaseRead } else { Outcome::ClockFreeRead };
        self.count(io, &in_flight.sources, outcome, outcome);
        self.answer(io, protocol, &in_flight.sources, replies);
    }

    pub(crate) fn read_refused(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        read: ReadId,
        why: Refusal,
    ) {
        if let Some((_, in_flight)) = self.land_read(io.host.now(), read) {
            sometimes!(io.host, "read.refused");
            self.fail(
                io,
                protocol,
                &in_flight.sources,
                in_flight.commands(),
                Failure::NoLease(why),
            );
        }
    }

    fn land_read(&mut self, now: Instant, id: ReadId) -> Option<(Path, InFlight)> {
        let is_it = |in_flight: &InFlight| matches!(in_flight.message, Message::Read { read, .. } if read == id);
        Path::ALL
            .into_iter()
            .find_map(|path| Some((path, self.paths[path.index()].take_answered(now, is_it)?)))
    }

    /// Distributes a request's replies to the connections whose commands it carried.
    fn answer(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        sources: &[Source],
        mut replies: &[u8],
    ) {
        // Only a scan's reply has a cursor, as its second part, and a scan is alone in its request.
        let cursor = match Reply::decode_all(replies).nth(1) {
            Some(Reply::Cursor(Some(from))) if self.connections.contains_key(&sources[0].conn) => {
                self.cursors.issue(sources[0].conn, from, io.host.random())
            }
            _ => 0,
        };
        for source in sources {
            let all = replies;
            for _ in 0..source.count {
                Reply::take_whole(&mut replies).expect("every command has a reply");
            }
            let own = Reply::decode_all(&all[..all.len() - replies.len()]);
            self.finish(io, protocol, source, |writer, mut is_id_queued| {
                own.for_each(|part| match part {
                    Reply::Array(parts) if core::mem::take(&mut is_id_queued) => {
                        writer.reply(Reply::Array(parts + 1));
                        writer.reply(Reply::Ok);
                    }
                    Reply::Cursor(_) => writer.bulk(itoa::Buffer::new().format(cursor).as_bytes()),
                    part => writer.reply(part),
                })
            });
        }
    }

    /// Answers `commands`, which came from `sources`, with an error each.
    fn fail(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        sources: &[Source],
        commands: &[u8],
        why: Failure,
    ) {
        // A read has no effect, so its outcome is never in doubt.
        let for_reads = if let Failure::Unknown = why { Failure::Unavailable } else { why };
        self.count(io, sources, why.outcome(), for_reads.outcome());
        let mut failures =
            Command::decode_all(commands).map(|it| if it.is_read() { for_reads } else { why });
        for source in sources {
            let own: Vec<Failure> = failures.by_ref().take(source.count as usize).collect();
            self.finish(io, protocol, source, |writer, _| {
                own.iter().for_each(|it| writer.error(it))
            });
        }
    }

    fn count(
        &mut self,
        io: &mut Io<'_>,
        sources: &[Source],
        of_writes: Outcome,
        of_reads: Outcome,
    ) {
        for source in sources {
            self.metrics.commands[of_writes as usize] += u64::from(source.writes);
            self.metrics.commands[of_reads as usize] += u64::from(source.reads);
        }
        let latencies = self.metrics.latencies.as_mut();
        let Some([writes, reads]) = latencies.filter(|_| of_reads.is_success()) else { return };
        let deadline_from_now = io.host.now() + Span::millis(self.settings.request_timeout_ms);
        for source in sources {
            if let Some(batch) = self.connections.get(&source.conn).and_then(|it| it.waiting) {
                let took = deadline_from_now.since(batch.deadline);
                writes.add(took, source.writes.into());
                reads.add(took, source.reads.into());
            }
        }
    }

    /// Answers these commands with what `write` writes, which is told if an `ID` was queued.
    fn finish(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        source: &Source,
        write: impl FnOnce(&mut Writer<'_>, bool),
    ) {
        let mut has_rest = false;
        self.serve(io, protocol, source.conn, |_, connection, output| {
            let batch = connection.waiting.as_mut().expect("a command is answered once");
            write(&mut Writer { output, dialect: connection.dialect }, batch.is_id_queued);
            batch.unanswered -= source.count;
            has_rest = connection.waiting.take_if(|batch| batch.unanswered == 0).is_none();
            connection.heard_long_answer = output.len() >= LONG_BYTES;
        });
        // The rest of a batch that was answered in part waits for its client to read, as a new one would.
        if has_rest
            && let Some(connection) = self.connections.get_mut(&source.conn)
            && connection.is_clogged()
        {
            connection.paused = self.paths.iter_mut().find_map(|it| it.take_queued(source.conn));
        }
    }
}

fn enqueue(paths: &mut [Lanes], connection: &Connection, batch: Batch) {
    let Lanes { queue, long_reads, turns, .. } = &mut paths[batch.path.index()];
    if connection.heard_long_answer && batch.path != Path::Write {
        long_reads.push_back(batch);
    } else if turns.is_turn_of(batch.source.conn) {
        queue.push_front(batch);
    } else {
        queue.push_back(batch);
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
