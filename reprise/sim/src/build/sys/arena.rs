//! The chunks that the allocator cuts into small blocks, or joins into large ones. They come from
//! one range of addresses, so that their order is ours to choose. A sandbox limits how many
//! addresses a process may have mapped, so only the *segments* of that range that are needed are.
//!
//! That order must not depend on what earlier runs left behind. So a run never reuses their chunks,
//! and its large blocks, which would fit some gaps and not others, all go in the longest gap.

use super::c_heap::from_c_library;
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::OnceLock;

pub const CHUNK_BYTES: usize = 32 << 10;
pub const CHUNK_ALIGN: usize = 4096;
const CHUNKS: usize = (4 << 30) / CHUNK_BYTES;
const SEGMENT_BYTES: usize = 32 << 20;
const SEGMENT_CHUNKS: usize = SEGMENT_BYTES / CHUNK_BYTES;
/// Linux puts nothing here unasked, and nor do executables' guests.
const UNUSED_ADDRESSES: Range<usize> = 0x6800_0000_0000..0x6900_0000_0000;

/// The arena's address, since any thread may be handed a block from it.
static START: OnceLock<usize> = OnceLock::new();

pub struct Arena {
    /// Null on a thread that makes no runs.
    start: Cell<*mut u8>,
    /// A bit for each chunk.
    taken: [Cell<u64>; CHUNKS / 64],
    /// Those that were taken when the run began.
    inherited: [Cell<u64>; CHUNKS / 64],
    /// The first chunk and the end of what was then the longest gap.
    gap: Cell<(usize, usize)>,
    /// How many of each taken chunk's blocks have been given back.
    given_back: [Cell<u16>; CHUNKS],
    is_mapped: [Cell<bool>; CHUNKS / SEGMENT_CHUNKS],
}

impl Arena {
    pub const fn new() -> Arena {
        Arena {
            start: Cell::new(null_mut()),
            taken: [const { Cell::new(0) }; CHUNKS / 64],
            inherited: [const { Cell::new(0) }; CHUNKS / 64],
            gap: Cell::new((0, CHUNKS)),
            given_back: [const { Cell::new(0) }; CHUNKS],
            is_mapped: [const { Cell::new(false) }; CHUNKS / SEGMENT_CHUNKS],
        }
    }

    /// Chooses the addresses. Only one thread may.
    pub fn place(&self) {
        // Its own address is random, so the blocks' are too.
        let offset = std::ptr::from_ref(self).addr() % UNUSED_ADDRESSES.len();
        let start = UNUSED_ADDRESSES.start + offset / CHUNK_ALIGN * CHUNK_ALIGN;
        START.set(start).expect("a process has one arena");
        self.start.set(std::ptr::with_exposed_provenance_mut(start));
    }

    fn segment(&self, index: usize) -> *mut libc::c_void {
        self.start.get().wrapping_add(index * SEGMENT_BYTES).cast()
    }

    /// Says whether the segment is mapped now.
    fn map(&self, index: usize) -> bool {
        if !self.is_mapped[index].get() {
            let (wanted, access) = (self.segment(index), libc::PROT_READ | libc::PROT_WRITE);
            let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE;
            // SAFETY: no mapping is replaced, and the advice changes no contents.
            unsafe {
                let mapped = libc::mmap(wanted, SEGMENT_BYTES, access, flags, -1, 0);
                libc::madvise(mapped, SEGMENT_BYTES, libc::MADV_HUGEPAGE);
                self.is_mapped[index].set(mapped == wanted);
            }
        }
        self.is_mapped[index].get()
    }

    pub fn begin_run(&self) {
        self.inherited.iter().zip(&self.taken).for_each(|(to, from)| to.set(from.get()));
        let Range { start, end } = self.longest_gap();
        self.gap.set((start, end));
    }

    pub fn end_run(&self) {
        self.inherited.iter().for_each(|word| word.set(0));
        self.gap.set((0, CHUNKS));
    }

    /// Whether so much is left behind that another run may find too little room.
    pub fn is_cluttered(&self) -> bool {
        self.longest_gap().len() < CHUNKS / 2
    }

    fn longest_gap(&self) -> Range<usize> {
        let (mut longest, mut first) = (0..0, 0);
        let words = self.taken.iter().map(Cell::get).enumerate().filter(|&(_, word)| word != 0);
        let taken = words.flat_map(|(index, word)| {
            (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| index * 64 + bit)
        });
        for chunk in taken.chain([CHUNKS]) {
            if chunk - first > longest.len() {
                longest = first..chunk;
            }
            first = chunk + 1;
        }
        longest
    }

    /// Whether a block is older than the run.
    #[inline]
    pub fn is_inherited(&self, block: *mut u8) -> bool {
        let chunk = block.addr().wrapping_sub(self.start.get().addr()) / CHUNK_BYTES;
        self.inherited.get(chunk / 64).is_some_and(|word| word.get() >> (chunk % 64) & 1 == 1)
    }

    /// Takes the lowest free chunk, or the highest.
    pub fn take_chunk(&self, highest: bool) -> Option<*mut u8> {
        self.take(CHUNK_BYTES, highest, 0)
    }

