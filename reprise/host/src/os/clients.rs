//! Connections with clients, and streams opened with `Host::connect`. Buffers and timeouts bound
//! the memory that a peer or client which does not read can use.

use crate::os::attention::Attention;
use crate::os::descriptors::Descriptors;
use crate::os::log::Log;
use crate::os::peers::{Outbound, PeerStream};
use crate::os::socket::{Listener, Source, Stream};
use crate::os::{Setup, Tls, clock};
use crate::{
    ConnId, CutOff, Event, HALF_CLOSE_WITHIN, Instant, NodeId, Span, UNREAD_TIMEOUT,
    UNSENT_BYTES_MAX,
};
use bytes::BytesMut;
use mio::{Interest, Registry};
use socket2::{SockRef, TcpKeepalive};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A peer's stream with this much unsent output is not read from. For a client the node decides,
/// because some send a whole pipeline before they read any of it.
const PAUSE_BYTES: usize = 16 << 20;
/// The kernel reports room only once a third of its buffer is free, which may be a megabyte. Until
/// then a slow reader would look like one that is stuck, so waiting output is also tried this often.
const RETRY_GAP: Span = Span::millis(100);
/// How long a closed connection is kept once all has been delivered, and nothing more comes. Input
/// for a socket that is gone draws a reset, and the client could lose the last replies.
const LINGER: Span = Span::secs(2);
/// Beyond this many connections that are being drained, each newcomer displaces one.
const LINGERING_MAX: usize = 4096;
/// It takes the place of one that is owed nothing, if there is any among this many of the oldest.
const DISPLACED_AMONG: usize = 16;
/// The silence after which the kernel checks that a client's machine is still there.
const KEEPALIVE: Duration = Duration::from_secs(60);

/// Its times are by [`Attention`].
struct Client {
    stream: Stream,
    /// The node at the other end, unless that is a client.
    peer: Option<NodeId>,
    /// Input that was read before the connection was known to be a stream.
    early_input: BytesMut,
    output: BytesMut,
    /// The node is to be told once `output` is this short.
    watched: Option<usize>,
    /// When output last began to wait, or moved.
    progress_at: Instant,
    /// When input last arrived, or was let in again.
    received_at: Instant,
    /// While input waits, when the socket was last found without any.
    empty_at: Instant,
    /// The node wants input.
    reading: bool,
    /// The node owes it replies.
    answering: bool,
    /// The node has closed it, but its remaining output must still be sent.
    closed: bool,
    /// Since then it has been slow to read, or has sent more. So it may not have read its replies
    /// even when its machine has them all.
    is_behind: bool,
    /// What the kernel had yet to deliver, at the last look since then.
    in_kernel: usize,
    /// Without this it has no reply to lose, like a connection that was turned away.
    was_answered: bool,
    is_silent: bool,
    input_ended: bool,
}

impl Client {
    /// Whether it is a client that was closed in its handshake, and may yet finish that to hear why.
    fn is_turned_away(&self) -> bool {
        self.closed && self.peer.is_none() && self.stream.is_handshaking()
    }

    /// `polled_at` is when the kernel last reported on all sockets.
    fn silent_for(&self, polled_at: Instant) -> Span {
        (if self.stream.readable { self.empty_at } else { polled_at }).since(self.received_at)
    }

    /// Notes how far the kernel has got with a closed connection's output.
    fn follow_delivery(&mut self, now: Instant) {
        if self.closed && self.was_answered && self.output.is_empty() {
            let in_kernel = self.stream.unacknowledged().saturating_sub(1);
            self.is_behind |= in_kernel > 0;
            if std::mem::replace(&mut self.in_kernel, in_kernel) != in_kernel {
                self.progress_at = now;
            }
        }
    }

    fn is_delivering(&mut self, now: Instant) -> bool {
        self.follow_delivery(now);
        self.closed && !self.is_turned_away() && (self.is_behind || !self.output.is_empty())
    }

    fn is_overdue(&mut self, now: Instant) -> bool {
        let is_delivering = self.is_delivering(now);
        let stood_for = now.since(self.progress_at);
        if !self.closed {
            // A peer may stop reading for as long as it needs to.
            let may_wait = self.peer.is_some() && !self.stream.is_handshaking();
            return !self.output.is_empty() && !may_wait && stood_for > UNREAD_TIMEOUT;
        }
        let is_in_use =
            !self.output.is_empty() || self.in_kernel > 0 || now.since(self.received_at) <= LINGER;
        stood_for > if is_delivering && is_in_use { UNREAD_TIMEOUT } else { LINGER }
    }

