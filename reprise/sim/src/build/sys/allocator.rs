//! The global allocator. It enforces a limit on live bytes. It also exposes code that depends on
//! addresses or uninitialised memory: the two runs of a seed are made in different *variants* of
//! the process, each with its own order of addresses and its own garbage in fresh memory.
//!
//! Small blocks come from per-thread free lists, one for each size, and are never given back to the
//! system. Each run starts with empty lists. Their chunks, and large blocks, come from the [`Arena`],
//! one way round in even variants and the other in odd ones. So two blocks of a run lie in one order
//! in the first, and the opposite in the second. What does not fit comes from the C library.
//!
//! In a [`Trial`], the driver chooses the order and the garbage separately, to find out which of
//! them made two runs differ.

use super::arena::{Arena, CHUNK_ALIGN, CHUNK_BYTES, is_in_arena, lone_chunk};
use super::c_heap::from_c_library;
use crate::build::crash_report::{die, end_trial};
use reprise_plan::protocol::{ALLOCATED_OVER, AT_ONCE, Cause, Limits, Trial};
use std::alloc::{GlobalAlloc, Layout, System};
use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::cell::Cell;
use std::ptr::null_mut;

const GRAIN: usize = 16;
const FINE_MAX: usize = 1024;
/// The step from one class to the next, above `FINE_MAX`.
const COARSE_GRAIN: usize = 256;
const SMALL_MAX: usize = 16 << 10;
const FINE_CLASSES: usize = FINE_MAX / GRAIN;
const CLASSES: usize = 1 + FINE_CLASSES + (SMALL_MAX - FINE_MAX) / COARSE_GRAIN;
const TINY_CLASSES: usize = 4;
/// Enough for a disk page, without touching all of a big reservation.
const GARBAGE_MAX: usize = 16 << 10;
const HUGE_PAGED_BYTES: usize = 64 << 20;
/// Far from both ends of the range, so that counting cannot overflow.
const UNLIMITED: isize = isize::MAX / 2;

/// A build's global allocator. It limits a run's memory, and varies addresses between two runs.
pub struct Allocator;

struct Heap {
    /// The first free block of each class. A free block starts with the address of the next.
    free: [Cell<*mut u8>; CLASSES],
    limit: Cell<isize>,
    /// The limit, less the bytes that have become live since it was set.
    room: Cell<isize>,
    /// Whether later blocks get lower addresses.
    mirrored: Cell<bool>,
    /// What new memory is filled with. Zero leaves it as it is, or to the trial.
    garbage: Cell<u8>,
    trial: Cell<Option<Trial>>,
    /// How many allocations the trial has made.
    allocations: Cell<u64>,
    arena: Arena,
}

/// The size of each thread's bookkeeping.
pub const HEAP_STATE_BYTES: usize = size_of::<Heap>();

thread_local! {
    // With a constant initialiser and no destructor, using this never allocates.
    static HEAP: Heap = const {
        Heap {
            free: [const { Cell::new(null_mut()) }; CLASSES],
            limit: Cell::new(UNLIMITED),
            room: Cell::new(UNLIMITED),
            mirrored: Cell::new(false),
            garbage: Cell::new(0),
            trial: Cell::new(None),
            allocations: Cell::new(0),
            arena: Arena::new(),
        }
    };
}

/// Lets this thread's live bytes grow by at most `bytes` from now.
pub fn allow_memory(bytes: Option<u64>) {
    let limit = bytes.map_or(UNLIMITED, |bytes| bytes.min(UNLIMITED as u64) as isize);
    HEAP.with(|heap| {
        heap.limit.set(limit);
        heap.room.set(limit);
    });
}

/// Makes this thread's heap unlike that of any other variant.
pub fn vary_heap(variant: u8) {
    HEAP.with(|heap| {
        heap.arena.place();
        heap.mirrored.set(variant % 2 == 1);
        heap.garbage.set(variant.wrapping_mul(0x5b));
    });
    // SAFETY: the block is never used. It shifts those that C code gets.
    std::hint::black_box(unsafe { libc::malloc(2048 + 1104 * usize::from(variant)) });
}

/// Leaves this thread's new blocks holding whatever they last held, which costs nothing.
pub fn stop_filling_blocks() {
    HEAP.with(|heap| heap.garbage.set(0));
}

/// Empties this thread's free lists, and sets aside all that earlier runs have left.
pub fn begin_heap_run() {
    HEAP.with(|heap| {
        for class in 1..CLASSES {
            while !heap.free[class].get().is_null() {
                heap.arena.give_back(heap.pop(class), size_of_class(class));
            }
        }
        heap.arena.begin_run();
    });
}

/// Returns whether the heap is too cluttered for another run.
pub fn end_heap_run() -> bool {
    HEAP.with(|heap| {
        heap.arena.end_run();
        heap.arena.is_cluttered()
    })
}

