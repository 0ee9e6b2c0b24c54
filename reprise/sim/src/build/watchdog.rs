//! Stops a handler that never returns. It goes by the simulation thread's CPU time and state, and
//! never by the wall clock, so a slow, starved or paused machine is not a hang.

use crate::build::crash_report::{armed, die};
use crate::build::sys::{self, Thread};
use reprise_plan::protocol::{Cause, Limits};
use std::fs::File;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

const TICK_MS: u64 = 100;
/// The system's code has nothing to wait for. This margin is for waits inside the kernel.
const BLOCKED_TICKS_MAX: u32 = 10;
/// How often to interrupt a thread before concluding that it cannot report its own death.
const INTERRUPTS_MAX: u32 = 50;

static PROGRESS: AtomicU64 = AtomicU64::new(0);
static WATCHING: AtomicBool = AtomicBool::new(false);
static RESIDENT_BYTES_MAX: AtomicU64 = AtomicU64::new(u64::MAX);
static LIMIT_IS_CAPACITY: AtomicBool = AtomicBool::new(false);
static HANDLER_CPU_MS: AtomicU64 = AtomicU64::new(0);

/// Marks progress. Only the simulation thread calls this, so it needs no locked instruction.
#[inline]
pub fn note_progress() {
    PROGRESS.store(progress() + 1, Relaxed);
}

#[inline]
pub fn progress() -> u64 {
    PROGRESS.load(Relaxed)
}

pub fn allow(limits: Limits) {
    HANDLER_CPU_MS.store(limits.handler_cpu_ms, Relaxed);
    // So far above the allocator's exact count that only C code can get there first.
    let resident_bytes = limits.memory_bytes.saturating_mul(2).saturating_add(512 << 20);
    RESIDENT_BYTES_MAX.store(resident_bytes, Relaxed);
}

/// Executables count their own memory, so for them the limit is only the simulator's capacity.
pub fn allow_resident_bytes(bytes: u64) {
    RESIDENT_BYTES_MAX.store(bytes, Relaxed);
    LIMIT_IS_CAPACITY.store(true, Relaxed);
}

pub fn run_out_of_memory() -> ! {
    assert!(armed(), "a node took too much memory");
    die(Cause::Memory, format_args!("took too much memory"))
}

/// Ends the run because the process holds too much.
pub fn stop_for_resident_size() -> ! {
    if LIMIT_IS_CAPACITY.load(Relaxed) {
        die(Cause::Capacity, format_args!("more than 3 GiB of memory in use"));
    }
    run_out_of_memory()
}

pub fn set_watching(watching: bool) {
    note_progress();
    WATCHING.store(watching, Relaxed);
}

/// What the watchdog has measured since the simulation thread last made progress.
#[derive(Default)]
struct Silence {
    cpu_micros: u64,
    blocked_ticks: u32,
    interrupts: u32,
}

/// Watches `thread` until the driver closes `socket` or dies, and then exits.
pub fn watch(thread: &Thread, socket: &File) -> ! {
    let (mut progress, mut cpu_micros, mut silence) = (0, 0, Silence::default());
    // In a sandbox this is a peak, which starts at that of the process that started this one.
    let inherited_bytes = sys::resident_bytes();
    while !sys::wait_for_hangup(socket, TICK_MS) && silence.interrupts < INTERRUPTS_MAX {
        if sys::resident_bytes() > RESIDENT_BYTES_MAX.load(Relaxed).max(inherited_bytes) {
            thread.interrupt(sys::MEMORY_EXCEEDED);
        }
        let progress_before = std::mem::replace(&mut progress, PROGRESS.load(Relaxed));
        let cpu_before = std::mem::replace(&mut cpu_micros, thread.cpu_micros());
        if progress != progress_before || !WATCHING.load(Relaxed) {
            silence = Silence::default();
            continue;
        }

        // The time for which a virtual machine was frozen may be charged to the running thread.
        let used = cpu_micros.saturating_sub(cpu_before).min(2 * TICK_MS * 1_000);
        silence.cpu_micros += used;
        silence.blocked_ticks = if used == 0 { silence.blocked_ticks + 1 } else { 0 };

        if silence.interrupts > 0 || silence.cpu_micros / 1_000 >= HANDLER_CPU_MS.load(Relaxed) {
            silence.interrupts += 1;
            thread.interrupt(sys::SPINNING);
        } else if silence.blocked_ticks >= BLOCKED_TICKS_MAX {
            // It may only be starved. The signal's handler can tell, and then lets it go on.
            silence.blocked_ticks = 0;
            thread.interrupt(sys::BLOCKED);
        }
    }
    sys::exit_now()
}
