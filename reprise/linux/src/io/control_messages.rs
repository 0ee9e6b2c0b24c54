//! The control messages that `sendmsg` takes and `recvmsg` gives.

use super::addresses::is_private;
use super::sockets::Socket;
use super::{Kind, ObjectId};
use crate::errno::EINVAL;
use crate::kernel::{Answer, Running, Stop, fail, unsupported};
use libc::*;
use std::net::IpAddr;

/// The socket options that ask for a control message, in the order in which Linux adds those.
pub(super) const OPTIONS: [(i32, i32); 7] = [
    (SOL_SOCKET, SO_TIMESTAMP),
    (SOL_SOCKET, SO_TIMESTAMPNS),
    (SOL_SOCKET, SO_PASSCRED),
    (IPPROTO_IPV6, IPV6_RECVPKTINFO),
    (IPPROTO_IPV6, IPV6_RECVTCLASS),
    (IPPROTO_IP, IP_PKTINFO),
    (IPPROTO_IP, IP_RECVTOS),
];
const HEADER_BYTES: usize = 16;

/// The kind and the data of what an option adds to a datagram that came to an address. Its type of
/// service is always zero, to which a network may reset any.
fn message_for(option: (i32, i32), to: IpAddr) -> Option<(i32, Vec<u8>)> {
    let interface = if is_private(to) { 1u32 } else { 2 }.to_le_bytes();
    Some(match (option, to) {
        ((IPPROTO_IP, IP_PKTINFO), IpAddr::V4(to)) => {
            (IP_PKTINFO, [interface, to.octets(), to.octets()].concat())
        }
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
    /// Those that are let through choose a route, and the network has only one.
    pub(super) fn check_control_messages(&mut self, start: u64, bytes: u64) -> Answer {
        let mut offset = 0;
        while bytes.saturating_sub(offset) >= HEADER_BYTES as u64 {
            let [length, kind]: [u64; 2] = self.memory().read(start.wrapping_add(offset))?;
            match (kind as i32, (kind >> 32) as i32) {
                _ if length < HEADER_BYTES as u64 || length > (bytes - offset).min(1 << 20) => {
                    return fail(EINVAL);
                }
                (SOL_SOCKET, SCM_RIGHTS) => return unsupported("SCM_RIGHTS"),
                (IPPROTO_IP, IP_TOS | IP_TTL | IP_PKTINFO)
                | (IPPROTO_IPV6, IPV6_TCLASS | IPV6_HOPLIMIT | IPV6_PKTINFO) => {}
                (level, kind) => {
                    return unsupported(format_args!("control message {kind} of level {level}"));
                }
            }
            offset += length.next_multiple_of(8);
        }
        Ok(0)
    }

    /// What comes with a socket's next message, cut to `room` bytes, and whether it was cut.
    pub(super) fn control_messages(
        &mut self,
        id: ObjectId,
        room: usize,
    ) -> Result<(Vec<u8>, bool), Stop> {
        let sender = match self.io.kind(id) {
            Kind::Udp(inbox) => inbox.next_sender(),
            _ => None,
        };
        let to = sender.map(|it| self.source_for(it.ip()));
        let socket = self.socket_at(id);
        let bound = socket.local_ip().map(|it| it.ip()).filter(|it| !it.is_unspecified());
        let (mut bytes, mut is_cut) = (Vec::new(), false);
        for (level, name) in asked_for(socket) {
            if level == SOL_SOCKET && room > 0 {
                return unsupported("a timestamp or credentials");
            }
            let message = to.and_then(|to| message_for((level, name), bound.unwrap_or(to)));
            let Some((kind, data)) = message else { continue };
            let length = (HEADER_BYTES + data.len()).min(room - bytes.len());
            is_cut |= length < HEADER_BYTES + data.len();
            if length >= HEADER_BYTES {
                bytes.extend(length.to_le_bytes());
                bytes.extend([level, kind].map(i32::to_le_bytes).as_flattened());
                bytes.extend(&data[..length - HEADER_BYTES]);
                bytes.resize(bytes.len().next_multiple_of(8).min(room), 0);
            }
        }
        Ok((bytes, is_cut))
    }
}
