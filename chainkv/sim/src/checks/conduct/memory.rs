//! Verifies that what a node holds in memory for catching up stays within its settings, on either
//! side: the log that it cannot apply yet, and what it keeps for a peer that copies its state. Also
//! that such a loan moves on to later checkpoints, since one that stays makes the engine's file swell.
//!
//! The sizes are the store's word. It leaves alone the engine's cache, and the clients' commands.

use super::SETTINGS;
use super::troubles::has_fired;
use chainkv_core::{Fact, NODES, Settings};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;
use std::collections::BTreeMap;

/// The changes of one more checkpoint than a borrower may fall behind.
const CHECKPOINTS_MAX: u64 = 4;
/// What a START weighs, many times over. There is always room for those.
const STARTS_BYTES: u64 = 256;

pub struct Memory {
    checkpoint_bytes: u64,
    /// A quarter of `checkpoint_bytes` or 8 KiB, which is twice what is read ahead, and two for rounding.
    chunks_max: u64,
    processes: [Process; NODES],
}

#[derive(Default)]
struct Process {
    /// Its last applied entry and what it waited for, and the size of the log after that entry when
    /// it was first too much. Between a wait for a checkpoint and one for a lookup, there is room.
    full: Option<((u64, bool), u64)>,
    checkpoint: u64,
    /// Each loan's first checkpoint, and how far it had got when a later one was first there.
    loans: BTreeMap<u64, (u64, Option<u64>)>,
}

impl Memory {
    pub fn new(&Settings { checkpoint_bytes, chunk_bytes, .. }: &Settings) -> Memory {
        let chunks_max = (checkpoint_bytes / 4).max(8 << 10) / chunk_bytes + 2;
        Memory { checkpoint_bytes, chunks_max, processes: Default::default() }
    }

    pub fn announced(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        fact: &Fact,
    ) -> Result<(), Violation> {
        let Memory { checkpoint_bytes, chunks_max, .. } = *self;
        let process = &mut self.processes[node.index()];
        let (symptom, what) = match *fact {
            Fact::Congested { applied, unapplied_bytes: bytes, for_checkpoint }
                if bytes >= checkpoint_bytes =>
            {
                // A boot may find any amount in the log, so only growth counts.
                let wait = (applied, for_checkpoint);
                process.full.take_if(|(then, _)| *then != wait);
                if bytes <= process.full.get_or_insert((wait, bytes)).1 + STARTS_BYTES {
                    return Ok(());
                }
                ("log piles up in memory", format!("{bytes} bytes that it cannot apply"))
            }
            Fact::Lending { checkpoints, .. } if checkpoints > CHECKPOINTS_MAX => {
                ("a loan piles up in memory", format!("the changes of {checkpoints} checkpoints"))
            }
            Fact::Lending { chunks, .. } if chunks > chunks_max => {
                ("a loan piles up in memory", format!("{chunks} chunks for one peer"))
            }
            Fact::Lending { loan, index, number, .. } => {
                let Some((first, passed)) = process.loans.get_mut(&loan) else { return Ok(()) };
                if index > *first
                    || process.checkpoint <= *first
                    || number <= *passed.get_or_insert(number) + 2 * chunks_max
                    || has_fired(world, "snapshot.stays", Span::ZERO)
                {
                    return Ok(());
                }
                let latest = process.checkpoint;
                ("a loan never moves on", format!("#{index} for a peer long after #{latest}"))
            }
            Fact::Lent { loan, index } => {
                process.loans.insert(loan, (index, None));
                return Ok(());
            }
            Fact::Checkpointed { index } => {
                process.checkpoint = index;
                return Ok(());
            }
            Fact::Booted(_) => {
                *process = Process::default();
                return Ok(());
            }
            _ => return Ok(()),
        };
        let summary = format!("{node} holds {what}; `checkpoint_bytes` is {checkpoint_bytes}");
        Err(Violation { nodes: vec![node], ..Violation::new(SETTINGS.0, symptom, summary) })
    }
}
