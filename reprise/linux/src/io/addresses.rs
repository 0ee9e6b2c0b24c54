//! Socket addresses. A machine has one IPv4 address and loopback. IPv6 sockets reach the same
//! through `::1` and IPv4-mapped addresses.

use super::ObjectId;
use crate::errno::{EAFNOSUPPORT, EINVAL, ENETUNREACH, Result};
use crate::kernel::Kernel;
use libc::{AF_INET, AF_INET6, AF_NETLINK, AF_UNIX};
use reprise_host::{NodeId, address_of, node_at};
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

/// A machine has an address in 10.0.0.0/24, and one in 127.0.10.0/24 for programs that trust only
/// loopback. This is its address in the same network as `other`.
pub(super) fn on_network_of(other: Ipv4Addr, node: NodeId) -> Ipv4Addr {
    let [a, b, c, _] = other.octets();
    Ipv4Addr::new(a, b, c, address_of(node).octets()[3])
}

/// Whether a socket with this address can be reached only from its own machine.
pub(super) fn is_private(ip: IpAddr) -> bool {
    ip.is_loopback() && !matches!(ip, IpAddr::V4(ip) if node_at(ip).is_some())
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
            IpAddr::V4(ip) if node_at(ip).is_some() => node_at(ip),
            _ => (ip.is_loopback() || ip.is_unspecified()).then_some(self.node),
        }
    }

    /// The addresses at which other machines reach this one. The network does not tell them apart.
    pub(super) fn public_addresses(&self, port: u16) -> [SocketAddr; 2] {
        [address_of(self.node), on_network_of(Ipv4Addr::new(127, 0, 10, 0), self.node)]
            .map(|ip| (ip, port).into())
    }

    pub(super) fn route(&mut self, id: ObjectId, mut to: SocketAddr) -> Result<Route> {
        let socket = self.socket_at(id);
        let own = socket.local_ip().map(|it| it.ip());
        let own = own.filter(|&it| !it.is_unspecified() && !super::multicast::is_group(it));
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
            IpAddr::V4(ip) if ip.is_loopback() && node_at(ip).is_some() => {
                on_network_of(ip, self.node).into()
            }
            ip if ip.is_loopback() || ip.is_unspecified() => Ipv4Addr::LOCALHOST.into(),
            _ => address_of(self.node).into(),
        }
    }
}
