//! The file that holds a machine's [seat](crate::Host::read_seat).
//!
//! A seat speaks for one data directory on one machine, so a copy must not pass for it. The file begins
//! with a checksum of its bytes, its own time of birth, the machine's ID and the directory's path.
//! Only a block-level image of the machine keeps all of those.
//! It is locked while in use, so that a process which only hangs does not lend its seat to another.

use crate::DiskError;
use crate::os::disk::disk_error;
use crate::os::once_released;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::UNIX_EPOCH;
use xxhash_rust::xxh3::xxh3_64;

/// Where the seat of a data directory is kept.
#[derive(Clone, Debug)]
pub struct SeatFile {
    path: PathBuf,
    directory: PathBuf,
    /// The machine's ID and the directory's real path, as they were at the first use.
    owner: OnceLock<Vec<u8>>,
    /// The file that was last read or written, which holds the lock.
    locked: Arc<Mutex<Option<File>>>,
}

impl SeatFile {
    /// In the directory itself.
    pub fn inside(directory: &Path) -> SeatFile {
        SeatFile {
            path: directory.join("seat"),
            directory: directory.into(),
            owner: OnceLock::new(),
            locked: Arc::default(),
        }
    }

    /// At `path`, unless that cannot be written or the directory already has a seat. A seat that is
    /// passed over is like that of a machine that is off, so the choice is safe either way.
    pub fn preferring(path: &Path, directory: &Path) -> SeatFile {
        let inside = SeatFile::inside(directory);
        let folder =
            std::path::absolute(path).ok().and_then(|path| Some(path.parent()?.to_owned()));
        let is_writable = folder
            .is_some_and(|folder| rustix::fs::access(folder, rustix::fs::Access::WRITE_OK).is_ok());
        if is_writable && !inside.path.exists() {
            SeatFile { path: path.into(), ..inside }
        } else {
            inside
        }
    }

    /// The file's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Its bytes, which are empty if it is missing, damaged, a copy or in use by another process.
    pub fn read(&self) -> Result<Vec<u8>, DiskError> {
        self.try_read().map_err(|error| self.error(error))
    }

    /// Replaces its bytes, durably and all at once.
    pub fn write(&self, bytes: &[u8]) -> Result<(), DiskError> {
        let mut written = None;
        let fill = |file: &mut File| {
            file.try_lock()?;
            written = Some(file.try_clone()?);
            file.write_all(&[&self.checksum(file, bytes)?, bytes].concat())
        };
        replace_file(&self.path, fill).map_err(|error| self.error(error))?;
        self.hold(written);
        Ok(())
    }

    /// Removes it durably, if it exists.
    pub fn erase(&self) -> Result<(), DiskError> {
        let erase = || {
            let path = match self.path.canonicalize() {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
                path => path?,
            };
            fs::remove_file(&path)?;
            File::open(path.parent().expect("the path is absolute"))?.sync_all()
        };
        erase().map_err(|error| self.error(error))
    }

    fn try_read(&self) -> io::Result<Vec<u8>> {
        self.owner()?;
        self.hold(None);
        let open = || {
            let file = File::open(&self.path)?;
            file.try_lock()?;
            // Its holder may have let go only because it has just put another in its place.
            if file.metadata()?.nlink() > 0 { Ok(file) } else { Err(ErrorKind::WouldBlock.into()) }
        };
        let mut file = match once_released(ErrorKind::WouldBlock, open) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::WouldBlock) => {
                return Ok(Vec::new());
            }
            opened => opened?,
        };
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        let bytes = match contents.split_first_chunk() {
            Some((checksum, bytes)) if *checksum == self.checksum(&file, bytes)? => bytes.into(),
            _ => Vec::new(),
        };
        self.hold(Some(file));
        Ok(bytes)
    }

    fn hold(&self, file: Option<File>) {
        *self.locked.lock().expect("no holder panics") = file;
    }

    fn owner(&self) -> io::Result<&[u8]> {
        if let Some(owner) = self.owner.get() {
            return Ok(owner);
        }
        let machine = match fs::read("/etc/machine-id") {
            // Containers often have none.
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) =>
            {
                Vec::new()
            }
            id => id?,
        };
        let directory = self.directory.canonicalize()?;
        Ok(self.owner.get_or_init(|| [&machine, directory.as_os_str().as_encoded_bytes()].join(&0)))
    }

    fn checksum(&self, file: &File, bytes: &[u8]) -> io::Result<[u8; 8]> {
        // Some file systems keep no times of birth.
        let born = file.metadata()?.created().unwrap_or(UNIX_EPOCH);
        let born = born.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().to_le_bytes();
        Ok(xxh3_64(&[&born, self.owner()?, bytes].join(&0)).to_le_bytes())
    }

    fn error(&self, error: io::Error) -> DiskError {
        let text = format!("cannot use {}: {error}", self.path.display());
        if disk_error(error) == DiskError::Full { DiskError::Full } else { DiskError::Io(text) }
    }
}

