//! The calls that make, name, connect and shut down a socket of any kind.

use super::addresses::Address;
use super::multicast::{Multicast, refuse_ipv6_group};
use super::tcp::Connection;
use super::udp::Inbox;
use super::{Kind, ObjectId};
use crate::errno::*;
use crate::kernel::{Answer, Kernel, Running, Stop, Wait, fail, unsupported};
use libc::{
    AF_INET, AF_INET6, AF_NETLINK, AF_UNIX, O_CLOEXEC, O_NONBLOCK, O_RDWR, SOCK_DGRAM, SOCK_STREAM,
};
use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};

/// The simulator gives connections higher ports than these.
const AUTOMATIC_PORTS: std::ops::Range<u16> = 20_000..30_000;

#[derive(Clone, Copy)]
pub(super) enum Use {
    Connecting,
    Listening,
}

#[derive(Clone)]
pub(super) struct Socket {
    pub family: i32,
    /// `SOCK_STREAM` or the like.
    pub style: i32,
    pub local: Option<Address>,
    pub peer: Option<Address>,
    /// What `bind` was asked for, which outlives a connection.
    pub bound: Option<SocketAddr>,
    /// What a TCP socket has ceased to do, and on which port. `getsockname` still reports that.
    pub former_use: Option<(Use, u16)>,
    /// Whether `shutdown` has been tried on its input and on its output, while it had no connection.
    pub shut_early: [bool; 2],
    /// The inode that stands for a Unix socket's name.
    pub file: Option<u64>,
    /// That inode's common number, if it is in a shared folder.
    pub shared_as: Option<u64>,
    /// Whether it is a Unix socket that a listener made.
    pub is_accepted: bool,
    /// The process, user and group of a Unix socket's peer, or of a listener itself.
    pub credentials: [u32; 3],
    /// For receiving and for sending, in nanoseconds. Zero is none.
    pub timeouts: [u64; 2],
    /// The seconds of `SO_LINGER`, if that is on.
    pub linger: Option<i32>,
    /// How many connections may wait at a listener, less one.
    pub backlog: u32,
    /// The options that are numbers, by level and name.
    pub options: BTreeMap<(i32, i32), i32>,
    pub multicast: Multicast,
}

impl Socket {
    pub fn new(family: i32, style: i32) -> Socket {
        Socket {
            family,
            style,
            local: None,
            peer: None,
            bound: None,
            former_use: None,
            shut_early: [false; 2],
            file: None,
            shared_as: None,
            is_accepted: false,
            credentials: [0, u32::MAX, u32::MAX],
            timeouts: [0; 2],
            linger: None,
            backlog: 0,
            options: BTreeMap::new(),
            multicast: Multicast::default(),
        }
    }

    pub fn option(&self, level: i32, name: i32) -> i32 {
        self.options.get(&(level, name)).copied().unwrap_or(0)
    }

    pub fn resets_on_close(&self) -> bool {
        self.linger == Some(0)
    }

    fn reuses_address(&self) -> bool {
        self.option(libc::SOL_SOCKET, libc::SO_REUSEADDR) != 0
    }

    pub fn is_ipv6_only(&self) -> bool {
        self.option(libc::IPPROTO_IPV6, libc::IPV6_V6ONLY) != 0
    }

    pub fn local_ip(&self) -> Option<SocketAddr> {
        self.local.as_ref()?.ip()
    }

    /// Whether it is bound so as to get what is sent to one of the machine's addresses.
    pub fn is_at(&self, address: SocketAddr) -> bool {
        self.local_ip().filter(|own| own.port() == address.port()).is_some_and(|own| {
            match own.ip() {
                IpAddr::V4(ip) if ip.is_unspecified() => address.is_ipv4(),
                IpAddr::V6(ip) if ip.is_unspecified() => address.is_ipv6() || !self.is_ipv6_only(),
                ip => ip == address.ip(),
            }
        })
    }

    /// Of the sockets that could take something, the one for which this is greatest does.
    pub fn precedence(&self) -> impl Ord + use<> {
        let is_exact = self.local_ip().is_some_and(|it| !it.ip().is_unspecified());
        (is_exact, self.peer.is_some(), self.family == AF_INET)
    }

    /// Forgets its peer, and whatever part of its address `bind` did not name.
    pub fn disconnect(&mut self) {
        (self.local, self.peer) = (self.bound.map(Address::Ip), None);
    }

    /// The same for TCP.
    pub fn end_use(&mut self, ended: Use) {
        self.former_use = Some((ended, self.local_ip().map_or(0, |local| local.port())));
        self.shut_early = [false; 2];
        self.disconnect();
    }

