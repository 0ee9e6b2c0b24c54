//! UDP sockets. A datagram between machines is one of the simulator's messages, with the two port
//! numbers in front, so every fault that affects messages affects it.

use super::addresses::{Address, Route};
use super::multicast::{Interface, refuse_ipv6_group};
use super::sockets::Socket;
use super::{Kind, ObjectId, Transfer};
use crate::errno::*;
use crate::kernel::{Answer, Kernel, Running, unsupported};
use reprise_host::NodeId;
use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

const DATAGRAM_BYTES_MAX: usize = 65_507;
/// A socket drops what arrives while it holds this many datagrams.
const QUEUED_MAX: usize = 4_096;
const DEFAULT_TTL: u8 = 64;
/// No datagram travels with this time to live, so it marks ICMP's answer that a port is closed.
const REFUSAL: u8 = 0;

/// What a receiver can learn about a datagram.
#[derive(Clone, Copy)]
pub(super) struct Envelope {
    pub from: SocketAddr,
    /// The address that it was sent to, if it came from this machine.
    pub to: Option<IpAddr>,
    /// The broadcast or multicast address that it was sent to, and where it arrived.
    pub group: Option<(IpAddr, Interface)>,
    pub ttl: u8,
}

impl Envelope {
    pub fn plain(from: SocketAddr) -> Envelope {
        Envelope { from, to: None, group: None, ttl: DEFAULT_TTL }
    }

    /// Unless the envelope is plain, the ports come after two zeros, which are no sender's port,
    /// the time to live, and the group or zeros.
    pub fn encode(&self, port: u16, payload: &[u8]) -> Vec<u8> {
        let [a, b, c, d] = match self.group {
            Some((IpAddr::V4(group), _)) => group.octets(),
            _ => [0; 4],
        };
        let is_plain = self.group.is_none() && self.ttl == DEFAULT_TTL;
        let prefix: &[u8] = if is_plain { &[] } else { &[0, 0, self.ttl, a, b, c, d] };
        [prefix, &self.from.port().to_be_bytes(), &port.to_be_bytes(), payload].concat()
    }

    fn decode(sender: Ipv4Addr, message: &[u8]) -> Option<(Envelope, u16, &[u8])> {
        let (ttl, group, rest) = match *message {
            [0, 0, ttl, a, b, c, d, ref rest @ ..] => (ttl, Some([a, b, c, d].into()), rest),
            _ => (DEFAULT_TTL, None, message),
        };
        let (&[a, b, c, d], payload) = rest.split_first_chunk()?;
        let from = (sender, u16::from_be_bytes([a, b])).into();
        let group = group
            .filter(|group: &IpAddr| !group.is_unspecified())
            .map(|group| (group, Interface::Ethernet));
        Some((Envelope { from, to: None, group, ttl }, u16::from_be_bytes([c, d]), payload))
    }
}

impl Socket {
    pub fn time_to_live(&self) -> u8 {
        self.options.get(&(libc::IPPROTO_IP, libc::IP_TTL)).map_or(DEFAULT_TTL, |&it| it as u8)
    }
}

#[derive(Default)]
pub(super) struct Inbox {
    datagrams: VecDeque<(Envelope, Vec<u8>)>,
    /// A buffer to use again.
    spare: Vec<u8>,
    pub error: Option<Errno>,
    /// Whether it has been shut down for reading.
    pub is_shut: bool,
    pub is_output_shut: bool,
}

impl Inbox {
    pub fn next_sender(&self) -> Option<SocketAddr> {
        self.next_envelope().map(|it| it.from)
    }

    pub fn next_envelope(&self) -> Option<Envelope> {
        self.datagrams.front().map(|(envelope, _)| *envelope)
    }

    pub fn next_length(&self) -> usize {
        self.datagrams.front().map_or(0, |(_, bytes)| bytes.len())
    }

    #[inline]
    pub fn events(&self) -> i32 {
        let input = if self.datagrams.is_empty() && !self.is_shut { 0 } else { libc::EPOLLIN };
        input | libc::EPOLLOUT | self.error.map_or(0, |_| libc::EPOLLERR)
    }
}

impl Kernel {
    #[inline]
    fn inbox(&mut self, id: ObjectId) -> &mut Inbox {
        match self.io.kind(id) {
            Kind::Udp(inbox) => inbox,
            _ => unreachable!("the object is a UDP socket"),
        }
    }

    /// Linux lets an IPv6 socket that `connect` has given its source talk to the other family too.
    pub(super) fn refuse_other_family(&mut self, id: ObjectId, to: SocketAddr) -> Answer {
        let socket = self.socket_at(id);
        let source = socket.local_ip().filter(|local| !local.ip().is_unspecified());
        let is_bound = socket.bound.is_some_and(|bound| !bound.ip().is_unspecified());
        let may_change = socket.family == libc::AF_INET6 && !socket.is_ipv6_only() && !is_bound;
        if may_change && source.is_some_and(|source| source.is_ipv4() != to.is_ipv4()) {
            return unsupported("a socket that is connected over the other version of IP");
        }
        Ok(0)
    }

