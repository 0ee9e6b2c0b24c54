//! The control messages that `sendmsg` takes and `recvmsg` gives.

use super::multicast::Interface;
use super::sockets::Socket;
use super::udp::Envelope;
use super::{Kind, ObjectId};
use crate::errno::EINVAL;
use crate::kernel::{Running, Stop, fail, unsupported};
use libc::*;
use std::net::IpAddr;

/// The socket options that ask for a control message, in the order in which Linux adds those.
pub(super) const OPTIONS: [(i32, i32); 8] = [
    (SOL_SOCKET, SO_TIMESTAMP),
    (SOL_SOCKET, SO_TIMESTAMPNS),
    (SOL_SOCKET, SO_PASSCRED),
    (IPPROTO_IPV6, IPV6_RECVPKTINFO),
    (IPPROTO_IPV6, IPV6_RECVTCLASS),
    (IPPROTO_IP, IP_PKTINFO),
    (IPPROTO_IP, IP_RECVTTL),
    (IPPROTO_IP, IP_RECVTOS),
];
const HEADER_BYTES: usize = 16;
const PASSED_MAX: usize = 253;

/// What the control messages of a `sendmsg` ask for.
#[derive(Clone, Default)]
pub(super) struct Ancillary {
    pub passed: Vec<ObjectId>,
    pub ttl: Option<u8>,
    pub interface: Option<Interface>,
}

/// The control messages of a `recvmsg`, cut to the room that the program has.
pub(super) struct Received {
    pub bytes: Vec<u8>,
    pub is_cut: bool,
    room: usize,
}

impl Received {
    fn push(&mut self, level: i32, kind: i32, data: &[u8]) {
        let Received { bytes, is_cut, room } = self;
        let length = (HEADER_BYTES + data.len()).min(*room - bytes.len());
        *is_cut |= length < HEADER_BYTES + data.len();
        if length >= HEADER_BYTES {
            bytes.extend(length.to_le_bytes());
            bytes.extend([level, kind].map(i32::to_le_bytes).as_flattened());
            bytes.extend(&data[..length - HEADER_BYTES]);
            bytes.resize(bytes.len().next_multiple_of(8).min(*room), 0);
        }
    }
}

/// The kind and the data of what an option adds to a datagram that came to an address. Its type of
/// service is always zero, to which a network may reset any.
fn message_for(option: (i32, i32), own: IpAddr, envelope: Envelope) -> Option<(i32, Vec<u8>)> {
    let (to, interface) = envelope.group.unwrap_or((own, Interface::with_address(own)));
    let interface = (interface as u32).to_le_bytes();
    Some(match (option, to) {
        ((IPPROTO_IP, IP_PKTINFO), IpAddr::V4(to)) => {
            let IpAddr::V4(own) = own else { return None };
            (IP_PKTINFO, [interface, own.octets(), to.octets()].concat())
        }
        ((IPPROTO_IP, IP_RECVTTL), IpAddr::V4(_)) => (IP_TTL, vec![envelope.ttl, 0, 0, 0]),
        ((IPPROTO_IP, IP_RECVTOS), IpAddr::V4(_)) => (IP_TOS, vec![0]),
        ((IPPROTO_IPV6, IPV6_RECVPKTINFO), _) => {
            let to = match to {
                IpAddr::V4(to) => to.to_ipv6_mapped(),
                IpAddr::V6(to) => to,
            };
            (IPV6_PKTINFO, [&to.octets()[..], &interface].concat())
        }
        ((IPPROTO_IPV6, IPV6_RECVTCLASS), IpAddr::V6(_)) => (IPV6_TCLASS, vec![0; 4]),
        _ => return None,
    })
}

fn asked_for(socket: &Socket) -> impl Iterator<Item = (i32, i32)> {
    OPTIONS.into_iter().filter(|&(level, name)| socket.option(level, name) != 0)
}