    /// Only a second `connect` does the same on all kernels. And Linux keeps an early `shutdown` in
    /// force although it has failed, but only some calls heed it.
    fn check_reuse(&self, next: Use) -> std::result::Result<(), Stop> {
        match (self.shut_early, self.former_use, next) {
            ([false, false], None, _) => Ok(()),
            ([false, false], Some((Use::Connecting, _)), Use::Connecting) => Ok(()),
            _ => unsupported("a socket that has been shut down, or has failed to connect"),
        }
    }

    fn has_name(&self) -> bool {
        self.local.as_ref().is_some_and(|it| it.ip().is_none_or(|it| it.port() != 0))
    }

    /// Whether two sockets of one style cannot both have their addresses.
    fn collides_with(&self, other: &Socket) -> bool {
        let Some((mine, theirs)) = self.local_ip().zip(other.local_ip()) else { return false };

        let shares_port = |it: &Socket| it.option(libc::SOL_SOCKET, libc::SO_REUSEPORT) != 0;
        self.style == other.style
            && (self.is_at(theirs) || other.is_at(mine))
            && !(shares_port(self) && shares_port(other))
    }
}

impl Kernel {
    pub(super) fn socket_of(&self, descriptor: i32) -> Result<ObjectId> {
        let id = self.object_of(descriptor)?;
        self.io.objects[id].socket.as_ref().map(|_| id).ok_or(ENOTSOCK)
    }

    #[inline]
    pub(super) fn socket_at(&mut self, id: ObjectId) -> &mut Socket {
        self.io.objects[id].socket.as_mut().expect("the object is a socket")
    }

    pub(super) fn add_socket(&mut self, kind: Kind, socket: Socket, flags: i32) -> ObjectId {
        let id = self.io.add(kind, O_RDWR | flags & O_NONBLOCK);
        self.io.objects[id].socket = Some(Box::new(socket));
        id
    }

    pub(super) fn new_socket(&mut self, family: i32, style_and_flags: i32) -> ObjectId {
        let style = style_and_flags & 0xf;
        let socket = Socket::new(family, style);
        let is_udp = style == SOCK_DGRAM && family != AF_UNIX || family == AF_NETLINK;
        let kind = if is_udp { Kind::Udp(Inbox::default()) } else { Kind::Unconnected };
        self.add_socket(kind, socket, style_and_flags)
    }

    pub fn socket(&mut self, family: i32, flags: i32, protocol: i32) -> Answer {
        match (family, flags & 0xf, protocol) {
            (AF_INET | AF_INET6, SOCK_STREAM, 0 | libc::IPPROTO_TCP)
            | (AF_INET | AF_INET6, SOCK_DGRAM, 0 | libc::IPPROTO_UDP)
            | (AF_UNIX, SOCK_STREAM | SOCK_DGRAM | libc::SOCK_SEQPACKET, 0 | AF_UNIX)
            | (AF_NETLINK, SOCK_DGRAM | libc::SOCK_RAW, libc::NETLINK_ROUTE) => {
                let id = self.new_socket(family, flags);
                self.add_descriptor(id, 0, flags & O_CLOEXEC != 0)
            }
            (AF_INET | AF_INET6 | AF_UNIX | AF_NETLINK, ..) => Err(Stop::Refused(EPROTONOSUPPORT)),
            _ => Err(Stop::Refused(EAFNOSUPPORT)),
        }
    }

    /// The sockets that have a name of their own: all but accepted and connected streams.
    pub(super) fn bound_sockets(&self) -> impl Iterator<Item = (ObjectId, &Socket)> {
        let all = self
            .io
            .objects
            .iter()
            .filter(|(_, it)| !matches!(it.kind, Kind::Tcp(_) | Kind::Channel(_)));
        all.filter_map(|(id, object)| Some((id, &**object.socket.as_ref()?)))
    }

    /// `SO_REUSEADDR` lets sockets share an address, if all have set it and none listens.
    fn is_address_taken(&self, id: ObjectId, socket: &Socket, may_reuse: bool) -> bool {
        let shares =
            |other: &Socket| may_reuse && socket.reuses_address() && other.reuses_address();
        let listens = |other: ObjectId| matches!(self.io.objects[other].kind, Kind::Listener(_));
        let bound =
            self.bound_sockets().filter(|&(it, other)| it != id && (listens(it) || !shares(other)));
        let holders = self.port_holders().filter(|other| !shares(other));
        bound.map(|(_, other)| other).chain(holders).any(|other| socket.collides_with(other))
    }