    pub(super) fn connect_udp(&mut self, id: ObjectId, to: SocketAddr) -> Answer {
        refuse_ipv6_group(to.ip())?;
        self.refuse_other_family(id, to)?;
        let local = self.bind_anywhere(id)?;
        let (source, to) = if self.is_group(to.ip()) {
            (self.route_to_group(id, to.ip()).map(|it| self.address_on(it))?.into(), to)
        } else {
            self.route(id, to).map(|it| (it.source, it.to))?
        };
        if local.ip().is_unspecified() {
            self.socket_at(id).local = Some(Address::Ip((source, local.port()).into()));
        }
        self.socket_at(id).peer = Some(Address::Ip(to));
        Ok(0)
    }

    pub(super) fn takes_datagrams_from(&self, socket: &Socket, from: SocketAddr) -> bool {
        let is_sender = |peer: &Address| {
            peer.ip().map(|peer| self.canonical(peer)) == Some(self.canonical(from))
        };
        socket.style == libc::SOCK_DGRAM && socket.peer.as_ref().is_none_or(is_sender)
    }

    /// The socket that gets what comes from one address to any of some others.
    fn receiver(&self, from: SocketAddr, to: &[SocketAddr]) -> Option<ObjectId> {
        let takers = self.bound_sockets().filter(|(_, socket)| {
            self.takes_datagrams_from(socket, from)
                && to.iter().any(|&address| socket.is_at(address))
        });
        takers.min_by_key(|it| std::cmp::Reverse(it.1.precedence())).map(|it| it.0)
    }

    /// Only a connected socket is told that its datagram found no receiver.
    fn refuse_datagram_of(&mut self, id: ObjectId) {
        if self.socket_at(id).peer.is_some() {
            self.inbox(id).error = Some(ECONNREFUSED);
            self.notify(id);
        }
    }

    pub(super) fn queue_datagram(&mut self, id: ObjectId, envelope: Envelope, payload: &[u8]) {
        let inbox = self.inbox(id);
        if inbox.datagrams.len() < QUEUED_MAX {
            let mut bytes = std::mem::take(&mut inbox.spare);
            payload.clone_into(&mut bytes);
            inbox.datagrams.push_back((envelope, bytes));
            self.notify(id);
        }
    }

    pub(super) fn read_datagram(
        &mut self,
        id: ObjectId,
        most: usize,
        peeks: bool,
        bytes: &mut Vec<u8>,
    ) -> Result<()> {
        let waits = self.io.objects[id].flags & libc::O_NONBLOCK == 0;
        let inbox = self.inbox(id);
        inbox.error.take().map_or(Ok(()), Err)?;
        if inbox.is_shut && waits && inbox.datagrams.is_empty() {
            return Ok(());
        }
        let (_, datagram) = inbox.datagrams.front().ok_or(EAGAIN)?;
        bytes.extend(&datagram[..most.min(datagram.len())]);
        if let Some((_, read)) = inbox.datagrams.pop_front_if(|_| !peeks) {
            inbox.spare = read;
        }
        Ok(())
    }
}

impl Running<'_> {
    pub fn receive_datagram(&mut self, sender: NodeId, message: &[u8]) {
        let Some((envelope, port, payload)) =
            Envelope::decode(self.cluster.address_of(sender), message)
        else {
            return;
        };
        if envelope.group.is_some() {
            return self.deliver_to_group(envelope, port, payload);
        }
        let own = self.public_addresses(port);
        match (self.receiver(envelope.from, &own), envelope.ttl) {
            (Some(id), REFUSAL) => self.refuse_datagram_of(id),
            (Some(id), _) => self.queue_datagram(id, envelope, payload),
            (None, REFUSAL) => {}
            (None, _) => {
                let refusal = Envelope { ttl: REFUSAL, ..Envelope::plain(own[0]) };
                self.host.send(sender, &refusal.encode(envelope.from.port(), &[]));
            }
        }
    }

    pub(super) fn send_datagram(
        &mut self,
        id: ObjectId,
        transfer: &Transfer,
        payload: &[u8],
    ) -> Result<()> {
        if self.socket_at(id).family == libc::AF_NETLINK {
            return self.answer_netlink(id, payload);
        }
        let peer = self.socket_at(id).peer.as_ref().and_then(Address::ip);
        let port = self.bind_anywhere(id)?.port();
        let to = transfer.to.as_ref().and_then(Address::ip).or(peer).ok_or(EDESTADDRREQ)?;
        let route = (!self.is_group(to.ip())).then(|| self.route(id, to)).transpose()?;
        self.inbox(id).error.take().map_or(Ok(()), Err)?;
        if self.inbox(id).is_output_shut {
            return Err(EPIPE);
        }
        if payload.len() > DATAGRAM_BYTES_MAX {
            return Err(EMSGSIZE);
        }
        let Some(Route { source, to, node }) = route else {
            return self.send_to_group(id, to, &transfer.ancillary, payload);
        };
        let ttl = transfer.ancillary.ttl.unwrap_or(self.socket_at(id).time_to_live());
        let from = (source, port).into();
        let envelope = Envelope { from, to: Some(to.ip()), group: None, ttl };
        if node == self.node {
            if let Some(receiver) = self.receiver(from, &[to]) {
                self.queue_datagram(receiver, envelope, payload);
            } else if let Some(sender) = self.receiver(to, &[from]) {
                // A resolver with no name server relies on this refusal to fail at once.
                self.refuse_datagram_of(sender);
            }
        } else if node.index() < self.machine().machines() {
            self.host.send(node, &envelope.encode(to.port(), payload));
        }
        Ok(())
    }
}
