//! What each kind of request means. Most are the system call of the same name.

use crate::errno::*;
use crate::io::{Buffers, ObjectId, Transfer};
use crate::kernel::{Answer, Running, Stop, Wait, fail, unsupported};
use crate::memory::{Purpose, raw_bytes};
use crate::sys::PAGE;
use std::ops::Range;

const NOP: u8 = 0;
const READV: u8 = 1;
const WRITEV: u8 = 2;
const FSYNC: u8 = 3;
const READ_FIXED: u8 = 4;
const WRITE_FIXED: u8 = 5;
const POLL_ADD: u8 = 6;
const POLL_REMOVE: u8 = 7;
const SYNC_FILE_RANGE: u8 = 8;
const SENDMSG: u8 = 9;
const RECVMSG: u8 = 10;
pub(super) const TIMEOUT: u8 = 11;
const TIMEOUT_REMOVE: u8 = 12;
const ACCEPT: u8 = 13;
const ASYNC_CANCEL: u8 = 14;
pub(super) const LINK_TIMEOUT: u8 = 15;
const CONNECT: u8 = 16;
const FALLOCATE: u8 = 17;
const OPENAT: u8 = 18;
const CLOSE: u8 = 19;
const STATX: u8 = 21;
const READ: u8 = 22;
const WRITE: u8 = 23;
const FADVISE: u8 = 24;
const SEND: u8 = 26;
const RECV: u8 = 27;
const SHUTDOWN: u8 = 34;
pub(super) const LAST: u8 = SHUTDOWN;

pub(super) fn is_emulated(opcode: u8) -> bool {
    matches!(opcode, NOP..=CLOSE | STATX..=FADVISE | SEND | RECV | SHUTDOWN)
}

const FIXED_FILE: u8 = 1;
const DRAIN: u8 = 2;
const LINK: u8 = 4;
const HARD_LINK: u8 = 8;
const ASYNC: u8 = 16;
const TIMEOUT_ABS: i32 = 1;
const ETIME: Errno = Errno(libc::ETIME);
const MSGHDR_BYTES: usize = 56;

/// An entry of the submission queue.
#[derive(Clone)]
pub(super) struct Request {
    pub opcode: u8,
    flags: u8,
    descriptor: i32,
    offset: u64,
    address: u64,
    length: u64,
    /// The operation's own flags.
    options: i32,
    pub user_data: u64,
    pub submitted_from: [u64; 3],
    buffer: u16,
    /// How many bytes it must move to count as a success.
    bytes_needed: u64,
    /// The pages with a copy of the structure at `address`, which the program may reuse at once.
    copies: Range<u64>,
    /// Why it cannot be carried out.
    pub error: Option<Errno>,
}

impl Request {
    pub fn is_linked(&self) -> bool {
        self.flags & (LINK | HARD_LINK) != 0
    }

    pub fn drains(&self) -> bool {
        self.flags & DRAIN != 0
    }

    /// A read or write that is short counts as a failure.
    pub fn breaks_link(&self, result: i32) -> bool {
        self.flags & HARD_LINK == 0 && i64::from(result) < self.bytes_needed as i64
    }
}

