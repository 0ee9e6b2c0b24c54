//! A node's data directory.
//!
//! Every change is volatile until synced: a file's data and length until [`File::sync`], and its
//! creation, renaming or removal until [`Disk::sync`]. Power loss may drop, reorder or tear any
//! volatile change, but leaves alone the bytes that no volatile write covered.
//!
//! Calls block. Reads and writes usually meet the page cache, and syncs are slow. But on a stalled
//! disk any of them can wait for as long as the stall lasts. A node that must go on answering
//! leaves them to [`Host::write_and_sync`](crate::Host::write_and_sync), IO tasks and jobs.

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

/// Why a disk call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// No file has that name.
    #[error("no such file")]
    NotFound,
    /// A read went past the end of the file.
    #[error("read past the end of the file")]
    PastEnd,
    /// There is no room. Part of a write may have been made.
    #[error("the disk is full")]
    Full,
    /// The device or the operating system failed.
    #[error("disk error: {0}")]
    Io(String),
}

/// Refuses what is not the name of a file in one directory. Every host applies this.
pub fn check_file_name(name: &str) -> Result<(), DiskError> {
    const BYTES_MAX: usize = 255;
    if matches!(name, "" | "." | "..") || name.len() > BYTES_MAX || name.contains(['/', '\0']) {
        let rule = "it must have 1 to 255 bytes, and no slash or zero byte";
        return Err(DiskError::Io(alloc::format!("{name:?} is no name for a file; {rule}")));
    }
    Ok(())
}

/// One flat directory of files, whose names must pass [`check_file_name`].
pub trait Disk: Send + Sync {
    /// Creates an empty file. A file that had the name is removed first.
    fn create(&self, name: &str) -> Result<Arc<dyn File>, DiskError>;

    /// Opens an existing file.
    fn open(&self, name: &str) -> Result<Arc<dyn File>, DiskError>;

    /// Opens a file, or creates it if there is none. Creating it after any other error would
    /// destroy it.
    fn open_or_create(&self, name: &str) -> Result<Arc<dyn File>, DiskError> {
        match self.open(name) {
            Err(DiskError::NotFound) => self.create(name),
            opened => opened,
        }
    }

    /// The names of all files, sorted.
    fn list(&self) -> Result<Vec<String>, DiskError>;

    /// Renames a file atomically, replacing any file called `to`. Open handles keep working.
    fn rename(&self, from: &str, to: &str) -> Result<(), DiskError>;

    /// Removes a name. Open handles keep working.
    fn remove(&self, name: &str) -> Result<(), DiskError>;

    /// As [`remove`](Self::remove), except that a missing file is no error.
    fn remove_if_present(&self, name: &str) -> Result<(), DiskError> {
        match self.remove(name) {
            Err(DiskError::NotFound) => Ok(()),
            removed => removed,
        }
    }

    /// Makes every creation, renaming and removal so far durable.
    fn sync(&self) -> Result<(), DiskError>;

    /// The room that is left, if the host can tell. A write may fail all the same.
    fn free_bytes(&self) -> Option<u64> {
        None
    }
}

/// An open file.
pub trait File: Send + Sync {
    /// The length in bytes.
    fn size(&self) -> Result<u64, DiskError>;

    /// What `fstat` would report, for a file of a [`FileTree`](crate::FileTree). Asking is not a
    /// point at which faults fall.
    fn metadata(&self) -> Option<crate::Metadata> {
        None
    }

    /// Fills `buffer` from `offset`.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError>;

    /// Writes all of `bytes` at `offset`, growing the file if need be. Gaps read as zeros.
    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError>;

    /// As [`write`](Self::write), but as an operating system does it: on a full disk it writes what
    /// fits and says how much that was. After an error the file is unchanged.
    fn write_some(&self, offset: u64, bytes: &[u8]) -> Result<usize, DiskError> {
        self.write(offset, bytes).map(|()| bytes.len())
    }

    /// As [`write_some`](Self::write_some), for a write that the caller syncs in the same system call,
    /// as with `O_DSYNC`. A process dies only once its call is over, so unless the power fails, that sync
    /// is done even if the caller is killed. Only the files of a [`FileTree`](crate::FileTree) offer it.
    fn write_some_to_sync(&self, _offset: u64, _bytes: &[u8]) -> Result<usize, DiskError> {
        unimplemented!("this file cannot be opened with O_DSYNC")
    }

    /// Records what a program has stored in a shared mapping, inside the file. That has happened
    /// already, so it cannot fail or wait, and no kill falls before it. Bytes that it leaves as they
    /// were are safe from a power loss. Only the files of a [`FileTree`](crate::FileTree) offer it.
    fn store(&self, _offset: u64, _bytes: &[u8]) {
        unimplemented!("this file cannot be mapped")
    }

    /// Another handle, whose sync saves only the length and the pages that hold these bytes. Only
    /// the files of a [`FileTree`](crate::FileTree) offer it.
    fn part(&self, _bytes: Range<u64>) -> Option<Arc<dyn File>> {
        None
    }

    /// Cuts the file short, or extends it with zeros, for which it takes room on the disk.
    fn resize(&self, size: u64) -> Result<(), DiskError>;

    /// As [`resize`](Self::resize), but a file of a [`FileTree`](crate::FileTree) is extended with a
    /// hole, which takes no room until it is written.
    fn resize_sparsely(&self, size: u64) -> Result<(), DiskError> {
        self.resize(size)
    }

    /// Takes room for these bytes, which may lie past the end, as part of another call. Only the
    /// files of a [`FileTree`](crate::FileTree) heed it.
    fn reserve(&self, _bytes: Range<u64>) -> Result<(), DiskError> {
        Ok(())
    }

    /// In the same way, gives up the room for bytes that are zeros or lie past the end.
    fn release(&self, _bytes: Range<u64>) {}

    /// Makes the data and length durable. After an error the unsynced writes may be gone for
    /// good, even if reads still show them. Every later sync through this handle fails too, and one
    /// through another handle may succeed without saving them.
    fn sync(&self) -> Result<(), DiskError>;

    /// Forgets cached pages that have no write pending, so that reads show what the device holds.
    /// Recovery needs this, because the cache outlives a process that saw a sync fail.
    fn drop_cache(&self) -> Result<(), DiskError>;
}
