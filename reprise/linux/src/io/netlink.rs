//! Just enough of netlink for a program to list the machine's network interfaces and addresses, as
//! `getifaddrs`, `getaddrinfo` and Go's `net.Interfaces` do.

use super::ObjectId;
use super::udp::Envelope;
use crate::errno::{EINVAL, Result};
use crate::kernel::Kernel;
use libc::{IFF_BROADCAST, IFF_LOOPBACK, IFF_MULTICAST, IFF_RUNNING, IFF_UP};
use std::net::Ipv4Addr;

/// A length, two more bytes, and a body that is padded to a multiple of four.
fn attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let mut bytes = [&(4 + value.len() as u16).to_le_bytes(), &kind.to_le_bytes(), value].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

impl Kernel {
    /// Queues the answer to a request for a list. Lists other than those two are empty.
    pub(super) fn answer_netlink(&mut self, id: ObjectId, request: &[u8]) -> Result<()> {
        let header: &[u8; 16] = request.first_chunk().ok_or(EINVAL)?;
        let (kind, sequence) = (u16::from_le_bytes([header[4], header[5]]), &header[8..12]);
        let message = |kind: u16, body: &[u8]| {
            let (length, flags) = (16 + body.len() as u32, libc::NLM_F_MULTI as u16);
            [
                &length.to_le_bytes()[..],
                &kind.to_le_bytes(),
                &flags.to_le_bytes(),
                sequence,
                &PORT.to_le_bytes(),
                body,
            ]
            .concat()
        };
        let prefix = self.cluster.subnet().prefix();
        let interfaces = [
            (1u32, "lo\0", IFF_LOOPBACK, Ipv4Addr::LOCALHOST, 8),
            (2, "eth0\0", IFF_BROADCAST | IFF_MULTICAST, self.own_address(), prefix),
        ];
        let mut answer = Vec::new();
        for (index, name, flags, address, prefix) in interfaces {
            let (index, flags) =
                (index.to_le_bytes(), (flags | IFF_UP | IFF_RUNNING).to_le_bytes());
            if kind == libc::RTM_GETLINK {
                let (name, mtu) = (
                    attribute(libc::IFLA_IFNAME, name.as_bytes()),
                    attribute(libc::IFLA_MTU, &1500u32.to_le_bytes()),
                );
                answer.extend(message(
                    libc::RTM_NEWLINK,
                    &[&[0, 0, 1, 0][..], &index, &flags, &[0; 4], &name, &mtu].concat(),
                ));
            } else if kind == libc::RTM_GETADDR {
                let [peer, local] =
                    [libc::IFA_ADDRESS, libc::IFA_LOCAL].map(|it| attribute(it, &address.octets()));
                let start = [libc::AF_INET as u8, prefix, 0, 0];
                answer.extend(message(
                    libc::RTM_NEWADDR,
                    &[&start[..], &index, &peer, &local].concat(),
                ));
            }
        }
        answer.extend(message(libc::NLMSG_DONE as u16, &[0; 4]));
        self.queue_datagram(id, Envelope::plain((Ipv4Addr::UNSPECIFIED, 0).into()), &answer);
        Ok(())
    }
}

/// Every netlink socket is said to have this port, and the kernel's is zero.
pub(super) const PORT: u32 = 1;
