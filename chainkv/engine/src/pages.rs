//! The file as redb sees it.
//!
//! Data pages go to the real file, at once or gathered. redb's header and its idea of the length
//! stay in memory, and its syncs do nothing, except the one that makes a new transaction the
//! primary: that one commits. After a crash redb thus finds itself exactly as it was at the end of
//! a commit.
//!
//! The real file never shrinks. redb reuses the space that it frees.

use crate::checksums::{Checksum, Checksums};
use crate::header::{Header, REDB_HEADER_BYTES};
use crate::layout::{PAGE_BYTES, page_offset};
use crate::unwritten::Unwritten;
use chainkv_core::engine::StorageError;
use redb::{BackendError, StorageBackend};
use reprise_host::File;
use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

/// Gathered pages wait until they make so many syncs' worth. The more there are, the more adjoin.
const BATCHES_GATHERED: usize = 16;

/// The verified pages of one file, shared by an engine and its views. No lock is held across a
/// sync, so a checkpoint does not stall readers.
pub struct Pages {
    file: Arc<dyn File>,
    checksums: Mutex<Checksums>,
    headers: Mutex<Headers>,
    /// redb would also write when dropped, and when a reader finds the cache full.
    writable: AtomicBool,
    closed: AtomicBool,
    /// A checkpoint syncs whenever it has written `unsynced_max` bytes. One sync of hundreds of
    /// megabytes at its end would keep the log's syncs waiting, and so every client that writes.
    unsynced: AtomicUsize,
    unsynced_max: usize,
    /// Whether writes wait in `unwritten`. For a small file that is not worth a copy.
    gathers: AtomicBool,
    unwritten: Unwritten,
    /// The first failure, after which nothing more is written. redb swallows some failures, and
    /// after others stops its IO without saying why.
    failure: OnceLock<StorageError>,
}

/// What a transaction leaves behind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Leaves {
    /// Changes that a crash would undo.
    Staged,
    /// A new checkpoint.
    Committed,
}

struct Headers {
    durable: Header,
    /// As redb has changed it since.
    working: Header,
}

impl Pages {
    /// Recovers the file's last checkpoint.
    pub fn open(
        file: Arc<dyn File>,
        cache_bytes: usize,
        unsynced_max: usize,
    ) -> Result<Pages, StorageError> {
        let durable = if file.size()? == 0 { Header::EMPTY } else { Header::recover(&*file)? };
        Ok(Pages {
            checksums: Mutex::new(Checksums::new(file.clone(), durable.root, cache_bytes)),
            headers: Mutex::new(Headers { working: durable.clone(), durable }),
            file,
            writable: AtomicBool::new(false),
            closed: AtomicBool::new(false),
            unsynced: AtomicUsize::new(0),
            unsynced_max,
            gathers: AtomicBool::new(false),
            unwritten: Unwritten::default(),
            failure: OnceLock::new(),
        })
    }

