//! Socket addresses. A machine has one IPv4 address and loopback. IPv6 sockets reach the same
//! through `::1` and IPv4-mapped addresses.

use super::ObjectId;
use crate::errno::{EAFNOSUPPORT, EINVAL, ENETUNREACH, Result};
use crate::kernel::Kernel;
use libc::{AF_INET, AF_INET6, AF_NETLINK, AF_UNIX};
use reprise_host::{MACHINES_MAX, NodeId, Party};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

const BYTES_MAX: usize = 128;

#[derive(Clone, PartialEq)]
pub(super) enum Address {
    /// Never an IPv4-mapped address: those are kept as IPv4.
    Ip(SocketAddr),
    /// A path, or an abstract name that starts with a zero byte, or nothing for an unnamed socket.
    Unix(String),
    Netlink(u32),
}

impl Address {
    pub fn unspecified(family: i32) -> Address {
        match family {
            AF_INET => Address::Ip((Ipv4Addr::UNSPECIFIED, 0).into()),
            AF_INET6 => Address::Ip((Ipv6Addr::UNSPECIFIED, 0).into()),
            AF_NETLINK => Address::Netlink(super::netlink::PORT),
            _ => Address::Unix(String::new()),
        }
    }

    pub fn ip(&self) -> Option<SocketAddr> {
        match self {
            Address::Ip(address) => Some(*address),
            Address::Unix(_) | Address::Netlink(_) => None,
        }
    }

    /// Writes a `sockaddr` for a socket of this family, and returns its length.
    fn encode(&self, family: i32, bytes: &mut [u8; BYTES_MAX]) -> usize {
        let mut put = |at: usize, field: &[u8]| bytes[at..][..field.len()].copy_from_slice(field);
        put(0, &(family as u16).to_le_bytes());
        let address = match self {
            Address::Ip(address) => address,
            Address::Netlink(port) => {
                put(4, &port.to_le_bytes());
                return 12;
            }
            Address::Unix(name) => {
                let length = name.len().min(BYTES_MAX - 3);
                put(2, &name.as_bytes()[..length]);
                return 2 + length + usize::from(name.starts_with(|it| it != '\0'));
            }
        };
        put(2, &address.port().to_be_bytes());
        match (address.ip(), family) {
            (IpAddr::V4(ip), AF_INET) => put(4, &ip.octets()),
            (IpAddr::V6(_), AF_INET) => put(4, &Ipv4Addr::LOCALHOST.octets()),
            (IpAddr::V4(ip), _) => put(8, &ip.to_ipv6_mapped().octets()),
            (IpAddr::V6(ip), _) => put(8, &ip.octets()),
        }
        if family == AF_INET { 16 } else { 28 }
    }
}

/// The way from a socket to an address.
pub(super) struct Route {
    pub source: IpAddr,
    /// Never an unspecified address.
    pub to: SocketAddr,
    pub node: NodeId,
}

/// Each machine also has an address in 127.0.10.0/24, for programs that trust only loopback.
pub(super) fn loopback_address(node: NodeId) -> Ipv4Addr {
    Ipv4Addr::new(127, 0, 10, node.0 + 1)
}

/// The machine that would have such an address.
fn machine_on_loopback(address: Ipv4Addr) -> Option<NodeId> {
    let [127, 0, 10, number @ 1..=MACHINES_MAX] = address.octets() else { return None };
    Some(NodeId(number - 1))
}

/// Whether a socket with this address can be reached only from its own machine.
pub(super) fn is_private(ip: IpAddr) -> bool {
    ip.is_loopback() && !matches!(ip, IpAddr::V4(ip) if machine_on_loopback(ip).is_some())
}

impl Kernel {
    pub(super) fn read_address(&self, pointer: u64, length: u64) -> Result<Address> {
        let bytes = &mut [0; BYTES_MAX][..BYTES_MAX.min(length as u32 as usize)];
        self.memory().read_bytes(pointer, bytes)?;
        let (family, rest) = bytes.split_first_chunk().ok_or(EINVAL)?;
        let with_port = |ip: IpAddr| {
            Address::Ip((ip.to_canonical(), u16::from_be_bytes([rest[0], rest[1]])).into())
        };
        let field = |at: usize| rest.get(at..).unwrap_or_default();
        match u16::from_le_bytes(*family).into() {
            AF_INET => Ok(with_port((*field(2).first_chunk::<4>().ok_or(EINVAL)?).into())),
            AF_INET6 => Ok(with_port((*field(6).first_chunk::<16>().ok_or(EINVAL)?).into())),
            AF_UNIX => {
                let end = rest.iter().position(|&byte| byte == 0).filter(|&end| end > 0);
                Ok(Address::Unix(
                    String::from_utf8_lossy(&rest[..end.unwrap_or(rest.len())]).into(),
                ))
            }
            AF_NETLINK => Ok(Address::Netlink(0)),
            _ => Err(EAFNOSUPPORT),
        }
    }

