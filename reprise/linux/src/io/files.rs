//! Open files on the simulated disk.

use super::{Kind, ObjectId};
use crate::errno::*;
use crate::kernel::{Answer, Kernel, Running, Stop, Wait, fail};
use reprise_host::{DiskError, File};
use std::sync::Arc;

pub(super) struct OpenFile {
    pub handle: Arc<dyn File>,
    pub inode: u64,
    pub offset: u64,
    /// The path by which it was opened.
    pub path: String,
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

    pub(super) fn offset_of(&mut self, id: ObjectId) -> Option<&mut u64> {
        match self.io.kind(id) {
            Kind::File(file) => Some(&mut file.offset),
            Kind::ReadOnly(file) => Some(&mut file.offset),
            _ => None,
        }
    }

    /// Files have no holes.
    pub fn lseek(&mut self, descriptor: i32, distance: i64, whence: i32) -> Answer {
        let id = self.object_of(descriptor)?;
        let (size, offset) = match self.io.kind(id) {
            Kind::File(file) => (file.size(), &mut file.offset),
            Kind::ReadOnly(file) => (file.size(), &mut file.offset),
            Kind::Directory(directory) => {
                if (distance, whence) == (0, libc::SEEK_SET) {
                    directory.entries = None;
                }
                (0, &mut directory.position)
            }
            Kind::Null | Kind::Zero | Kind::Random => return Ok(0),
            _ => return fail(ESPIPE),
        };
        let target = match whence {
            libc::SEEK_DATA | libc::SEEK_HOLE if distance as u64 >= size => {
                return fail(Errno(libc::ENXIO));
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

    pub(super) fn write_file(&mut self, id: ObjectId, at: Option<u64>, bytes: &[u8]) -> Result<()> {
        let object = &mut self.io.objects[id];
        let Kind::File(file) = &mut object.kind else { return Err(EINVAL) };
        let start = if object.flags & libc::O_APPEND != 0 {
            file.size()
        } else {
            at.unwrap_or(file.offset)
        };
        if bytes.is_empty() {
            return Ok(());
        }
        file.handle.write(start, bytes).map_err(errno)?;
        if at.is_none() {
            file.offset = start + bytes.len() as u64;
        }
        let inode = file.inode;
        self.touch(inode);
        self.update_mappings(inode, start, bytes);
        Ok(())
    }

    pub(super) fn resize(&mut self, file: &dyn File, size: u64) -> Result<()> {
        i64::try_from(size).or(Err(EINVAL))?;
        let metadata = file.metadata().filter(|it| !it.is_directory).ok_or(EISDIR)?;
        if size != metadata.size {
            file.resize(size).map_err(errno)?;
            self.touch(metadata.inode);
            self.clear_mappings(metadata.inode, size..metadata.size);
        }
        Ok(())
    }

    /// The file behind a descriptor that is open for writing. Devices that ignore changes have none.
    fn writable_file(
        &mut self,
        descriptor: i32,
        otherwise: Errno,
    ) -> Result<Option<Arc<dyn File>>> {
        let object = &self.io.objects[self.object_of(descriptor)?];
        match &object.kind {
            _ if object.flags & libc::O_ACCMODE == libc::O_RDONLY => Err(otherwise),
            Kind::File(file) => Ok(Some(file.handle.clone())),
            Kind::Output(crate::Stream::Sdk) => Ok(None),
            _ => Err(otherwise),
        }
    }

    pub fn ftruncate(&mut self, descriptor: i32, size: u64) -> Answer {
        if let Some(file) = self.writable_file(descriptor, EINVAL)? {
            self.resize(&*file, size)?;
        }
        Ok(0)
    }

    pub fn fallocate(&mut self, descriptor: i32, mode: i32, offset: u64, length: u64) -> Answer {
        use libc::{FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE};
        let Some(file) = self.writable_file(descriptor, EBADF)? else { return Ok(0) };
        let (size, end) =
            (size_of(&*file), offset.checked_add(length).filter(|_| length > 0).ok_or(EINVAL)?);
        match mode & !FALLOC_FL_KEEP_SIZE {
            0 => {}
            FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE => {
                let (id, zeros) = (
                    self.object_of(descriptor)?,
                    vec![0; end.min(size).saturating_sub(offset) as usize],
                );
                let flags = std::mem::replace(&mut self.io.objects[id].flags, libc::O_WRONLY);
                let written = self.write_file(id, Some(offset), &zeros);
                self.io.objects[id].flags = flags;
                written?;
            }
            _ => return Err(Stop::Refused(EOPNOTSUPP)),
        }
        if mode & FALLOC_FL_KEEP_SIZE == 0 {
            self.resize(&*file, end.max(size))?;
        }
        Ok(0)
    }

    /// Answers the thread that waited for this sync, unless it has gone.
    pub fn finish_sync(&mut self, token: u64, result: std::result::Result<(), DiskError>) {
        let waiter = self
            .threads
            .iter_mut()
            .find(|(_, it)| it.wait == Some(Wait::Sync) && u64::from(it.ordinal) == token);
        let Some((id, thread)) = waiter else { return };
        if let (Err(error), Some(call)) = (result, &mut thread.call) {
            call.answer = Some(Err(errno(error)));
        }
        self.wake(id);
    }

    /// The whole node waits meanwhile.
    pub fn sync_everything(&mut self) -> Answer {
        let mut paths = vec![String::from("/")];
        while let Some(path) = paths.pop() {
            self.io.tree.open(&path).map_err(super::paths::errno)?.sync().map_err(errno)?;
            let entries = self.io.tree.list(&path).unwrap_or_default();
            paths.extend(entries.iter().map(|(name, _)| super::paths::join(&path, name)));
        }
        Ok(0)
    }
}

impl Running<'_> {
    /// `fdatasync` is the same, since a file's length is the only metadata that the disk keeps.
    pub fn fsync(&mut self, descriptor: i32) -> Answer {
        let id = self.object_of(descriptor)?;
        let handle = match self.io.kind(id) {
            Kind::File(file) => Some(file.handle.clone()),
            Kind::Directory(directory) => directory.handle.clone(),
            Kind::ReadOnly(_) | Kind::Output(crate::Stream::Sdk) => None,
            _ => return fail(EINVAL),
        };
        handle.map_or(Ok(0), |handle| self.sync_and_answer(&handle, 0))
    }

    /// Only dropping the cache makes a difference: after a failed sync, it shows what the device
    /// really holds. It is dropped for the whole file, whatever the range.
    pub fn fadvise(&mut self, descriptor: i32, advice: i32) -> Answer {
        let id = self.object_of(descriptor)?;
        if let (Kind::File(file), libc::POSIX_FADV_DONTNEED) = (self.io.kind(id), advice) {
            file.handle.drop_cache().map_err(errno)?;
        }
        Ok(0)
    }

    /// Makes the calling thread wait for a sync while the others run on.
    pub(super) fn sync_and_answer(&mut self, file: &Arc<dyn File>, answer: u64) -> Answer {
        let token = self.thread().ordinal.into();
        self.host.sync(file, token);
        self.call().answer = Some(Ok(answer));
        Err(Stop::Wait(Wait::Sync))
    }
}
