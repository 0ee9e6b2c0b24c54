//! Putting a complete snapshot in the place of the state and the log.

use super::segments::Segment;
use super::table::Table;
use super::{Incoming, Store, directory};
use crate::CheckEvent;
use crate::engine::Engine;
use crate::io::info;
use crate::job::{self, JobOutput};
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Disk, Host, emit, sometimes};

impl Store {
    /// Whether a snapshot can be installed now, which requires that no disk work uses the old
    /// state.
    pub(crate) fn can_install(&self) -> bool {
        let is_viewed = self.viewers > 0 || self.is_looking_up();
        self.log.is_settled() && !self.table.checkpoints.has_job() && !is_viewed
    }

    /// Replaces the state and the log with a complete snapshot that the log does not reach.
    ///
    /// The disk follows in an IO task, which answers with [`JobOutput::SnapshotAdopted`]. Until
    /// then the log is not settled, so the node reports and confirms nothing, and no other snapshot
    /// may be written.
    pub(crate) fn install(&mut self, host: &mut dyn Host, incoming: Incoming) {
        assert!(incoming.source.is_some_and(|(_, position)| !self.reaches(position)));
        let last = self.log.last();
        let outdated = self.replace_in_memory(host, incoming);
        emit!(
            host,
            CheckEvent::LogReplaced { lineage: self.log.lineage().id, last, kept: self.checkpoint }
        );
        self.adopt(host, outdated, Vec::new());
    }

    /// Gives the state that was replaced.
    pub(super) fn replace_in_memory(&mut self, host: &mut dyn Host, incoming: Incoming) -> Table {
        let (engine, summary) = incoming.complete.expect("it is complete");
        let position = summary.applied;
        assert!(self.can_install());
        let outdated = core::mem::replace(&mut self.table, Table::new(engine, host.random()));
        self.summary = summary;
        self.log.restart_after(position);
        (self.committed, self.checkpoint, self.unsaved_bytes) = (position.index, position, 0);
        (self.lookups, self.loans) = Default::default();
        self.log.unsound_to = 0;
        self.remembers_after = position.index;
        self.counts = Default::default();
        self.damage.forget();
        outdated
    }

    /// Removes `segments`, and then puts the new state's files in the place of the outdated ones.
    pub(super) fn adopt(&mut self, host: &mut dyn Host, outdated: Table, segments: Vec<Segment>) {
        self.log.awaits_snapshot = true;
        let mut engine = self.table.checkpoints.lend(host);
        let swap_files = move |disk: Arc<dyn Disk>| {
            drop(outdated);
            segments.into_iter().try_for_each(|segment| segment.remove(&*disk))?;
            directory::adopt_incoming(&*disk, &mut *engine).map(|()| engine)
        };
        job::spawn_io(host, move |host| {
            sometimes!(host, "snapshot.installing");
            JobOutput::SnapshotAdopted(swap_files(host.disk()))
        });
    }

    pub(crate) fn adopted(&mut self, host: &mut dyn Host, engine: Box<dyn Engine>) {
        self.table.checkpoints.give_back(engine);
        self.log.awaits_snapshot = false;
        emit!(host, CheckEvent::SnapshotInstalled);
        if self.checkpoint.index > 0 {
            info!(host, "installed a snapshot up to {:?}", self.checkpoint);
        }
    }
}
