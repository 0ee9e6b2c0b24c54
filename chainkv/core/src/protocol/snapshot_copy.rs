//! Catching up when the source has trimmed its log: copy its checkpoint beside our own, chunk by
//! chunk, and swap the two only once the copy is complete and durable.

use super::Protocol;
use crate::engine::StorageError;
use crate::io::{Io, info};
use crate::storage::{Chunk, Incoming};
use crate::{Message, Position, Settings};
use bytes::Bytes;
use reprise_host::{NodeId, buggify, sometimes};

pub(super) struct SnapshotCopy {
    /// Every replica's state is the same at one position, so that names the snapshot.
    position: Position,
    next_key: Bytes,
    /// What has been received but not written. Chunks are gathered while the disk is busy, since
    /// each write costs several syncs and the log moves on meanwhile.
    gathered: Chunk,
    /// Whether the last chunk has been received.
    has_all: bool,
    /// `None` while a job owns it.
    incoming: Option<Incoming>,
}

impl SnapshotCopy {
    /// The request for the next chunk, if one is needed and there is room for it.
    pub(super) fn request(&self, settings: &Settings) -> Option<Message> {
        let (snapshot, first) = (self.position, self.next_key.clone());
        let is_wanted = !self.has_all && !self.gathered.is_full(settings);
        is_wanted.then_some(Message::SnapshotFetch { snapshot, first })
    }
}

impl Protocol {
    /// Whether our own data already leads to the committed position `snapshot`.
    fn reaches(&self, snapshot: Position) -> bool {
        snapshot.index <= self.store.committed() || self.store.log.contains(snapshot)
    }

    pub(super) fn on_snapshot_offer(&mut self, io: &mut Io<'_>, from: NodeId, snapshot: Position) {
        let is_stale = self.copier.snapshot.as_ref().is_some_and(|copy| copy.position >= snapshot);
        if is_stale || self.source_answered(io, from).is_none() {
            return;
        }
        if self.reaches(snapshot) {
            // What follows it in our log may be the last copy of something, so the log stays.
            sometimes!(io.host, "snapshot.not_needed");
            self.copier.snapshot = None;
            if snapshot.index <= self.store.committed() {
                return;
            }
            self.store.commit(snapshot.index);
        } else {
            sometimes!(io.host, "snapshot.begun");
            info!(io.host, "copying a snapshot up to {snapshot:?} from {from}");
            self.copier.snapshot = Some(SnapshotCopy {
                position: snapshot,
                next_key: Bytes::new(),
                gathered: Chunk::default(),
                has_all: false,
                incoming: Some(Incoming::default()),
            });
        }
        self.copier.wake();
    }

    pub(super) fn on_snapshot_chunk(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        snapshot: Position,
        first: &[u8],
        chunk: Chunk,
    ) {
        let is_wanted = |copy: &&mut SnapshotCopy| {
            copy.position == snapshot && copy.next_key == first && !copy.has_all
        };
        let Some(copy) = self.copier.snapshot.as_mut().filter(is_wanted) else {
            sometimes!(io.host, "snapshot.stray_chunk");
            return;
        };
        if let Some(next_key) = chunk.next_key() {
            copy.next_key = next_key;
        }
        copy.has_all = chunk.last.is_some();
        copy.gathered.extend(chunk);
        self.source_answered(io, from);
        self.copy_advanced(io);
        if !buggify!(io.host, "snapshot.slowly") {
            self.copier.wake();
        }
    }

    pub(super) fn write_snapshot(&mut self, io: &mut Io<'_>) {
        if let Some(copy) = &mut self.copier.snapshot
            && !self.copier.writing
            && !copy.gathered.is_empty()
        {
            let incoming = copy.incoming.take().expect("no job is writing");
            incoming.write(io.host, &self.store.config, core::mem::take(&mut copy.gathered));
            self.copier.writing = true;
            self.copier.wake();
        }
    }

    pub(super) fn chunk_written(&mut self, incoming: Incoming) {
        self.copier.writing = false;
        // A copy that was begun while the job ran has a part of its own.
        if let Some(copy) = self.copier.snapshot.as_mut().filter(|copy| copy.incoming.is_none()) {
            copy.incoming = Some(incoming);
        }
    }

    pub(super) fn install_snapshot(&mut self, io: &mut Io<'_>) -> Result<(), StorageError> {
        let is_complete =
            |copy: &mut SnapshotCopy| copy.incoming.as_ref().is_some_and(Incoming::is_complete);
        if self.store.can_install()
            && let Some(SnapshotCopy { position, incoming: Some(incoming), .. }) =
                self.copier.snapshot.take_if(is_complete)
        {
            // The log does not change during a copy, so it still falls short of the snapshot.
            assert!(!self.reaches(position));
            self.lender.recall();
            self.store.install(io.host, incoming)?;
            self.learn_of_start(io, position.epoch);
            self.copier.wake();
        }
        Ok(())
    }
}