impl Running<'_> {
    pub(super) fn prepare(
        &mut self,
        ring: ObjectId,
        entry: [u64; 8],
    ) -> std::result::Result<Request, Stop> {
        let [first, offset, address, sizes, user_data, last, ..] = entry;
        let mut request = Request {
            opcode: first as u8,
            flags: (first >> 8) as u8,
            descriptor: (first >> 32) as i32,
            offset,
            address,
            length: (sizes as u32).into(),
            options: (sizes >> 32) as i32,
            user_data,
            buffer: last as u16,
            bytes_needed: 0,
            submitted_from: self.place_of_caller(),
            copies: 0..0,
            error: None,
        };
        // Later kernels have put flags, such as those that make a request repeat, in unused fields.
        let has_newer_option = match request.opcode {
            ACCEPT | SEND | RECV | SENDMSG | RECVMSG => (first >> 16) as u16 != 0,
            POLL_ADD | POLL_REMOVE => request.length != 0,
            TIMEOUT | LINK_TIMEOUT => request.options & !TIMEOUT_ABS != 0,
            NOP | TIMEOUT_REMOVE | ASYNC_CANCEL => request.options != 0,
            _ => false,
        };
        if !is_emulated(request.opcode) {
            return unsupported(format_args!("operation {}", request.opcode));
        }
        if has_newer_option || request.flags >= 2 * ASYNC || last >> 16 != 0 {
            return unsupported(format_args!("a rare option of operation {}", request.opcode));
        }
        if request.opcode == POLL_ADD
            && request.flags & FIXED_FILE == 0
            && self.ring_of(request.descriptor).is_ok()
        {
            return unsupported("a poll of a ring");
        }
        request.error = self.change_mappings(|it| Ok(it.read_arguments(ring, &mut request)))?.err();
        Ok(request)
    }

    /// Checks and copies what Linux has read by the time that `io_uring_enter` returns.
    fn read_arguments(&mut self, ring: ObjectId, request: &mut Request) -> Result<()> {
        let (Request { address, length, .. }, mut bytes) = (&*request, Vec::new());
        let (address, length, memory) = (*address, *length, self.memory());
        let waits_for_all = request.options & libc::MSG_WAITALL != 0;
        match request.opcode {
            READ | WRITE => request.bytes_needed = length,
            SEND | RECV if waits_for_all => request.bytes_needed = length,
            READ_FIXED | WRITE_FIXED => {
                let holds = |it: &&Range<u64>| {
                    it.start <= address && address.saturating_add(length) <= it.end
                };
                self.ring(ring)
                    .buffers
                    .get(usize::from(request.buffer))
                    .filter(holds)
                    .ok_or(EFAULT)?;
                request.bytes_needed = length;
            }
            READV | WRITEV => {
                request.bytes_needed = self.capacity(Buffers::Many(address, length))? as u64;
                memory.append(address, 16 * length as usize, &mut bytes)?;
            }
            SENDMSG | RECVMSG => {
                let [name, name_length, array, count]: [u64; 4] = memory.read(address)?;
                let capacity = self.capacity(Buffers::Many(array, count))? as u64;
                request.bytes_needed = if waits_for_all { capacity } else { 0 };
                memory.append(address, MSGHDR_BYTES, &mut bytes)?;
                memory.append(array, 16 * count as usize, &mut bytes)?;
                if request.opcode == SENDMSG && name != 0 {
                    memory.append(name, (name_length as u32).min(128) as usize, &mut bytes)?;
                }
            }
            TIMEOUT | LINK_TIMEOUT if length != 1 => return Err(EINVAL),
            TIMEOUT | LINK_TIMEOUT => memory.append(address, 16, &mut bytes)?,
            CONNECT => memory.append(address, request.offset.min(128) as usize, &mut bytes)?,
            OPENAT | STATX => bytes = [raw_bytes(&memory.string(address)?), vec![0]].concat(),
            _ => {}
        }
        if !bytes.is_empty() {
            let (memory, room) =
                (&mut self.process_mut().memory, (bytes.len() as u64).next_multiple_of(PAGE));
            let copy = memory.map(0, room, Purpose::Data)?;
            request.copies = copy..copy + room;
            memory.marks.rings.set(copy..copy + room, true);
            memory.write_bytes(copy, &bytes)?;
            if matches!(request.opcode, SENDMSG | RECVMSG) {
                let [name, name_length, _, count]: [u64; 4] = memory.read(copy)?;
                let array = copy + MSGHDR_BYTES as u64;
                let name =
                    if request.opcode == SENDMSG && name != 0 { array + 16 * count } else { name };
                memory.write(copy, [name, name_length, array])?;
            }
        }
        Ok(())
    }

    pub(super) fn free_copies(&mut self, request: &Request) {
        // They are gone if the process has run another program since.
        if self.memory().marks.rings.contains(request.copies.start) {
            self.process_mut().memory.unmap(request.copies.clone());
        }
    }

    /// The descriptor on which a request acts, and the object that it stands for.
    pub(super) fn file_of(
        &mut self,
        ring: ObjectId,
        request: &Request,
    ) -> Result<Option<(i32, ObjectId)>> {
        let object = match (request.opcode, request.flags & FIXED_FILE != 0) {
            (NOP | POLL_REMOVE | TIMEOUT | TIMEOUT_REMOVE | ASYNC_CANCEL | LINK_TIMEOUT, _) => {
                return Ok(None);
            }
            (OPENAT | STATX | CLOSE, true) => return Err(EBADF),
            (OPENAT | STATX, false) => self.object_other_than_ring(request.descriptor).ok(),
            (_, true) => Some(
                self.ring(ring)
                    .files
                    .get(request.descriptor as usize)
                    .copied()
                    .flatten()
                    .ok_or(EBADF)?,
            ),
            (_, false) => Some(self.object_other_than_ring(request.descriptor)?),
        };
        Ok(object.map(|it| (request.descriptor, it)))
    }

    /// Tries the current worker's request.
    pub fn carry_out(&mut self) -> Answer {
        let work = self.thread().work.as_ref().expect("the thread is a worker");
        let (ring, completed_before, request) =
            (work.ring, work.completed_before, work.request.clone());
        let Request { descriptor, offset, address, length, options, .. } = request;
        let copy = request.copies.start;
        let (one, many) = (Buffers::One(address, length), Buffers::Many(copy, length));
        request.error.map_or(Ok(()), Err)?;
        match request.opcode {
            NOP => Ok(0),
            READ | READ_FIXED | READV | WRITE | WRITE_FIXED | WRITEV => {
                let id = self.object_of(descriptor)?;
                let offset = if self.offset_of(id).is_some() { offset } else { u64::MAX };
                let transfer = Transfer::with_file_flags(offset, options)?;
                match request.opcode {
                    READ | READ_FIXED => self.read(descriptor, one, transfer),
                    READV => self.read(descriptor, many, transfer),
                    WRITEV => self.write(descriptor, many, transfer),
                    _ => self.write(descriptor, one, transfer),
                }
            }
            FSYNC if offset != 0 || length != 0 => unsupported("a sync of part of a file"),
            FSYNC => self.fsync(descriptor),
            SYNC_FILE_RANGE => self.fadvise(descriptor, libc::POSIX_FADV_NORMAL),
            FADVISE => self.fadvise(descriptor, options),
            FALLOCATE => self.fallocate(descriptor, length as i32, offset, address),
            OPENAT => {
                self.reserve_descriptor(syscalls::x86_64::Sysno::openat)?;
                self.open(descriptor, copy, options, length as u32)
            }
            CLOSE => self.close(descriptor),
            STATX => self.statx(descriptor, copy, options, offset),
            ACCEPT => {
                self.reserve_descriptor(syscalls::x86_64::Sysno::accept)?;
                self.accept(descriptor, address, offset, options)
            }
            CONNECT => self.connect(descriptor, copy, offset),
            SHUTDOWN => self.shutdown(descriptor, length as i32),
            SEND => self.send_to(descriptor, one, options, 0, 0),
            SENDMSG => self.sendmsg(descriptor, copy, options),
            RECV => {
                self.check_receiving(descriptor, options)?;
                self.receive_from(descriptor, one, options, 0, 0)
            }
            RECVMSG => {
                let count = self.recvmsg(descriptor, copy, options)?;
                // The lengths of the name and of the control data, and the flags.
                for field in [8, 40, 44, 48] {
                    self.memory()
                        .write(address + field, self.memory().read::<u32>(copy + field)?)?;
                }
                Ok(count)
            }
            POLL_ADD => {
                let id = self.object_of(descriptor)?;
                match self.events(id) & (options | libc::EPOLLERR | libc::EPOLLHUP) {
                    0 => Err(Stop::Wait(Wait::Object(id))),
                    events => Ok(events as u64),
                }
            }
            TIMEOUT if offset > 0 && self.ring(ring).completed - completed_before >= offset => {
                Ok(0)
            }
            TIMEOUT | LINK_TIMEOUT => {
                // Unlike other calls, this takes any number of nanoseconds.
                let [seconds, nanos]: [u64; 2] = self.memory().read(copy)?;
                let time = seconds.saturating_mul(1_000_000_000).saturating_add(nanos);
                self.set_deadline(|it| {
                    Ok(if options == TIMEOUT_ABS { time } else { it.clock.after(time.max(1)) })
                })?;
                self.wait_or(if offset > 0 { Wait::Object(ring) } else { Wait::Sleep }, Ok(0))?;
                if let Some(limited) = self.thread().work.as_mut().and_then(|it| it.limits.take()) {
                    self.cancel(ring, |worker, _| worker == limited)?;
                }
                fail(ETIME)
            }
            POLL_REMOVE => {
                self.cancel(ring, |_, it| (it.opcode, it.user_data) == (POLL_ADD, address))
            }
            TIMEOUT_REMOVE => {
                self.cancel(ring, |_, it| (it.opcode, it.user_data) == (TIMEOUT, address))
            }
            ASYNC_CANCEL => self.cancel(ring, |_, it| it.user_data == address),
            _ => unreachable!("other operations are not submitted"),
        }
    }
}