/// Makes this thread's heap depend on the trial alone, once its free lists are empty.
pub fn begin_trial(trial: Trial) {
    HEAP.with(|heap| {
        heap.mirrored.set(trial.mirrored);
        heap.garbage.set(0);
        heap.trial.set(Some(trial));
    });
}

/// How many allocations this thread's trial has made.
pub fn trial_allocations() -> u64 {
    HEAP.with(|heap| heap.allocations.get())
}

/// The addresses of this thread's bookkeeping.
pub fn own_variables() -> std::ops::Range<u64> {
    let start = HEAP.with(|heap| (&raw const *heap).addr() as u64);
    start..start + size_of::<Heap>() as u64
}

/// Has the C library keep freed memory, so that the next run does not fault it in again.
pub fn keep_freed_memory() {
    // SAFETY: these calls only set numbers.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, i32::MAX);
    }
}

/// Grows the C library's heap to what most runs need, and asks for huge pages there. A run's data
/// is scattered over more ordinary pages than the processor can remember. A refusal does no harm.
pub fn prefer_huge_pages() {
    // SAFETY: the blocks are freed unused, `sbrk(0)` only asks, and the advice changes no contents.
    unsafe {
        let start = libc::sbrk(0);
        let blocks = [(); 4].map(|()| std::hint::black_box(libc::malloc(HUGE_PAGED_BYTES / 4)));
        let grown = libc::sbrk(0).addr().saturating_sub(start.addr());
        blocks.into_iter().for_each(|block| libc::free(block));
        libc::madvise(start, grown, libc::MADV_HUGEPAGE);
    }
}

/// Starts to fetch memory that will soon be used. Any address will do.
#[inline]
pub fn prefetch<T>(address: *const T) {
    // SAFETY: every x86-64 processor has the instruction, and it never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
}

#[inline]
fn class_of(size: usize, align: usize) -> Option<usize> {
    // If a size is a multiple of its alignment, so is the size of its class.
    let size = if align <= GRAIN { size } else { size.next_multiple_of(align) };
    match size {
        ..=FINE_MAX => Some(size.div_ceil(GRAIN)),
        ..=SMALL_MAX if align <= CHUNK_ALIGN => {
            Some(FINE_CLASSES + (size - FINE_MAX).div_ceil(COARSE_GRAIN))
        }
        _ => None,
    }
}

fn size_of_class(class: usize) -> usize {
    class.min(FINE_CLASSES) * GRAIN + class.saturating_sub(FINE_CLASSES) * COARSE_GRAIN
}

/// # Safety
/// `block` is null, or is new and has this layout.
#[inline]
unsafe fn fill(block: *mut u8, layout: Layout, garbage: u8) {
    if !block.is_null() {
        // SAFETY: the block is at least this long.
        unsafe { block.write_bytes(garbage, layout.size().min(GARBAGE_MAX)) };
    }
}

/// Most blocks are this small. A fixed number of stores, some of them repeated, costs less than a
/// call that must first look at the size.
///
/// # Safety
/// `block` is null, or is new and of this class.
#[inline]
unsafe fn fill_tiny(block: *mut u8, class: usize, garbage: u8) {
    for grain in (0..TINY_CLASSES).filter(|_| !block.is_null()) {
        // SAFETY: the block has `class` grains.
        unsafe { block.cast::<[u8; GRAIN]>().add(grain.min(class - 1)).write([garbage; GRAIN]) };
    }
}

impl Heap {
    #[inline]
    fn charge(&self, bytes: isize) {
        self.room.set(self.room.get().wrapping_sub(bytes));
        if self.room.get() < 0 {
            self.exhausted(bytes);
        }
    }

    #[cold]
    fn exhausted(&self, bytes: isize) -> ! {
        // The shrinker's lower limit must not change that answer.
        let limit = self.limit.get();
        let is_too_large = bytes > limit.max(Limits::default().memory_bytes as isize);
        let how = if is_too_large { AT_ONCE } else { "" };
        die(Cause::Memory, format_args!("{ALLOCATED_OVER}{} MiB{how}", limit >> 20))
    }

    /// # Safety
    /// `block` is unused, and has the size and alignment of `class`.
    #[inline]
    unsafe fn push(&self, class: usize, block: *mut u8) {
        // SAFETY: the smallest class has room for an address.
        unsafe { block.cast::<*mut u8>().write(self.free[class].replace(block)) };
    }

    #[inline]
    fn pop(&self, class: usize) -> *mut u8 {
        if self.free[class].get().is_null() {
            self.refill(class);
        }
        let block = self.free[class].get();
        if !block.is_null() {
            // SAFETY: `push` wrote this address, and nobody owns a free block.
            let next = unsafe { block.cast::<*mut u8>().read() };
            self.free[class].set(next);
            prefetch(next);
        }
        block
    }