/// Gives a file new contents, durably and all at once. It keeps its owner and permissions, and any link
/// that leads to it. A new file is private.
pub fn replace_file(path: &Path, fill: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
    let old = path.try_exists()?.then(|| path.metadata()).transpose()?;
    let path = &if old.is_some() { path.canonicalize() } else { std::path::absolute(path) }?;
    let draft = path.with_added_extension("next");
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    if let Some(old) = old {
        file.set_permissions(old.permissions())?;
        if rustix::process::geteuid().is_root() {
            fchown(&file, Some(old.uid()), Some(old.gid()))?;
        }
    }
    fill(&mut file)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    File::open(path.parent().expect("the path is absolute"))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tempfile::TempDir;

    /// A folder with the data directories `a` and `b`, and the seat of `a`.
    fn written() -> (TempDir, SeatFile) {
        let folder = TempDir::new().unwrap();
        ["a", "b"].into_iter().for_each(|name| fs::create_dir(folder.path().join(name)).unwrap());
        let seat = SeatFile::preferring(&folder.path().join("seat"), &folder.path().join("a"));
        assert_eq!(seat.read().unwrap(), b"");
        seat.write(b"signed").unwrap();
        assert_eq!(seat.read().unwrap(), b"signed");
        (folder, seat)
    }

    #[test]
    fn a_seat_outlasts_its_directory_but_speaks_for_no_other() {
        let (folder, seat) = written();
        fs::remove_dir(&seat.directory).unwrap();
        fs::create_dir(&seat.directory).unwrap();
        assert_eq!(seat.read().unwrap(), b"signed");
        let other = SeatFile::preferring(seat.path(), &folder.path().join("b"));
        drop(seat);
        assert_eq!(other.read().unwrap(), b"");
    }

    #[test]
    fn a_seat_is_empty_to_others_for_as_long_as_it_is_in_use() {
        let (_folder, seat) = written();
        let other = SeatFile::preferring(seat.path(), &seat.directory);
        seat.write(b"later").unwrap();
        assert_eq!(other.read().unwrap(), b"");
        drop(seat);
        assert_eq!(other.read().unwrap(), b"later");
    }

    #[test]
    fn a_damaged_seat_is_empty() {
        let (_folder, seat) = written();
        let contents = fs::read(seat.path()).unwrap();
        for length in 0..contents.len() {
            fs::write(seat.path(), &contents[..length]).unwrap();
            assert_eq!(seat.read().unwrap(), b"");
        }
    }

    #[test]
    fn a_copy_of_a_seat_is_empty_even_in_the_place_of_a_later_one() {
        let (_folder, seat) = written();
        let earlier = fs::read(seat.path()).unwrap();
        let born = || fs::metadata(seat.path()).unwrap().created().ok();
        let first_birth = born().filter(|&time| time > UNIX_EPOCH);
        // The times of files advance only with the kernel's tick.
        while first_birth.is_some() && born() == first_birth {
            seat.write(b"later").unwrap();
        }
        fs::write(seat.path(), earlier).unwrap();
        assert_eq!(seat.read().unwrap().is_empty(), first_birth.is_some());
    }

    #[test]
    fn a_seat_that_had_to_be_kept_with_the_data_stays_there() {
        let (folder, _) = written();
        let (path, directory) = (folder.path().join("later/seat"), folder.path().join("b"));
        SeatFile::preferring(&path, &directory).write(b"inside").unwrap();
        fs::create_dir(folder.path().join("later")).unwrap();
        assert_eq!(SeatFile::preferring(&path, &directory).read().unwrap(), b"inside");
    }
}
