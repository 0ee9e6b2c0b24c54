//! The replicated log and the node's promise, with what is known about their durability.

use super::batch::{Batch, ReadBatch};
use super::overwrite::Suffix;
use super::segments::{self, Follows, LogFiles, LogRange, Place, Segment, Segments};
use super::version;
use crate::engine::StorageError;
use crate::io::warning;
use crate::{Chain, Command, Entry, Epoch, Lineage, Position};
use alloc::collections::VecDeque;
use alloc::format;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Disk, File, Host, Instruments, JobHost, buggify, sometimes};

/// A boot first tries this many segments, so that peers that are a little behind can fetch at once.
const BOOT_SEGMENTS: usize = 16;

/// Changes are made in memory, and reach the disk through [`Log::flush`], one batch at a time.
pub(crate) struct Log {
    segments: Segments,
    contents: Contents,
    /// The last index that is durable.
    durable: u64,
    /// Whether something other than new entries is waiting to be written.
    dirty: bool,
    /// The batch being synced, and the last index that it holds.
    syncing: Option<(Place, u64)>,
    /// Whether the snapshot that the log follows has yet to take its place on the disk. No batch
    /// may be written before it has.
    pub(super) awaits_snapshot: bool,
    /// The numbers of the oldest segments, while an IO task is reading them. Only peers need those.
    pub(crate) unread: Option<Vec<u64>>,
    /// The entries up to this index may be in a damaged file that cannot be trimmed yet.
    pub(crate) unsound_to: u64,
    /// Whether the next batch must begin a file, because the last may be damaged.
    is_segment_closed: bool,
    /// The entries that a peer's may replace. Only `overwrite.rs` sets this.
    pub(super) released: Option<Suffix>,
}

/// What replaying the batches gives.
#[derive(Default)]
struct Contents {
    batch_number: u64,
    promised: Epoch,
    lineage: Lineage,
    blank: bool,
    /// The position after which the log begins.
    base: Position,
    last: Position,
    /// The position of each START after `base`, from which every entry's epoch follows.
    starts: Vec<Position>,
    /// The log's last entries: those that are not applied yet.
    unapplied: VecDeque<Entry>,
}

impl Contents {
    fn position(&self, index: u64) -> Option<Position> {
        let start = self.starts.iter().rev().find(|start| start.index <= index);
        let epoch = start.unwrap_or(&self.base).epoch;
        (self.base.index..=self.last.index).contains(&index).then_some(Position { epoch, index })
    }

    fn contains(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    fn push(&mut self, entry: Entry) {
        self.count(&entry);
        self.unapplied.push_back(entry);
    }

    fn count<Commands>(&mut self, entry: &Entry<Commands>) {
        let position = entry.position_after(self.last);
        if let Entry::Start(_) = entry {
            assert!(position.epoch > self.last.epoch, "epochs rise along a log");
            self.starts.push(position);
        }
        self.last = position;
    }

    fn truncate(&mut self, last: Position) {
        let dropped = (self.last.index - last.index) as usize;
        self.unapplied.truncate(self.unapplied.len().saturating_sub(dropped));
        self.starts.retain(|start| start.index <= last.index);
        self.last = last;
    }

    fn restart_after(&mut self, snapshot: Position) {
        (self.base, self.last) = (snapshot, snapshot);
        self.starts.clear();
        self.unapplied.clear();
    }

    fn replay(&mut self, batch: ReadBatch<'_>, checkpoint: u64) -> Result<Follows, StorageError> {
        if self.batch_number != 0 && batch.number != self.batch_number + 1 {
            let missing = self.batch_number + 1;
            return Err(StorageError::Damaged(format!("the log lacks batch {missing}")));
        }
        if !batch.is_plausible() {
            return Err(StorageError::Damaged(format!("batch {} makes no sense", batch.number)));
        }
        let is_unknown = |entry: &Entry<&[u8]>| matches!(entry, Entry::Request { commands, .. } if !Command::can_all_be_logged(commands));
        let saved = checkpoint.saturating_sub(batch.after.index) as usize;
        if batch.entries.iter().skip(saved).any(is_unknown) {
            return Err(version::unreadable("the log holds a command of a later format"));
        }
        (self.batch_number, self.promised, self.blank) =
            (batch.number, batch.promised, batch.blank);
        self.lineage = batch.lineage;
        let follows = if self.contains(batch.after) {
            self.truncate(batch.after);
            Follows::Log
        } else {
            self.restart_after(batch.after);
            Follows::Snapshot
        };
        for entry in batch.entries {
            self.count(&entry);
            if self.last.index <= checkpoint {
                self.unapplied.clear();
            } else {
                self.unapplied.push_back(entry.into_owned());
            }
        }
        Ok(follows)
    }
}

impl Log {
    fn read(
        disk: &Arc<dyn Disk>,
        instruments: &mut dyn Instruments,
        numbers: &[u64],
        checkpoint: u64,
    ) -> Result<Log, StorageError> {
        let mut contents = Contents { blank: true, ..Contents::default() };
        let replay = |batch: ReadBatch<'_>| contents.replay(batch, checkpoint);
        let segments = Segments::recover(disk.clone(), instruments, numbers, replay)?;
        let durable = contents.last.index;
        Ok(Log {
            segments,
            contents,
            durable,
            dirty: false,
            syncing: None,
            awaits_snapshot: false,
            unread: None,
            unsound_to: 0,
            is_segment_closed: false,
            released: None,
        })
    }

