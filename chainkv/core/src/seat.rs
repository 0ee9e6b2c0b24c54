//! What a machine remembers of its part in chain changes, whatever becomes of its data directory.
//!
//! A node may have several machines, of which only one answers. With under three voters, a chain needs
//! the very machines that the newest chain had. Seats show whether those are here:
//!
//! - Before it answers a SEAL, a process *signs* that epoch in its machine's seat.
//! - Before it answers a CONFIRM, it adds the signatures of that chain's members to its seat's *roll*.
//! - Once it knows that the chain has committed, it drops all earlier signatures from the roll.
//!
//! `quorum.rs` holds the rolls against the seats.

use crate::codec::{self, layout};
use crate::{BootId, Chain, Epoch, LineageId, Member};
use alloc::vec::Vec;

/// The layout of a stored seat.
const VERSION: u8 = 1;

/// A commit leaves a seat the signatures of this many of its own processes. An absent machine may
/// still ask for an earlier one's, if it confirmed a recovery of which it heard no more.
const PROCESSES_KEPT: usize = 16;

/// Signatures pile up only while processes restart and no chain commits. A seat with more than this
/// many is given up at boot, which is as safe as losing it.
const SIGNATURES_MAX: usize = 512;

/// One machine's signatures and rolls. The default is that of a new machine, and so of one whose seat
/// is lost, damaged or copied. It signs for nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seat {
    /// The machine's processes, oldest first, each with the last epoch that it signed.
    pub signed: Vec<(BootId, Epoch)>,
    /// One for each lineage in which it has confirmed a chain, in the order in which it last did.
    pub rolls: Vec<Roll>,
}

layout!(struct Seat { signed, rolls });

/// The members of the chains that a machine has confirmed in one lineage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roll {
    /// That lineage.
    pub lineage: LineageId,
    /// The first of those chains.
    pub origin: Origin,
    /// Each member, with the last of those epochs in which it was one.
    pub signatures: Vec<(Member, Epoch)>,
}

layout!(struct Roll { lineage, origin, signatures });

/// The chain with which a roll begins. The later variant, or the later epoch, knows more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// One that may never have started, so that an earlier one may hold the newest writes.
    Unproven,
    /// The recovery that was to begin the lineage, which has no earlier chain.
    Recovery,
    /// The one of this epoch, whose START has committed, and with it all earlier writes.
    Commit(Epoch),
}

layout!(enum Origin { 0: Unproven, 1: Recovery, 2: Commit(epoch) });

impl Roll {
    fn highest_epoch(&self) -> Option<Epoch> {
        self.signatures.iter().map(|&(_, epoch)| epoch).max()
    }
}

impl Seat {
    /// The seat that these stored bytes hold.
    pub fn decode(bytes: &[u8]) -> Option<Seat> {
        let seat: Seat = codec::decode(bytes.strip_prefix(&[VERSION])?)?;
        let on_rolls: usize = seat.rolls.iter().map(|roll| roll.signatures.len()).sum();
        (seat.signed.len() + on_rolls <= SIGNATURES_MAX).then_some(seat)
    }

    /// The bytes to store.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::from([VERSION]);
        codec::encode(self, &mut bytes);
        bytes
    }

    /// Records that this machine's process is about to answer the SEAL of `epoch`.
    pub fn sign(&mut self, boot: BootId, epoch: Epoch) {
        match self.signed.last_mut() {
            Some((last_boot, signed)) if *last_boot == boot => *signed = epoch.max(*signed),
            _ => self.signed.push((boot, epoch)),
        }
    }

    /// Records that it is about to confirm a chain of `lineage`, which the chain may be the first of.
    pub fn confirm(&mut self, chain: &Chain, lineage: LineageId, is_first: bool) {
        let mut roll = match self.rolls.iter().position(|roll| roll.lineage == lineage) {
            Some(position) => self.rolls.remove(position),
            None => Roll { lineage, origin: Origin::Unproven, signatures: Vec::new() },
        };
        if is_first {
            roll.origin = roll.origin.max(Origin::Recovery);
        }
        for &process in &chain.members {
            match roll.signatures.iter_mut().find(|(known, _)| *known == process) {
                // A seat that has a process's later signature has its earlier ones too. This chain's
                // may be the earlier, if the disk has forgotten a promise.
                Some((_, epoch)) => *epoch = chain.epoch.max(*epoch),
                None => roll.signatures.push((process, chain.epoch)),
            }
        }
        self.rolls.push(roll);
    }

    /// Records that the chain of `epoch` has committed. That says nothing of the chains that this machine
    /// has confirmed since, so it is ignored unless there are none.
    pub fn note_commit(&mut self, epoch: Epoch) {
        let Some(mut roll) = self.rolls.pop_if(|roll| roll.highest_epoch() == Some(epoch)) else {
            return;
        };
        roll.origin = Origin::Commit(epoch);
        roll.signatures.retain(|&(_, signed)| signed == epoch);
        self.rolls = Vec::from([roll]);
        self.signed.drain(..self.signed.len().saturating_sub(PROCESSES_KEPT));
    }

    /// The highest epoch on its rolls.
    pub(crate) fn highest_epoch(&self) -> Epoch {
        self.rolls.iter().filter_map(Roll::highest_epoch).max().unwrap_or_default()
    }

    pub(crate) fn has_signed(&self, boot: BootId, epoch: Epoch) -> bool {
        self.signed.iter().any(|&(own_boot, signed)| own_boot == boot && signed >= epoch)
    }
}
