//! Segments arriving, or being held up by faults.
//!
//! TCP hides duplicated and corrupted packets, so those faults do nothing here. Lost ones cost a
//! retransmission, and reordered ones a wait.

use super::{CONNECT_TIMEOUT, PEER_PORT, Payload, Segment, Socket, Style};
use crate::luck::mix;
use crate::world::{Flow, Power, World};
use reprise_host::{NodeId, Party, SocketError, SocketId};
use reprise_plan::{Action, Actor};

/// A lost segment is sent again after this long, doubled for each loss. Linux goes on doubling up
/// to two minutes, which would only make every run wait longer after its last partition.
const RETRANSMIT_AFTER: u64 = 200_000;
const RETRANSMIT_DOUBLINGS_MAX: u32 = 4;
/// A listener with this many connections waiting ignores further ones, which then try again.
const BACKLOG: usize = 4096;

/// A throttled connection delivers at most this much at once.
const SLICE_BYTES: usize = 4 << 10;

/// What came of an attempt to deliver a socket's first segment.
pub(crate) enum Delivery {
    Nothing,
    /// This fault held it up.
    Held(usize),
    /// This socket's state changed.
    Changed(SocketId, Flow),
}

pub(super) fn actor(party: Party) -> Actor {
    match party {
        Party::Node(node) => Actor::Node(node),
        Party::Client(client) => Actor::Client(client),
    }
}