    /// For [`Log::prepend`]. The checkpoint has all their entries, so if any is damaged, all just go.
    pub(super) fn read_older(
        host: &mut dyn JobHost,
        numbers: Vec<u64>,
    ) -> Result<Log, StorageError> {
        let disk = host.disk();
        match Log::read(&disk, host, &numbers, u64::MAX) {
            Err(error) if error.is_damage() => {
                warning!(host, "removing checkpointed log, because of {error}");
                segments::remove_all(&*disk, &numbers)?;
                Log::read(&disk, host, &[], 0)
            }
            read => read,
        }
    }

    pub(crate) fn prepend(&mut self, mut older: Log) {
        let base = self.base();
        // Otherwise a snapshot has made them void.
        let is_continued = older.contains(base) && self.segments.base() == Some(base);
        if is_continued {
            older.contents.truncate(base);
            self.contents.starts.splice(..0, older.contents.starts);
            self.contents.base = older.contents.base;
        }
        self.segments.prepend(older.segments, if is_continued { base.index } else { 0 });
        self.unread = None;
    }

    /// Reads enough of the newest segments to reach the checkpoint, and says how many it left out.
    /// Damage is an error only in a segment that cannot be left out.
    fn read_newest(
        disk: &Arc<dyn Disk>,
        instruments: &mut dyn Instruments,
        numbers: &[u64],
        checkpoint: u64,
    ) -> Result<(Log, usize), StorageError> {
        // To begin before these meets damage, and to begin after them falls short.
        let mut untried = 0..numbers.len();
        let (mut first, mut damage) = (numbers.len().saturating_sub(BOOT_SEGMENTS), None);
        let reaches = |log: &Log| log.segments.base().is_some_and(|base| base.index <= checkpoint);
        loop {
            match Log::read(disk, instruments, &numbers[first..], checkpoint) {
                Ok(log) if first == 0 || reaches(&log) => return Ok((log, first)),
                Ok(_) => untried.end = first,
                Err(error) if error.is_damage() => {
                    (untried.start, damage) = (first + 1, Some(error))
                }
                Err(error) => return Err(error),
            }
            first = match damage {
                None => first.saturating_sub(numbers.len() - first),
                Some(error) if untried.is_empty() => return Err(error),
                Some(_) => untried.start.midpoint(untried.end),
            };
        }
    }

