//! Beginning checkpoints, taking them and merges into use, and trimming the log that they cover.

use super::Store;
use super::segments::Segment;
use super::summary::Owner;
use crate::CheckEvent;
use crate::engine::{Engine, LITTLE_DATA_BYTES, Merged, StorageError, View};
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
/// More than the engine writes to a table at once.
const ENGINE_WRITE_BYTES: u64 = 3 << 20;
/// A table's index takes less than this fraction of it, unless keys share hundreds of their first bytes.
const DATA_PER_INDEX_BYTE: u64 = 32;
/// Deletions free nothing until they are saved, and are too short to call for a checkpoint. So one begins
/// when changes are this old, at a pause in the writes. All members then save the same entry.
const UNSAVED_TICKS: u64 = 40;
const PAUSE_TICKS: u64 = 12;
/// Changes that are this old wait for no pause.
const UNSAVED_TICKS_MAX: u64 = 14_400;

#[derive(Default)]
pub(super) struct UnsavedAge {
    ticks: u64,
    /// The index that was applied at the last tick, and for how many ticks it had been.
    applied: (u64, u64),
}

impl Store {
    /// When the present step of checkpointing or merging began, if one is under way.
    pub(crate) fn step_began(&self) -> Option<Instant> {
        let checkpoints = &self.table.checkpoints;
        (!checkpoints.is_idle()).then_some(checkpoints.step)
    }

    /// Starts a checkpoint, unless one is under way or there is nothing to save.
    pub(crate) fn begin_checkpoint(&mut self, host: &mut dyn Host) {
        if self.table.is_checkpointing() || self.unsaved_bytes == 0 {
            return;
        }
        self.count_for_checkpoint(host);
        let settings = &self.config.settings;
        self.table.checkpoints.log_room =
            CHECKPOINTS_OF_LOG_ROOM * settings.checkpoint_bytes + settings.segment_bytes;
        if let Some(saved) = self.table.forget_saved() {
            self.release(host, self.table.view().clone(), saved);
        }
        self.remembers_after = self.checkpoint.index;
        self.table.begin_checkpoint(host, self.summary.encode(Owner::of(&self.config)));
        self.next_checkpoint = self.summary.applied;
        (self.unsaved_bytes, self.merges_awaited, self.unsaved_age.ticks) = (0, 0, 0);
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

    /// To be called at each tick of a member.
    pub(crate) fn save_old_changes(&mut self, host: &mut dyn Host) {
        let (index, age) = (self.applied().index, &mut self.unsaved_age);
        age.ticks += u64::from(self.table.changed_keys() > 0);
        age.applied = (index, if age.applied.0 == index { age.applied.1 + 1 } else { 0 });
        let due = if age.applied.1 >= PAUSE_TICKS { UNSAVED_TICKS } else { UNSAVED_TICKS_MAX };
        if age.ticks >= due && self.state_bytes() >= LITTLE_DATA_BYTES {
            self.begin_checkpoint(host);
        }
    }

    /// Whether a checkpoint is waiting for room on the disk.
    pub(crate) fn lacks_room(&self) -> bool {
        self.table.checkpoints.lacks_room() || self.lacks_manifest
    }

    /// Whether one would fit now, with its index. The engine leaves as much room to the log as it writes
    /// at once, which is the whole of a small table.
    pub(super) fn has_room_for_checkpoint(&self) -> bool {
        self.free_space.bytes.is_none_or(|room| {
            let bytes = self.table.checkpoint_bytes();
            room >= bytes + bytes.min(ENGINE_WRITE_BYTES + bytes / DATA_PER_INDEX_BYTE)
        })
    }

    /// Takes a finished checkpoint into use.
    pub(crate) fn end_checkpoint(
        &mut self,
        host: &mut dyn Host,
        view: Arc<dyn View>,
        pinned: [Option<u64>; 2],
    ) {
        self.table.end_checkpoint();
        let old = self.table.replace_view(view);
        self.release(host, old, ());
        self.lookups.last_round = None;
        self.checkpoint = self.next_checkpoint;
        sometimes!(host, self.is_full(), "checkpoint.held_up_writes");
        emit!(host, CheckEvent::Checkpointed { index: self.checkpoint.index });
        self.trim_log(host, pinned);
        let (saved, base) = (self.checkpoint.index, self.log.base().index);
        info!(host, "checkpointed up to #{saved}; the log begins after #{base}");
    }

    /// One node's absence must not fill the disks of all the others.
    fn room_for_log(&self) -> u64 {
        self.free_space.bytes.unwrap_or(u64::MAX) / 2
    }

    fn useful_log(&self) -> u64 {
        let useful = (self.state_bytes() / DATA_PER_LOG_BYTE).max(LOG_USEFUL_MIN);
        useful.min(self.config.settings.log_retain_bytes)
    }

    /// A disk can fill between checkpoints, and the next may need the room that old log takes.
    pub(crate) fn room_measured(
        &mut self,
        host: &mut dyn Host,
        bytes: Option<u64>,
        pinned: [Option<u64>; 2],
    ) {
        self.free_space.measured(bytes);
        // While the state is being replaced, the checkpoint is not yet the disk's.
        let is_saved = !self.log.awaits_snapshot && self.deleted.is_none();
        let pin_bytes = pinned[0].map_or(0, |_| self.config.settings.log_pin_bytes);
        if is_saved && self.room_for_log() < self.useful_log() + pin_bytes {
            self.trim_log(host, pinned);
        }
    }

    /// If it can, it spares what follows `pinned`, which a peer that is being rebuilt needs, and above
    /// all what follows `copied`, which one is about to fetch from this node.
    pub(crate) fn trim_log(&mut self, host: &mut dyn Host, [pinned, copied]: [Option<u64>; 2]) {
        let settings = &self.config.settings;
        let room = self.room_for_log();
        let retain = self.useful_log().min(room);
        let retain = if buggify!(host, "log.retain_nothing") { 0 } else { retain };
        let saved = self.checkpoint.index;
        let mut trimmed = self.log.trim(pinned.map_or(saved, |it| it.min(saved)), retain);
        if pinned.is_some() {
            sometimes!(host, "snapshot.pins_log");
            let unwanted = copied.map_or(saved, |it| it.min(saved));
            trimmed.extend(self.log.trim(unwanted, retain + settings.log_pin_bytes));
            trimmed.extend(self.log.trim(saved, retain + room));
        }
        remove_trimmed(host, trimmed, self.free_space.bytes);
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

pub(super) fn remove_trimmed(host: &mut dyn Host, trimmed: Vec<Segment>, free_bytes: Option<u64>) {
    if !trimmed.is_empty() {
        sometimes!(host, "log.trimmed");
        emit!(host, CheckEvent::LogTrimmed { free_bytes });
        job::spawn_io(host, move |host| {
            let disk = host.disk();
            JobOutput::FilesRemoved(trimmed.into_iter().try_for_each(|it| it.remove(&*disk)))
        });
    }
}
