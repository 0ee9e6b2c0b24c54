//! TCP sockets, on the simulator's connections.

use super::addresses::{Address, Route, loopback_address};
use super::replies::Reply;
use super::sockets::{Socket, Use};
use super::{Kind, ObjectId};
use crate::errno::*;
use crate::kernel::{Answer, Kernel, Running, Stop, fail, unsupported};
use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP, IPPROTO_TCP, SOL_SOCKET};
use reprise_host::{Keepalive, NodeId, Party, SocketError, SocketId, Span};
use std::cmp::Reverse;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

/// In nanoseconds.
const TIME_WAIT: u64 = 60_000_000_000;

#[derive(Clone)]
pub(super) struct Connection {
    pub socket: SocketId,
    /// Linux reports a connection's error once. After that it reads as ended.
    has_reported_error: bool,
    /// Whether `connect` has yet to report how the handshake went.
    is_connecting: bool,
    input_shut: bool,
    /// Whether a listener took it.
    is_accepted: bool,
    /// Whether its port is a listener's, or one that `bind` gave it.
    holds_port: bool,
    reply: Reply,
}

impl Connection {
    fn new(socket: SocketId, is_connecting: bool, holds_port: bool) -> Connection {
        Connection {
            socket,
            has_reported_error: false,
            is_connecting,
            input_shut: false,
            is_accepted: !is_connecting,
            holds_port,
            reply: Reply::default(),
        }
    }
}

/// A port that a connection holds after its end.
pub(super) struct TimeWait {
    socket: Socket,
    ends_at: u64,
    /// The connection, unless a listener took it. The simulator keeps track of those.
    outgoing: Option<SocketId>,
}

/// As `TCP_INFO` numbers them.
pub(super) enum TcpState {
    Established = 1,
    SynSent = 2,
    FinWait = 5,
    Closed = 7,
    CloseWait = 8,
    Listen = 10,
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

impl Kernel {
    /// The connections that hold a port, whether they are open or in TIME_WAIT.
    pub(super) fn port_holders(&self) -> impl Iterator<Item = &Socket> {
        let objects = self.io.objects.iter().map(|(_, object)| object);
        let open = objects.filter(|it| matches!(&it.kind, Kind::Tcp(it) if it.holds_port));
        let waiting =
            self.io.time_waits.values().filter(|wait| self.clock.monotonic < wait.ends_at);
        open.filter_map(|it| it.socket.as_deref()).chain(waiting.map(|wait| &wait.socket))
    }
}

impl Running<'_> {
    /// Linux connects a socket to itself, and refuses a second connection between two addresses.
    fn is_route_taken(&self, from: SocketAddr, to: SocketAddr) -> bool {
        let objects = self.io.objects.iter().filter(|(_, it)| matches!(it.kind, Kind::Tcp(_)));
        let mut sockets = objects.filter_map(|(_, object)| object.socket.as_deref());
        from == to
            || sockets.any(|it| it.local_ip() == Some(from) && it.peer == Some(Address::Ip(to)))
    }

