//! Connections between clients and nodes. They are ordered byte streams, which can break but never
//! skip bytes.
//!
//! - `listener` lets new connections in, or has them wait.
//! - `output` holds what a node has written to a client that is slow to read it.
//! - `client_end` is what a client does with its end.

mod client_end;
mod listener;
mod output;
mod table;

use super::clients::LUCK_SLOTS;
use super::{Due, Flow, Input, World};
use crate::Rng;
use crate::digest::hash_bytes;
use crate::limits::Limits;
use crate::luck::{Draws, Purpose};
use reprise_host::{CutOff, HALF_CLOSE_WITHIN, NodeId};
use reprise_plan::Span;
use std::collections::VecDeque;
use table::Table;

/// The most that a node reads at once from what it had left unread.
const READ_BYTES: usize = 16 << 10;

pub(super) struct Connections {
    all: Table,
    /// By direction and client.
    draws: [Vec<Draws>; 2],
    /// By node.
    ports: [Port; reprise_host::MACHINES_MAX as usize],
}

#[derive(Default)]
struct Port {
    /// Connections that the node has not closed, and whose clients do not yet know of any break.
    open: Vec<u32>,
    /// The fault that cuts the node off from its clients, and until when.
    cut_off: (usize, u64),
    /// The faults that make some of its clients read slowly.
    throttles: Limits,
    /// The connections that have output waiting.
    sending: Vec<u32>,
    /// What its process has raised the limit on unsent bytes to.
    unsent_max: usize,
    /// The connections that wait to be accepted, oldest first.
    waiting: VecDeque<u32>,
    has_stopped_accepting: bool,
    /// How many connections its process has open.
    accepted: usize,
}

