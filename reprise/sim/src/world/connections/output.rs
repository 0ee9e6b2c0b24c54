//! What a node has written to a client that reads slowly, or not at all.
//!
//! Any other client takes its output at once, and has no queue. The limits are the real host's.

use super::{Connection, Direction};
use crate::digest::hash_bytes;
use crate::limits::Limit;
use crate::luck::Purpose;
use crate::world::{Due, Flow, World};
use reprise_host::{CutOff, NodeId, UNREAD_TIMEOUT};
use reprise_plan::Action;
use std::collections::VecDeque;

/// What the kernel takes of a slow connection's output. That counts as sent, and outlives the
/// process. It is about the least that Linux gives, so that short replies back up too.
const KERNEL_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(super) struct Output {
    bytes: VecDeque<u8>,
    /// The connection closes after them.
    ends: bool,
    /// A handler that has waited is ahead of the world's time, and so is what it wrote.
    written_at: u64,
    cause: u64,
    /// When the client next takes some, how much, and the fault that makes it wait until then.
    next: Option<(u64, usize, Option<usize>)>,
}

impl Connection {
    fn unsent(&self) -> usize {
        self.output.as_ref().map_or(0, |output| output.bytes.len().saturating_sub(KERNEL_BYTES))
    }

    pub(super) fn has_drained(&self) -> bool {
        self.watched.is_some_and(|bytes| self.unsent() <= bytes)
    }
}

