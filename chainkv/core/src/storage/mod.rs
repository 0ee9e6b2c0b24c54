//! One node's data: a log, the state that its committed entries produce, and checkpoints of that.
//!
//! This layer knows nothing of peers or clients. It is told what to append and what is committed.
//! After recovery its handlers make no disk calls, so that a stuck disk does not silence the node.

mod backup;
mod batch;
mod checkpoints;
mod count;
mod directory;
mod free_space;
mod import;
mod incoming;
pub(crate) mod job;
mod key;
mod log;
mod lookups;
mod offline;
mod outdated;
mod outgoing;
mod probe;
mod replies;
mod scan;
mod scrub;
mod sealed;
mod segment_format;
mod segments;
mod summary;
mod superseded;
mod table;
mod trial;
mod values;
mod version;

pub use backup::{
    BackupError, Provenance, import, is_backup, is_half_restored, restore, salvage, verify_backup,
};
pub(crate) use backup::{begin_backup, finish_backup, keep_only};
pub use batch::Batch;
pub(crate) use count::Growth;
pub use directory::mark_damaged;
pub(crate) use directory::{mark_superseded, remove_set_aside};
pub use import::{Contents, import_checkpoint};
pub(crate) use incoming::{Incoming, PartialFile};
pub(crate) use log::Log;
pub(crate) use lookups::Found;
pub use offline::{Recovered, recover};
pub(crate) use outgoing::{Catalog, Loan};
pub(crate) use scrub::Scrubbed;
pub use segment_format::{SegmentFormat, segment_number};
pub(crate) use segments::ReadError;
pub use summary::{Lane, Session, Summary};
pub use version::DISK_VERSION;

use crate::engine::{Engine, FileId, Merged, StorageError, View};
use crate::io::{info, warning};
use crate::{Chain, CheckEvent, Config, Entry, Member, Position, RequestId, command};
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::cmp::Ordering;
use count::Counts;
use directory::trust;
use free_space::FreeSpace;
use job::JobOutput;
use lookups::Lookups;
use outgoing::Loans;
use reprise_host::{Disk, Host, Instant, Instruments, buggify, emit, sometimes};
use scrub::Scrub;
use segments::Segment;
use siphasher::sip::SipHasher13;
use summary::Owner;
use table::Table;
use trial::Trial;
use xxhash_rust::xxh3::xxh3_64;

/// With more entries than this waiting for a lookup, a node takes no more.
const BACKLOG_MAX: u64 = 256;

/// A restart executes all entries since the checkpoint again, and a short one can read megabytes. So
/// an entry counts towards the next checkpoint as no less than this fraction of what it has read.
const READ_BYTES_DIVISOR: u64 = 32;

/// Tables are copied far faster than log is replayed. So whatever `log_retain_bytes` allows, an absent
/// node gains nothing from more log than this fraction of the data, or this many bytes.
const DATA_PER_LOG_BYTE: u64 = 4;
const LOG_USEFUL_MIN: u64 = 256 << 20;

/// See [`Store::is_full`].
const MERGES_FOR_HALF_SLACK: u64 = 8;

