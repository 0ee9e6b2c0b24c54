//! The log's files: writing batches, finding them again, and removing old ones.

use super::batch::{Batch, ReadBatch, segment_name, segment_number};
use crate::engine::StorageError;
use crate::{Entry, Position};
use alloc::collections::VecDeque;
use alloc::format;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;
use reprise_host::{Disk, File, Host, Instruments, buggify, sometimes};

struct Segment {
    number: u64,
    file: Arc<dyn File>,
    size: u64,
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

    /// Writes a batch and starts its sync. Once that is done, pass the place to [`Self::add`].
    pub(super) fn write(
        &mut self,
        host: &mut dyn Host,
        batch: &Batch<&[Entry]>,
        segment_bytes: u64,
    ) -> Result<Place, StorageError> {
        let size = self.segments.back().map(|segment| segment.size);
        if size.is_none_or(|size| size >= segment_bytes || buggify!(host, "log.short_segment")) {
            let number = self.segments.back().map_or(1, |segment| segment.number + 1);
            let file = self.disk.create(&segment_name(number))?;
            sometimes!(host, "log.segment_created");
            self.disk.sync()?;
            self.segments.push_back(Segment { number, file, size: 0 });
        }
        let segment = self.segments.back_mut().expect("there is a segment now");
        let offset = segment.size;
        batch.encode(segment.number, offset, &mut self.buffer);
        segment.file.write(offset, &self.buffer)?;
        segment.size += self.buffer.len() as u64;
        host.sync(&segment.file, batch.number);
        Ok(Place { after: batch.after, segment: segment.number, offset, size: self.buffer.len() })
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

    /// Reads durable entries that follow index `after`, up to `last` or about `limit` bytes.
    pub(super) fn read(
        &self,
        mut after: u64,
        last: u64,
        limit: u64,
    ) -> Result<Vec<Entry>, StorageError> {
        let (mut entries, mut weight, mut bytes) = (Vec::new(), 0, Vec::new());
        while after < last && weight < limit {
            let next = self.places.partition_point(|place| place.after.index <= after);
            let place = self.places[next - 1];
            let end = self.places.get(next).map_or(last, |next| next.after.index.min(last));
            let segment = &self.segments[(place.segment - self.segments[0].number) as usize];
            bytes.resize(place.size, 0);
            segment.file.read(place.offset, &mut bytes)?;
            let (mut batch, _) = Batch::decode(&bytes, place.segment, place.offset)
                .filter(|(batch, _)| batch.after == place.after)
                .ok_or_else(|| damaged(place.segment, place.offset))?;

            let wanted = (after - place.after.index) as usize..(end - place.after.index) as usize;
            for entry in batch.entries.drain(wanted).map(Entry::into_owned) {
                if weight >= limit {
                    break;
                }
                weight += entry.weight();
                entries.push(entry);
            }
            after = end;
        }
        Ok(entries)
    }

    /// Removes the oldest segment if it holds nothing after index `up_to`, and at least `retain`
    /// bytes remain without it.
    pub(super) fn remove_oldest(
        &mut self,
        up_to: u64,
        retain: u64,
    ) -> Result<Option<Arc<dyn File>>, StorageError> {
        let Some(oldest) = self.segments.front() else { return Ok(None) };
        let remaining: u64 = self.segments.iter().skip(1).map(|segment| segment.size).sum();
        let inside = self.places.partition_point(|place| place.segment <= oldest.number);
        // A later batch must be durable, or the promise would go with the segment.
        let superseded = self.places.get(inside).is_some_and(|later| later.after.index <= up_to);
        if !superseded || remaining < retain {
            return Ok(None);
        }
        self.disk.remove(&segment_name(oldest.number))?;
        self.places.drain(..inside);
        Ok(self.segments.pop_front().map(|segment| segment.file))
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
