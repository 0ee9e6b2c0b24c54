//! A checkpoint as a stream of chunks: read from one node's engine, written into another's.

use super::directory;
use super::summary::{Owner, Summary};
use crate::engine::{Change, Engine, StorageError, View};
use crate::{Config, Position, Settings, codec};
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use bytes::Bytes;
use reprise_host::{Host, JobHost, sometimes};

/// A checkpoint that is held still for a peer to read.
pub(crate) struct Snapshot {
    pub(crate) position: Position,
    pub(super) view: Arc<dyn View>,
    pub(super) owner: Owner,
}

/// Consecutive keys of a snapshot.
#[derive(Default)]
pub(crate) struct Chunk {
    pub(crate) pairs: Vec<(Bytes, Bytes)>,
    /// The encoded summary, if no keys follow these.
    pub(crate) last: Option<Bytes>,
}

impl Snapshot {
    /// About `limit` bytes of keys and values, from `first` on.
    pub(crate) fn chunk(&self, first: &[u8], limit: u64) -> Result<Chunk, StorageError> {
        let (mut pairs, mut weight) = (Vec::new(), 0);
        self.view.scan(first, &mut |key, value| {
            pairs.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            weight += (key.len() + value.len()) as u64;
            weight < limit
        })?;
        if weight >= limit {
            return Ok(Chunk { pairs, last: None });
        }
        let mut summary = Vec::new();
        codec::encode(&Summary::decode(&self.view.summary()?, self.owner)?, &mut summary);
        Ok(Chunk { pairs, last: Some(summary.into()) })
    }
}

impl Chunk {
    pub(crate) fn is_empty(&self) -> bool {
        self.pairs.is_empty() && self.last.is_none()
    }

    /// Whether it holds as much as one checkpoint should.
    pub(crate) fn is_full(&self, settings: &Settings) -> bool {
        let bytes: usize = self.pairs.iter().map(|(key, value)| key.len() + value.len()).sum();
        bytes as u64 >= settings.checkpoint_bytes
            || self.pairs.len() as u64 >= settings.checkpoint_keys
    }

    /// Adds the chunk that follows.
    pub(crate) fn extend(&mut self, next: Chunk) {
        self.pairs.extend(next.pairs);
        self.last = next.last;
    }

    /// The least key that is greater than all of these.
    pub(crate) fn next_key(&self) -> Option<Bytes> {
        self.pairs.last().map(|(key, _)| [key, &[0][..]].concat().into())
    }
}

/// The part of a peer's snapshot that has been written beside this node's own state.
#[derive(Default)]
pub(crate) struct Incoming {
    pub(super) engine: Option<Box<dyn Engine>>,
    /// Set once the last chunk is durable.
    pub(super) summary: Option<Summary>,
}

/// The output of [`Incoming::write`]'s job.
pub(crate) struct ChunkWritten(pub(crate) Result<Incoming, StorageError>);

impl Incoming {
    pub(crate) fn is_complete(&self) -> bool {
        self.summary.is_some()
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
        let changes: Vec<Change> =
            chunk.pairs.into_iter().map(|(key, value)| (key, Some(value))).collect();
        let summary: Option<Summary> =
            chunk.last.map(|bytes| codec::decode(&bytes).expect("a peer encoded this summary"));
        let stamp = summary.as_ref().map(|summary| summary.encode(Owner::of(config)));
        engine.checkpoint(&changes, &stamp.unwrap_or_default())?;
        Ok(Incoming { engine: Some(engine), summary })
    }
}