impl Running<'_> {
    /// Those that are let through with no effect choose a route, and the network has only one.
    pub(super) fn read_control_messages(
        &mut self,
        id: ObjectId,
        start: u64,
        bytes: u64,
    ) -> Result<Ancillary, Stop> {
        // Objects go with a call's first bytes, and other families ignore them.
        let passes = self.socket_at(id).family == AF_UNIX && self.call().progress == 0;
        let is_datagram = matches!(self.io.kind(id), Kind::Udp(_));
        let (mut ancillary, mut offset) = (Ancillary::default(), 0);
        while bytes.saturating_sub(offset) >= HEADER_BYTES as u64 {
            let [length, kind]: [u64; 2] = self.memory().read(start.wrapping_add(offset))?;
            let data = start + offset + HEADER_BYTES as u64;
            match (kind as i32, (kind >> 32) as i32) {
                _ if length < HEADER_BYTES as u64 || length > (bytes - offset).min(1 << 20) => {
                    return fail(EINVAL);
                }
                (SOL_SOCKET, SCM_RIGHTS) if passes && matches!(self.io.kind(id), Kind::Tcp(_)) => {
                    return unsupported("descriptors for another machine");
                }
                (SOL_SOCKET, SCM_RIGHTS) => {
                    let count = if passes { (length - HEADER_BYTES as u64) / 4 } else { 0 };
                    if ancillary.passed.len() + count as usize > PASSED_MAX {
                        return fail(EINVAL);
                    }
                    for index in 0..count {
                        ancillary
                            .passed
                            .push(self.object_of(self.memory().read(data + 4 * index)?)?);
                    }
                }
                (IPPROTO_IP, IP_TTL) if is_datagram => {
                    let ttl = u8::try_from(self.memory().read::<i32>(data)?).ok();
                    ancillary.ttl = Some(ttl.filter(|&it| it > 0).ok_or(EINVAL)?);
                }
                (IPPROTO_IP, IP_PKTINFO) if is_datagram => {
                    let [index, source] = self.memory().read(data)?;
                    ancillary.interface =
                        self.interface_named(i32::from_le_bytes(index), source)?;
                }
                (IPPROTO_IP, IP_TOS | IP_TTL | IP_PKTINFO)
                | (IPPROTO_IPV6, IPV6_TCLASS | IPV6_HOPLIMIT | IPV6_PKTINFO) => {}
                (level, kind) => {
                    return unsupported(format_args!("control message {kind} of level {level}"));
                }
            }
            offset += length.next_multiple_of(8);
        }
        Ok(ancillary)
    }

    /// What the options of a socket add to its next message.
    pub(super) fn control_messages(&mut self, id: ObjectId, room: usize) -> Result<Received, Stop> {
        let envelope = match self.io.kind(id) {
            Kind::Udp(inbox) => inbox.next_envelope(),
            _ => None,
        };
        let bound =
            self.socket_at(id).local_ip().map(|it| it.ip()).filter(|it| !it.is_unspecified());
        let own = envelope.map(|it| match it.group {
            Some((_, interface)) => self.address_on(interface).into(),
            None => it.to.or(bound).unwrap_or(self.source_for(it.from.ip())),
        });
        let mut received = Received { bytes: Vec::new(), is_cut: false, room };
        for option @ (level, _) in asked_for(self.socket_at(id)) {
            if level == SOL_SOCKET && room > 0 {
                return unsupported("a timestamp or credentials");
            }
            if let Some((kind, data)) =
                own.zip(envelope).and_then(|it| message_for(option, it.0, it.1))
            {
                received.push(level, kind, &data);
            }
        }
        Ok(received)
    }

    /// Adds descriptors for the objects that came with what was just read.
    pub(super) fn add_arrivals(&mut self, received: &mut Received, flags: i32) -> Result<(), Stop> {
        let most = (received.room - received.bytes.len()).saturating_sub(HEADER_BYTES) / 4;
        let (numbers, is_cut) = self.accept_arrivals(most, flags & MSG_CMSG_CLOEXEC != 0)?;
        received.is_cut |= is_cut;
        if !numbers.is_empty() {
            received.push(SOL_SOCKET, SCM_RIGHTS, bytemuck::cast_slice(&numbers));
        }
        Ok(())
    }
}
