//! A peer's snapshot, written into a new engine beside this node's own. Each write is one of that
//! engine's checkpoints, and saves the cursor that it reached.

use super::outgoing::{Chunk, Cursor};
use super::summary::{Owner, Summary};
use super::{Store, directory};
use crate::engine::{Engine, StorageError};
use crate::job::{self, JobOutput};
use crate::{Config, codec};
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Disk, Host, JobHost, sometimes};

/// The files of a snapshot that is being received, if there is one.
#[derive(Default)]
pub(crate) struct Incoming {
    cursor: Cursor,
    engine: Option<Box<dyn Engine>>,
    /// In its place, once the last chunk is durable.
    pub(super) complete: Option<(Box<dyn Engine>, Summary)>,
}

impl Incoming {
    /// `None` if an earlier process left a file. A job then reopens it, and hands it back.
    pub(crate) fn at_boot(host: &mut dyn Host, store: &Store) -> Option<Incoming> {
        if !store.found_incoming {
            return Some(Incoming::default());
        }
        sometimes!(host, "recovery.unfinished_snapshot");
        let (config, origin) = (store.config.clone(), host.random());
        job::spawn(host, move |host| {
            let disk = host.disk();
            // Power loss may have interrupted its removal. It can be copied again.
            JobOutput::SnapshotWritten(match Incoming::reopen(&disk, &config, origin) {
                Err(StorageError::Damaged(_)) => Incoming::default().remove(&disk, &config),
                reopened => reopened,
            })
        });
        None
    }

    fn reopen(
        disk: &Arc<dyn Disk>,
        config: &Config,
        origin: u64,
    ) -> Result<Incoming, StorageError> {
        let (engine, owner) = (directory::open_incoming(disk, config, origin)?, Owner::of(config));
        let view = engine.view();
        match codec::decode::<((u8, Owner), Cursor)>(view.summary()) {
            Some((stamp, cursor)) if stamp == (PARTIAL, owner) => {
                Incoming::new(engine, cursor, None)
            }
            _ => {
                let summary = Summary::decode(view.summary(), owner)
                    .map_err(|_| StorageError::Damaged("the snapshot has no cursor".into()))?;
                let (newest, bytes) = (summary.applied, view.file_bytes());
                let log_index = newest.index;
                let cursor = Cursor { next_key: None, log_index, keys_done: 0, newest, bytes };
                Incoming::new(engine, cursor, Some(summary))
            }
        }
    }

    fn new(
        engine: Box<dyn Engine>,
        cursor: Cursor,
        summary: Option<Summary>,
    ) -> Result<Incoming, StorageError> {
        let Some(summary) = summary else {
            return Ok(Incoming { cursor, engine: Some(engine), complete: None });
        };
        assert!(cursor.is_complete() && cursor.newest == summary.applied);
        Ok(Incoming { cursor, engine: None, complete: Some((engine, summary)) })
    }

    /// How far it is durable.
    pub(crate) fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// Adds a chunk in a job, which hands the file back.
    pub(crate) fn write(self, host: &mut dyn Host, config: &Config, chunk: Chunk) {
        let (config, origin) = (config.clone(), host.random());
        job::spawn(host, move |host| {
            JobOutput::SnapshotWritten(self.add(host, &config, origin, chunk))
        });
    }

    fn add(
        self,
        host: &mut dyn JobHost,
        config: &Config,
        origin: u64,
        Chunk { is_first, mut changes, next, summary, .. }: Chunk,
    ) -> Result<Incoming, StorageError> {
        sometimes!(host, "snapshot.writing_chunk");
        let mut engine = match self.engine.filter(|_| !is_first) {
            Some(engine) => engine,
            None => directory::create_incoming(&host.disk(), config, origin)?,
        };
        // The sort is stable, so a key's last change stays last.
        changes.sort_by(|a, b| a.0.cmp(&b.0));
        let summary: Option<Summary> =
            summary.map(|bytes| codec::decode(&bytes).expect("a peer encoded this summary"));
        let (owner, mut saved) = (Owner::of(config), Vec::new());
        match &summary {
            Some(summary) => saved = summary.encode(owner),
            None => codec::encode(&((PARTIAL, owner), &next), &mut saved),
        }
        engine.merge_all()?;
        engine.checkpoint(changes, &saved)?;
        Incoming::new(engine, next, summary)
    }

    /// Replaces the file with a snapshot of nothing, in a job. Damaged files go too.
    pub(crate) fn make_empty(host: &mut dyn Host, config: &Config) {
        let (config, origin) = (config.clone(), host.random());
        job::spawn(host, move |host| {
            let disk = host.disk();
            directory::remove_set_aside(&*disk, host);
            let cursor = Cursor { next_key: None, ..Cursor::default() };
            let engine = directory::create_empty(&disk, &config, origin);
            JobOutput::EmptyStateMade(
                engine.and_then(|engine| Incoming::new(engine, cursor, Some(Summary::default()))),
            )
        });
    }

    /// Removes the file in an IO task, which hands back an empty one.
    pub(crate) fn discard(self, host: &mut dyn Host, config: &Config) {
        let config = config.clone();
        job::spawn_io(host, move |host| {
            JobOutput::SnapshotWritten(self.remove(&host.disk(), &config))
        });
    }

    fn remove(self, disk: &Arc<dyn Disk>, config: &Config) -> Result<Incoming, StorageError> {
        drop(self);
        directory::remove_incoming(disk, config)?;
        // The node may change its lineage next, and the file must not come back then.
        disk.sync()?;
        Ok(Incoming::default())
    }
}

/// Comes before a saved cursor. A summary begins with a format version, which is never this.
const PARTIAL: u8 = 0;