impl World<'_> {
    /// The socket's owner, and who is at the other end.
    pub fn parties(&self, id: SocketId) -> (Actor, Option<Actor>) {
        let socket = &self.tcp.sockets[id.0 as usize];
        (actor(socket.owner), socket.remote.map(|(party, _)| actor(party)))
    }

    /// Tries to deliver a socket's first segment. If that carries bytes, they are put in `bytes`.
    pub fn deliver(&mut self, id: SocketId, bytes: &mut Vec<u8>) -> Delivery {
        let (now, socket) = (self.now, self.socket(id));
        let uses_network = !socket.is_direct;
        let first = socket.in_flight.front().filter(|_| socket.next_attempt == now);
        let Some(first) = first.filter(|first| first.arrives_at <= now) else {
            return Delivery::Nothing;
        };
        let (from, (to, port)) = (socket.owner, socket.remote.expect("it has sent something"));
        let (luck, sent_at) = (mix(first.luck, first.losses.into()), first.sent_at);
        let is_connect = first.payload == Payload::Connect;
        if !first.has_queued
            && uses_network
            && let Some(fault) = self.throttle_segment(id, from, to)
        {
            return Delivery::Held(fault);
        }

        let length = self.socket(id).in_flight[0].length();
        let kind = self.socket(id).in_flight[0].kind.clone();
        let obstacle = || self.obstacle(from, to, luck, sent_at, length, kind.as_deref());
        match uses_network.then(obstacle).flatten() {
            Some((fault, Some(until))) => {
                self.socket(id).in_flight[0].arrives_at = until;
                self.schedule_first_segment(id);
                return Delivery::Held(fault);
            }
            Some((fault, None)) => return self.retransmit(id).unwrap_or(Delivery::Held(fault)),
            None => {}
        }
        if let Party::Node(node) = to
            && uses_network
            && (self.is_off(to) || is_connect && self.is_backlog_full(node, port))
        {
            return self.retransmit(id).unwrap_or(Delivery::Nothing);
        }

        let segment = self.socket(id).in_flight.pop_front().expect("it was there a moment ago");
        if segment.is_acknowledged() {
            self.socket(id).heard_at = now;
        }
        self.schedule_first_segment(id);
        if let (Some(kind), Party::Node(from), Party::Node(to)) = (kind, from, to) {
            let times = [sent_at, now].map(|at| self.plan_time(at));
            self.recorder.watcher.streamed([from, to], &kind, times);
        }
        match (to, self.socket(id).peer) {
            (_, Some(peer)) => self.arrive(peer, segment.payload, bytes),
            (Party::Node(node), None) if is_connect => self.answer_connect(id, node, port),
            (_, None) => Delivery::Nothing,
        }
    }

    pub(super) fn is_off(&self, party: Party) -> bool {
        let Party::Node(node) = party else { return false };
        self.machines.get(node.index()).is_some_and(|it| it.power == Power::Off)
    }

    fn is_backlog_full(&self, node: NodeId, port: u16) -> bool {
        let listener = self.tcp.listeners.get(&(node, port));
        listener.is_some_and(|id| self.tcp.sockets[id.0 as usize].waiting.len() >= BACKLOG)
    }

    /// The party's machine, unless it is a client or runs one.
    pub(super) fn as_server(&self, party: Party) -> Option<NodeId> {
        match party {
            Party::Node(node) if node.0 < self.node_count || self.is_replaced(node) => Some(node),
            _ => None,
        }
    }

    /// Makes a slice of the first segment wait for a throttle, if there is one, and returns that. A
    /// connection has only one slice in a queue at a time, so those on one link share it fairly.
    fn throttle_segment(&mut self, id: SocketId, from: Party, to: Party) -> Option<usize> {
        let length = self.socket(id).in_flight[0].length().min(SLICE_BYTES);
        let from = self.as_server(from).filter(|_| length > 0 && from != to)?;
        let (arrives_at, limit) = match self.as_server(to) {
            Some(to) => self.enqueue((from, to), length, false)?,
            None => {
                let limit = self.client_throttle(from, super::entity(to))?;
                (limit.moved_by(self.now, length), limit)
            }
        };
        let in_flight = &mut self.socket(id).in_flight;
        let first = &mut in_flight[0];
        if let Payload::Bytes(bytes) = &mut first.payload
            && bytes.len() > length
        {
            let payload = Payload::Bytes(bytes.drain(..length).collect());
            let slice = Segment { payload, kind: first.kind.take(), ..*first };
            in_flight.push_front(slice);
        }
        (in_flight[0].arrives_at, in_flight[0].has_queued) = (arrives_at, true);
        self.schedule_first_segment(id);
        Some(limit.fault)
    }

    /// The fault that stops a segment now, with the time until which it is held, unless it is lost.
    pub(super) fn obstacle(
        &mut self,
        from: Party,
        to: Party,
        luck: u64,
        sent_at: u64,
        length: usize,
        kind: Option<&str>,
    ) -> Option<(usize, Option<u64>)> {
        let (from, to) = match (self.as_server(from), self.as_server(to)) {
            (Some(from), Some(to)) if from != to => (from, to),
            (Some(node), None) | (None, Some(node)) => {
                return self.cut_off_from_clients(node).map(|fault| (fault, None));
            }
            _ => return None,
        };
        self.faults_on_link(from, to).iter().find_map(|&index| {
            let state = &self.faults[index];
            let mut rng = state.rng_for(luck);
            let pick = state.fault.action.pick();
            if pick.is_some_and(|it| {
                it.kind.is_some() && it.kind.as_deref() != kind
                    || !it.covers_length(length)
                    || !rng.per_million(it.per_million.0)
            }) {
                return None;
            }
            let until = match state.fault.action {
                Action::Partition { .. } | Action::Loss(_) => return Some((index, None)),
                Action::Reorder { by, at_least, .. } => (sent_at
                    + rng.between(at_least.min(by).as_micros(), by.as_micros()))
                .min(self.calm_at),
                Action::Swizzle => {
                    self.swizzled_until(index, from).max(self.swizzled_until(index, to))
                }
                Action::Clog(_) => state.until,
                _ => return None,
            };
            (until > self.now).then_some((index, Some(until)))
        })
    }

    /// Sends a lost segment again later. If the sender gives up instead, returns that change.
    fn retransmit(&mut self, id: SocketId) -> Option<Delivery> {
        let (now, socket) = (self.now, self.socket(id));
        let first = &mut socket.in_flight[0];
        let timeout = match first.payload {
            Payload::Connect => CONNECT_TIMEOUT.min(socket.timeout),
            _ => socket.timeout,
        };
        if now - first.sent_at >= timeout {
            self.fail_socket(id, SocketError::TimedOut);
            self.release(id);
            return Some(Delivery::Changed(id, Flow::Close));
        }
        first.arrives_at = now + (RETRANSMIT_AFTER << first.losses.min(RETRANSMIT_DOUBLINGS_MAX));
        first.losses += 1;
        self.schedule_first_segment(id);
        None
    }

    /// A machine answers a handshake by itself, even while its process is paused.
    fn answer_connect(&mut self, id: SocketId, node: NodeId, port: u16) -> Delivery {
        let Socket { owner, port: from_port, .. } = *self.socket(id);
        let listener = self.tcp.listeners.get(&(node, port)).copied();
        let listener =
            listener.filter(|&it| owner == Party::Node(node) || !self.socket(it).is_private);
        let is_running = self.machines.get(node.index()).is_some_and(|it| it.is_serving());
        let style = match port {
            PEER_PORT if is_running => Style::Events { opened: false, reading: true },
            _ => Style::Polled,
        };
        let end = self.new_socket((Party::Node(node), port), style, Some((owner, from_port)));
        (self.socket(end).peer, self.socket(id).peer) = (Some(id), Some(end));
        self.socket(end).is_accepted = style == Style::Polled;
        if listener.is_none() && style == Style::Polled {
            self.socket(end).closed = true;
            self.abort(end);
            return Delivery::Nothing;
        }
        self.emit(end, Payload::Accept, 0);
        listener.iter().for_each(|&listener| self.socket(listener).waiting.push_back(end));
        Delivery::Changed(listener.unwrap_or(end), Flow::Open)
    }

    fn arrive(&mut self, id: SocketId, payload: Payload, bytes: &mut Vec<u8>) -> Delivery {
        let (now, socket) = (self.now, self.socket(id));
        socket.heard_at = now;
        let flow = match payload {
            Payload::Reset if socket.error.is_some() => return Delivery::Nothing,
            Payload::Reset => {
                let error = match *socket {
                    // The connection is over, and it ended well.
                    Socket {
                        style: Style::Polled,
                        input_ended: true,
                        is_end_acknowledged: true,
                        ..
                    } => return Delivery::Nothing,
                    Socket { connecting: true, .. } => SocketError::Refused,
                    // The peer had closed, and this answers what was sent to it since.
                    Socket {
                        style: Style::Polled, input_ended: true, output_ended: false, ..
                    } => SocketError::BrokenPipe,
                    _ => SocketError::Reset,
                };
                self.fail_socket(id, error);
                self.release(id);
                Flow::Close
            }
            // An end that has failed, like one on a machine that has rebooted, knows no connection.
            _ if socket.error.is_some() => {
                self.abort(id);
                return Delivery::Nothing;
            }
            Payload::Bytes(_) if socket.closed => {
                self.abort(id);
                return Delivery::Nothing;
            }
            Payload::Bytes(_) if socket.refuses_input => {
                self.abort(id);
                Flow::Close
            }
            Payload::Connect | Payload::Keepalive => return Delivery::Nothing,
            Payload::Accept => {
                socket.connecting = false;
                self.flush(id);
                Flow::Open
            }
            Payload::Bytes(arrived) => {
                socket.input.extend(&arrived);
                *bytes = arrived;
                Flow::Bytes
            }
            Payload::Window(room) => {
                let was_full = socket.window == 0;
                socket.window += room;
                self.flush(id);
                if !was_full {
                    return Delivery::Nothing;
                }
                Flow::Room
            }
            Payload::End => {
                socket.input_ended = true;
                if let Some(peer) = socket.peer {
                    self.socket(peer).is_end_acknowledged = true;
                }
                Flow::Close
            }
        };
        Delivery::Changed(id, flow)
    }
}
