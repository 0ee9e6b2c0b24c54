//! A worker's state for one lease, from its assignment until its last piece is acknowledged.

use crate::api::{Assignment, CORPUS_PART_ENTRIES_MAX, End, Piece, Task};
use crate::worker::executor::Executor;
use reprise_campaign::Mode;
use reprise_plan::Seed;
use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Results are merged up to this size, beyond which a piece might pass the farm's bounds.
const MERGED_BYTES_MAX: usize = 512 << 10;
/// A lease with so much unacknowledged is drained, whatever its build may have left to say.
const BACKLOG_BYTES_MAX: usize = 16 << 20;

/// A piece, and at least as many bytes as it takes to send.
#[derive(Clone)]
pub struct SizedPiece {
    pub piece: Piece,
    pub bytes: usize,
    /// The spool's files of its failures.
    pub files: Vec<PathBuf>,
}

pub enum Stage {
    /// No core has taken it yet.
    Waiting,
    /// A core is getting its build.
    Starting,
    /// This executor is at work on it.
    Running(Executor),
    /// Its last piece has been made.
    Ended,
}

pub struct Lease {
    pub assignment: Assignment,
    pub stage: Stage,
    /// When it was announced, or its executor last spoke.
    pub heard: Instant,
    /// How long its executor has been silent, apart from any time in which the worker was frozen.
    pub silence: Duration,
    /// Whether an executor has begun on it.
    pub has_run: bool,
    is_given_up: bool,
    turn_ends: Option<Instant>,
    /// When its seeds should run out, once they are under way, if another lease is to follow at once.
    pub due: Option<Instant>,
    /// Sealed pieces: they will not change, and are not yet acknowledged.
    pub sealed: VecDeque<SizedPiece>,
    open: Option<SizedPiece>,
    seeds_checked: u64,
    time_spent: Duration,
    short_runs_left: Duration,
}

