//! A peer's snapshot, whose tables gather beside this node's own.
//!
//! A table gets its name only once it is whole, checked and durable. A list says which tables belong
//! to the copy, so that a boot keeps them. The manifest is written last.

use super::directory::{self, INCOMING, INCOMING_LIST, partial_name};
use super::outgoing::Catalog;
use super::summary::{Owner, Summary};
use super::{Store, sealed};
use crate::engine::{Engine, FileId, FileInfo, StorageError, View};
use crate::job::{self, JobOutput};
use crate::{Config, Position};
use alloc::boxed::Box;
use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Disk, DiskError, File, Host, JobHost, NodeId, sometimes};
use xxhash_rust::xxh3::Xxh3Default;

/// A long file is synced each time that it has grown by this much, so that no one sync holds up the log's.
const UNSYNCED_BYTES: u64 = 8 << 20;

/// The lender, the snapshot's position, and those of its tables that the node's own state lacks.
pub(super) type List = ((NodeId, Position), Vec<FileInfo>);

/// What the disk holds of a snapshot, if anything. A job that changes more than one table owns this.
#[derive(Default)]
pub(crate) struct Incoming {
    pub(crate) source: Option<(NodeId, Position)>,
    /// The size of the tables that were there when this was made, and the others.
    pub(crate) saved_bytes: u64,
    pub(crate) missing: Vec<FileInfo>,
    /// The view is of the node's own state. It keeps the tables that the snapshot shares with that.
    wanted: Option<(Box<Catalog>, Arc<dyn View>)>,
    pub(super) complete: Option<(Box<dyn Engine>, Summary)>,
}

impl Incoming {
    /// What an earlier process left beside this checkpoint.
    pub(super) fn recover(disk: &dyn Disk, checkpoint: Position) -> Result<Incoming, DiskError> {
        match directory::read_list(disk)? {
            Some(list) if list.0.1 != checkpoint => Incoming::of(disk, list),
            // It was installed, so its tables are the state's now.
            Some(_) => directory::forget_incoming(disk).map(|()| Incoming::default()),
            None => Ok(Incoming::default()),
        }
    }

    fn of(disk: &dyn Disk, (source, tables): List) -> Result<Incoming, DiskError> {
        let names = disk.list()?;
        let (saved, missing): (Vec<_>, _) =
            tables.into_iter().partition(|it| names.binary_search(&it.id.name()).is_ok());
        let saved_bytes = saved.iter().map(|it| it.bytes).sum();
        Ok(Incoming { source: Some(source), saved_bytes, missing, ..Incoming::default() })
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.complete.is_some()
    }

    /// Its summary, once it is complete.
    pub(crate) fn summary(&self) -> Option<&Summary> {
        self.complete.as_ref().map(|(_, summary)| summary)
    }

    /// Has a job keep what is of use for this catalog, and find what is missing.
    ///
    /// Nodes that were rebuilt from each other have tables in common. One that the node's own engine
    /// is about to remove must not pass for copied, so no other job or loan may hold a view.
    pub(crate) fn aim(self, host: &mut dyn Host, store: &mut Store, from: NodeId, at: Catalog) {
        assert!(store.can_install());
        let (own, loans) = (store.table.view().clone(), core::mem::take(&mut store.loans.open));
        let compare = move |host: &mut dyn JobHost| {
            drop((self, loans));
            own.clone().release()?;
            let (disk, shared) = (host.disk(), ids(&own.files()));
            let tables = at.tables.iter().filter(|it| !shared.contains(&it.id));
            let list: List = ((from, at.summary.applied), tables.copied().collect());
            sometimes!(host, list.1.len() < at.tables.len(), "snapshot.shares_tables");

            let earlier = directory::incoming_tables(&*disk)?;
            directory::remove_tables(&*disk, earlier.difference(&ids(&list.1)).copied())?;
            directory::remove_where(&*disk, directory::is_partial)?;
            let draft = disk.create(INCOMING)?;
            sealed::write(&*draft, &list)?;
            draft.sync()?;
            disk.rename(INCOMING, INCOMING_LIST)?;
            disk.sync()?;
            Ok(Incoming { wanted: Some((Box::new(at), own)), ..Incoming::of(&*disk, list)? })
        };
        job::spawn_io(host, move |host| JobOutput::SnapshotWritten(compare(host)));
    }