    /// Reads the log that continues from `checkpoint`.
    pub(super) fn recover(
        disk: Arc<dyn Disk>,
        instruments: &mut dyn Instruments,
        checkpoint: Position,
    ) -> Result<Log, StorageError> {
        let (leftovers, mut numbers) = segments::list(&*disk)?;
        let (mut log, first) = Log::read_newest(&disk, instruments, &numbers, checkpoint.index)?;
        numbers.truncate(first);
        log.unread = (first > 0).then_some(numbers);
        let contents = &log.contents;
        if contents.base.index > checkpoint.index {
            let base = contents.base;
            let hole =
                format!("the log begins after {base:?}, the checkpoint ends at {checkpoint:?}");
            return Err(StorageError::Damaged(hole));
        }
        if checkpoint.index > 0 && contents.lineage == Lineage::default() {
            // Only the log says which history the checkpoint is of.
            return Err(StorageError::Damaged("there is a checkpoint but no log".into()));
        }
        // Until now the gap before the log could have been damage, and these all that is left to salvage.
        sometimes!(instruments, !leftovers.is_empty(), "recovery.trimmed_segment_returned");
        segments::remove_all(&*disk, &leftovers)?;
        if !log.contains(checkpoint) {
            sometimes!(instruments, "recovery.checkpoint_ahead_of_log");
            // An earlier process was installing that snapshot.
            log.released = Some(Suffix { after: 0, last: log.last() });
            log.restart_after(checkpoint);
            // That epoch has started, and the next one that this node proposes must be higher.
            log.contents.promised = log.contents.promised.max(checkpoint.epoch);
        }
        Ok(log)
    }

    pub(crate) fn promised(&self) -> Epoch {
        self.contents.promised
    }

    pub(crate) fn lineage(&self) -> &Lineage {
        &self.contents.lineage
    }

    pub(crate) fn is_blank(&self) -> bool {
        self.contents.blank
    }

    pub(crate) fn base(&self) -> Position {
        self.contents.base
    }

    pub(crate) fn last(&self) -> Position {
        self.contents.last
    }

    pub(crate) fn durable_index(&self) -> u64 {
        self.durable
    }

    /// The last durable position.
    pub(crate) fn last_position(&self) -> Position {
        self.position(self.durable).expect("the durable index is in the log")
    }

    /// Whether the disk holds all that memory does.
    pub(crate) fn is_settled(&self) -> bool {
        !self.dirty && self.syncing.is_none() && self.durable == self.contents.last.index
    }

    /// Whether a batch is waiting for the disk.
    pub(crate) fn is_syncing(&self) -> bool {
        self.syncing.is_some() || self.awaits_snapshot
    }

    pub(crate) fn position(&self, index: u64) -> Option<Position> {
        self.contents.position(index)
    }

    pub(crate) fn contains(&self, position: Position) -> bool {
        self.contents.contains(position)
    }

    /// The entries after index `after`, none of which may be applied yet.
    pub(crate) fn unapplied_after(&self, after: u64) -> impl Iterator<Item = &Entry> {
        let unapplied = &self.contents.unapplied;
        unapplied.range(unapplied.len() - (self.contents.last.index - after) as usize..)
    }

    /// The chain of the last START that is not applied yet.
    pub(super) fn unapplied_chain(&self) -> Option<&Chain> {
        self.contents.unapplied.iter().rev().find_map(|entry| match entry {
            Entry::Start(chain) => Some(chain),
            _ => None,
        })
    }

    /// The durable entries after index `after`, up to about `limit` bytes.
    pub(crate) fn range(&self, after: u64, limit: u64) -> LogRange {
        self.segments.range(after, self.durable, limit)
    }

    /// About how many bytes of durable entries follow index `after`.
    pub(super) fn bytes_after(&self, after: u64) -> u64 {
        if after < self.durable { self.segments.bytes_after(after) } else { 0 }
    }

    /// The files that a boot needs, beside a checkpoint at this index.
    pub(super) fn files_after(&self, checkpoint: u64) -> LogFiles {
        self.segments.files_after(checkpoint)
    }

    /// As [`Log::range`], for entries that are not applied yet.
    pub(crate) fn durable_in_memory(&self, after: u64, limit: u64) -> Vec<Entry> {
        let durable = self.unapplied_after(after).take((self.durable - after) as usize);
        let within = durable.scan(0, |weight, entry| {
            let has_room = *weight < limit;
            *weight += entry.weight();
            has_room.then(|| entry.clone())
        });
        within.collect()
    }

    /// The index up to which the log must be trimmed to be rid of this segment, if it can be.
    pub(super) fn base_without(&self, segment: u64) -> Option<u64> {
        self.segments.base_without(segment)
    }

    /// Goes on in a new file at once, so that the promise is in a sound one too.
    pub(super) fn close_segment(&mut self) {
        (self.is_segment_closed, self.dirty) = (true, true);
    }

    pub(crate) fn promise(&mut self, epoch: Epoch) {
        assert!(epoch > self.contents.promised, "a promise only rises");
        self.contents.promised = epoch;
        self.dirty = true;
    }

