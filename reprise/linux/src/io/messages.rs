//! `sendto`, `recvfrom`, `sendmsg`, `recvmsg` and their forms for many messages.

use super::addresses::Address;
use super::sockets::Socket;
use super::{Buffers, Kind, Transfer};
use crate::errno::*;
use crate::kernel::{Answer, Running, Stop, fail, unsupported};
use libc::{AF_NETLINK, AF_UNIX, O_NONBLOCK, SOCK_DGRAM, SOCK_STREAM};

impl Running<'_> {
    pub fn send_to(
        &mut self,
        descriptor: i32,
        buffers: Buffers,
        flags: i32,
        pointer: u64,
        length: u64,
    ) -> Answer {
        let transfer = self.prepare_sending(descriptor, flags, pointer, length)?;
        self.write(descriptor, buffers, transfer)
    }

    fn prepare_sending(
        &mut self,
        descriptor: i32,
        flags: i32,
        pointer: u64,
        length: u64,
    ) -> std::result::Result<Transfer, Stop> {
        let id = self.socket_of(descriptor)?;
        if flags & libc::MSG_FASTOPEN != 0 {
            return Err(Stop::Refused(EOPNOTSUPP));
        }
        if flags & libc::MSG_MORE != 0 && matches!(self.io.kind(id), Kind::Udp(_)) {
            return unsupported("MSG_MORE on a datagram");
        }
        let to = (pointer != 0 && length as u32 != 0)
            .then(|| self.read_address(pointer, length))
            .transpose()?;
        // Programs send to the system's logger this way, and carry on when it is not there.
        if let (Some(Address::Unix(name)), SOCK_DGRAM) = (&to, self.socket_at(id).style) {
            self.connect_unix(id, name)?;
        }
        Ok(Transfer { flags, to, ..Transfer::default() })
    }

    /// Stops at the flags of `recv` that are not emulated.
    pub fn check_receiving(&mut self, descriptor: i32, flags: i32) -> Answer {
        let (id, has) = (self.socket_of(descriptor)?, |wanted: i32| flags & wanted == wanted);
        let Socket { family, style, .. } = *self.socket_at(id);
        match style {
            _ if has(libc::MSG_ERRQUEUE) && family != AF_UNIX => fail(EAGAIN),
            SOCK_STREAM if has(libc::MSG_TRUNC) && family != AF_UNIX => {
                unsupported("MSG_TRUNC on TCP")
            }
            SOCK_STREAM if has(libc::MSG_PEEK | libc::MSG_WAITALL) => {
                unsupported("MSG_PEEK and MSG_WAITALL")
            }
            _ => Ok(0),
        }
    }

    pub fn receive_from(
        &mut self,
        descriptor: i32,
        buffers: Buffers,
        flags: i32,
        pointer: u64,
        length: u64,
    ) -> Answer {
        let id = self.socket_of(descriptor)?;
        let datagram = match self.io.kind(id) {
            Kind::Udp(inbox) => inbox.next_sender().map(|from| (from, inbox.next_length())),
            _ => None,
        };
        let message = match self.io.kind(id) {
            Kind::Channel(channel) => channel.next_message(),
            _ => None,
        };
        let count = self.read(descriptor, buffers, Transfer { flags, ..Transfer::default() })?;
        let Some((from, whole)) = datagram else {
            self.write_sized(pointer, length, &[])?;
            return Ok(message
                .filter(|_| flags & libc::MSG_TRUNC != 0)
                .map_or(count, |place| place as u64));
        };
        let family = self.socket_at(id).family;
        let from = if family == AF_NETLINK { Address::Netlink(0) } else { Address::Ip(from) };
        self.write_address(pointer, length, &from, family)?;
        Ok(if flags & libc::MSG_TRUNC != 0 { whole as u64 } else { count })
    }

    pub fn sendmsg(&mut self, descriptor: i32, header: u64, flags: i32) -> Answer {
        let [name, name_length, array, count, control, control_length]: [u64; 6] =
            self.memory().read(header)?;
        let id = self.socket_of(descriptor)?;
        let ancillary = self.read_control_messages(id, control, control_length)?;
        let transfer = self.prepare_sending(descriptor, flags, name, name_length)?;
        self.write(descriptor, Buffers::Many(array, count), Transfer { ancillary, ..transfer })
    }

    pub fn recvmsg(&mut self, descriptor: i32, header: u64, flags: i32) -> Answer {
        self.check_receiving(descriptor, flags)?;
        let [name, _, array, count, control, room]: [u64; 6] = self.memory().read(header)?;
        let (id, room) = (self.socket_of(descriptor)?, if control == 0 { 0 } else { room });
        let mut received = self.control_messages(id, room as usize)?;
        let (buffers, capacity) =
            (Buffers::Many(array, count), self.capacity(Buffers::Many(array, count))? as u64);
        let whole =
            self.receive_from(descriptor, buffers, flags | libc::MSG_TRUNC, name, header + 8)?;
        self.add_arrivals(&mut received, flags)?;
        let (messages, is_cut) = (received.bytes, received.is_cut);
        if !messages.is_empty() {
            self.memory().write_bytes(control, &messages)?;
        }
        let cuts = if whole > capacity { libc::MSG_TRUNC } else { 0 }
            | if is_cut { libc::MSG_CTRUNC } else { 0 };
        // The length of the control data, and the flags.
        self.memory().write(
            header + 40,
            [messages.len() as i32, 0, cuts | flags & libc::MSG_CMSG_CLOEXEC],
        )?;
        Ok(if flags & libc::MSG_TRUNC != 0 { whole } else { whole.min(capacity) })
    }

    pub fn recvmmsg(&mut self, descriptor: i32, array: u64, count: u32, flags: i32) -> Answer {
        let waits = self.io.objects[self.socket_of(descriptor)?].flags & O_NONBLOCK == 0;
        let wants_all = waits && flags & (libc::MSG_WAITFORONE | libc::MSG_DONTWAIT) == 0;
        let received = self.many_messages(array, count, |running, header, more| {
            running.recvmsg(descriptor, header, flags | more)
        })?;
        if wants_all && received < count.into() {
            unsupported("a wait for several messages")
        } else {
            Ok(received)
        }
    }

    /// `sendmmsg` and `recvmmsg`. Only the first message may wait.
    pub fn many_messages(
        &mut self,
        array: u64,
        count: u32,
        one: impl Fn(&mut Self, u64, i32) -> Answer,
    ) -> Answer {
        for index in 0..u64::from(count) {
            let header = array + 64 * index;
            self.call().progress = 0;
            match one(self, header, if index == 0 { 0 } else { libc::MSG_DONTWAIT }) {
                Ok(length) => self.memory().write(header + 56, length as u32)?,
                Err(_) if index > 0 => return Ok(index),
                Err(stop) => return Err(stop),
            }
        }
        Ok(count.into())
    }
}
