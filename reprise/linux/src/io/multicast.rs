//! IPv4 broadcast and multicast. Such a datagram is sent to every other machine as a message of its
//! own, so each copy meets the faults of its link. The receiver keeps it if it has joined the group.

use super::ObjectId;
use super::addresses::is_private;
use super::control_messages::Ancillary;
use super::sockets::Socket;
use super::udp::Envelope;
use crate::errno::*;
use crate::kernel::{Answer, Kernel, Running, unsupported};
use libc::{IP_MULTICAST_ALL, IP_MULTICAST_LOOP, IP_MULTICAST_TTL, IPPROTO_IP, SOCK_DGRAM};
use reprise_host::NodeId;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

/// Linux's default for `igmp_max_memberships`.
const MEMBERSHIPS_MAX: usize = 20;

/// A machine's network interfaces, with their indexes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Interface {
    Loopback = 1,
    Ethernet = 2,
}

impl Interface {
    pub fn with_address(ip: IpAddr) -> Interface {
        if is_private(ip) { Interface::Loopback } else { Interface::Ethernet }
    }
}

#[derive(Clone, Default)]
pub(super) struct Multicast {
    memberships: Vec<(IpAddr, Interface)>,
    /// Where `IP_MULTICAST_IF` says to send.
    interface: Option<Interface>,
}

/// The network carries no IPv6.
pub(super) fn refuse_ipv6_group(ip: IpAddr) -> Answer {
    if ip.is_ipv6() && ip.is_multicast() { unsupported("an IPv6 multicast address") } else { Ok(0) }
}

impl Socket {
    /// One of the options of multicast, which are all 1 at first.
    fn multicast_option(&self, name: i32) -> i32 {
        self.options.get(&(IPPROTO_IP, name)).copied().unwrap_or(1)
    }
}

impl Kernel {
    fn is_broadcast(&self, ip: IpAddr) -> bool {
        ip == self.cluster.subnet().broadcast()
            || matches!(ip, IpAddr::V4(ip) if matches!(ip.octets(), [255 | 127, 255, 255, 255]))
    }

    /// Whether an address stands for many machines.
    pub(super) fn is_group(&self, ip: IpAddr) -> bool {
        ip.is_multicast() || self.is_broadcast(ip)
    }

    /// The interface that a program names by its index, or else by its address, if it names one.
    pub(super) fn interface_named(
        &self,
        index: i32,
        address: [u8; 4],
    ) -> Result<Option<Interface>> {
        match (index, IpAddr::from(address)) {
            (1, _) => Ok(Some(Interface::Loopback)),
            (2, _) => Ok(Some(Interface::Ethernet)),
            (0, ip) if ip.is_unspecified() => Ok(None),
            (0, ip) if self.machine_at(ip) == Some(self.node) => {
                Ok(Some(Interface::with_address(ip)))
            }
            _ => Err(ENODEV),
        }
    }

    pub(super) fn address_on(&self, interface: Interface) -> Ipv4Addr {
        if interface == Interface::Loopback { Ipv4Addr::LOCALHOST } else { self.own_address() }
    }

    /// Reads an `ip_mreq` or an `ip_mreqn`: a group, and an interface's address and index.
    fn read_request(&self, pointer: u64, length: u32) -> Result<([u8; 4], [u8; 4], i32)> {
        let [group, address] = self.memory().read(pointer)?;
        Ok((group, address, if length < 12 { 0 } else { self.memory().read(pointer + 8)? }))
    }

    /// The options that join or leave a group.
    pub(super) fn change_membership(
        &mut self,
        id: ObjectId,
        name: i32,
        value: u64,
        length: u32,
    ) -> Result<()> {
        const GROUP_REQ_BYTES: u32 = 136;
        let (group, address, index) = match (name, length) {
            _ if self.socket_at(id).style != SOCK_DGRAM => return Err(Errno(libc::EPROTO)),
            (libc::IP_ADD_MEMBERSHIP | libc::IP_DROP_MEMBERSHIP, 8..) => {
                self.read_request(value, length)?
            }
            (_, GROUP_REQ_BYTES..) => {
                let [index, _, _, group]: [[u8; 4]; 4] = self.memory().read(value)?;
                (group, [0; 4], i32::from_le_bytes(index))
            }
            _ => return Err(EINVAL),
        };
        let (group, interface) = (IpAddr::from(group), self.interface_named(index, address));
        let joined = &mut self.socket_at(id).multicast.memberships;
        let membership = interface.map(|it| (group, it.unwrap_or(Interface::Ethernet)));
        let place = joined.iter().position(|&it| Ok(it) == membership);
        match name {
            libc::IP_DROP_MEMBERSHIP | libc::MCAST_LEAVE_GROUP => {
                joined.remove(place.ok_or(EADDRNOTAVAIL)?);
            }
            _ if !group.is_multicast() => return Err(EINVAL),
            _ if place.is_some() => return Err(EADDRINUSE),
            _ if joined.len() >= MEMBERSHIPS_MAX => return Err(Errno(libc::ENOBUFS)),
            _ => joined.push(membership?),
        }
        Ok(())
    }

