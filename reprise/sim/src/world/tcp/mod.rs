//! TCP, between two machines or from a simulated client to a machine.
//!
//! Each end of a connection has a queue of the segments that it has sent and that have not arrived.
//! Only the first of them is scheduled, so a segment that a fault holds up delays all behind it, as
//! retransmission does. An end learns about its peer from segments alone: that the peer has room
//! for more, has closed, or no longer knows the connection.
//!
//! - `calls` has what an end's owner can do.
//! - `delivery` moves segments, under the network's faults.
//! - `events` turns a socket into the events that clients and handler nodes expect.
//! - `kinds` guesses what kind of message some bytes are.
//! - `keepalive` ends an idle connection whose peer does not answer.

mod calls;
mod delivery;
mod events;
mod keepalive;
mod kinds;

pub(crate) use delivery::Delivery;
pub(crate) use events::{PEER_PORT, conn_of, socket_of};

use super::clients::LUCK_SLOTS;
use super::{Due, Power, World};
use crate::Rng;
use crate::luck::{Draws, Latency, Purpose};
use reprise_host::{NodeId, Party, SocketError, SocketId, Span};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

/// How much an end may have sent that its peer has not read, unless the system has a setting.
pub(crate) const DEFAULT_BUFFER_BYTES: u64 = 256 << 10;
/// Linux's defaults for giving up on a handshake, and on data.
const CONNECT_TIMEOUT: u64 = 127_000_000;
const DATA_TIMEOUT: u64 = 924_000_000;
/// How long the end that closed a connection first keeps its port.
const TIME_WAIT: u64 = 60_000_000;
/// An end that waits for room, or for the answer to its handshake, asks again after this long.
const ASK_AGAIN_AFTER: u64 = 1_000_000;
const LOOPBACK: Latency = Latency { typical: 20, longest: 200 };

#[derive(Default)]
pub(super) struct Tcp {
    sockets: Vec<Socket>,
    listeners: BTreeMap<(NodeId, u16), SocketId>,
    /// The sockets that each machine's process has not given up, or that still have output queued.
    in_use: BTreeSet<(NodeId, SocketId)>,
    draws: BTreeMap<u64, Draws>,
    ports_chosen: BTreeMap<u64, u16>,
    /// When each accepted connection leaves TIME_WAIT, unless it is reset.
    time_waits: BTreeMap<(NodeId, u16, SocketId), u64>,
}

/// How a socket's owner hears of it.
#[derive(Clone, Copy, PartialEq)]
enum Style {
    /// It is told that the state has changed, and makes calls to find out how.
    Polled,
    /// It is handed the bytes, as long as it is reading. What it writes is never refused.
    Events { opened: bool, reading: bool },
}

struct Socket {
    owner: Party,
    style: Style,
    port: u16,
    /// The peer and its port. A listener has none.
    remote: Option<(Party, u16)>,
    /// The peer's socket, once the handshake has reached it.
    peer: Option<SocketId>,
    connecting: bool,
    is_accepted: bool,
    /// Whether it stands for a Unix socket in a shared folder, and so bypasses the network.
    is_direct: bool,
    /// Its owner has given it up, or has died.
    closed: bool,
    error: Option<SocketError>,

    /// Whether it is a listener that only its own machine can reach.
    is_private: bool,
    /// For a listener, the connections that wait to be accepted.
    waiting: VecDeque<SocketId>,
    input: VecDeque<u8>,
    input_ended: bool,
    refuses_input: bool,
    /// Bytes that have been read since the peer was last told that there is room.
    consumed: usize,

    /// How many more bytes the peer has room for.
    window: usize,
    /// What an owner of the `Events` style has written beyond that.
    unsent: VecDeque<u8>,
    /// That owner is to be told once `unsent` is this short.
    watched: Option<usize>,
    /// Its output ends after `unsent`.
    is_finishing: bool,
    output_ended: bool,
    is_end_acknowledged: bool,
    in_flight: VecDeque<Segment>,
    /// When the first segment is next tried. Any other entry in the event queue is out of date.
    next_attempt: u64,
    timeout: u64,
    /// When something last came from the peer, if only an acknowledgement.
    heard_at: u64,
    keepalive: Option<Box<keepalive::Prober>>,
}

struct Segment {
    payload: Payload,
    sent_at: u64,
    arrives_at: u64,
    /// How often it has been lost.
    losses: u32,
    /// Whether it has waited for its share of a throttled link.
    has_queued: bool,
    /// Its own random bits.
    luck: u64,
    cause: u64,
    /// That of the message which it begins, if that is between nodes and anything asks for kinds.
    kind: Option<Rc<str>>,
}

impl Segment {
    /// Whether a real peer would acknowledge it.
    fn is_acknowledged(&self) -> bool {
        !matches!(self.payload, Payload::Window(_) | Payload::Reset | Payload::Keepalive)
    }

    fn length(&self) -> usize {
        if let Payload::Bytes(bytes) = &self.payload { bytes.len() } else { 0 }
    }
}

