//! Advisory file locks: `flock`, and the two kinds of `fcntl` lock.

use super::{Io, Kind, ObjectId};
use crate::errno::{EAGAIN, EBADF, EINVAL, Errno};
use crate::kernel::{Answer, Kernel, ProcessId, Stop, Wait, fail};
use std::cell::RefMut;
use std::ops::Range;

/// Marks the common number of a file that machines share, which no other file's number has.
const SHARED: u64 = 1 << 63;
/// No machine can wake another's threads, so those look so often whether its lock is free.
const LOOK_AGAIN_NANOS: u64 = 2_000_000;

#[derive(Clone, Copy, PartialEq)]
enum Owner {
    /// A lock of `flock`. These never conflict with the other two kinds.
    WholeFile(ObjectId),
    Object(ObjectId),
    Process(ProcessId),
}

#[derive(Clone)]
pub(crate) struct Lock {
    inode: u64,
    owner: Owner,
    bytes: Range<u64>,
    is_exclusive: bool,
}

impl Lock {
    fn conflicts_with(&self, other: &Lock) -> bool {
        self.owner != other.owner && self.excludes(other)
    }

    /// Whether the two cannot have different owners.
    fn excludes(&self, other: &Lock) -> bool {
        let is_whole = |lock: &Lock| matches!(lock.owner, Owner::WholeFile(_));
        (self.inode, is_whole(self)) == (other.inode, is_whole(other))
            && (self.is_exclusive || other.is_exclusive)
            && self.bytes.start < other.bytes.end
            && other.bytes.start < self.bytes.end
    }
}

impl Io {
    fn locks(&self) -> RefMut<'_, Vec<Lock>> {
        self.public.locks.borrow_mut()
    }

    /// Drops a process's locks on one file, or on all.
    pub fn drop_process_locks(&mut self, process: ProcessId, inode: Option<u64>) {
        self.locks().retain(|lock| {
            lock.owner != Owner::Process(process) || inode.is_some_and(|inode| inode != lock.inode)
        });
    }
}

impl Kernel {
    /// The number by which locks know an object's file.
    fn locked_file(&self, id: ObjectId) -> u64 {
        let common = match &self.io.objects[id].kind {
            Kind::File(file) => self.common_number(&file.path, file.inode),
            Kind::Directory(directory) => {
                let found = directory.handle.as_ref().and_then(|handle| handle.metadata());
                found.and_then(|found| self.common_number(&directory.path, found.inode))
            }
            _ => None,
        };
        common.map_or_else(|| self.inode_of(id), |common| SHARED | common)
    }

    fn conflict_here(&self, wanted: &Lock) -> Option<Lock> {
        self.io.locks().iter().find(|held| held.conflicts_with(wanted)).cloned()
    }

    /// Its owner means nothing on this machine.
    fn conflict_elsewhere(&self, wanted: &Lock) -> Option<Lock> {
        (wanted.inode & SHARED != 0).then_some(())?;
        self.neighbours().find_map(|neighbour| {
            neighbour.locks.borrow().iter().find(|held| held.excludes(wanted)).cloned()
        })
    }

    /// Closing any descriptor of a file drops the process's locks on that.
    pub(super) fn unlock_on_close(&mut self, id: ObjectId) {
        if !self.io.locks().is_empty() && self.io.objects[id].flags & libc::O_PATH == 0 {
            let inode = self.locked_file(id);
            self.io.drop_process_locks(self.current_process, Some(inode));
            self.wake_all(|wait| wait == Wait::Lock);
        }
    }

    pub(super) fn drop_object_locks(&mut self, id: ObjectId) {
        let count = self.io.locks().len();
        self.io
            .locks()
            .retain(|lock| lock.owner != Owner::WholeFile(id) && lock.owner != Owner::Object(id));
        if self.io.locks().len() < count {
            self.wake_all(|wait| wait == Wait::Lock);
        }
    }

    /// Whether waiting for a lock would close a cycle of processes. Linux looks for no other kind.
    fn would_deadlock(&self, wanted: &Lock) -> bool {
        let holder = |wanted: &Lock| {
            let held = self.conflict_here(wanted)?;
            matches!(held.owner, Owner::Process(_)).then_some(held.owner)
        };
        let next = |owner: &Owner| {
            let waiting = self.threads.iter().filter(|(_, it)| it.wait == Some(Wait::Lock));
            let mut wanted = waiting.filter_map(|(_, it)| it.call.as_ref()?.wanted_lock.as_ref());
            holder(wanted.find(|it| it.owner == *owner)?)
        };
        let chain = std::iter::successors(holder(wanted), next);
        let count = self.io.locks().len();
        chain.take(count).any(|owner| owner == wanted.owner)
    }

