//! One lease, from its announcement until its last piece is acknowledged.

use crate::api::{Assignment, End, Piece, Task};
use crate::worker::hand::Hand;
use crate::worker::spool::is_precious;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Results are merged up to this size, beyond which a piece might pass the farm's bounds.
const MERGED_BYTES_MAX: usize = 512 << 10;
const MERGED_NAMES_MAX: usize = 4096;
/// A lease with so much unacknowledged is wound up, whatever its build may have left to say.
const BACKLOG_BYTES_MAX: usize = 16 << 20;

/// A piece, and at least as many bytes as it takes to send.
pub struct Parcel {
    pub piece: Piece,
    pub bytes: usize,
}

pub enum Stage {
    /// No core has taken it yet.
    Waiting,
    /// A core is getting its build.
    Starting,
    /// This hand is at work on it.
    Running(Hand),
    /// Its last piece has been made.
    Ended,
}

pub struct Lease {
    pub assignment: Assignment,
    pub stage: Stage,
    /// When it was announced, or its hand last spoke.
    pub heard: Instant,
    /// When its seeds should run out, once they are under way.
    pub due: Option<Instant>,
    /// Numbered, never to change, and not yet acknowledged.
    pub sealed: VecDeque<Parcel>,
    open: Option<Parcel>,
    pieces_sealed: u32,
    seeds_checked: u64,
    time_spent: Duration,
}

impl Lease {
    pub fn new(assignment: Assignment) -> Lease {
        Lease {
            assignment,
            stage: Stage::Waiting,
            heard: Instant::now(),
            due: None,
            sealed: VecDeque::new(),
            open: None,
            pieces_sealed: 0,
            seeds_checked: 0,
            time_spent: Duration::ZERO,
        }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Ended)
    }

    pub fn run(&mut self, hand: Hand) {
        (self.stage, self.heard) = (Stage::Running(hand), Instant::now());
        self.estimate();
    }

    /// Takes its hand back, alive, if it has one.
    pub fn release(&mut self) -> Option<Hand> {
        match std::mem::replace(&mut self.stage, Stage::Starting) {
            Stage::Running(hand) => Some(hand),
            other => {
                self.stage = other;
                None
            }
        }
    }

    /// Takes in more results.
    pub fn add(&mut self, more: Parcel) {
        if self.has_ended() {
            return;
        }
        self.heard = Instant::now();
        self.seeds_checked += more.piece.batch.tally.totals.seeds_done();
        self.time_spent += more.piece.batch.tally.totals.elapsed;
        self.estimate();
        if more.piece.end.is_some() {
            (self.stage, self.due) = (Stage::Ended, None);
        }
        match &mut self.open {
            Some(open) if open.has_room_for(&more) => open.merge(more),
            _ => {
                self.seal();
                self.open = Some(more);
            }
        }
        if self.sealed.iter().map(|parcel| parcel.bytes).sum::<usize>() > BACKLOG_BYTES_MAX {
            self.end(End::Done);
        }
    }

    /// Ends it now, unless it has ended, and kills its hand.
    pub fn end(&mut self, end: End) {
        let piece = Piece { end: Some(end), ..Piece::new(self.assignment.lease, 0) };
        self.add(Parcel { piece, bytes: 16 << 10 });
    }

    /// Ends it once the seed under way, if any, has its result.
    pub fn wind_up(&mut self) {
        match (&mut self.stage, &self.assignment.task) {
            (Stage::Running(hand), Task::Seeds { .. }) => hand.wind_up(),
            _ => self.end(End::Done),
        }
    }

    /// Ends it, since the farm has. Only its failures are still wanted: they may not repeat.
    pub fn withdraw(&mut self) {
        self.end(End::Done);
        self.seal();
        self.sealed.retain(|parcel| !parcel.piece.batch.failures.is_empty());
    }

    /// Whether it has results that are not yet sealed, and should not wait for a heartbeat.
    pub fn has_news(&self) -> bool {
        self.open.as_ref().is_some_and(|open| is_precious(&open.piece) || open.piece.end.is_some())
    }

    pub fn seal(&mut self) {
        if let Some(mut open) = self.open.take() {
            open.piece.number = self.pieces_sealed;
            self.pieces_sealed += 1;
            self.sealed.push_back(open);
        }
    }

    /// What is left to say of it, if the worker were to die now.
    pub fn last_words(&self) -> impl Iterator<Item = Piece> {
        let closed = self.sealed.back().is_some_and(|last| last.piece.end.is_some());
        let end =
            Piece { end: Some(End::Done), ..Piece::new(self.assignment.lease, self.pieces_sealed) };
        self.sealed.iter().map(|parcel| parcel.piece.clone()).chain((!closed).then_some(end))
    }

    /// Whether all of it has been acknowledged.
    pub fn is_settled(&self) -> bool {
        self.has_ended() && self.open.is_none() && self.sealed.is_empty()
    }

    fn estimate(&mut self) {
        let Task::Seeds { seeds, .. } = &self.assignment.task else { return };
        let left = match self.seeds_checked {
            0 => Some(self.assignment.expected),
            checked => {
                let to_go = seeds.count().saturating_sub(checked) as f64 / checked as f64;
                Duration::try_from_secs_f64(self.time_spent.as_secs_f64() * to_go).ok()
            }
        };
        self.due = left.and_then(|left| Instant::now().checked_add(left));
    }
}

impl Parcel {
    fn has_room_for(&self, more: &Parcel) -> bool {
        let names = |parcel: &Parcel| {
            let totals = &parcel.piece.batch.tally.totals;
            totals.stats.len().max(totals.faults.len())
        };
        self.bytes + more.bytes <= MERGED_BYTES_MAX && names(self) + names(more) <= MERGED_NAMES_MAX
    }

    fn merge(&mut self, Parcel { piece: more, bytes }: Parcel) {
        self.piece.batch.append(more.batch);
        self.piece.plans.extend(more.plans);
        let examples = &self.piece.batch.examples;
        self.piece.plans.retain(|seed, _| examples.values().any(|example| example.seed == *seed));
        self.piece.witness = self.piece.witness.or(more.witness);
        self.piece.corpus = more.corpus.or(self.piece.corpus.take());
        self.piece.end = more.end;
        self.bytes += bytes;
    }
}