pub(crate) struct Store {
    pub(crate) log: Log,
    pub(crate) config: Config,
    /// Whether this process set damaged data aside as it booted.
    pub(crate) found_damage: bool,
    /// Whether an operator has picked the data, and no voter has used it since.
    pub(crate) is_restored: bool,
    /// Whether an IO task is recording that.
    is_marking: bool,
    table: Table,
    summary: Summary,
    /// The last index known to be committed. A restart forgets it back to the checkpoint.
    committed: u64,
    /// The last entry in the durable checkpoint, and in the one being written.
    checkpoint: Position,
    next_checkpoint: Position,
    /// The weight of the entries applied since the latest checkpoint began.
    unsaved_bytes: u64,
    /// How many merges have ended with memory full, since the latest checkpoint began.
    merges_awaited: u64,
    /// One more is to be counted. That waits for the next entry, since room that a backlog is about to
    /// take must not look like room for more.
    has_awaited_merge: bool,
    /// The files that the boot found, and that no manifest names, until they are removed.
    strays: Vec<FileId>,
    /// The part of a snapshot that the boot found, until its copy goes on.
    pub(crate) found_incoming: Incoming,
    loans: Loans,
    pub(crate) scrub: Scrub,
    /// An outdated state whose file stays until the log has been voided; see `outdated.rs`.
    deleted: Option<Table>,
    /// Jobs that hold a view of the engine, or must end for some other reason before a snapshot is installed.
    viewers: usize,
    lookups: Lookups,
    counts: Counts,
    /// Holds the long replies of the entry that was applied last.
    long_replies: Vec<u8>,
    pub(crate) free_space: FreeSpace,
}

/// What the gateway that submitted an entry should be told.
pub(crate) enum Applied<'a> {
    Nothing,
    Registered { gateway: Member, session: u64 },
    Written { request: RequestId, replies: Option<&'a [u8]> },
}

impl Store {
    /// Recovers what the disk holds. A damaged disk is set aside, and the node starts blank.
    pub(crate) fn open(host: &mut dyn Host, config: &Config) -> Result<Store, StorageError> {
        let (disk, hash_key) = (host.disk(), host.random());
        sometimes!(host, "recovery.begun");
        let mut store = match Store::recover(disk.clone(), host, config, hash_key) {
            Err(StorageError::Damaged(what)) => {
                emit!(host, CheckEvent::DamageFound);
                warning!(host, "setting the data aside to start blank, because {what}");
                directory::set_aside(&disk, host, directory::ASIDE)?;
                Store { found_damage: true, ..Store::recover(disk, host, config, hash_key)? }
            }
            Err(StorageError::Superseded(why)) => {
                let kept = superseded::set_aside(host, &why)?;
                let mut store = Store::recover(disk, host, config, hash_key)?;
                kept.into_iter().for_each(|kept| store.resume(kept));
                store
            }
            Err(StorageError::Outdated) => {
                let kept = outdated::delete(host)?;
                let mut store = Store::recover(disk, host, config, hash_key)?;
                kept.into_iter().for_each(|kept| store.resume(kept));
                store
            }
            recovered => recovered?,
        };
        let strays = core::mem::take(&mut store.strays);
        if !strays.is_empty() {
            sometimes!(host, "recovery.stray_tables");
            store.viewers += 1;
            job::spawn_io(host, move |host| {
                JobOutput::ViewReleased(directory::remove_tables(&*host.disk(), strays))
            });
        }
        if let Some(unread) = store.log.unread.clone() {
            sometimes!(host, "recovery.leaves_older_log");
            store.viewers += 1;
            job::spawn_io(host, move |host| {
                JobOutput::OlderLogRead(Log::read_older(host, unread).map(Box::new))
            });
        }
        store.free_space.measured(host.disk().free_bytes());
        Ok(store)
    }

    fn recover(
        disk: Arc<dyn Disk>,
        instruments: &mut dyn Instruments,
        config: &Config,
        hash_key: u64,
    ) -> Result<Store, StorageError> {
        // The names of files must not give the key away.
        let origin = SipHasher13::new_with_keys(hash_key, 0).hash(&[]);
        let engine = directory::open_engine(&disk, instruments, config, origin)?;
        let table = Table::new(engine, hash_key);
        let summary = Summary::decode(table.view().summary(), Owner::of(config))?;
        let checkpoint = summary.applied;
        let log = Log::recover(disk.clone(), instruments, checkpoint)?;
        version::check_history_is_recorded(log.lineage(), log.last(), log.is_blank())?;
        Ok(Store {
            is_restored: directory::is_restored(&*disk)?,
            is_marking: false,
            found_damage: false,
            found_incoming: Incoming::recover(&*disk, checkpoint)?,
            strays: directory::strays(&*disk, &**table.view())?,
            log,
            config: config.clone(),
            table,
            summary,
            committed: checkpoint.index,
            checkpoint,
            next_checkpoint: checkpoint,
            unsaved_bytes: 0,
            merges_awaited: 0,
            has_awaited_merge: false,
            loans: Loans::default(),
            scrub: Scrub::from(origin),
            deleted: None,
            viewers: 0,
            lookups: Lookups::default(),
            counts: Counts::default(),
            long_replies: Vec::new(),
            free_space: FreeSpace::default(),
        })
    }

