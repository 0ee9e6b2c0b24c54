//! The pages of a rewritten file, ready to be mapped.

use crate::sys::pages::{self, Access};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

/// Pages are put together in pieces that fit the processor's cache, and need no fresh memory.
const PIECE_BYTES: usize = 128 << 10;

/// Copies whatever part of some bytes falls within a buffer. Each comes with its address.
pub(super) fn paste((at, bytes): (u64, &[u8]), start: u64, buffer: &mut [u8]) {
    let source = bytes.get(start.saturating_sub(at) as usize..).unwrap_or_default();
    let target = buffer.get_mut(at.saturating_sub(start) as usize..).unwrap_or_default();
    let length = source.len().min(target.len());
    target[..length].copy_from_slice(&source[..length]);
}

/// Some of an executable's pages.
pub(super) struct Contents {
    pub pages: Range<u64>,
    bytes: Bytes,
}

enum Bytes {
    /// In a file in memory, which all nodes map, so that they share the processor's caches.
    Shared(File),
    /// By address. Each node gets a copy, since a sandbox forbids files in memory.
    Copied(Vec<(u64, Vec<u8>)>),
}

impl Contents {
    /// `fill` gives the bytes at any addresses in `given`. The rest are zeros.
    pub fn new(
        pages: Range<u64>,
        given: &[Range<u64>],
        fill: impl Fn(u64, &mut [u8]),
        may_share: bool,
    ) -> Contents {
        let share = || {
            let (file, mut piece) = (pages::memory_file().ok()?, vec![0; PIECE_BYTES]);
            file.set_len(pages.end - pages.start).ok()?;
            for part in given {
                for start in part.clone().step_by(PIECE_BYTES) {
                    let piece = &mut piece[..PIECE_BYTES.min((part.end - start) as usize)];
                    fill(start, piece);
                    file.write_all_at(piece, start - pages.start).ok()?;
                }
            }
            Some(Bytes::Shared(file))
        };
        let copy = |part: &Range<u64>| {
            let mut bytes = vec![0; (part.end - part.start) as usize];
            fill(part.start, &mut bytes);
            (part.start, bytes)
        };
        let bytes = may_share.then(share).flatten();
        let bytes = bytes.unwrap_or_else(|| Bytes::Copied(given.iter().map(copy).collect()));
        Contents { pages, bytes }
    }

    pub fn map(&self, base: u64) {
        let range = base + self.pages.start..base + self.pages.end;
        match &self.bytes {
            Bytes::Shared(file) => pages::map(range, Access::Read, Some(file)),
            Bytes::Copied(parts) => {
                pages::map(range.clone(), Access::All, None);
                parts.iter().for_each(|(address, bytes)| pages::write(base + address, bytes));
                pages::protect(range, Access::Read);
            }
        }
    }
}
