//! io_uring: the rings that a program shares with the kernel, and the three calls on them.
//!
//! The rings are ordinary memory of the process that made them. Each request is carried out by a
//! worker, which is scheduled like any thread. So requests take effect and complete in a random
//! order, unless they are linked or drain the ring.

mod chains;
mod operations;

pub(crate) use chains::Work;

use super::{Kind, ObjectId};
use crate::errno::*;
use crate::kernel::{Answer, Kernel, Running, Stop, Wait, fail, unsupported};
use crate::memory::AddressSpace;
use operations::Request;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

const ENTRIES_MAX: u32 = 32_768;
const EBUSY: Errno = Errno(libc::EBUSY);

/// The offsets at which `mmap` gives the parts of a ring.
const SQ_RING: u64 = 0;
const CQ_RING: u64 = 0x800_0000;
const SQES: u64 = 0x1000_0000;

/// The two queues have their fields at different offsets, so that one mapping can hold both.
type Field = (u64, u32);
const SQ_HEAD: Field = (SQ_RING, 0);
const SQ_TAIL: Field = (SQ_RING, 4);
const SQ_FLAGS: Field = (SQ_RING, 16);
const SQ_DROPPED: Field = (SQ_RING, 20);
const CQ_HEAD: Field = (CQ_RING, 24);
const CQ_TAIL: Field = (CQ_RING, 28);
const CQ_FLAGS: Field = (CQ_RING, 44);
const CQES: u32 = 64;

const SQ_CQ_OVERFLOW: u32 = 2;
const CQ_EVENTFD_DISABLED: u32 = 1;

#[derive(Default)]
pub(super) struct Ring {
    /// The ID of the only process that can use it.
    owner: u32,
    sq_entries: u32,
    cq_entries: u32,
    /// Where each part is mapped.
    parts: BTreeMap<u64, u64>,
    /// The completions for which the queue has had no room.
    overflow: VecDeque<[u64; 2]>,
    /// How many requests other than timeouts have completed.
    completed: u64,
    /// The chains of linked requests that wait for a drain, and whether one that drains is running.
    deferred: VecDeque<VecDeque<Request>>,
    is_draining: bool,
    /// What the program has registered.
    files: Vec<Option<ObjectId>>,
    buffers: Vec<Range<u64>>,
    counter: Option<ObjectId>,
}

impl Kernel {
    fn ring(&mut self, id: ObjectId) -> &mut Ring {
        match self.io.kind(id) {
            Kind::Ring(ring) => ring,
            _ => unreachable!("workers end with their ring"),
        }
    }

    /// The memory that holds a field, and its address, if it is still mapped.
    fn locate(&self, id: ObjectId, (part, offset): Field) -> Result<(&AddressSpace, u64)> {
        let Kind::Ring(ring) = &self.io.objects[id].kind else { return Err(EOPNOTSUPP) };
        let start = ring.parts.get(&part).or(ring.parts.get(&SQ_RING).filter(|_| part == CQ_RING));
        let address = start.ok_or(EFAULT)? + u64::from(offset);
        let (_, owner) =
            self.processes.iter().find(|(_, it)| it.pid == ring.owner).ok_or(EFAULT)?;
        if owner.memory.marks.rings.contains(address) {
            Ok((&owner.memory, address))
        } else {
            Err(EFAULT)
        }
    }

    fn field<T: bytemuck::Pod>(&self, id: ObjectId, field: Field) -> Result<T> {
        self.locate(id, field).and_then(|(memory, address)| memory.read(address))
    }

    fn set_field<T: bytemuck::Pod>(&self, id: ObjectId, field: Field, value: T) -> Result<()> {
        self.locate(id, field).and_then(|(memory, address)| memory.write(address, value))
    }

    /// How many completions the program has yet to take from the queue.
    pub(super) fn completions(&self, id: ObjectId) -> Result<u32> {
        Ok(self.field::<u32>(id, CQ_TAIL)?.wrapping_sub(self.field(id, CQ_HEAD)?))
    }