    pub(crate) fn committed(&self) -> u64 {
        self.committed
    }

    pub(crate) fn applied(&self) -> Position {
        self.summary.applied
    }

    pub(crate) fn checkpoint(&self) -> Position {
        self.checkpoint
    }

    /// The number of keys, in which one that was changed lately may be counted more than once.
    pub(crate) fn keys_estimate(&self) -> u64 {
        let (recent, frozen) = self.table.unsaved();
        self.table.view().keys_estimate() + (recent.len() + frozen.map_or(0, |it| it.len())) as u64
    }

    /// Roughly the size of the engine's files.
    pub(crate) fn state_bytes(&self) -> u64 {
        self.table.view().file_bytes()
    }

    /// Whether a cold cache would make reads much slower.
    pub(crate) fn is_large(&self) -> bool {
        self.state_bytes() >= self.config.settings.background_bytes
    }

    /// The chain named by the log's last START.
    pub(crate) fn last_chain(&self) -> Option<&Chain> {
        self.log.unapplied_chain().or(self.summary.chain.as_ref())
    }

    /// Whether the log has ever held anything but STARTs.
    pub(crate) fn has_had_clients(&self) -> bool {
        let mut unapplied = self.log.unapplied_after(self.applied().index);
        self.summary.has_sessions() || unapplied.any(|entry| !matches!(entry, Entry::Start(_)))
    }

    /// Makes the data count as restored, once an IO task has made that durable.
    pub(crate) fn mark_restored(&mut self, host: &mut dyn Host) {
        if !core::mem::replace(&mut self.is_marking, true) {
            job::spawn_io(host, |host| {
                JobOutput::MarkedRestored(directory::mark_restored(&*host.disk()))
            });
        }
    }

    pub(crate) fn marked_restored(&mut self) {
        (self.is_restored, self.is_marking) = (true, false);
    }

    /// The node has become a voter, so its data is as good as any other's.
    pub(crate) fn forget_restore(&mut self, host: &mut dyn Host) {
        if core::mem::take(&mut self.is_restored) {
            job::spawn_io(host, |host| {
                JobOutput::RestoreForgotten(directory::forget_restore(&*host.disk()))
            });
        }
    }

    pub(crate) fn commit(&mut self, index: u64) {
        assert!(index <= self.log.last().index, "only logged entries commit");
        self.committed = self.committed.max(index);
    }

    /// Whether this node's own data already leads to the committed position `snapshot`.
    pub(crate) fn reaches(&self, snapshot: Position) -> bool {
        snapshot.index <= self.committed || self.log.contains(snapshot)
    }

    /// A number that changes with each step of checkpointing and merging, while one is under way.
    pub(crate) fn checkpoint_step(&self) -> Option<u64> {
        let checkpoints = &self.table.checkpoints;
        (!checkpoints.is_idle()).then_some(checkpoints.step.0)
    }

    pub(crate) fn step_began(&self) -> Instant {
        self.table.checkpoints.step.1
    }

    /// Whether applying has fallen so far behind that no entries should be taken for now.
    pub(crate) fn is_congested(&self) -> bool {
        let has_backlog =
            || self.ready() - self.applied().index > BACKLOG_MAX || !self.can_hold_unapplied();
        self.is_full() || (self.lookups.for_writes > 0 && has_backlog())
    }