    /// A reset ends TIME_WAIT, and it may come long after the close.
    pub fn end_time_waits_of_reset_connections(&mut self) {
        let machine = crate::kernel::machine(self.host);
        let accepted = machine.ports_in_time_wait();
        self.kernel.io.time_waits.retain(|port, wait| match wait.outgoing {
            Some(connection) => machine.socket_state(connection).error.is_none(),
            None => accepted.iter().any(|(held, _)| held == port),
        });
    }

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
        } else {
            self.accept_from_other_machines(socket);
        }
    }

    /// Makes an object one end of a connection that stands for a Unix socket's.
    pub(super) fn attach_direct_connection(&mut self, id: ObjectId, socket: SocketId) {
        let is_accepted = self.socket_at(id).is_accepted;
        *self.io.kind(id) =
            Kind::Tcp(Connection { is_accepted, ..Connection::new(socket, false, false) });
        self.io.connections.insert(socket, id);
    }

    /// Where a connection to an address goes. A balancer with no machine in service refuses it.
    fn balance(&mut self, to: SocketAddr) -> Option<(NodeId, u16)> {
        let IpAddr::V4(address) = to.ip() else { return None };
        let choices = self.cluster.behind(address, to.port())?;
        let choice = self.host.random() as usize % choices.len().max(1);
        // Nothing listens on port zero.
        Some(choices.get(choice).copied().unwrap_or((self.node, 0)))
    }

    /// The listeners that are at any of these addresses.
    fn listeners_at(&self, addresses: &[SocketAddr]) -> Vec<(ObjectId, &Socket)> {
        let is_there = |(id, socket): &(ObjectId, &Socket)| {
            matches!(self.io.objects[*id].kind, Kind::Listener(_))
                && addresses.iter().any(|&it| socket.is_at(it))
        };
        self.bound_sockets().filter(is_there).collect()
    }

    /// The simulator's connections have no addresses. Those of one within this machine have been noted.
    fn hand_to_listener(&mut self, port: u16, connection: SocketId) {
        let Some((party, peer_port)) = self.machine().socket_state(connection).peer else { return };
        let is_local = party == Party::Node(self.node);
        let route = is_local.then(|| self.io.local_routes.remove(&[peer_port, port])).flatten();
        let mut reachable = match route {
            Some([_, to]) => self.listeners_at(&[(to, port).into()]),
            None => self.listeners_at(&self.public_addresses(port)),
        };
        // Listeners that share an address through `SO_REUSEPORT` share its connections.
        let first = usize::from(peer_port) % reachable.len().max(1);
        reachable.rotate_left(first);
        let Some((listener, socket)) =
            reachable.into_iter().min_by_key(|it| Reverse(it.1.precedence()))
        else {
            self.machine().reset_socket(connection);
            return self.machine().close_socket(connection);
        };
        let [peer, own] = route.unwrap_or(match (socket.local_ip().map(|it| it.ip()), party) {
            (Some(IpAddr::V4(ip)), Party::Node(node)) if ip.is_loopback() => {
                [loopback_address(node).into(), ip.into()]
            }
            (Some(ip), _) if ip.is_loopback() => [Ipv4Addr::LOCALHOST.into(), ip],
            _ => [self.address_of(party).into(), self.own_address().into()],
        });
        let socket = Socket {
            local: Some(Address::Ip((own, port).into())),
            peer: Some(Address::Ip((peer, peer_port).into())),
            ..self.socket_at(listener).clone()
        };
        let id = self.add_socket(Kind::Tcp(Connection::new(connection, false, true)), socket, 0);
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

    /// Has the simulator's listeners take only what some socket here listens for.
    pub(super) fn update_listeners(&mut self) {
        self.close_unused_shared_listeners();
        for (port, listener) in self.io.listeners.clone() {
            let is_used = self.bound_sockets().any(|(id, it)| {
                matches!(self.io.objects[id].kind, Kind::Listener(_))
                    && it.local_ip().is_some_and(|it| it.port() == port)
            });
            if is_used {
                let is_private = self.listeners_at(&self.public_addresses(port)).is_empty();
                self.machine().set_private(listener, is_private);
            } else {
                self.io.listeners.remove(&port);
                self.machine().close_socket(listener);
            }
        }
    }

    pub(super) fn connect_tcp(&mut self, id: ObjectId, to: SocketAddr) -> Answer {
        let is_first_try = matches!(self.io.kind(id), Kind::Unconnected);
        if is_first_try {
            let behind = self.balance(to).map(|(node, port)| (self.cluster.address_of(node), port));
            let balancer = behind.and(Some(to));
            let Route { source, to, node } = self.route(id, behind.map_or(to, Into::into))?;
            let own_port = self.socket_at(id).local_ip().map(|it| it.port()).filter(|&it| it != 0);
            if own_port.is_some_and(|port| self.is_route_taken((source, port).into(), to)) {
                return unsupported("the two addresses of another connection, or its own twice");
            }
            let is_for_none = node == self.node
                && self.io.listeners.contains_key(&to.port())
                && self.listeners_at(&[to]).is_empty();
            // Nothing listens on port zero, so the simulator refuses that.
            let port = if is_for_none { 0 } else { to.port() };
            let socket = self.machine().connect_from(own_port, node, port);
            let local = (source, self.machine().socket_state(socket).local_port);
            if node == self.node {
                self.io.local_routes.insert([local.1, port], [source, to.ip()]);
            }
            *self.io.kind(id) = Kind::Tcp(Connection::new(socket, true, own_port.is_some()));
            (self.socket_at(id).local, self.socket_at(id).peer) =
                (Some(Address::Ip(local.into())), Some(Address::Ip(balancer.unwrap_or(to))));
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
        if !is_connecting {
            return fail(EISCONN);
        } else if self.machine().socket_state(socket).error.is_none() {
            return Ok(0);
        }
        // The socket can be connected again.
        let error = self.take_socket_error(id);
        self.close_connection(socket);
        *self.io.kind(id) = Kind::Unconnected;
        self.socket_at(id).end_use(Use::Connecting);
        fail(error.unwrap_or(Errno(libc::ECONNABORTED)))
    }

    pub(super) fn tcp_state(&mut self, id: ObjectId) -> TcpState {
        let state = match *self.io.kind(id) {
            Kind::Tcp(Connection { socket, .. }) => self.machine().socket_state(socket),
            Kind::Listener(_) => return TcpState::Listen,
            _ => return TcpState::Closed,
        };
        match (state.input_ended, state.output_ended) {
            (true, true) => TcpState::Closed,
            _ if state.connecting => TcpState::SynSent,
            (true, false) => TcpState::CloseWait,
            (false, true) => TcpState::FinWait,
            (false, false) => TcpState::Established,
        }
    }

    pub(super) fn is_connected(&mut self, id: ObjectId) -> bool {
        !matches!(self.tcp_state(id), TcpState::Closed | TcpState::SynSent)
    }

    pub(super) fn take_socket_error(&mut self, id: ObjectId) -> Option<Errno> {
        match self.io.kind(id) {
            Kind::Udp(inbox) => inbox.error.take(),
            Kind::Channel(channel) => channel.error.take(),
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
        if options.family == libc::AF_UNIX {
            return;
        }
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
            let from = self.socket_at(id).peer.as_ref().and_then(Address::ip).or_else(|| {
                let (party, port) = self.machine().socket_state(socket).peer?;
                Some((self.address_of(party), port).into())
            });
            let reply = self.connection(id).reply.read(if peeks { &[] } else { bytes });
            self.report_input(from, reply);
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
        self.connection(id).reply = Reply::default();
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
        match self.tcp_state(id) {
            TcpState::Closed => return Err(ENOTCONN),
            // This is the usual way to end another thread's `connect`.
            TcpState::SynSent => {
                self.machine().reset_socket(socket);
                self.notify(id);
                return Ok(());
            }
            _ => {}
        }
        self.connection(id).input_shut |= input;
        if output {
            self.begin_time_wait(id);
            self.machine().shut_down(socket);
        }
        if self.connection(id).input_shut && self.machine().socket_state(socket).output_ended {
            self.machine().refuse_input(socket);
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
            self.io.time_waits.insert(port, TimeWait { socket, ends_at: end, outgoing: None });
        }
    }

    /// An object's output is about to end. If that is a connection's first end, and no reset, the
    /// port stays taken.
    pub(super) fn begin_time_wait(&mut self, id: ObjectId) {
        let Kind::Tcp(Connection { socket, holds_port: true, is_accepted, .. }) = *self.io.kind(id)
        else {
            return;
        };
        let (state, end) = (self.machine().socket_state(socket), self.clock.monotonic + TIME_WAIT);
        let outgoing = (!is_accepted).then_some(socket);
        let socket = self.socket_at(id).clone();
        // A client that lets `bind` choose would soon use up the few automatic ports.
        let is_named = is_accepted || socket.bound.is_some_and(|it| it.port() != 0);
        if is_named
            && !(state.input_ended || state.error.is_some() || state.unread > 0)
            && let Some(local) = socket.local_ip().filter(|_| !socket.resets_on_close())
        {
            self.io.time_waits.insert(local.port(), TimeWait { socket, ends_at: end, outgoing });
        }
    }

    pub(super) fn close_connection(&mut self, socket: SocketId) {
        self.io.connections.remove(&socket);
        self.machine().close_socket(socket);
    }

    /// Ends every connection that a listener has taken, as if its client had gone away.
    pub fn close_clients(&mut self) {
        let is_open =
            |kind: &Kind| matches!(kind, Kind::Tcp(it) if it.is_accepted && !it.input_shut);
        for id in self.io.objects.find_all(|object| is_open(&object.kind)) {
            let socket = self.connection(id).socket;
            self.machine().reset_socket(socket);
            self.connection(id).input_shut = true;
            self.notify(id);
        }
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
