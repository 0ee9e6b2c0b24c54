//! Sends C's `malloc` to the build's [`Allocator`] during a run, so that those blocks too have
//! another order and other garbage in each variant, and count towards the limit on memory.
//!
//! The linker sends the calls here, as it does for the other [wrappers](super::wrappers). A block
//! may be freed outside a run, or inside one that it is older than, so each says whose it is.

use super::Allocator;
use crate::build::crash_report::{armed, die};
use libc::c_int;
use reprise_plan::protocol::{Cause, REFUSED_MEMORY};
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

#[cfg(test)]
pub const WRAPPED: &[&str] = &[
    "malloc",
    "calloc",
    "realloc",
    "free",
    "memalign",
    "aligned_alloc",
    "posix_memalign",
    "malloc_usable_size",
];

/// The two words before one of our blocks: its size, and its alignment with [`OURS`] added.
type Header = [usize; 2];
/// The C library keeps a size in the word before each of its blocks, and that never has this bit.
const OURS: usize = 1 << 63;
const ALIGN_MIN: usize = size_of::<Header>();

thread_local! {
    static IS_BYPASSED: Cell<bool> = const { Cell::new(false) };
}

unsafe extern "C" {
    safe fn __real_malloc(size: usize) -> *mut u8;
    safe fn __real_calloc(count: usize, size: usize) -> *mut u8;
    safe fn __real_memalign(align: usize, size: usize) -> *mut u8;
    fn __real_realloc(block: *mut u8, size: usize) -> *mut u8;
    fn __real_free(block: *mut u8);
    fn __real_malloc_usable_size(block: *mut u8) -> usize;
}

/// Lets the allocator itself get memory from the C library.
pub fn from_c_library(allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    IS_BYPASSED.set(true);
    // The compiler takes it that `malloc` reads no variable of ours.
    IS_BYPASSED.with(|it| _ = std::hint::black_box(it));
    let block = std::hint::black_box(allocate());
    IS_BYPASSED.set(false);
    // The run's own limit has been applied already, so this is the machine's.
    if block.is_null() && armed() {
        die(Cause::Capacity, format_args!("{REFUSED_MEMORY}"));
    }
    block
}

fn is_diverted() -> bool {
    armed() && !IS_BYPASSED.get()
}

fn allocate(size: usize, align: usize) -> *mut u8 {
    let align = align.max(ALIGN_MIN);
    let Ok(layout) = Layout::from_size_align(size.saturating_add(align), align) else {
        return null_mut();
    };
    // SAFETY: the layout is not empty, and has `align` bytes of room before the block.
    unsafe {
        let start = Allocator.alloc(layout);
        if start.is_null() {
            return start;
        }
        start.add(align).cast::<Header>().sub(1).write([size, align | OURS]);
        start.add(align)
    }
}

/// A block's size and alignment, if it is one of ours.
///
/// # Safety
/// `block` is null, or is a live block of ours or of the C library.
unsafe fn header_of(block: *mut u8) -> Option<Header> {
    // SAFETY: both kinds have two words before them.
    let [size, mark] =
        (!block.is_null()).then(|| unsafe { block.cast::<Header>().sub(1).read() })?;
    (mark & OURS != 0).then_some([size, mark & !OURS])
}

#[unsafe(no_mangle)]
extern "C" fn __wrap_malloc(size: usize) -> *mut u8 {
    if is_diverted() { allocate(size, ALIGN_MIN) } else { __real_malloc(size) }
}

#[unsafe(no_mangle)]
extern "C" fn __wrap_calloc(count: usize, size: usize) -> *mut u8 {
    if !is_diverted() {
        return __real_calloc(count, size);
    }
    let block = allocate(count.saturating_mul(size), ALIGN_MIN);
    if !block.is_null() {
        // SAFETY: the block is new, and this long.
        unsafe { block.write_bytes(0, count * size) };
    }
    block
}

#[unsafe(no_mangle)]
extern "C" fn __wrap_memalign(align: usize, size: usize) -> *mut u8 {
    if is_diverted() { allocate(size, align) } else { __real_memalign(align, size) }
}

#[unsafe(no_mangle)]
extern "C" fn __wrap_aligned_alloc(align: usize, size: usize) -> *mut u8 {
    __wrap_memalign(align, size)
}

#[unsafe(no_mangle)]
extern "C" fn __wrap_posix_memalign(out: &mut *mut u8, align: usize, size: usize) -> c_int {
    if !align.is_power_of_two() || align < size_of::<usize>() {
        return libc::EINVAL;
    }
    *out = __wrap_memalign(align, size);
    if out.is_null() { libc::ENOMEM } else { 0 }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_realloc(block: *mut u8, size: usize) -> *mut u8 {
    // SAFETY: `realloc` takes null or a live block, and both blocks hold the bytes copied.
    unsafe {
        let Some([old_size, _]) = header_of(block) else {
            return if block.is_null() { __wrap_malloc(size) } else { __real_realloc(block, size) };
        };
        let new = __wrap_malloc(size);
        if !new.is_null() {
            new.copy_from_nonoverlapping(block, old_size.min(size));
            __wrap_free(block);
        }
        new
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_free(block: *mut u8) {
    // SAFETY: `free` takes null or a live block, and `allocate` made ours with this layout.
    unsafe {
        let Some([size, align]) = header_of(block) else { return __real_free(block) };
        Allocator.dealloc(block.sub(align), Layout::from_size_align_unchecked(size + align, align));
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_malloc_usable_size(block: *mut u8) -> usize {
    // SAFETY: it takes null or a live block.
    unsafe { header_of(block).map_or_else(|| __real_malloc_usable_size(block), |[size, _]| size) }
}
