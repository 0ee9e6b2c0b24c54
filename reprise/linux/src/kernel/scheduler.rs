//! Chooses which thread runs, and for how long.
//!
//! A thread runs until it waits, with some exceptions. A `preempt` or `thread_stall` fault can stop
//! it at a *preemption point*: a system call, an atomic exchange or a turn of a spin loop. An
//! [`access_stall`](super::access_stalls) can stop it between any two accesses to memory. And an event takes no simulated time, so a busy thread could keep time from ever passing. It is
//! therefore descheduled for a moment whenever the node has done a time slice of work in one event.
//! Other loops have no preemption points, but their turns are counted, and a long run of them ends
//! the slice too. So a long computation takes simulated time in proportion to its turns.

use super::hangs::Stride;
use super::short_sleeps::ShortSleeps;
use super::{Answer, Kernel, NEVER, Running, Stop, ThreadId, Wait, machine};
use crate::Report;
use crate::sys::switch::Exit;
use reprise_host::{Host, Interest, Patches, Span};
use std::sync::atomic::Ordering::Relaxed;

/// Work is counted in preemption points, and a system call counts as several.
pub(super) const TIME_SLICE: u64 = 16_384;
const SYSTEM_CALL_WORK: u64 = 16;
/// What a time slice costs in nanoseconds. The cost grows while a thread stays busy, so that a spin
/// loop that lasts for simulated seconds is cheap to run.
const SLICE_COST: u64 = 200_000;
const SLICE_COST_MAX: u64 = 20_000_000;
const SLICES_PER_INCREASE: u64 = 32;
/// So many turns of loops, with no system call between them, are a time slice too. Each then takes
/// under a nanosecond, so that computing is seldom slower than on a real machine.
pub(super) const TURNS_PER_SLICE: u64 = 1 << 18;
/// So are so many hooks in a row, since a loop may have nothing else that is counted.
const HOOKS_PER_SLICE: u64 = TIME_SLICE / SYSTEM_CALL_WORK;

/// An endless loop is a hang after this many nanoseconds, in which another thread may yet end the process.
pub(super) const ENDLESS_LOOP_MAX: u64 = 1_000_000_000;

#[derive(Default)]
pub(super) struct Scheduler {
    runnable: Vec<ThreadId>,
    /// What is left of the time slice.
    slice: u64,
    /// How many preemption points come before the next at which a fault strikes.
    until_fault: u64,
    /// What this event has cost: its turns, preemption points, system calls and watched accesses.
    pub steps: u64,
    /// The thread that the trace last named during this event.
    pub traced: Option<ThreadId>,
    pub interest: Interest,
    /// Whether the latest system call was `sched_yield`.
    yielded: bool,
    pub short_sleeps: Option<ShortSleeps>,
}

impl Kernel {
    /// Called when the run goes another way because of the patches that only count.
    pub(super) fn rely_on_counts(&self) {
        if self.patches == Patches::Noting {
            self.image.counts_matter.store(true, Relaxed);
        }
    }

    /// Makes a thread runnable, unless it is.
    pub fn wake(&mut self, id: ThreadId) {
        if self.threads[id].wait.take().is_some() {
            self.scheduler.runnable.push(id);
        }
    }

    #[inline]
    pub fn wake_all(&mut self, waits_for_it: impl Fn(Wait) -> bool) {
        for (id, thread) in self.threads.iter_mut() {
            if thread.wait.take_if(|wait| waits_for_it(*wait)).is_some() {
                self.scheduler.runnable.push(id);
            }
        }
    }

    pub(super) fn wake_overdue(&mut self) {
        for (id, thread) in self.threads.iter_mut() {
            if thread.wakes_at <= self.clock.monotonic && thread.wait.take().is_some() {
                self.scheduler.runnable.push(id);
            }
        }
    }

    pub(super) fn charge(&mut self, work: u64) {
        self.scheduler.slice = self.scheduler.slice.saturating_sub(work).max(1);
    }

    /// Called at a reading of the clock. Time steps only between slices, so if those had one length,
    /// a loop that waits for two readings to differ could have every step fall elsewhere. This cuts
    /// each slice of such a loop short, and returns a number that varies, once for each slice.
    pub(super) fn vary_slice(&mut self) -> Option<u64> {
        const EVEN_SLICES: u32 = 16;
        let thread = self.thread();
        let count = thread.busy_slices;
        if std::mem::replace(&mut thread.slice_of_last_reading, count) == count
            || count < EVEN_SLICES
        {
            return None;
        }
        let number = xxhash_rust::xxh3::xxh3_64(&count.to_le_bytes());
        self.charge(number % (TIME_SLICE / 8));
        Some(number >> 32)
    }

