//! Builds and corpora are stored and sent in chunks. Where one ends depends only on the bytes nearby,
//! so two builds have most of their chunks in common. A chunk is named by its hash, and travels in zstd.

use fastcdc::v2020::StreamCDC;
use serde::{Deserialize, Serialize};
use std::io::{self, Read};

/// See journal/builds-as-chunks.md for what other sizes save and cost.
const BYTES_MIN: usize = 64 << 10;
const BYTES_USUAL: usize = 256 << 10;
const BYTES_MAX: usize = 1 << 20;
/// A chunk is compressed once, and fetched a thousand times.
const COMPRESSION: i32 = 6;

/// So many chunks are worked on at once. They fit in one request, however large they are.
pub(crate) const CHUNKS_AT_ONCE: usize = 7;
/// The largest build.
pub(crate) const BUILD_BYTES_MAX: u64 = 4 << 30;
pub(crate) const BUILD_CHUNKS_MAX: usize = BUILD_BYTES_MAX as usize / BYTES_MIN;

/// The hash of a chunk's contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ChunkHash(blake3::Hash);

impl ChunkHash {
    /// That of these contents.
    pub fn of(contents: &[u8]) -> ChunkHash {
        ChunkHash(blake3::hash(contents))
    }

    /// The contents of a packed chunk, if it is this one.
    pub(crate) fn unpack(self, packed: &[u8]) -> Option<Vec<u8>> {
        unpack(packed).filter(|contents| ChunkHash::of(contents) == self)
    }

    /// Its first bits, to look it up by.
    pub(crate) fn digest(self) -> i64 {
        i64::from_be_bytes(*self.0.as_bytes().first_chunk().expect("it is longer"))
    }
}

impl TryFrom<String> for ChunkHash {
    type Error = &'static str;

    fn try_from(text: String) -> Result<ChunkHash, Self::Error> {
        text.parse().map(ChunkHash).map_err(|_| "a chunk's hash has 64 hexadecimal digits")
    }
}

impl From<ChunkHash> for String {
    fn from(hash: ChunkHash) -> String {
        hash.to_string()
    }
}

impl std::fmt::Display for ChunkHash {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(to)
    }
}

/// The contents of a stream's chunks.
pub(crate) fn cut(stream: impl Read) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    StreamCDC::new(stream, BYTES_MIN, BYTES_USUAL, BYTES_MAX).map(|chunk| Ok(chunk?.data))
}

pub(crate) fn pack(contents: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(contents, COMPRESSION).expect("memory suffices")
}

fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    zstd::bulk::decompress(packed, BYTES_MAX).ok()
}

/// The packed chunks that follow one another in a request, with their hashes.
pub(crate) fn split(mut body: &[u8]) -> Result<Vec<(ChunkHash, Vec<u8>)>, String> {
    let mut chunks = Vec::new();
    while !body.is_empty() {
        let size = zstd::zstd_safe::find_frame_compressed_size(body).ok();
        let packed = size.filter(|&it| it <= 2 * BYTES_MAX).and_then(|it| body.split_off(..it));
        let (packed, contents) = (packed.and_then(|it| Some((it, unpack(it)?))))
            .ok_or("a chunk is not compressed with zstd, or holds more than 1 MiB")?;
        chunks.push((ChunkHash::of(&contents), packed.into()));
        if chunks.len() > CHUNKS_AT_ONCE {
            return Err(format!("a request may have {CHUNKS_AT_ONCE} chunks"));
        }
    }
    Ok(chunks)
}
