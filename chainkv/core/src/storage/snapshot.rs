//! A peer's state as a stream of chunks, written into a new engine beside this node's own.

use super::directory;
use super::summary::{Owner, Summary};
use super::table::Opened;
use crate::engine::{Change, Engine, StorageError};
use crate::{Config, Position, Settings, codec};
use alloc::boxed::Box;
use alloc::vec::Vec;
use bytes::Bytes;
use reprise_host::{Host, JobHost, sometimes};

/// However small checkpoints are, a job may read or write this much of a snapshot. Smaller lots would
/// make a rebuild crawl.
pub(crate) const LOT_BYTES_MIN: u64 = 2 << 10;

/// Part of a snapshot. A key may come again, in this chunk or a later one.
#[derive(Clone, Default)]
pub(crate) struct Chunk {
    pub(crate) changes: Vec<Change>,
    /// The encoded summary, if no chunk follows this one.
    pub(crate) last: Option<Bytes>,
}

impl Chunk {
    pub(super) fn weight((key, value): &Change) -> u64 {
        (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.changes.iter().map(Chunk::weight).sum()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.last.is_none()
    }

    /// Whether it holds as much as one checkpoint should.
    pub(crate) fn is_full(&self, settings: &Settings) -> bool {
        self.changes.len() as u64 >= settings.checkpoint_keys
            || self.bytes() >= settings.checkpoint_bytes.max(LOT_BYTES_MIN)
    }

    /// Adds the chunk that follows.
    pub(crate) fn extend(&mut self, next: Chunk) {
        self.changes.extend(next.changes);
        self.last = next.last;
    }
}

/// The part of a peer's snapshot that has been written beside this node's own state.
#[derive(Default)]
pub(crate) struct Incoming {
    engine: Option<Box<dyn Engine>>,
    /// In its place, once the last chunk is durable.
    pub(super) complete: Option<(Opened, Summary)>,
}

/// The output of [`Incoming::write`]'s job.
pub(crate) struct ChunkWritten(pub(crate) Result<Incoming, StorageError>);

impl Incoming {
    /// The position that it reflects, once it is complete.
    pub(crate) fn position(&self) -> Option<Position> {
        self.complete.as_ref().map(|(_, summary)| summary.applied)
    }

    /// Adds a chunk in a job, which answers with [`ChunkWritten`].
    pub(crate) fn write(self, host: &mut dyn Host, config: &Config, chunk: Chunk) {
        let config = config.clone();
        host.spawn(Box::new(move |host| Box::new(ChunkWritten(self.add(host, &config, chunk)))));
    }

    fn add(
        self,
        host: &mut dyn JobHost,
        config: &Config,
        chunk: Chunk,
    ) -> Result<Incoming, StorageError> {
        sometimes!(host, "snapshot.writing_chunk");
        let mut engine = match self.engine {
            Some(engine) => engine,
            None => directory::create_incoming(&*host.disk(), config)?,
        };
        // The sort is stable, so a key's last change stays last.
        let mut changes = chunk.changes;
        changes.sort_by(|a, b| a.0.cmp(&b.0));
        let summary: Option<Summary> =
            chunk.last.map(|bytes| codec::decode(&bytes).expect("a peer encoded this summary"));
        let stamp = summary.as_ref().map(|summary| summary.encode(Owner::of(config)));
        engine.checkpoint(changes, &stamp.unwrap_or_default())?;
        Ok(match summary {
            Some(summary) => {
                Incoming { engine: None, complete: Some((Opened::new(engine)?, summary)) }
            }
            None => Incoming { engine: Some(engine), complete: None },
        })
    }
}
