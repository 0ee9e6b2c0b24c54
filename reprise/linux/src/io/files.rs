//! Open files on the simulated disk.

use super::syncs::SyncFailures;
use super::{Kind, ObjectId, Transfer};
use crate::errno::*;
use crate::kernel::{Answer, Kernel, Stop, fail, unsupported};
use crate::sys::PAGE;
use reprise_host::{DiskError, File};
use std::ops::Range;
use std::sync::Arc;

#[derive(Clone)]
pub(super) struct OpenFile {
    pub handle: Arc<dyn File>,
    pub inode: u64,
    pub offset: u64,
    /// The path by which it was opened.
    pub path: String,
    pub failures: SyncFailures,
}

pub(super) fn errno(error: DiskError) -> Errno {
    match error {
        DiskError::NotFound => ENOENT,
        DiskError::Full => ENOSPC,
        _ => EIO,
    }
}

pub(super) fn size_of(file: &dyn File) -> u64 {
    file.metadata().map_or(0, |metadata| metadata.size)
}

/// The simulated disk would answer a longer file with `ENOSPC`, however sparse it is.
pub(crate) const FILE_BYTES_MAX: u64 = 16 << 30;

pub(super) fn supported_size(size: u64) -> Answer {
    if size as i64 > FILE_BYTES_MAX as i64 {
        unsupported("a file of over 16 GiB")
    } else {
        Ok(size)
    }
}

impl OpenFile {
    pub fn size(&self) -> u64 {
        size_of(&*self.handle)
    }

    pub fn read(&mut self, at: Option<u64>, most: usize, bytes: &mut Vec<u8>) -> Result<()> {
        let start = at.unwrap_or(self.offset);
        bytes.resize(most.min(self.size().saturating_sub(start) as usize), 0);
        if !bytes.is_empty() {
            self.handle.read(start, bytes).map_err(errno)?;
        }
        self.offset += if at.is_none() { bytes.len() as u64 } else { 0 };
        Ok(())
    }
}

impl Kernel {
    pub fn is_on_disk(&self, descriptor: i32) -> bool {
        let kind = self.object_of(descriptor).map(|id| &self.io.objects[id].kind);
        matches!(kind, Ok(Kind::File(_) | Kind::Directory(_)))
    }

    pub fn is_zeros(&self, descriptor: i32) -> bool {
        self.object_of(descriptor).is_ok_and(|id| matches!(self.io.objects[id].kind, Kind::Zero))
    }

    pub(super) fn offset_of(&mut self, id: ObjectId) -> Option<&mut u64> {
        match self.io.kind(id) {
            Kind::File(file) => Some(&mut file.offset),
            Kind::ReadOnly(file) => Some(&mut file.offset),
            _ => None,
        }
    }

    /// Like some real file systems, this reports no holes.
    pub fn lseek(&mut self, descriptor: i32, distance: i64, whence: i32) -> Answer {
        let id = self.opened_object(descriptor)?;
        let (size, offset) = match self.io.kind(id) {
            Kind::File(file) => (file.size(), &mut file.offset),
            Kind::ReadOnly(file) => (file.size(), &mut file.offset),
            Kind::Directory(directory) => {
                if (distance, whence) == (0, libc::SEEK_SET) {
                    directory.entries = None;
                }
                (0, &mut directory.position)
            }
            Kind::Null | Kind::Zero | Kind::Full | Kind::Random | Kind::Choices => return Ok(0),
            _ => return fail(ESPIPE),
        };
        let target = match whence {
            libc::SEEK_DATA | libc::SEEK_HOLE if distance as u64 >= size => {
                return fail(ENXIO);
            }
            libc::SEEK_SET | libc::SEEK_DATA => Some(distance),
            libc::SEEK_CUR => (*offset as i64).checked_add(distance),
            libc::SEEK_END => (size as i64).checked_add(distance),
            libc::SEEK_HOLE => Some(size as i64),
            _ => None,
        };
        *offset = target.and_then(|it| u64::try_from(it).ok()).ok_or(EINVAL)?;
        Ok(*offset)
    }

    /// Gives the part of the file that it wrote, which on a full disk may be short.
    pub(super) fn write_file(
        &mut self,
        id: ObjectId,
        transfer: &Transfer,
        bytes: &[u8],
    ) -> Result<Range<u64>> {
        let at = transfer.offset;
        let object = &mut self.io.objects[id];
        let Kind::File(file) = &mut object.kind else { return Err(EINVAL) };
        let start = if transfer.appends || object.flags & libc::O_APPEND != 0 {
            file.size()
        } else {
            at.unwrap_or(file.offset)
        };
        if bytes.is_empty() {
            return Ok(start..start);
        }
        let written = match transfer.syncs_with(object.flags) {
            true => file.handle.write_some_to_sync(start, bytes),
            false => file.handle.write_some(start, bytes),
        };
        let count = written.map_err(errno)?;
        if at.is_none() {
            file.offset = start + count as u64;
        }
        let (inode, size) = (file.inode, file.size());
        self.touch(inode);
        self.update_mappings(inode, size, start, &bytes[..count]);
        Ok(start..start + count as u64)
    }