impl Lease {
    pub fn new(assignment: Assignment) -> Lease {
        Lease {
            short_runs_left: assignment.task.short_runs(),
            assignment,
            stage: Stage::Waiting,
            heard: Instant::now(),
            silence: Duration::ZERO,
            has_run: false,
            is_given_up: false,
            turn_ends: None,
            due: None,
            sealed: VecDeque::new(),
            open: None,
            seeds_checked: 0,
            time_spent: Duration::ZERO,
        }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Ended)
    }

    pub fn run(&mut self, executor: Executor) {
        (self.stage, self.heard) = (Stage::Running(executor), Instant::now());
        self.has_run = true;
        self.turn_ends = self.assignment.search.turn.map(|turn| self.heard + turn);
        self.estimate(self.assignment.search.head_start + self.short_runs_left);
    }

    /// Takes its executor back, alive, if it has one.
    pub fn release(&mut self) -> Option<Executor> {
        match std::mem::replace(&mut self.stage, Stage::Starting) {
            Stage::Running(executor) => Some(executor),
            other => {
                self.stage = other;
                None
            }
        }
    }

    /// Takes in more results.
    pub fn add(&mut self, more: SizedPiece) {
        if self.has_ended() {
            return;
        }
        (self.heard, self.silence) = (Instant::now(), Duration::ZERO);
        self.seeds_checked += more.piece.batch.tally.totals.seeds_done();
        self.time_spent += more.piece.batch.tally.totals.elapsed;
        self.short_runs_left = more.piece.short_runs_left;
        self.estimate(self.short_runs_left);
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
    }

    /// Whether it has too much unacknowledged to go on.
    pub fn is_backed_up(&self) -> bool {
        self.sealed.iter().map(|sized| sized.bytes).sum::<usize>() > BACKLOG_BYTES_MAX
    }

    /// Ends it now, unless it has ended, and kills its executor.
    pub fn end(&mut self, end: End) {
        // Short runs may follow its last seed, which is not to be blamed for them.
        let last =
            self.seed(self.seeds_checked.saturating_sub(1)).filter(|_| matches!(end, End::Done));
        let stopped_at = self.seed(self.seeds_checked).or(last).filter(|_| self.has_run);
        self.add(self.last_piece(end, stopped_at));
    }

    fn last_piece(&self, end: End, stopped_at: Option<Seed>) -> SizedPiece {
        let piece = Piece {
            end: Some(end),
            stopped_at,
            short_runs_left: self.short_runs_left,
            never_began: !self.has_run,
            ..Piece::new(self.assignment.lease)
        };
        SizedPiece::new(piece, 16 << 10)
    }

    /// Ends it in place of its pieces, the first of which is refused for this reason. Gives the
    /// files of their failures.
    pub fn give_up(&mut self, why: &str) -> Vec<PathBuf> {
        self.end(End::Done);
        self.seal();
        let unsent = std::mem::take(&mut self.sealed);
        self.seeds_checked -=
            unsent.iter().map(|it| it.piece.batch.tally.totals.seeds_done()).sum::<u64>();
        // If even that is refused, the lease is left to expire.
        if !std::mem::replace(&mut self.is_given_up, true) {
            let end = End::Failed(why.chars().take(1000).collect());
            self.sealed.push_back(self.last_piece(end, self.seed(self.seeds_checked)));
        }
        unsent.into_iter().flat_map(|sized| sized.files).collect()
    }

    /// The seed at this place in it, if there is one.
    fn seed(&self, place: u64) -> Option<Seed> {
        let Task::Seeds { seeds, .. } = &self.assignment.task else { return None };
        (place < seeds.count()).then(|| Seed(seeds.numbers().start + place))
    }

    /// Ends it once the seed under way, if any, has its result.
    pub fn drain(&mut self) {
        match (&mut self.stage, &self.assignment.task) {
            (Stage::Running(executor), Task::Seeds { .. } | Task::ShortRuns(_)) => executor.drain(),
            _ => self.end(End::Done),
        }
    }

    /// Ends it, since the farm has. Its results are still wanted, and its end tells that they are all.
    pub fn withdraw(&mut self) {
        match self.has_run {
            // Its core ends it, after reading what the killed executor has left in the pipe.
            true => drop(self.release()),
            false => self.end(End::Done),
        }
        self.seal();
        self.sealed.retain(|sized| sized.piece.matters_if_late() || sized.piece.end.is_some());
    }

    /// Whether it has results that are not yet sealed, and should not wait for a heartbeat.
    pub fn has_urgent_results(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.piece.has_failure() || open.piece.end.is_some())
    }

    pub fn seal(&mut self) {
        self.sealed.extend(self.open.take());
    }

    /// Whether all of it has been acknowledged.
    pub fn is_settled(&self) -> bool {
        self.has_ended() && self.open.is_none() && self.sealed.is_empty()
    }

    fn estimate(&mut self, short_runs: Duration) {
        let left = match (&self.assignment.task, self.seeds_checked) {
            _ if self.assignment.search.keeps_its_core => return,
            (Task::ShortRuns(_), _) => Some(Duration::ZERO),
            (Task::Seeds { .. }, 0) => Some(self.assignment.expected),
            (Task::Seeds { seeds, .. }, checked) => {
                let to_go = seeds.count().saturating_sub(checked) as f64 / checked as f64;
                Duration::try_from_secs_f64(self.time_spent.as_secs_f64() * to_go).ok()
            }
            _ => return,
        };
        let due = left.and_then(|left| Instant::now().checked_add(left.saturating_add(short_runs)));
        let turn_ends = self.turn_ends.filter(|_| self.assignment.goal.mode != Mode::Guided);
        self.due = due.into_iter().chain(turn_ends).min();
    }
}

impl SizedPiece {
    pub fn new(piece: Piece, bytes: usize) -> SizedPiece {
        SizedPiece { piece, bytes, files: Vec::new() }
    }

    fn has_room_for(&self, more: &SizedPiece) -> bool {
        self.bytes + more.bytes <= MERGED_BYTES_MAX && self.piece.can_merge(&more.piece)
    }

    fn merge(&mut self, SizedPiece { piece: more, bytes, files }: SizedPiece) {
        self.piece.batch.append(more.batch);
        self.piece.terms = self.piece.terms.take().or(more.terms);
        self.piece.plans.extend(more.plans);
        let examples = &self.piece.batch.examples;
        self.piece.plans.retain(|seed, _| examples.values().any(|example| example.seed == *seed));
        self.piece.spot_check = self.piece.spot_check.or(more.spot_check);
        if let Some(mut corpus) = more.corpus {
            corpus.entries.extend(self.piece.corpus.take().into_iter().flat_map(|it| it.entries));
            corpus.entries.truncate(CORPUS_PART_ENTRIES_MAX);
            self.piece.corpus = Some(corpus);
        }
        (self.piece.end, self.piece.stopped_at) = (more.end, more.stopped_at);
        (self.piece.unfinished, self.piece.never_began) = (more.unfinished, more.never_began);
        self.piece.short_runs_left = more.short_runs_left;
        self.bytes += bytes;
        self.files.extend(files);
    }
}
