//! Reading the state for a peer, in chunks, while checkpoints go on changing it.
//!
//! While a view is held the engine reuses no page, and under load its file would soon double. So
//! the reader moves on to each new checkpoint, and sends again whatever that changed among the keys
//! that it has passed. The chunks, applied in order, give the checkpoint that the last was read from.

use super::snapshot::Chunk;
use super::summary::{Owner, Summary};
use super::table::Changes;
use crate::engine::{Change, StorageError, View};
use crate::{Position, codec};
use alloc::sync::Arc;
use alloc::vec::Vec;
use bytes::Bytes;

/// A checkpoint, and how it differs from the one before.
#[derive(Clone)]
pub(crate) struct Step {
    pub(crate) position: Position,
    pub(super) view: Arc<dyn View>,
    pub(super) changes: Arc<Changes>,
}

/// How far a peer has been served.
pub(crate) struct Outgoing {
    pub(super) view: Arc<dyn View>,
    pub(super) owner: Owner,
    /// Keys from this one on have not been sent. `None` once all have.
    pub(super) next_key: Option<Bytes>,
    /// What the peer lacks of `view`, among the keys before that. The greatest comes first.
    pub(super) owed: Vec<Change>,
}

impl Outgoing {
    /// Whether the peer will have all of the present view, as far as it has been read.
    pub(crate) fn can_step(&self) -> bool {
        self.owed.is_empty()
    }

    /// Moves on to the checkpoint that followed the present one.
    pub(crate) fn step(&mut self, step: Step) {
        assert!(self.can_step());
        let is_passed = |key: &[u8]| self.next_key.as_ref().is_none_or(|next| key < &next[..]);
        let passed = step.changes.iter().filter(|(key, _)| is_passed(key));
        let shared = Bytes::copy_from_slice;
        self.owed =
            passed.map(|(key, value)| (shared(key), value.as_deref().map(shared))).collect();
        self.owed.sort_unstable_by(|a, b| b.0.cmp(&a.0));
        self.view = step.view;
    }

    /// So many chunks, or fewer if the last is among them.
    pub(crate) fn chunks(&mut self, count: usize, limit: u64) -> Result<Vec<Chunk>, StorageError> {
        let mut chunks = Vec::<Chunk>::new();
        while chunks.len() < count && chunks.last().is_none_or(|chunk| chunk.last.is_none()) {
            chunks.push(self.chunk(limit)?);
        }
        Ok(chunks)
    }

    /// About `limit` bytes. New keys get half, or the copy might never get past its debts.
    pub(super) fn chunk(&mut self, limit: u64) -> Result<Chunk, StorageError> {
        let (mut changes, mut weight) = (Vec::new(), 0);
        let share = if self.next_key.is_some() { limit / 2 } else { limit };
        while let Some(change) = self.owed.pop_if(|_| weight < share) {
            weight += Chunk::weight(&change);
            changes.push(change);
        }
        if let Some(first) = self.next_key.take() {
            self.view.scan(&first, &mut |key, value| {
                let change = (Bytes::copy_from_slice(key), Some(Bytes::copy_from_slice(value)));
                assert!(key >= &first[..], "a scan goes forwards");
                weight += Chunk::weight(&change);
                changes.push(change);
                self.next_key = (weight >= limit).then(|| [key, &[0]].concat().into());
                weight < limit
            })?;
        }
        // The last key that is sent again may overshoot, and so may the last new one.
        let largest = changes.iter().map(Chunk::weight).max().unwrap_or(0);
        assert!(weight.saturating_sub(2 * largest) <= limit, "a chunk is cut off at its limit");
        if self.next_key.is_some() || !self.owed.is_empty() {
            return Ok(Chunk { changes, last: None });
        }
        let mut summary = Vec::new();
        codec::encode(&Summary::decode(&self.view.summary()?, self.owner)?, &mut summary);
        Ok(Chunk { changes, last: Some(summary.into()) })
    }
}
