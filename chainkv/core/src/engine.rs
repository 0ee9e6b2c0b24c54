//! What the store needs of an embedded engine: atomic checkpoints, and frozen views of them.

use crate::command::RESERVED_PREFIX;
use alloc::boxed::Box;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use bytes::Bytes;
use core::ops::Range;
use reprise_host::{DiskError, File};

/// Why stored data could not be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// The disk refused. What it holds may be fine.
    #[error(transparent)]
    Disk(#[from] DiskError),
    /// Synced bytes are not what was written.
    #[error("damaged data: {0}")]
    Damaged(String),
    /// The data is sound, but belongs to another cluster, node or format version.
    #[error("{0}")]
    Foreign(String),
    /// The data is sound, but a forced recovery has gone on without it.
    #[error("{0}")]
    Superseded(String),
    /// The node has given the data up, to make room for a snapshot.
    #[error("the data is outdated, and marked for deletion")]
    Outdated,
}

/// Opens the engine in a file, with a cache of this many bytes. An empty file becomes an empty
/// engine, which need not survive a crash until its first checkpoint has returned. The last number
/// is the size from which the file counts as large.
pub type OpenEngine = fn(Arc<dyn File>, usize, u64) -> Result<Box<dyn Engine>, StorageError>;

/// The keys that are the store's own.
pub const RESERVED_KEYS: Range<&[u8]> = RESERVED_PREFIX..b"\xffchainkv;";

/// A key with its new value, or `None` if it was deleted.
pub type Change = (Bytes, Option<Bytes>);

/// The one writer of an engine file. Dropping it is as safe as a crash, and writes nothing.
pub trait Engine: Send {
    /// Makes `changes`, which are sorted by key, and a new `summary` durable, all or none.
    /// Of several changes to one key, the last counts.
    fn checkpoint(&mut self, changes: Vec<Change>, summary: &[u8]) -> Result<(), StorageError> {
        let due = self.begin(changes)?;
        self.finish(&due, summary)
    }

    /// Begins a checkpoint that is made in steps. A large engine buffers some of `changes`, and
    /// returns earlier buffered ones in their place. All that it returns must be passed, in order,
    /// to `stage` or `finish`. Until then a crash undoes the whole checkpoint, and no view may be
    /// requested.
    fn begin(&mut self, changes: Vec<Change>) -> Result<Vec<Change>, StorageError>;

    /// Writes some of those changes.
    fn stage(&mut self, changes: &[Change]) -> Result<(), StorageError>;

    /// Writes the rest, and makes the checkpoint durable.
    fn finish(&mut self, changes: &[Change], summary: &[u8]) -> Result<(), StorageError>;

    /// The latest checkpoint.
    fn view(&self) -> Result<Arc<dyn View>, StorageError>;
}

/// One checkpoint, which later ones do not change. Damage is an error, never a wrong answer. Once
/// its engine is dropped, a view must not be used.
pub trait View: Send + Sync {
    /// The summary saved with it; empty if there has been no checkpoint.
    fn summary(&self) -> Result<Vec<u8>, StorageError>;

    /// Roughly the size of the engine's file at that time.
    fn file_bytes(&self) -> u64;

    /// The number of keys, or somewhat more: one that was changed lately may be counted twice.
    fn keys_estimate(&self) -> u64;

    /// The number of keys, less those in [`RESERVED_KEYS`]. Its first call may read the disk.
    fn count(&self) -> Result<u64, StorageError>;

    /// A key's value.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError>;

    /// Fetches into a cache what [`Engine::stage`] would have to read for this key.
    fn prepare(&self, key: &[u8]) -> Result<(), StorageError>;

    /// Visits keys and values in key order, from `first` on, until `visit` answers false.
    fn scan(
        &self,
        first: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StorageError>;
}