    /// Counts work that may end the time slice.
    pub(super) fn use_slice(&mut self, work: u64) {
        self.scheduler.slice = self.scheduler.slice.saturating_sub(work);
    }

    pub(super) fn deschedule(&mut self, nanos: u64) {
        let wakes_at = self.clock.monotonic + nanos;
        let thread = self.thread();
        thread.wait = Some(Wait::Descheduled);
        thread.wakes_at = wakes_at.max(thread.computation.polling.rests_until());
    }
}

impl Running<'_> {
    /// Handles one event of the simulator: applies it, and runs threads until all of them wait.
    #[inline]
    pub fn handle(kernel: &mut Kernel, host: &mut dyn Host, apply: impl FnOnce(&mut Running<'_>)) {
        let mut running = Running { kernel, host };
        if running.read_clocks() {
            running.scheduler.interest = running.machine().interest();
            running.take_neighbours_changes();
            apply(&mut running);
            running.run_threads();
        }
    }

    pub(super) fn forget_thread(&mut self, id: ThreadId) {
        self.release_held(id);
        self.scheduler.runnable.retain(|&other| other != id);
        self.threads.remove(id);
    }

    fn run_threads(&mut self) {
        if !self.scheduler.runnable.is_empty() {
            self.scheduler.until_fault = self.machine().points_until_preemption();
            (self.scheduler.slice, self.scheduler.traced) = (TIME_SLICE, None);
            self.look_for_access_stall();
            self.look_for_site_stalls();
        }
        let mut next = self.choose();
        while let Some(thread) = next.filter(|_| !self.is_halted) {
            if self.hold_for_loan(thread) {
                next = self.choose();
                continue;
            }
            if self.threads[thread].process != self.current_process {
                self.write_back_mappings();
            }
            (self.current, self.current_process) = (thread, self.threads[thread].process);
            let was_preempted = self.run_current();
            next = self.choose();
            if was_preempted {
                self.scheduler.runnable.push(thread);
                next = next.or_else(|| self.choose());
            }
        }
        let steps = std::mem::take(&mut self.scheduler.steps);
        if self.scheduler.interest.features {
            self.machine().computed(steps);
        }
        if self.digest != 0 {
            let digest = std::mem::take(&mut self.digest);
            self.machine().add_to_hash(digest);
        }
        if !self.is_halted {
            self.write_back_mappings();
            self.set_timer();
        }
    }

    #[inline]
    fn choose(&mut self) -> Option<ThreadId> {
        match self.scheduler.runnable.len() {
            0 | 1 => self.scheduler.runnable.pop(),
            count => {
                let place = self.machine().scheduling_luck() % count as u64;
                Some(self.scheduler.runnable.swap_remove(place as usize))
            }
        }
    }

    /// Runs the current thread until it stops. Says whether it is still runnable.
    fn run_current(&mut self) -> bool {
        self.note_activity();
        let mut in_call =
            self.thread().call.is_some() || std::mem::take(&mut self.thread().is_before_call);
        let mut has_waited = self.thread().call.is_some();
        self.arena.processor.allow_turns(TURNS_PER_SLICE);
        // Its hooks in a row that have not fired, and what the last of them left of the slice.
        let (mut hooks, mut slice_after_hook) = (0, None);
        loop {
            if in_call {
                let is_hook = self.thread().is_at_hook();
                let follows_hook = slice_after_hook == Some(self.scheduler.slice);
                if !is_hook {
                    self.arena.processor.allow_turns(TURNS_PER_SLICE);
                    let thread = self.thread();
                    thread.computation.end_silence();
                    if !thread.is_yielding() {
                        thread.computation.polling.note_call();
                    }
                }
                self.note_activity();
                let goes_on = self.system_call();
                self.charge(SYSTEM_CALL_WORK);
                self.scheduler.steps += SYSTEM_CALL_WORK;
                if !goes_on || self.is_halted {
                    return false;
                }
                let is_silent = is_hook && self.thread().registers.rax == 0;
                let goes_on_computing = is_silent && follows_hook;
                self.scheduler.slice -= u64::from(!goes_on_computing);
                hooks = if goes_on_computing { hooks + 1 } else { 0 };
                slice_after_hook = is_silent.then_some(self.scheduler.slice);
                self.scheduler.until_fault -= 1;
                if std::mem::take(&mut has_waited) && self.wakes_late() {
                    return false;
                }
            }
            if self.scheduler.until_fault == 0 && self.strike() {
                return self.thread().wait.is_none();
            }
            if self.scheduler.slice == 0 {
                self.end_time_slice();
                return false;
            }
            if self.thread().yields > 0 && in_call && self.has_just_yielded() {
                return self.thread().wait.is_none();
            }
            let early_load = self.thread().early_load.take().filter(|_| !self.has_signal());
            if self.has_signal() && !self.deliver_signal() {
                return false;
            }
            if crate::sys::debugger::is_waiting() {
                self.stop_in_debugger();
            }
            if self.site_stalls.awaits_an_instruction() {
                self.set_traps();
            }
            let now = self.clock.monotonic;
            let mut exit = if hooks == HOOKS_PER_SLICE {
                hooks = 0;
                Exit::Turns
            } else if self.thread().computation.is_spin_suspect {
                let exit = self.check_spin_for_hang();
                if self.is_halted {
                    return false;
                }
                exit
            } else if self.thread().computation.polling.is_due_for_a_look(now) {
                self.look_for_a_job().err().unwrap_or(Exit::Countdown)
            } else if self.watching.is_some() {
                let Some(exit) = self.run_watched(early_load) else { return false };
                exit
            } else {
                self.run_noting_reads()
            };
            if exit == Exit::Turns {
                exit = self.check_for_hang();
                if self.is_halted {
                    return false;
                }
            }
            if matches!(exit, Exit::Fault { .. }) {
                exit = self.run_generated_code(exit);
            }
            in_call = exit == Exit::Syscall;
            match exit {
                Exit::Syscall | Exit::Countdown => {}
                Exit::Unlinked => unreachable!("copies run only within `run_generated_code`"),
                Exit::Turns => {
                    self.end_slice_of_turns();
                    return false;
                }
                Exit::Cpuid => super::cpuid::answer(&mut self.thread().registers),
                Exit::Rdtsc | Exit::Rdtscp => {
                    self.read_cycle_counter(exit == Exit::Rdtscp);
                    self.thread().computation.end_silence();
                    self.charge(SYSTEM_CALL_WORK);
                    self.scheduler.slice -= 1;
                }
                Exit::Syscall32 => {
                    let call = "a 32-bit system call (int 0x80)".into();
                    self.halt_as_unsupported(call, self.detailed_stack(self.current));
                    return false;
                }
                Exit::Unportable if self.approximate().is_some() => {}
                Exit::Unportable => {
                    let call = "an instruction whose result depends on the real processor".into();
                    self.halt_as_unsupported(call, self.detailed_stack(self.current));
                    return false;
                }
                // The program has restored flags that it saved during a step.
                Exit::Fault { signal: libc::SIGTRAP, code: libc::TRAP_TRACE, .. } => {}
                Exit::Fault { signal, code, address, .. } => {
                    if !self.handle_fault(signal, code, address) {
                        return false;
                    }
                }
                Exit::Spinning => {
                    self.report_lack_of_time();
                    return false;
                }
            }
        }
    }

    // A function that returned after each exit would upset the prediction of the guest's returns.
    #[inline(always)]
    pub(super) fn run_guest(&mut self) -> Exit {
        let Kernel { threads, processes, scheduler, arena, clock, current, .. } = &mut *self.kernel;
        let thread = &mut threads[*current];
        processes[thread.process].memory.enter();
        let allowed = scheduler.slice.min(scheduler.until_fault);
        let (mut left, turns) = (allowed, arena.processor.turns_left());
        let exit = arena.processor.run(&mut thread.registers, &mut left);
        scheduler.steps += allowed - left + turns.saturating_sub(arena.processor.turns_left());
        scheduler.slice -= allowed - left;
        scheduler.until_fault -= allowed - left;
        clock.count_readings(&arena.processor);
        exit
    }

    /// Ends the time slice at the next preemption point, at which no fault strikes.
    pub(super) fn run_to_preemption_point(&mut self) -> Exit {
        let until_fault = self.scheduler.until_fault;
        self.scheduler.slice = 1;
        let exit = self.run_guest();
        self.scheduler.until_fault = until_fault;
        exit
    }

    /// Does something without using up the time slice.
    pub(super) fn outside_the_slice<T>(&mut self, act: impl FnOnce(&mut Self) -> T) -> T {
        let slice = self.scheduler.slice;
        let result = act(self);
        self.scheduler.slice = slice;
        result
    }

    /// Called when the current thread's wait has ended. Says whether it must now wait for a processor.
    /// See journal/pace.md.
    fn wakes_late(&mut self) -> bool {
        /// Each thread has one of these chances in 16 for life, so quick threads overtake slow ones.
        const CHANCES: [u64; 4] = [0, 1, 4, 12];
        let most = self.lateness_max;
        // A fault that is due at this point must not be passed over.
        if most == 0 || self.scheduler.until_fault == 0 {
            return false;
        }
        let ordinal = self.thread().ordinal.to_le_bytes();
        let nature = xxhash_rust::xxh3::xxh3_64_with_seed(&ordinal, self.listing_seed);
        let luck = self.machine().scheduling_luck();
        let is_late = luck % 16 < CHANCES[nature as usize % CHANCES.len()];
        if is_late {
            self.deschedule(1 + luck / 16 % most);
        }
        is_late
    }

    /// Applies the fault that is due at this preemption point. Says whether the thread stops.
    #[cold]
    fn strike(&mut self) -> bool {
        self.rely_on_counts();
        let (kernel, machine) = (&*self.kernel, machine(self.host));
        let describe = || kernel.describe_place();
        let stall = machine.preempt(!kernel.scheduler.runnable.is_empty(), &describe);
        self.kernel.scheduler.until_fault = machine.points_until_preemption();
        if let Some(stall) = stall.filter(|&stall| stall > Span::ZERO) {
            self.deschedule(stall.as_micros() * 1_000);
        }
        stall.is_some()
    }

    fn end_time_slice(&mut self) {
        self.rely_on_counts();
        let cost = self.growing_cost();
        self.pay_for_slice(cost);
        self.note_slice_of_spinning();
        self.check_for_endless_loop(cost);
    }

    /// Real work must not grow dearer, or a long computation would miss its deadlines.
    fn end_slice_of_turns(&mut self) {
        self.leave_stub();
        self.note_slice_of_turns();
        let is_stuck = self.thread().computation.is_stuck();
        let cost = if is_stuck { self.growing_cost() } else { SLICE_COST };
        self.pay_for_slice(cost);
    }

    fn growing_cost(&mut self) -> u64 {
        let busy = u64::from(self.thread().busy_slices);
        self.thread().busy_slices += 1;
        (SLICE_COST * (1 + busy / SLICES_PER_INCREASE)).min(SLICE_COST_MAX)
    }

    fn pay_for_slice(&mut self, cost: u64) {
        self.scheduler.slice = TIME_SLICE;
        self.spend_cpu_time(cost);
        self.deschedule(cost);
    }

    fn check_for_endless_loop(&mut self, slice_cost: u64) {
        let place = self.frames(self.current).next();
        let is_in_loop = place.is_some_and(|(it, at)| it.executable.is_in_endless_loop(at));
        // A program may wait in such a loop for its alarm's handler.
        let is_stuck = is_in_loop && self.process().next_alarm().is_none();
        let thread = self.thread();
        thread.looping_nanos = if is_stuck { thread.looping_nanos + slice_cost } else { 0 };
        if thread.looping_nanos >= ENDLESS_LOOP_MAX {
            self.halt(&Report::Hung { stack: self.detailed_stack(self.current) });
        }
    }

    pub(super) fn sched_yield(&mut self) -> Answer {
        self.thread().yields += 1;
        self.scheduler.yielded = true;
        Ok(0)
    }

    /// A thread that keeps yielding is waiting for another, so it sleeps for longer and longer.
    fn has_just_yielded(&mut self) -> bool {
        const FREE_YIELDS: u32 = 16;
        let yielded = std::mem::take(&mut self.scheduler.yielded);
        if let Some(more) = self.thread().yields.checked_sub(FREE_YIELDS).filter(|_| yielded) {
            self.deschedule(1_000 << (more / 2).min(11));
            self.note_polling(Stride::Yield);
        }
        yielded
    }

    /// Makes the current thread's system call wait, unless its deadline has passed.
    pub fn wait_or(&mut self, wait: Wait, on_timeout: Answer) -> Answer {
        let is_overdue = self.call().deadline.is_some_and(|it| it <= self.clock.monotonic);
        if !is_overdue {
            return Err(Stop::Wait(wait));
        }
        self.catch_up_with_timeout();
        on_timeout
    }

    pub(super) fn begin_waiting(&mut self, wait: Wait) {
        let wakes_at = self.call().deadline.unwrap_or(NEVER);
        let thread = self.thread();
        (thread.wait, thread.wakes_at) = (Some(wait), wakes_at);
        (thread.busy_slices, thread.yields, thread.computation) = Default::default();
        self.note_wait_of_borrower();
        self.stretch_short_sleep();
        if matches!(wait, Wait::Futex { .. }) {
            self.check_for_lock_cycle();
        }
    }
}
