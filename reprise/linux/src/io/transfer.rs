//! Reading and writing, for every kind of object.

use super::addresses::Address;
use super::control_messages::Ancillary;
use super::replies::Reply;
use super::{Kind, ObjectId};
use crate::errno::{
    EAGAIN, EBADF, EINVAL, EISDIR, ENOTCONN, EOPNOTSUPP, EPIPE, ESPIPE, Errno, Result,
};
use crate::kernel::{Answer, Kernel, NEVER, Running, Stop, Wait, fail, unsupported};
use libc::{MSG_DONTWAIT, MSG_NOSIGNAL, MSG_PEEK, MSG_WAITALL, O_ACCMODE, O_RDONLY, O_WRONLY};
use std::net::SocketAddr;
use std::ops::Range;

/// Linux, too, moves no more than about this in one call.
const BYTES_MAX: u64 = 1 << 30;
/// No more than this goes from one descriptor to another at once.
const STREAM_BYTES_MAX: usize = 1 << 20;

/// Where a program keeps the bytes of a transfer.
#[derive(Clone, Copy)]
pub(crate) enum Buffers {
    /// An address and a length.
    One(u64, u64),
    /// The address and length of an array of `iovec`s.
    Many(u64, u64),
}

/// The options of one transfer.
#[derive(Clone, Default)]
pub(crate) struct Transfer {
    /// Where in the file, if not at its own offset.
    pub(super) offset: Option<u64>,
    /// The `MSG_` flags.
    pub(super) flags: i32,
    /// Whether to sync the file afterwards.
    pub(super) syncs: bool,
    /// Whether to write at the file's end, whatever the offset.
    pub(super) appends: bool,
    /// Where a datagram goes.
    pub(super) to: Option<Address>,
    pub(super) ancillary: Ancillary,
}

impl Transfer {
    pub fn at(offset: u64) -> Result<Transfer> {
        i64::try_from(offset).or(Err(EINVAL))?;
        Ok(Transfer { offset: Some(offset), ..Transfer::default() })
    }

    /// Whether it is synced, as a write to a file that is open with these flags.
    pub(super) fn syncs_with(&self, flags: i32) -> bool {
        self.syncs || flags & libc::O_DSYNC != 0
    }

    /// For `preadv2` and `pwritev2`.
    pub fn with_file_flags(offset: u64, flags: i32) -> Result<Transfer> {
        use libc::{RWF_APPEND, RWF_DSYNC, RWF_HIPRI, RWF_NOWAIT, RWF_SYNC};
        if flags & !(RWF_APPEND | RWF_DSYNC | RWF_HIPRI | RWF_NOWAIT | RWF_SYNC) != 0 {
            return Err(EOPNOTSUPP);
        }
        let transfer = if offset == u64::MAX { Transfer::default() } else { Transfer::at(offset)? };
        Ok(Transfer {
            syncs: flags & (RWF_SYNC | RWF_DSYNC) != 0,
            appends: flags & RWF_APPEND != 0,
            flags: if flags & RWF_NOWAIT != 0 { MSG_DONTWAIT } else { 0 },
            ..transfer
        })
    }
}

impl Kernel {
    /// Calls `each` with the address and length of each buffer.
    #[inline]
    fn each_buffer(
        &self,
        buffers: Buffers,
        mut each: impl FnMut(u64, usize) -> Result<()>,
    ) -> Result<()> {
        match buffers {
            Buffers::One(address, length) => each(address, length.min(BYTES_MAX) as usize),
            Buffers::Many(_, 1025..) => Err(EINVAL),
            Buffers::Many(array, count) => (0..count).try_for_each(|index| {
                let [address, length]: [u64; 2] =
                    self.memory().read(array.wrapping_add(16 * index))?;
                each(address, length.min(BYTES_MAX) as usize)
            }),
        }
    }

    #[inline]
    pub(super) fn capacity(&self, buffers: Buffers) -> Result<usize> {
        let mut total = 0;
        self.each_buffer(buffers, |_, length| {
            total += length;
            Ok(())
        })?;
        Ok(total)
    }

