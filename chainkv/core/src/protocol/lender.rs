//! The other side of catching up: serving the log, or a snapshot, to whoever asks.

use super::Protocol;
use super::loan::{ChunkRead, Loan};
use crate::engine::StorageError;
use crate::io::Io;
use crate::storage::{Checkpointed, Store};
use crate::{Message, Position};
use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use reprise_host::{Instant, NodeId, Span, always, buggify, sometimes};

/// A loan that has not been used for this long ends.
const LOAN_IDLE: Span = Span::secs(10);

/// The snapshot that each peer is copying.
#[derive(Default)]
pub(super) struct Lender {
    loans: BTreeMap<NodeId, Loan>,
}

/// The output of the errand that reads the log for a peer.
pub(super) struct LogRead {
    peer: NodeId,
    answer: Result<Message, StorageError>,
}

impl Lender {
    pub(super) fn end_checkpoint(
        &mut self,
        io: &mut Io<'_>,
        store: &mut Store,
        done: Checkpointed,
    ) -> Result<(), StorageError> {
        let pinned = self.loans.values().map(|loan| loan.position.index).min();
        let step = store.end_checkpoint(io.host, done, pinned)?;
        self.loans.values_mut().for_each(|loan| loan.checkpointed(io, &step));
        store.discard(io.host, step);
        Ok(())
    }

    pub(super) fn chunk_read(&mut self, read: ChunkRead) -> Result<(), StorageError> {
        let loan = self.loans.values_mut().find(|loan| loan.id == read.loan);
        loan.map_or(Ok(()), |loan| loan.chunk_read(read))
    }

    pub(super) fn advance(&mut self, io: &mut Io<'_>, store: &mut Store) {
        self.loans.iter_mut().for_each(|(&peer, loan)| loan.advance(io, store, peer));
    }

    /// Notes that a peer still wants its loan, and gives that if it has not ended.
    pub(super) fn renew(&mut self, io: &mut Io<'_>, peer: NodeId, id: u64) -> Option<&mut Loan> {
        let loan = self.loans.get_mut(&peer).filter(|loan| loan.id == id)?;
        loan.used_at = io.host.now();
        Some(loan)
    }

    pub(super) fn expire(&mut self, now: Instant) {
        self.loans.retain(|_, loan| now.since(loan.used_at) < LOAN_IDLE);
    }

    pub(super) fn recall(&mut self) {
        *self = Lender::default();
    }
}

impl Protocol {
    pub(super) fn on_fetch(&mut self, io: &mut Io<'_>, from: NodeId, last: Position, matched: u64) {
        self.note_copying(io, from);
        let log = &self.store.log;
        let rank = log.rank();
        let ours = log.position(last.index);
        sometimes!(io.host, ours.is_some_and(|ours| ours != last), "fetch.logs_diverge");
        let shared = if ours == Some(last) { last.index } else { matched };
        let Some(after) = log.position(shared.min(rank.index)) else {
            return self.offer_snapshot(io, from);
        };
        let committed = self.store.committed();
        if after == rank {
            return io.send(from, Message::Fetched { after, entries: Vec::new(), rank, committed });
        }
        if self.reading_log_for.contains(from) {
            sometimes!(io.host, "fetch.already_under_way");
            return;
        }
        self.reading_log_for.insert(from);
        let limit = if buggify!(io.host, "fetch.short") { 64 } else { self.settings.chunk_bytes };
        let passage = log.passage(after.index, limit);
        io.host.errand(Box::new(move |_| {
            let fetched = |entries| Message::Fetched { after, entries, rank, committed };
            Box::new(LogRead { peer: from, answer: passage.read().map(fetched) })
        }));
    }

    /// The answer is as of the request. To the peer, it has merely been long on its way.
    pub(super) fn log_read(&mut self, io: &mut Io<'_>, read: LogRead) -> Result<(), StorageError> {
        self.reading_log_for.remove(read.peer);
        let answer = read.answer?;
        if let Message::Fetched { after, entries, rank, .. } = &answer {
            let end = after.index + entries.len() as u64;
            always!(io.host, end <= rank.index, "only_durable_entries_are_copied");
        }
        io.send(read.peer, answer);
        Ok(())
    }

    pub(super) fn on_snapshot_fetch(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        id: u64,
        number: u64,
    ) {
        self.note_copying(io, from);
        if let Some(loan) = self.lender.renew(io, from, id) {
            loan.ask(number);
        } else {
            sometimes!(io.host, "snapshot.loan_ended");
            self.offer_snapshot(io, from);
        }
    }

    /// A repeated request gets the same loan, or each would cancel the answer to the one before.
    fn offer_snapshot(&mut self, io: &mut Io<'_>, to: NodeId) {
        let (store, loans) = (&self.store, &mut self.lender.loans);
        let is_usable = |loan: &Loan| loan.is_at_start() && store.log.contains(loan.position);
        loans.retain(|&peer, loan| peer != to || is_usable(loan));
        let loan = loans.entry(to).or_insert_with(|| Loan::new(io, store));
        loan.used_at = io.host.now();
        io.send(to, Message::SnapshotOffer { snapshot: loan.position, loan: loan.id });
    }

    /// A proposal whose members are still copying is making progress, unless they only ask again for
    /// what this node's own disk has yet to give. It would hold off its rivals for as long as that lasted.
    fn note_copying(&mut self, io: &mut Io<'_>, peer: NodeId) {
        let loan = self.lender.loans.get(&peer);
        if self.reading_log_for.contains(peer) || loan.is_some_and(Loan::owes_answer) {
            return;
        }
        if let Some(proposal) = self.proposal.as_mut().filter(|proposal| proposal.awaits(peer)) {
            proposal.note_progress(io.host.now());
        }
    }
}
