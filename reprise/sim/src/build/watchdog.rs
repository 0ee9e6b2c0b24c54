//! Stops a handler that never returns. It goes by the simulation thread's CPU time and state, and
//! never by the wall clock, so a slow, starved or paused machine is not a hang.
//!
//! CPU time gives no verdict. It decides when a handler's work is [counted](super::counting), and
//! when to give up on a run, which is then unsupported.

use crate::build::counting::{SEARCH_SHARE, SPEEDUP_MAX, WORK_PER_MS};
use crate::build::crash_report::{armed, die, die_spinning};
use crate::build::sys::{self, Thread};
use reprise_plan::protocol::{Cause, Counting, Limits, Precedent};
use std::fs::File;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

const TICK_MS: u64 = 100;
/// The system's code has nothing to wait for. This margin is for waits inside the kernel.
const BLOCKED_TICKS_MAX: u32 = 10;
/// How often to interrupt a thread before concluding that it cannot report its own death.
const INTERRUPTS_MAX: u32 = 50;
/// A handler that was counted and returned gets at least so many times what its counted run took.
const MARGIN_IN_TIME: u64 = 10;
/// A program that has been stopped for computing too long gets this long to report that.
const REPORTING_MICROS: u64 = 2_000_000;
/// The search for the loop gets at most this much more time for each of its steps.
const STEP_MICROS_MAX: u64 = 100;

static PROGRESS: AtomicU64 = AtomicU64::new(0);
static WATCHING: AtomicBool = AtomicBool::new(false);
static RESIDENT_BYTES_MAX: AtomicU64 = AtomicU64::new(u64::MAX);
static RUNS_EXECUTABLES: AtomicBool = AtomicBool::new(false);
static HANDLER_CPU_MS: AtomicU64 = AtomicU64::new(0);
/// The CPU time after which one event is stopped, and all of a run's long computations.
static EVENT_MICROS_MAX: AtomicU64 = AtomicU64::new(0);
static COMPUTING_MICROS_MAX: AtomicU64 = AtomicU64::new(0);
static COMPUTING_MICROS: AtomicU64 = AtomicU64::new(0);
static IS_COMPUTING: AtomicBool = AtomicBool::new(false);
static IS_OUT_OF_TIME: AtomicBool = AtomicBool::new(false);
static NEVER_COUNTS: AtomicBool = AtomicBool::new(false);
static COUNTS_ON_DEMAND: AtomicBool = AtomicBool::new(false);
static WAS_COUNTED: AtomicBool = AtomicBool::new(false);
static COUNTED_CPU_MS: AtomicU64 = AtomicU64::new(0);
static SPUN_AT: AtomicU64 = AtomicU64::new(u64::MAX);
static EVENT: AtomicU64 = AtomicU64::new(0);

/// Marks progress. Only the simulation thread calls this, so it needs no locked instruction.
#[inline]
pub fn note_progress() {
    // The search has changed the stack, so the run cannot go on.
    if sys::is_searching_for_loop() {
        sys::note_handler_returned();
        die_spinning();
    }
    PROGRESS.store(progress() + 1, Relaxed);
    sys::count_from_zero();
}

#[inline]
pub fn note_event(number: u64) {
    note_progress();
    EVENT.store(number, Relaxed);
}

#[inline]
pub fn progress() -> u64 {
    PROGRESS.load(Relaxed)
}

pub fn allow(limits: Limits) {
    HANDLER_CPU_MS.store(limits.handler_cpu_ms, Relaxed);
    EVENT_MICROS_MAX.store(limits.event_cpu_max().as_micros() as u64, Relaxed);
    COMPUTING_MICROS_MAX.store(limits.computing_cpu_max().as_micros() as u64, Relaxed);
    COMPUTING_MICROS.store(0, Relaxed);
    NEVER_COUNTS.store(limits.counting == Counting::Never, Relaxed);
    let spun_at = if let Precedent::SpunAt(event) = limits.precedent { event } else { u64::MAX };
    SPUN_AT.store(spun_at, Relaxed);
    EVENT.store(0, Relaxed);
    // So far above the allocator's exact count that only C code can get there first.
    let resident_bytes = limits.memory_bytes.saturating_mul(2).saturating_add(512 << 20);
    RESIDENT_BYTES_MAX.store(resident_bytes, Relaxed);

    let counted = if let Counting::Done { cpu_ms } = limits.counting { Some(cpu_ms) } else { None };
    WAS_COUNTED.store(counted.is_some(), Relaxed);
    COUNTED_CPU_MS.store(counted.unwrap_or(0), Relaxed);
    COUNTS_ON_DEMAND.store(limits.counting == Counting::OnDemand, Relaxed);
    if limits.counting == Counting::Now {
        sys::begin_counting(limits.handler_cpu_ms.saturating_mul(WORK_PER_MS));
    }
}

/// How the present handler ends the run when it is stopped, if its loop need not be searched for.
pub fn cause_if_slow() -> Option<Cause> {
    if RUNS_EXECUTABLES.load(Relaxed) {
        return Some(Cause::OutOfTime);
    }
    if COUNTS_ON_DEMAND.load(Relaxed) {
        return Some(Cause::Slow);
    }
    (WAS_COUNTED.load(Relaxed) && has_spun_here()).then_some(Cause::Spin)
}

