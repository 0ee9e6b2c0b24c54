//! Verifies that a node which is catching up asks for more as soon as it has dealt with a chunk,
//! but holds no more of a snapshot in memory than two checkpoints' worth.
//!
//! It leaves alone how soon the lender answers.

use super::troubles::is_disturbed;
use super::{SETTINGS, chunks};
use crate::checks::economy::PROPERTY;
use chainkv_core::{Message, NODES, Settings};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;

/// A request that comes this long after the chunk before has waited for a tick.
const PROMPT: Span = Span::millis(150);
const SLOW_IN_A_ROW_MAX: u32 = 12;

pub struct Copying {
    settings: Settings,
    is_brisk: bool,
    copiers: [Copier; NODES],
    pub slowest_streak: u32,
}

#[derive(Default)]
struct Copier {
    /// When it was sent a chunk that was not the last, and the index or number that it then needs.
    owed: Option<(Span, u64)>,
    /// How many requests in a row were slow, and since when.
    slow: (u32, Span),
    /// The size of the last part of a snapshot that it was sent.
    part: Size,
    /// What it has taken in since it had started so many jobs, and the largest part of that.
    unwritten: (u32, Size, Size),
    /// The loan that this is of, and the chunk that it last asked for.
    asked: (u64, u64),
}

/// Bytes, and keys.
type Size = [u64; 2];

impl Copying {
    pub fn new(settings: &Settings, is_brisk: bool) -> Copying {
        Copying { settings: *settings, is_brisk, copiers: Default::default(), slowest_streak: 0 }
    }

    /// The node has stopped, or had a checkpoint to wait for.
    pub fn interrupted(&mut self, node: NodeId) {
        self.copiers[node.index()] = Copier::default();
    }

    pub fn lent(&mut self, now: Span, to: NodeId, message: &Message) {
        let copier = &mut self.copiers[to.index()];
        (copier.owed, copier.part) = match message {
            Message::Fetched { after, entries, rank, .. } => {
                let end = after.index + entries.len() as u64;
                ((end < rank.index).then_some((now, end)), [0, 0])
            }
            Message::SnapshotChunk { number, changes, last: None, .. } => {
                let bytes = changes.iter().map(chunks::change_bytes).sum();
                (Some((now, number + 1)), [bytes, changes.len() as u64])
            }
            _ => (None, [0, 0]),
        };
    }

    pub fn asked(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let copier = &mut self.copiers[node.index()];
        let Some((sent_at, next)) = copier.owed else { return Ok(()) };
        match Message::decode(bytes) {
            Some(Message::Fetch { last, .. }) if last.index == next => copier.part = [0, 0],
            Some(Message::SnapshotFetch { loan, number }) if number == next => {
                // What it had of an earlier copy is given up, and a repeated request adds nothing.
                let before = std::mem::replace(&mut copier.asked, (loan, number));
                if before.0 != loan || before.1 >= number {
                    copier.unwritten.1 = [0, 0];
                }
            }
            _ => return Ok(()),
        }
        copier.owed = None;
        copier.slow = match copier.slow {
            _ if world.now() < sent_at + PROMPT => (0, sent_at),
            (0, _) => (1, sent_at),
            (count, since) => (count + 1, since),
        };
        self.check_memory(world, node)?;
        self.check_pace(world, node)
    }

    /// Only a job writes. One lot may be with it, while the next is gathered.
    fn check_memory(&mut self, world: &dyn Inspector, node: NodeId) -> Result<(), Violation> {
        let Copier { part, unwritten, .. } = &mut self.copiers[node.index()];
        if unwritten.0 != world.jobs_spawned(node) {
            *unwritten = (world.jobs_spawned(node), [0, 0], unwritten.2);
        }
        let (_, held, largest) = unwritten;
        let limits = [self.settings.checkpoint_bytes, self.settings.checkpoint_keys];
        for (nth, unit) in ["bytes", "keys"].into_iter().enumerate() {
            held[nth] += part[nth];
            largest[nth] = largest[nth].max(part[nth]);
            if held[nth] > 2 * (limits[nth] + largest[nth]) {
                let summary = format!(
                    "{node} has taken in {} {unit} of a snapshot without writing any, and asks for \
                     more, though `checkpoint_{unit}` is {}",
                    held[nth], limits[nth]
                );
                let broken = Violation::new(SETTINGS.0, "a snapshot piles up in memory", summary);
                return Err(Violation { nodes: vec![node], ..broken });
            }
        }
        Ok(())
    }

    fn check_pace(&mut self, world: &dyn Inspector, node: NodeId) -> Result<(), Violation> {
        let (count, since) = self.copiers[node.index()].slow;
        if !self.is_brisk || count <= self.slowest_streak || is_disturbed(world, since) {
            return Ok(());
        }
        self.slowest_streak = count;
        if count <= SLOW_IN_A_ROW_MAX {
            return Ok(());
        }
        let summary = format!("{count} times in a row, {node} took over {PROMPT} to ask for more");
        let broken = Violation::new(PROPERTY.0, "catching up waits for a timer", summary);
        Err(Violation { nodes: vec![node], ..broken })
    }
}
