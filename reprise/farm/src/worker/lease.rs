//! A worker's state for one lease, from its assignment until its last update is acknowledged.

use crate::api::{Assignment, End, LeaseUpdate, Task};
use crate::worker::executor::Executor;
use crate::worker::spool::needs_sync;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Results are merged up to this size, beyond which an update might pass the farm's bounds.
const MERGED_BYTES_MAX: usize = 512 << 10;
const MERGED_NAMES_MAX: usize = 4096;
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
    /// When its seeds should run out, once they are under way.
    pub due: Option<Instant>,
    /// Sealed updates: they have their numbers, will not change, and are not yet acknowledged.
    pub sealed: VecDeque<SizedUpdate>,
    open: Option<SizedUpdate>,
    updates_sealed: u32,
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
        self.heard = Instant::now();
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
                self.open = Some(more);
            }
        }
        if self.sealed.iter().map(|sized| sized.bytes).sum::<usize>() > BACKLOG_BYTES_MAX {
            self.end(End::Done);
        }
    }

    /// Ends it now, unless it has ended, and kills its executor.
    pub fn end(&mut self, end: End) {
        let update = LeaseUpdate { end: Some(end), ..LeaseUpdate::new(self.assignment.lease, 0) };
        self.add(SizedUpdate { update, bytes: 16 << 10 });
    }

    /// Ends it once the seed under way, if any, has its result.
    pub fn drain(&mut self) {
        match (&mut self.stage, &self.assignment.task) {
            (Stage::Running(executor), Task::Seeds { .. }) => executor.drain(),
            _ => self.end(End::Done),
        }
    }

    /// Ends it, since the farm has. Only its failures are still wanted: they may not repeat.
    pub fn withdraw(&mut self) {
        self.end(End::Done);
        self.seal();
        self.sealed.retain(|sized| !sized.update.batch.failures.is_empty());
    }

    /// Whether it has results that are not yet sealed, and should not wait for a heartbeat.
    pub fn has_urgent_results(&self) -> bool {
        self.open.as_ref().is_some_and(|open| needs_sync(&open.update) || open.update.end.is_some())
    }

    pub fn seal(&mut self) {
        if let Some(mut open) = self.open.take() {
            open.update.number = self.updates_sealed;
            self.updates_sealed += 1;
            self.sealed.push_back(open);
        }
    }

    /// The updates that would still have to be sent if the worker died now, the last of which ends
    /// the lease.
    pub fn unsent_updates(&self) -> impl Iterator<Item = LeaseUpdate> {
        let closed = self.sealed.back().is_some_and(|last| last.update.end.is_some());
        let end = LeaseUpdate {
            end: Some(End::Done),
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
        let names = |sized: &SizedUpdate| {
            let totals = &sized.update.batch.tally.totals;
            totals.stats.len().max(totals.faults.len())
        };
        self.bytes + more.bytes <= MERGED_BYTES_MAX && names(self) + names(more) <= MERGED_NAMES_MAX
    }

    fn merge(&mut self, SizedUpdate { update: more, bytes }: SizedUpdate) {
        self.update.batch.append(more.batch);
        self.update.plans.extend(more.plans);
        let examples = &self.update.batch.examples;
        self.update.plans.retain(|seed, _| examples.values().any(|example| example.seed == *seed));
        self.update.spot_check = self.update.spot_check.or(more.spot_check);
        self.update.corpus = more.corpus.or(self.update.corpus.take());
        self.update.end = more.end;
        self.bytes += bytes;
    }
}
