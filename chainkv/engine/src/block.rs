//! A block: sorted entries, then where each begins and where the last ends, then their number.
//!
//! Those numbers take four bytes each. An entry is a varint, the key and the value. The varint is
//! twice the key's length, plus one for a deletion.

use bytes::Bytes;
use chainkv_core::codec::{self, Decode};

/// A key with its value, or `None` for a deletion.
pub type Entry<'a> = (&'a [u8], Option<&'a [u8]>);

/// Its bytes have passed their checksum, so it trusts them.
#[derive(Default)]
pub struct Block {
    bytes: Bytes,
    pub count: usize,
}

fn word(bytes: &[u8], at: usize) -> usize {
    u32::from_le_bytes(*bytes[at..].first_chunk().expect("the block is sound")) as usize
}

impl Block {
    pub fn new(bytes: Bytes) -> Block {
        Block { count: word(&bytes, bytes.len() - 4), bytes }
    }

    #[inline]
    pub fn entry(&self, index: usize) -> Entry<'_> {
        let at = self.bytes.len() - 4 * (self.count + 2 - index);
        let mut entry = &self.bytes[word(&self.bytes, at)..word(&self.bytes, at + 4)];
        let front: usize = codec::take(&mut entry).expect("the block is sound");
        let (key, value) = entry.split_at(front / 2);
        (key, front.is_multiple_of(2).then_some(value))
    }

    /// The value of an entry of an index.
    pub fn child<T: for<'a> Decode<'a>>(&self, index: usize) -> T {
        self.entry(index).1.and_then(codec::decode).expect("the block is sound")
    }

    /// The last entry whose key is at most `key`, or else the first.
    pub fn floor(&self, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.count);
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self.entry(middle).0 <= key { low = middle } else { high = middle }
        }
        low
    }
}

#[derive(Default)]
pub struct BlockBuilder {
    bytes: Vec<u8>,
    starts: Vec<u32>,
    /// What the block is to be filed under in its parent.
    pub separator: Vec<u8>,
}

impl BlockBuilder {
    pub fn count(&self) -> usize {
        self.starts.len()
    }

    pub fn size(&self) -> usize {
        self.bytes.len() + 4 * self.starts.len()
    }

    pub fn add(&mut self, (key, value): Entry<'_>) {
        self.starts.push(self.bytes.len() as u32);
        codec::encode(&(2 * key.len() + usize::from(value.is_none())), &mut self.bytes);
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    /// Appends the block to `out`, and begins another.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        let end = u32::try_from(self.bytes.len()).expect("keys and values are far shorter");
        let last = [end, self.starts.len() as u32];
        out.append(&mut self.bytes);
        self.starts.drain(..).chain(last).for_each(|word| out.extend(word.to_le_bytes()));
    }
}

/// The length of its key and value.
pub fn entry_bytes((key, value): Entry<'_>) -> u64 {
    (key.len() + value.map_or(0, <[u8]>::len)) as u64
}
