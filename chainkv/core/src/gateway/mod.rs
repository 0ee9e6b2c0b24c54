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
mod answers;
mod buffers;
mod connection;
mod cursors;
mod dispatch;
mod lanes;
mod long_reads;
mod metrics;
mod request;
mod resp;
mod stop;
mod transaction;
mod turns;

use crate::io::{Io, Timer};
use crate::protocol::Protocol;
use crate::window::Window;
use crate::{Config, LineageId, Member, Message, Route, Secrets, Settings};
use abandoned::Abandoned;
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use anonymous::Anonymous;
use connection::{Connection, Context, Eviction};
use cursors::Cursors;
use lanes::{Batch, Lanes, Path};
use long_reads::Throttle;
use metrics::Metrics;
use reprise_host::{ConnId, CutOff, Instant, Span, buggify, sometimes};
use stop::Stop;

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
    has_sent: bool,
    /// New requests for the log, which [`Protocol::submit`] sends.
    pub(crate) unsent: Vec<Message>,
    output: Vec<u8>,
    ticked_at: Option<Instant>,
    /// Whether all clients have been pushed back since then. Only a tick finds one held up for long.
    has_pushed_all_back: bool,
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
            has_sent: false,
            unsent: Vec::new(),
            output: Vec::new(),
            ticked_at: None,
            has_pushed_all_back: false,
            metrics: Metrics::default(),
        }
    }

    pub(crate) fn opened(&mut self, io: &mut Io<'_>, protocol: &mut Protocol, conn: ConnId) {
        if !self.make_room(io, protocol) {
            self.metrics.evicted(Eviction::Full);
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
        let (settings, room) = (self.settings, self.room());
        self.serve(io, protocol, conn, |io, connection, _| {
            connection.receive(io, &settings, room, bytes)
        });
        self.push_all_back(io);
        self.shed(io, protocol);
    }

    pub(crate) fn drained(&mut self, io: &mut Io<'_>, protocol: &mut Protocol, conn: ConnId) {
        self.serve(io, protocol, conn, |_, _, _| {});
    }

    pub(crate) fn closed(&mut self, io: &mut Io<'_>, conn: ConnId) {
        let Some(connection) = self.forget(conn) else { return };
        match io.host.why_cut_off(conn).filter(|_| connection.refused_for().is_none()) {
            Some(CutOff::Slow) => self.metrics.evicted(Eviction::Slow),
            Some(CutOff::Overload) => self.metrics.evicted(Eviction::Overload),
            None => {}
        }
        if connection.waiting.is_some() {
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
        let (room, is_in_doubt) = (self.room(), self.abandoned.lane_of(conn).is_some());
        let Gateway { connections, settings, secrets, metrics, cursors, stop, output, .. } = self;
        let Some(connection) = connections.get_mut(&conn) else { return };
        let (held_before, was_refused) =
            (connection.held_bytes(), connection.refused_for().is_some());
        output.clear();
        update(io, connection, output);
        let unsent = io.host.unsent(conn);
        connection.look_for_boundary(io.host, unsent);
        connection.check_clogged(io, settings, unsent.saturating_add(output.len()));
        if let Some(batch) = connection.unpause(io, settings) {
            enqueue(&mut self.paths, connection, batch);
        }
        let context =
            &mut Context { protocol, settings, secrets, metrics, cursors, stop, is_in_doubt };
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
        if let Some(why) = connection.refused_for().filter(|_| !was_refused) {
            metrics.evicted(why);
        }
        metrics.held_bytes = metrics.held_bytes - held_before + connection.held_bytes();
        if connection.is_over(unsent, || io.host.now()) {
            self.forget(conn);
            return io.host.close(conn);
        }
        connection.push_back(io, settings, room);
        io.host.set_answering(conn, connection.is_held_up());
        if let (unsent @ 1.., true) =
            (unsent.saturating_add(output.len()), connection.awaits_drain())
        {
            io.host.watch_unsent(conn, unsent - 1);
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
