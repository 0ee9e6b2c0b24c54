//! The jobs that write checkpoints and merge them.
//!
//! The engine goes to one job at a time: it writes a checkpoint, commits a merge, or both. The merge
//! itself runs beside those. If merging falls behind, or room is short, the next checkpoint waits for it.
//! Memory then fills, and the node takes entries only as fast as merges end.
//! A job that finds the disk full is tried again, since an exit would cost the node its vote.
//! After a merge has met damage there are no more until it has passed or the node is rebuilt.
//! Meanwhile checkpoints pile up, until only the log's room is left.

use crate::engine::{Change, Engine, Merged, StorageError};
use crate::io::warning;
use crate::job::{self, JobOutput};
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{DiskError, Host, Instant, Span, sometimes};

const REST_TICKS: u8 = 2;

/// Gives a checkpoint's changes in order.
type Sort = Arc<dyn Fn() -> Vec<Change> + Send + Sync>;

pub(super) struct Checkpoints {
    /// `None` while a job owns it.
    engine: Option<Box<dyn Engine>>,
    /// A checkpoint that has begun, and has no job yet, with its summary.
    waiting: Option<(Sort, Vec<u8>)>,
    /// The same while a job has it.
    writing: Option<(Sort, Vec<u8>)>,
    /// If the last job found the disk full, the ticks until the next is tried.
    rest: Option<u8>,
    merging: Merging,
    is_back: bool,
    /// Whether a snapshot is waiting for the jobs to end.
    is_held: bool,
    /// Whether a job has met damage. To merge around that table could revive what it hides.
    pub(super) cannot_merge: bool,
    /// The free bytes that checkpoints leave alone when they pile up, since a full log ends the process.
    pub(super) log_room: u64,
    /// Counts the jobs that writes may have to wait for, and says when the latest began.
    pub(super) step: (u64, Instant),
}

#[derive(Default)]
enum Merging {
    #[default]
    Idle,
    Running,
    Uncommitted(Merged),
}

impl Merging {
    fn take_uncommitted(&mut self) -> Option<Merged> {
        match core::mem::take(self) {
            Merging::Uncommitted(merged) => return Some(merged),
            other => *self = other,
        }
        None
    }
}