    pub(super) fn set_multicast_interface(
        &mut self,
        id: ObjectId,
        value: u64,
        length: u32,
    ) -> Result<()> {
        let (_, address, index) = match length {
            _ if self.socket_at(id).style != SOCK_DGRAM => return Err(EINVAL),
            ..4 => return Err(EINVAL),
            4..8 => ([0; 4], self.memory().read(value)?, 0),
            _ => self.read_request(value, length)?,
        };
        let interface = self.interface_named(index, address).or(Err(EADDRNOTAVAIL))?;
        let socket = self.socket_at(id);
        socket.multicast.interface = interface;
        socket.options.insert((IPPROTO_IP, libc::IP_MULTICAST_IF), i32::from_le_bytes(address));
        Ok(())
    }

    /// The interface by which a socket reaches a group, if it may.
    pub(super) fn route_to_group(&mut self, id: ObjectId, group: IpAddr) -> Result<Interface> {
        let is_broadcast = self.is_broadcast(group);
        let socket = self.socket_at(id);
        if is_broadcast && socket.option(libc::SOL_SOCKET, libc::SO_BROADCAST) == 0 {
            return Err(EACCES);
        }
        let chosen = socket.multicast.interface.filter(|_| group.is_multicast());
        let bound =
            socket.local_ip().filter(|_| group.is_multicast() || group == Ipv4Addr::BROADCAST);
        Ok(chosen.unwrap_or(Interface::with_address(bound.map_or(group, |it| it.ip()))))
    }

    /// Gives a copy to each socket that listens. One socket's membership serves the whole machine.
    pub(super) fn deliver_to_group(&mut self, envelope: Envelope, port: u16, payload: &[u8]) {
        let Some(membership @ (group, _)) = envelope.group else { return };
        let has_joined = |socket: &Socket| socket.multicast.memberships.contains(&membership);
        let is_member = self.bound_sockets().any(|(_, it)| has_joined(it));
        let is_for =
            |it: SocketAddr| it.port() == port && (it.ip() == group || it.ip().is_unspecified());
        let receivers = self.bound_sockets().filter(|(_, socket)| {
            let hears_all = is_member && socket.multicast_option(IP_MULTICAST_ALL) != 0;
            self.takes_datagrams_from(socket, envelope.from)
                && socket.local_ip().is_some_and(is_for)
                && !socket.is_ipv6_only()
                && (self.is_broadcast(group) || has_joined(socket) || hears_all)
        });
        for id in Vec::from_iter(receivers.map(|(id, _)| id)) {
            self.queue_datagram(id, envelope, payload);
        }
    }
}

impl Running<'_> {
    pub(super) fn send_to_group(
        &mut self,
        id: ObjectId,
        to: SocketAddr,
        ancillary: &Ancillary,
        payload: &[u8],
    ) -> Result<()> {
        let interface = ancillary.interface.unwrap_or(self.route_to_group(id, to.ip())?);
        let mut from = self.bind_anywhere(id)?;
        if from.ip().is_unspecified() || self.is_group(from.ip()) {
            from.set_ip(self.address_on(interface).into());
        }
        let socket = self.socket_at(id);
        let (ttl, loops) = match to.ip().is_multicast() {
            true => (
                socket.multicast_option(IP_MULTICAST_TTL) as u8,
                socket.multicast_option(IP_MULTICAST_LOOP) != 0,
            ),
            false => (socket.time_to_live(), true),
        };
        let ttl = ancillary.ttl.unwrap_or(ttl);
        let envelope = Envelope { from, to: None, group: Some((to.ip(), interface)), ttl };
        if loops || interface == Interface::Loopback {
            self.deliver_to_group(envelope, to.port(), payload);
        }
        if interface == Interface::Ethernet && ttl > 0 {
            let (message, own) = (envelope.encode(to.port(), payload), self.node);
            for node in (0..self.machine().machines() as u8).map(NodeId).filter(|&it| it != own) {
                self.host.send(node, &message);
            }
        }
        Ok(())
    }
}