    /// Lets `transaction` write. After a staged one readers may write too, since they make room in
    /// redb's cache by flushing its pages.
    pub fn writing(
        &self,
        leaves: Leaves,
        transaction: impl FnOnce() -> Result<(), redb::Error>,
    ) -> Result<(), StorageError> {
        let generation = || lock(&self.headers).durable.generation;
        let expected = generation() + u64::from(leaves == Leaves::Committed);
        self.writable.store(true, Ordering::SeqCst);
        let result = transaction();

        if result.is_ok() && self.unwritten.bytes() >= BATCHES_GATHERED * self.unsynced_max {
            // The failure is kept, and returned below.
            _ = self.remember_failure(self.write_gathered());
        }
        if result.is_err() || leaves == Leaves::Committed {
            self.writable.store(false, Ordering::SeqCst);
        }
        result.map_err(|error| self.explain(error))?;
        assert_eq!(generation(), expected, "redb's commit was not recognised");
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Gathers writes from now on.
    pub fn gather(&self) {
        self.gathers.store(true, Ordering::SeqCst);
    }

    /// Refuses all that redb asks from now on.
    pub fn close(&self) {
        self.writable.store(false, Ordering::SeqCst);
        self.closed.store(true, Ordering::SeqCst);
    }

    /// The length of the file, as redb believes it to be.
    pub fn virtual_size(&self) -> u64 {
        lock(&self.headers).working.virtual_size
    }

    /// Turns an error from redb into its cause.
    pub fn explain(&self, error: impl Into<redb::Error>) -> StorageError {
        let cause = self.failure.get().cloned();
        cause.unwrap_or_else(|| StorageError::Damaged(format!("redb: {}", error.into())))
    }

    fn read(&self, first: u64, buffer: &mut [u8]) -> Result<(), StorageError> {
        for (page, bytes) in (first..).zip(buffer.chunks_mut(PAGE_BYTES)) {
            if let Some(unwritten) = self.unwritten.get(page) {
                bytes.copy_from_slice(&unwritten);
                continue;
            }
            let checksum = lock(&self.checksums).of_page(page)?;
            checksum.read(&*self.file, page_offset(page), bytes)?;
        }
        Ok(())
    }

    fn write(&self, first: u64, data: &[u8]) -> Result<(), StorageError> {
        let gathers = self.gathers.load(Ordering::SeqCst);
        for (page, bytes) in (first..).zip(data.chunks(PAGE_BYTES)) {
            if gathers {
                self.unwritten.put(page, bytes);
            } else {
                self.file.write(page_offset(page), bytes)?;
            }
            let checksum = Checksum::of(bytes);
            lock(&self.checksums).set_page(page, checksum)?;
        }
        if !gathers && self.unsynced.fetch_add(data.len(), Ordering::Relaxed) >= self.unsynced_max {
            self.sync()?;
        }
        Ok(())
    }

    /// What readers add meanwhile is left for the next time. A commit has emptied redb's buffer,
    /// so then they add nothing.
    fn write_gathered(&self) -> Result<(), StorageError> {
        for _ in 0..self.unwritten.bytes().div_ceil(self.unsynced_max) {
            self.unwritten.write_some(&*self.file, self.unsynced_max)?;
            self.sync()?;
        }
        Ok(())
    }

    fn sync(&self) -> Result<(), StorageError> {
        self.unsynced.store(0, Ordering::Relaxed);
        Ok(self.file.sync()?)
    }

    fn commit_if_switched(&self) -> Result<(), StorageError> {
        let mut header = {
            let headers = lock(&self.headers);
            if primary_slot(&headers.working) == primary_slot(&headers.durable) {
                return Ok(());
            }
            Header { generation: headers.durable.generation + 1, ..headers.working }
        };
        self.write_gathered()?;
        assert_eq!(self.unwritten.bytes(), 0, "a page was written during a commit");
        header.root = loop {
            if let Some(root) = lock(&self.checksums).write_next()? {
                break root;
            }
        };
        self.sync()?;
        header.save(&*self.file)?;
        lock(&self.headers).durable = header;
        Ok(())
    }

    fn remember_failure(&self, result: Result<(), StorageError>) -> Result<(), BackendError> {
        result.map_err(|error| {
            BackendError::Other(Box::new(self.failure.get_or_init(|| error).clone()))
        })
    }

    fn check_open(&self) -> Result<(), BackendError> {
        if self.closed.load(Ordering::SeqCst) {
            Err(BackendError::Other("closed".into()))
        } else {
            Ok(())
        }
    }

    fn check_writable(&self) -> Result<(), BackendError> {
        let writable = self.writable.load(Ordering::SeqCst) && self.failure.get().is_none();
        if writable { Ok(()) } else { Err(BackendError::Other("not writable".into())) }
    }
}

/// Which of redb's two commit slots is current: the lowest bit of what its format calls the god
/// byte. Flipping it is the last step of a commit.
fn primary_slot(header: &Header) -> u8 {
    header.redb[9] & 1
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// The number of the data page at a virtual offset. redb's first page holds only its header.
fn page_at(offset: u64, length: usize) -> u64 {
    assert!(offset.is_multiple_of(PAGE_BYTES as u64) && length.is_multiple_of(PAGE_BYTES));
    offset / PAGE_BYTES as u64 - 1
}

/// [`Pages`], in the form that redb takes.
pub struct Backend(pub Arc<Pages>);

impl StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        self.0.check_open()?;
        Ok(self.0.virtual_size())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        lock(&self.0.headers).working.virtual_size = len;
        Ok(())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.0.check_open()?;
        if offset == 0 {
            out.copy_from_slice(&lock(&self.0.headers).working.redb[..out.len()]);
            return Ok(());
        }
        self.0.remember_failure(self.0.read(page_at(offset, out.len()), out))
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        if offset == 0 {
            assert_eq!(data.len(), REDB_HEADER_BYTES);
            lock(&self.0.headers).working.redb.copy_from_slice(data);
            return Ok(());
        }
        self.0.check_writable()?;
        self.0.remember_failure(self.0.write(page_at(offset, data.len()), data))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        if !self.0.writable.load(Ordering::SeqCst) {
            return Ok(());
        }
        self.0.check_writable()?;
        self.0.remember_failure(self.0.commit_if_switched())
    }
}

impl fmt::Debug for Backend {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("checksummed pages")
    }
}
