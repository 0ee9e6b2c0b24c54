//! The implementation of [`Clients`].

use super::connections::Direction;
use super::tcp::{conn_of, socket_of};
use super::{Due, Flow, World};
use crate::digest::hash_bytes;
use crate::luck::Purpose;
use crate::{Answer, Clients, Directed, Rng};
use reprise_host::{ConnId, NodeId, Party, SocketId, Span};
use reprise_plan::{Actor, Effect};
use std::fmt;

/// Clients this far apart share a count of draws, though not a key.
pub(super) const LUCK_SLOTS: usize = 256;

impl Clients for World<'_> {
    fn connect(&mut self, client: u32, node: NodeId) -> ConnId {
        let word = u64::from(client) << 8 | u64::from(node.0);
        self.recorder.call(b'o', word, || format!("c{client} connects to {node}"));
        match self.hooks.machines.client_ports.get(node.index()) {
            Some(&port) => self.connect_for_events(Party::Client(client), node, port),
            None => ConnId(self.open_connection(client, node).into()),
        }
    }

    fn write(&mut self, conn: ConnId, bytes: &[u8]) {
        if let Some(socket) = socket_of(conn) {
            return self.write_traced(socket, bytes);
        }
        let Some(node) = self.node_of(conn.0) else { return };
        if bytes.is_empty() || self.is_half_closed(conn.0 as u32) {
            return;
        }
        let digest = hash_bytes(bytes);
        self.note_stream(Actor::Node(node), conn, digest, bytes);
        let cause = self.recorder.current();
        self.carry(conn.0 as u32, Direction::ToNode, Flow::Bytes, cause, digest, bytes);
    }

    fn unsent(&mut self, conn: ConnId) -> usize {
        match socket_of(conn) {
            Some(socket) => self.unsent_bytes(socket),
            None => self.node_of(conn.0).map_or(0, |_| self.unsent_by_client(conn.0 as u32)),
        }
    }

    fn set_reading(&mut self, conn: ConnId, reading: bool) {
        let verb = if reading { "resume" } else { "stop" };
        let word = conn.0 << 1 | u64::from(reading);
        self.recorder.call(b'p', word, || format!("{verb} reading connection {}", conn.0));
        if let Some(socket) = socket_of(conn) {
            self.set_socket_reading(socket, reading);
        } else if self.node_of(conn.0).is_some() {
            self.set_client_reading(conn.0 as u32, reading);
        }
    }

    fn shut_down(&mut self, conn: ConnId) {
        self.recorder.call(b'h', conn.0, || format!("stop sending on connection {}", conn.0));
        if let Some(socket) = socket_of(conn) {
            self.finish_output(socket);
        } else if self.node_of(conn.0).is_some() {
            self.half_close(conn.0 as u32);
        }
    }

    fn close(&mut self, conn: ConnId) {
        if let Some(socket) = socket_of(conn) {
            self.close_traced(socket);
        } else if let Some(node) = self.node_of(conn.0) {
            self.recorder.call(b'c', conn.0, || format!("close connection {} to {node}", conn.0));
            self.close_by_client(conn.0 as u32);
        }
    }

    fn set_timer(&mut self, token: u64, after: Span) {
        self.recorder.digest.add(token);
        self.recorder.call(b't', after.as_micros(), || format!("set timer {token} for {after}"));
        self.schedule(self.now.saturating_add(after.as_micros()), Due::ClientTimer(token));
    }

    fn rng(&mut self, client: u32) -> Rng {
        let key = self.key(Purpose::Client, client.into());
        let bits = self.client_draws[client as usize % LUCK_SLOTS].next(key, self.now);
        self.recorder.call(b'r', bits, || format!("c{client} draws {bits:016x}"));
        Rng::new(bits)
    }

    #[inline]
    fn answered(&mut self, answer: Answer) {
        if self.is_sampled() {
            self.recorder.watcher.answered(answer);
        }
        if let Some(Directed::Write { key, .. }) = answer.directed {
            self.read_through_every_node(answer.node, key);
        }
    }

    fn is_on_errand(&self, id: u64) -> bool {
        id == self.operator.errands && self.operator.result.is_none()
    }

    fn end_errand(&mut self, id: u64, has_succeeded: bool) {
        if id == self.operator.errands {
            self.operator.result = Some(has_succeeded);
        }
    }

    fn log(&mut self, message: fmt::Arguments<'_>) {
        self.recorder.note(|| Effect::Log(message.to_string()));
    }
}

impl World<'_> {
    #[inline(never)]
    pub(super) fn write_traced(&mut self, socket: SocketId, bytes: &[u8]) {
        if self.is_open(socket)
            && let (_, Some(peer)) = self.parties(socket)
        {
            self.note_stream(peer, conn_of(socket), hash_bytes(bytes), bytes);
            self.write_socket(socket, bytes);
        }
    }

    #[inline(never)]
    pub(super) fn close_traced(&mut self, socket: SocketId) {
        if self.is_open(socket)
            && let (_, Some(peer)) = self.parties(socket)
        {
            self.recorder
                .call(b'c', socket.0.into(), || format!("close the connection with {peer}"));
            self.close_socket(socket);
        }
    }

    /// Hashes and traces bytes written to a connection.
    #[inline]
    pub(super) fn note_stream(&mut self, to: Actor, conn: ConnId, digest: u64, bytes: &[u8]) {
        self.recorder.digest.add(digest ^ conn.0);
        let describe = self.hooks.describe_stream;
        let traced_socket = self.recorder.options.as_ref().and(socket_of(conn));
        let words = traced_socket.and_then(|socket| self.describe_write(socket, bytes));
        let words = || (Flow::Bytes.label(), words.unwrap_or_else(|| describe(bytes)));
        self.recorder.sent(to, bytes, words);
    }
}
