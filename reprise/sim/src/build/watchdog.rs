//! Stops a handler that never returns. It goes by the simulation thread's CPU time and state, and
//! never by the wall clock, so a slow, starved or paused machine is not a hang.
//!
//! Where work can be [counted](super::counting), CPU time only decides when to do that.

use crate::build::counting::{SPEEDUP_MAX, WORK_PER_MS};
use crate::build::crash_report::{armed, die, die_spinning};
use crate::build::pace::{CpuTime, Pace};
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
/// A thread that used less in a tick is not sampled, or the samples would hide that it is blocked.
const SAMPLED_MICROS_MIN: u64 = 5_000;
/// A handler that has returned in time before gets so many times its limit.
const MARGIN_IN_TIME: u64 = 10;
/// One that has spun before gets its limit divided by this.
const MARGIN_SPUN: u64 = 4;
/// A loop that waits for memory or the kernel could take hours to reach the count. So a counted
/// handler is also stopped after so many times its limit, but never within this time.
const MARGIN_COUNTED: u64 = 12;
const COUNTED_MICROS_MIN: u64 = 15_000_000;
/// The search for the loop takes the limit divided by this, besides at most so long for each of its steps.
const SEARCH_SHARE: u64 = 5;
const STEP_MICROS_MAX: u64 = 100;

static PROGRESS: AtomicU64 = AtomicU64::new(0);
static WATCHING: AtomicBool = AtomicBool::new(false);
static RESIDENT_BYTES_MAX: AtomicU64 = AtomicU64::new(u64::MAX);
static LIMIT_IS_CAPACITY: AtomicBool = AtomicBool::new(false);
static HANDLER_CPU_MS: AtomicU64 = AtomicU64::new(0);
static HAS_PRECEDENT: AtomicBool = AtomicBool::new(false);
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
    HAS_PRECEDENT.store(limits.precedent != Precedent::None, Relaxed);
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

/// How the present handler ends the run if it is merely slow, since it is the count that judges it.
pub fn cause_if_slow() -> Option<Cause> {
    if COUNTS_ON_DEMAND.load(Relaxed) {
        return Some(Cause::Slow);
    }
    (WAS_COUNTED.load(Relaxed) && has_spun_here()).then_some(Cause::Spin)
}

fn has_spun_here() -> bool {
    EVENT.load(Relaxed) == SPUN_AT.load(Relaxed)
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
    /// The CPU time since work was last counted, and before that.
    used: CpuTime,
    counted: CpuTime,
    pace: Option<Pace>,
    /// The CPU time that is left to the search for the loop, once it has begun.
    search_left: Option<u64>,
    blocked_ticks: u32,
    interrupts: u32,
}

impl Silence {
    fn is_over_limit(&mut self, limit_micros: u64) -> bool {
        let allowed = limit_micros.saturating_mul(MARGIN_COUNTED).max(COUNTED_MICROS_MIN);
        if self.is_more_on_reference(self.counted, allowed) {
            return true;
        }
        if self.used.total() == 0 {
            return false;
        }
        if cause_if_slow().is_some() {
            return self.used.total() >= limit_micros / SPEEDUP_MAX;
        }
        if has_spun_here() {
            return self.used.total() >= limit_micros / MARGIN_SPUN;
        }
        let margin = if HAS_PRECEDENT.load(Relaxed) { MARGIN_IN_TIME } else { 1 };
        let counted_micros = COUNTED_CPU_MS.load(Relaxed).saturating_mul(1_000);
        let allowed = limit_micros.max(counted_micros).saturating_mul(margin);
        self.is_more_on_reference(self.used, allowed)
    }

    fn is_more_on_reference(&mut self, time: CpuTime, allowed_micros: u64) -> bool {
        time.total() >= allowed_micros
            && self.pace.get_or_insert_with(Pace::measure).on_reference(time) >= allowed_micros
    }
}

/// Watches `thread` until the driver closes `socket` or dies, and then exits.
pub fn watch(thread: &Thread, socket: &File) -> ! {
    let (mut progress, mut cpu_micros, mut silence) = (0, 0, Silence::default());
    let mut counter = 0;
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
        let CpuTime { ordinary, floating } = &mut silence.used;
        *(if sys::sampled_floating_point() { floating } else { ordinary }) += used;
        silence.blocked_ticks = if used == 0 { silence.blocked_ticks + 1 } else { 0 };

        // The usual limit on time does not hold while work is being counted.
        if std::mem::replace(&mut counter, sys::counter()) != counter {
            let CpuTime { ordinary, floating } = std::mem::take(&mut silence.used);
            silence.counted.ordinary += ordinary;
            silence.counted.floating += floating;
        }

        let limit_micros = HANDLER_CPU_MS.load(Relaxed).saturating_mul(1_000);
        // The count begins the search by itself.
        if sys::is_searching_for_loop() {
            silence.search_left.get_or_insert(limit_micros / SEARCH_SHARE);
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
        } else if silence.search_left.is_none() && silence.is_over_limit(limit_micros) {
            // Measuring the pace takes a while, in which the handler may have returned.
            if PROGRESS.load(Relaxed) == progress {
                silence.search_left = Some(limit_micros / SEARCH_SHARE);
                thread.interrupt(sys::SPINNING);
            }
        } else if silence.blocked_ticks >= BLOCKED_TICKS_MAX {
            // It may only be starved. The signal's handler can tell, and then lets it go on.
            silence.blocked_ticks = 0;
            thread.interrupt(sys::BLOCKED);
        } else if used >= SAMPLED_MICROS_MIN {
            thread.interrupt(sys::SAMPLE);
        }
    }
    sys::exit_now()
}
