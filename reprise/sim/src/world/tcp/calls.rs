//! What a socket's owner can do. See [`Machine`](reprise_host::Machine) for what each call means.

use super::{Payload, Segment, Socket, Style, World};
use reprise_host::{NodeId, Party, SocketError, SocketId, SocketState};
use reprise_plan::Happening;
use std::io::Read;

impl World<'_> {
    pub fn listen(&mut self, node: NodeId, port: u16) -> Result<SocketId, SocketError> {
        let port = if port == 0 { self.free_port(Party::Node(node)) } else { port };
        if self.tcp.listeners.contains_key(&(node, port)) {
            return Err(SocketError::PortInUse);
        }
        let id = self.new_socket((Party::Node(node), port), Style::Polled, None);
        self.tcp.listeners.insert((node, port), id);
        Ok(id)
    }

    pub fn set_private(&mut self, listener: SocketId, is_private: bool) {
        self.socket(listener).is_private = is_private;
    }

    pub fn accept_socket(&mut self, listener: SocketId) -> Result<SocketId, SocketError> {
        self.socket(listener).waiting.pop_front().ok_or(SocketError::WouldBlock)
    }

    pub fn connect_socket(
        &mut self,
        from: Party,
        own_port: Option<u16>,
        to: NodeId,
        port: u16,
    ) -> SocketId {
        let to = self.route(from, to);
        let local = (from, own_port.unwrap_or_else(|| self.free_port(from)));
        let id = self.new_socket(local, Style::Polled, Some((Party::Node(to), port)));
        self.socket(id).connecting = true;
        self.emit(id, Payload::Connect, 0);
        id
    }

    pub fn connect_directly(&mut self, from: NodeId, to: NodeId, port: u16) -> Option<SocketId> {
        let listener = *self.tcp.listeners.get(&(to, port))?;
        let caller = (Party::Node(from), self.free_port(Party::Node(from)));
        let callee = (Party::Node(to), port);
        let own = self.new_socket(caller, Style::Polled, Some(callee));
        let other = self.new_socket(callee, Style::Polled, Some(caller));
        for (end, peer) in [(own, other), (other, own)] {
            (self.socket(end).peer, self.socket(end).is_direct) = (Some(peer), true);
        }
        self.socket(listener).waiting.push_back(other);
        self.notify_soon(listener);
        Some(own)
    }

    /// A socket that belongs to no connection, for a process that a fault has already killed.
    pub fn dead_socket(&mut self, node: NodeId) -> SocketId {
        let id = self.new_socket((Party::Node(node), 0), Style::Polled, None);
        self.socket(id).error = Some(SocketError::Reset);
        id
    }

    pub fn send_bytes(&mut self, id: SocketId, bytes: &[u8]) -> Result<usize, SocketError> {
        let socket = self.socket(id);
        match socket.error {
            Some(error) => Err(error),
            None if socket.output_ended || socket.remote.is_none() => Err(SocketError::BrokenPipe),
            None if socket.connecting || socket.window == 0 => Err(SocketError::WouldBlock),
            None => {
                let count = bytes.len().min(socket.window);
                self.transmit_bytes(id, &bytes[..count]);
                Ok(count)
            }
        }
    }

    /// Bytes that are sent at one moment travel together, as they would in one packet.
    pub(super) fn transmit_bytes(&mut self, id: SocketId, bytes: &[u8]) {
        let owner = self.socket(id).owner;
        let (now, socket) = (self.time_of(owner), self.socket(id));
        socket.window -= bytes.len();
        let last = socket.in_flight.back_mut().filter(|last| last.sent_at == now);
        match last.map(|last| &mut last.payload) {
            Some(Payload::Bytes(earlier)) => earlier.extend_from_slice(bytes),
            _ if bytes.is_empty() => {}
            _ => self.emit(id, Payload::Bytes(bytes.into()), 0),
        }
        let peer = self.socket(id).remote.filter(|_| !bytes.is_empty());
        if let (Party::Node(node), Some((peer, _))) = (owner, peer)
            && self.as_server(peer).is_none()
        {
            self.note_happening(node, Happening::Answer, now);
        }
    }

    pub fn receive_bytes(
        &mut self,
        id: SocketId,
        buffer: &mut [u8],
        peek: bool,
    ) -> Result<usize, SocketError> {
        let socket = self.socket(id);
        if socket.input.is_empty() && !socket.input_ended {
            return Err(socket.error.unwrap_or(SocketError::WouldBlock));
        }
        let count = buffer.len().min(socket.input.len());
        let (front, back) = socket.input.as_slices();
        front.chain(back).read_exact(&mut buffer[..count]).expect("there is that much input");
        if !peek {
            self.consume(id, count);
        }
        Ok(count)
    }

    /// Drops input that has been read, and tells the peer once that has made a fair amount of room.
    pub(super) fn consume(&mut self, id: SocketId, count: usize) {
        let (threshold, socket) = (self.sim_settings.tcp_buffer_bytes.div_ceil(4), self.socket(id));
        socket.input.drain(..count);
        socket.consumed += count;
        if socket.consumed >= threshold && socket.error.is_none() {
            let room = std::mem::take(&mut socket.consumed);
            self.emit(id, Payload::Window(room), 0);
        }
    }

    pub fn shut_down(&mut self, id: SocketId) {
        let socket = self.socket(id);
        let is_connected = socket.remote.is_some() && socket.error.is_none();
        if is_connected && !std::mem::replace(&mut socket.output_ended, true) {
            if let Socket {
                owner: Party::Node(node),
                is_accepted: true,
                input_ended: false,
                port,
                ..
            } = *socket
            {
                self.tcp.time_waits.insert((node, port, id), self.now + super::TIME_WAIT);
            }
            self.emit(id, Payload::End, 0);
        }
    }

    pub fn refuse_input(&mut self, id: SocketId) {
        self.socket(id).refuses_input = true;
    }

    pub fn close_socket(&mut self, id: SocketId) {
        let socket = self.socket(id);
        socket.closed = true;
        let (waiting, has_unread) = (std::mem::take(&mut socket.waiting), !socket.input.is_empty());
        match *socket {
            Socket { owner: Party::Node(node), remote: None, port, .. } => {
                if self.tcp.listeners.get(&(node, port)) == Some(&id) {
                    self.tcp.listeners.remove(&(node, port));
                }
                for unaccepted in waiting {
                    self.socket(unaccepted).closed = true;
                    self.abort(unaccepted);
                }
            }
            Socket { style: Style::Polled, .. } if has_unread => self.abort(id),
            Socket { style: Style::Polled, connecting: true, .. } => {
                self.fail_socket(id, SocketError::Reset);
            }
            _ => self.flush(id),
        }
        self.release(id);
    }

    /// Resets a connection from this end. What has already been sent arrives first.
    pub fn abort(&mut self, id: SocketId) {
        let socket = self.socket(id);
        if !socket.in_flight.iter().any(|segment| segment.payload == Payload::Reset) {
            socket.error.get_or_insert(SocketError::Reset);
            socket.unsent.clear();
            self.emit(id, Payload::Reset, 0);
        }
    }

    pub fn set_socket_timeout(&mut self, id: SocketId, timeout: u64) {
        self.socket(id).timeout = timeout;
    }

    pub fn socket_state(&self, id: SocketId) -> SocketState {
        let socket = &self.tcp.sockets[id.0 as usize];
        let (failed, unread) = (socket.error.is_some(), socket.input.len() + socket.waiting.len());
        let has_room = socket.remote.is_some() && !socket.connecting && socket.window > 0;
        SocketState {
            readable: unread > 0 || socket.input_ended || failed,
            writable: has_room || socket.output_ended || failed,
            unread,
            undelivered: socket.in_flight.iter().map(Segment::length).sum(),
            connecting: socket.connecting && !failed,
            input_ended: socket.input_ended || failed,
            output_ended: socket.output_ended || failed,
            error: socket.error,
            local_port: socket.port,
            peer: socket.remote.map(|(party, port)| match party {
                Party::Node(machine) => (Party::Node(self.identity(machine)), port),
                client => (client, port),
            }),
        }
    }
}
