//! The frames of one log file. Numbers are in little-endian order.
//!
//! | Format | Header | Frame |
//! |---|---|---|
//! | 1 | none | marker (4 bytes), the body's length (4) and checksum (8), body |
//! | 2 | magic (4), format (4), key (16), checksum (8) | the same, with a signature (8) before the body |

use crate::{layouts, unknown};
use chainkv_core::engine::{StorageError, read_written};
use reprise_host::Disk;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAGIC: [u8; 4] = *b"\xc7kvL";
const HEADER_BYTES: usize = 32;
const MARKER: [u8; 4] = *b"\xc7kv1";
const FRONT_BYTES: usize = 16;
const SIGNATURE_BYTES: usize = 8;
/// A search for a frame checksums up to this many times the bytes that it searches.
const SEARCH_EFFORT: usize = 16;

pub(crate) struct Segment {
    pub(crate) name: String,
    number: u64,
    bytes: Vec<u8>,
    /// The part of the key that goes into checksums. Format 1 has none.
    secret: Option<u64>,
}

/// The runs of consecutive log files, newest first. Removals were not synced, so all but the first are
/// usually files that have returned.
pub(crate) fn runs(disk: &dyn Disk) -> Result<impl Iterator<Item = Vec<u64>>, StorageError> {
    let names = disk.list()?;
    let numbers: Vec<_> = names.iter().filter_map(|it| chainkv_core::segment_number(it)).collect();
    Ok(Vec::from_iter(numbers.chunk_by(|a, b| a + 1 == *b).map(Vec::from)).into_iter().rev())
}

impl Segment {
    pub(crate) fn read(disk: &dyn Disk, number: u64) -> Result<Segment, StorageError> {
        let name = format!("log.{number:012}");
        let file = disk.open(&name)?;
        let mut bytes = vec![0; file.size()? as usize];
        read_written(&*file, &name, 0, &mut bytes)?;
        let header = bytes.first_chunk::<HEADER_BYTES>().filter(|it| {
            it.starts_with(&MAGIC) && it[24..] == xxh3_64_with_seed(&it[..24], number).to_le_bytes()
        });
        if header.is_some_and(|it| it[4..8] != 2_u32.to_le_bytes()) {
            return Err(unknown(&format!("`{name}`")));
        }
        let secret = header.and_then(|it| it[8..].first_chunk()).map(|it| u64::from_le_bytes(*it));
        Ok(Segment { name, number, bytes, secret })
    }

    pub(crate) fn is_of_format_1(&self) -> bool {
        self.secret.is_none() && self.frame(0).is_some()
    }

    /// The batches from the beginning on, and the offset at which they end.
    pub(crate) fn batches(&self) -> Result<(Vec<layouts::Batch<'_>>, usize), StorageError> {
        let decode = |body| match self.secret {
            None => layouts::Batch::of_format_1(body),
            Some(_) => layouts::decode(body),
        };
        let (bodies, end) = self.bodies();
        let batches: Option<_> = bodies.into_iter().map(decode).collect();
        Ok((batches.ok_or_else(|| unknown(&format!("a batch in `{}`", self.name)))?, end))
    }

    /// The same, undecoded.
    pub(crate) fn bodies(&self) -> (Vec<&[u8]>, usize) {
        let (mut bodies, mut end) = (Vec::new(), self.secret.map_or(0, |_| HEADER_BYTES));
        while let Some((body, next)) = self.frame(end) {
            // A torn write may lack only its marker, but then nothing follows it.
            if !self.bytes[end..].starts_with(&MARKER) && self.frame(next).is_some() {
                break;
            }
            bodies.push(body);
            end = next;
        }
        (bodies, end)
    }

    pub(crate) fn ends_at(&self, offset: usize) -> bool {
        offset == self.bytes.len()
    }

    /// Whether a batch may follow the bad one at `end`, which comes after the one numbered `last`.
    /// It may as well be a client's value within a torn write, so doubt counts as yes.
    pub(crate) fn may_go_on_after(&self, end: usize, last: Option<u64>) -> bool {
        // One write does not make the file longer than its own frame.
        let is_followed = |(body, next): (&[u8], usize)| !body.is_empty() && !self.ends_at(next);
        if self.bytes[end..].starts_with(&MARKER) && self.claimed_body(end).is_some_and(is_followed)
        {
            return true;
        }
        let mut effort = 0;
        (end + 1..self.bytes.len()).any(|at| {
            // The damage may reach into the next marker.
            let alike = self.bytes[at..].iter().zip(MARKER).filter(|&(&byte, it)| byte == it);
            let is_marked = alike.count() >= MARKER.len() / 2;
            let Some((body, _)) = self.claimed_body(at).filter(|_| is_marked) else { return false };
            let Ok((number, _)) = postcard::take_from_bytes::<u64>(body) else { return false };
            let room = ((at - end) / FRONT_BYTES) as u64;
            if last.is_some_and(|last| !(last + 2..=last + 1 + room).contains(&number)) {
                return false;
            }
            effort += body.len();
            effort > SEARCH_EFFORT * (self.bytes.len() - end) || self.frame(at).is_some()
        })
    }

    /// The body of a frame whose checksum holds, and where it ends.
    fn frame(&self, at: usize) -> Option<(&[u8], usize)> {
        let seed = self.secret.unwrap_or(0) ^ self.number.rotate_left(32) ^ at as u64;
        self.claimed_body(at).filter(|(body, _)| {
            self.bytes[at + 8..at + FRONT_BYTES] == xxh3_64_with_seed(body, seed).to_le_bytes()
        })
    }

    fn claimed_body(&self, at: usize) -> Option<(&[u8], usize)> {
        let length = u32::from_le_bytes(*self.bytes.get(at + 4..)?.first_chunk()?) as usize;
        let start = at + FRONT_BYTES + self.secret.map_or(0, |_| SIGNATURE_BYTES);
        Some((self.bytes.get(start..start + length)?, start + length))
    }
}
