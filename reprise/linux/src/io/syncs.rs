//! Syncs, for which only the calling thread waits.
//!
//! A failed sync may have lost anybody's writes. So, as Linux has done since 4.13, the failure is
//! reported once to each open file, at its next sync.

use super::Kind;
use super::files::{OpenFile, errno};
use super::tmpfs::is_in_memory;
use crate::errno::{EINVAL, EIO, Result};
use crate::kernel::{Answer, Kernel, Running, Stop, Wait, fail};
use reprise_host::{DiskError, File};
use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

/// How many of an inode's syncs have failed, and of how many any open file has been told.
#[derive(Default)]
pub(super) struct FailureCounts {
    failed: Cell<u64>,
    reported: Cell<u64>,
}

/// An inode's failed syncs, and of how many one open file has been told.
#[derive(Clone, Default)]
pub(super) struct SyncFailures {
    of_inode: Rc<FailureCounts>,
    reported: Rc<Cell<u64>>,
}

impl SyncFailures {
    fn count(&self) {
        self.of_inode.failed.update(|count| count + 1);
    }

    fn report(&self) -> Result<()> {
        let count = self.of_inode.failed.get();
        self.of_inode.reported.set(count);
        if self.reported.replace(count) == count { Ok(()) } else { Err(EIO) }
    }
}

pub(super) struct Sync {
    file: Arc<dyn File>,
    failures: SyncFailures,
}

/// A sync that has begun.
pub(super) struct PendingSync {
    failures: SyncFailures,
    /// The ordinal of the thread that waits for it.
    thread: u32,
}

impl OpenFile {
    /// A sync of the pages that hold these bytes, or else of the whole file.
    pub(super) fn sync_of(&self, bytes: Option<Range<u64>>) -> Sync {
        let part = bytes.and_then(|bytes| self.handle.part(bytes));
        Sync { file: part.unwrap_or_else(|| self.handle.clone()), failures: self.failures.clone() }
    }
}

impl Kernel {
    /// The record for a file that is being opened. It is told of an earlier failure only if
    /// nobody has been.
    pub(super) fn sync_failures(&mut self, inode: u64) -> SyncFailures {
        let of_inode = self.io.sync_failures.entry(inode).or_default().clone();
        SyncFailures { reported: Rc::new(Cell::new(of_inode.reported.get())), of_inode }
    }

    /// Notes the end of a sync. The thread, unless it has gone, is answered after its last one.
    pub fn finish_sync(&mut self, token: u64, result: std::result::Result<(), DiskError>) {
        let Some(sync) = self.io.syncs.remove(token as usize) else { return };
        if result.is_err() {
            sync.failures.count();
        }
        let is_last = !self.io.syncs.iter().any(|(_, it)| it.thread == sync.thread);
        let waiter = self.threads.iter_mut().find(|(_, it)| it.ordinal == sync.thread);
        let Some((id, thread)) = waiter else { return };
        if let (Err(error), Some(call)) = (sync.failures.report(), &mut thread.call) {
            call.answer = Some(Err(error));
        }
        if is_last {
            self.wake(id);
        }
    }

    /// The whole node waits meanwhile. One file's failure does not keep the others from the disk.
    pub fn sync_everything(&mut self) -> Answer {
        let (mut paths, mut answer) = (vec![String::from("/")], Ok(0));
        while let Some(path) = paths.pop() {
            let file = self.io.tree.open(&path).map_err(super::paths::errno)?;
            if let Err(error) = file.sync() {
                answer = fail(errno(error));
                file.metadata().inspect(|it| self.sync_failures(it.inode).count());
            }
            let entries = super::paths::found(self.io.tree.list(&path))?.unwrap_or_default();
            paths.extend(entries.iter().map(|(name, _)| super::paths::join(&path, name)));
        }
        answer
    }
}

impl Running<'_> {
    /// `fdatasync` is the same, since a file's length is the only metadata that the disk keeps.
    pub fn fsync(&mut self, descriptor: i32) -> Answer {
        let id = self.opened_object(descriptor)?;
        let sync = match self.io.kind(id) {
            Kind::File(file) => Some(file.sync_of(None)),
            Kind::Directory(directory) => {
                directory.handle.clone().map(|file| Sync { file, failures: Default::default() })
            }
            Kind::ReadOnly(_) | Kind::Output(crate::Stream::Sdk) => None,
            _ => return fail(EINVAL),
        };
        self.sync_and_answer(Vec::from_iter(sync), 0)
    }

    /// Makes the calling thread wait for these syncs while the others run on.
    pub(super) fn sync_and_answer(&mut self, mut syncs: Vec<Sync>, answer: u64) -> Answer {
        syncs.retain(|it| !it.file.metadata().is_some_and(|it| is_in_memory(it.inode)));
        // Nobody waits for another machine's disk.
        let is_visited = |sync: &mut Sync| {
            sync.file.metadata().is_none_or(|file| reprise_host::split_inode(file.inode).is_some())
        };
        for visited in Vec::from_iter(syncs.extract_if(.., is_visited)) {
            visited.file.sync().map_err(errno)?;
        }
        if syncs.is_empty() {
            return Ok(answer);
        }
        for Sync { file, failures } in syncs {
            let thread = self.thread().ordinal;
            let token = self.io.syncs.insert(PendingSync { failures, thread });
            self.host.sync(&file, token as u64);
        }
        self.call().answer = Some(Ok(answer));
        Err(Stop::Wait(Wait::Sync))
    }
}
