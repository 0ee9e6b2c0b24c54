//! The data directory and its files.

use crate::os::{HostError, once_released};
use crate::{Disk, DiskError, File, check_file_name};
use nix::dir::{Dir, Entry, Type};
use nix::errno::Errno;
use nix::fcntl::{AtFlags, OFlag, openat, renameat};
use nix::sys::stat::{Mode, SFlag, fstatat};
use nix::unistd::{UnlinkatFlags, unlinkat};
use rustix::fs::{Advice, fadvise};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;
use std::sync::{Arc, Mutex};

/// A directory that no other process can lock while this value lives. Only their owner can read
/// the files and directories that it makes.
pub struct Directory {
    /// The lock is on the directory itself, so there is no lock file to list or to go stale. Files
    /// are named relative to this handle, since the path may come to name another process's directory.
    handle: fs::File,
    access: OFlag,
}

impl Directory {
    /// Locks a directory, first making it durably if it is missing.
    pub fn lock(path: &Path) -> Result<Directory, HostError> {
        let made = std::path::absolute(path).and_then(|path| create_durably(&path));
        made.map_err(|error| HostError::Directory(path.into(), error))?;
        Directory::locked(path, fs::File::try_lock, OFlag::O_RDWR)
    }

    /// Keeps only writers out of a directory, and opens its files only for reading. So they may be
    /// write-protected, and others may read them too.
    pub fn lock_to_read(path: &Path) -> Result<Directory, HostError> {
        Directory::locked(path, fs::File::try_lock_shared, OFlag::O_RDONLY)
    }

    fn locked(
        path: &Path,
        try_lock: fn(&fs::File) -> Result<(), fs::TryLockError>,
        access: OFlag,
    ) -> Result<Directory, HostError> {
        let lock = || {
            let handle = fs::File::open(path)?;
            once_released(ErrorKind::WouldBlock, || Ok(try_lock(&handle)?))?;
            Ok(Directory { handle, access })
        };
        lock().map_err(|error: io::Error| match error.kind() {
            ErrorKind::WouldBlock => HostError::Locked(path.into()),
            _ => HostError::Directory(path.into(), error),
        })
    }

    fn open_file(&self, name: &str, flags: OFlag) -> Result<Arc<dyn File>, DiskError> {
        check_file_name(name)?;
        let (mut flags, mut writable) = (flags | self.access | OFlag::O_CLOEXEC, Ok(()));
        let file = loop {
            match openat(&self.handle, name, flags, Mode::S_IRUSR | Mode::S_IWUSR) {
                Err(Errno::EINTR) => {}
                // Callers do not say whether they will write, so only their writes are refused.
                Err(Errno::EACCES) if flags.contains(OFlag::O_RDWR) => {
                    (flags, writable) = (flags - OFlag::O_RDWR, Err(disk_error(Errno::EACCES)));
                }
                opened => break opened.map_err(disk_error)?.into(),
            }
        };
        Ok(Arc::new(RealFile { file, writable, synced: Mutex::new(Ok(())) }))
    }

    fn is_folder(&self, entry: &Entry) -> bool {
        // Not every file system gives the type with the name.
        let by_status = || {
            fstatat(&self.handle, entry.file_name(), AtFlags::AT_SYMLINK_NOFOLLOW)
                .is_ok_and(|it| it.st_mode & SFlag::S_IFMT.bits() == SFlag::S_IFDIR.bits())
        };
        entry.file_type().map_or_else(by_status, |it| it == Type::Directory)
    }
}

fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    fs::File::open(parent)?.sync_all()
}

pub(super) fn disk_error(error: impl Into<io::Error>) -> DiskError {
    let error = error.into();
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
            Ok(()) | Err(DiskError::NotFound) => {
                self.open_file(name, OFlag::O_CREAT | OFlag::O_EXCL)
            }
            Err(error) => Err(error),
        }
    }

    fn free_bytes(&self) -> Option<u64> {
        // A file system with no size of its own, such as ramfs, reports no blocks at all.
        let sizes = rustix::fs::fstatvfs(&self.handle).ok().filter(|it| it.f_blocks > 0)?;
        Some(sizes.f_bavail.saturating_mul(sizes.f_frsize))
    }

    fn open(&self, name: &str) -> Result<Arc<dyn File>, DiskError> {
        self.open_file(name, OFlag::empty())
    }

    fn list(&self) -> Result<Vec<String>, DiskError> {
        let mut names = Vec::new();
        let flags = OFlag::O_RDONLY | OFlag::O_CLOEXEC;
        for entry in Dir::openat(&self.handle, ".", flags, Mode::empty()).map_err(disk_error)? {
            let entry = entry.map_err(disk_error)?;
            // Directories, such as lost+found, and names that are not text were not made by a node.
            if !self.is_folder(&entry) {
                names.extend(entry.file_name().to_str().map(String::from));
            }
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), DiskError> {
        check_file_name(from).and(check_file_name(to))?;
        renameat(&self.handle, from, &self.handle, to).map_err(disk_error)
    }

    fn remove(&self, name: &str) -> Result<(), DiskError> {
        check_file_name(name)?;
        unlinkat(&self.handle, name, UnlinkatFlags::NoRemoveDir).map_err(disk_error)
    }

    fn sync(&self) -> Result<(), DiskError> {
        self.handle.sync_all().map_err(disk_error)
    }
}