    /// Cuts up a new chunk.
    #[cold]
    fn refill(&self, class: usize) {
        let (mirrored, size) = (self.mirrored.get(), size_of_class(class));
        let chunk = self.arena.take_chunk(mirrored).unwrap_or_else(lone_chunk);
        let count = if chunk.is_null() { 0 } else { CHUNK_BYTES / size };
        for turn in 0..count {
            let place = if mirrored { turn } else { count - 1 - turn };
            // SAFETY: each place below `count` comes up once, and lies within the chunk.
            unsafe { self.push(class, chunk.add(place * size)) };
        }
    }

    /// # Safety
    /// As for [`GlobalAlloc::alloc`].
    #[inline(never)]
    unsafe fn alloc_large(&self, layout: Layout) -> *mut u8 {
        let fits = layout.align() <= CHUNK_ALIGN;
        // From the other end, or the gaps that they leave would upset the order of small blocks.
        let own =
            fits.then(|| self.arena.take_large(layout.size(), !self.mirrored.get())).flatten();
        // SAFETY: the caller's promises are passed on.
        own.unwrap_or_else(|| from_c_library(|| unsafe { System.alloc(layout) }))
    }

    /// Counts one of a trial's allocations, and gives it its garbage.
    ///
    /// # Safety
    /// As for [`fill`].
    #[cold]
    #[inline(never)]
    unsafe fn fill_by_trial(&self, block: *mut u8, layout: Layout) {
        let trial = self.trial.get().unwrap_or_default();
        let number = self.allocations.replace(self.allocations.get() + 1);
        if trial.last_allocation == Some(number) {
            end_trial();
        }
        // SAFETY: the caller's promise is passed on.
        unsafe { fill(block, layout, if number < trial.dirty_allocations { u8::MAX } else { 0 }) };
    }
}

// SAFETY: a small block belongs to one free list or one owner at a time, and a layout always maps
// to the same class. A block freed by another thread joins that thread's list, which is sound
// because chunks live forever. A large block has its chunks to itself until it is freed. Everything
// else is passed to `System` unchanged.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HEAP.with(|heap| {
            heap.charge(layout.size() as isize);
            let class = class_of(layout.size(), layout.align());
            let block = match class {
                Some(class) => heap.pop(class),
                // SAFETY: the caller's promises are passed on.
                None => unsafe { heap.alloc_large(layout) },
            };
            match heap.garbage.get() {
                // SAFETY: the block is ours, and this long.
                0 if heap.trial.get().is_some() => unsafe { heap.fill_by_trial(block, layout) },
                0 => {}
                // SAFETY: likewise.
                garbage => unsafe {
                    match class {
                        Some(class @ 1..=TINY_CLASSES) => fill_tiny(block, class, garbage),
                        _ => fill(block, layout, garbage),
                    }
                },
            }
            block
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HEAP.with(|heap| {
            heap.room.set(heap.room.get().wrapping_add(layout.size() as isize));
            // SAFETY: the caller gives up a block that `alloc` made for this layout.
            match class_of(layout.size(), layout.align()) {
                Some(class) if heap.arena.is_inherited(block) => {
                    heap.arena.give_back(block, size_of_class(class));
                }
                Some(class) => unsafe { heap.push(class, block) },
                None if is_in_arena(block) => heap.arena.release(block, layout.size()),
                None => unsafe { System.dealloc(block, layout) },
            }
        });
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let classes = (class_of(old.size(), old.align()), class_of(size, old.align()));
        let is_own = classes.0.is_some() || is_in_arena(block);
        let has_room = !is_own || old.size().div_ceil(CHUNK_BYTES) == size.div_ceil(CHUNK_BYTES);
        // SAFETY: the caller's promises are passed on, and both blocks hold the bytes copied.
        unsafe {
            // A trial always moves a block, so that the part which it gains holds garbage too.
            if classes.0 == classes.1 && has_room && HEAP.with(|heap| heap.trial.get().is_none()) {
                HEAP.with(|heap| heap.charge(size as isize - old.size() as isize));
                return if is_own {
                    block
                } else {
                    from_c_library(|| System.realloc(block, old, size))
                };
            }
            // Other allocators grow a large block without copying it, so it must not count twice.
            let moved = if classes.0.is_none() { old.size() as isize } else { 0 };
            HEAP.with(|heap| heap.room.update(|room| room + moved));
            let new = self.alloc(Layout::from_size_align_unchecked(size, old.align()));
            HEAP.with(|heap| heap.room.update(|room| room - moved));
            if !new.is_null() {
                new.copy_from_nonoverlapping(block, old.size().min(size));
                self.dealloc(block, old);
            }
            new
        }
    }
}
