//! Beginning checkpoints, taking them and merges into use, and trimming the log that they cover.

use super::Store;
use super::segments::Segment;
use super::summary::Owner;
use crate::CheckEvent;
use crate::engine::{Engine, Merged, StorageError, View};
use crate::io::info;
use crate::job::{self, JobOutput};
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Host, Instant, buggify, emit, sometimes};

/// Tables are copied far faster than log is replayed. So whatever `log_retain_bytes` allows, an absent
/// node gains nothing from more log than this fraction of the data, or this many bytes.
const DATA_PER_LOG_BYTE: u64 = 4;
const LOG_USEFUL_MIN: u64 = 256 << 20;
/// Twice what a node may log before it takes no more entries, when its checkpoint waits.
const CHECKPOINTS_OF_LOG_ROOM: u64 = 8;

impl Store {
    /// A number that changes with each step of checkpointing and merging, while one is under way.
    pub(crate) fn checkpoint_step(&self) -> Option<u64> {
        let checkpoints = &self.table.checkpoints;
        (!checkpoints.is_idle()).then_some(checkpoints.step.0)
    }

    pub(crate) fn step_began(&self) -> Instant {
        self.table.checkpoints.step.1
    }

    /// Starts a checkpoint, unless one is under way or there is nothing to save.
    pub(crate) fn begin_checkpoint(&mut self, host: &mut dyn Host) {
        if self.table.is_checkpointing() || self.unsaved_bytes == 0 {
            return;
        }
        let settings = &self.config.settings;
        self.table.checkpoints.log_room =
            CHECKPOINTS_OF_LOG_ROOM * settings.checkpoint_bytes + settings.segment_bytes;
        self.table.begin_checkpoint(host, self.summary.encode(Owner::of(&self.config)));
        self.next_checkpoint = self.summary.applied;
        (self.unsaved_bytes, self.merges_awaited) = (0, 0);
        self.count_growth(host);
    }

    /// Gives the engine's new view, unless its job lacked room.
    pub(crate) fn engine_returned(
        &mut self,
        host: &mut dyn Host,
        result: Result<(), StorageError>,
        engine: Box<dyn Engine>,
    ) -> Result<Option<Arc<dyn View>>, StorageError> {
        let (checkpoints, view) = (&mut self.table.checkpoints, engine.view());
        engine.failure().map_or(Ok(()), Err)?;
        checkpoints.give_back(engine);
        Ok(checkpoints.has_committed(host, result)?.then_some(view))
    }

    /// One merge follows another at once, so a backlog of them would keep a snapshot waiting until the last.
    pub(crate) fn hold_merges(&mut self, is_held: bool) {
        self.table.checkpoints.hold_merges(is_held);
    }

    pub(crate) fn tick_checkpoints(&mut self) {
        self.table.checkpoints.tick();
    }

    /// Whether a checkpoint is waiting for room on the disk.
    pub(crate) fn lacks_room(&self) -> bool {
        self.table.checkpoints.lacks_room() || self.lacks_manifest
    }

    /// Takes a finished checkpoint into use.
    pub(crate) fn end_checkpoint(
        &mut self,
        host: &mut dyn Host,
        view: Arc<dyn View>,
        pinned: [Option<u64>; 2],
    ) {
        let changes = self.table.end_checkpoint();
        let old = self.table.replace_view(view);
        self.release(host, old, changes);
        self.lookups.last_round = None;
        self.checkpoint = self.next_checkpoint;
        sometimes!(host, self.is_full(), "checkpoint.held_up_writes");
        emit!(host, CheckEvent::Checkpointed { index: self.checkpoint.index });
        self.trim_log(host, pinned);
        let (saved, base) = (self.checkpoint.index, self.log.base().index);
        info!(host, "checkpointed up to #{saved}; the log begins after #{base}");
    }

    /// If it can, it spares what follows `pinned`, which a peer that is being rebuilt needs, and above
    /// all what follows `copied`, which one is about to fetch from this node.
    pub(crate) fn trim_log(&mut self, host: &mut dyn Host, [pinned, copied]: [Option<u64>; 2]) {
        let settings = &self.config.settings;
        // One node's absence must not fill the disks of all the others.
        let room = self.free_space.bytes.unwrap_or(u64::MAX) / 2;
        let useful = (self.state_bytes() / DATA_PER_LOG_BYTE).min(room).max(LOG_USEFUL_MIN);
        let retain = settings.log_retain_bytes.min(useful);
        let retain = if buggify!(host, "log.retain_nothing") { 0 } else { retain };
        let saved = self.checkpoint.index;
        let mut trimmed = self.log.trim(pinned.map_or(saved, |it| it.min(saved)), retain);
        if pinned.is_some() {
            sometimes!(host, "snapshot.pins_log");
            let unwanted = copied.map_or(saved, |it| it.min(saved));
            trimmed.extend(self.log.trim(unwanted, retain + settings.log_pin_bytes));
            trimmed.extend(self.log.trim(saved, retain + room));
        }
        remove_trimmed(host, trimmed);
    }

    pub(crate) fn merged(
        &mut self,
        host: &mut dyn Host,
        merged: Result<Merged, StorageError>,
    ) -> Result<(), StorageError> {
        self.table.checkpoints.merged(host, merged)
    }

    /// Whether damage keeps the tables from being merged, so that they take ever more room.
    pub(crate) fn cannot_merge(&self) -> bool {
        self.table.checkpoints.cannot_merge
    }

    pub(crate) fn merge_committed(&mut self, host: &mut dyn Host, view: Arc<dyn View>) {
        sometimes!(host, self.is_full(), "merge.held_up_writes");
        self.has_awaited_merge = self.is_full();
        let old = self.table.replace_view(view);
        self.release(host, old, ());
    }
}

pub(super) fn remove_trimmed(host: &mut dyn Host, trimmed: Vec<Segment>) {
    if !trimmed.is_empty() {
        sometimes!(host, "log.trimmed");
        emit!(host, CheckEvent::LogTrimmed);
        job::spawn_io(host, move |host| {
            let disk = host.disk();
            JobOutput::FilesRemoved(trimmed.into_iter().try_for_each(|it| it.remove(&*disk)))
        });
    }
}