struct RealFile {
    file: fs::File,
    writable: Result<(), DiskError>,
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
        self.writable.clone()?;
        self.file.write_all_at(bytes, offset).map_err(disk_error)
    }

    fn resize(&self, size: u64) -> Result<(), DiskError> {
        self.writable.clone()?;
        let old_size = self.size()?;
        if size > old_size {
            match rustix::fs::fallocate(
                &self.file,
                rustix::fs::FallocateFlags::KEEP_SIZE,
                old_size,
                size - old_size,
            ) {
                // Such a file system cannot promise room in any way.
                Ok(()) | Err(rustix::io::Errno::OPNOTSUPP) => {}
                Err(error) => {
                    // ext4 keeps the blocks that it did find, until the file is cut.
                    self.file.set_len(self.size()?).map_err(disk_error)?;
                    return Err(disk_error(error));
                }
            }
        }
        self.file.set_len(size).map_err(disk_error)
    }

    fn sync(&self) -> Result<(), DiskError> {
        let mut synced = self.synced.lock().expect("a sync does not panic");
        if let Err(error) = &*synced {
            // Never `Full`, since making room would not help.
            return Err(DiskError::Io(format!("an earlier sync of this file failed: {error}")));
        }
        *synced = self.file.sync_data().map_err(disk_error);
        synced.clone()
    }

    fn drop_cache(&self) -> Result<(), DiskError> {
        fadvise(&self.file, 0, None, Advice::DontNeed).map_err(disk_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resizing_a_file_takes_room_for_it() {
        use std::os::unix::fs::MetadataExt;
        let folder = tempfile::tempdir().unwrap();
        Directory::lock(folder.path()).unwrap().create("log").unwrap().resize(1 << 20).unwrap();
        assert!(folder.path().join("log").metadata().unwrap().blocks() * 512 >= 1 << 20);
    }

    #[test]
    fn a_resize_that_does_not_fit_takes_no_room_on_ext4() {
        use std::process::{Command, Stdio};
        let folder = tempfile::tempdir().unwrap();
        // The mount lasts until the shell's input ends.
        let script =
            "mkdir disk; /usr/sbin/mkfs.ext4 -q image 16M >&2; mount image disk; echo; cat";
        let mut shell = Command::new("unshare");
        shell.args(["--mount", "sh", "-ec", script]).current_dir(&folder);
        let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        io::Read::read_exact(shell.stdout.as_mut().unwrap(), &mut [0]).unwrap();

        let disk = Directory::lock(format!("/proc/{}/cwd/disk", shell.id()).as_ref()).unwrap();
        let (file, room) = (disk.create("log").unwrap(), disk.free_bytes().unwrap());
        assert_eq!(file.resize(32 << 20), Err(DiskError::Full));
        file.sync().unwrap();
        assert!(disk.free_bytes().unwrap() > room / 2);
        shell.wait().unwrap();
    }

    #[test]
    fn a_directory_that_was_moved_away_leaves_its_replacement_alone() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("data");
        let old = Directory::lock(&path).unwrap();
        for name in ["log", "incoming"] {
            old.create(name).unwrap();
        }
        fs::create_dir(path.join("lost+found")).unwrap();
        fs::rename(&path, folder.path().join("moved")).unwrap();
        let new = Directory::lock(&path).unwrap();
        let names = ["incoming", "log", "next", "state"];
        for name in names {
            new.create(name).unwrap().write(0, name.as_bytes()).unwrap();
        }

        old.open("log").unwrap().write(0, b"old").unwrap();
        old.create("next").unwrap();
        old.rename("incoming", "state").unwrap();
        old.remove("log").unwrap();
        assert_eq!(new.list().unwrap(), names);
        names.iter().for_each(|&it| assert_eq!(fs::read_to_string(path.join(it)).unwrap(), it));
        assert_eq!(old.list().unwrap(), ["next", "state"]);
    }
}

#[test]
fn a_file_system_that_reports_no_size_is_not_full() {
    assert_eq!(Directory::lock_to_read(Path::new("/proc")).unwrap().free_bytes(), None);
}
