//! The data directory and its files.

use crate::os::{HostError, once_released};
use crate::{Disk, DiskError, File};
use rustix::fs::{Advice, fadvise};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

/// A directory that no other process can lock while this value lives. Only their owner can read
/// the files and directories that it makes.
pub struct Directory {
    path: PathBuf,
    /// The lock is on the directory itself, so there is no lock file to list or to go stale.
    handle: fs::File,
}

impl Directory {
    /// Locks a directory, first making it durably if it is missing.
    pub fn lock(path: &Path) -> Result<Directory, HostError> {
        let lock = || {
            create_durably(&std::path::absolute(path)?)?;
            let handle = fs::File::open(path)?;
            once_released(ErrorKind::WouldBlock, || Ok(handle.try_lock()?))?;
            Ok(Directory { path: path.into(), handle })
        };
        lock().map_err(|error: io::Error| match error.kind() {
            ErrorKind::WouldBlock => HostError::Locked(path.into()),
            _ => HostError::Directory(path.into(), error),
        })
    }

    fn open_file(&self, name: &str, create: bool) -> Result<Arc<dyn File>, DiskError> {
        let mut options = fs::File::options();
        options.read(true).write(true).create_new(create).mode(0o600);
        let file = options.open(self.path.join(name));
        Ok(Arc::new(RealFile { file: file.map_err(disk_error)?, synced: Mutex::new(Ok(())) }))
    }
}

fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    fs::File::open(parent)?.sync_all()
}

fn disk_error(error: io::Error) -> DiskError {
    match error.kind() {
        ErrorKind::NotFound => DiskError::NotFound,
        ErrorKind::UnexpectedEof => DiskError::PastEnd,
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
            DiskError::Full
        }
        _ => DiskError::Io(error.to_string()),
    }
}

impl Disk for Directory {
    fn create(&self, name: &str) -> Result<Arc<dyn File>, DiskError> {
        match self.remove(name) {
            Ok(()) | Err(DiskError::NotFound) => self.open_file(name, true),
            Err(error) => Err(error),
        }
    }

    fn free_bytes(&self) -> Option<u64> {
        rustix::fs::fstatvfs(&self.handle).ok().map(|it| it.f_bavail.saturating_mul(it.f_frsize))
    }

    fn open(&self, name: &str) -> Result<Arc<dyn File>, DiskError> {
        self.open_file(name, false)
    }

    fn list(&self) -> Result<Vec<String>, DiskError> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(disk_error)? {
            let entry = entry.map_err(disk_error)?;
            // Directories, such as lost+found, and names that are not text were not made by a node.
            if !entry.file_type().map_err(disk_error)?.is_dir() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), DiskError> {
        fs::rename(self.path.join(from), self.path.join(to)).map_err(disk_error)
    }

    fn remove(&self, name: &str) -> Result<(), DiskError> {
        fs::remove_file(self.path.join(name)).map_err(disk_error)
    }

    fn sync(&self) -> Result<(), DiskError> {
        self.handle.sync_all().map_err(disk_error)
    }
}

struct RealFile {
    file: fs::File,
    /// Linux reports a failed writeback to only one of the syncs that it concerns. So they take
    /// turns, and once one has failed, so do the rest.
    synced: Mutex<Result<(), DiskError>>,
}

impl File for RealFile {
    fn size(&self) -> Result<u64, DiskError> {
        Ok(self.file.metadata().map_err(disk_error)?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        self.file.read_exact_at(buffer, offset).map_err(disk_error)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        self.file.write_all_at(bytes, offset).map_err(disk_error)
    }

    fn resize(&self, size: u64) -> Result<(), DiskError> {
        self.file.set_len(size).map_err(disk_error)
    }

    fn sync(&self) -> Result<(), DiskError> {
        let mut synced = self.synced.lock().expect("a sync does not panic");
        if synced.is_ok() {
            *synced = self.file.sync_data().map_err(disk_error);
        }
        synced.clone()
    }

    fn drop_cache(&self) -> Result<(), DiskError> {
        fadvise(&self.file, 0, None, Advice::DontNeed).map_err(|errno| disk_error(errno.into()))
    }
}
