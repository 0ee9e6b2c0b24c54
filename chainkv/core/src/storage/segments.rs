//! The log's files, called segments: writing batches, finding them again, and removing old files.
//!
//! After recovery, all their disk calls are made in the background, never in a handler. Only the
//! last is kept open, since there may be more of them than a process can open.

use super::batch::{Batch, ReadBatch};
use super::segment_format::{
    HEADER_BYTES, MARKER, Remainder, SegmentFormat, segment_name, segment_number,
};
use super::version;
use crate::engine::{StorageError, read_written};
use crate::job::{self, JobOutput};
use crate::{Entry, Position};
use alloc::collections::VecDeque;
use alloc::sync::Arc;
use alloc::vec::Vec;
use alloc::{format, vec};
use reprise_host::{Disk, DiskError, File, Host, Instruments, JobHost, buggify, sometimes};

pub(crate) struct Segment {
    format: SegmentFormat,
    size: u64,
}

impl Segment {
    pub(super) fn remove(self, disk: &dyn Disk) -> Result<(), DiskError> {
        disk.remove_if_present(&segment_name(self.format.number))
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
    /// The sum of their sizes.
    bytes: u64,
    /// The last one's file, if batches may be added to it.
    open: Option<Arc<dyn File>>,
    /// The durable batches that are not void. Each holds the entries up to the next one's start.
    places: VecDeque<Place>,
    buffer: Vec<u8>,
}

impl Segments {
    /// Passes every batch of these segments to `replay` in order, cuts off a torn one at the end, and leaves what
    /// it read durable.
    pub(super) fn recover(
        disk: Arc<dyn Disk>,
        instruments: &mut dyn Instruments,
        numbers: &[u64],
        mut replay: impl FnMut(ReadBatch<'_>) -> Result<Follows, StorageError>,
    ) -> Result<Segments, StorageError> {
        let (segments, places) = (VecDeque::new(), VecDeque::new());
        let mut log = Segments { disk, segments, bytes: 0, open: None, places, buffer: vec![] };
        for &number in numbers {
            let name = segment_name(number);
            let file = log.disk.open(&name)?;
            super::trust(&*file)?;
            let mut bytes = vec![0; file.size()? as usize];
            read_written(&*file, &name, 0, &mut bytes)?;

            // Only the very last write can have been unsynced.
            let is_last_segment = Some(&number) == numbers.last();
            let Some(format) = SegmentFormat::from_header(&bytes, number)? else {
                // A header is synced before anything follows it. Without it no batch can be found.
                if !is_last_segment || bytes.len() > HEADER_BYTES {
                    sometimes!(instruments, "recovery.log_damaged");
                    return Err(damaged(number, 0));
                }
                log.segments
                    .push_back(Segment { format: SegmentFormat::keyed(number, [0; 2]), size: 0 });
                log.open = None;
                break;
            };
            let unknown =
                || version::unreadable(&format!("`{name}` has batches of a later format"));
            let (mut end, mut unmarked) = (format.first_offset(), Vec::new());
            while end < bytes.len() {
                if let Some((body, size)) = format.body(&bytes[end..], end as u64) {
                    let batch = Batch::from_body(body, &format).ok_or_else(unknown)?;
                    let (after, offset) = (batch.after, end as u64);
                    if replay(batch)? == Follows::Snapshot {
                        log.forget_batches();
                    }
                    log.add(Place { after, segment: number, offset, size });
                    end += size;
                    continue;
                }
                let remainder = format.remainder(&bytes, end);
                if remainder == Remainder::Unknown {
                    return Err(unknown());
                }
                if !is_last_segment || remainder == Remainder::Damaged {
                    sometimes!(instruments, "recovery.log_damaged");
                    return Err(damaged(number, end as u64));
                }
                if remainder == Remainder::Unmarked {
                    bytes[end..][..MARKER.len()].copy_from_slice(&MARKER);
                    unmarked.push(end as u64);
                    continue;
                }
                sometimes!(instruments, "recovery.torn_tail");
                file.resize(end as u64)?;
                file.sync()?;
                break;
            }
            // Only now, since a batch that is not understood must be left as it is.
            for offset in unmarked {
                file.write(offset, &MARKER)?;
                file.sync()?;
            }
            log.segments.push_back(Segment { format, size: end as u64 });
            log.bytes += end as u64;
            // A segment has batches of only one layout.
            log.open = format.is_current().then_some(file);
        }
        Ok(log)
    }

    /// Takes in the segments before its own, and their entries up to index `up_to`.
    pub(super) fn prepend(&mut self, older: Segments, up_to: u64) {
        older.segments.into_iter().rev().for_each(|segment| self.segments.push_front(segment));
        let places = older.places.into_iter().rev().filter(|place| place.after.index < up_to);
        places.for_each(|place| self.places.push_front(place));
        self.bytes += older.bytes;
    }

    /// Starts to write and sync a batch. Once that is done, pass the place to [`Self::add`].
    /// If it needs a new segment, an IO task first answers with [`SegmentCreated`].
    pub(super) fn write(
        &mut self,
        host: &mut dyn Host,
        batch: Batch<&[Entry]>,
        segment_bytes: u64,
    ) -> Place {
        let last = self.segments.back().filter(|_| self.open.is_some());
        if last.is_none_or(|it| it.size >= segment_bytes) || buggify!(host, "log.short_segment") {
            self.begin_segment(host);
        }
        let Segment { format, size: offset } = *self.segments.back().expect("one has been begun");
        batch.encode(&format, offset, &mut self.buffer);
        if self.open.is_some() {
            self.write_buffer(host);
        }
        Place { after: batch.after, segment: format.number, offset, size: self.buffer.len() }
    }

    fn begin_segment(&mut self, host: &mut dyn Host) {
        // One that never got its header is made again, so that failed boots leave no pile of them.
        let number = match self.segments.pop_back_if(|last| last.size == 0) {
            Some(empty) => empty.format.number,
            None => self.segments.back().map_or(1, |last| last.format.number + 1),
        };
        let format = SegmentFormat::keyed(number, [host.random(), host.random()]);
        self.segments.push_back(Segment { format, size: HEADER_BYTES as u64 });
        self.bytes += HEADER_BYTES as u64;
        self.create_file(host, format);
    }

    fn create_file(&mut self, host: &mut dyn Host, format: SegmentFormat) {
        let previous = self.open.take();
        job::spawn_io(host, move |host| {
            drop(previous);
            JobOutput::SegmentCreated(create(host, format))
        });
    }

    pub(super) fn created(&mut self, host: &mut dyn Host, file: Arc<dyn File>) {
        self.open = Some(file);
        self.write_buffer(host);
    }

    fn write_buffer(&mut self, host: &mut dyn Host) {
        let segment = self.segments.back_mut().expect("there is a segment now");
        let file = self.open.as_ref().expect("it has been created");
        host.write_and_sync(file, segment.size, &self.buffer, segment.size);
        segment.size += self.buffer.len() as u64;
        self.bytes += self.buffer.len() as u64;
    }

    /// Repeats the step that found the disk full. The same bytes go to the same place, so whatever
    /// part of them was written does no harm.
    pub(super) fn write_again(&mut self, host: &mut dyn Host) {
        let Segment { format, size } = *self.segments.back().expect("one has been begun");
        let Some(file) = &self.open else { return self.create_file(host, format) };
        let offset = size - self.buffer.len() as u64;
        host.write_and_sync(file, offset, &self.buffer, offset);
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
            let segment = &self.segments[(place.segment - self.segments[0].format.number) as usize];
            size += (place.size as u64).min(limit / 4);
            reached = self.places.get(next).map_or(last, |next| next.after.index.min(last));
            batches.push((segment.format, place, reached));
        }
        LogRange { after, limit, batches }
    }

