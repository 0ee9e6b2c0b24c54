//! The other side of catching up: serving the log, or a snapshot, to whoever asks.

use super::Protocol;
use crate::engine::StorageError;
use crate::io::Io;
use crate::storage::{Chunk, Snapshot};
use crate::{Message, NODES, Position};
use bytes::Bytes;
use reprise_host::{Instant, NodeId, Span, buggify, sometimes};

/// A loan that has not been used for this long ends.
const LOAN_IDLE: Span = Span::secs(10);

/// The snapshot that each peer is copying, and when it last did.
#[derive(Default)]
pub(super) struct Lender {
    loans: [Option<(Snapshot, Instant)>; NODES],
}

impl Lender {
    /// The index after which some peer will need the log.
    pub(super) fn pinned(&self) -> Option<u64> {
        self.loans.iter().flatten().map(|(snapshot, _)| snapshot.position.index).min()
    }

    pub(super) fn expire(&mut self, now: Instant) {
        for loan in &mut self.loans {
            loan.take_if(|(_, used_at)| now.since(*used_at) >= LOAN_IDLE);
        }
    }

    pub(super) fn recall(&mut self) {
        *self = Lender::default();
    }
}

impl Protocol {
    pub(super) fn on_fetch(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        last: Position,
        matched: u64,
    ) -> Result<(), StorageError> {
        self.note_copying(io, from);
        let log = &self.store.log;
        let rank = log.rank();
        let ours = log.position(last.index);
        sometimes!(io.host, ours.is_some_and(|ours| ours != last), "fetch.logs_diverge");
        let shared = if ours == Some(last) { last.index } else { matched };
        let Some(after) = log.position(shared.min(rank.index)) else {
            self.offer_snapshot(io, from);
            return Ok(());
        };
        let limit = if buggify!(io.host, "fetch.short") { 64 } else { self.settings.chunk_bytes };
        let entries = log.read(after.index, limit)?;
        io.send(from, Message::Fetched { after, entries, rank, committed: self.store.committed() });
        Ok(())
    }

    pub(super) fn on_snapshot_fetch(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        wanted: Position,
        first: Bytes,
    ) -> Result<(), StorageError> {
        self.note_copying(io, from);
        let loan = self.lender.loans[from.index()].as_mut();
        let Some((snapshot, used_at)) = loan.filter(|(lent, _)| lent.position == wanted) else {
            sometimes!(io.host, "snapshot.loan_ended");
            self.offer_snapshot(io, from);
            return Ok(());
        };
        *used_at = io.host.now();
        let short = buggify!(io.host, "snapshot.short_chunk");
        let limit = self.settings.chunk_bytes.min(if short { 2_048 } else { u64::MAX });
        let Chunk { pairs, last } = snapshot.chunk(&first, limit)?;
        sometimes!(io.host, !first.is_empty(), "snapshot.several_chunks");
        io.send(from, Message::SnapshotChunk { snapshot: wanted, first, pairs, last });
        Ok(())
    }

    fn offer_snapshot(&mut self, io: &mut Io<'_>, to: NodeId) {
        let snapshot = self.store.snapshot();
        io.send(to, Message::SnapshotOffer { snapshot: snapshot.position });
        self.lender.loans[to.index()] = Some((snapshot, io.host.now()));
    }

    /// A proposal whose members are still copying is making progress.
    fn note_copying(&mut self, io: &mut Io<'_>, peer: NodeId) {
        if let Some(proposal) = self.proposal.as_mut().filter(|proposal| proposal.awaits(peer)) {
            proposal.note_progress(io.host.now());
        }
    }
}
