//! The process's allocator, and when it gives memory back to the kernel.

use std::ffi::c_long;
use std::time::Duration;

/// The engine's cache is filled by many threads. glibc's allocator keeps an arena for each, and so
/// held several times the cache's size.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each job has a thread and pages of its own, so what one frees is seldom used again at once. A few
/// seconds of checkpoints and merges leave as much unused as a small node's whole cache.
const PURGE_GAP: Duration = Duration::from_millis(250);
/// So much longer that nothing is left for it to purge by itself.
const OWN_DELAY_MS: c_long = 3_600_000;

/// Has a thread of its own give freed memory back. Otherwise any thread that frees some may have to
/// return all that a checkpoint has left, and the event loop then stands still.
pub fn purge_in_background() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, OWN_DELAY_MS);
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(PURGE_GAP);
            mimalloc::collect(true);
        }
    });
}