impl Checkpoints {
    /// Nothing is merged before the first checkpoint, so a node can boot and vote on a full disk.
    pub(super) fn new(engine: Box<dyn Engine>) -> Checkpoints {
        let step = (0, Instant(Span::ZERO));
        Checkpoints {
            engine: Some(engine),
            waiting: None,
            writing: None,
            rest: None,
            merging: Merging::Idle,
            is_back: false,
            is_held: false,
            cannot_merge: false,
            log_room: 0,
            step,
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        !self.has_job() && self.waiting.is_none()
    }

    pub(super) fn has_job(&self) -> bool {
        self.engine.is_none() || !matches!(self.merging, Merging::Idle)
    }

    /// Whether the last checkpoint or merge found the disk full.
    pub(super) fn has_met_full_disk(&self) -> bool {
        self.rest.is_some()
    }

    pub(super) fn lacks_room(&self) -> bool {
        self.rest.is_some() && (self.waiting.is_some() || self.writing.is_some())
    }

    /// Whether the job that had the engine has succeeded. If not, it will be tried again.
    pub(super) fn has_committed(
        &mut self,
        host: &mut dyn Host,
        result: Result<(), StorageError>,
    ) -> Result<bool, StorageError> {
        self.waiting = self.waiting.take().or(self.writing.take().filter(|_| result.is_err()));
        self.rest.take_if(|_| result.is_ok());
        Ok(self.unless_full(host, result)?.is_some())
    }

    fn unless_full<T>(
        &mut self,
        host: &mut dyn Host,
        result: Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        self.cannot_merge |= result.as_ref().is_err_and(StorageError::is_damage);
        let Err(StorageError::Disk(DiskError::Full)) = result else { return result.map(Some) };
        sometimes!(host, "checkpoint.lacks_room");
        if self.rest.replace(REST_TICKS).is_none() {
            warning!(host, "the disk is full; make room, and the node will go on by itself");
        }
        Ok(None)
    }

    pub(super) fn tick(&mut self) {
        if let Some(ticks @ 1..) = &mut self.rest {
            (*ticks, self.is_back) = (*ticks - 1, true);
        }
    }

    pub(super) fn hold_merges(&mut self, is_held: bool) {
        self.is_back |= core::mem::replace(&mut self.is_held, is_held) && !is_held;
    }

    pub(super) fn merge_again(&mut self) {
        self.is_back |= core::mem::take(&mut self.cannot_merge);
    }

    pub(super) fn has_one_waiting(&self) -> bool {
        self.waiting.is_some()
    }

    /// Sooner or later a job answers with [`JobOutput::Checkpointed`].
    pub(super) fn begin(&mut self, host: &mut dyn Host, sort: Sort, summary: Vec<u8>) {
        assert!(self.waiting.replace((sort, summary)).is_none(), "one checkpoint at a time");
        self.advance(host);
    }

    pub(super) fn merged(
        &mut self,
        host: &mut dyn Host,
        merged: Result<Merged, StorageError>,
    ) -> Result<(), StorageError> {
        sometimes!(host, self.engine.is_none(), "merge.ends_during_checkpoint");
        self.merging = Merging::Idle;
        let result = self.unless_full(host, merged).map(|merged| {
            self.merging = merged.map_or(Merging::Idle, Merging::Uncommitted);
        });
        if result.as_ref().err().is_none_or(StorageError::is_damage) {
            self.advance(host);
        }
        result
    }

    /// For a job, which must see that it gets to [`Checkpoints::give_back`].
    pub(super) fn lend(&mut self, host: &mut dyn Host) -> Box<dyn Engine> {
        // Every node then times whole merges, and not only one whose writes are waiting for them.
        if !matches!(self.merging, Merging::Running) {
            self.count_step(host);
        }
        self.engine.take().expect("no job has it")
    }

    /// Its next job waits for [`Checkpoints::resume`]. By then another checkpoint may have begun, and
    /// a merge that has ended can share that one's syncs.
    pub(super) fn give_back(&mut self, engine: Box<dyn Engine>) {
        (self.engine, self.is_back) = (Some(engine), true);
    }

    pub(super) fn resume(&mut self, host: &mut dyn Host) {
        if core::mem::take(&mut self.is_back) {
            self.advance(host);
        }
    }

    /// Trying again is no progress.
    fn count_step(&mut self, host: &mut dyn Host) {
        if self.rest.is_none() {
            self.step = (self.step.0 + 1, host.now());
        }
    }

    fn advance(&mut self, host: &mut dyn Host) {
        let (Some(engine), None | Some(0)) = (&self.engine, self.rest) else { return };
        let is_behind = engine.is_behind() && !self.cannot_merge;
        let is_short_of_room = engine.is_short_of_room();
        let room_min = (engine.is_behind() && self.cannot_merge).then_some(self.log_room);
        if matches!(self.merging, Merging::Idle)
            && !self.is_held
            && !self.cannot_merge
            && let Some(merge) = engine.next_merge()
        {
            self.merging = Merging::Running;
            self.count_step(host);
            job::spawn(host, move |host| {
                sometimes!(host, "merge.writing");
                JobOutput::Merged(merge())
            });
        }
        // Merges free room, so they come first while it is short, unless not even they fit.
        let is_merging = !matches!(self.merging, Merging::Idle) && self.rest.is_none();
        let is_behind = is_behind || (is_short_of_room && is_merging);
        sometimes!(host, is_behind && self.waiting.is_some(), "checkpoint.waits_for_merge");
        let merged = self.merging.take_uncommitted();
        if let Some((sort, summary)) = self.waiting.take_if(|_| !is_behind) {
            let mut engine = self.lend(host);
            self.writing = Some((sort.clone(), summary.clone()));
            job::spawn(host, move |host| {
                sometimes!(host, "checkpoint.writing");
                let is_short = |min| host.disk().free_bytes().is_some_and(|room| room < min);
                let written = match room_min.is_some_and(is_short) {
                    true => Err(DiskError::Full.into()),
                    false => engine.commit(Some((sort(), &summary)), merged),
                };
                JobOutput::Checkpointed(written, engine)
            });
        } else if let Some(merged) = merged {
            let mut engine = self.lend(host);
            job::spawn_io(host, move |host| {
                sometimes!(host, "merge.committing");
                JobOutput::MergeCommitted(engine.commit_merge(merged), engine)
            });
        }
    }
}
