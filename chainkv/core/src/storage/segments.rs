//! The log's files, called segments: writing batches, finding them again, and removing old files.
//!
//! After recovery, all their disk calls are made in the background, never in a handler.

use super::batch::{Batch, ReadBatch, segment_name, segment_number};
use crate::engine::StorageError;
use crate::job::{self, JobOutput};
use crate::{Entry, Position};
use alloc::collections::VecDeque;
use alloc::sync::Arc;
use alloc::vec::Vec;
use alloc::{format, vec};
use reprise_host::{Disk, DiskError, File, Host, Instruments, JobHost, buggify, sometimes};

pub(crate) struct Segment {
    number: u64,
    file: Arc<dyn File>,
    size: u64,
}

impl Segment {
    pub(super) fn remove(self, disk: &dyn Disk) -> Result<(), DiskError> {
        disk.remove(&segment_name(self.number))
    }
}

/// Where a batch is.
#[derive(Clone, Copy)]
pub(super) struct Place {
    after: Position,
    segment: u64,
    offset: u64,
    size: usize,
}

pub(super) struct Segments {
    disk: Arc<dyn Disk>,
    /// Oldest first, with consecutive numbers. The last is written to.
    segments: VecDeque<Segment>,
    /// The durable batches that are not void. Each holds the entries up to the next one's start.
    places: VecDeque<Place>,
    buffer: Vec<u8>,
}

