//! System V shared memory. A segment is a file in memory, and attaching it maps that file.
//!
//! Attachments are counted by looking at every process's mappings, so the count is right after a
//! `fork`, an `execve`, a `munmap` or a crash.

use super::SharedMapping;
use super::files::{OpenFile, errno, size_of, supported_size};
use super::permissions::permit;
use super::tmpfs::lock;
use crate::errno::{EEXIST, EINVAL, EIO, ENOENT, ENOSPC, Result};
use crate::kernel::{Answer, Kernel, Running, fail, unsupported};
use crate::memory::Purpose;
use crate::sys::PAGE;
use libc::{IPC_CREAT, IPC_EXCL, IPC_PRIVATE, R_OK, W_OK};
use reprise_host::File;
use std::collections::BTreeMap;
use std::sync::{Arc, MutexGuard};

const SEGMENTS_MAX: usize = 4_096;
/// The bit of a segment's mode which says that it goes with its last attachment.
const SHM_DEST: u32 = 0o1000;
const SHM_EXEC: i32 = 0o100_000;

#[derive(Clone)]
struct Segment {
    key: i32,
    file: Arc<dyn File>,
    inode: u64,
    /// What was asked for. The file has whole pages, all of whose bytes are shared.
    size: u64,
    mode: u32,
    /// In seconds: when it was last attached, detached and changed.
    times: [u64; 3],
    creator: u32,
    last_user: u32,
}

#[derive(Default)]
pub(super) struct Segments {
    by_id: BTreeMap<i32, Segment>,
    next_id: i32,
}

impl Kernel {
    fn attachments(&self, segment: &Segment) -> u64 {
        let mappings = self.processes.iter().flat_map(|(_, it)| &it.shared_mappings);
        mappings.filter(|it| it.inode() == segment.inode).count() as u64
    }

    /// The machine's segments, without those that were removed and are no longer attached.
    fn segments(&self) -> MutexGuard<'_, Segments> {
        let mut segments = lock(&self.io.volatile.segments);
        segments.by_id.retain(|_, it| it.mode & SHM_DEST == 0 || self.attachments(it) > 0);
        segments
    }

    fn segment(&self, id: i32, wanted: i32) -> Result<Segment> {
        let segment = self.segments().by_id.get(&id).cloned().ok_or(EINVAL)?;
        permit(segment.mode, wanted).map(|()| segment)
    }

    /// `change` gets the segment, the time and the caller's process ID.
    fn change_segment(&self, id: i32, change: impl FnOnce(&mut Segment, u64, u32)) {
        if let Some(segment) = self.segments().by_id.get_mut(&id) {
            change(segment, self.seconds(), self.process().pid);
        }
    }

    fn seconds(&self) -> u64 {
        crate::kernel::timespec(self.clock.wall())[0]
    }

    pub fn shmget(&mut self, key: i32, size: u64, flags: i32) -> Answer {
        let (mut segments, mode) = (self.segments(), flags & 0o777);
        match segments.by_id.iter().find(|(_, it)| it.key == key && key != IPC_PRIVATE) {
            Some(_) if flags & IPC_CREAT != 0 && flags & IPC_EXCL != 0 => return fail(EEXIST),
            Some((_, found)) if size > found.size => return fail(EINVAL),
            Some((&id, found)) => {
                permit(found.mode, mode >> 6 | mode >> 3 | mode)?;
                return Ok(id as u64);
            }
            None if key != IPC_PRIVATE && flags & IPC_CREAT == 0 => return fail(ENOENT),
            None if size as i64 <= 0 => return fail(EINVAL),
            None if flags & libc::SHM_HUGETLB != 0 => return fail(crate::errno::EPERM),
            None if segments.by_id.len() >= SEGMENTS_MAX => return fail(ENOSPC),
            None => {}
        }
        let (id, file) = (segments.next_id, self.io.volatile.files.unnamed_file());
        file.resize(supported_size(size)?.next_multiple_of(PAGE)).map_err(errno)?;
        let segment = Segment {
            key,
            inode: file.metadata().ok_or(EIO)?.inode,
            file,
            size,
            mode: mode as u32,
            times: [0, 0, self.seconds()],
            creator: self.process().pid,
            last_user: 0,
        };
        segments.by_id.insert(id, segment);
        segments.next_id += 1;
        Ok(id as u64)
    }

    pub fn shmctl(&mut self, id: i32, command: i32, record: u64) -> Answer {
        let crate::User { id: owner, group: its_group } = self.user();
        match command {
            libc::IPC_STAT => {
                let segment = self.segment(id, R_OK)?;
                let Segment { key, mode, times: [attached, detached, changed], .. } = segment;
                let permissions =
                    [key as u32, owner, its_group, owner, its_group, mode, 0, 0, 0, 0, 0, 0];
                let users = u64::from(segment.last_user) << 32 | u64::from(segment.creator);
                let (size, count) = (segment.size, self.attachments(&segment));
                self.memory().write(record, permissions)?;
                self.memory()
                    .write(record + 48, [size, attached, detached, changed, users, count, 0, 0])?;
            }
            libc::IPC_SET => {
                let [_, user, group, _, _, mode]: [u32; 6] = self.memory().read(record)?;
                self.segment(id, 0)?;
                if [user, group] != [owner, its_group] {
                    return unsupported("another owner");
                }
                self.change_segment(id, |it, now, _| {
                    (it.mode, it.times[2]) = (it.mode & !0o777 | mode & 0o777, now);
                });
            }
            libc::IPC_RMID => {
                self.segment(id, 0)?;
                self.change_segment(id, |it, _, _| {
                    (it.key, it.mode) = (IPC_PRIVATE, it.mode | SHM_DEST)
                });
            }
            _ => return unsupported(format_args!("command {command}")),
        }
        Ok(0)
    }
}

