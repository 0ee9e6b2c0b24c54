//! Receiving a snapshot: a peer's tables are copied beside this node's own state, and the two are
//! swapped only once the copy is complete and durable.
//!
//! Each node has tables of its own, so the copy stays with its lender if it can, even across a
//! restart of either. All peers are asked to keep the log that follows it.

use crate::chain::all_nodes;
use crate::download::Download;
use crate::io::Io;
use crate::protocol::timeouts::{LENDER_WAIT_MAX, SOURCE_TIMEOUT, TICK};
use crate::storage::{Incoming, Store, Unsettled};
use crate::{CheckEvent, Message, Position};
use reprise_host::{NodeId, emit, sometimes};

#[derive(Default)]
pub(in crate::protocol) struct SnapshotReceiver {
    pub(in crate::protocol) download: Download,
    /// `None` while a job owns it.
    incoming: Option<Incoming>,
    /// The lender and the position of the snapshot, if a copy has begun.
    source: Option<(NodeId, Position)>,
    /// The size of its durable tables, of all that has been received, and of all that is needed.
    saved_bytes: u64,
    pub(super) received_bytes: u64,
    total_bytes: u64,
    /// The ticks at which the lender was silent or slow, since it last answered and was not.
    pub(in crate::protocol) lender_failed_for: u64,
}

impl SnapshotReceiver {
    pub(super) fn new(io: &mut Io<'_>, store: &mut Store) -> SnapshotReceiver {
        let mut receiver = SnapshotReceiver::default();
        receiver.written(io, core::mem::take(&mut store.found_incoming));
        sometimes!(io.host, !receiver.is_empty(), "recovery.unfinished_snapshot");
        receiver
    }

    /// The bytes received, which are never zero once a copy has begun, and how many there are in all.
    pub(in crate::protocol) fn progress(&self) -> (u64, u64) {
        let bytes = self.source.map_or(0, |_| self.received_bytes.min(self.total_bytes).max(1));
        (bytes, self.total_bytes.max(bytes))
    }

    /// Whether no part of a snapshot is on the disk.
    pub(in crate::protocol) fn is_empty(&self) -> bool {
        self.incoming.is_some() && self.source.is_none()
    }

    /// Whether nothing that is known to be here is later than `position`.
    pub(in crate::protocol) fn is_within(&self, position: Position) -> bool {
        self.position().is_none_or(|it| it <= position)
    }

    pub(in crate::protocol) fn position(&self) -> Option<Position> {
        self.source.map(|(_, position)| position)
    }

    /// The node whose tables are here, while it is worth waiting for: a tick longer for each gigabyte,
    /// which would take a second or more to copy again.
    pub(super) fn lender(&self) -> Option<NodeId> {
        let patience = (SOURCE_TIMEOUT + TICK * (self.saved_bytes >> 30)).min(LENDER_WAIT_MAX);
        self.source.map(|(node, _)| node).filter(|_| TICK * self.lender_failed_for < patience)
    }

    /// Another node's answer must not send the copy back to the lender that it is leaving.
    pub(super) fn answered(&mut self, from: NodeId) {
        if self.source.is_none_or(|(lender, _)| lender == from) {
            self.lender_failed_for = 0;
        }
    }

    pub(super) fn tick(&mut self, io: &mut Io<'_>, store: &Store, is_member: bool) {
        let Some(position) = self.position() else { return };
        if is_member || store.reaches(position) {
            self.discard(io);
        } else {
            io.send_to_peers(all_nodes(), &Message::SnapshotKeep { after: position.index });
        }
    }

    /// Does nothing while a job is writing.
    pub(in crate::protocol) fn discard(&mut self, io: &mut Io<'_>) {
        if let Some(incoming) = self.incoming.take_if(|_| !self.download.is_writing()) {
            self.forget(io);
            incoming.discard(io.host);
        }
    }

    /// Writes no more until a job hands an [`Incoming`] back.
    pub(in crate::protocol) fn forget(&mut self, io: &mut Io<'_>) {
        sometimes!(io.host, "snapshot.discarded");
        emit!(io.host, CheckEvent::SnapshotDiscarded);
        assert!(!self.download.is_writing());
        *self = SnapshotReceiver::default();
    }

    /// A write has failed. The whole tables stay, and the copy goes on from the next catalog.
    pub(in crate::protocol) fn pause(&mut self) {
        self.download.end();
        self.incoming.get_or_insert_default();
    }

    /// A job has handed the copy back.
    pub(in crate::protocol) fn written(&mut self, io: &mut Io<'_>, mut incoming: Incoming) {
        if !incoming.is_complete() {
            let (saved, missing) = (incoming.saved_bytes, core::mem::take(&mut incoming.missing));
            sometimes!(io.host, saved > 0, "snapshot.reopened");
            (self.source, self.saved_bytes, self.received_bytes) = (incoming.source, saved, saved);
            self.total_bytes = missing.iter().fold(saved, |sum, it| sum.saturating_add(it.bytes));
            self.download.fetch(missing);
        }
        self.incoming = Some(incoming);
    }

    pub(in crate::protocol) fn table_saved(&mut self, io: &mut Io<'_>, bytes: u64) {
        self.saved_bytes += bytes;
        let (lender, _) = self.source.expect("a copy has begun");
        emit!(io.host, CheckEvent::SnapshotSaved { lender, bytes: self.saved_bytes });
    }

    /// Whether its next step is one that needs [`Store::can_install`].
    pub(super) fn awaits_store(&self) -> bool {
        self.incoming.as_ref().is_some_and(|it| it.is_complete() || self.download.has_catalog())
    }

    /// Takes the next step that needs no answer from the lender. Returns whether the copy is over.
    pub(super) fn advance(
        &mut self,
        io: &mut Io<'_>,
        store: &mut Store,
        lender: NodeId,
    ) -> Result<bool, Unsettled> {
        let Some(incoming) = self.incoming.take() else { return Ok(false) };
        if self.position().is_some_and(|it| store.reaches(it)) {
            // Our log has grown meanwhile, and what follows the snapshot in it must not be lost.
            self.incoming = Some(incoming);
            self.discard(io);
            return Ok(true);
        } else if !incoming.is_complete() && self.download.is_complete() {
            incoming.complete(io.host, &store.config);
        } else if !store.can_install() {
            self.incoming = Some(incoming);
        } else if let Some(summary) = incoming.summary() {
            // The log may have grown since the catalog came.
            if let Err(unsettled) = store.release_for(summary) {
                self.incoming = Some(incoming);
                return Err(unsettled);
            }
            *self = SnapshotReceiver::default();
            store.install(io.host, incoming);
            return Ok(true);
        } else if let Some(catalog) = self.download.take_catalog() {
            if let Err(unsettled) = store.release_for(&catalog.summary) {
                self.download.end();
                self.incoming = Some(incoming);
                return Err(unsettled);
            }
            let is_other = self.source.is_some_and(|(earlier, _)| earlier != lender);
            sometimes!(io.host, is_other, "snapshot.lender_changed");
            self.source = Some((lender, catalog.summary.applied));
            self.lender_failed_for *= u64::from(!is_other);
            incoming.aim(io.host, store, lender, catalog);
        } else {
            self.incoming = Some(incoming);
        }
        Ok(false)
    }
}
