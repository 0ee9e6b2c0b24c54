//! The log's format on disk: numbered files, called segments, of checksummed batches.
//!
//! A batch is a marker, a length, a checksum and the encoded [`Batch`]. Its checksum is keyed by
//! its segment and offset, so a batch that was written to the wrong place does not pass.

use crate::{Entry, Epoch, Position, codec};
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MARKER: [u8; 4] = *b"\xc7kv1";
const HEADER_BYTES: usize = 16;

/// What one sync made durable. Batches are only ever appended, and at most one is unsynced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch<Entries> {
    /// One more than the batch before.
    pub number: u64,
    /// The node's promise. Carrying it here gives promises and entries one order and one sync.
    pub promised: Epoch,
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
    pub(super) fn encode(&self, segment: u64, offset: u64, buffer: &mut Vec<u8>) {
        buffer.clear();
        buffer.resize(HEADER_BYTES, 0);
        let Batch { number, promised, blank, after, entries } = *self;
        codec::encode(&((number, promised), ((blank, after), entries)), buffer);
        let (header, body) = buffer.split_at_mut(HEADER_BYTES);
        let length = u32::try_from(body.len()).expect("a batch is about a segment at most");
        header[..4].copy_from_slice(&MARKER);
        header[4..8].copy_from_slice(&length.to_le_bytes());
        header[8..].copy_from_slice(&checksum(body, segment, offset).to_le_bytes());
    }
}

/// A batch as it is read. Most entries are only looked at, so they stay in the bytes.
pub(super) type ReadBatch<'a> = Batch<Vec<Entry<&'a [u8]>>>;

impl<'a> ReadBatch<'a> {
    /// The batch at the front of `bytes`, which were read from this place, and its size.
    pub fn decode(bytes: &'a [u8], segment: u64, offset: u64) -> Option<(Self, usize)> {
        let (length, rest) = bytes.strip_prefix(&MARKER)?.split_first_chunk()?;
        let (expected, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
        if checksum(body, segment, offset) != u64::from_le_bytes(*expected) {
            return None;
        }
        let ((number, promised), ((blank, after), entries)) = codec::decode(body)?;
        Some((Batch { number, promised, blank, after, entries }, HEADER_BYTES + body.len()))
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

fn checksum(body: &[u8], segment: u64, offset: u64) -> u64 {
    xxh3_64_with_seed(body, segment.rotate_left(32) ^ offset)
}

pub(super) fn segment_name(number: u64) -> String {
    format!("log.{number:012}")
}

/// The number of the log segment that has this file name, if it is one.
pub fn segment_number(name: &str) -> Option<u64> {
    name.strip_prefix("log.")?.parse().ok()
}