    fn has_drained(&self) -> bool {
        !self.closed && self.watched.is_some_and(|bytes| self.output.len() <= bytes)
    }

    fn can_read(&self) -> bool {
        let is_paused = self.peer.is_some() && self.output.len() >= PAUSE_BYTES;
        let wanted = self.closed || (self.reading && !is_paused);
        let must_shake_hands = self.peer.is_some() && self.stream.is_handshaking();
        let has_input = self.stream.readable || !self.early_input.is_empty();
        (wanted || must_shake_hands) && has_input && !self.input_ended
    }
}

pub struct Clients {
    pub listener: Listener,
    pub is_accepting: bool,
    log: Log,
    tls: Option<Tls>,
    open: BTreeMap<ConnId, Client>,
    open_max: usize,
    next: ConnId,
    /// Connections that may have input to take, or may have drained.
    to_read: BTreeSet<ConnId>,
    /// Those of them that have yet to be read from in this round.
    round: BTreeSet<ConnId>,
    /// Connections that may have output to send.
    to_flush: BTreeSet<ConnId>,
    /// Connections that broke, of which the node has yet to hear.
    broken: BTreeMap<ConnId, Option<CutOff>>,
    /// The last of which it has heard.
    reported: Option<(ConnId, Option<CutOff>)>,
    /// Closed connections that have nothing left to send, or were turned away in their handshake.
    lingering: BTreeSet<ConnId>,
    attention: Attention,
    /// When the kernel last reported on all sockets.
    polled_at: Instant,
    retried_at: Instant,
    output_bytes: usize,
    pub output_bytes_max: usize,
}

impl Clients {
    pub fn new(listener: Listener, setup: &Setup, log: Log) -> Clients {
        let now = clock::now();
        Clients {
            listener,
            is_accepting: true,
            log,
            tls: setup.tls.clone(),
            open: BTreeMap::new(),
            open_max: Descriptors::share_out().client_sockets,
            next: ConnId(0),
            to_read: BTreeSet::new(),
            round: BTreeSet::new(),
            to_flush: BTreeSet::new(),
            broken: BTreeMap::new(),
            reported: None,
            lingering: BTreeSet::new(),
            attention: Attention::new(now),
            polled_at: now,
            retried_at: now,
            output_bytes: 0,
            output_bytes_max: UNSENT_BYTES_MAX,
        }
    }

    pub fn note(&mut self, conn: ConnId, event: &mio::event::Event) {
        let Some(client) = self.open.get_mut(&conn) else { return };
        if !client.stream.readable {
            client.empty_at = self.polled_at;
        }
        client.stream.note(event);
        client.is_silent &= !client.stream.readable;
        self.to_read.insert(conn);
        if !client.output.is_empty() {
            self.to_flush.insert(conn);
        }
    }

    /// Follows the events of a poll that `began` then. Unless it `is_complete`, more are waiting.
    pub fn polled(&mut self, began: Instant, is_complete: bool) {
        self.attention.turn(began);
        if is_complete {
            self.polled_at = self.attention.turned_at();
        }
    }

    fn now(&self) -> Instant {
        self.attention.at(clock::now())
    }

    /// Whether there is work that no readiness event will announce.
    pub fn is_busy(&self) -> bool {
        !self.to_read.is_empty() || !self.round.is_empty() || !self.broken.is_empty()
    }

    /// Accepts nobody in the middle of a round. Otherwise a flood of newcomers could displace a
    /// client before its login had been read.
    pub fn accept(&mut self, registry: &Registry) -> Option<ConnId> {
        if !self.listener.ready || !self.is_accepting || !self.round.is_empty() {
            return None;
        }
        if self.open.len() >= self.open_max || self.lingering.len() >= LINGERING_MAX {
            let now = self.now();
            let done = self.lingering.iter().take(DISPLACED_AMONG).find(|&conn| {
                self.open.get_mut(conn).is_some_and(|client| !client.is_delivering(now))
            });
            self.remove(*done.or(self.lingering.first())?, None);
        }
        let conn = self.next;
        let mut stream = self.listener.accept(registry, Source::Client(conn.0))?;
        stream.tls = self.tls.as_ref().map(Tls::for_client);
        Some(self.insert(stream, None, BytesMut::new()))
    }

    /// A connection that cannot even be begun is reported as broken, like one that is refused.
    pub fn connect(&mut self, to: NodeId, outbound: &Outbound, registry: &Registry) -> ConnId {
        let conn = self.next;
        match outbound.open_stream(to, registry, Source::Client(conn.0)) {
            Ok((stream, hello)) => {
                self.insert(stream, Some(to), BytesMut::new());
                self.write(conn, &hello);
            }
            Err(_) => {
                self.next.0 += 1;
                self.broken.insert(conn, None);
            }
        }
        conn
    }