    /// Takes a lock or gives it up, in place of whatever its owner held on those bytes.
    fn change_lock(&mut self, lock: Lock, takes: bool, waits: bool) -> Answer {
        let is_held_elsewhere = takes && self.conflict_elsewhere(&lock).is_some();
        if is_held_elsewhere || takes && self.conflict_here(&lock).is_some() {
            if !waits {
                return fail(EAGAIN);
            }
            if self.would_deadlock(&lock) {
                return fail(Errno(libc::EDEADLK));
            }
            if is_held_elsewhere {
                self.try_again_after(LOOK_AGAIN_NANOS);
            }
            self.call().wanted_lock = Some(lock);
            return Err(Stop::Wait(Wait::Lock));
        }
        let own: Vec<_> = self
            .io
            .locks()
            .extract_if(.., |it| (it.inode, it.owner) == (lock.inode, lock.owner))
            .collect();
        for held in own {
            let (before, after) = (
                held.bytes.start..held.bytes.end.min(lock.bytes.start),
                held.bytes.start.max(lock.bytes.end)..held.bytes.end,
            );
            let rest = [before, after].into_iter().filter(|bytes| !bytes.is_empty());
            self.io.locks().extend(rest.map(|bytes| Lock { bytes, ..held }));
        }
        self.io.locks().extend(takes.then_some(lock));
        self.wake_all(|wait| wait == Wait::Lock);
        Ok(0)
    }

    pub fn flock(&mut self, descriptor: i32, operation: i32) -> Answer {
        let id = self.opened_object(descriptor)?;
        let inode = self.locked_file(id);
        let is_exclusive = operation & libc::LOCK_EX != 0;
        let lock = Lock { inode, owner: Owner::WholeFile(id), bytes: 0..u64::MAX, is_exclusive };
        // Unlike `fcntl`, it gives up a lock of the other kind before it asks for this one.
        if self
            .io
            .locks()
            .iter()
            .any(|held| held.owner == lock.owner && held.is_exclusive != is_exclusive)
        {
            self.change_lock(Lock { bytes: lock.bytes.clone(), ..lock }, false, false)?;
        }
        self.change_lock(lock, operation & libc::LOCK_UN == 0, operation & libc::LOCK_NB == 0)
    }

    pub(super) fn lock_range(&mut self, id: ObjectId, command: i32, pointer: u64) -> Answer {
        use libc::{F_GETLK, F_OFD_GETLK, F_OFD_SETLKW, F_SETLKW, F_UNLCK, F_WRLCK};
        let [kind_and_whence, start, length]: [i64; 3] = self.memory().read(pointer)?;
        let (kind, inode) = (i32::from(kind_and_whence as i16), self.locked_file(id));
        let only_asks = matches!(command, F_GETLK | F_OFD_GETLK);
        match (kind, self.io.objects[id].flags & libc::O_ACCMODE) {
            (libc::F_RDLCK, libc::O_WRONLY) | (F_WRLCK, libc::O_RDONLY) if !only_asks => {
                return fail(EBADF);
            }
            (libc::F_RDLCK | F_WRLCK | F_UNLCK, _) => {}
            _ => return fail(EINVAL),
        }
        let origin = match (i32::from((kind_and_whence >> 16) as i16), self.io.kind(id)) {
            (libc::SEEK_CUR, Kind::File(file)) => file.offset,
            (libc::SEEK_END, Kind::File(file)) => file.size(),
            (libc::SEEK_SET..=libc::SEEK_END, _) => 0,
            _ => return fail(EINVAL),
        };
        let start = origin.checked_add_signed(start).ok_or(EINVAL)?;
        let end =
            if length == 0 { u64::MAX } else { start.checked_add_signed(length).ok_or(EINVAL)? };
        let owner = if command >= F_OFD_GETLK {
            Owner::Object(id)
        } else {
            Owner::Process(self.current_process)
        };
        let lock = Lock {
            inode,
            owner,
            bytes: start.min(end)..start.max(end),
            is_exclusive: kind == F_WRLCK,
        };
        if !only_asks {
            return self.change_lock(
                lock,
                kind != F_UNLCK,
                matches!(command, F_SETLKW | F_OFD_SETLKW),
            );
        }
        let elsewhere = self.conflict_elsewhere(&lock);
        let is_elsewhere = elsewhere.is_some();
        match &elsewhere.or_else(|| self.conflict_here(&lock)) {
            None => self.memory().write(pointer, F_UNLCK as i16)?,
            Some(Lock { owner, bytes, is_exclusive, .. }) => {
                let length = if bytes.end == u64::MAX { 0 } else { bytes.end - bytes.start };
                let pid = match *owner {
                    // That is how Linux names a process of another container.
                    Owner::Process(_) if is_elsewhere => 0,
                    Owner::Process(id) => self.processes[id].pid,
                    _ => u32::MAX,
                };
                self.memory()
                    .write(pointer, [(*is_exclusive).into(), bytes.start, length, pid.into()])?;
            }
        }
        Ok(0)
    }
}
