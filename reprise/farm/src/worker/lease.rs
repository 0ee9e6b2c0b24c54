//! A worker's state for one lease, from its assignment until its last update is acknowledged.

use crate::api::{Assignment, End, LeaseUpdate, Task};
use crate::worker::executor::Executor;
use crate::worker::spool::needs_sync;
use reprise_plan::Seed;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Results are merged up to this size, beyond which an update might pass the farm's bounds.
const MERGED_BYTES_MAX: usize = 512 << 10;
/// A lease with so much unacknowledged is drained, whatever its build may have left to say.
const BACKLOG_BYTES_MAX: usize = 16 << 20;

/// An update, and at least as many bytes as it takes to send.
pub struct SizedUpdate {
    pub update: LeaseUpdate,
    pub bytes: usize,
}

pub enum Stage {
    /// No core has taken it yet.
    Waiting,
    /// A core is getting its build.
    Starting,
    /// This executor is at work on it.
    Running(Executor),
    /// Its last update has been made.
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
    has_run: bool,
    /// When its seeds should run out, once they are under way.
    pub due: Option<Instant>,
    /// Sealed updates: they have their numbers, will not change, and are not yet acknowledged.
    pub sealed: VecDeque<SizedUpdate>,
    open: Option<SizedUpdate>,
    pub updates_sealed: u32,
    seeds_checked: u64,
    time_spent: Duration,
}

impl Lease {
    pub fn new(assignment: Assignment) -> Lease {
        Lease {
            assignment,
            stage: Stage::Waiting,
            heard: Instant::now(),
            silence: Duration::ZERO,
            has_run: false,
            due: None,
            sealed: VecDeque::new(),
            open: None,
            updates_sealed: 0,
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
        self.estimate();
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
    pub fn add(&mut self, more: SizedUpdate) {
        if self.has_ended() {
            return;
        }
        (self.heard, self.silence) = (Instant::now(), Duration::ZERO);
        self.seeds_checked += more.update.batch.tally.totals.seeds_done();
        self.time_spent += more.update.batch.tally.totals.elapsed;
        self.estimate();
        if more.update.end.is_some() {
            (self.stage, self.due) = (Stage::Ended, None);
        }
        match &mut self.open {
            Some(open) if open.has_room_for(&more) => open.merge(more),
            _ => {
                self.seal();
                let update = LeaseUpdate { number: self.updates_sealed, ..more.update };
                self.open = Some(SizedUpdate { update, ..more });
            }
        }
    }

    /// The update that is taking in results.
    pub fn unsealed(&self) -> Option<&LeaseUpdate> {
        self.open.as_ref().map(|open| &open.update)
    }

    /// Whether it has too much unacknowledged to go on.
    pub fn is_backed_up(&self) -> bool {
        self.sealed.iter().map(|sized| sized.bytes).sum::<usize>() > BACKLOG_BYTES_MAX
    }

    /// Ends it now, unless it has ended, and kills its executor.
    pub fn end(&mut self, end: End) {
        let stopped_at = self.seed(self.seeds_checked).filter(|_| self.has_run);
        let update = LeaseUpdate::new(self.assignment.lease, 0);
        let update = LeaseUpdate { end: Some(end), stopped_at, ..update };
        self.add(SizedUpdate { update, bytes: 16 << 10 });
    }

    /// Ends it in place of its first sealed update, which the farm refuses for this reason. Gives
    /// the updates that have failures.
    pub fn give_up(&mut self, why: &str) -> Vec<LeaseUpdate> {
        self.end(End::Done);
        self.seal();
        let Some(refused) = self.sealed.front().map(|sized| &sized.update) else {
            return Vec::new();
        };
        let unsent = self.sealed.iter().map(|sized| sized.update.batch.tally.totals.seeds_done());
        self.seeds_checked -= unsent.sum::<u64>();
        let stopped_at = self.seed(self.seeds_checked);
        let end = Some(End::Failed(why.chars().take(1000).collect()));
        let update = LeaseUpdate {
            end,
            stopped_at,
            owes_failure: self.owes_failure(),
            ..LeaseUpdate::new(refused.lease, refused.number)
        };
        let unsent =
            std::mem::replace(&mut self.sealed, [SizedUpdate { update, bytes: 16 << 10 }].into());
        // Their numbers are no longer theirs.
        let late =
            |sized: SizedUpdate| LeaseUpdate { number: LeaseUpdate::GIVEN_UP, ..sized.update };
        unsent.into_iter().map(late).filter(LeaseUpdate::has_failure).collect()
    }

    /// Whether a sealed update has a failure, or stands in for one that had.
    pub fn owes_failure(&self) -> bool {
        self.sealed.iter().any(|it| it.update.owes_failure || it.update.has_failure())
    }

    /// The seed at this place in it, if there is one.
    fn seed(&self, place: u64) -> Option<Seed> {
        let Task::Seeds { seeds, .. } = &self.assignment.task else { return None };
        (place < seeds.count()).then(|| Seed(seeds.numbers().start + place))
    }

    /// Ends it once the seed under way, if any, has its result.
    pub fn drain(&mut self) {
        match (&mut self.stage, &self.assignment.task) {
            (Stage::Running(executor), Task::Seeds { .. }) => executor.drain(),
            _ => self.end(End::Done),
        }
    }

    /// Ends it, since the farm has. Only results that may not repeat are still wanted.
    pub fn withdraw(&mut self) {
        self.end(End::Done);
        self.seal();
        self.sealed.retain(|sized| sized.update.matters_if_late() || sized.update.owes_failure);
    }

    /// Whether it has results that are not yet sealed, and should not wait for a heartbeat.
    pub fn has_urgent_results(&self) -> bool {
        self.open.as_ref().is_some_and(|open| needs_sync(&open.update) || open.update.end.is_some())
    }

    pub fn seal(&mut self) {
        if let Some(open) = self.open.take() {
            self.updates_sealed += 1;
            self.sealed.push_back(open);
        }
    }

    /// The updates that would still have to be sent if the worker died now, the last of which ends
    /// the lease.
    pub fn unsent_updates(&self) -> impl Iterator<Item = LeaseUpdate> {
        let closed = self.sealed.back().is_some_and(|last| last.update.end.is_some());
        let unsealed = self.unsealed().map_or(0, |it| it.batch.tally.totals.seeds_done());
        let end = LeaseUpdate {
            end: Some(End::Done),
            stopped_at: self.seed(self.seeds_checked - unsealed),
            ..LeaseUpdate::new(self.assignment.lease, self.updates_sealed)
        };
        self.sealed.iter().map(|sized| sized.update.clone()).chain((!closed).then_some(end))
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

impl SizedUpdate {
    fn has_room_for(&self, more: &SizedUpdate) -> bool {
        self.bytes + more.bytes <= MERGED_BYTES_MAX && self.update.can_merge(&more.update)
    }

    fn merge(&mut self, SizedUpdate { update: more, bytes }: SizedUpdate) {
        self.update.batch.append(more.batch);
        self.update.plans.extend(more.plans);
        let examples = &self.update.batch.examples;
        self.update.plans.retain(|seed, _| examples.values().any(|example| example.seed == *seed));
        self.update.spot_check = self.update.spot_check.or(more.spot_check);
        self.update.corpus = more.corpus.or(self.update.corpus.take());
        (self.update.end, self.update.stopped_at) = (more.end, more.stopped_at);
        self.bytes += bytes;
    }
}