impl World<'_> {
    pub fn throttle_clients(&mut self, node: NodeId, limit: Limit) {
        self.port(node).throttles.add(limit);
    }

    /// The limit on how fast one of a node's clients reads.
    #[inline]
    pub fn client_throttle(&self, node: NodeId, client: u64) -> Option<Limit> {
        let picks = |limit: &Limit| {
            let state = &self.faults[limit.fault];
            matches!(state.fault.action, Action::ThrottleClients { per_million, .. }
                if state.rng_for(self.key(Purpose::Client, client)).per_million(per_million.0))
        };
        let throttles = self.connections.ports[node.index()].throttles.in_force(self.now);
        throttles.filter(picks).min_by_key(|limit| limit.amount)
    }

    /// Queues what a node sends at time `at`, if its client is slow, and returns whether it did.
    #[inline]
    pub fn hold_output(&mut self, conn: u32, flow: Flow, at: u64, bytes: &[u8]) -> bool {
        let connection = &self.connections.all[conn as usize];
        let is_slow = connection.output.is_some()
            || !connection.client_reads()
            || self.client_throttle(connection.node, connection.client.into()).is_some();
        let is_held = is_slow && connection.client_listens && !connection.broken;
        if is_held {
            self.queue_output(conn, flow, at, bytes);
        }
        is_held
    }

    #[cold]
    fn queue_output(&mut self, conn: u32, flow: Flow, at: u64, bytes: &[u8]) {
        let (node, cause) = (self.connection(conn).node, self.recorder.current());
        if self.connection(conn).output.is_none() {
            self.port(node).sending.push(conn);
        }
        let output = self.connection(conn).output.get_or_insert_default();
        output.bytes.extend(bytes);
        output.ends |= flow == Flow::Close;
        (output.written_at, output.cause) = (output.written_at.max(at), cause);
        if output.next.is_none() {
            self.reschedule_output(conn);
        }
        while self.unsent_in_all(node) > self.unsent_max(node) {
            let sending = self.connections.ports[node.index()].sending.iter().copied();
            let worst = sending.max_by_key(|&it| self.connections.all[it as usize].unsent());
            self.cut_off(worst.expect("the output is someone's"), CutOff::Overload);
        }
    }

    pub(super) fn reschedule_output(&mut self, conn: u32) {
        let (now, connection) = (self.now, &self.connections.all[conn as usize]);
        let (Some(output), client) = (&connection.output, connection.client) else { return };
        let from = now.max(output.written_at);
        let next = match self.client_throttle(connection.node, client.into()) {
            _ if !connection.client_reads() => {
                (connection.unsent() > 0).then(|| (from + UNREAD_TIMEOUT.as_micros(), 0, None))
            }
            Some(limit) => {
                let length = output.bytes.len().min(KERNEL_BYTES.max(limit.amount as usize / 100));
                Some((limit.moved_by(from, length), length, Some(limit.fault)))
            }
            None => Some((from, output.bytes.len(), None)),
        };
        if let Some((at, ..)) = next {
            self.queue.push(at, Due::Output { client, conn }, output.cause);
        }
        self.connection(conn).output.as_mut().expect("it was there a moment ago").next = next;
    }

    /// Gives a client the output that is due, and returns the fault that had held that up.
    pub fn move_output(&mut self, conn: u32) -> Option<usize> {
        let (now, connection) = (self.now, self.connection(conn));
        let client_reads = connection.client_reads();
        let output = connection.output.as_mut()?;
        let (_, length, fault) = output.next.take_if(|(at, ..)| *at == now)?;
        if !client_reads {
            self.cut_off(conn, CutOff::Slow);
            return None;
        }
        let bytes: Vec<u8> = output.bytes.drain(..length).collect();
        let (cause, is_empty, ends) = (output.cause, output.bytes.is_empty(), output.ends);
        if !bytes.is_empty() {
            self.put_on_wire(
                conn,
                Direction::ToClient,
                Flow::Bytes,
                cause,
                hash_bytes(&bytes),
                &bytes,
            );
        }
        if is_empty && ends {
            self.put_on_wire(conn, Direction::ToClient, Flow::Close, cause, 0, &[]);
        }
        if is_empty {
            self.drop_output(conn);
        }
        self.reschedule_output(conn);
        self.tell_if_drained(conn);
        fault
    }

    pub(super) fn drop_output(&mut self, conn: u32) {
        let connection = self.connection(conn);
        if connection.output.take().is_some() {
            let node = connection.node;
            self.port(node).sending.retain(|&other| other != conn);
            self.tell_if_drained(conn);
        }
    }

    /// A process that dies takes with it all that its kernel had not taken.
    pub(super) fn lose_unsent(&mut self, node: NodeId) {
        for conn in self.port(node).sending.clone() {
            self.connection(conn).output.iter_mut().for_each(|it| it.bytes.truncate(KERNEL_BYTES));
            self.reschedule_output(conn);
        }
    }

    fn cut_off(&mut self, conn: u32, why: CutOff) {
        self.connection(conn).cut_off_for = Some(why);
        self.break_connection(conn);
    }

    /// A client that has been cut off must not look like one that is keeping up.
    pub fn unsent_to_client(&mut self, conn: u32) -> usize {
        let connection = self.connection(conn);
        if connection.cut_off_for.is_some() { usize::MAX } else { connection.unsent() }
    }

    pub fn watch_unsent(&mut self, conn: u32, bytes: usize) {
        self.connection(conn).watched = Some(bytes);
        self.tell_if_drained(conn);
    }

    fn tell_if_drained(&mut self, conn: u32) {
        if self.connection(conn).has_drained() {
            self.remind_node(conn, Flow::Room);
        }
    }

    fn sending(&self, node: NodeId) -> impl Iterator<Item = &Connection> {
        let sending = self.connections.ports[node.index()].sending.iter();
        sending.map(|&conn| &self.connections.all[conn as usize])
    }

    fn unsent_in_all(&self, node: NodeId) -> usize {
        self.sending(node).map(Connection::unsent).sum()
    }

    fn unsent_max(&self, node: NodeId) -> usize {
        self.connections.ports[node.index()].unsent_max.max(self.sim_settings.unsent_bytes_max)
    }

    pub fn raise_unsent_max(&mut self, node: NodeId, bytes: usize) {
        self.port(node).unsent_max = self.unsent_max(node).max(bytes);
    }

    pub fn is_short_of_unsent_room(&self, node: NodeId) -> bool {
        self.unsent_in_all(node) > self.unsent_max(node) / 2
    }

    pub fn is_delivering(&self, node: NodeId) -> bool {
        self.sending(node).any(|it| it.unsent() > 0 && it.output.as_ref().is_some_and(|it| it.ends))
            || self.has_closed_socket_with_output(node)
    }
}
