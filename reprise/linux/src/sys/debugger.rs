//! The symbols through which gdb asks to stop in a program. They are `unsafe` only in having
//! fixed names.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// gdb sets this at the event that the user chose.
#[unsafe(no_mangle)]
static REPRISE_LINUX_STOP_WANTED: AtomicBool = AtomicBool::new(false);

/// gdb stops at a SIGSEGV only while this is set, since most come from taking turns.
#[unsafe(no_mangle)]
static REPRISE_LINUX_FAULT_IS_REAL: AtomicBool = AtomicBool::new(false);
static IS_ATTACHED: AtomicBool = AtomicBool::new(false);

/// Whether gdb has stopped in a program, and may read its memory at any time.
#[inline]
pub fn is_attached() -> bool {
    IS_ATTACHED.load(Relaxed)
}

/// Whether a program's own fault is to happen once more, for gdb to see.
pub fn repeats_fault() -> bool {
    is_attached() && !REPRISE_LINUX_FAULT_IS_REAL.fetch_not(Relaxed)
}

/// Whether a debugger waits for the next thread that runs.
#[inline]
pub fn is_waiting() -> bool {
    REPRISE_LINUX_STOP_WANTED.load(Relaxed)
}

/// Hands gdb some commands to carry out.
pub fn stop(commands: &str) {
    REPRISE_LINUX_STOP_WANTED.store(false, Relaxed);
    IS_ATTACHED.store(true, Relaxed);
    reprise_linux_stop(commands.as_ptr(), commands.len());
}

/// gdb breaks here, and finds the commands through `rdi` and `rsi`.
#[unsafe(no_mangle)]
#[inline(never)]
extern "C" fn reprise_linux_stop(commands: *const u8, length: usize) {
    std::hint::black_box((commands, length));
}
