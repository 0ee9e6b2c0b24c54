//! UDP sockets. A datagram between machines is one of the simulator's messages, with the two port
//! numbers in front, so every fault that affects messages affects it.

use super::addresses::{Address, is_private, require_unicast};
use super::{Kind, ObjectId};
use crate::errno::*;
use crate::kernel::{Answer, Kernel, Running};
use reprise_host::{NodeId, address_of};
use std::collections::VecDeque;
use std::net::SocketAddr;

const DATAGRAM_BYTES_MAX: usize = 65_507;
/// A socket drops what arrives while it holds this many datagrams.
const QUEUED_MAX: usize = 4_096;

#[derive(Default)]
pub(super) struct Inbox {
    datagrams: VecDeque<(SocketAddr, Vec<u8>)>,
    /// A buffer to use again.
    spare: Vec<u8>,
    pub error: Option<Errno>,
    /// Whether it has been shut down for reading.
    pub is_shut: bool,
    pub is_output_shut: bool,
}

impl Inbox {
    pub fn next_sender(&self) -> Option<SocketAddr> {
        self.datagrams.front().map(|(from, _)| *from)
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

    pub(super) fn connect_udp(&mut self, id: ObjectId, to: SocketAddr) -> Answer {
        require_unicast(to.ip())?;
        self.machine_at(to.ip()).ok_or(ENETUNREACH)?;
        let local = self.bind_anywhere(id)?;
        if local.ip().is_unspecified() {
            self.socket_at(id).local =
                Some(Address::Ip((self.source_for(to.ip()), local.port()).into()));
        }
        self.socket_at(id).peer = Some(Address::Ip(to));
        Ok(0)
    }

    pub fn receive_datagram(&mut self, from: NodeId, message: &[u8]) {
        if let Some((&[a, b, c, d], payload)) = message.split_first_chunk() {
            let from = (address_of(from), u16::from_be_bytes([a, b])).into();
            self.deliver_datagram(from, u16::from_be_bytes([c, d]), payload, false);
        }
    }

    /// Says whether any socket has the port.
    fn deliver_datagram(
        &mut self,
        from: SocketAddr,
        port: u16,
        payload: &[u8],
        is_local: bool,
    ) -> bool {
        let receiver = self.bound_sockets().find(|(_, socket)| {
            socket.style == libc::SOCK_DGRAM
                && socket
                    .local_ip()
                    .is_some_and(|it| it.port() == port && (is_local || !is_private(it.ip())))
                && socket.peer.as_ref().is_none_or(|peer| peer.ip() == Some(from))
        });
        let Some((id, _)) = receiver else { return false };
        self.queue_datagram(id, from, payload);
        true
    }

    pub(super) fn queue_datagram(&mut self, id: ObjectId, from: SocketAddr, payload: &[u8]) {
        let inbox = self.inbox(id);
        if inbox.datagrams.len() < QUEUED_MAX {
            let mut bytes = std::mem::take(&mut inbox.spare);
            payload.clone_into(&mut bytes);
            inbox.datagrams.push_back((from, bytes));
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
    pub(super) fn send_datagram(
        &mut self,
        id: ObjectId,
        to: Option<&Address>,
        payload: &[u8],
    ) -> Result<()> {
        if self.socket_at(id).family == libc::AF_NETLINK {
            return self.answer_netlink(id, payload);
        }
        let peer = self.socket_at(id).peer.as_ref().and_then(Address::ip);
        let to = to.and_then(Address::ip).or(peer).ok_or(EDESTADDRREQ)?;
        let (node, port) =
            (self.machine_at(to.ip()).ok_or(ENETUNREACH)?, self.bind_anywhere(id)?.port());
        self.inbox(id).error.take().map_or(Ok(()), Err)?;
        if self.inbox(id).is_output_shut {
            return Err(EPIPE);
        }
        if payload.len() > DATAGRAM_BYTES_MAX {
            return Err(EMSGSIZE);
        }
        if node == self.node {
            let from = (self.source_for(to.ip()), port).into();
            // A resolver with no name server relies on this refusal to fail at once.
            if !self.deliver_datagram(from, to.port(), payload, true) && peer.is_some() {
                self.inbox(id).error = Some(ECONNREFUSED);
                self.notify(id);
            }
        } else if node.index() < self.machine().machines() {
            self.host
                .send(node, &[&port.to_be_bytes(), &to.port().to_be_bytes(), payload].concat());
        }
        Ok(())
    }
}