impl Running<'_> {
    pub fn shmat(&mut self, id: i32, address: u64, flags: i32) -> Answer {
        if flags & (libc::SHM_REMAP | SHM_EXEC) != 0 {
            return unsupported("SHM_REMAP or SHM_EXEC");
        }
        if !address.is_multiple_of(PAGE) && flags & libc::SHM_RND == 0 {
            return fail(EINVAL);
        }
        let (wanted, writes) = (address / PAGE * PAGE, flags & libc::SHM_RDONLY == 0);
        let Segment { file, inode, .. } =
            self.segment(id, if writes { R_OK | W_OK } else { R_OK })?;
        let length = size_of(&*file);
        let (memory, range) =
            (&mut self.process_mut().memory, wanted..wanted.saturating_add(length));
        if address != 0 && !memory.is_free(&range) {
            return if memory.owns(&range) {
                fail(EINVAL)
            } else {
                unsupported("a foreign address")
            };
        }
        let start = memory.map(wanted, length, Purpose::SharedFile)?;
        let (path, failures) = Default::default();
        let file = OpenFile { handle: file, inode, offset: 0, path, failures };
        self.share(SharedMapping::of_segment(start..start + length, file, writes))?;
        self.note_mapping(length);
        self.change_segment(id, |it, now, pid| (it.times[0], it.last_user) = (now, pid));
        Ok(start)
    }

    pub fn shmdt(&mut self, address: u64) -> Answer {
        let attached = |(&id, segment): (&i32, &Segment)| {
            let own =
                self.process().shared_mappings.iter().filter(|it| it.inode() == segment.inode);
            let parts = Vec::from_iter(own.filter_map(|it| it.pages_if_based_at(address)));
            (!parts.is_empty()).then_some((id, parts))
        };
        let (id, parts) = self.segments().by_id.iter().find_map(attached).ok_or(EINVAL)?;
        for part in parts {
            self.forget_shared_mappings(part.clone());
            self.process_mut().memory.unmap(part);
        }
        self.change_segment(id, |it, now, pid| (it.times[1], it.last_user) = (now, pid));
        Ok(0)
    }
}