    /// Takes over a stream that a peer has opened.
    pub fn adopt(&mut self, opened: PeerStream, registry: &Registry) -> Option<ConnId> {
        let PeerStream { mut stream, from, input } = opened;
        let (source, interest) =
            (Source::Client(self.next.0), Interest::READABLE | Interest::WRITABLE);
        registry.reregister(&mut stream.socket, source.into(), interest).ok()?;
        self.to_read.insert(self.next);
        Some(self.insert(stream, Some(from), input))
    }

    pub fn peer(&self, conn: ConnId) -> Option<NodeId> {
        self.open.get(&conn).filter(|client| !client.closed)?.peer
    }

    pub fn is_silent(&self, conn: ConnId) -> bool {
        self.open.get(&conn).is_some_and(|client| client.is_silent)
    }

    pub fn silent_for(&self, conn: ConnId) -> Span {
        self.open.get(&conn).map_or(Span::ZERO, |client| client.silent_for(self.polled_at))
    }

    fn insert(&mut self, stream: Stream, peer: Option<NodeId>, early_input: BytesMut) -> ConnId {
        let (conn, now) = (self.next, self.now());
        // If this fails, a vanished client merely keeps its slot for longer.
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE);
        let _ = SockRef::from(&stream.socket).set_tcp_keepalive(&keepalive);
        self.next.0 += 1;
        let client = Client {
            stream,
            peer,
            early_input,
            output: BytesMut::new(),
            watched: None,
            progress_at: now,
            received_at: now,
            empty_at: now,
            reading: true,
            answering: false,
            closed: false,
            is_behind: false,
            in_kernel: 0,
            was_answered: false,
            is_silent: true,
            input_ended: false,
        };
        self.open.insert(conn, client);
        conn
    }

    pub fn next_broken(&mut self) -> Option<ConnId> {
        self.reported = self.broken.pop_first();
        Some(self.reported?.0)
    }

    pub fn why_cut_off(&self, conn: ConnId) -> Option<CutOff> {
        self.reported.filter(|reported| reported.0 == conn)?.1
    }

    /// Begins a round of reads, unless the last is unfinished. One read each keeps clients fair.
    pub fn begin_round(&mut self) {
        if self.round.is_empty() {
            std::mem::swap(&mut self.round, &mut self.to_read);
        }
    }

    pub fn next_in_round(&mut self) -> Option<ConnId> {
        self.round.pop_first()
    }

    pub fn read<'a>(&mut self, conn: ConnId, buffer: &'a mut [u8]) -> Option<Event<'a>> {
        let client = self.open.get_mut(&conn).filter(|client| client.can_read())?;
        let early = client.early_input.split_to(client.early_input.len().min(buffer.len()));
        buffer[..early.len()].copy_from_slice(&early);
        let length = if early.is_empty() { client.stream.read(buffer) } else { Some(early.len()) };
        let Some(length) = length else {
            client.input_ended = true;
            self.to_flush.insert(conn);
            if client.answering && client.silent_for(self.polled_at) < HALF_CLOSE_WITHIN {
                return None;
            }
            return (!std::mem::replace(&mut client.closed, true)).then_some(Event::Closed(conn));
        };
        if length > 0 {
            client.received_at = self.attention.at(clock::now());
        }
        client.is_behind |= client.closed && client.was_answered && length > 0;
        if client.stream.readable || !client.early_input.is_empty() {
            self.to_read.insert(conn);
        }
        // The read may have ended a handshake that held output back.
        if !client.output.is_empty() {
            self.to_flush.insert(conn);
        }
        (length > 0 && !client.closed).then(|| Event::Received { conn, bytes: &buffer[..length] })
    }

    pub fn write(&mut self, conn: ConnId, bytes: &[u8]) {
        let Some(client) = self.open.get_mut(&conn).filter(|client| !client.closed) else { return };
        if client.output.is_empty() {
            client.progress_at = self.attention.at(clock::now());
            self.to_flush.insert(conn);
        }
        client.output.extend_from_slice(bytes);
        self.output_bytes += bytes.len();
        while self.output_bytes > self.output_bytes_max {
            let worst = self.open.iter().max_by_key(|(_, client)| client.output.len());
            self.cut_off(*worst.expect("the output is someone's").0, CutOff::Overload);
        }
    }

    /// A client that has been cut off must not look like one that is keeping up.
    pub fn unsent(&self, conn: ConnId) -> usize {
        self.open.get(&conn).map_or(usize::MAX, |client| client.output.len())
    }

    pub fn watch_unsent(&mut self, conn: ConnId, bytes: usize) {
        let Some(client) = self.open.get_mut(&conn) else { return };
        client.watched = Some(bytes);
        if client.has_drained() {
            self.to_read.insert(conn);
        }
    }

    pub fn take_drained(&mut self, conn: ConnId) -> bool {
        let client = self.open.get_mut(&conn).filter(|client| client.has_drained());
        client.and_then(|client| client.watched.take()).is_some()
    }

    pub fn is_short_of_room(&self) -> bool {
        self.output_bytes > self.output_bytes_max / 2
    }

    pub fn set_answering(&mut self, conn: ConnId, answering: bool) {
        let Some(client) = self.open.get_mut(&conn) else { return };
        client.answering = answering;
        if !answering && client.input_ended && !client.closed {
            self.close(conn);
            self.broken.insert(conn, None);
        }
    }

    pub fn set_reading(&mut self, conn: ConnId, reading: bool) {
        let Some(client) = self.open.get_mut(&conn) else { return };
        if reading && !client.reading {
            client.received_at = self.attention.at(clock::now());
        }
        client.reading = reading;
        if client.can_read() {
            self.to_read.insert(conn);
        }
    }

    pub fn close(&mut self, conn: ConnId) {
        self.broken.remove(&conn);
        let Some(client) = self.open.get_mut(&conn).filter(|client| !client.closed) else { return };
        client.closed = true;
        // A stranger must not keep a socket from newcomers by never finishing its handshake.
        if client.is_turned_away() {
            self.lingering.insert(conn);
        }
        client.progress_at = self.attention.at(clock::now());
        self.to_flush.insert(conn);
    }

    pub fn is_delivering(&mut self) -> bool {
        let now = self.now();
        self.open.values_mut().any(|client| client.is_delivering(now))
    }

    fn retry_blocked(&mut self, now: Instant) {
        self.retried_at = now;
        for (&conn, client) in &mut self.open {
            if client.peer.is_none() && !client.output.is_empty() {
                client.stream.writable = true;
                self.to_flush.insert(conn);
            }
        }
    }

    pub fn flush(&mut self, now: Instant) {
        if self.output_bytes > 0 && now.since(self.retried_at) >= RETRY_GAP {
            self.retry_blocked(now);
        }
        while let Some(conn) = self.to_flush.pop_first() {
            let Some(client) = self.open.get_mut(&conn) else { continue };
            let queued = client.output.len();
            let sent = client.stream.send(&mut client.output);
            self.output_bytes -= queued - client.output.len();
            client.was_answered |= client.output.len() < queued;
            client.is_behind |=
                client.closed && !client.output.is_empty() && !client.is_turned_away();
            let finished = client.closed && client.output.is_empty();
            let is_hopeless = client.input_ended && client.stream.is_handshaking();
            if finished {
                client.stream.shut_down();
                self.lingering.insert(conn);
            }
            if sent.is_err() || is_hopeless || (finished && client.input_ended) {
                self.remove(conn, None);
                continue;
            }
            if client.output.len() < queued && (finished || !client.output.is_empty()) {
                client.progress_at = self.attention.at(clock::now());
            }
            if client.can_read() || client.has_drained() {
                self.to_read.insert(conn);
            }
        }
    }

    /// Ends every connection in good order, as the kernel would by itself if there were no TLS.
    pub fn shut_down(&mut self) {
        self.open.values_mut().for_each(|client| client.stream.shut_down());
    }

    /// Drops the connections whose time is up.
    pub fn sweep(&mut self, now: Instant) {
        let now = self.attention.at(now);
        let overdue =
            self.open.iter_mut().filter_map(|(&conn, it)| it.is_overdue(now).then_some(conn));
        for conn in overdue.collect::<Vec<_>>() {
            self.cut_off(conn, CutOff::Slow);
        }
    }

    fn cut_off(&mut self, conn: ConnId, why: CutOff) {
        let unread = self.open[&conn].output.len();
        if unread > 0 && !self.open[&conn].is_turned_away() {
            self.log.warn(format_args!("cut off a client that left {unread} bytes unread"));
        }
        self.remove(conn, Some(why));
    }

    fn remove(&mut self, conn: ConnId, why: Option<CutOff>) {
        let client = self.open.remove(&conn).expect("only open connections are removed");
        self.output_bytes -= client.output.len();
        self.lingering.remove(&conn);
        if !client.closed {
            self.broken.insert(conn, why);
        }
    }
}
