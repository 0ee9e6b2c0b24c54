//! What the log is written in: batches, each of which fills one frame of a segment.

use super::format_4;
use super::segment_format::SegmentFormat;
use crate::{Entry, Epoch, Lineage, Position, codec};
use alloc::vec::Vec;

/// What one sync made durable. Batches are only ever appended, and at most one is unsynced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch<Entries> {
    /// One more than the batch before.
    pub number: u64,
    /// The node's promise. Carrying it here gives promises and entries one order and one sync.
    pub promised: Epoch,
    /// The history that the promise and the log belong to.
    pub lineage: Lineage,
    /// Whether the disk is blank.
    pub blank: bool,
    /// The position that `entries` follow. Entries after it in earlier batches are replaced. If
    /// earlier batches do not reach it, a snapshot does, and they are all obsolete.
    pub after: Position,
    /// The entries, if any.
    pub entries: Entries,
}

impl Batch<&[Entry]> {
    /// Replaces `buffer`'s contents with the batch, to be written at this place.
    pub(super) fn encode(&self, format: &SegmentFormat, offset: u64, buffer: &mut Vec<u8>) {
        let Batch { number, promised, lineage, blank, after, entries } = *self;
        let fields = (((number, promised), lineage), ((blank, after), entries));
        format.frame(offset, buffer, |body| codec::encode(&fields, body));
    }
}

/// A batch as it is read. Most entries are only looked at, so they stay in the bytes.
pub(super) type ReadBatch<'a> = Batch<Vec<Entry<&'a [u8]>>>;

impl<'a> ReadBatch<'a> {
    /// The batch at the front of `bytes`, which were read from this place, and its size.
    pub fn decode(bytes: &'a [u8], format: &SegmentFormat, offset: u64) -> Option<(Self, usize)> {
        let (body, size) = format.body(bytes, offset)?;
        Some((Batch::from_body(body, format)?, size))
    }

    pub(super) fn from_body(body: &'a [u8], format: &SegmentFormat) -> Option<Self> {
        if !format.is_current() {
            return format_4::batch(body);
        }
        let (((number, promised), lineage), ((blank, after), entries)) = codec::decode(body)?;
        Some(Batch { number, promised, lineage, blank, after, entries })
    }

    /// Whether a node could have written it: its epochs rise, and no count is about to overflow.
    pub(super) fn is_plausible(&self) -> bool {
        let mut epoch = self.after.epoch;
        let rises = |entry: &Entry<_>| match entry {
            Entry::Start(chain) => core::mem::replace(&mut epoch, chain.epoch) < chain.epoch,
            _ => true,
        };
        self.entries.iter().all(rises)
            && self.number.max(self.after.index).max(self.promised.counter) < u64::MAX / 2
    }
}