    /// The size of the durable batches that hold the entries after index `after`.
    pub(super) fn bytes_after(&self, after: u64) -> u64 {
        let later = self.places.partition_point(|place| place.after.index <= after);
        self.places.range(later.saturating_sub(1)..).map(|place| place.size as u64).sum()
    }

    /// The segments without which a boot cannot go on from a checkpoint at this index.
    pub(super) fn files_after(&self, checkpoint: u64) -> LogFiles {
        let later = self.places.partition_point(|place| place.after.index <= checkpoint);
        let ends = self.places.get(later.saturating_sub(1)).zip(self.places.back());
        let Some((first, last)) = ends else { return LogFiles(Vec::new()) };
        let durable = |number| {
            let segment = &self.segments[(number - self.segments[0].format.number) as usize];
            let is_last = number == last.segment;
            (segment.format, if is_last { last.offset + last.size as u64 } else { segment.size })
        };
        LogFiles((first.segment..=last.segment).map(durable).collect())
    }

    /// The index up to which entries go with this segment and those before it. It is 0 if they are gone.
    pub(super) fn base_without(&self, number: u64) -> Option<u64> {
        if self.segments.front().is_some_and(|oldest| number < oldest.format.number) {
            return Some(0);
        }
        let inside = self.places.partition_point(|place| place.segment <= number);
        self.places.get(inside).map(|later| later.after.index)
    }