    /// Has a job write the manifest, once no table is missing.
    pub(crate) fn complete(mut self, host: &mut dyn Host, config: &Config) {
        let (config, origin) = (config.clone(), host.random());
        job::spawn_io(host, move |host| {
            let (catalog, _) = self.wanted.as_ref().expect("it has been aimed");
            let (engine, summary) =
                (catalog.open(&host.disk(), &config, origin), catalog.summary.clone());
            JobOutput::SnapshotWritten(engine.map(|engine| {
                self.complete = Some((engine, summary));
                self
            }))
        });
    }

    /// Replaces the copy with a snapshot of nothing, in a job. Damaged files go too.
    pub(crate) fn make_empty(host: &mut dyn Host, config: &Config) {
        let (config, origin) = (config.clone(), host.random());
        job::spawn(host, move |host| {
            let disk = host.disk();
            directory::remove_set_aside(&*disk, host);
            let engine = directory::create_empty(&disk, &config, origin);
            let complete = engine.map(|engine| Some((engine, Summary::default())));
            JobOutput::EmptyStateMade(
                complete.map(|it| Incoming { complete: it, ..Self::default() }),
            )
        });
    }

    /// Removes the copy in an IO task, which hands back an empty one.
    pub(crate) fn discard(self, host: &mut dyn Host) {
        job::spawn_io(host, move |host| {
            let released = self.wanted.map_or(Ok(()), |(_, own)| own.release());
            let removed = released.and_then(|()| directory::remove_incoming(&*host.disk()));
            JobOutput::SnapshotWritten(removed.map(|()| Incoming::default()).map_err(Into::into))
        });
    }
}

fn ids(files: &[FileInfo]) -> BTreeSet<FileId> {
    files.iter().map(|file| file.id).collect()
}

impl Catalog {
    /// Makes it the incoming engine of a directory that has all its tables.
    pub(super) fn open(
        &self,
        disk: &Arc<dyn Disk>,
        config: &Config,
        origin: u64,
    ) -> Result<Box<dyn Engine>, StorageError> {
        disk.create(INCOMING)?.write(0, &self.manifest)?;
        let mut engine = directory::open_incoming(disk, config, origin)?;
        engine.checkpoint(Vec::new(), &self.summary.encode(Owner::of(config)))?;
        Ok(engine)
    }
}

/// A table that is being received.
pub(crate) struct PartialFile {
    pub(crate) info: FileInfo,
    written: u64,
    hasher: Box<Xxh3Default>,
    file: Option<Arc<dyn File>>,
}

impl PartialFile {
    pub(crate) fn new(info: FileInfo) -> PartialFile {
        PartialFile { info, written: 0, hasher: Box::default(), file: None }
    }

    /// Where its next chunk begins.
    pub(crate) fn end(&self) -> (FileId, u64) {
        (self.info.id, self.written)
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.written == self.info.bytes && self.hasher.digest() == self.info.checksum
    }

    pub(crate) fn append(mut self, disk: &dyn Disk, bytes: &[u8]) -> Result<Self, DiskError> {
        let (name, offset) = (partial_name(self.info.id), self.written);
        let file = self.file.take().map_or_else(|| disk.create(&name), Ok)?;
        file.write(offset, bytes)?;
        self.hasher.update(bytes);
        self.written += bytes.len() as u64;
        if self.is_sound() || self.written / UNSYNCED_BYTES > offset / UNSYNCED_BYTES {
            file.sync()?;
        }
        if self.is_sound() {
            disk.rename(&name, &self.info.id.name())?;
            disk.sync()?;
        }
        self.file = Some(file).filter(|_| self.written < self.info.bytes);
        Ok(self)
    }
}