    /// Whether memory is full until the checkpoint gets further.
    ///
    /// There is slack for a second checkpoint's worth. While the first waits for merges, that is given
    /// out merge by merge. So they slow writes down, where they would otherwise stop them until the last.
    pub(crate) fn is_full(&self) -> bool {
        let is_waiting = self.table.checkpoints.has_one_waiting();
        let withheld =
            || 100 * MERGES_FOR_HALF_SLACK / (MERGES_FOR_HALF_SLACK + self.merges_awaited);
        self.holds_percent_of_a_checkpoint(if is_waiting { 200 - withheld() } else { 200 })
    }

    fn holds_percent_of_a_checkpoint(&self, percent: u64) -> bool {
        let settings = &self.config.settings;
        // A short entry may store a long value, such as a transaction's replies.
        100 * self.unsaved_bytes.max(self.table.recent_bytes) >= percent * settings.checkpoint_bytes
            || 100 * self.table.changed_keys() >= percent * settings.checkpoint_keys
    }

    /// Whether the log in memory has room for more entries, though they cannot be applied yet.
    pub(crate) fn can_hold_unapplied(&self) -> bool {
        self.unapplied_bytes() < self.config.settings.checkpoint_bytes
    }

    pub(crate) fn unapplied_bytes(&self) -> u64 {
        self.log.unapplied_after(self.applied().index).map(Entry::weight).sum()
    }

    /// The last index that may be applied.
    fn ready(&self) -> u64 {
        self.committed.min(self.log.durable_index())
    }

    /// Whether an entry can be applied now. If not, starts whatever it must wait for.
    pub(crate) fn prepare_next(&mut self, host: &mut dyn Host) -> bool {
        self.merges_awaited += u64::from(core::mem::take(&mut self.has_awaited_merge));
        // Checked before each entry, so that all members checkpoint at the same entry, however they
        // batch.
        if self.holds_percent_of_a_checkpoint(100) {
            self.begin_checkpoint(host);
        }
        self.summary.applied.index < self.ready() && !self.is_full() && self.look_up_next(host)
    }

