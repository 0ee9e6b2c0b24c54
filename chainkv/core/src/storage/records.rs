//! Keys and values, packed one after another into a few allocations. A key and its value are then read
//! with one miss of the processor's cache, and all are freed at once.

use alloc::sync::Arc;
use alloc::vec::Vec;
use bytes::Bytes;
use core::ops::Range;

/// Each chunk is twice as large as the one before, within these limits, or else holds one long record.
const CHUNK_BYTES_MIN: usize = 1 << 10;
const CHUNK_BYTES_MAX: usize = 64 << 10;

/// A record begins with three numbers: the key's length, the room for the value, and the value's length.
const NUMBER_BYTES: usize = 4;
const HEADER_BYTES: usize = 3 * NUMBER_BYTES;
/// The length of a value that was deleted.
const DELETED: u32 = u32::MAX;

/// A copy shares each chunk until one of the two changes it.
#[derive(Clone, Default)]
pub(super) struct Records(Vec<Arc<Vec<u8>>>);

/// Where a record begins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Place {
    chunk: u32,
    offset: u32,
}

/// Where the parts of a record lie in its chunk.
struct Layout {
    key: Range<usize>,
    room: usize,
    value: Option<Range<usize>>,
}

impl Layout {
    #[inline]
    fn of(chunk: &[u8], place: Place) -> Layout {
        let start = place.offset as usize + HEADER_BYTES;
        let (header, _) = chunk[start - HEADER_BYTES..start].as_chunks();
        let [key_bytes, room, length] = [0, 1, 2].map(|nth| u32::from_le_bytes(header[nth]));
        let end = start + key_bytes as usize;
        let value = (length != DELETED).then(|| end..end + length as usize);
        Layout { key: start..end, room: room as usize, value }
    }
}

fn length_of(value: Option<&[u8]>) -> u32 {
    value.map_or(DELETED, |value| value.len() as u32)
}

impl Records {
    /// The key, and its value unless that was deleted.
    #[inline]
    pub(super) fn get(&self, place: Place) -> (&[u8], Option<&[u8]>) {
        let chunk = &self.0[place.chunk as usize][..];
        let Layout { key, value, .. } = Layout::of(chunk, place);
        (&chunk[key], value.map(|value| &chunk[value]))
    }

    #[inline]
    pub(super) fn key(&self, place: Place) -> &[u8] {
        self.get(place).0
    }

    /// The same as [`Records::get`] for each place, with bytes that share the chunks.
    pub(super) fn share(&self, places: &[Place]) -> Vec<(Bytes, Option<Bytes>)> {
        struct Owner(Arc<Vec<u8>>);
        impl AsRef<[u8]> for Owner {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        let chunks = Vec::from_iter(self.0.iter().cloned().map(Owner).map(Bytes::from_owner));
        let share = |&place: &Place| {
            let chunk = &chunks[place.chunk as usize];
            let Layout { key, value, .. } = Layout::of(chunk, place);
            (chunk.slice(key), value.map(|value| chunk.slice(value)))
        };
        places.iter().map(share).collect()
    }

    pub(super) fn add(&mut self, key: &[u8], value: Option<&[u8]>) -> Place {
        let room = value.unwrap_or_default();
        let bytes = HEADER_BYTES + key.len() + room.len();
        let last = self.0.last();
        if last.is_none_or(|last| last.len() + bytes > last.capacity()) {
            let usual = last.map_or(0, |last| 2 * last.len());
            let capacity = usual.clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX).max(bytes);
            self.0.push(Arc::new(Vec::with_capacity(capacity)));
        }
        let number = self.0.len() - 1;
        let chunk = Arc::make_mut(&mut self.0[number]);
        let place = Place { chunk: number as u32, offset: chunk.len() as u32 };
        let header = [key.len() as u32, room.len() as u32, length_of(value)];
        chunk.extend_from_slice(header.map(u32::to_le_bytes).as_flattened());
        chunk.extend_from_slice(key);
        chunk.extend_from_slice(room);
        place
    }

    /// Gives a record another value. Answers false, and changes nothing, if that does not fit.
    pub(super) fn replace(&mut self, place: Place, value: Option<&[u8]>) -> bool {
        let (chunk, bytes) = (&mut self.0[place.chunk as usize], value.unwrap_or_default());
        let Layout { key, room, .. } = Layout::of(chunk, place);
        if bytes.len() <= room {
            let chunk = Arc::make_mut(chunk);
            chunk[key.start - NUMBER_BYTES..key.start]
                .copy_from_slice(&length_of(value).to_le_bytes());
            chunk[key.end..][..bytes.len()].copy_from_slice(bytes);
        }
        bytes.len() <= room
    }
}
