//! The chunks that the allocator cuts into small blocks. They come from one reservation, so that
//! their order is ours to choose.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::null_mut;

pub const CHUNK_BYTES: usize = 32 << 10;
pub const CHUNK_ALIGN: usize = 4096;
const CHUNKS: usize = (256 << 20) / CHUNK_BYTES;

pub struct Arena {
    /// Null on a thread that makes no runs.
    start: Cell<*mut u8>,
    /// A bit for each chunk.
    taken: [Cell<u64>; CHUNKS / 64],
    /// How many of each taken chunk's blocks have been given back.
    given_back: [Cell<u16>; CHUNKS],
}

impl Arena {
    pub const fn new() -> Arena {
        Arena {
            start: Cell::new(null_mut()),
            taken: [const { Cell::new(0) }; CHUNKS / 64],
            given_back: [const { Cell::new(0) }; CHUNKS],
        }
    }

    /// Reserves the addresses. Call it once.
    pub fn reserve(&self) {
        self.start.set(allocate(CHUNKS));
        // SAFETY: the advice changes no contents, and a refusal does no harm.
        unsafe {
            libc::madvise(self.start.get().cast(), CHUNKS * CHUNK_BYTES, libc::MADV_HUGEPAGE)
        };
    }

    /// Takes the lowest free chunk, or the highest.
    pub fn take(&self, highest: bool) -> Option<*mut u8> {
        let start = Some(self.start.get()).filter(|start| !start.is_null())?;
        let (mut words, has_room) = (self.taken.iter(), |word: &Cell<u64>| word.get() != u64::MAX);
        let place = if highest { words.rposition(has_room) } else { words.position(has_room) }?;
        let word = self.taken[place].get();
        let bit = if highest { 63 - word.leading_ones() } else { word.trailing_ones() };
        self.taken[place].set(word | 1 << bit);
        Some(start.wrapping_add((place * 64 + bit as usize) * CHUNK_BYTES))
    }

    /// Takes back a free block for good. Its chunk is free again once all its blocks are back.
    pub fn give_back(&self, block: *mut u8, size: usize) {
        let chunk = block.addr().wrapping_sub(self.start.get().addr()) / CHUNK_BYTES;
        let Some(count) = self.given_back.get(chunk) else { return };
        count.set(count.get() + 1);
        if (usize::from(count.get()) + 1) * size > CHUNK_BYTES {
            count.set(0);
            self.taken[chunk / 64].update(|word| word & !(1 << (chunk % 64)));
        }
    }
}

/// A chunk from outside any arena, or null.
pub fn lone_chunk() -> *mut u8 {
    allocate(1)
}

fn allocate(chunks: usize) -> *mut u8 {
    let layout = Layout::from_size_align(chunks * CHUNK_BYTES, CHUNK_ALIGN);
    // SAFETY: the size is not zero.
    layout.map_or(null_mut(), |layout| unsafe { System.alloc(layout) })
}
