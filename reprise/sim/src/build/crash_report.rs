//! Tells the driver why the process cannot go on, and exits.

use crate::build::sys::FRAMES_MAX;
use crate::build::{channel, output, sys, watchdog};
use reprise_plan::protocol::{Cause, CrashReport, IN_COLUMN, RAISED_AT, Reply};
use std::cell::Cell;
use std::fmt;
use std::io::Write;

const DETAIL_BYTES_MAX: usize = 2048;

thread_local! {
    static ARMED: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread is running the system's code, in which OS calls are forbidden.
pub fn armed() -> bool {
    ARMED.get()
}

pub fn set_armed(armed: bool) {
    ARMED.set(armed);
    watchdog::set_watching(armed);
}

pub fn catch_panics() {
    std::panic::set_hook(Box::new(|panic| {
        if crate::afterlife::ignores_panics() {
            return;
        }
        let message = panic.payload_as_str().unwrap_or("a value that is not text");
        let (file, line) = panic.location().map_or(("/", 0), |it| (it.file(), it.line()));
        let column = panic.location().map_or(0, |it| it.column());
        die(Cause::Panic, format_args!("{message}{IN_COLUMN}{column}{RAISED_AT}{file}:{line}"))
    }));
}

/// Does not return if the running code is that of a process which has died.
pub fn leave_dead_code() {
    // A panic that was left half way would never end.
    if crate::afterlife::is_dead_code() && !std::thread::panicking() {
        sys::escape();
    }
}

/// Tells the driver where a trial stopped, and exits. The allocator may call it.
#[cold]
pub fn end_trial() -> ! {
    ARMED.set(false);
    let mut frames = [0; FRAMES_MAX];
    channel::reply(&Reply::Stopped {
        allocations: sys::trial_allocations(),
        frames: sys::walk_stack(&mut frames).into(),
        cpu_micros: sys::process_cpu_micros(),
    });
    sys::exit_now()
}

#[cold]
pub fn die_spinning() -> ! {
    die(watchdog::cause_of_spin(), format_args!("ran on without returning"))
}

/// Tells the driver why the run ends here, and exits. It may be called from a signal handler or
/// from the allocator, so it neither allocates nor takes a lock. If the cause is a call that a dead
/// process's code has made, only that code ends.
#[cold]
#[inline(never)]
pub fn die(cause: Cause, detail: fmt::Arguments<'_>) -> ! {
    if matches!(cause, Cause::Leak(_) | Cause::Exit | Cause::Signal) {
        leave_dead_code();
    }
    // The watchdog stays on, in case walking a damaged stack never ends.
    ARMED.set(false);
    sys::allow_memory(None);
    // The verdict came before the search, whose changes to the stack may have caused this.
    if sys::is_searching_for_loop() && cause != watchdog::cause_of_spin() {
        die_spinning();
    }
    let found = sys::end_search_for_loop();
    // The walk may also crash, and the trace so far must not be lost with it.
    channel::flush();

    let mut text = [0; DETAIL_BYTES_MAX];
    let mut room = &mut text[..];
    // An error only means that the text was cut short.
    let _ = room.write_fmt(detail);
    let length = DETAIL_BYTES_MAX - room.len();
    let detail = text[..length].utf8_chunks().next().map_or("", |chunk| chunk.valid());

    let mut frames = [0; FRAMES_MAX];
    let (frames, looping) = match &found {
        Some(found) => found.callers_and_loop(),
        None => (sys::walk_stack(&mut frames), &[][..]),
    };
    output::with_tail(|output| {
        channel::reply(&Reply::Died(CrashReport {
            cause,
            detail: detail.into(),
            frames: frames.into(),
            looping: looping.into(),
            output: output.into(),
            cpu_micros: sys::process_cpu_micros(),
            dead_code: crate::afterlife::dead_code(),
        }));
    });
    sys::exit_now()
}
