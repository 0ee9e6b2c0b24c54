//! The jobs that write checkpoints and merge them.
//!
//! The engine goes to one job at a time: it writes a checkpoint, commits a merge, or both. The merge
//! itself runs beside those. If merging falls behind, the next checkpoint waits for it.
//! Memory then fills, and the node takes entries only as fast as merges end.

use crate::engine::{Change, Engine, Merged, StorageError, View};
use crate::job::{self, JobOutput};
use alloc::boxed::Box;
use alloc::vec::Vec;
use reprise_host::{Host, Instant, Span, sometimes};

/// Gives a checkpoint's changes in order, from the view of the one before.
type Sort = Box<dyn FnOnce(&dyn View) -> Result<Vec<Change>, StorageError> + Send>;

pub(super) struct Checkpoints {
    /// `None` while a job owns it.
    engine: Option<Box<dyn Engine>>,
    /// A checkpoint that has begun, and has no job yet, with its summary.
    waiting: Option<(Sort, Vec<u8>)>,
    merging: Merging,
    is_back: bool,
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
            merging: Merging::Idle,
            is_back: false,
            step,
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.engine.is_some() && self.waiting.is_none() && matches!(self.merging, Merging::Idle)
    }

    pub(super) fn has_one_waiting(&self) -> bool {
        self.waiting.is_some()
    }

    /// Sooner or later a job answers with [`JobOutput::Checkpointed`].
    pub(super) fn begin(&mut self, host: &mut dyn Host, sort: Sort, summary: Vec<u8>) {
        assert!(self.waiting.replace((sort, summary)).is_none(), "one checkpoint at a time");
        self.advance(host);
    }

    pub(super) fn merged(&mut self, host: &mut dyn Host, merged: Merged) {
        sometimes!(host, self.engine.is_none(), "merge.ends_during_checkpoint");
        self.merging = Merging::Uncommitted(merged);
        self.advance(host);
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

    fn count_step(&mut self, host: &mut dyn Host) {
        self.step = (self.step.0 + 1, host.now());
    }

    fn advance(&mut self, host: &mut dyn Host) {
        let Some(engine) = &self.engine else { return };
        let is_behind = engine.is_behind();
        if matches!(self.merging, Merging::Idle)
            && let Some(merge) = engine.next_merge()
        {
            self.merging = Merging::Running;
            self.count_step(host);
            job::spawn(host, move |host| {
                sometimes!(host, "merge.writing");
                JobOutput::Merged(merge())
            });
        }
        sometimes!(host, is_behind && self.waiting.is_some(), "checkpoint.waits_for_merge");
        let merged = self.merging.take_uncommitted();
        if let Some((sort, summary)) = self.waiting.take_if(|_| !is_behind) {
            let mut engine = self.lend(host);
            job::spawn(host, move |host| {
                sometimes!(host, "checkpoint.writing");
                let changes = sort(&*engine.view());
                let written = changes.and_then(|it| engine.commit(Some((it, &summary)), merged));
                JobOutput::Checkpointed(written.map(|()| engine))
            });
        } else if let Some(merged) = merged {
            let mut engine = self.lend(host);
            job::spawn_io(host, move |host| {
                sometimes!(host, "merge.committing");
                JobOutput::MergeCommitted(engine.commit_merge(merged).map(|()| engine))
            });
        }
    }
}
