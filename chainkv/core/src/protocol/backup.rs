//! The part of the protocol that a [`Backup`](crate::Backup) uses, on both sides: one confirmed
//! read, and the messages with which a node catches up.
//!
//! A backup must never seal, confirm or join. Writes would be acknowledged into its folder, and the
//! node's real directory would become an old disk. So it sends nothing else, and is given nothing
//! else.

use super::Protocol;
use super::catch_up::Need;
use super::reads::Read;
use crate::engine::StorageError;
use crate::io::Io;
use crate::storage::Store;
use crate::{Message, ReadMode};
use alloc::vec::Vec;
use reprise_host::NodeId;

/// A running node's side.
impl Protocol {
    /// None of these changes what this node believes, so it does not matter whose data the backup
    /// holds.
    pub(crate) fn serve_backup(
        &mut self,
        io: &mut Io<'_>,
        backup: NodeId,
        message: Message,
    ) -> Result<(), StorageError> {
        let Protocol { sender, store, .. } = self;
        match message {
            Message::Read { read, .. } => {
                self.on_read(io, Read::new(backup, read, Vec::new()), ReadMode::ClockFree)?
            }
            Message::Fetch { last, matched, extra_bytes } => {
                sender.on_fetch(io, store, backup, (last, matched), extra_bytes)
            }
            Message::SnapshotFetch { .. } => self.receive(io, backup, message)?,
            Message::SnapshotKeep { after } => sender.on_keep(store, backup, after),
            _ => {}
        }
        Ok(())
    }

    pub(crate) fn backup_left(&mut self, io: &mut Io<'_>, backup: NodeId) {
        self.store.end_loan(io.host, backup, |_| true);
        self.sender.unpin(backup);
    }
}

/// The backup's side, where the store is the copy.
impl Protocol {
    pub(crate) fn store(&self) -> &Store {
        &self.store
    }

    /// A number that changes whenever the copy gets further.
    pub(crate) fn copy_progress(&self) -> u64 {
        let (snapshot_bytes, _) = self.catch_up.snapshot.progress();
        snapshot_bytes + self.store.log.last().index + self.store.applied().index
    }

    /// Returns whether the answer shows that what the copy takes for committed is in the sender's
    /// log.
    pub(crate) fn receive_for_copy(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        message: Message,
    ) -> Result<bool, StorageError> {
        let mut is_matched = false;
        match message {
            Message::Fetched { after, committed, .. } if self.store.log.contains(after) => {
                is_matched = after.index >= self.store.committed();
                // Catching up takes no notice of an answer that has no new entries.
                self.store.commit(committed.min(after.index));
            }
            Message::Fetched { .. }
            | Message::SnapshotOffer { .. }
            | Message::SnapshotLent { .. }
            | Message::SnapshotChunk { .. } => {}
            _ => return Ok(false),
        }
        self.receive(io, from, message).map(|()| is_matched)
    }

    pub(crate) fn tick_copy(&mut self, io: &mut Io<'_>) {
        let now = io.host.now();
        self.catch_up.tick(io, &self.store, false, now);
    }

    /// Takes the place of [`Protocol::advance`].
    pub(crate) fn advance_copy(
        &mut self,
        io: &mut Io<'_>,
        source: Option<NodeId>,
    ) -> Result<(), StorageError> {
        self.catch_up.advance(io, &mut self.store, &self.health, Need::Awaited(source));
        self.learn_of_start(io, self.store.checkpoint().epoch);
        self.apply(io)?;
        self.store.flush(io.host);
        Ok(())
    }
}
