//! The bytes of a segment: a header, and then each batch in a frame.
//!
//! | | Fields, with numbers in little-endian order |
//! |---|---|
//! | Header | magic (4 bytes), version (4), key (16), checksum of those (8) |
//! | Frame | marker (4), the body's length (4) and checksum (8), signature (8), body |
//!
//! Recovery tells damage from a torn write by finding a later frame, so the bytes of a client's
//! value must never pass for one. The signature is therefore made with the segment's random key. It
//! covers the frame's place too, so a batch that was written to the wrong place does not pass.

use super::{format_4, version};
use crate::engine::StorageError;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use siphasher::sip::SipHasher13;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Every version keeps the header's length, magic, version and checksum as they are.
const MAGIC: [u8; 4] = *b"\xc7kvL";
/// The format in which the layout of segments last changed.
const VERSION: u32 = 5;
pub(super) const HEADER_BYTES: usize = 32;
pub(super) const MARKER: [u8; 4] = *b"\xc7kv1";
/// What comes before a frame's body, without and with the signature.
const UNSIGNED_BYTES: usize = 16;
const SIGNED_BYTES: usize = 24;

/// How the frames of one segment are written and checked.
#[derive(Clone, Copy)]
pub struct SegmentFormat {
    pub(super) number: u64,
    version: u32,
    key: [u64; 2],
}

/// What a segment holds after its last sound batch.
#[derive(PartialEq, Eq)]
pub(super) enum Remainder {
    /// No more than one write, which may never have been synced.
    Torn,
    /// A batch that was written whole, and lacks only its marker. Nothing sound follows it.
    Unmarked,
    Damaged,
    /// Batches that another version wrote.
    Unknown,
}

impl SegmentFormat {
    /// For a new segment. `key` must be secret.
    pub fn keyed(number: u64, key: [u64; 2]) -> SegmentFormat {
        SegmentFormat { number, version: VERSION, key }
    }

    /// The same, for batches in the layout of formats 2 to 4.
    pub fn keyed_for_format_2(number: u64, key: [u64; 2]) -> SegmentFormat {
        SegmentFormat { number, version: format_4::SEGMENT_VERSION, key }
    }

    /// Whether its batches have the layout that this program writes.
    pub(super) fn is_current(&self) -> bool {
        self.version == VERSION
    }

    /// The format that a segment's header names, or `None` if it has no sound header.
    pub fn from_header(bytes: &[u8], number: u64) -> Result<Option<SegmentFormat>, StorageError> {
        let Some(header) = bytes.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let word = |at: usize| u64::from_le_bytes(field(header, at));
        if !header.starts_with(&MAGIC) || word(24) != xxh3_64_with_seed(&header[..24], number) {
            return Ok(None);
        }
        match u32::from_le_bytes(field(header, 4)) {
            version @ (VERSION | format_4::SEGMENT_VERSION) => {
                Ok(Some(SegmentFormat { number, version, key: [word(8), word(16)] }))
            }
            other => Err(version::unknown(&segment_name(number), other)),
        }
    }

    /// What the segment begins with.
    pub fn header(&self) -> Vec<u8> {
        let key = self.key.map(u64::to_le_bytes);
        let mut header = [&MAGIC[..], &self.version.to_le_bytes(), key.as_flattened()].concat();
        header.extend(xxh3_64_with_seed(&header, self.number).to_le_bytes());
        header
    }

    /// Where the first frame begins.
    pub fn first_offset(&self) -> usize {
        HEADER_BYTES
    }

    /// Replaces `buffer`'s contents with a frame for this offset, whose body `fill` appends.
    pub fn frame(&self, offset: u64, buffer: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
        buffer.clear();
        buffer.resize(SIGNED_BYTES, 0);
        fill(buffer);
        let (front, body) = buffer.split_at_mut(SIGNED_BYTES);
        let length = u32::try_from(body.len()).expect("a batch is about a segment at most");
        front[..4].copy_from_slice(&MARKER);
        front[4..8].copy_from_slice(&length.to_le_bytes());
        front[8..16].copy_from_slice(&self.checksum(body, offset).to_le_bytes());
        let signature = self.signature(front, offset).expect("the front is whole");
        front[16..].copy_from_slice(&signature);
    }

    /// The body of the frame at the front of `bytes`, which were read from this offset, and the
    /// frame's size.
    pub fn body<'a>(&self, bytes: &'a [u8], offset: u64) -> Option<(&'a [u8], usize)> {
        bytes.starts_with(&MARKER).then(|| self.body_after_any_marker(bytes, offset))?
    }

    fn body_after_any_marker<'a>(&self, bytes: &'a [u8], offset: u64) -> Option<(&'a [u8], usize)> {
        let (front, rest) = bytes.split_at_checked(SIGNED_BYTES)?;
        let body = rest.get(..u32::from_le_bytes(field(front, 4)) as usize)?;
        let is_sound = self.is_signed(front, offset)
            && self.checksum(body, offset) == u64::from_le_bytes(field(front, 8));
        is_sound.then_some((body, SIGNED_BYTES + body.len()))
    }

    /// Judges what lies in a segment from `end` on, where there is no sound frame.
    pub(super) fn remainder(&self, segment: &[u8], end: usize) -> Remainder {
        let size_at = |at: usize| Some(self.body_after_any_marker(&segment[at..], at as u64)?.1);
        // One changed marker may be rot, but not the same one twice running.
        if let Some(next) = size_at(end).map(|size| end + size)
            && size_at(next).is_some()
            && segment[end..][..MARKER.len()] == segment[next..][..MARKER.len()]
        {
            return Remainder::Unknown;
        }
        // The damage may reach into the next marker.
        let is_marked = |&at: &usize| {
            segment[at..].iter().zip(MARKER).filter(|&(&byte, it)| byte == it).count()
                >= MARKER.len() / 2
        };
        let mut later = (end + 1..segment.len()).filter(is_marked);
        // A signature is checked without its body, so false markers cannot make the search slow.
        if later.any(|at| self.is_signed(&segment[at..], at as u64)) {
            return Remainder::Damaged;
        }
        if size_at(end).is_some() { Remainder::Unmarked } else { Remainder::Torn }
    }

    fn checksum(&self, body: &[u8], offset: u64) -> u64 {
        xxh3_64_with_seed(body, self.key[0] ^ self.number.rotate_left(32) ^ offset)
    }

    fn signature(&self, front: &[u8], offset: u64) -> Option<[u8; 8]> {
        let [first, second] = self.key;
        let mut signed = [0; 20];
        signed[..12].copy_from_slice(front.get(MARKER.len()..UNSIGNED_BYTES)?);
        signed[12..].copy_from_slice(&offset.to_le_bytes());
        Some(SipHasher13::new_with_keys(first, second).hash(&signed).to_le_bytes())
    }

    fn is_signed(&self, frame: &[u8], offset: u64) -> bool {
        let found = frame.get(UNSIGNED_BYTES..SIGNED_BYTES);
        self.signature(frame, offset).is_some_and(|expected| found == Some(&expected))
    }
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the length has been checked")
}

pub(super) fn segment_name(number: u64) -> String {
    format!("log.{number:012}")
}

/// The number of the log segment that has this file name, if it is one.
pub fn segment_number(name: &str) -> Option<u64> {
    // An operator's file, such as `log.2027`, is none.
    name.strip_prefix("log.")?.parse().ok().filter(|&number| segment_name(number) == name)
}
