//! What the store needs of an embedded engine: atomic checkpoints, and frozen views of them.

use crate::Settings;
use crate::codec::layout;
use crate::constants::RESERVED_PREFIX;
use alloc::boxed::Box;
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use bytes::Bytes;
use core::any::Any;
use core::ops::Range;
use reprise_host::{Disk, DiskError, File};
use xxhash_rust::xxh3::Xxh3Default;

/// Why stored data could not be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// The disk refused. What it holds may be fine.
    #[error(transparent)]
    Disk(#[from] DiskError),
    /// Synced bytes are not what was written.
    #[error("damaged data: {0}")]
    Damaged(String),
    /// The disk fails to read synced bytes. That is how most devices report rot, but it may also be an
    /// outage that all nodes share, so a boot gives up no data for it.
    #[error("unreadable data: {0}")]
    Unreadable(Box<FailedRead>),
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

/// A read that the disk has failed, with all that it takes to make it again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{name}` cannot be read ({error})")]
pub struct FailedRead {
    pub(crate) name: String,
    pub(crate) offset: u64,
    pub(crate) length: usize,
    error: DiskError,
}

impl StorageError {
    /// Whether some stored bytes are wrong or cannot be read, while others may be fine.
    pub fn is_damage(&self) -> bool {
        matches!(self, StorageError::Damaged(_) | StorageError::Unreadable(_))
    }
}

/// Reads bytes that are known to have been written, so that their absence is damage.
pub fn read_written(
    file: &dyn File,
    name: &str,
    offset: u64,
    bytes: &mut [u8],
) -> Result<(), StorageError> {
    /// A few failures in a row may still be passing ones, which are not worth a rebuild.
    const TRIES: usize = 8;
    let first = file.read(offset, bytes);
    let read = (1..TRIES).fold(first, |read, _| read.or_else(|_| file.read(offset, bytes)));
    read.map_err(|error| match error {
        DiskError::PastEnd => StorageError::Damaged(format!("`{name}` is cut short")),
        error => {
            let (name, length) = (name.into(), bytes.len());
            StorageError::Unreadable(Box::new(FailedRead { name, offset, length, error }))
        }
    })
}

/// Opens the engine whose manifest has this name. If there is none, the engine is empty, and has no
/// file until its first checkpoint. The number is the [`FileId::origin`] of the files that it makes.
///
/// The directory must have been synced since the last process wrote to it. Files that a crash left
/// behind are the caller's to remove, since several engines may share the directory.
pub type OpenEngine =
    fn(Arc<dyn Disk>, &str, &Settings, u64) -> Result<Box<dyn Engine>, StorageError>;

/// Where an engine writes its next manifest, before it renames that to `manifest`.
pub fn draft_name(manifest: &str) -> String {
    format!("{manifest}.next")
}

/// The keys that are the store's own.
pub const RESERVED_KEYS: Range<&[u8]> = RESERVED_PREFIX..b"\xffchainkv;";

/// Those of them that record IDs. No earlier format has a key in this range.
pub const ID_KEYS: Range<&[u8]> = b"\xffchainkv:ids:"..b"\xffchainkv:ids;";

/// A key with its new value, or `None` if it was deleted.
pub type Change = (Bytes, Option<Bytes>);

/// Takes a key, its value and a number of bytes, and says whether a walk goes on.
pub type Visit<'a> = dyn FnMut(&[u8], Option<&[u8]>, u64) -> bool + 'a;

/// Tables that take less than this are not worth any work that only frees space.
pub const LITTLE_DATA_BYTES: u64 = 16 << 20;

/// Names an immutable file. On any node and in any backup, the same name means the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileId {
    /// Drawn at random each time that an engine is opened.
    pub origin: u64,
    /// Rises with each file that an engine makes.
    pub number: u64,
}

layout!(struct FileId { origin, number });

impl FileId {
    /// The file's name in a directory.
    pub fn name(self) -> String {
        self.with_name(|name| name.into())
    }

    /// The same without allocating or `format!`, since every read needs it.
    #[inline]
    pub fn with_name<T>(self, work: impl FnOnce(&str) -> T) -> T {
        if self.number >= 100_000_000 {
            return work(&format!("table.{}.{:016x}", self.number, self.origin));
        }
        let mut name = *b"table.00000000.0000000000000000";
        write_digits::<10>(self.number, &mut name[6..14]);
        write_digits::<16>(self.origin, &mut name[15..]);
        work(str::from_utf8(&name).expect("it is ASCII"))
    }

    /// The file that has this name, if it is one of an engine's.
    pub fn from_name(name: &str) -> Option<FileId> {
        let (number, origin) = name.strip_prefix("table.")?.split_once('.')?;
        let (number, origin) = (number.parse().ok()?, u64::from_str_radix(origin, 16).ok()?);
        Some(FileId { origin, number }).filter(|id| id.with_name(|own| own == name))
    }

    /// Reads bytes that are known to have been written, so that their absence is damage.
    pub fn read(self, disk: &dyn Disk, offset: u64, length: u64) -> Result<Vec<u8>, StorageError> {
        let mut bytes = alloc::vec![0; length as usize];
        self.with_name(|name| match disk.open(name) {
            Ok(file) => read_written(&*file, name, offset, &mut bytes).map(|()| bytes),
            Err(DiskError::NotFound) => Err(self.damaged("is missing")),
            Err(error) => Err(error.into()),
        })
    }

    /// The error for a flaw in this file.
    pub fn damaged(self, how: &str) -> StorageError {
        StorageError::Damaged(format!("`{}` {how}", self.name()))
    }
}

