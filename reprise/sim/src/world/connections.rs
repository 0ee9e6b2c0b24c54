//! Connections between clients and nodes. They are ordered byte streams, which can break but never
//! skip bytes.

use super::clients::LUCK_SLOTS;
use super::{Due, Flow, Input, Power, World};
use crate::Rng;
use crate::digest::hash_bytes;
use crate::luck::{Draws, Purpose};
use reprise_host::NodeId;
use reprise_plan::Span;
use std::collections::VecDeque;

/// The most that a node reads at once from what it had left unread.
const READ_BYTES: usize = 16 << 10;

pub(super) struct Connections {
    all: Vec<Connection>,
    /// By direction and client.
    draws: [Vec<Draws>; 2],
    /// By node.
    ports: [Port; 16],
}

#[derive(Default)]
struct Port {
    /// Connections that the node has not closed, and whose clients do not yet know of any break.
    open: Vec<u32>,
    /// The fault that cuts the node off from its clients, and until when.
    cut_off: (usize, u64),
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
    backlog: VecDeque<u8>,
    /// The client's close waits behind the backlog.
    close_waits: bool,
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

impl Connections {
    pub fn new() -> Connections {
        let draws = || vec![Draws::default(); LUCK_SLOTS];
        Connections { all: Vec::new(), draws: [draws(), draws()], ports: Default::default() }
    }
}

impl World<'_> {
    #[inline]
    fn connection(&mut self, conn: u32) -> &mut Connection {
        &mut self.connections.all[conn as usize]
    }

    pub(super) fn open_connection(&mut self, client: u32, node: NodeId) -> u32 {
        assert!(node.index() < self.machines.len(), "there is no node {node}");
        let conn = u32::try_from(self.connections.all.len()).expect("too many connections");
        self.connections.all.push(Connection {
            client,
            node,
            client_listens: true,
            server: Server::Unaware,
            reading: true,
            broken: false,
            last_arrival: [0; 2],
            backlog: VecDeque::new(),
            close_waits: false,
        });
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

    pub(super) fn close_by_client(&mut self, conn: u32) {
        self.connection(conn).client_listens = false;
        self.signal(conn, Direction::ToNode, Flow::Close);
    }

    /// The node hears no more of it. Telling the client is a separate matter.
    pub(super) fn close_at_node(&mut self, conn: u32) {
        let connection = self.connection(conn);
        (connection.server, connection.backlog) = (Server::Gone, VecDeque::new());
        let node = connection.node;
        self.connections.ports[node.index()].open.retain(|&other| other != conn);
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

    /// What the machine does with a new connection, whether or not the process is running. Says
    /// whether the process should hear of it.
    pub fn accept(&mut self, conn: u32) -> bool {
        let node = self.connection(conn).node;
        self.connections.ports[node.index()].open.push(conn);
        let accepted = self.machine(node).has_process();
        self.connection(conn).server = if accepted { Server::Accepted } else { Server::Gone };
        if self.machine(node).power == Power::Idle {
            self.reset_connections(node);
        }
        accepted
    }

    /// Returns whether the process is to be told of `flow`. For a backlog, fills `bytes` first.
    #[inline]
    pub fn reaches_process(&mut self, conn: u32, flow: Flow, bytes: &mut Vec<u8>) -> Option<Flow> {
        let connection = self.connection(conn);
        let ready = connection.reading && connection.backlog.is_empty();
        match (connection.server, flow) {
            (Server::Accepted, Flow::Open) => {
                connection.server = Server::Open;
                Some(Flow::Open)
            }
            (Server::Open, Flow::Close) if ready || connection.broken => {
                self.close_at_node(conn);
                Some(Flow::Close)
            }
            (Server::Open, _) if connection.broken => None,
            (Server::Open, Flow::Bytes) if ready => Some(Flow::Bytes),
            (Server::Open, Flow::Bytes) => {
                connection.backlog.extend(bytes.iter());
                None
            }
            (Server::Open, Flow::Close) => {
                connection.close_waits = true;
                None
            }
            (Server::Open, Flow::Backlog) if connection.reading => self.read_backlog(conn, bytes),
            _ => None,
        }
    }

    fn read_backlog(&mut self, conn: u32, bytes: &mut Vec<u8>) -> Option<Flow> {
        let connection = self.connection(conn);
        if connection.backlog.is_empty() {
            return connection
                .close_waits
                .then(|| self.reaches_process(conn, Flow::Close, bytes))?;
        }
        let count = connection.backlog.len().min(READ_BYTES);
        bytes.extend_from_slice(&connection.backlog.make_contiguous()[..count]);
        connection.backlog.drain(..count);
        self.set_reading(conn, true, self.now);
        Some(Flow::Backlog)
    }

    pub(super) fn set_reading(&mut self, conn: u32, reading: bool, at: u64) {
        let connection = self.connection(conn);
        connection.reading = reading;
        if reading && (!connection.backlog.is_empty() || connection.close_waits) {
            let (node, client) = (connection.node, connection.client);
            self.schedule(
                at,
                Due::Inbound(node, Input::Upstream { client, conn, flow: Flow::Backlog }),
            );
        }
    }

    /// The node that sent `flow`, if the client is to be told of it.
    #[inline]
    pub fn reaches_client(&mut self, conn: u32, flow: Flow) -> Option<NodeId> {
        let connection = self.connection(conn);
        let told = connection.client_listens && (flow == Flow::Close || !connection.broken);
        connection.client_listens &= flow != Flow::Close;
        told.then_some(connection.node)
    }

    /// The process is gone. Its clients learn of that from [`World::reset_connections`].
    pub fn orphan_connections(&mut self, node: NodeId) {
        for &conn in &self.connections.ports[node.index()].open {
            let connection = &mut self.connections.all[conn as usize];
            (connection.server, connection.backlog) = (Server::Gone, VecDeque::new());
        }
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
            if !std::mem::replace(&mut self.connection(conn).broken, true) {
                let client = self.connection(conn).client;
                self.took_effect(fault, || format!("c{client}'s connection to {node} broke"));
                self.signal(conn, Direction::ToNode, Flow::Close);
                self.signal(conn, Direction::ToClient, Flow::Close);
            }
        }
    }
}
