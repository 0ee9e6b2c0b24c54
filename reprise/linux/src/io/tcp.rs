//! TCP sockets, on the simulator's connections.

use super::addresses::{Address, is_private, on_network_of};
use super::sockets::Socket;
use super::{Kind, ObjectId};
use crate::errno::*;
use crate::kernel::{Answer, Kernel, Running, Stop, fail};
use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP, IPPROTO_TCP, SOL_SOCKET};
use reprise_host::{Keepalive, Party, SocketError, SocketId, Span, address_of};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

/// In nanoseconds.
const TIME_WAIT: u64 = 60_000_000_000;

#[derive(Clone, Copy)]
pub(super) struct Connection {
    pub socket: SocketId,
    /// Linux reports a connection's error once. After that it reads as ended.
    has_reported_error: bool,
    /// Whether `connect` has yet to report how the handshake went.
    is_connecting: bool,
    input_shut: bool,
    /// Whether a listener took it, and so it holds the listener's port.
    is_accepted: bool,
}

impl Connection {
    fn new(socket: SocketId, is_connecting: bool) -> Connection {
        let is_accepted = !is_connecting;
        Connection {
            socket,
            has_reported_error: false,
            is_connecting,
            input_shut: false,
            is_accepted,
        }
    }
}

fn errno(error: SocketError) -> Errno {
    match error {
        SocketError::WouldBlock => EAGAIN,
        SocketError::PortInUse => EADDRINUSE,
        SocketError::Refused => ECONNREFUSED,
        SocketError::Reset => ECONNRESET,
        SocketError::TimedOut => ETIMEDOUT,
        SocketError::BrokenPipe => EPIPE,
    }
}

/// Whether a socket that is bound to one of the node's addresses takes a connection to another.
fn accepts(bound: IpAddr, destination: IpAddr) -> bool {
    bound == destination
        || bound.is_unspecified() && (bound.is_ipv6() || destination.is_ipv4())
        || destination.is_unspecified() && is_private(bound)
}

impl Kernel {
    /// The accepted connections that hold a port, whether they are open or in TIME_WAIT.
    pub(super) fn port_holders(&self) -> impl Iterator<Item = &Socket> {
        let objects = self.io.objects.iter().map(|(_, object)| object);
        let open = objects.filter(|it| matches!(it.kind, Kind::Tcp(it) if it.is_accepted));
        let waiting = self.io.time_waits.values().filter(|(_, end)| self.clock.monotonic < *end);
        open.filter_map(|it| it.socket.as_deref()).chain(waiting.map(|(socket, _)| socket))
    }
}

