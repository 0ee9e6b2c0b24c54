//! Hands the messages between nodes to the checks.

use super::Checks;
use chainkv_core::Message;
use reprise::plan::Violation;
use reprise::{Inspector, NodeId};

/// What a kind of message needs.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Watched {
    /// An answer to a renewal request, which is decoded when it arrives too.
    Renewed,
    Renew,
    /// An answer to a proposer, or its request to confirm.
    Vote,
    ReadDone,
    Heartbeat,
    /// It shows that a snapshot is being transferred between the two nodes.
    Snapshot,
    /// The sender lends a snapshot.
    Loan,
    /// Data for a node that is catching up.
    Chunk,
    Fetch,
    /// Any other part of a chain change.
    Control,
    Nothing,
}

impl Watched {
    pub fn by_kind() -> [Watched; Message::KINDS.len()] {
        Message::KINDS.map(|kind| match kind {
            "renewed" => Watched::Renewed,
            "renew" => Watched::Renew,
            "sealed" | "confirm" | "confirmed" => Watched::Vote,
            "read_done" => Watched::ReadDone,
            "heartbeat" => Watched::Heartbeat,
            "snapshot_offer" | "snapshot_fetch" | "snapshot_keep" => Watched::Snapshot,
            "snapshot_lent" => Watched::Loan,
            "fetched" | "snapshot_chunk" => Watched::Chunk,
            "fetch" => Watched::Fetch,
            "seal" => Watched::Control,
            _ => Watched::Nothing,
        })
    }
}

/// A longer answer to a node that is catching up holds something to copy.
const EMPTY_ANSWER_BYTES: usize = 48;

impl Checks {
    pub fn sent(
        &mut self,
        world: &dyn Inspector,
        (from, to): (NodeId, NodeId),
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let Some(kind) = Message::kind(bytes).filter(|_| self.watches_nodes) else { return Ok(()) };
        self.unlucky_disks.look_at(world, from);
        let verdict = self.storms.check_copies(world, &self.chains, (from, to), bytes);
        if verdict.is_err() {
            self.defer(world, verdict);
        }
        match self.watched[kind] {
            Watched::Nothing => return Ok(()),
            Watched::Renewed | Watched::Renew => return self.decode_sent(world, from, bytes),
            Watched::ReadDone => return self.leases.answer_sent(from),
            Watched::Vote | Watched::Fetch => self.decode_sent(world, from, bytes)?,
            // Each heartbeat goes to every peer, and is read once.
            Watched::Heartbeat if to.0 == u8::from(from.0 == 0) => {
                self.leases.heartbeat(from, bytes);
                self.availability.heartbeat(&self.chains, from, bytes);
                self.handlers.heartbeat(world, from);
                let verdict = self.silence.heartbeat(world, from);
                self.defer(world, verdict);
            }
            Watched::Snapshot => self.log_size.transferring(from, world.now()),
            Watched::Loan => self.log_size.lending(from, world.now()),
            Watched::Chunk if bytes.len() > EMPTY_ANSWER_BYTES => {
                self.availability.note_progress(world.now());
            }
            Watched::Heartbeat | Watched::Chunk | Watched::Control => {}
        }
        let verdict = self.storms.sent(world, (from, to), kind, bytes);
        self.defer(world, verdict);
        Ok(())
    }

    pub(super) fn decode_sent(
        &mut self,
        world: &dyn Inspector,
        from: NodeId,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        match Message::decode(bytes) {
            Some(Message::Renew { epoch, round, reads_alone }) => {
                self.leases.renewal_sent(world, from, (epoch, round), reads_alone)
            }
            Some(Message::Renewed { epoch, .. }) => {
                self.membership.vouched(&self.chains, from, epoch)?;
            }
            Some(Message::Sealed { status, .. }) => {
                self.leases.sealed(from);
                self.membership.sealed(world, from, status.promised);
            }
            Some(Message::Fetch { last, .. }) => self.rebuilds.fetches_after(from, last.index),
            Some(Message::Confirm { chain, quorum, child: None, .. }) => {
                self.availability.quorum_named(&self.chains, chain.epoch, &quorum)
            }
            Some(Message::Confirmed { epoch }) => self.membership.confirmed(from, epoch)?,
            _ => {}
        }
        Ok(())
    }

    pub fn delivered(&mut self, world: &dyn Inspector, from: NodeId, to: NodeId, bytes: &[u8]) {
        let Some(kind) = Message::kind(bytes).filter(|_| self.watches_nodes) else { return };
        self.storms.delivered((from, to), bytes);
        if self.watched[kind] == Watched::Snapshot {
            self.log_size.transferring(to, world.now());
        } else if self.watched[kind] == Watched::Renewed
            && let Some(Message::Renewed { epoch, round, .. }) = Message::decode(bytes)
        {
            self.leases.answered(world, &self.chains, (from, to), epoch, round);
        }
    }
}
