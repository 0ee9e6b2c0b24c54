//! The lending of the state to one peer. Chunks are numbered, and read by a job ahead of the
//! peer's requests.

use crate::engine::StorageError;
use crate::io::Io;
use crate::storage::{Chunk, LOT_BYTES_MIN, Outgoing, Step, Store};
use crate::{Message, Position, Settings};
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use reprise_host::{Instant, NodeId, always, buggify, sometimes};

/// A job reads this fraction of `checkpoint_bytes`, so that a slow one is not paid for each chunk.
const READ_DIVISOR: u64 = 16;
/// Each step holds a checkpoint's changes in memory. A peer that is further behind than this gets
/// the last of them, and then the log.
const STEPS_MAX: usize = 3;

pub(super) struct Loan {
    /// Random, so that chunks of two loans are never mixed.
    pub(super) id: u64,
    /// The peer will end up here or later.
    pub(super) position: Position,
    pub(super) used_at: Instant,
    /// The number of the chunk that the peer last asked for, which is the first in `chunks`.
    asked: Option<u64>,
    is_answer_due: bool,
    chunks: VecDeque<Chunk>,
    /// `None` while a job owns it, and once the last chunk has been read.
    outgoing: Option<Outgoing>,
    /// The checkpoints since `position`, with none left out.
    steps: VecDeque<Step>,
    takes_steps: bool,
}

/// The output of the job that reads chunks.
pub(super) struct ChunkRead {
    pub(super) loan: u64,
    outgoing: Outgoing,
    chunks: Result<Vec<Chunk>, StorageError>,
}

impl Loan {
    pub(super) fn new(io: &mut Io<'_>, store: &Store) -> Loan {
        let id = io.host.random();
        Loan {
            id,
            position: store.checkpoint(),
            used_at: io.host.now(),
            asked: None,
            is_answer_due: false,
            chunks: VecDeque::new(),
            outgoing: Some(store.outgoing()),
            steps: VecDeque::new(),
            takes_steps: true,
        }
    }

    /// Whether a peer that has nothing yet could still use it.
    pub(super) fn is_at_start(&self) -> bool {
        self.asked.is_none_or(|number| number == 0)
    }

    pub(super) fn owes_answer(&self) -> bool {
        self.is_answer_due
    }

    /// Any other number is that of a request that came late.
    pub(super) fn ask(&mut self, number: u64) {
        let asked = self.asked.get_or_insert(0);
        if number == *asked + 1 && self.chunks.pop_front().is_some() {
            *asked = number;
        }
        self.is_answer_due |= number == *asked;
    }

    pub(super) fn checkpointed(&mut self, io: &mut Io<'_>, step: &Step) {
        self.takes_steps &= self.steps.len() < STEPS_MAX && !buggify!(io.host, "snapshot.stays");
        if self.takes_steps {
            self.steps.push_back(step.clone());
        }
    }

    pub(super) fn chunk_read(&mut self, read: ChunkRead) -> Result<(), StorageError> {
        self.chunks.extend(read.chunks?);
        if self.chunks.back().is_some_and(|chunk| chunk.last.is_none()) {
            self.outgoing = Some(read.outgoing);
        } else {
            (self.steps, self.takes_steps) = (VecDeque::new(), false);
        }
        Ok(())
    }

    /// Answers the peer if it can, and reads ahead.
    pub(super) fn advance(&mut self, io: &mut Io<'_>, store: &mut Store, peer: NodeId) {
        let (loan, Some(number)) = (self.id, self.asked) else { return };
        if let Some(Chunk { changes, last }) =
            self.chunks.front().filter(|_| self.is_answer_due).cloned()
        {
            sometimes!(io.host, number > 0, "snapshot.several_chunks");
            self.is_answer_due = false;
            io.send(peer, Message::SnapshotChunk { loan, number, changes, last });
        }
        let Settings { checkpoint_bytes, chunk_bytes, .. } = store.config.settings;
        let count =
            (checkpoint_bytes / READ_DIVISOR).max(LOT_BYTES_MIN).div_ceil(chunk_bytes) as usize;
        let is_bounded = self.chunks.len() <= 2 * count && self.steps.len() <= STEPS_MAX;
        always!(io.host, is_bounded, "snapshot_sender_holds_little");
        let Some(mut outgoing) = self.outgoing.take_if(|_| self.chunks.len() <= count) else {
            return;
        };
        let step = self.steps.pop_front_if(|_| outgoing.can_step());
        sometimes!(io.host, step.is_some() && number > 0, "snapshot.moves_on");
        self.position = step.as_ref().map_or(self.position, |step| step.position);
        let short = buggify!(io.host, "snapshot.short_chunk");
        let limit = chunk_bytes.min(if short { 2_048 } else { u64::MAX });
        store.spawn_viewer(io.host, move || {
            step.into_iter().for_each(|step| outgoing.step(step));
            ChunkRead { loan, chunks: outgoing.chunks(count, limit), outgoing }
        });
    }
}