    pub(crate) fn apply_next(
        &mut self,
        instruments: &mut dyn Instruments,
    ) -> Result<Applied<'_>, StorageError> {
        let entry = self.log.take_unapplied();
        self.summary.applied = entry.position_after(self.summary.applied);
        let weight = entry.weight();
        self.unsaved_bytes += weight;
        let Position { epoch, index } = self.summary.applied;
        let (request, commands) = match entry {
            Entry::Start(chain) => {
                self.summary.chain = Some(chain);
                return Ok(Applied::Nothing);
            }
            Entry::Register(gateway) => {
                return Ok(Applied::Registered {
                    gateway,
                    session: self.summary.register(gateway),
                });
            }
            Entry::Request { request, commands } => (request, commands),
        };
        let Some(lane) = self.summary.lane(request) else {
            sometimes!(instruments, "session.replaced");
            return Ok(Applied::Written { request, replies: None });
        };
        match request.sequence.cmp(&lane.sequence) {
            Ordering::Less => {
                sometimes!(instruments, "session.overtaken_request");
                return Ok(Applied::Nothing);
            }
            Ordering::Equal => sometimes!(instruments, "session.repeated_request"),
            Ordering::Greater => {
                lane.sequence = request.sequence;
                lane.replies.clear();
                let executed = command::write(&mut self.table, &commands, &mut lane.replies)?;
                let replies = &lane.replies;
                emit!(
                    instruments,
                    CheckEvent::Applied {
                        request,
                        index,
                        executed,
                        reply_hash: xxh3_64(replies),
                        epoch,
                        lineage: self.log.lineage().id
                    }
                );
                lane.keep_replies(request, &mut self.table);
                sometimes!(instruments, lane.has_long_replies, "session.long_replies");
            }
        }
        let replies = lane.replies(request, &self.table, &mut self.long_replies)?;
        let bytes_read = replies.map_or(0, command::bytes_read) as u64;
        self.unsaved_bytes += (bytes_read / READ_BYTES_DIVISOR).saturating_sub(weight);
        Ok(replies.map_or(Applied::Nothing, |it| Applied::Written { request, replies: Some(it) }))
    }

    /// The encoded replies to encoded reads, or to the first of them, from the applied state. It
    /// stops at a read whose keys are not in memory.
    pub(crate) fn read(
        &self,
        host: &mut dyn Host,
        commands: &[u8],
    ) -> Result<Vec<u8>, StorageError> {
        let limit = if buggify!(host, "read.answer_in_part") { 16 } else { command::REPLIES_BYTES };
        command::read_some(&Trial::of(&self.table), commands, limit)
    }

    /// Starts to make the log's changes durable, and any job that the engine was waiting for.
    pub(crate) fn flush(&mut self, host: &mut dyn Host) {
        self.table.checkpoints.resume(host);
        self.log.flush(host, self.config.settings.segment_bytes);
    }

    /// Starts a checkpoint, unless one is under way or there is nothing to save.
    pub(crate) fn begin_checkpoint(&mut self, host: &mut dyn Host) {
        if self.table.is_checkpointing() || self.unsaved_bytes == 0 {
            return;
        }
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
        self.table.checkpoints.lacks_room()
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
        if !trimmed.is_empty() {
            sometimes!(host, "log.trimmed");
            emit!(host, CheckEvent::LogTrimmed);
            job::spawn_io(host, move |host| {
                let disk = host.disk();
                JobOutput::FilesRemoved(trimmed.into_iter().try_for_each(|it| it.remove(&*disk)))
            });
        }
    }

    pub(crate) fn merged(
        &mut self,
        host: &mut dyn Host,
        merged: Result<Merged, StorageError>,
    ) -> Result<(), StorageError> {
        self.table.checkpoints.merged(host, merged)
    }

    pub(crate) fn merge_committed(&mut self, host: &mut dyn Host, view: Arc<dyn View>) {
        sometimes!(host, self.is_full(), "merge.held_up_writes");
        self.has_awaited_merge = self.is_full();
        let old = self.table.replace_view(view);
        self.release(host, old, ());
    }

    /// Has an IO task free a view, with its files, and `garbage`, which could hold up the event loop
    /// for many milliseconds.
    fn release(&mut self, host: &mut dyn Host, old: Arc<dyn View>, garbage: impl Send + 'static) {
        self.viewers += 1;
        job::spawn_io(host, move |_| {
            drop(garbage);
            JobOutput::ViewReleased(old.release())
        });
    }

    /// The last checkpoint, for a job. Until [`Store::view_released`] has been called for it, no
    /// snapshot replaces the engine, so the view stays usable.
    pub(crate) fn acquire_view(&mut self) -> Arc<dyn View> {
        self.viewers += 1;
        self.table.view().clone()
    }

    pub(crate) fn view_released(&mut self) {
        self.viewers -= 1;
    }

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
        let outdated = self.replace_in_memory(host, incoming);
        self.adopt(host, outdated, Vec::new());
    }

    /// Gives the state that was replaced.
    fn replace_in_memory(&mut self, host: &mut dyn Host, incoming: Incoming) -> Table {
        let (engine, summary) = incoming.complete.expect("it is complete");
        let position = summary.applied;
        assert!(self.can_install());
        let outdated = core::mem::replace(&mut self.table, Table::new(engine, host.random()));
        self.summary = summary;
        self.log.restart_after(position);
        (self.committed, self.checkpoint, self.unsaved_bytes) = (position.index, position, 0);
        (self.lookups, self.loans) = Default::default();
        outdated
    }

    /// Removes `segments`, and then puts the new state's files in the place of the outdated ones.
    fn adopt(&mut self, host: &mut dyn Host, outdated: Table, segments: Vec<Segment>) {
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