    /// Gives up the oldest segment if it holds nothing after index `up_to`, and at least `retain`
    /// bytes remain without it.
    pub(super) fn take_oldest(&mut self, up_to: u64, retain: u64) -> Option<Segment> {
        let oldest = self.segments.front()?;
        let remaining = self.bytes - oldest.size;
        let inside = self.places.partition_point(|place| place.segment <= oldest.format.number);
        // A later batch must be durable, or the promise would go with the segment.
        let superseded = self.places.get(inside).is_some_and(|later| later.after.index <= up_to);
        if !superseded || remaining < retain {
            return None;
        }
        self.places.drain(..inside);
        self.bytes = remaining;
        self.segments.pop_front()
    }
}

fn create(host: &mut dyn JobHost, format: SegmentFormat) -> Result<Arc<dyn File>, DiskError> {
    let disk = host.disk();
    let file = disk.create(&segment_name(format.number))?;
    file.write(0, &format.header())?;
    sometimes!(host, "log.segment_created");
    file.sync()?;
    disk.sync()?;
    Ok(file)
}

/// Part of the log, to be read by an IO task. Durable batches never change, but their files may be
/// removed meanwhile.
pub(crate) struct LogRange {
    after: u64,
    limit: u64,
    /// Each with the last index that is wanted of it.
    batches: Vec<(SegmentFormat, Place, u64)>,
}

/// Why a part of the log was not read.
pub(crate) enum ReadError {
    /// The segment with this number is damaged, or has no file.
    Unsound(u64, StorageError),
    Storage(StorageError),
}

impl<E: Into<StorageError>> From<E> for ReadError {
    fn from(error: E) -> ReadError {
        ReadError::Storage(error.into())
    }
}

fn open_segment(disk: &dyn Disk, number: u64) -> Result<Arc<dyn File>, ReadError> {
    match disk.open(&segment_name(number)) {
        Err(DiskError::NotFound) => {
            let what = format!("{} is missing", segment_name(number));
            Err(ReadError::Unsound(number, StorageError::Damaged(what)))
        }
        opened => Ok(opened?),
    }
}

fn read_segment(file: &dyn File, number: u64, at: u64, bytes: &mut [u8]) -> Result<(), ReadError> {
    read_written(file, &segment_name(number), at, bytes)
        .map_err(|it| ReadError::Unsound(number, it))
}

fn unsound(segment: u64, offset: u64) -> ReadError {
    ReadError::Unsound(segment, damaged(segment, offset))
}

/// Segments, each with how many of its bytes are durable. They may be removed before they are read.
pub(super) struct LogFiles(Vec<(SegmentFormat, u64)>);

impl LogFiles {
    /// Checks on the device all that a boot does, so headers and void batches too.
    pub(super) fn verify(self, disk: &dyn Disk) -> Result<(), ReadError> {
        for (format, durable) in self.0 {
            let file = open_segment(disk, format.number)?;
            file.drop_cache()?;
            let mut bytes = vec![0; durable.min(file.size()?) as usize];
            read_segment(&*file, format.number, 0, &mut bytes)?;
            if SegmentFormat::from_header(&bytes, format.number)?.is_none() {
                return Err(unsound(format.number, 0));
            }
            let mut end = format.first_offset() as u64;
            while end < durable {
                let frame = format.body(&bytes[end as usize..], end);
                end += frame.ok_or_else(|| unsound(format.number, end))?.1 as u64;
            }
        }
        Ok(())
    }
}

impl LogRange {
    pub(crate) fn read(self, disk: &dyn Disk) -> Result<Vec<Entry>, ReadError> {
        let LogRange { mut after, limit, batches } = self;
        let (mut entries, mut weight, mut bytes) = (Vec::new(), 0, Vec::new());
        let mut open: Option<(u64, Arc<dyn File>)> = None;
        for (format, place, end) in batches {
            let file = match open.take().filter(|(number, _)| *number == place.segment) {
                Some((_, file)) => file,
                None => open_segment(disk, place.segment)?,
            };
            bytes.resize(place.size, 0);
            read_segment(&*file, place.segment, place.offset, &mut bytes)?;
            open = Some((place.segment, file));
            let (mut batch, _) = Batch::decode(&bytes, &format, place.offset)
                .filter(|(batch, _)| batch.after == place.after)
                .ok_or_else(|| unsound(place.segment, place.offset))?;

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

/// The segments before the last gap in their numbers, and those after it. Removals are not synced, so
/// trimmed ones may have returned.
pub(super) fn list(disk: &dyn Disk) -> Result<(Vec<u64>, Vec<u64>), DiskError> {
    let mut numbers: Vec<u64> =
        disk.list()?.iter().filter_map(|name| segment_number(name)).collect();
    numbers.sort_unstable();
    let gap = numbers.windows(2).rposition(|pair| pair[0] + 1 != pair[1]);
    let last_run = numbers.split_off(gap.map_or(0, |before| before + 1));
    Ok((numbers, last_run))
}

pub(super) fn remove_all(disk: &dyn Disk, numbers: &[u64]) -> Result<(), DiskError> {
    numbers.iter().try_for_each(|&number| disk.remove(&segment_name(number)))
}

fn damaged(segment: u64, offset: u64) -> StorageError {
    StorageError::Damaged(format!("{} has no valid batch at byte {offset}", segment_name(segment)))
}