    pub fn io_uring_setup(&mut self, entries: u32, parameters: u64) -> Answer {
        const SQPOLL: u32 = 2;
        const CQSIZE: u32 = 8;
        const CLAMP: u32 = 16;
        const ATTACH_WQ: u32 = 32;
        /// `SINGLE_MMAP`, `NODROP`, `SUBMIT_STABLE`, `RW_CUR_POS`, `CUR_PERSONALITY`, `FAST_POLL`,
        /// `POLL_32BITS` and `EXT_ARG`.
        const FEATURES: u32 = 0x17f;
        let [_, wanted, flags]: [u32; 3] = self.memory().read(parameters)?;
        if flags & !(CQSIZE | CLAMP | ATTACH_WQ) != 0 {
            return Err(Stop::Refused(if flags & SQPOLL != 0 { EPERM } else { EINVAL }));
        }
        let size = |wanted: u32, most: u32| match wanted {
            1.. if wanted <= most || flags & CLAMP != 0 => Ok(wanted.min(most).next_power_of_two()),
            _ => Err(EINVAL),
        };
        let sq_entries = size(entries, ENTRIES_MAX)?;
        let cq_entries =
            if flags & CQSIZE == 0 { 2 * sq_entries } else { size(wanted, 2 * ENTRIES_MAX)? };
        if cq_entries < sq_entries {
            return fail(EINVAL);
        }
        let offsets: [[u32; 10]; 2] = [
            [0, 4, 8, 12, SQ_FLAGS.1, SQ_DROPPED.1, CQES + 16 * cq_entries, 0, 0, 0],
            [CQ_HEAD.1, CQ_TAIL.1, 32, 36, 40, CQES, CQ_FLAGS.1, 0, 0, 0],
        ];
        self.memory().write(parameters, [sq_entries, cq_entries])?;
        self.memory().write(parameters + 20, FEATURES)?;
        self.memory().write(parameters + 40, offsets)?;
        let ring = Ring { owner: self.process().pid, sq_entries, cq_entries, ..Ring::default() };
        self.open_object(Kind::Ring(Box::new(ring)), libc::O_RDWR | libc::O_CLOEXEC)
    }

    /// Makes new pages one of a ring's parts, if the descriptor is a ring's. Says whether it is.
    pub fn map_ring(
        &mut self,
        descriptor: i32,
        part: u64,
        range: Range<u64>,
    ) -> std::result::Result<bool, Stop> {
        let id = match self.ring_of(descriptor) {
            Err(Stop::Error(_)) => return Ok(false),
            id => id?,
        };
        let ring = self.ring(id);
        if ![SQ_RING, CQ_RING, SQES].contains(&part)
            || ring.parts.insert(part, range.start).is_some()
        {
            return unsupported(
                "an unknown part of an io_uring, or one that has been mapped before",
            );
        }
        let sizes = [ring.sq_entries, ring.cq_entries].map(|it| [0, 0, it - 1, it, 0, 0]);
        self.process_mut().memory.marks.rings.set(range, true);
        if part != SQES {
            self.set_field(id, (part, 0), sizes)?;
        }
        Ok(true)
    }

    fn ring_of(&self, descriptor: i32) -> std::result::Result<ObjectId, Stop> {
        let id = self.object_of(descriptor)?;
        match &self.io.objects[id].kind {
            Kind::Ring(ring) if ring.owner == self.process().pid => Ok(id),
            Kind::Ring(_) => unsupported("another process's io_uring"),
            _ => fail(EOPNOTSUPP),
        }
    }