    /// Takes the lowest free chunks of the run's gap that hold so many bytes, or the highest.
    pub fn take_large(&self, bytes: usize, highest: bool) -> Option<*mut u8> {
        let (first, end) = self.gap.get();
        self.take(bytes, highest, if highest { CHUNKS - end } else { first })
    }

    fn take(&self, bytes: usize, highest: bool, skipped: usize) -> Option<*mut u8> {
        let start = Some(self.start.get()).filter(|start| !start.is_null())?;
        let count = Some(bytes.div_ceil(CHUNK_BYTES)).filter(|&count| count <= CHUNKS)?;
        // The chunks from `first` to `next`, counted from that end, are free.
        let (mut first, mut next) = (skipped, skipped);
        while next - first < count {
            let chunk = if highest { CHUNKS.checked_sub(next + 1)? } else { next };
            let word = self.taken.get(chunk / 64)?.get() | self.inherited[chunk / 64].get();
            let taken_in_a_row = match highest {
                true => (word << (63 - chunk % 64)).leading_ones(),
                false => (word >> (chunk % 64)).trailing_ones(),
            };
            next += taken_in_a_row.max(1) as usize;
            first = if taken_in_a_row > 0 { next } else { first };
        }
        let lowest = if highest { CHUNKS - next } else { first };
        let mut segments = lowest / SEGMENT_CHUNKS..(lowest + count).div_ceil(SEGMENT_CHUNKS);
        segments.all(|index| self.map(index)).then_some(())?;
        for chunk in lowest..lowest + count {
            self.taken[chunk / 64].update(|word| word | 1 << (chunk % 64));
        }
        Some(start.wrapping_add(lowest * CHUNK_BYTES))
    }

    /// Frees what was taken. On any thread but the arena's own, it stays taken.
    pub fn release(&self, block: *mut u8, bytes: usize) {
        let lowest = block.addr().wrapping_sub(self.start.get().addr()) / CHUNK_BYTES;
        let count = if self.start.get().is_null() { 0 } else { bytes.div_ceil(CHUNK_BYTES) };
        for chunk in lowest..lowest + count {
            self.taken[chunk / 64].update(|word| word & !(1 << (chunk % 64)));
        }
        for index in lowest.div_ceil(SEGMENT_CHUNKS)..(lowest + count) / SEGMENT_CHUNKS {
            self.is_mapped[index].set(false);
            // SAFETY: the segment lies wholly inside the block.
            unsafe { libc::munmap(self.segment(index), SEGMENT_BYTES) };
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
    let layout = Layout::from_size_align(CHUNK_BYTES, CHUNK_ALIGN);
    // SAFETY: the size is not zero.
    layout.map_or(null_mut(), |layout| from_c_library(|| unsafe { System.alloc(layout) }))
}

/// An arena with addresses of its own.
#[cfg(test)]
fn another_arena() -> (Box<Arena>, usize) {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    static NEXT: AtomicUsize = AtomicUsize::new(UNUSED_ADDRESSES.start);
    let (arena, start) =
        (Box::new(const { Arena::new() }), NEXT.fetch_add(CHUNKS * CHUNK_BYTES, Relaxed));
    arena.start.set(std::ptr::without_provenance_mut(start));
    (arena, start)
}

#[test]
fn blocks_never_overlap_and_lie_mirrored_from_the_other_end() {
    let offsets = |highest: bool| {
        let (arena, start) = another_arena();
        let (mut rng, mut live, mut seen) = (crate::Rng::new(1), Vec::new(), Vec::new());
        for _ in 0..3_000 {
            let bytes = (1 + rng.below(2_400) as usize) * CHUNK_BYTES;
            let block = arena.take_large(bytes, highest);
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

#[test]
fn any_two_blocks_of_a_run_lie_mirrored_whatever_earlier_runs_left_behind() {
    let addresses = |highest: bool, history: u64| {
        let arena = another_arena().0;
        let take = |rng: &mut crate::Rng| match rng.below(12) as usize * CHUNK_BYTES {
            0..=CHUNK_BYTES => (arena.take_chunk(!highest).unwrap(), 0),
            bytes => (arena.take_large(bytes, highest).unwrap(), bytes),
        };
        let mut past = crate::Rng::new(history);
        let mut earlier: Vec<_> = (0..200).map(|_| take(&mut past)).collect();
        let mut free_one = || {
            let (block, bytes) = earlier.swap_remove(past.below(earlier.len() as u64) as usize);
            arena.release(block, bytes.max(1));
        };
        (0..80).for_each(|_| free_one());

        arena.begin_run();
        let (mut rng, mut live, mut orders) = (crate::Rng::new(0), Vec::new(), Vec::new());
        for _ in 0..100 {
            free_one();
            let (block, bytes) = take(&mut rng);
            orders.extend(live.iter().map(|&(other, _)| (other < block) == highest));
            live.push((block, bytes));
            let some = rng.below(live.len() as u64) as usize;
            if live[some].1 > 0 && rng.below(2) == 0 {
                let (block, bytes) = live.swap_remove(some);
                arena.release(block, bytes);
            }
        }
        orders
    };
    assert!((1..20).all(|history| addresses(false, 0) == addresses(true, history)));
}