struct Connection {
    client: u32,
    node: NodeId,
    client_listens: bool,
    server: Server,
    reading: bool,
    /// Whatever is still in flight is lost.
    broken: bool,
    /// By direction.
    last_arrival: [u64; 2],
    #[expect(clippy::box_collection, reason = "few connections have one, and all are kept")]
    backlog: Option<Box<VecDeque<u8>>>,
    /// The client's close waits behind the backlog.
    close_waits: bool,
    /// What the client has written, and the process has not been given.
    unread: usize,
    /// When the process was last given input or let it in again, if it has been given any.
    received_at: Option<u64>,
    /// When input came that has had to wait for the process since.
    waits_since: Option<u64>,
    is_answering: bool,
    /// The client has ended its input, and the process is told so once it owes no more replies.
    end_is_withheld: bool,
    output: Option<Box<output::Output>>,
    /// The process is to be told once no more than this is unsent.
    watched: Option<usize>,
    cut_off_for: Option<CutOff>,
    /// Present while the client does not read, and until it has caught up.
    inbox: Option<Box<client_end::Inbox>>,
    /// The client has stopped sending.
    is_half_closed: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Server {
    Unaware,
    /// The kernel has taken it, but the process has not yet been told.
    Accepted,
    Open,
    Gone,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Direction {
    ToNode,
    ToClient,
}

impl Connection {
    fn silent_for(&self, now: u64) -> Span {
        Span::micros(self.waits_since.unwrap_or(now).saturating_sub(self.received_at.unwrap_or(0)))
    }

    #[inline]
    fn has_backlog(&self) -> bool {
        self.backlog.as_ref().is_some_and(|bytes| !bytes.is_empty())
    }
}

impl Connections {
    pub fn new() -> Connections {
        let draws = || vec![Draws::default(); LUCK_SLOTS];
        Connections { all: Table::default(), draws: [draws(), draws()], ports: Default::default() }
    }
}

impl World<'_> {
    #[inline]
    fn connection(&mut self, conn: u32) -> &mut Connection {
        &mut self.connections.all[conn as usize]
    }

    #[inline]
    fn port(&mut self, node: NodeId) -> &mut Port {
        &mut self.connections.ports[node.index()]
    }

    pub(super) fn open_connection(&mut self, client: u32, node: NodeId) -> u32 {
        assert!(self.identity(node).0 < self.first_replaced, "there is no node {node}");
        let node = self.route(reprise_host::Party::Client(client), node);
        let number = self.connections.all.push(Connection {
            client,
            node,
            client_listens: true,
            server: Server::Unaware,
            reading: true,
            broken: false,
            last_arrival: [0; 2],
            backlog: None,
            close_waits: false,
            unread: 0,
            received_at: None,
            waits_since: None,
            is_answering: false,
            end_is_withheld: false,
            output: None,
            watched: None,
            cut_off_for: None,
            inbox: None,
            is_half_closed: false,
        });
        let conn = u32::try_from(number).expect("too many connections");
        self.signal(conn, Direction::ToNode, Flow::Open);
        conn
    }

    /// The node at the far end, if the client's end is open.
    #[inline]
    pub(super) fn node_of(&self, conn: u64) -> Option<NodeId> {
        let connection = self.connections.all.get(conn as usize)?;
        connection.client_listens.then_some(connection.node)
    }

    /// The client at the far end, if this node's end is open.
    #[inline]
    pub(super) fn client_of(&self, conn: u64, node: NodeId) -> Option<u32> {
        let connection = self.connections.all.get(conn as usize)?;
        (connection.node == node && connection.server == Server::Open).then_some(connection.client)
    }

    /// The node hears no more of it. Telling the client is a separate matter.
    pub(super) fn close_at_node(&mut self, conn: u32) {
        let connection = self.connection(conn);
        (connection.server, connection.backlog) = (Server::Gone, None);
        let node = connection.node;
        self.connections.ports[node.index()].open.retain(|&other| other != conn);
        self.port(node).accepted -= 1;
        self.admit_next(node);
    }

    /// Has the process look at a connection again, as soon as it is free.
    fn remind_node(&mut self, conn: u32, flow: Flow) {
        let Connection { node, client, .. } = *self.connection(conn);
        self.schedule(self.now, Due::Inbound(node, Input::Upstream { client, conn, flow }));
    }

    fn signal(&mut self, conn: u32, direction: Direction, flow: Flow) {
        self.carry(conn, direction, flow, self.recorder.current(), 0, &[]);
    }

    /// Sends something along a connection, behind all that went before.
    #[inline]
    pub fn carry(
        &mut self,
        conn: u32,
        direction: Direction,
        flow: Flow,
        cause: u64,
        digest: u64,
        bytes: &[u8],
    ) {
        if direction == Direction::ToNode {
            self.connection(conn).unread += bytes.len();
        } else if self.hold_output(conn, flow, self.now, bytes) {
            return;
        }
        self.put_on_wire(conn, direction, flow, cause, digest, bytes);
    }

    #[inline]
    fn put_on_wire(
        &mut self,
        conn: u32,
        direction: Direction,
        flow: Flow,
        cause: u64,
        digest: u64,
        bytes: &[u8],
    ) {
        let Connection { client, node, last_arrival, .. } = *self.connection(conn);
        let (purpose, due) = match direction {
            Direction::ToNode => {
                (Purpose::Upstream, Due::Inbound(node, Input::Upstream { client, conn, flow }))
            }
            Direction::ToClient => (Purpose::Downstream, Due::Downstream { client, conn, flow }),
        };
        let key = self.key(purpose, client.into());
        let draws = &mut self.connections.draws[direction as usize][client as usize % LUCK_SLOTS];
        let bits = draws.next(key, self.now);

        let (fault, cut_off_until) = self.connections.ports[node.index()].cut_off;
        if self.now < cut_off_until {
            self.took_effect(fault, || format!("held until {}", Span::micros(cut_off_until)));
        }
        let leaves = self.now.max(cut_off_until);
        let mut arrival =
            last_arrival[direction as usize].max(leaves + self.sim_settings.network.draw(bits));

        let mut rng = Rng::new(bits);
        if bytes.len() > 1 && rng.percent(self.sim_settings.stream_split_percent) {
            let (first, rest) = bytes.split_at(rng.between(1, bytes.len() as u64 - 1) as usize);
            self.queue.push_bytes(arrival, due, cause, hash_bytes(first), first);
            arrival += self.sim_settings.network.draw(rng.next_u64());
            self.queue.push_bytes(arrival, due, cause, hash_bytes(rest), rest);
        } else {
            self.queue.push_bytes(arrival, due, cause, digest, bytes);
        }
        self.connection(conn).last_arrival[direction as usize] = arrival;
    }

    /// Returns whether the process is to be told of `flow`. For a backlog, fills `bytes` first.
    #[inline]
    pub fn reaches_process(&mut self, conn: u32, flow: Flow, bytes: &mut Vec<u8>) -> Option<Flow> {
        let (now, connection) = (self.now, self.connection(conn));
        let ready = connection.reading && !connection.has_backlog();
        match (connection.server, flow) {
            (Server::Accepted, Flow::Open) => self.admit(conn).then_some(Flow::Open),
            (Server::Open, Flow::Close) if ready || connection.broken => {
                self.end_input(conn).then_some(Flow::Close)
            }
            (Server::Open, _) if connection.broken => None,
            (Server::Open, Flow::Bytes) if ready => {
                connection.unread -= bytes.len();
                (connection.received_at, connection.waits_since) = (Some(now), None);
                Some(Flow::Bytes)
            }
            (Server::Open, Flow::Room) if connection.has_drained() => {
                connection.watched = None;
                Some(Flow::Room)
            }
            (Server::Accepted | Server::Open, Flow::Bytes) => {
                connection.backlog.get_or_insert_default().extend(bytes.iter());
                connection.waits_since.get_or_insert(now);
                None
            }
            (Server::Accepted | Server::Open, Flow::Close) => {
                connection.close_waits = true;
                None
            }
            (Server::Open, Flow::Backlog) if connection.reading => self.read_backlog(conn, bytes),
            _ => None,
        }
    }

    /// Takes the end of a client's input, and returns whether the process is to be told now.
    fn end_input(&mut self, conn: u32) -> bool {
        let (now, connection) = (self.now, self.connection(conn));
        let awaits_replies = connection.client_listens && !connection.broken;
        let is_prompt =
            connection.received_at.is_some() && connection.silent_for(now) < HALF_CLOSE_WITHIN;
        connection.end_is_withheld =
            awaits_replies && connection.is_answering && (is_prompt || connection.end_is_withheld);
        if connection.end_is_withheld {
            return false;
        }
        self.close_at_node(conn);
        if awaits_replies {
            self.signal(conn, Direction::ToClient, Flow::Close);
        }
        true
    }

    pub(super) fn set_answering(&mut self, conn: u32, is_answering: bool) {
        let connection = self.connection(conn);
        connection.is_answering = is_answering;
        if !is_answering && connection.end_is_withheld {
            self.remind_node(conn, Flow::Close);
        }
    }

    pub(super) fn is_silent(&mut self, conn: u32) -> bool {
        let connection = self.connection(conn);
        connection.received_at.is_none() && !connection.has_backlog() && !connection.close_waits
    }

    /// Input has reached the machine of a process that is paused or busy.
    pub fn input_waits(&mut self, conn: u32) {
        let now = self.now;
        self.connection(conn).waits_since.get_or_insert(now);
    }

    /// A handler that has waited is ahead of the world's time, and cannot know what came meanwhile.
    pub(super) fn silent_for(&self, conn: u32) -> Span {
        self.connections.all[conn as usize].silent_for(self.now)
    }

    pub(super) fn why_cut_off(&self, conn: u64) -> Option<CutOff> {
        self.connections.all.get(conn as usize)?.cut_off_for
    }

    fn read_backlog(&mut self, conn: u32, bytes: &mut Vec<u8>) -> Option<Flow> {
        let (now, connection) = (self.now, self.connection(conn));
        if !connection.has_backlog() {
            return connection
                .close_waits
                .then(|| self.reaches_process(conn, Flow::Close, bytes))?;
        }
        let backlog = connection.backlog.as_mut()?;
        let count = backlog.len().min(READ_BYTES);
        bytes.extend_from_slice(&backlog.make_contiguous()[..count]);
        backlog.drain(..count);
        connection.unread -= count;
        connection.received_at = Some(now);
        connection.waits_since =
            (connection.has_backlog() || connection.close_waits).then_some(now);
        self.set_reading(conn, true, self.now);
        Some(Flow::Backlog)
    }

    pub(super) fn set_reading(&mut self, conn: u32, reading: bool, at: u64) {
        let connection = self.connection(conn);
        if reading && !connection.reading {
            connection.received_at = connection.received_at.and(Some(at));
        }
        connection.reading = reading;
        if reading && (connection.has_backlog() || connection.close_waits) {
            let (node, client) = (connection.node, connection.client);
            self.schedule(
                at,
                Due::Inbound(node, Input::Upstream { client, conn, flow: Flow::Backlog }),
            );
        }
    }

    /// The process is gone. Its clients learn of that from [`World::reset_connections`].
    pub fn orphan_connections(&mut self, node: NodeId) {
        let port = self.port(node);
        (port.waiting, port.has_stopped_accepting, port.accepted, port.unsent_max) =
            Default::default();
        self.lose_unsent(node);
        for &conn in &self.connections.ports[node.index()].open {
            let connection = &mut self.connections.all[conn as usize];
            (connection.server, connection.backlog) = (Server::Gone, None);
        }
    }

    /// Follows a machine to its new number. The faults on its node's clients stay with the node.
    pub(super) fn move_connections(&mut self, from: NodeId, to: NodeId) {
        let mut port = std::mem::take(self.port(from));
        self.port(from).cut_off = port.cut_off;
        self.port(from).throttles = std::mem::take(&mut port.throttles);
        *self.port(to) = port;
        self.connections.all.iter_mut().filter(|it| it.node == from).for_each(|it| it.node = to);
    }

    pub fn reset_connections(&mut self, node: NodeId) {
        for conn in std::mem::take(&mut self.connections.ports[node.index()].open) {
            self.signal(conn, Direction::ToClient, Flow::Close);
        }
    }

    pub(super) fn cut_off_clients(&mut self, fault: usize, node: NodeId) {
        let cut_off = &mut self.connections.ports[node.index()].cut_off;
        if cut_off.1 < self.faults[fault].until {
            *cut_off = (fault, self.faults[fault].until);
        }
    }

    /// The fault that cuts a node off from its clients at present.
    pub(super) fn cut_off_from_clients(&self, node: NodeId) -> Option<usize> {
        let (fault, until) = self.connections.ports[node.index()].cut_off;
        (self.now < until).then_some(fault)
    }

    pub(super) fn break_connections(&mut self, fault: usize, node: NodeId) {
        self.break_links(fault, node);
        self.break_sockets(fault, node);
        for conn in self.connections.ports[node.index()].open.clone() {
            if !self.connection(conn).broken {
                let client = self.connection(conn).client;
                self.took_effect(fault, || format!("c{client}'s connection to {node} broke"));
                self.break_connection(conn);
            }
        }
    }

    fn break_connection(&mut self, conn: u32) {
        self.connection(conn).broken = true;
        self.drop_output(conn);
        self.signal(conn, Direction::ToNode, Flow::Close);
        self.signal(conn, Direction::ToClient, Flow::Close);
    }
}
