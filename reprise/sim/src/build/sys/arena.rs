//! The chunks that the allocator cuts into small blocks, or joins into large ones. They come from
//! one reservation, so that their order is ours to choose.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::OnceLock;

pub const CHUNK_BYTES: usize = 32 << 10;
pub const CHUNK_ALIGN: usize = 4096;
const CHUNKS: usize = (256 << 20) / CHUNK_BYTES;

/// The reservation's address, since any thread may be handed a block from it.
static START: OnceLock<usize> = OnceLock::new();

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

    /// Reserves the addresses. Only one thread may.
    pub fn reserve(&self) {
        self.start.set(allocate(CHUNKS));
        if self.start.get().is_null() {
            return;
        }
        START.set(self.start.get().addr()).expect("a process has one arena");
        // SAFETY: the advice changes no contents, and a refusal does no harm.
        unsafe {
            libc::madvise(self.start.get().cast(), CHUNKS * CHUNK_BYTES, libc::MADV_HUGEPAGE)
        };
    }

    /// Takes the lowest free chunks that hold so many bytes in a row, or the highest.
    pub fn take(&self, bytes: usize, highest: bool) -> Option<*mut u8> {
        let start = Some(self.start.get()).filter(|start| !start.is_null())?;
        let count = Some(bytes.div_ceil(CHUNK_BYTES)).filter(|&count| count <= CHUNKS)?;
        // The chunks from `first` to `next`, counted from that end, are free.
        let (mut first, mut next) = (0, 0);
        while next - first < count {
            let chunk = if highest { CHUNKS.checked_sub(next + 1)? } else { next };
            let word = self.taken.get(chunk / 64)?.get();
            let taken_in_a_row = match highest {
                true => (word << (63 - chunk % 64)).leading_ones(),
                false => (word >> (chunk % 64)).trailing_ones(),
            };
            next += taken_in_a_row.max(1) as usize;
            first = if taken_in_a_row > 0 { next } else { first };
        }
        let lowest = if highest { CHUNKS - next } else { first };
        for chunk in lowest..lowest + count {
            self.taken[chunk / 64].update(|word| word | 1 << (chunk % 64));
        }
        Some(start.wrapping_add(lowest * CHUNK_BYTES))
    }

    /// Frees what [`Arena::take`] gave. On any thread but the arena's own, it stays taken.
    pub fn release(&self, block: *mut u8, bytes: usize) {
        let lowest = block.addr().wrapping_sub(self.start.get().addr()) / CHUNK_BYTES;
        let count = if self.start.get().is_null() { 0 } else { bytes.div_ceil(CHUNK_BYTES) };
        for chunk in lowest..lowest + count {
            self.taken[chunk / 64].update(|word| word & !(1 << (chunk % 64)));
        }
    }

    /// Takes back a free block for good. Its chunk is free again once all its blocks are back.
    pub fn give_back(&self, block: *mut u8, size: usize) {
        let chunk = block.addr().wrapping_sub(self.start.get().addr()) / CHUNK_BYTES;
        let Some(count) = self.given_back.get(chunk) else { return };
        count.set(count.get() + 1);
        if (usize::from(count.get()) + 1) * size > CHUNK_BYTES {
            count.set(0);
            self.release(block, CHUNK_BYTES);
        }
    }
}

/// Whether a block lies in the process's arena.
pub fn is_in_arena(block: *mut u8) -> bool {
    START.get().is_some_and(|&start| block.addr().wrapping_sub(start) < CHUNKS * CHUNK_BYTES)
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

#[test]
fn blocks_never_overlap_and_lie_mirrored_from_the_other_end() {
    let offsets = |highest: bool| {
        let (arena, start) = (Box::new(Arena::new()), 1 << 40);
        arena.start.set(std::ptr::without_provenance_mut(start));
        let (mut rng, mut live, mut seen) = (crate::Rng::new(1), Vec::new(), Vec::new());
        for _ in 0..3_000 {
            let bytes = (1 + rng.below(150) as usize) * CHUNK_BYTES;
            let block = arena.take(bytes, highest);
            if let Some(block) = block {
                let (from, to) = (block.addr() - start, block.addr() - start + bytes);
                let is_apart = |&(other, size): &(*mut u8, usize)| {
                    other.addr() - start >= to || other.addr() - start + size <= from
                };
                assert!(to <= CHUNKS * CHUNK_BYTES && live.iter().all(is_apart));
                seen.push(if highest { CHUNKS * CHUNK_BYTES - to } else { from });
                live.push((block, bytes));
            }
            if block.is_none() || rng.below(2) == 0 {
                let (block, bytes) = live.swap_remove(rng.below(live.len() as u64) as usize);
                arena.release(block, bytes);
            }
        }
        seen
    };
    let upwards = offsets(false);
    assert!((1_000..3_000).contains(&upwards.len()) && upwards == offsets(true));
}
