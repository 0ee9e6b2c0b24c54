//! The immutable files of one engine: naming them, reading them, and removing those not needed.
//!
//! A file is opened for each read. A large store has far more files than a process has descriptors,
//! so a cache of them would mostly miss, and readers would share its lock.

use crate::cache::{Cache, Priority};
use crate::{Cores, Result, lock};
use bytes::Bytes;
use chainkv_core::Settings;
use chainkv_core::codec::layout;
use chainkv_core::engine::{FileId, StorageError};
use reprise_host::{Disk, DiskError, File};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use xxhash_rust::xxh3::xxh3_64;

/// Some bytes of a file, and their checksum.
#[derive(Clone, Copy)]
pub struct Pointer {
    pub offset: u64,
    pub length: u64,
    pub checksum: u64,
}

layout!(struct Pointer { offset, length, checksum });

impl Pointer {
    pub fn check(self, file: FileId, bytes: Bytes) -> Result<Bytes> {
        if xxh3_64(&bytes) != self.checksum {
            return Err(file.damaged(&format!("fails its checksum at byte {}", self.offset)));
        }
        Ok(bytes)
    }
}

/// What an engine shares with its views and merges.
pub struct Files {
    pub disk: Arc<dyn Disk>,
    pub settings: Settings,
    pub cores: Cores,
    pub next_number: AtomicU64,
    pub written_bytes: AtomicU64,
    origin: u64,
    cache: Cache,
    /// Those whose pins are gone. `None` once the engine is gone too.
    unneeded: Mutex<Option<Vec<FileId>>>,
}

/// Keeps a file from being removed.
pub struct Pin {
    pub id: FileId,
    pub files: Arc<Files>,
}

impl Drop for Pin {
    fn drop(&mut self) {
        lock(&self.files.unneeded).iter_mut().for_each(|unneeded| unneeded.push(self.id));
    }
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>, settings: Settings, cores: Cores, origin: u64) -> Arc<Files> {
        let (cache, unneeded) = (Cache::new(settings.cache_bytes as usize), Some(vec![]).into());
        let (next_number, written_bytes) = Default::default();
        Arc::new(Files {
            disk,
            settings,
            cores,
            next_number,
            written_bytes,
            origin,
            cache,
            unneeded,
        })
    }

    /// A file must have only one pin.
    pub fn pin(self: &Arc<Files>, id: FileId) -> Pin {
        Pin { id, files: self.clone() }
    }

    pub fn create(self: &Arc<Files>) -> Result<(Pin, Arc<dyn File>)> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let id = FileId { origin: self.origin, number };
        Ok((self.pin(id), self.disk.create(&id.name())?))
    }

    /// Removals are not synced. A file that comes back is named by no manifest.
    pub fn remove_unneeded(&self) -> Result<(), DiskError> {
        let unneeded = lock(&self.unneeded).as_mut().map(std::mem::take);
        unneeded.into_iter().flatten().try_for_each(|id| self.disk.remove_if_present(&id.name()))
    }

    /// The engine is about to drop its pins, though its manifest still names those files.
    pub fn stop_removing(&self) {
        *lock(&self.unneeded) = None;
    }
}

impl Pin {
    pub fn read_unchecked(&self, offset: u64, length: u64) -> Result<Bytes> {
        self.id.read(&*self.files.disk, offset, length).map(Bytes::from)
    }

    pub fn read(&self, at: Pointer) -> Result<Bytes> {
        at.check(self.id, self.read_unchecked(at.offset, at.length)?)
    }

    pub fn read_cached(&self, at: Pointer, priority: Priority) -> Result<Bytes> {
        let (cache, place) = (&self.files.cache, (self.id, at.offset));
        match cache.get(place, priority) {
            Some(block) => Ok(block),
            None => self.read(at).inspect(|block| cache.insert(place, block, priority)),
        }
    }
}

/// How far a lookup goes for a block.
pub trait Reach {
    type Error;

    fn read(file: &Pin, at: Pointer, priority: Priority) -> Result<Bytes, Self::Error>;
}

pub struct ToDisk;
pub struct ToCache;
pub struct NotCached;

impl Reach for ToDisk {
    type Error = StorageError;

    fn read(file: &Pin, at: Pointer, priority: Priority) -> Result<Bytes> {
        file.read_cached(at, priority)
    }
}

impl Reach for ToCache {
    type Error = NotCached;

    fn read(file: &Pin, at: Pointer, priority: Priority) -> Result<Bytes, NotCached> {
        file.files.cache.get((file.id, at.offset), priority).ok_or(NotCached)
    }
}
