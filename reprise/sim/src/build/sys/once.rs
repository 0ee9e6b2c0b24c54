//! Keeps what a process does only once from changing the order of later hash maps.
//!
//! Each new map gets the keys after those of the one before. So a handler that filled a lazy table would
//! give its own maps other keys than in the next run. The driver sends the first use of every `LazyLock`,
//! `OnceLock` and the like through here.

use super::generators::keeping_hash_keys;

/// The rest of a function that runs an initialiser. Those take up to five words.
type Initialise = unsafe extern "C-unwind" fn(usize, usize, usize, usize, usize);

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn reprise_once(
    a: usize,
    b: usize,
    c: usize,
    d: usize,
    e: usize,
    rest: Initialise,
) {
    // SAFETY: the caller's arguments are passed on unchanged.
    keeping_hash_keys(|| unsafe { rest(a, b, c, d, e) });
}

/// Room for the driver's stubs.
#[unsafe(naked)]
#[unsafe(no_mangle)]
extern "C" fn reprise_once_stubs() {
    std::arch::naked_asm!(".fill 1024, 1, 0xcc")
}

/// Has the linker keep both, to which only the driver refers.
pub(super) fn link() {
    std::hint::black_box((reprise_once as *const (), reprise_once_stubs as *const ()));
}
