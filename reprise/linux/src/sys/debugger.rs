//! The two symbols through which gdb asks to stop in a program. They are `unsafe` only in having
//! fixed names.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// gdb sets this at the event that the user chose.
#[unsafe(no_mangle)]
static REPRISE_LINUX_STOP_WANTED: AtomicBool = AtomicBool::new(false);

/// Whether a debugger waits for the next thread that runs.
#[inline]
pub fn is_waiting() -> bool {
    REPRISE_LINUX_STOP_WANTED.load(Relaxed)
}

/// Hands gdb some commands to carry out.
pub fn stop(commands: &str) {
    REPRISE_LINUX_STOP_WANTED.store(false, Relaxed);
    reprise_linux_stop(commands.as_ptr(), commands.len());
}

/// gdb breaks here, and finds the commands through `rdi` and `rsi`.
#[unsafe(no_mangle)]
#[inline(never)]
extern "C" fn reprise_linux_stop(commands: *const u8, length: usize) {
    std::hint::black_box((commands, length));
}
