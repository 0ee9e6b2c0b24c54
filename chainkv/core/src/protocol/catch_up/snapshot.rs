//! Receiving a snapshot: it is written beside this node's own state, chunk by chunk, and the two
//! are swapped only once the copy is complete and durable.
//!
//! Each write saves the [`Cursor`] that it reached. So the copy goes on from there after a restart,
//! and from any peer that still has the log since then. All peers are asked to keep that log.

use crate::chain::all_nodes;
use crate::io::Io;
use crate::storage::{Chunk, Cursor, Incoming, Store};
use crate::{CheckEvent, Config, Message, Position};
use reprise_host::{emit, sometimes};

pub(in crate::protocol) struct SnapshotReceiver {
    /// How far the copy has been received, and how far it is durable. `None` until a job has
    /// reopened the file that an earlier process left.
    received: Option<Cursor>,
    saved: Cursor,
    /// What has been received but not written. Chunks are gathered while the disk is busy, since
    /// each write costs several syncs and the log moves on meanwhile.
    gathered: Option<Chunk>,
    /// The size of the sender's file, of which the data is most.
    total_bytes: u64,
    /// `None` while a job owns the file.
    file: Option<Incoming>,
    config: Config,
}

impl SnapshotReceiver {
    pub(super) fn new(io: &mut Io<'_>, store: &Store) -> SnapshotReceiver {
        let file = Incoming::at_boot(io.host, store);
        let received = file.is_some().then(Cursor::default);
        SnapshotReceiver {
            received,
            saved: Cursor::default(),
            gathered: None,
            total_bytes: 0,
            file,
            config: store.config.clone(),
        }
    }

    /// The bytes received, and roughly how many there are in all.
    pub(in crate::protocol) fn progress(&self) -> (u64, u64) {
        let bytes = self.received.as_ref().map_or(0, |cursor| cursor.bytes);
        (bytes, self.total_bytes.max(bytes))
    }

    /// Whether no part of a snapshot is here, in memory or on the disk.
    pub(in crate::protocol) fn is_empty(&self) -> bool {
        self.file.is_some() && self.received.as_ref().is_some_and(|it| !it.has_begun())
    }

    /// Whether nothing that is known to be here is later than `position`.
    pub(in crate::protocol) fn is_within(&self, position: Position) -> bool {
        self.received.as_ref().is_none_or(|it| it.newest <= position)
    }

    /// The latest checkpoint that a chunk was read from, if a copy has begun.
    pub(in crate::protocol) fn position(&self) -> Option<Position> {
        self.received.as_ref().filter(|it| it.has_begun()).map(|it| it.newest)
    }

    /// Whether a copy has begun, and a peer whose log begins after this index could go on with it.
    pub(super) fn can_resume_at(&self, log_base: u64) -> bool {
        self.received.as_ref().is_some_and(|it| it.has_begun() && log_base <= it.log_index)
    }

    /// The cursor that the next chunk must follow, if one is needed and there is room for it.
    fn wanted(&self, store: &Store) -> Option<&Cursor> {
        let is_full = self.gathered.as_ref().is_some_and(|it| it.is_full(&store.config.settings));
        self.received.as_ref().filter(|cursor| !cursor.is_complete() && !is_full)
    }

    pub(super) fn request(&self, store: &Store) -> Option<Message> {
        self.wanted(store).map(|cursor| Message::SnapshotFetch { after: cursor.clone() })
    }

    /// Returns whether the chunk was the next.
    pub(super) fn add(
        &mut self,
        io: &mut Io<'_>,
        store: &Store,
        after: &Cursor,
        chunk: Chunk,
    ) -> bool {
        if self.wanted(store) != Some(after) {
            return false;
        }
        (self.received, self.total_bytes) = (Some(chunk.next.clone()), chunk.total_bytes);
        match &mut self.gathered {
            Some(gathered) if !chunk.is_first => gathered.extend(chunk),
            _ if chunk.is_first => {
                self.saved = chunk.next.clone();
                self.gathered = Some(chunk);
                self.ask_to_keep_log(io);
            }
            slot => *slot = Some(chunk),
        }
        true
    }

    fn ask_to_keep_log(&self, io: &mut Io<'_>) {
        io.send_to_peers(all_nodes(), &Message::SnapshotKeep { after: self.saved.log_index });
    }

    pub(super) fn tick(&mut self, io: &mut Io<'_>, store: &Store, is_member: bool) {
        let Some(cursor) = self.received.as_ref().filter(|cursor| cursor.has_begun()) else {
            return;
        };
        if is_member || store.reaches(cursor.newest) {
            self.discard(io);
        } else {
            self.ask_to_keep_log(io);
        }
    }

    /// Does nothing while a job owns the file.
    pub(in crate::protocol) fn discard(&mut self, io: &mut Io<'_>) {
        if let Some(file) = self.file.take() {
            self.forget(io);
            file.discard(io.host, &self.config);
        }
    }

    /// Takes no more chunks until a job hands a file back.
    pub(in crate::protocol) fn forget(&mut self, io: &mut Io<'_>) {
        sometimes!(io.host, "snapshot.discarded");
        emit!(io.host, CheckEvent::SnapshotDiscarded);
        (self.received, self.gathered, self.total_bytes) = (None, None, 0);
    }

    /// Starts to write what has been gathered. Returns whether that made room for more.
    pub(super) fn write(&mut self, io: &mut Io<'_>, store: &Store) -> bool {
        let Some(file) = self.file.take_if(|_| self.gathered.is_some()) else { return false };
        file.write(io.host, &store.config, self.gathered.take().expect("checked above"));
        true
    }

    /// A job has handed the file back.
    pub(in crate::protocol) fn written(&mut self, io: &mut Io<'_>, file: Incoming) {
        let cursor = file.cursor();
        sometimes!(io.host, self.received.is_none() && cursor.has_begun(), "snapshot.reopened");
        if cursor.has_begun() && !cursor.is_complete() {
            emit!(io.host, CheckEvent::SnapshotSaved { bytes: cursor.bytes });
        }
        self.received.get_or_insert_with(|| cursor.clone());
        if !self.gathered.as_ref().is_some_and(|chunk| chunk.is_first) {
            self.saved = cursor.clone();
        }
        self.file = Some(file);
    }

    /// Installs the snapshot if it is complete. Returns whether the copy is over.
    pub(super) fn finish(&mut self, io: &mut Io<'_>, store: &mut Store) -> bool {
        let cursor = self.file.as_ref().map(Incoming::cursor).filter(|it| it.is_complete());
        let Some(position) = cursor.map(|cursor| cursor.newest) else { return false };
        if store.reaches(position) {
            // Our log has grown meanwhile, and what follows the snapshot in it must not be lost.
            self.discard(io);
        } else if let Some(file) = self.file.take_if(|_| store.can_install()) {
            (self.received, self.total_bytes) = (None, 0);
            store.install(io.host, file);
        }
        self.file.is_none()
    }
}
