//! Wrappers for Rust functions, which the linker cannot wrap by name. The driver diverts those here.

use super::generators::keeping_hash_keys;
use crate::build::crash_report::leave_dead_code;

/// The function that was diverted. Each takes up to five words, and gives nothing.
type Real = unsafe extern "C-unwind" fn(usize, usize, usize, usize, usize);

/// The first use of a `LazyLock`, a `OnceLock` or the like.
///
/// Each new hash map gets the keys after those of the one before. So a handler that filled a lazy table
/// would give its own maps other keys than in the next run.
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn reprise_once(
    a: usize,
    b: usize,
    c: usize,
    d: usize,
    e: usize,
    real: Real,
) {
    // SAFETY: the caller's arguments are passed on unchanged.
    keeping_hash_keys(|| unsafe { real(a, b, c, d, e) });
}

/// `process::exit`, which changes the process for good before it gets to the C library's.
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn reprise_exit(
    a: usize,
    b: usize,
    c: usize,
    d: usize,
    e: usize,
    real: Real,
) {
    leave_dead_code();
    // SAFETY: the caller's arguments are passed on unchanged.
    unsafe { real(a, b, c, d, e) }
}

/// Room for the driver's stubs.
#[unsafe(naked)]
#[unsafe(no_mangle)]
extern "C" fn reprise_diverted_stubs() {
    std::arch::naked_asm!(".fill 1024, 1, 0xcc")
}

/// Has the linker keep these, to which only the driver refers.
pub(super) fn link() {
    std::hint::black_box([
        reprise_once as *const (),
        reprise_exit as _,
        reprise_diverted_stubs as _,
    ]);
}