    pub(crate) fn set_lineage(&mut self, lineage: Lineage) {
        self.contents.lineage = lineage;
        self.dirty = true;
    }

    pub(super) fn set_blank(&mut self) {
        self.contents.blank = true;
        self.dirty = true;
    }

    pub(crate) fn clear_blank(&mut self) {
        self.contents.blank = false;
        self.dirty = true;
    }

    pub(crate) fn append(&mut self, entry: Entry) {
        self.contents.push(entry);
    }

    /// Whether each write after this index is known to be safe elsewhere, or never to have committed.
    pub(crate) fn may_drop_after(&self, after: u64) -> bool {
        self.released.is_some_and(|released| released.contains(Suffix { after, last: self.last() }))
    }

    /// Voids the entries after `last`. The disk keeps them until their replacements are durable.
    pub(crate) fn truncate(&mut self, last: Position) {
        assert!(self.syncing.is_none() && self.contains(last));
        assert!(self.may_drop_after(last.index), "only settled writes are overwritten");
        let dropped = self.contents.last.index - last.index;
        assert!(dropped <= self.contents.unapplied.len() as u64, "applied entries are final");
        self.contents.truncate(last);
        self.durable = self.durable.min(last.index);
        self.dirty = true;
    }

    /// Voids the whole log in favour of a snapshot.
    pub(super) fn restart_after(&mut self, snapshot: Position) {
        assert!(self.syncing.is_none());
        assert!(self.may_drop_after(0), "only settled writes are overwritten");
        self.contents.restart_after(snapshot);
        self.segments.forget_batches();
        self.durable = snapshot.index;
        self.dirty = true;
    }

    pub(super) fn take_unapplied(&mut self) -> Entry {
        self.contents.unapplied.pop_front().expect("only logged entries are applied")
    }

    /// Starts to make every change durable, unless a sync is under way.
    pub(super) fn flush(&mut self, host: &mut dyn Host, mut segment_bytes: u64) {
        if self.is_syncing() || self.is_settled() {
            return;
        }
        let after = self.last_position();
        if core::mem::take(&mut self.is_segment_closed) {
            (self.unsound_to, segment_bytes) = (after.index, 1);
        }
        let contents = &mut self.contents;
        let waiting = (contents.last.index - after.index) as usize;
        let unapplied = contents.unapplied.make_contiguous();
        let waiting = &unapplied[unapplied.len() - waiting..];
        let short = waiting.len() > 1 && buggify!(host, "log.short_batch");
        let count = Entry::count_within(waiting, if short { 1 } else { segment_bytes });
        sometimes!(host, count > 1, "log.group_commit");
        let entries = &waiting[..count];

        contents.batch_number += 1;
        let (number, promised, blank) = (contents.batch_number, contents.promised, contents.blank);
        let lineage = contents.lineage;
        let batch = Batch { number, promised, lineage, blank, after, entries };
        let place = self.segments.write(host, batch, segment_bytes);
        self.syncing = Some((place, after.index + count as u64));
        self.dirty = false;
    }

    pub(crate) fn segment_created(&mut self, host: &mut dyn Host, file: Arc<dyn File>) {
        self.segments.created(host, file);
    }

    /// Tries again to write the batch that found the disk full.
    pub(crate) fn write_again(&mut self, host: &mut dyn Host) {
        assert!(self.syncing.is_some());
        self.segments.write_again(host);
    }

    /// Has the disk sync a batch even if nothing has changed, to see how long that takes.
    pub(crate) fn touch(&mut self) {
        self.dirty |= !self.is_syncing();
    }

    pub(crate) fn synced(&mut self) {
        let (place, last) = self.syncing.take().expect("a sync was started");
        self.segments.add(place);
        self.durable = last;
    }

    /// Gives up files that hold nothing after index `up_to`, keeping at least `retain` bytes.
    pub(super) fn trim(&mut self, up_to: u64, retain: u64) -> Vec<Segment> {
        let mut trimmed = Vec::new();
        while self.unread.is_none()
            && let Some(segment) = self.segments.take_oldest(up_to, retain)
        {
            trimmed.push(segment);
            let base = self.segments.base().expect("a later batch remains");
            self.contents.base = base;
            self.contents.starts.retain(|start| start.index > base.index);
        }
        trimmed
    }
}