/// How a handler ends the run after the search for its loop.
pub fn cause_of_spin() -> Cause {
    if IS_OUT_OF_TIME.load(Relaxed) { Cause::OutOfTime } else { Cause::Spin }
}

/// An executable's long computation is many short events, which must be added up.
pub fn note_long_computation() {
    IS_COMPUTING.store(true, Relaxed);
}

fn has_spun_here() -> bool {
    EVENT.load(Relaxed) == SPUN_AT.load(Relaxed)
}

/// Executables count their own memory, so for them the limit is only the simulator's capacity.
pub fn allow_resident_bytes(bytes: u64) {
    RESIDENT_BYTES_MAX.store(bytes, Relaxed);
    RUNS_EXECUTABLES.store(true, Relaxed);
}

pub fn run_out_of_memory() -> ! {
    assert!(armed(), "a node took too much memory");
    die(Cause::Memory, format_args!("took too much memory"))
}

/// Ends the run because the process holds too much.
pub fn stop_for_resident_size() -> ! {
    if RUNS_EXECUTABLES.load(Relaxed) {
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
    used: u64,
    /// The CPU time that is left to the search for the loop, once it has begun.
    search_left: Option<u64>,
    blocked_ticks: u32,
    interrupts: u32,
}

/// The CPU time that the present event may take, and whether the run is then given up.
fn allowed_micros() -> (u64, bool) {
    let limit = HANDLER_CPU_MS.load(Relaxed).saturating_mul(1_000);
    if RUNS_EXECUTABLES.load(Relaxed) {
        (EVENT_MICROS_MAX.load(Relaxed), true)
    } else if cause_if_slow().is_some() {
        (limit / SPEEDUP_MAX, false)
    } else if NEVER_COUNTS.load(Relaxed) {
        (limit, false)
    } else if WAS_COUNTED.load(Relaxed) {
        let counted = COUNTED_CPU_MS.load(Relaxed).saturating_mul(1_000 * MARGIN_IN_TIME);
        (EVENT_MICROS_MAX.load(Relaxed).max(counted), true)
    } else {
        (COMPUTING_MICROS_MAX.load(Relaxed), true)
    }
}

/// Watches `thread` until the driver closes `socket` or dies, and then exits.
pub fn watch(thread: &Thread, socket: &File) -> ! {
    let (mut progress, mut cpu_micros, mut silence) = (0, 0, Silence::default());
    let mut is_computing = false;
    // In a sandbox this is a peak, which starts at that of the process that started this one.
    let inherited_bytes = sys::resident_bytes();
    while !sys::wait_for_hangup(socket, TICK_MS) && silence.interrupts < INTERRUPTS_MAX {
        if sys::resident_bytes() > RESIDENT_BYTES_MAX.load(Relaxed).max(inherited_bytes) {
            thread.interrupt(sys::MEMORY_EXCEEDED);
        }
        let progress_before = std::mem::replace(&mut progress, PROGRESS.load(Relaxed));
        let cpu_before = std::mem::replace(&mut cpu_micros, thread.cpu_micros());
        // The time for which a virtual machine was frozen may be charged to the running thread.
        let used = cpu_micros.saturating_sub(cpu_before).min(2 * TICK_MS * 1_000);
        let has_progressed = progress != progress_before || !WATCHING.load(Relaxed);
        is_computing = IS_COMPUTING.swap(false, Relaxed) || is_computing && !has_progressed;
        if is_computing
            && COMPUTING_MICROS.fetch_add(used, Relaxed) > COMPUTING_MICROS_MAX.load(Relaxed)
        {
            COMPUTING_MICROS_MAX.fetch_add(REPORTING_MICROS, Relaxed);
            thread.interrupt(sys::SPINNING);
        }
        if has_progressed {
            silence = Silence::default();
            continue;
        }
        silence.used += used;
        silence.blocked_ticks = if used == 0 { silence.blocked_ticks + 1 } else { 0 };

        let (allowed, gives_up) = allowed_micros();
        let limit_micros = HANDLER_CPU_MS.load(Relaxed).saturating_mul(1_000);
        // The count begins and ends a search by itself, so there this is only a backstop.
        if sys::is_searching_for_loop() {
            silence.search_left.get_or_insert(EVENT_MICROS_MAX.load(Relaxed));
        }
        if let Some(left) = &mut silence.search_left
            && (used > 0 || silence.interrupts > 0)
        {
            let for_steps = sys::take_search_steps() * STEP_MICROS_MAX;
            *left = left.saturating_sub(used.saturating_sub(for_steps));
            if *left == 0 || !sys::is_searching_for_loop() {
                silence.interrupts += 1;
                thread.interrupt(sys::SPINNING);
            }
        } else if silence.search_left.is_none() && silence.used > allowed {
            // This thread may have been descheduled, and the handler have returned meanwhile.
            if PROGRESS.load(Relaxed) == progress {
                IS_OUT_OF_TIME.store(gives_up, Relaxed);
                silence.search_left = Some(limit_micros / SEARCH_SHARE);
                thread.interrupt(sys::SPINNING);
            }
        } else if silence.blocked_ticks >= BLOCKED_TICKS_MAX {
            // It may only be starved. The signal's handler can tell, and then lets it go on.
            silence.blocked_ticks = 0;
            thread.interrupt(sys::BLOCKED);
        }
    }
    sys::exit_now()
}