    pub(super) fn resize(&mut self, file: &dyn File, size: u64) -> Result<()> {
        i64::try_from(size).or(Err(EINVAL))?;
        let metadata = file.metadata().filter(|it| !it.is_directory).ok_or(EISDIR)?;
        if size != metadata.size {
            file.resize_sparsely(size).map_err(errno)?;
            self.update_mappings(metadata.inode, size, 0, &[]);
        } else {
            file.release(size..u64::MAX);
        }
        self.touch(metadata.inode);
        Ok(())
    }

    /// The file behind a descriptor that is open for writing. Devices that ignore changes have none.
    fn writable_file(
        &mut self,
        descriptor: i32,
        otherwise: Errno,
    ) -> Result<Option<Arc<dyn File>>> {
        let object = &self.io.objects[self.opened_object(descriptor)?];
        match &object.kind {
            _ if object.flags & libc::O_ACCMODE == libc::O_RDONLY => Err(otherwise),
            Kind::File(file) => Ok(Some(file.handle.clone())),
            Kind::Output(crate::Stream::Sdk) => Ok(None),
            _ => Err(otherwise),
        }
    }

    pub fn ftruncate(&mut self, descriptor: i32, size: u64) -> Answer {
        if let Some(file) = self.writable_file(descriptor, EINVAL)? {
            self.resize(&*file, supported_size(size)?)?;
        }
        Ok(0)
    }

    /// The range may be huge, and mostly a hole already. A hole is not written, since that takes room.
    fn zero(&mut self, file: &dyn File, range: Range<u64>) -> Result<()> {
        const STEP: u64 = 1 << 20;
        let metadata = file.metadata().ok_or(EIO)?;
        let end = range.end.min(metadata.size);
        for mut at in (range.start / PAGE * PAGE..end).step_by(STEP as usize) {
            let mut found = vec![0; STEP.min(end - at) as usize];
            file.read(at, &mut found).map_err(errno)?;
            let has_data = |page: &[u8]| page != &[0; PAGE as usize][..page.len()];
            let pages = Vec::from_iter(found.chunks(PAGE as usize).map(has_data));
            for run in pages.chunk_by(bool::eq) {
                let start = at.max(range.start);
                at = end.min(at + run.len() as u64 * PAGE);
                if run[0] && start < at {
                    let zeros = vec![0; (at - start) as usize];
                    file.write_some(start, &zeros).map_err(errno)?;
                    self.update_mappings(metadata.inode, metadata.size, start, &zeros);
                }
            }
        }
        Ok(())
    }

    pub fn fallocate(&mut self, descriptor: i32, mode: i32, offset: u64, length: u64) -> Answer {
        use libc::{FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE};
        self.opened_object(descriptor)?;
        if (offset as i64) < 0 || length as i64 <= 0 {
            return fail(EINVAL);
        } else if mode == FALLOC_FL_PUNCH_HOLE {
            return fail(EOPNOTSUPP);
        }
        let Some(file) = self.writable_file(descriptor, EBADF)? else { return Ok(0) };
        let (metadata, end) = (file.metadata().ok_or(EIO)?, offset + length);
        match mode & !FALLOC_FL_KEEP_SIZE {
            FALLOC_FL_PUNCH_HOLE => {
                self.zero(&*file, offset..end)?;
                file.release(offset.next_multiple_of(PAGE)..end / PAGE * PAGE);
            }
            kind @ (0 | FALLOC_FL_ZERO_RANGE) => {
                file.reserve(offset..supported_size(end)?).map_err(errno)?;
                if kind == FALLOC_FL_ZERO_RANGE {
                    self.zero(&*file, offset..end)?;
                }
            }
            _ => return Err(Stop::Refused(EOPNOTSUPP)),
        }
        if mode & FALLOC_FL_KEEP_SIZE == 0 && end > metadata.size {
            self.resize(&*file, end)?;
        }
        self.touch(metadata.inode);
        Ok(0)
    }

    /// Only dropping the cache makes a difference: after a failed sync, it shows what the device
    /// really holds. It is dropped for the whole file, whatever the range.
    pub fn fadvise(&mut self, descriptor: i32, advice: i32) -> Answer {
        let id = self.opened_object(descriptor)?;
        match (self.io.kind(id), advice) {
            (Kind::File(file), libc::POSIX_FADV_DONTNEED) => {
                file.handle.drop_cache().map_err(errno)?
            }
            (Kind::Channel(_), _) => return fail(ESPIPE),
            _ => {}
        }
        Ok(0)
    }
}