#[derive(PartialEq)]
enum Payload {
    Connect,
    Accept,
    Bytes(Vec<u8>),
    /// The sender has read this many more bytes.
    Window(usize),
    End,
    Reset,
    Keepalive,
}

/// Tells parties apart in the keys of random draws.
fn entity(party: Party) -> u64 {
    match party {
        Party::Node(node) => node.0.into(),
        Party::Client(client) => 16 + u64::from(client) % LUCK_SLOTS as u64,
    }
}

impl World<'_> {
    fn socket(&mut self, id: SocketId) -> &mut Socket {
        &mut self.tcp.sockets[id.0 as usize]
    }

    fn new_socket(
        &mut self,
        (owner, port): (Party, u16),
        style: Style,
        remote: Option<(Party, u16)>,
    ) -> SocketId {
        let id = SocketId(self.tcp.sockets.len().try_into().expect("too many sockets"));
        self.tcp.sockets.push(Socket {
            owner,
            style,
            port,
            remote,
            peer: None,
            connecting: false,
            is_accepted: false,
            is_direct: false,
            closed: false,
            error: None,
            is_private: false,
            waiting: VecDeque::new(),
            input: VecDeque::new(),
            input_ended: false,
            refuses_input: false,
            consumed: 0,
            window: self.sim_settings.tcp_buffer_bytes,
            unsent: VecDeque::new(),
            watched: None,
            is_finishing: false,
            output_ended: false,
            is_end_acknowledged: false,
            in_flight: VecDeque::new(),
            next_attempt: 0,
            timeout: DATA_TIMEOUT,
            heard_at: self.now,
            keepalive: None,
        });
        if let Party::Node(node) = owner {
            self.tcp.in_use.insert((node, id));
        }
        id
    }

    /// A port from Linux's ephemeral range.
    fn free_port(&mut self, party: Party) -> u16 {
        let chosen = self.tcp.ports_chosen.entry(entity(party)).or_default();
        *chosen = (*chosen + 1) % 28_000;
        32_768 + *chosen
    }

    /// Queues a segment behind all that the socket has sent before.
    fn emit(&mut self, id: SocketId, payload: Payload, delay: u64) {
        let Socket { owner, remote, is_direct, .. } = *self.socket(id);
        let (to, _) = remote.expect("a listener sends nothing");
        let sent_at = self.time_of(owner) + delay;
        let link = entity(owner) << 32 | entity(to);
        let key = self.key(Purpose::Tcp, link);
        let luck = self.tcp.draws.entry(link).or_default().next(key, self.now);
        let latency = if owner == to || is_direct { LOOPBACK } else { self.sim_settings.network };
        let (mut arrives_at, mut rng) = (sent_at + latency.draw(luck), Rng::new(luck));
        let (cause, splits) =
            (self.recorder.current(), rng.percent(self.sim_settings.stream_split_percent));

        let mut kind =
            if let Payload::Bytes(bytes) = &payload { self.note_kind(id, bytes) } else { None };
        let socket = self.socket(id);
        let was_idle = socket.in_flight.is_empty();
        let mut push = |payload, arrives_at| {
            let segment = Segment {
                payload,
                sent_at,
                arrives_at,
                losses: 0,
                has_queued: false,
                luck,
                cause,
                kind: kind.take(),
            };
            socket.in_flight.push_back(segment);
        };
        match payload {
            Payload::Bytes(mut first) if splits && first.len() > 1 => {
                let rest = first.split_off(rng.between(1, first.len() as u64 - 1) as usize);
                push(Payload::Bytes(first), arrives_at);
                arrives_at += latency.draw(rng.next_u64());
                push(Payload::Bytes(rest), arrives_at);
            }
            payload => push(payload, arrives_at),
        }
        if was_idle {
            self.schedule_first_segment(id);
        }
    }

    /// Takes bytes that a socket is about to send, and gives their kind if that is of use.
    fn note_kind(&mut self, id: SocketId, bytes: &[u8]) -> Option<Rc<str>> {
        (self.roles.names_stream_kinds || self.is_sampled()).then_some(())?;
        let Socket { owner, remote, port, is_accepted, is_direct, style, .. } = *self.socket(id);
        let (peer, peer_port) = remote.filter(|_| style == Style::Polled && !is_direct)?;
        let (from, to) = (self.as_server(owner)?, self.as_server(peer).filter(|_| peer != owner)?);
        let kind = kinds::kind_of(if is_accepted { port } else { peer_port }, !is_accepted, bytes);
        self.note_stream_message(from, to, &kind, self.time_of(owner));
        Some(kind.into())
    }

    fn schedule_first_segment(&mut self, id: SocketId) {
        let (now, socket) = (self.now, self.socket(id));
        let Some(first) = socket.in_flight.front() else { return self.release(id) };
        let (at, cause) = (first.arrives_at.max(now), first.cause);
        socket.next_attempt = at;
        let lane = entity(socket.owner) as u16;
        self.queue.push(at, Due::Segment { socket: id, lane }, cause);
    }

    /// A handler that has waited for a pause or the disk is ahead of the world's time.
    fn time_of(&self, party: Party) -> u64 {
        match party {
            Party::Node(node) if self.running == Some(node) => {
                self.machines[node.index()].local_time
            }
            _ => self.now,
        }
    }

    /// Frees the buffers of a socket that nobody will use again.
    fn release(&mut self, id: SocketId) {
        let socket = self.socket(id);
        if socket.closed && socket.in_flight.is_empty() && socket.unsent.is_empty() {
            (socket.input, socket.in_flight) = Default::default();
            if let Party::Node(node) = socket.owner {
                self.tcp.in_use.remove(&(node, id));
            }
        }
    }

    fn sockets_on(&self, node: NodeId) -> Vec<SocketId> {
        let range = (node, SocketId(0))..=(node, SocketId(u32::MAX));
        self.tcp.in_use.range(range).map(|&(_, id)| id).collect()
    }

    /// Follows a machine to its new number.
    pub(super) fn move_sockets(&mut self, from: NodeId, to: NodeId) {
        let (tcp, moved) = (&mut self.tcp, |node| if node == from { to } else { node });
        for Socket { owner, remote, .. } in &mut tcp.sockets {
            for party in remote.iter_mut().map(|it| &mut it.0).chain([owner]) {
                if let Party::Node(node) = party {
                    *node = moved(*node);
                }
            }
        }
        tcp.in_use = tcp.in_use.iter().map(|&(node, id)| (moved(node), id)).collect();
        tcp.listeners =
            tcp.listeners.iter().map(|(&(node, port), &id)| ((moved(node), port), id)).collect();
        tcp.time_waits = tcp
            .time_waits
            .iter()
            .map(|(&(node, port, id), &end)| ((moved(node), port, id), end))
            .collect();
    }

    /// What a machine's kernel does when its process dies.
    pub fn close_sockets(&mut self, node: NodeId) {
        for id in self.sockets_on(node) {
            self.socket(id).unsent.clear();
            self.close_socket(id);
        }
    }

    pub fn ports_in_time_wait(&self, node: NodeId) -> Vec<(u16, Span)> {
        let mut ports = BTreeMap::<u16, Span>::new();
        for (&(machine, port, id), &end) in &self.tcp.time_waits {
            if machine == node && end >= self.now && self.tcp.sockets[id.0 as usize].error.is_none()
            {
                let left = ports.entry(port).or_default();
                *left = Span::micros(end - self.now).max(*left);
            }
        }
        ports.into_iter().collect()
    }

    /// A machine that loses power forgets its connections without a word, and what it had sent that
    /// has not arrived is lost.
    pub fn forget_sockets(&mut self, node: NodeId) {
        assert!(self.machine(node).power == Power::Off);
        self.close_sockets(node);
        self.tcp.time_waits.retain(|&(machine, ..), _| machine != node);
        for id in self.sockets_on(node) {
            if !self.socket(id).is_direct {
                self.fail_socket(id, SocketError::Reset);
                self.release(id);
            }
        }
    }

    /// Ends a connection at this end. Input that has arrived can still be read, as on Linux.
    fn fail_socket(&mut self, id: SocketId, error: SocketError) {
        let socket = self.socket(id);
        let peer = socket.peer;
        socket.error.get_or_insert(error);
        socket.connecting = false;
        (socket.in_flight, socket.unsent) = Default::default();
        // Asking again is not simulated while it would change nothing, so a peer that waits begins now.
        if let Some(peer) = peer
            && let Socket { error: None, connecting, window, .. } = *self.socket(peer)
            && (connecting || window == 0)
        {
            self.schedule(self.now + ASK_AGAIN_AFTER, Due::Probe(peer));
        }
    }

    /// Sends a probe, to which a peer that has forgotten the connection answers a reset.
    pub fn probe(&mut self, id: SocketId) {
        let socket = self.socket(id);
        match socket.error {
            None if socket.connecting && socket.peer.take().is_some() => {
                self.emit(id, Payload::Connect, 0)
            }
            None if !socket.connecting => self.emit(id, Payload::Keepalive, 0),
            _ => {}
        }
    }

    /// Resets both ends of each connection that a node has to another machine or a client.
    pub(super) fn break_sockets(&mut self, fault: usize, node: NodeId) {
        for id in self.sockets_on(node) {
            let Socket { remote, peer, error, is_direct, .. } = *self.socket(id);
            let (Some((other, _)), Some(peer), None) = (remote, peer, error) else { continue };
            if other != Party::Node(node) && !is_direct {
                let other = delivery::actor(other);
                self.took_effect(fault, || format!("the connection of {node} and {other} broke"));
                for end in [id, peer] {
                    self.fail_socket(end, SocketError::Reset);
                    self.notify_soon(end);
                    self.release(end);
                }
            }
        }
    }
}