    /// Refuses what `O_DIRECT` forbids, and what the simulator cannot do.
    #[inline]
    fn check_transfer(
        &self,
        id: ObjectId,
        buffers: Buffers,
        transfer: &Transfer,
        writes: bool,
    ) -> Answer {
        const SECTOR: u64 = 512;
        let object = &self.io.objects[id];
        if object.flags & libc::O_PATH != 0 {
            return fail(EBADF);
        }
        if let (Kind::Udp(_), Some(Address::Ip(to))) = (&object.kind, &transfer.to) {
            super::multicast::refuse_ipv6_group(to.ip())?;
        }
        let Kind::File(file) = &object.kind else {
            return if transfer.flags & libc::MSG_OOB == 0 {
                Ok(0)
            } else {
                unsupported("MSG_OOB")
            };
        };
        let appends = writes && (transfer.appends || object.flags & libc::O_APPEND != 0);
        let start = if appends { file.size() } else { transfer.offset.unwrap_or(file.offset) };
        if object.flags & libc::O_DIRECT != 0 && (writes || start < file.size()) {
            self.each_buffer(buffers, |address, length| {
                if (start | address | length as u64).is_multiple_of(SECTOR) {
                    Ok(())
                } else {
                    Err(EINVAL)
                }
            })?;
        }
        if writes { super::files::supported_size(start) } else { Ok(0) }
    }

    /// Copies bytes into the program's buffers, after the first `skipped` bytes of those.
    #[inline]
    fn scatter(&self, buffers: Buffers, mut skipped: usize, mut bytes: &[u8]) -> Result<()> {
        self.each_buffer(buffers, |address, length| {
            let start = skipped.min(length);
            let (now, later) = bytes.split_at(bytes.len().min(length - start));
            (skipped, bytes) = (skipped - start, later);
            self.memory().write_bytes(address + start as u64, now)
        })
    }
}