impl Running<'_> {
    #[inline]
    fn connection(&mut self, id: ObjectId) -> &mut Connection {
        match self.io.kind(id) {
            Kind::Tcp(connection) => connection,
            _ => unreachable!("the object is a TCP connection"),
        }
    }

    pub fn socket_changed(&mut self, socket: SocketId) {
        if let Some(&id) = self.io.connections.get(&socket) {
            self.notify(id);
        } else if let Some((&port, _)) = self.io.listeners.iter().find(|(_, it)| **it == socket) {
            while let Ok(connection) = self.machine().accept(socket) {
                self.hand_to_listener(port, connection);
            }
        }
    }

    fn listeners_on(&self, port: u16) -> Vec<(ObjectId, SocketAddr)> {
        let listening = self
            .bound_sockets()
            .filter(|(id, _)| matches!(self.io.objects[*id].kind, Kind::Listener(_)));
        listening
            .filter_map(|(id, it)| Some((id, it.local_ip().filter(|it| it.port() == port)?)))
            .collect()
    }

    /// The simulator's connections have no destination address. That of one from this machine has
    /// been noted, and one from elsewhere goes to any socket that is not on loopback.
    fn hand_to_listener(&mut self, port: u16, connection: SocketId) {
        let Some((party, peer_port)) = self.machine().socket_state(connection).peer else { return };
        let is_local = party == Party::Node(self.node);
        let destination = is_local.then(|| self.io.local_destinations.remove(&peer_port)).flatten();
        let is_ipv6 = destination.is_some_and(|it| it.is_ipv6());
        let mut reachable = self.listeners_on(port);
        reachable.retain(|&(id, it)| {
            (is_ipv6 || !self.socket_at(id).is_ipv6_only())
                && destination.map_or(is_local || !is_private(it.ip()), |to| accepts(it.ip(), to))
        });
        // Listeners that share an address through `SO_REUSEPORT` share its connections.
        let first = usize::from(peer_port) % reachable.len().max(1);
        reachable.rotate_left(first);
        let Some((listener, address)) =
            reachable.into_iter().min_by_key(|(_, it)| (it.is_ipv6(), !it.ip().is_loopback()))
        else {
            return self.machine().close_socket(connection);
        };
        let (own, peer) = match (address.ip(), party) {
            (ip, _) if is_local => (self.source_for(ip), self.source_for(ip)),
            (IpAddr::V4(ip), Party::Node(node)) if ip.is_loopback() => {
                (ip.into(), on_network_of(ip, node).into())
            }
            (ip, _) if ip.is_loopback() => (ip, Ipv4Addr::LOCALHOST.into()),
            _ => (address_of(self.node).into(), party.address().into()),
        };
        let socket = Socket {
            local: Some(Address::Ip((own, port).into())),
            peer: Some(Address::Ip((peer, peer_port).into())),
            ..self.socket_at(listener).clone()
        };
        let id = self.add_socket(Kind::Tcp(Connection::new(connection, false)), socket, 0);
        self.io.connections.insert(connection, id);
        self.apply_tcp_options(id);
        self.queue_for_accept(listener, id);
    }

    pub(super) fn listen_on_port(&mut self, port: u16) -> Result<()> {
        if !self.io.listeners.contains_key(&port) {
            let listener = self.machine().listen(port).map_err(errno)?;
            self.io.listeners.insert(port, listener);
        }
        Ok(())
    }

    pub(super) fn close_unused_listeners(&mut self) {
        for (port, listener) in self.io.listeners.clone() {
            if self.listeners_on(port).is_empty() {
                self.io.listeners.remove(&port);
                self.machine().close_socket(listener);
            }
        }
    }

    pub(super) fn connect_tcp(&mut self, id: ObjectId, to: SocketAddr) -> Answer {
        let is_first_try = matches!(self.io.kind(id), Kind::Unconnected);
        if is_first_try {
            let node = self.machine_at(to.ip()).ok_or(ENETUNREACH)?;
            // Nothing listens on port zero, so the simulator refuses that.
            let listeners = self.listeners_on(to.port());
            let is_for_none = node == self.node
                && !listeners.is_empty()
                && !listeners.iter().any(|&(id, it)| {
                    accepts(it.ip(), to.ip())
                        && (to.is_ipv6() || !self.socket_at(id).is_ipv6_only())
                });
            let bound = self.socket_at(id).local_ip();
            let port = if is_for_none { 0 } else { to.port() };
            let socket = self.machine().connect_from(bound.map(|it| it.port()), node, port);
            let ip = bound.map(|it| it.ip()).filter(|ip| !ip.is_unspecified());
            let ip = ip.unwrap_or_else(|| self.source_for(to.ip()));
            let local = (ip, self.machine().socket_state(socket).local_port);
            if node == self.node {
                self.io.local_destinations.insert(local.1, to.ip());
            }
            *self.io.kind(id) = Kind::Tcp(Connection::new(socket, true));
            (self.socket_at(id).local, self.socket_at(id).peer) =
                (Some(Address::Ip(local.into())), Some(Address::Ip(to)));
            self.io.connections.insert(socket, id);
            self.apply_tcp_options(id);
        }
        let Connection { socket, is_connecting, .. } = *self.connection(id);
        if self.machine().socket_state(socket).connecting {
            return match self.would_block(id, 0, true) {
                Err(Stop::Error(EAGAIN)) => fail(if is_first_try { EINPROGRESS } else { EALREADY }),
                waiting => waiting,
            };
        }
        self.connection(id).is_connecting = false;
        match self.take_socket_error(id) {
            _ if !is_connecting => fail(EISCONN),
            None => Ok(0),
            Some(error) => {
                // The socket can be connected again.
                let failed = *self.connection(id);
                self.close_connection(failed);
                *self.io.kind(id) = Kind::Unconnected;
                (self.socket_at(id).local, self.socket_at(id).peer) = (None, None);
                fail(error)
            }
        }
    }

    pub(super) fn is_connected(&mut self, id: ObjectId) -> bool {
        let socket = self.connection(id).socket;
        let state = self.machine().socket_state(socket);
        !state.connecting && state.error.is_none()
    }

    pub(super) fn take_socket_error(&mut self, id: ObjectId) -> Option<Errno> {
        match self.io.kind(id) {
            Kind::Udp(inbox) => inbox.error.take(),
            &mut Kind::Tcp(Connection { socket, has_reported_error: false, .. }) => {
                let error = self.machine().socket_state(socket).error?;
                self.connection(id).has_reported_error = true;
                Some(errno(error))
            }
            _ => None,
        }
    }

    /// Passes keepalives and the user timeout on to the simulator.
    pub(super) fn apply_tcp_options(&mut self, id: ObjectId) {
        let Kind::Tcp(Connection { socket, .. }) = *self.io.kind(id) else { return };
        let options = self.socket_at(id);
        let seconds = |name| Span::millis(options.number(IPPROTO_TCP, name) as u64 * 1_000);
        let keepalive = (options.option(SOL_SOCKET, libc::SO_KEEPALIVE) != 0).then(|| Keepalive {
            idle: seconds(libc::TCP_KEEPIDLE),
            interval: seconds(libc::TCP_KEEPINTVL),
            probes: options.number(IPPROTO_TCP, libc::TCP_KEEPCNT) as u32,
        });
        if let millis @ 1.. = options.option(IPPROTO_TCP, libc::TCP_USER_TIMEOUT) {
            self.machine().set_timeout(socket, Span::millis(millis as u64));
        }
        self.machine().set_keepalive(socket, keepalive);
    }

    pub(super) fn read_connection(
        &mut self,
        id: ObjectId,
        most: usize,
        peeks: bool,
        bytes: &mut Vec<u8>,
    ) -> Result<()> {
        let Connection { socket, input_shut, .. } = *self.connection(id);
        let machine = self.machine();
        bytes.resize(machine.socket_state(socket).unread.clamp(1, most), 0);
        let result = machine.receive(socket, bytes, peeks);
        bytes.truncate(result.unwrap_or(0));
        if !bytes.is_empty() {
            let from = self.socket_at(id).peer.as_ref().and_then(Address::ip);
            self.report_input(from);
        }
        match result {
            Ok(_) => Ok(()),
            Err(SocketError::WouldBlock) => {
                if input_shut {
                    Ok(())
                } else {
                    Err(EAGAIN)
                }
            }
            Err(_) => self.take_socket_error(id).map_or(Ok(()), Err),
        }
    }

    pub(super) fn write_connection(&mut self, id: ObjectId, bytes: &[u8]) -> Result<usize> {
        let socket = self.connection(id).socket;
        match self.machine().send(socket, bytes) {
            Ok(count) => Ok(count),
            Err(SocketError::WouldBlock) => Err(EAGAIN),
            Err(_) => Err(self.take_socket_error(id).unwrap_or(EPIPE)),
        }
    }

    pub(super) fn shut_down_connection(
        &mut self,
        id: ObjectId,
        input: bool,
        output: bool,
    ) -> Result<()> {
        let socket = self.connection(id).socket;
        if self.machine().socket_state(socket).error.is_some() {
            return Err(ENOTCONN);
        }
        self.connection(id).input_shut |= input;
        if output {
            self.begin_time_wait(id);
            self.machine().shut_down(socket);
        }
        self.notify(id);
        Ok(())
    }

    /// Takes over the ports that the machine's earlier processes have left in TIME_WAIT. Their
    /// addresses and options are not known, so each is taken to have allowed reuse on any address.
    pub fn inherit_time_waits(&mut self) {
        for (port, left) in self.machine().ports_in_time_wait() {
            let mut socket = Socket::new(libc::AF_INET, libc::SOCK_STREAM);
            socket.local = Some(Address::Ip((Ipv4Addr::UNSPECIFIED, port).into()));
            socket
                .options
                .extend([libc::SO_REUSEADDR, libc::SO_REUSEPORT].map(|it| ((SOL_SOCKET, it), 1)));
            let end = self.clock.monotonic + left.as_micros() * 1_000;
            self.io.time_waits.insert(port, (socket, end));
        }
    }

    /// An object's output is about to end. If that is a connection's first end, and no reset, the
    /// port stays taken.
    pub(super) fn begin_time_wait(&mut self, id: ObjectId) {
        let Kind::Tcp(Connection { socket, is_accepted: true, .. }) = *self.io.kind(id) else {
            return;
        };
        let (state, end) = (self.machine().socket_state(socket), self.clock.monotonic + TIME_WAIT);
        let socket = self.socket_at(id).clone();
        if !(state.input_ended || state.error.is_some() || state.unread > 0)
            && let Some(local) = socket.local_ip().filter(|_| !socket.resets_on_close())
        {
            self.io.time_waits.insert(local.port(), (socket, end));
        }
    }

    pub(super) fn close_connection(&mut self, connection: Connection) {
        self.io.connections.remove(&connection.socket);
        self.machine().close_socket(connection.socket);
    }

    #[inline]
    pub(super) fn connection_events(&mut self, id: ObjectId) -> i32 {
        let Connection { socket, has_reported_error, input_shut, .. } = *self.connection(id);
        let state = self.machine().socket_state(socket);
        let (failed, input_ended) = (state.error.is_some(), state.input_ended || input_shut);
        let when = |condition: bool, events: i32| if condition { events } else { 0 };
        when(state.readable, EPOLLIN)
            | when(state.writable || state.output_ended || failed, EPOLLOUT)
            | when(input_ended || failed, EPOLLIN | EPOLLRDHUP)
            | when(input_ended && state.output_ended || failed, EPOLLHUP)
            | when(failed && !has_reported_error, EPOLLERR)
    }
}