    /// Writes as much of a value as the program has room for, and then its whole length.
    pub(super) fn write_sized(
        &self,
        pointer: u64,
        length_pointer: u64,
        bytes: &[u8],
    ) -> Result<()> {
        if pointer != 0 {
            let room = self.memory().read::<u32>(length_pointer)? as usize;
            self.memory().write_bytes(pointer, &bytes[..room.min(bytes.len())])?;
            self.memory().write(length_pointer, bytes.len() as u32)?;
        }
        Ok(())
    }

    pub(super) fn write_address(
        &self,
        pointer: u64,
        length_pointer: u64,
        address: &Address,
        family: i32,
    ) -> Result<()> {
        let mut bytes = [0; BYTES_MAX];
        let length = address.encode(family, &mut bytes);
        self.write_sized(pointer, length_pointer, &bytes[..length])
    }

    /// The machine that would have an address.
    pub(super) fn machine_at(&self, ip: IpAddr) -> Option<NodeId> {
        match ip {
            IpAddr::V4(ip) if let Some(node) = machine_on_loopback(ip) => Some(node),
            _ if ip.is_loopback() || ip.is_unspecified() => Some(self.node),
            IpAddr::V4(ip) => self.cluster.machine_at(ip),
            IpAddr::V6(_) => None,
        }
    }

    pub(super) fn own_address(&self) -> Ipv4Addr {
        self.cluster.address_of(self.node)
    }

    pub(super) fn address_of(&self, party: Party) -> Ipv4Addr {
        if let Party::Node(node) = party { self.cluster.address_of(node) } else { party.address() }
    }

    /// The network does not tell a machine's two addresses apart, so this gives the first for both.
    pub(super) fn canonical(&self, address: SocketAddr) -> SocketAddr {
        match address.ip() {
            IpAddr::V4(ip) if let Some(node) = machine_on_loopback(ip) => {
                (self.cluster.address_of(node), address.port()).into()
            }
            _ => address,
        }
    }

    /// The addresses at which other machines reach this one. The network does not tell them apart.
    pub(super) fn public_addresses(&self, port: u16) -> [SocketAddr; 2] {
        [self.own_address(), loopback_address(self.node)].map(|ip| (ip, port).into())
    }

    pub(super) fn route(&mut self, id: ObjectId, mut to: SocketAddr) -> Result<Route> {
        let own = self.socket_at(id).local_ip().map(|address| address.ip());
        let own = own.filter(|&address| !address.is_unspecified() && !self.is_group(address));
        let socket = self.socket_at(id);
        if to.is_ipv4() && (socket.is_ipv6_only() || own.is_some_and(|it| it.is_ipv6())) {
            return Err(ENETUNREACH);
        } else if to.is_ipv6() && (socket.family == AF_INET || own.is_some_and(|it| it.is_ipv4())) {
            return Err(EAFNOSUPPORT);
        }
        let source = own.unwrap_or_else(|| self.source_for(to.ip()));
        if to.ip().is_unspecified() {
            to.set_ip(source);
        }
        let node = self.machine_at(to.ip()).ok_or(ENETUNREACH)?;
        if node != self.node && is_private(source) {
            Err(EINVAL)
        } else {
            Ok(Route { source, to, node })
        }
    }

    /// The address from which this machine reaches another.
    pub(super) fn source_for(&self, destination: IpAddr) -> IpAddr {
        match destination {
            IpAddr::V6(_) => Ipv6Addr::LOCALHOST.into(),
            IpAddr::V4(ip) if machine_on_loopback(ip).is_some() => {
                loopback_address(self.node).into()
            }
            ip if ip.is_loopback() || ip.is_unspecified() => Ipv4Addr::LOCALHOST.into(),
            _ => self.own_address().into(),
        }
    }
}