impl Segments {
    /// Passes every batch to `replay` in order, cuts off a torn one at the end, and leaves what
    /// it read durable.
    pub(super) fn recover(
        disk: Arc<dyn Disk>,
        instruments: &mut dyn Instruments,
        mut replay: impl FnMut(ReadBatch<'_>) -> Result<Follows, StorageError>,
    ) -> Result<Segments, StorageError> {
        let numbers = last_run(segment_numbers(&*disk)?);
        let mut log =
            Segments { disk, segments: VecDeque::new(), places: VecDeque::new(), buffer: vec![] };
        for &number in &numbers {
            let file = log.disk.open(&segment_name(number))?;
            super::trust(&*file)?;
            let mut bytes = vec![0; file.size()? as usize];
            file.read(0, &mut bytes)?;

            let batch_at = |offset: usize| Batch::decode(&bytes[offset..], number, offset as u64);
            let mut end = 0;
            while let Some((batch, size)) = batch_at(end) {
                let place = Place { after: batch.after, segment: number, offset: end as u64, size };
                if replay(batch)? == Follows::Snapshot {
                    log.forget_batches();
                }
                log.add(place);
                end += size;
            }
            if end < bytes.len() {
                // Only the very last batch can have been unsynced.
                let is_last_segment = Some(&number) == numbers.last();
                if !is_last_segment || (end..bytes.len()).any(|later| batch_at(later).is_some()) {
                    sometimes!(instruments, "recovery.log_damaged");
                    return Err(damaged(number, end as u64));
                }
                sometimes!(instruments, "recovery.torn_tail");
                file.resize(end as u64)?;
                file.sync()?;
            }
            log.segments.push_back(Segment { number, file, size: end as u64 });
        }
        Ok(log)
    }

    /// Removes the segments before a gap. Until the rest are known to reach the checkpoint, the gap
    /// may be damage, and these may be all that an operator can salvage.
    pub(super) fn remove_leftovers(
        &self,
        instruments: &mut dyn Instruments,
    ) -> Result<(), StorageError> {
        let first = self.segments.front().map_or(0, |segment| segment.number);
        for leftover in segment_numbers(&*self.disk)?.into_iter().filter(|&number| number < first) {
            sometimes!(instruments, "recovery.trimmed_segment_returned");
            self.disk.remove(&segment_name(leftover))?;
        }
        Ok(())
    }

    /// Starts to write and sync a batch. Once that is done, pass the place to [`Self::add`].
    /// If it needs a new segment, an IO task first answers with [`SegmentCreated`].
    pub(super) fn write(
        &mut self,
        host: &mut dyn Host,
        batch: &Batch<&[Entry]>,
        segment_bytes: u64,
    ) -> Place {
        let (mut segment, mut offset) =
            self.segments.back().map_or((0, 0), |it| (it.number, it.size));
        let is_new = segment == 0 || offset >= segment_bytes || buggify!(host, "log.short_segment");
        if is_new {
            (segment, offset) = (segment + 1, 0);
        }
        batch.encode(segment, offset, &mut self.buffer);
        if is_new {
            job::spawn_io(host, move |host| JobOutput::SegmentCreated(create(host, segment)));
        } else {
            self.write_buffer(host);
        }
        Place { after: batch.after, segment, offset, size: self.buffer.len() }
    }

    pub(super) fn created(&mut self, host: &mut dyn Host, segment: Segment) {
        self.segments.push_back(segment);
        self.write_buffer(host);
    }

    fn write_buffer(&mut self, host: &mut dyn Host) {
        let segment = self.segments.back_mut().expect("there is a segment now");
        host.write_and_sync(&segment.file, segment.size, &self.buffer, segment.size);
        segment.size += self.buffer.len() as u64;
    }

    /// Records that a batch is durable.
    pub(super) fn add(&mut self, place: Place) {
        while self.places.back().is_some_and(|void| void.after.index >= place.after.index) {
            self.places.pop_back();
        }
        self.places.push_back(place);
    }

    /// Records that a snapshot has made every batch so far void.
    pub(super) fn forget_batches(&mut self) {
        self.places.clear();
    }

    /// The position after which entries can be read, if there are any.
    pub(super) fn base(&self) -> Option<Position> {
        self.places.front().map(|place| place.after)
    }

    /// Where the durable entries are that follow index `after`, up to `last` or about `limit`
    /// bytes.
    pub(super) fn range(&self, after: u64, last: u64, limit: u64) -> LogRange {
        let (mut batches, mut size, mut reached) = (Vec::new(), 0, after);
        // Entries weigh less than their batches, and most of a batch may be void or not wanted.
        // Naming too many costs little, since reading stops at the limit.
        while reached < last && size < 4 * limit {
            let next = self.places.partition_point(|place| place.after.index <= reached);
            let place = self.places[next - 1];
            let segment = &self.segments[(place.segment - self.segments[0].number) as usize];
            size += (place.size as u64).min(limit / 4);
            reached = self.places.get(next).map_or(last, |next| next.after.index.min(last));
            batches.push((segment.file.clone(), place, reached));
        }
        LogRange { after, limit, batches }
    }

    /// Gives up the oldest segment if it holds nothing after index `up_to`, and at least `retain`
    /// bytes remain without it.
    pub(super) fn take_oldest(&mut self, up_to: u64, retain: u64) -> Option<Segment> {
        let oldest = self.segments.front()?;
        let remaining: u64 = self.segments.iter().skip(1).map(|segment| segment.size).sum();
        let inside = self.places.partition_point(|place| place.segment <= oldest.number);
        // A later batch must be durable, or the promise would go with the segment.
        let superseded = self.places.get(inside).is_some_and(|later| later.after.index <= up_to);
        if !superseded || remaining < retain {
            return None;
        }
        self.places.drain(..inside);
        self.segments.pop_front()
    }
}

fn create(host: &mut dyn JobHost, number: u64) -> Result<Segment, DiskError> {
    let disk = host.disk();
    let file = disk.create(&segment_name(number))?;
    sometimes!(host, "log.segment_created");
    disk.sync()?;
    Ok(Segment { number, file, size: 0 })
}

/// Part of the log, to be read by an IO task. Durable batches never change, and their files stay
/// open.
pub(crate) struct LogRange {
    after: u64,
    limit: u64,
    /// Each with the last index that is wanted of it.
    batches: Vec<(Arc<dyn File>, Place, u64)>,
}

impl LogRange {
    pub(crate) fn read(self) -> Result<Vec<Entry>, StorageError> {
        let LogRange { mut after, limit, batches } = self;
        let (mut entries, mut weight, mut bytes) = (Vec::new(), 0, Vec::new());
        for (file, place, end) in batches {
            bytes.resize(place.size, 0);
            file.read(place.offset, &mut bytes)?;
            let (mut batch, _) = Batch::decode(&bytes, place.segment, place.offset)
                .filter(|(batch, _)| batch.after == place.after)
                .ok_or_else(|| damaged(place.segment, place.offset))?;

            let wanted = (after - place.after.index) as usize..(end - place.after.index) as usize;
            for entry in batch.entries.drain(wanted).map(Entry::into_owned) {
                weight += entry.weight();
                entries.push(entry);
                if weight >= limit {
                    return Ok(entries);
                }
            }
            after = end;
        }
        Ok(entries)
    }
}

/// What a replayed batch continues from.
#[derive(PartialEq, Eq)]
pub(super) enum Follows {
    Log,
    Snapshot,
}

fn segment_numbers(disk: &dyn Disk) -> Result<Vec<u64>, StorageError> {
    let mut numbers: Vec<u64> =
        disk.list()?.iter().filter_map(|name| segment_number(name)).collect();
    numbers.sort_unstable();
    Ok(numbers)
}

/// The last run of consecutive segments. Removals are not synced, so older ones may have returned.
fn last_run(mut numbers: Vec<u64>) -> Vec<u64> {
    let gap = numbers.windows(2).rposition(|pair| pair[0] + 1 != pair[1]);
    numbers.split_off(gap.map_or(0, |before| before + 1))
}

fn damaged(segment: u64, offset: u64) -> StorageError {
    StorageError::Damaged(format!("{} has no valid batch at byte {offset}", segment_name(segment)))
}
