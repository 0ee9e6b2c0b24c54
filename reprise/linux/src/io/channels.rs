//! Pipes, and connections between Unix sockets.

use super::{Kind, ObjectId};
use crate::errno::{
    EAGAIN, EBADF, ECONNREFUSED, ECONNRESET, ENOTCONN, EPERM, EPIPE, Errno, Result,
};
use crate::kernel::{Answer, Kernel, fail};
use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP, O_ACCMODE, O_RDONLY, O_WRONLY};
use std::collections::VecDeque;
use std::ops::Range;

const CAPACITY: usize = 65_536;
/// The most to which a process without privileges can enlarge a pipe.
const CAPACITY_MAX: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Channel {
    input: VecDeque<u8>,
    /// How much `input` can hold.
    capacity: usize,
    /// The length of each message in `input`, if the channel keeps messages apart.
    messages: Option<VecDeque<usize>>,
    /// How much has been read: in messages if it keeps those apart, and otherwise in bytes.
    consumed: usize,
    /// The objects in flight, with the part of the input that they came with, counted likewise.
    passed: VecDeque<(Range<usize>, Vec<ObjectId>)>,
    /// The other end, until that is closed.
    peer: Option<ObjectId>,
    input_ended: bool,
    output_ended: bool,
    /// `SOCK_STREAM` or the like. A pipe has none.
    style: Option<i32>,
    pub error: Option<Errno>,
    /// Whether a process has written to it as its standard error.
    pub carries_errors: bool,
}

impl Channel {
    /// Such ends have no connection, so neither is told what becomes of the other.
    fn has_datagrams(&self) -> bool {
        self.style == Some(libc::SOCK_DGRAM)
    }

    /// The length of the next message, if the channel keeps messages apart and has one.
    pub fn next_message(&self) -> Option<usize> {
        self.messages.as_ref()?.front().copied()
    }

    pub fn objects_in_flight(&self) -> impl Iterator<Item = ObjectId> {
        self.passed.iter().flat_map(|(_, objects)| objects).copied()
    }

    pub fn take_objects_in_flight(&mut self) -> impl Iterator<Item = ObjectId> {
        self.passed.drain(..).flat_map(|(_, objects)| objects)
    }

    /// Whether objects come with the very next input.
    pub fn has_objects_next(&self) -> bool {
        self.passed.front().is_some_and(|(part, _)| part.start == self.consumed)
    }

    fn has_input(&self) -> bool {
        !self.input.is_empty() || self.next_message().is_some()
    }

    fn has_room(&self) -> bool {
        self.input.len() + libc::PIPE_BUF <= self.capacity
    }
}

impl Kernel {
    fn channel(&mut self, id: ObjectId) -> &mut Channel {
        match self.io.kind(id) {
            Kind::Channel(channel) => channel,
            _ => unreachable!("a channel's peer is a channel"),
        }
    }

    /// Makes two objects the ends of a channel.
    pub(super) fn join(&mut self, ends: [ObjectId; 2]) {
        for (end, peer) in [(ends[0], ends[1]), (ends[1], ends[0])] {
            let style = self.io.objects[end].socket.as_ref().map(|it| it.style);
            let messages = style.is_some_and(|it| it != libc::SOCK_STREAM).then(VecDeque::new);
            *self.io.kind(end) = Kind::Channel(Channel {
                peer: Some(peer),
                messages,
                capacity: CAPACITY,
                style,
                ..Channel::default()
            });
        }
    }

    /// Gives descriptors to both ends of a new channel, and writes them to the program's array.
    pub(super) fn open_pair(&mut self, ends: [ObjectId; 2], flags: i32, out: u64) -> Answer {
        let closes = flags & libc::O_CLOEXEC != 0;
        let pair =
            [self.add_descriptor(ends[0], 0, closes)?, self.add_descriptor(ends[1], 0, closes)?];
        self.memory().write(out, pair.map(|it| it as i32))?;
        Ok(0)
    }

    pub fn pipe(&mut self, out: u64, flags: i32) -> Answer {
        let ends = [O_RDONLY, O_WRONLY].map(|access| self.io.add(Kind::Null, access | flags));
        self.join(ends);
        self.open_pair(ends, flags, out)
    }

    /// Gives a pipe's capacity, after changing it if another is wanted.
    pub(super) fn pipe_size(&mut self, id: ObjectId, wanted: Option<usize>) -> Answer {
        let object = &self.io.objects[id];
        let (Kind::Channel(channel), None) = (&object.kind, &object.socket) else {
            return fail(EBADF);
        };
        let Some(wanted) = wanted else { return Ok(channel.capacity as u64) };
        let capacity = wanted.max(libc::PIPE_BUF).next_power_of_two();
        let ends: Vec<_> = channel.peer.into_iter().chain([id]).collect();
        if capacity > CAPACITY_MAX {
            return fail(EPERM);
        }
        if ends.iter().any(|&end| self.channel(end).input.len() > capacity) {
            return fail(Errno(libc::EBUSY));
        }
        for end in ends {
            self.channel(end).capacity = capacity;
            self.notify(end);
        }
        Ok(capacity as u64)
    }

