//! Catching up when the source has trimmed its log: copy its checkpoint beside our own, chunk by
//! chunk, and swap the two only once the copy is complete and durable.

use super::Protocol;
use crate::io::{Io, TICK, info};
use crate::storage::{Chunk, Incoming};
use crate::{Message, Position, Settings};
use reprise_host::{NodeId, always, buggify, sometimes};

pub(super) struct SnapshotCopy {
    loan: u64,
    /// The number of chunks received.
    received: u64,
    /// Their size, for operators.
    pub(super) received_bytes: u64,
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
        let is_wanted = !self.has_all && !self.gathered.is_full(settings);
        is_wanted.then_some(Message::SnapshotFetch { loan: self.loan, number: self.received })
    }

    /// What keeps the loan from ending while a slow write holds up the requests.
    pub(super) fn reminder(&self, settings: &Settings) -> Option<Message> {
        self.request(settings).is_none().then_some(Message::SnapshotKeep { loan: self.loan })
    }
}

impl Protocol {
    /// Whether our own data already leads to the committed position `snapshot`.
    fn reaches(&self, snapshot: Position) -> bool {
        snapshot.index <= self.store.committed() || self.store.log.contains(snapshot)
    }

    pub(super) fn on_snapshot_offer(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        snapshot: Position,
        loan: u64,
    ) {
        // An offer may be old. If each could restart a copy whose chunks are flowing, the requests
        // that follow would bring more offers, and repeats would multiply them without end.
        let under_way = self.copier.snapshot.as_ref().zip(self.copier.source.as_ref());
        let is_stale = under_way.is_some_and(|(copy, source)| {
            let is_flowing = io.host.now().since(source.answered_at) < TICK;
            copy.loan == loan || copy.has_all || is_flowing
        });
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
            info!(io.host, "copying a snapshot up to {snapshot:?} or later from {from}");
            self.copier.snapshot = Some(SnapshotCopy {
                loan,
                received: 0,
                received_bytes: 0,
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
        loan: u64,
        number: u64,
        chunk: Chunk,
    ) {
        let is_wanted = |copy: &&mut SnapshotCopy| {
            copy.loan == loan && copy.received == number && !copy.has_all
        };
        let Some(copy) = self.copier.snapshot.as_mut().filter(is_wanted) else {
            sometimes!(io.host, "snapshot.stray_chunk");
            return;
        };
        // A chunk is asked for only while there is room, and nothing else takes that room.
        always!(io.host, !copy.gathered.is_full(&self.settings), "snapshot_receiver_holds_little");
        copy.received += 1;
        copy.received_bytes += chunk.bytes();
        reprise_host::announce!(io.host, crate::Fact::SnapshotSaved { bytes: copy.received_bytes });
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

    pub(super) fn install_snapshot(&mut self, io: &mut Io<'_>) {
        let end = |copy: &SnapshotCopy| copy.incoming.as_ref()?.position();
        let Some(position) = self.copier.snapshot.as_ref().and_then(end) else { return };
        self.lender.recall();
        if self.store.can_install()
            && let Some(SnapshotCopy { incoming: Some(incoming), .. }) = self.copier.snapshot.take()
        {
            // The log does not change during a copy. It fell short of the snapshot that was offered,
            // and so of any later one.
            assert!(!self.reaches(position));
            self.store.install(io.host, incoming);
            self.copier.writing = true;
            self.learn_of_start(io, position.epoch);
            self.copier.wake();
        }
    }
}
