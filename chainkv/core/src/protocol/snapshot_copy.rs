//! Catching up when the source has trimmed its log: copy its checkpoint beside our own, chunk by
//! chunk, and swap the two only once the copy is complete and durable.

use super::Protocol;
use crate::engine::StorageError;
use crate::io::{Io, info};
use crate::storage::{Chunk, Incoming};
use crate::{Message, Position};
use bytes::Bytes;
use reprise_host::{NodeId, buggify, sometimes};

pub(super) struct SnapshotCopy {
    /// Every replica's state is the same at one position, so that names the snapshot.
    position: Position,
    next_key: Bytes,
    /// `None` while a job owns it.
    incoming: Option<Incoming>,
}

impl SnapshotCopy {
    /// The request for the next chunk, if one is needed.
    pub(super) fn request(&self) -> Option<Message> {
        let request =
            Message::SnapshotFetch { snapshot: self.position, first: self.next_key.clone() };
        (!self.incoming.as_ref()?.is_complete()).then_some(request)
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
            let incoming = Some(Incoming::default());
            self.copier.snapshot =
                Some(SnapshotCopy { position: snapshot, next_key: Bytes::new(), incoming });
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
        let is_wanted = |copy: &SnapshotCopy| {
            copy.position == snapshot && copy.next_key == first && copy.request().is_some()
        };
        if self.copier.writing || !self.copier.snapshot.as_ref().is_some_and(is_wanted) {
            sometimes!(io.host, "snapshot.stray_chunk");
            return;
        }
        self.source_answered(io, from);
        let copy = self.copier.snapshot.as_mut().expect("the chunk is wanted");
        if let Some(next_key) = chunk.next_key() {
            copy.next_key = next_key;
        }
        let incoming = copy.incoming.take().expect("no job is writing");
        incoming.write(io.host, &self.store.config, chunk);
        self.copier.writing = true;
    }

    pub(super) fn chunk_written(&mut self, io: &mut Io<'_>, incoming: Incoming) {
        self.copier.writing = false;
        // A copy that was begun while the job ran has a part of its own.
        if let Some(copy) = self.copier.snapshot.as_mut().filter(|copy| copy.incoming.is_none()) {
            copy.incoming = Some(incoming);
        }
        if !buggify!(io.host, "snapshot.slowly") {
            self.copier.wake();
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