/// All that is needed to copy or verify an immutable file without understanding it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileInfo {
    /// Which file it is.
    pub id: FileId,
    /// Its length.
    pub bytes: u64,
    /// The 64-bit XXH3 of all of it.
    pub checksum: u64,
}

layout!(struct FileInfo { id, bytes, checksum });

impl FileInfo {
    /// Reads the whole file.
    pub fn verify(self, disk: &dyn Disk) -> Result<(), StorageError> {
        const STEP: u64 = 1 << 20;
        let mut hasher = Xxh3Default::new();
        for offset in (0..self.bytes).step_by(STEP as usize) {
            hasher.update(&self.id.read(disk, offset, STEP.min(self.bytes - offset))?);
        }
        let is_sound = hasher.digest() == self.checksum;
        if is_sound { Ok(()) } else { Err(self.id.damaged("fails its checksum")) }
    }
}

/// A bounded amount of merging. It only adds files, so it may run beside checkpoints.
pub type Merge = Box<dyn FnOnce() -> Result<Merged, StorageError> + Send>;

/// What a [`Merge`] has made, for [`Engine::commit_merge`].
pub type Merged = Box<dyn Any + Send>;

/// The one writer of a manifest. Dropping it is as safe as a crash, and writes nothing. After an
/// error it gives that error for every further change, unless it only lacked room for new files.
pub trait Engine: Send {
    /// Makes a checkpoint and a merge durable, in one atomic step. Either may be left out.
    fn commit(
        &mut self,
        checkpoint: Option<(Vec<Change>, &[u8])>,
        merged: Option<Merged>,
    ) -> Result<(), StorageError>;

    /// Makes `changes`, which are sorted by key, and a new `summary` durable, all or none.
    /// Of several changes to one key, the last counts.
    fn checkpoint(&mut self, changes: Vec<Change>, summary: &[u8]) -> Result<(), StorageError> {
        self.commit(Some((changes, summary)), None)
    }

    /// The merging that is due, if any. It must be committed or dropped before more is asked for.
    /// Asking makes no disk call.
    fn next_merge(&self) -> Option<Merge>;

    /// Takes a merge's files into use. That changes no key, and not the summary.
    fn commit_merge(&mut self, merged: Merged) -> Result<(), StorageError> {
        self.commit(None, Some(merged))
    }

    /// The error that it gives for every change, if any.
    fn failure(&self) -> Option<StorageError>;

    /// Whether merging has fallen so far behind that checkpoints should wait for it.
    fn is_behind(&self) -> bool;

    /// Whether its last change left so little room that further checkpoints could take what a merge needs.
    fn is_short_of_room(&self) -> bool;

    /// Does all the merging that is due, for a caller that has nothing to do meanwhile.
    fn merge_all(&mut self) -> Result<(), StorageError> {
        while let Some(merge) = self.next_merge() {
            self.commit_merge(merge()?)?;
            self.view().release()?;
        }
        Ok(())
    }

    /// Renames the manifest durably. An engine that had the name is replaced, in one atomic step.
    fn rename(&mut self, manifest: &str) -> Result<(), StorageError>;

    /// The latest checkpoint. This makes no disk call.
    fn view(&self) -> Arc<dyn View>;
}

/// Keys that can be read in order.
pub trait Keys {
    /// The number of keys, or somewhat more: one that was changed lately may be counted twice.
    fn keys_estimate(&self) -> u64;

    /// Visits keys and values in key order, from `first` on, until `visit` answers false.
    fn scan(
        &self,
        first: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StorageError>;
}

/// One checkpoint, which later ones do not change. Its engine removes none of its files while it
/// lives. Damage is an error, never a wrong answer. Dropping it makes no disk call.
pub trait View: Keys + Send + Sync {
    /// The summary saved with it; empty if there has been no checkpoint.
    fn summary(&self) -> &[u8];

    /// Its files, other than the manifest.
    fn files(&self) -> Vec<FileInfo>;

    /// Its tables, and a manifest that opens as this view in any directory that has them.
    fn export(&self) -> (Vec<FileInfo>, Vec<u8>);

    /// Reads whichever manifest now has this name.
    fn verify_manifest(&self, name: &str) -> Result<(), StorageError>;

    /// Roughly the size of its files.
    fn file_bytes(&self) -> u64;

    /// How many bytes its engine has written to tables by now, which goes on rising after the view is made.
    fn written_bytes(&self) -> u64;

    /// The number of keys, less those in [`RESERVED_KEYS`]. Its first call may read most of the data.
    fn count(&self) -> Result<u64, StorageError>;

    /// As [`Keys::scan`], but it also visits keys whose deletion is still on record. Each visit is told
    /// how many bytes have been passed over so far, with those of replaced entries.
    fn walk(&self, first: &[u8], visit: &mut Visit<'_>) -> Result<(), StorageError>;

    /// A key's value.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError>;

    /// The same, if that takes no disk call.
    fn get_cached(&self, key: &[u8]) -> Option<Option<Bytes>>;

    /// Drops it, and removes the files that nothing needs any more. That may take long.
    fn release(self: Arc<Self>) -> Result<(), DiskError>;
}

fn write_digits<const BASE: u64>(mut number: u64, digits: &mut [u8]) {
    for digit in digits.iter_mut().rev() {
        *digit = b"0123456789abcdef"[(number % BASE) as usize];
        number /= BASE;
    }
}

#[test]
fn a_file_is_named_as_every_release_has_named_it() {
    for (number, origin) in [(0, 0), (907, 0xa1), (99_999_999, u64::MAX), (100_000_000, 1 << 63)] {
        let id = FileId { origin, number };
        assert_eq!(id.name(), format!("table.{number:08}.{origin:016x}"));
        assert_eq!(FileId::from_name(&id.name()), Some(id));
    }
}
