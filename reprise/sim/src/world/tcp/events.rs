//! Sockets for owners that expect events: the simulated clients, and handler nodes that connect to
//! each other. They get `Opened`, `Received` and `Closed`, and know a socket by a [`ConnId`].

use super::{Socket, Style};
use crate::world::{Due, Flow, World};
use reprise_host::{ConnId, NodeId, Party, SocketId};

/// The port on which every handler node accepts its peers. No listener can have it.
pub(crate) const PEER_PORT: u16 = 0;
/// Sets these connections' IDs apart from those of clients' direct connections to handler nodes.
const TCP_BIT: u64 = 1 << 40;

pub(crate) fn conn_of(id: SocketId) -> ConnId {
    ConnId(TCP_BIT | u64::from(id.0))
}

#[inline]
pub(crate) fn socket_of(conn: ConnId) -> Option<SocketId> {
    (conn.0 >> 32 == TCP_BIT >> 32).then_some(SocketId(conn.0 as u32))
}

impl World<'_> {
    /// Opens a connection that can be written to at once.
    pub fn connect_for_events(&mut self, from: Party, to: NodeId, port: u16) -> ConnId {
        let id = self.connect_socket(from, None, to, port);
        self.socket(id).style = Style::Events { opened: true, reading: true };
        conn_of(id)
    }

    /// The end of this socket's connection that opened it.
    pub fn caller_of(&self, id: SocketId) -> Option<SocketId> {
        let socket = &self.tcp.sockets[id.0 as usize];
        if socket.is_accepted { socket.peer } else { Some(id) }
    }

    pub fn is_polled(&self, id: SocketId) -> bool {
        self.tcp.sockets[id.0 as usize].style == Style::Polled
    }

    /// Whether the socket exists, and its owner has not given it up.
    pub fn is_open(&self, id: SocketId) -> bool {
        self.tcp.sockets.get(id.0 as usize).is_some_and(|socket| !socket.closed)
    }

    pub fn write_socket(&mut self, id: SocketId, bytes: &[u8]) {
        let socket = self.socket(id);
        if socket.error.is_none() && !socket.is_finishing {
            socket.unsent.extend(bytes);
            self.flush(id);
        }
    }

    pub fn unsent_bytes(&self, id: SocketId) -> usize {
        self.tcp.sockets[id.0 as usize].unsent.len()
    }

    pub fn has_closed_socket_with_output(&self, node: NodeId) -> bool {
        let mut sockets =
            self.sockets_on(node).into_iter().map(|id| &self.tcp.sockets[id.0 as usize]);
        sockets.any(|socket| socket.closed && !socket.unsent.is_empty())
    }

    pub fn watch_socket(&mut self, id: SocketId, bytes: usize) {
        self.socket(id).watched = Some(bytes);
        self.notify_soon(id);
    }

    /// Ends the output after all that has been written.
    pub fn finish_output(&mut self, id: SocketId) {
        self.socket(id).is_finishing = true;
        self.flush(id);
    }

    /// Sends what has been written, as far as there is room, and then the end if it is closed.
    pub(super) fn flush(&mut self, id: SocketId) {
        let socket = self.socket(id);
        if socket.connecting {
            return;
        }
        let bytes: Vec<u8> =
            socket.unsent.drain(..socket.unsent.len().min(socket.window)).collect();
        let is_finished = (socket.closed || socket.is_finishing) && socket.unsent.is_empty();
        if socket.watched.is_some_and(|bytes| socket.unsent.len() <= bytes) {
            self.notify_soon(id);
        }
        self.transmit_bytes(id, &bytes);
        if is_finished {
            self.shut_down(id);
        }
    }

    pub fn set_socket_reading(&mut self, id: SocketId, wanted: bool) {
        if let Style::Events { reading, .. } = &mut self.socket(id).style {
            *reading = wanted;
            self.notify_soon(id);
        }
    }

    /// Has the owner look at a socket again, after the present event.
    pub(super) fn notify_soon(&mut self, id: SocketId) {
        let owner = self.socket(id).owner;
        self.schedule(self.time_of(owner), Due::SocketChanged(id));
    }

    /// The next event that the owner is due, if any. For `Bytes`, fills `bytes`.
    pub fn next_socket_event(&mut self, id: SocketId, bytes: &mut Vec<u8>) -> Option<Flow> {
        let socket = self.socket(id);
        let Socket { style: Style::Events { opened, reading }, closed: false, .. } = socket else {
            return None;
        };
        let has_ended = socket.input_ended || socket.error.is_some();
        let flow = if !std::mem::replace(opened, true) {
            Flow::Open
        } else if socket.error.is_none()
            && socket.watched.take_if(|it| socket.unsent.len() <= *it).is_some()
        {
            Flow::Room
        } else if *reading && !socket.input.is_empty() {
            bytes.clear();
            bytes.extend(&socket.input);
            self.consume(id, bytes.len());
            Flow::Bytes
        } else if socket.input.is_empty() && has_ended {
            self.close_socket(id);
            return Some(Flow::Close);
        } else {
            return None;
        };
        if has_ended || !self.socket(id).input.is_empty() {
            self.notify_soon(id);
        }
        Some(flow)
    }
}