    /// Gives a socket an IP address, and a free port if that has none.
    pub(super) fn bind_to(&mut self, id: ObjectId, mut address: SocketAddr) -> Result<()> {
        let is_automatic = address.port() == 0;
        let mut socket = self.socket_at(id).clone();
        for _ in AUTOMATIC_PORTS {
            if is_automatic {
                self.io.ports_assigned =
                    (self.io.ports_assigned + 1) % AUTOMATIC_PORTS.len() as u16;
                address.set_port(AUTOMATIC_PORTS.start + self.io.ports_assigned);
            }
            socket.local = Some(Address::Ip(address));
            if !self.is_address_taken(id, &socket, !is_automatic) {
                *self.socket_at(id) = socket;
                return Ok(());
            } else if !is_automatic {
                break;
            }
        }
        Err(EADDRINUSE)
    }

    /// Gives a socket some address, unless it has one.
    pub(super) fn bind_anywhere(&mut self, id: ObjectId) -> Result<SocketAddr> {
        let socket = self.socket_at(id);
        if !socket.has_name()
            && let Some(any) = socket.bound.or(Address::unspecified(socket.family).ip())
        {
            self.bind_to(id, any)?;
        }
        self.socket_at(id).local_ip().ok_or(EINVAL)
    }

    pub fn bind(&mut self, descriptor: i32, pointer: u64, length: u64) -> Answer {
        let (id, address) = (self.socket_of(descriptor)?, self.read_address(pointer, length)?);
        let (socket, asked) = (self.socket_at(id), address.ip());
        match address {
            Address::Ip(SocketAddr::V4(_)) if socket.is_ipv6_only() => return fail(EINVAL),
            Address::Netlink(_) => socket.local = Some(Address::Netlink(super::netlink::PORT)),
            _ if socket.has_name() || address.ip().is_some() == (socket.family == AF_UNIX) => {
                return fail(EINVAL);
            }
            Address::Unix(name) if name.is_empty() => socket.local = Some(Address::Unix(name)),
            Address::Ip(address) if self.is_group(address.ip()) => {
                refuse_ipv6_group(address.ip())?;
                self.bind_to(id, address)?;
            }
            Address::Ip(address) if self.machine_at(address.ip()) != Some(self.node) => {
                let is_free = self.socket_at(id).option(libc::IPPROTO_IP, libc::IP_FREEBIND) != 0;
                return if is_free { unsupported("IP_FREEBIND") } else { fail(EADDRNOTAVAIL) };
            }
            Address::Ip(address) => self.bind_to(id, address)?,
            Address::Unix(name) => self.bind_unix(id, name)?,
        }
        self.socket_at(id).bound = asked;
        Ok(0)
    }

    pub(super) fn queue_for_accept(&mut self, listener: ObjectId, connection: ObjectId) {
        if let Kind::Listener(waiting) = self.io.kind(listener) {
            waiting.push_back(connection);
        }
        self.notify(listener);
    }
}