    /// Moves as many completions to the program's queue as that has room for.
    fn flush_completions(&mut self, id: ObjectId) -> Result<()> {
        let entries = self.ring(id).cq_entries;
        while self.completions(id)? < entries
            && let Some(completion) = self.ring(id).overflow.pop_front()
        {
            let tail: u32 = self.field(id, CQ_TAIL)?;
            self.set_field(id, (CQ_RING, CQES + 16 * (tail % entries)), completion)?;
            self.set_field(id, CQ_TAIL, tail.wrapping_add(1))?;
            self.notify(id);
            if let Some(counter) = self.ring(id).counter
                && self.field::<u32>(id, CQ_FLAGS)? & CQ_EVENTFD_DISABLED == 0
            {
                self.add_to_counter(counter, &1u64.to_le_bytes())?;
            }
        }
        let flags = if self.ring(id).overflow.is_empty() { 0 } else { SQ_CQ_OVERFLOW };
        self.set_field(id, SQ_FLAGS, flags)
    }
}

impl Running<'_> {
    pub fn io_uring_enter(
        &mut self,
        [descriptor, most, wanted, flags, argument, _]: [u64; 6],
    ) -> Answer {
        const GETEVENTS: u32 = 1;
        const EXT_ARG: u32 = 8;
        let (id, flags) = (self.ring_of(descriptor as i32)?, flags as u32);
        if flags >= 2 * EXT_ARG {
            return Err(Stop::Refused(EINVAL));
        }
        self.flush_completions(id)?;
        // A call that has waited has a deadline, and must not submit again.
        if !self.call().has_deadline() {
            self.call().progress = self.submit(id, most as u32)?;
        }
        let submitted = self.call().progress as u64;
        let is_done = flags & GETEVENTS == 0 || submitted < u64::from(most as u32);
        if is_done || self.completions(id)? >= self.ring(id).cq_entries.min(wanted as u32) {
            return Ok(submitted);
        }
        let [mask, _, timeout] =
            if flags & EXT_ARG == 0 { [argument, 0, 0] } else { self.memory().read(argument)? };
        self.set_timeout(timeout, 1)?;
        self.mask_during_call(mask)?;
        self.wait_or(
            Wait::Object(id),
            if submitted > 0 { Ok(submitted) } else { fail(Errno(libc::ETIME)) },
        )
    }

    /// Takes up to `most` requests from the submission queue, and says how many that was.
    fn submit(&mut self, id: ObjectId, most: u32) -> std::result::Result<usize, Stop> {
        let Ring { sq_entries, cq_entries, .. } = *self.ring(id);
        let (mut head, tail): (u32, u32) = (self.field(id, SQ_HEAD)?, self.field(id, SQ_TAIL)?);
        let (mut chain, mut count) = (VecDeque::new(), 0);
        for _ in 0..tail.wrapping_sub(head).min(most).min(sq_entries) {
            let index: u32 =
                self.field(id, (SQ_RING, CQES + 16 * cq_entries + 4 * (head % sq_entries)))?;
            head = head.wrapping_add(1);
            if index >= sq_entries {
                self.set_field(id, SQ_DROPPED, self.field::<u32>(id, SQ_DROPPED)?.wrapping_add(1))?;
                break;
            }
            let request = self.prepare(id, self.field(id, (SQES, 64 * index))?)?;
            let is_last = !request.is_linked();
            chain.push_back(request);
            if is_last {
                self.ring(id).deferred.push_back(std::mem::take(&mut chain));
            }
            count += 1;
        }
        self.ring(id).deferred.extend(Some(chain).filter(|it| !it.is_empty()));
        self.set_field(id, SQ_HEAD, head)?;
        self.start_deferred(id);
        Ok(count)
    }

    pub fn io_uring_register(
        &mut self,
        descriptor: i32,
        command: u32,
        array: u64,
        count: u32,
    ) -> Answer {
        const BUFFERS: u32 = 0;
        const NO_BUFFERS: u32 = 1;
        const FILES: u32 = 2;
        const NO_FILES: u32 = 3;
        const EVENTFD: u32 = 4;
        const NO_EVENTFD: u32 = 5;
        const FILES_UPDATE: u32 = 6;
        const PROBE: u32 = 8;
        let id = self.ring_of(descriptor)?;
        let ring = self.ring(id);
        match command {
            BUFFERS | FILES | FILES_UPDATE if !(1..=ENTRIES_MAX).contains(&count) => {
                return fail(EINVAL);
            }
            BUFFERS if ring.buffers.is_empty() => {
                let buffer = |index: u32| {
                    let [start, length]: [u64; 2] =
                        self.memory().read(array.wrapping_add(16 * u64::from(index)))?;
                    Ok(start..start.checked_add(length).ok_or(EFAULT)?)
                };
                self.ring(id).buffers = (0..count).map(buffer).collect::<Result<_>>()?;
            }
            FILES if ring.files.is_empty() => {
                self.ring(id).files = self.hold_files(array, count)?
            }
            EVENTFD if ring.counter.is_none() => {
                let counter = self.object_of(self.memory().read(array)?)?;
                let Kind::Counter(_) = self.io.kind(counter) else { return fail(EINVAL) };
                self.ring(id).counter = self.hold_files(array, 1)?[0];
            }
            BUFFERS | FILES | EVENTFD => return fail(EBUSY),
            NO_BUFFERS if !ring.buffers.is_empty() => ring.buffers.clear(),
            NO_FILES if !ring.files.is_empty() => {
                std::mem::take(&mut ring.files)
                    .into_iter()
                    .flatten()
                    .for_each(|it| self.release(it));
            }
            NO_BUFFERS | NO_FILES => return fail(ENXIO),
            NO_EVENTFD => ring.counter.take().ok_or(ENXIO).map(|it| self.release(it))?,
            FILES_UPDATE => {
                let [first, descriptors]: [u64; 2] = self.memory().read(array)?;
                let places = first as u32 as usize..first as u32 as usize + count as usize;
                self.ring(id).files.get(places.clone()).ok_or(EINVAL)?;
                let new = self.hold_files(descriptors, count)?;
                let old = Vec::from_iter(self.ring(id).files.splice(places, new).flatten());
                old.into_iter().for_each(|it| self.release(it));
                return Ok(count.into());
            }
            PROBE => {
                let count = count.min(u32::from(operations::LAST) + 1) as u8;
                self.memory().write(array, [operations::LAST, count])?;
                for opcode in 0..count {
                    let entry = [opcode, 0, operations::is_emulated(opcode).into(), 0];
                    self.memory().write(array + 16 + 8 * u64::from(opcode), entry)?;
                }
            }
            _ => return Err(Stop::Refused(EINVAL)),
        }
        Ok(0)
    }

    /// Takes a reference to the object of each descriptor in an array. Minus one stands for none.
    fn hold_files(
        &mut self,
        array: u64,
        count: u32,
    ) -> std::result::Result<Vec<Option<ObjectId>>, Stop> {
        let mut files = Vec::new();
        for index in 0..u64::from(count) {
            files.push(match self.memory().read(array.wrapping_add(4 * index))? {
                -1 => None,
                -2 => return unsupported("IORING_REGISTER_FILES_SKIP"),
                descriptor => Some(self.object_other_than_ring(descriptor)?),
            });
        }
        files.iter().flatten().for_each(|&it| self.io.objects[it].references += 1);
        Ok(files)
    }

    fn object_other_than_ring(&self, descriptor: i32) -> Result<ObjectId> {
        let id = self.object_of(descriptor)?;
        if matches!(self.io.objects[id].kind, Kind::Ring(_)) { Err(EBADF) } else { Ok(id) }
    }

    /// Drops the requests of a ring that has been closed, and returns the objects that it held.
    pub(super) fn close_ring(&mut self, id: ObjectId, ring: Ring) -> Vec<ObjectId> {
        let mut requests = Vec::from_iter(ring.deferred.into_iter().flatten());
        for worker in self.workers_of(id, |_| true) {
            requests.extend(self.end_worker(worker).into_iter().flat_map(|it| it.into_requests()));
        }
        if self.processes.get(self.current_process).is_some_and(|it| it.pid == ring.owner) {
            requests.iter().for_each(|it| self.free_copies(it));
        }
        ring.files.into_iter().flatten().chain(ring.counter).collect()
    }
}