    pub(super) fn read_channel(
        &mut self,
        id: ObjectId,
        most: usize,
        peeks: bool,
        bytes: &mut Vec<u8>,
    ) -> Result<()> {
        let waits = self.io.objects[id].flags & libc::O_NONBLOCK == 0;
        let channel = self.channel(id);
        if channel.messages.is_some() || channel.input.is_empty() {
            channel.error.take().map_or(Ok(()), Err)?;
        }
        let stream = Some(channel.input.len()).filter(|&length| length > 0);
        let Some(available) = channel.messages.as_ref().map_or(stream, |it| it.front().copied())
        else {
            let has_ended = channel.input_ended && (waits || !channel.has_datagrams());
            return if has_ended { Ok(()) } else { Err(EAGAIN) };
        };
        let (mut count, mut objects) = (available.min(most), Vec::new());
        let reach = if channel.messages.is_some() { 1 } else { count.max(1) };
        if let Some((part, passed)) =
            channel.passed.front().filter(|it| it.0.start < channel.consumed + reach)
        {
            objects.clone_from(passed);
            // A read of a stream ends with the bytes that brought objects.
            if channel.messages.is_none() {
                count = count.min(part.end - channel.consumed);
            }
        }
        bytes.extend(channel.input.iter().take(count));
        if peeks {
            objects.iter().for_each(|&it| self.io.objects[it].references += 1);
        } else {
            channel.passed.pop_front_if(|_| !objects.is_empty());
            channel.consumed += if channel.messages.is_some() { 1 } else { count };
            let was_full = !channel.has_room();
            let message = channel.messages.as_mut().and_then(VecDeque::pop_front);
            channel.input.drain(..message.unwrap_or(bytes.len()));
            if let Some(peer) = channel.peer.filter(|_| was_full) {
                self.notify(peer);
            }
        }
        self.io.arrivals.extend(objects);
        Ok(())
    }

    pub(super) fn write_channel(
        &mut self,
        id: ObjectId,
        bytes: &[u8],
        objects: &[ObjectId],
    ) -> Result<usize> {
        let channel = self.channel(id);
        if channel.messages.is_some() {
            channel.error.take().map_or(Ok(()), Err)?;
        }
        if channel.output_ended {
            return Err(EPIPE);
        }
        let Some(peer) = channel.peer else {
            // The first datagram to find its peer gone dissolves the association, and drops what the peer sent.
            if channel.passed.is_empty() {
                (channel.input, channel.messages) = (VecDeque::new(), Some(VecDeque::new()));
            }
            return Err(self.socket_at(id).peer.take().map_or(ENOTCONN, |_| ECONNREFUSED));
        };
        if self.channel(peer).input_ended {
            return Err(EPIPE);
        }
        self.channel(peer).carries_errors |= self.object_of(libc::STDERR_FILENO) == Ok(id);
        let Channel { input, messages, capacity, consumed, passed, .. } = self.channel(peer);
        let room = capacity.saturating_sub(input.len());
        let count = match messages {
            // A short write is never split.
            _ if room < bytes.len().min(libc::PIPE_BUF) => return Err(EAGAIN),
            Some(messages) => {
                messages.push_back(bytes.len());
                bytes.len()
            }
            None => bytes.len().min(room),
        };
        input.extend(&bytes[..count]);
        let (queued, added) = messages.as_ref().map_or((input.len(), count), |it| (it.len(), 1));
        if !objects.is_empty() && added > 0 {
            passed.push_back((*consumed + queued - added..*consumed + queued, objects.into()));
            objects.iter().for_each(|&it| self.io.objects[it].references += 1);
            self.io.may_have_objects_in_flight = true;
        }
        self.notify(peer);
        Ok(count)
    }

    pub(super) fn shut_down_channel(&mut self, id: ObjectId, input: bool, output: bool) {
        let channel = self.channel(id);
        let peer = channel.peer.filter(|_| !channel.has_datagrams());
        for (end, input, output) in [(Some(id), input, output), (peer, output, input)] {
            if let Some(end) = end {
                self.channel(end).input_ended |= input;
                self.channel(end).output_ended |= output;
                self.notify(end);
            }
        }
    }

    pub(super) fn reset_peer_of_channel(&mut self, id: ObjectId) {
        if let Some(peer) = self.channel(id).peer {
            self.channel(peer).error = Some(ECONNRESET);
        }
    }

    /// As `FIONREAD` counts. Both ends of a pipe give what it holds.
    pub(super) fn unread_in_channel(&mut self, id: ObjectId) -> usize {
        let channel = self.channel(id);
        let (own, other_end) =
            (channel.input.len(), channel.peer.filter(|_| channel.style.is_none()));
        match channel.has_datagrams() {
            true => channel.next_message().unwrap_or(0),
            false => own + other_end.map_or(0, |it| self.channel(it).input.len()),
        }
    }

    pub(super) fn close_channel(&mut self, closed: Channel) {
        if let Some(peer) = closed.peer {
            self.channel(peer).peer = None;
            if closed.has_datagrams() {
                return self.notify(peer);
            }
            if closed.style.is_none() {
                self.channel(peer).input.extend(closed.input);
            } else if closed.has_input() {
                self.channel(peer).error = Some(ECONNRESET);
            }
            self.shut_down_channel(peer, true, true);
        }
    }

    pub(super) fn channel_events(&mut self, id: ObjectId) -> i32 {
        let (access, peer) = (self.io.objects[id].flags & O_ACCMODE, self.channel(id).peer);
        let has_room = peer.is_none_or(|peer| self.channel(peer).has_room());
        let has_input = self.channel(id).has_input();
        let Channel { input_ended, output_ended, error, .. } = self.channel(id);
        let when = |condition: bool, events: i32| if condition { events } else { 0 };
        match access {
            O_RDONLY => when(has_input, EPOLLIN) | when(*input_ended, EPOLLHUP),
            O_WRONLY => when(has_room, EPOLLOUT) | when(*output_ended, EPOLLERR),
            _ => {
                when(has_input, EPOLLIN)
                    | when(error.is_some(), EPOLLERR)
                    | when(has_room, EPOLLOUT)
                    | when(*input_ended, EPOLLIN | EPOLLRDHUP)
                    | when(*input_ended && *output_ended, EPOLLHUP)
            }
        }
    }
}