impl Running<'_> {
    /// A TCP listener with a full backlog still completes handshakes, as SYN cookies make it seem to.
    pub fn listen(&mut self, descriptor: i32, backlog: u32) -> Answer {
        const BACKLOG_MAX: u32 = 4_096;
        let id = self.socket_of(descriptor)?;
        self.socket_at(id).backlog = backlog.min(BACKLOG_MAX);
        match self.io.kind(id) {
            Kind::Unconnected => self.socket_at(id).check_reuse(Use::Listening)?,
            Kind::Listener(_) => return Ok(0),
            Kind::Udp(_) => return fail(EOPNOTSUPP),
            _ => return fail(EINVAL),
        }
        if self.socket_at(id).family != AF_UNIX {
            let port = self.bind_anywhere(id)?.port();
            let socket = self.socket_at(id).clone();
            if socket.reuses_address() && self.is_address_taken(id, &socket, true) {
                return fail(EADDRINUSE);
            }
            self.listen_on_port(port)?;
        } else {
            self.listen_unix(id)?;
        }
        *self.io.kind(id) = Kind::Listener(VecDeque::new());
        self.update_listeners();
        Ok(0)
    }

    pub fn accept(&mut self, descriptor: i32, pointer: u64, length: u64, flags: i32) -> Answer {
        let listener = self.socket_of(descriptor)?;
        let Kind::Listener(waiting) = self.io.kind(listener) else { return fail(EINVAL) };
        let Some(id) = waiting.pop_front() else { return self.would_block(listener, 0, false) };
        if self.socket_at(listener).family == AF_UNIX {
            self.wake_all(|wait| wait == Wait::AnyObject);
        }
        self.io.objects[id].flags |= flags & O_NONBLOCK;
        let descriptor = self.add_descriptor(id, 0, flags & O_CLOEXEC != 0)?;
        let Socket { family, peer, .. } = self.socket_at(id).clone();
        self.write_address(pointer, length, &peer.unwrap_or(Address::unspecified(family)), family)?;
        Ok(descriptor)
    }

    pub fn connect(&mut self, descriptor: i32, pointer: u64, length: u64) -> Answer {
        let id = self.socket_of(descriptor)?;
        let (address, is_unix) =
            (self.read_address(pointer, length), self.socket_at(id).family == AF_UNIX);
        self.socket_at(id).check_reuse(Use::Connecting)?;
        match (self.kernel.io.kind(id), address) {
            // An unspecified family dissolves the association.
            (Kind::Udp(_), Err(EAFNOSUPPORT)) => {
                self.socket_at(id).disconnect();
                Ok(0)
            }
            (_, Err(error)) => fail(error),
            (Kind::Udp(_), Ok(Address::Ip(to))) => self.connect_udp(id, to),
            (Kind::Unconnected | Kind::Tcp(_), Ok(Address::Ip(to))) if !is_unix => {
                self.connect_tcp(id, to)
            }
            (Kind::Unconnected, Ok(Address::Unix(name))) if is_unix => self.connect_unix(id, &name),
            (Kind::Tcp(_), _) if is_unix => fail(EISCONN),
            (Kind::Channel(_) | Kind::Listener(_), _) => fail(EISCONN),
            _ => fail(EAFNOSUPPORT),
        }
    }

    /// Tells the peer of a connection that its listener has gone without accepting it.
    pub(super) fn reset_unaccepted(&mut self, id: ObjectId) {
        match *self.io.kind(id) {
            Kind::Tcp(Connection { socket, .. }) => self.machine().reset_socket(socket),
            _ => self.reset_peer_of_channel(id),
        }
    }

    pub fn shutdown(&mut self, descriptor: i32, how: i32) -> Answer {
        let id = self.socket_of(descriptor)?;
        if !(libc::SHUT_RD..=libc::SHUT_RDWR).contains(&how) {
            return fail(EINVAL);
        }
        let (input, output) = (how != libc::SHUT_WR, how != libc::SHUT_RD);
        let is_unix = self.socket_at(id).family == AF_UNIX;
        match self.io.kind(id) {
            Kind::Tcp(_) => self.shut_down_connection(id, input, output)?,
            Kind::Channel(_) => self.shut_down_channel(id, input, output),
            Kind::Listener(_) if !input => {}
            // This is the usual way to end another thread's `accept`.
            kind @ Kind::Listener(_) => {
                if let Kind::Listener(waiting) = std::mem::replace(kind, Kind::Unconnected) {
                    for connection in waiting {
                        self.reset_unaccepted(connection);
                        self.release(connection);
                    }
                }
                if !is_unix {
                    self.socket_at(id).end_use(Use::Listening);
                }
                self.update_listeners();
                self.notify(id);
            }
            // This ends other threads' reads, even if it fails.
            Kind::Udp(inbox) => {
                inbox.is_shut |= input;
                inbox.is_output_shut |= output;
                self.notify(id);
                self.socket_at(id).peer.as_ref().ok_or(ENOTCONN)?;
            }
            _ => {
                let shut = &mut self.socket_at(id).shut_early;
                *shut = [shut[0] || input, shut[1] || output];
                self.notify(id);
                return if is_unix { Ok(0) } else { fail(ENOTCONN) };
            }
        }
        Ok(0)
    }

    pub fn socket_name(
        &mut self,
        descriptor: i32,
        pointer: u64,
        length: u64,
        of_peer: bool,
    ) -> Answer {
        let id = self.socket_of(descriptor)?;
        let is_unconnected = matches!(self.io.kind(id), Kind::Tcp(_)) && !self.is_connected(id);
        let Socket { family, local, peer, former_use, .. } = self.socket_at(id).clone();
        let mut address = match of_peer {
            true => peer.filter(|_| !is_unconnected).ok_or(ENOTCONN)?,
            false => local.unwrap_or(Address::unspecified(family)),
        };
        if let Address::Ip(own) = &mut address
            && !of_peer
            && own.port() == 0
            && let Some((_, former_port)) = former_use
        {
            own.set_port(former_port);
        }
        self.write_address(pointer, length, &address, family)?;
        Ok(0)
    }
}