impl Running<'_> {
    /// Fails with `EAGAIN`, or waits for the object to change, as its flags and timeouts say.
    #[inline]
    pub(super) fn would_block(&mut self, id: ObjectId, flags: i32, writes: bool) -> Answer {
        let object = &self.io.objects[id];
        let timeout =
            object.socket.as_ref().map_or(0, |socket| socket.timeouts[usize::from(writes)]);
        let is_nonblocking = match self.threads[self.current].work {
            // io_uring waits whatever the object's flags are, but only until it has moved something.
            Some(_) => self.call().progress > 0 && flags & MSG_WAITALL == 0,
            None => object.flags & libc::O_NONBLOCK != 0,
        };
        let so_far = match self.call().progress {
            0 => fail(EAGAIN),
            progress => Ok(progress as u64),
        };
        if is_nonblocking || flags & MSG_DONTWAIT != 0 {
            return so_far;
        }
        self.set_deadline(|kernel| {
            Ok(if timeout == 0 { NEVER } else { kernel.clock.after(timeout) })
        })?;
        self.wait_or(Wait::Object(id), so_far)
    }

    pub fn read(&mut self, descriptor: i32, buffers: Buffers, transfer: Transfer) -> Answer {
        let (id, capacity) = (self.object_of(descriptor)?, self.capacity(buffers)?);
        if self.io.objects[id].flags & O_ACCMODE == O_WRONLY {
            return fail(EBADF);
        }
        self.check_transfer(id, buffers, &transfer, false)?;
        let fills = transfer.flags & (MSG_WAITALL | MSG_PEEK) == MSG_WAITALL
            && !matches!(self.io.kind(id), Kind::Udp(_));
        loop {
            let (done, mut bytes) = (self.call().progress, std::mem::take(&mut self.io.scratch));
            bytes.clear();
            let result = self.read_object(id, capacity - done, &transfer, &mut bytes);
            let (result, count) =
                (result.and_then(|()| self.scatter(buffers, done, &bytes)), bytes.len());
            self.io.scratch = bytes;
            match result {
                Ok(())
                    if fills
                        && count > 0
                        && done + count < capacity
                        && self.io.arrivals.is_empty() =>
                {
                    self.call().progress += count
                }
                Ok(()) => return Ok((done + count) as u64),
                Err(EAGAIN) if matches!(self.io.kind(id), Kind::Choices) => {
                    return self.wait_for_tester();
                }
                Err(EAGAIN) => return self.would_block(id, transfer.flags, false),
                Err(error) => return if done > 0 { Ok(done as u64) } else { fail(error) },
            }
        }
    }

    /// Puts up to `most` bytes in `bytes`, which is empty.
    #[inline]
    fn read_object(
        &mut self,
        id: ObjectId,
        most: usize,
        transfer: &Transfer,
        bytes: &mut Vec<u8>,
    ) -> Result<()> {
        let peeks = transfer.flags & MSG_PEEK != 0;
        match self.kernel.io.kind(id) {
            Kind::File(file) => file.read(transfer.offset, most, bytes)?,
            Kind::ReadOnly(file) => file.read(transfer.offset, most, bytes),
            Kind::Directory(_) => return Err(EISDIR),
            Kind::Null | Kind::Output(_) => {}
            Kind::Zero | Kind::Full => bytes.resize(most, 0),
            // One choice for each read, so that a buffered reader takes none in advance.
            Kind::Choices => bytes.extend(&self.take_choice()?.to_le_bytes()[..most.min(8)]),
            Kind::Random => {
                bytes.resize(most, 0);
                self.fill_with_random(bytes);
            }
            _ if transfer.offset.is_some() => return Err(ESPIPE),
            Kind::Udp(inbox) => {
                let from = inbox.next_sender();
                self.read_datagram(id, most, peeks, bytes)?;
                self.report_input(from, Reply::default().read(bytes));
            }
            Kind::Tcp(_) if most == 0 => {}
            // Unlike `read`, `recvmsg` always has a flag, and takes objects even with no room for bytes.
            Kind::Channel(it) if most == 0 && !(it.has_objects_next() && transfer.flags != 0) => {}
            Kind::Tcp(_) => self.read_connection(id, most, peeks, bytes)?,
            Kind::Channel(_) => self.read_channel(id, most, peeks, bytes)?,
            Kind::Counter(_) | Kind::Timer(_) | Kind::Signals(_) => {
                self.read_counter(id, most, bytes)?
            }
            Kind::Unconnected | Kind::Listener(_) => return Err(ENOTCONN),
            Kind::Epoll(_) | Kind::Ring(_) => return Err(EINVAL),
        }
        self.note_read(id, bytes);
        Ok(())
    }

    /// Tells the checks that something has come from an address, if that is another machine's.
    pub(super) fn report_input(&mut self, from: Option<SocketAddr>, reply: Reply) {
        const INTERVAL: u64 = 100_000_000;
        let Some(from) = from else { return };
        let command = self.own_spawn();
        let is_remote = self.machine_at(from.ip()) != Some(self.node);
        if is_remote || command.is_some() {
            let session = self.process().session;
            self.io.latest_replies.insert(session, reply.clone());
        }
        if let Some(crate::Spawn { tag, .. }) = command {
            self.host.emit(&crate::Report::CommandReceived { tag, reply: reply.clone() });
        }
        if is_remote && self.clock.monotonic >= self.io.next_report_of_input {
            self.io.next_report_of_input = self.clock.monotonic + INTERVAL;
            self.host.emit(&crate::Report::Received(reply));
        }
    }

    /// Who is printing a line.
    pub fn writer(&self) -> crate::Writer {
        crate::Writer {
            command: self.own_spawn().map(|spawn| spawn.tag),
            reply: self.io.latest_replies.get(&self.process().session).cloned(),
        }
    }

    pub fn write(&mut self, descriptor: i32, buffers: Buffers, transfer: Transfer) -> Answer {
        let id = self.object_of(descriptor)?;
        self.check_transfer(id, buffers, &transfer, true)?;
        let mut bytes = std::mem::take(&mut self.io.scratch);
        bytes.clear();
        let gathered =
            self.each_buffer(buffers, |at, length| self.memory().append(at, length, &mut bytes));
        let answer =
            gathered.map_err(Stop::Error).and_then(|()| self.write_all(id, &bytes, &transfer));
        self.io.scratch = bytes;
        answer
    }

    /// A blocking write waits until all of its bytes have gone.
    #[inline]
    fn write_all(&mut self, id: ObjectId, bytes: &[u8], transfer: &Transfer) -> Answer {
        if self.io.objects[id].flags & O_ACCMODE == O_RDONLY {
            return fail(EBADF);
        }
        if let Kind::File(_) = self.io.kind(id) {
            let written = self.write_file(id, transfer, bytes)?;
            self.note_write_to_file(id, &bytes[..(written.end - written.start) as usize]);
            return self.sync_if_asked(id, transfer, written);
        }
        if let Some(to) = transfer.to.as_ref().and_then(super::addresses::Address::ip)
            && matches!(self.io.kind(id), Kind::Udp(_))
        {
            self.refuse_other_family(id, to)?;
        }
        let done = self.call().progress.min(bytes.len());
        match self.write_object(id, &bytes[done..], transfer) {
            Ok(count) if done + count < bytes.len() => {
                self.call().progress += count;
                self.would_block(id, transfer.flags, true)
            }
            Ok(_) => Ok(bytes.len() as u64),
            Err(EAGAIN) => self.would_block(id, transfer.flags, true),
            Err(_) if done > 0 => Ok(done as u64),
            Err(error) => self.fail_to_write(id, error, transfer.flags),
        }
    }

    fn fail_to_write(&mut self, id: ObjectId, error: Errno, flags: i32) -> Answer {
        let is_stream =
            self.io.objects[id].socket.as_ref().is_none_or(|it| it.style == libc::SOCK_STREAM);
        if error == EPIPE && is_stream && flags & MSG_NOSIGNAL == 0 {
            let is_tcp = matches!(self.io.kind(id), Kind::Tcp(_));
            self.kernel.raise_broken_pipe(is_tcp);
        }
        fail(error)
    }

    /// Answers a write to a file. `O_DSYNC` and its like save what was written, and nothing else.
    fn sync_if_asked(&mut self, id: ObjectId, transfer: &Transfer, written: Range<u64>) -> Answer {
        let syncs = transfer.syncs_with(self.io.objects[id].flags);
        let count = written.end - written.start;
        match self.io.kind(id) {
            Kind::File(file) if syncs && count > 0 => {
                let sync = file.sync_of(Some(written));
                self.sync_and_answer(vec![sync], count)
            }
            _ => Ok(count),
        }
    }

    /// Writes to anything but a file on the disk.
    #[inline]
    fn write_object(&mut self, id: ObjectId, bytes: &[u8], transfer: &Transfer) -> Result<usize> {
        match *self.io.kind(id) {
            Kind::Output(stream) => self.print(stream, bytes),
            Kind::Full => return Err(crate::errno::ENOSPC),
            Kind::Null | Kind::Zero | Kind::Random | Kind::Choices | Kind::ReadOnly(_) => {}
            _ if transfer.offset.is_some() => return Err(ESPIPE),
            Kind::Tcp(_) => return self.write_connection(id, bytes),
            Kind::Channel(_) => return self.write_channel(id, bytes, &transfer.ancillary.passed),
            Kind::Udp(_) => self.send_datagram(id, transfer, bytes)?,
            Kind::Counter(_) => self.add_to_counter(id, bytes)?,
            Kind::Unconnected | Kind::Listener(_) => return Err(EPIPE),
            _ => return Err(EINVAL),
        }
        Ok(bytes.len())
    }

    pub fn copy_file_range(
        &mut self,
        from: i32,
        from_offset: u64,
        to: i32,
        to_offset: u64,
        most: u64,
    ) -> Answer {
        for descriptor in [from, to] {
            match self.io.objects[self.opened_object(descriptor)?].kind {
                Kind::File(_) | Kind::ReadOnly(_) => {}
                Kind::Directory(_) => return fail(EISDIR),
                _ => return fail(EINVAL),
            }
        }
        self.copy_between(from, from_offset, to, to_offset, most, EBADF)
    }

    /// `sendfile` and `copy_file_range`. Each offset is the address of one, or null. They refuse
    /// a target that appends, each with an error of its own.
    pub fn copy_between(
        &mut self,
        from: i32,
        from_offset: u64,
        to: i32,
        to_offset: u64,
        most: u64,
        if_appending: Errno,
    ) -> Answer {
        let (source, target) = (self.object_of(from)?, self.object_of(to)?);
        let access = |id: ObjectId| self.io.objects[id].flags & O_ACCMODE;
        if access(source) == O_WRONLY || access(target) == O_RDONLY {
            return fail(EBADF);
        }
        if self.is_on_disk(to) && self.io.objects[target].flags & libc::O_APPEND != 0 {
            return fail(if_appending);
        }
        let offset_at =
            |address: u64| (address != 0).then(|| self.memory().read::<u64>(address)).transpose();
        let (given, offset) = (offset_at(from_offset)?, offset_at(to_offset)?);
        let start = given.unwrap_or(*self.offset_of(source).ok_or(EINVAL)?);
        let mut bytes = Vec::new();
        self.read_object(
            source,
            STREAM_BYTES_MAX.min(most as usize),
            &Transfer::at(start)?,
            &mut bytes,
        )?;
        let transfer = Transfer { offset, ..Transfer::default() };
        let written = match self.io.kind(target) {
            Kind::File(_) => self.write_file(target, &transfer, &bytes)?,
            _ => match self.write_object(target, &bytes, &transfer) {
                Ok(count) => 0..count as u64,
                Err(EAGAIN) => return self.would_block(target, 0, true),
                Err(error) => return self.fail_to_write(target, error, 0),
            },
        };
        let count = written.end - written.start;
        match given {
            Some(_) => self.memory().write(from_offset, start + count)?,
            None => *self.offset_of(source).ok_or(EINVAL)? = start + count,
        }
        self.memory().write_if_asked(to_offset, offset.unwrap_or(0) + count)?;
        self.sync_if_asked(target, &transfer, written)
    }
}
