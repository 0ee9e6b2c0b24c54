//! Verifies that a node answers only whom it was asked by, and goes on in a snapshot only from a
//! chunk that it was given. Late and repeated messages are what lead a node astray here.
//!
//! It leaves alone what the answers say.

use crate::checks::economy::PROPERTY;
use chainkv_core::{Epoch, NODES};
use reprise_host::NodeId;
use reprise_plan::Violation;
use std::collections::BTreeMap;

/// One process's conversations.
#[derive(Default)]
pub struct Dialogue {
    /// The highest epoch for which each peer has sealed it, and whether that peer's status has
    /// come since the first such seal.
    seals: [(Epoch, bool); NODES],
    /// How many chunks of each loan it has been given.
    chunks: BTreeMap<u64, u64>,
    /// Each peer's requests for chunks, less the chunks that it was sent.
    owed: [u64; NODES],
}

impl Dialogue {
    pub fn sealed_by(&mut self, peer: NodeId, epoch: Epoch) {
        if self.seals[peer.index()].0 < epoch {
            self.seals[peer.index()] = (epoch, false);
        }
    }

    pub fn told_by(&mut self, peer: NodeId) {
        self.seals[peer.index()].1 = true;
    }

    /// Says whether the seal is still the latest news of that peer.
    pub fn reports(&self, (node, to): (NodeId, NodeId), epoch: Epoch) -> Result<bool, Violation> {
        let (asked, has_spoken) = self.seals[to.index()];
        if epoch <= asked {
            return Ok(epoch == asked && !has_spoken);
        }
        let summary = format!("{node} reported for {epoch:?} to {to}, which asked for {asked:?}");
        Err(violation(node, "a report goes to the wrong proposer", summary))
    }

    pub fn given_chunk(&mut self, loan: u64, number: u64) {
        let given = self.chunks.entry(loan).or_default();
        *given = (*given).max(number + 1);
    }

    pub fn asks_for_chunk(&self, node: NodeId, loan: u64, number: u64) -> Result<(), Violation> {
        let given = self.chunks.get(&loan).copied().unwrap_or(0);
        if number <= given {
            return Ok(());
        }
        let summary = format!("{node} asks for chunk {number} of a snapshot, having had {given}");
        Err(violation(node, "a chunk of a snapshot is skipped", summary))
    }

    pub fn asked_for_chunk(&mut self, peer: NodeId) {
        self.owed[peer.index()] += 1;
    }

    pub fn sends_chunk(&mut self, (node, to): (NodeId, NodeId)) -> Result<(), Violation> {
        let summary = || format!("{node} has sent {to} more chunks than it was asked for");
        let owed = self.owed[to.index()].checked_sub(1);
        self.owed[to.index()] =
            owed.ok_or_else(|| violation(node, "a chunk is sent unasked", summary()))?;
        Ok(())
    }
}

fn violation(node: NodeId, symptom: &str, summary: String) -> Violation {
    Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, symptom, summary) }
}
