//! Clocks, sleeping and timers. Times are nanoseconds on the node's monotonic clock.

use super::{Answer, Kernel, Running, Wait, fail, machine};
use crate::errno::{EINVAL, Result};
use crate::sys::switch::Processor;
use reprise_host::{Span, TimerId};

pub(crate) const NEVER: u64 = u64::MAX;
const SECOND: u64 = 1_000_000_000;
/// No run lasts this long, and a longer timer could overflow the simulator's clocks.
const TIMER_MAX: u64 = 1_000_000 * SECOND;
/// How often a program may read the clocks before that counts as work.
const FREE_READINGS: u64 = 200;

/// The simulator's clocks count microseconds, and stand still during an event. Each reading here
/// is a nanosecond later than the last, since some programs divide by the difference.
#[derive(Default)]
pub(crate) struct Clock {
    /// The simulator's monotonic clock.
    pub monotonic: u64,
    /// The latest reading that the program has had.
    reading: u64,
    /// The reading from which the guest's own count of readings starts.
    offered: u64,
    /// How many fewer free readings than usual it gets, until it next asks for the time.
    withheld: u64,
    /// The wall clock less the monotonic clock.
    wall_offset: u64,
    /// `CLOCK_BOOTTIME` less the monotonic clock.
    suspended: u64,
    /// By the wall clock.
    booted_at: Option<u64>,
    /// When the host's timer is due, if it is set.
    timer_due: Option<u64>,
}

impl Clock {
    #[inline]
    pub(super) fn count_readings(&mut self, processor: &Processor) {
        self.reading = self.offered + processor.clock_reads();
    }

    #[inline]
    fn offer(&mut self, processor: &Processor) {
        self.offered = self.reading;
        processor.offer_clocks([self.wall(), self.reading], FREE_READINGS - self.withheld);
    }

    pub fn wall(&self) -> u64 {
        self.reading.wrapping_add(self.wall_offset)
    }

    pub fn wall_at_boot(&self) -> u64 {
        self.booted_at.unwrap_or(0)
    }

    /// The latest reading of the wall clock, `CLOCK_BOOTTIME` or the monotonic clock.
    pub fn on(&self, clock: i32) -> u64 {
        match clock {
            libc::CLOCK_REALTIME => self.wall(),
            libc::CLOCK_BOOTTIME => self.reading + self.suspended,
            _ => self.reading,
        }
    }

    /// The deadline that a timeout gives.
    pub fn after(&self, timeout: u64) -> u64 {
        if timeout == 0 { 0 } else { self.reading.saturating_add(timeout) }
    }

    /// The deadline that is this time on a clock, unless that clock is stepped.
    pub fn at(&self, clock: i32, time: u64) -> u64 {
        match clock {
            libc::CLOCK_REALTIME => self.after(time.saturating_sub(self.wall())),
            libc::CLOCK_BOOTTIME => time.saturating_sub(self.suspended),
            _ => time,
        }
    }
}

/// A deadline that may repeat.
#[derive(Clone, Copy, Default)]
pub(crate) struct Timer {
    pub due: Option<u64>,
    pub interval: u64,
}

impl Timer {
    /// How often it has come due since this was last asked.
    pub fn expirations(&mut self, now: u64) -> u64 {
        let Some(due) = self.due.take_if(|due| *due <= now) else { return 0 };
        let Some(missed) = (now - due).checked_div(self.interval) else { return 1 };
        self.due = Some(due.saturating_add((missed + 1).saturating_mul(self.interval)));
        missed + 1
    }

    pub fn remaining(&self, now: u64) -> u64 {
        self.due.map_or(0, |due| due.saturating_sub(now).max(1))
    }
}

pub(crate) fn timespec(nanos: u64) -> [u64; 2] {
    [nanos / SECOND, nanos % SECOND]
}

pub(super) fn timeval(nanos: u64) -> [u64; 2] {
    [nanos / SECOND, nanos % SECOND / 1_000]
}

impl Kernel {
    /// Reads a `timespec`, whose unit is 1, or a `timeval`, whose unit is 1,000.
    pub fn read_time(&self, address: u64, unit: u64) -> Result<u64> {
        let [seconds, fraction]: [u64; 2] = self.memory().read(address)?;
        if seconds > i64::MAX as u64 || fraction >= SECOND / unit {
            return Err(EINVAL);
        }
        Ok(seconds.saturating_mul(SECOND).saturating_add(fraction * unit))
    }

    /// Gives the present system call a deadline, on its first try.
    #[inline]
    pub fn set_deadline(&mut self, deadline: impl FnOnce(&Kernel) -> Result<u64>) -> Result<()> {
        if self.call().deadline.is_none() {
            self.call().deadline = Some(deadline(self)?);
        }
        Ok(())
    }

    /// Gives it the `timespec` at this address as its deadline. That is worked out again on each
    /// try, so that the call does not end early if the clock has been set back.
    pub fn set_deadline_on(&mut self, clock: i32, address: u64) -> Result<()> {
        let time = match self.call().absolute_time {
            Some((_, time)) => time,
            None => self.read_time(address, 1)?,
        };
        let deadline = Some(self.clock.at(clock, time));
        (self.call().absolute_time, self.call().deadline) = (Some((clock, time)), deadline);
        Ok(())
    }

    /// Gives it a deadline on its first try, from a `timespec` or `timeval` that is a timeout. A null pointer means none.
    pub fn set_timeout(&mut self, address: u64, unit: u64) -> Result<()> {
        self.set_deadline(|kernel| match address {
            0 => Ok(NEVER),
            _ => Ok(kernel.clock.after(kernel.read_time(address, unit)?)),
        })
    }

    /// The same, from milliseconds. The deadline is rounded up to a whole millisecond. Otherwise an
    /// event loop would keep the fraction of the last packet's arrival for ever, and one changed
    /// delay would change the luck of everything after it.
    #[inline]
    pub fn set_timeout_in_millis(&mut self, millis: i32) -> Result<()> {
        if millis > 0 && self.call().deadline.is_none() {
            self.call().ends_at_reading = self.clock.reading + millis as u64 * 1_000_000;
        }
        self.set_deadline(|kernel| match u64::try_from(millis) {
            Ok(0) => Ok(0),
            Ok(millis) => {
                Ok((kernel.clock.monotonic + millis * 1_000_000).next_multiple_of(1_000_000))
            }
            Err(_) => Ok(NEVER),
        })
    }

    /// Readings run a little ahead of the simulator's clock, and a timeout must not seem early.
    pub(super) fn catch_up_with_timeout(&mut self) {
        let ends_at = self.call().ends_at_reading;
        if ends_at > self.clock.reading {
            self.clock.reading = ends_at;
            self.clock.offer(&self.arena.processor);
        }
    }

    /// The time left until the present call's deadline.
    pub fn time_left(&mut self) -> u64 {
        self.call().deadline.unwrap_or(0).saturating_sub(self.clock.reading)
    }

    pub(super) fn spend_cpu_time(&mut self, nanos: u64) {
        self.thread().cpu_time += nanos;
        self.process_mut().cpu_time += nanos;
    }

    /// A negative clock holds the complement of an ID, and a bit that is set if that is a thread's.
    fn cpu_clock(&self, clock: i32) -> Option<u64> {
        let id = if clock < 0 { !(clock >> 3) } else { 0 };
        Some(match (clock == libc::CLOCK_THREAD_CPUTIME_ID || clock & 4 != 0, id) {
            (true, 0) => self.threads[self.current].cpu_time,
            (true, _) => self.threads.iter().find(|(_, it)| it.tid == id as u32)?.1.cpu_time,
            (false, _) => self.processes[self.process_named(id).ok()?].cpu_time,
        })
    }

    fn read_clock(&mut self, clock: i32) -> Result<u64> {
        use libc::*;
        self.clock.reading += 1;
        self.clock.withheld = self.vary_slice().unwrap_or(0) % FREE_READINGS;
        self.clock.offer(&self.arena.processor);
        match clock {
            CLOCK_REALTIME | CLOCK_REALTIME_COARSE | CLOCK_TAI => Ok(self.clock.wall()),
            CLOCK_MONOTONIC | CLOCK_MONOTONIC_RAW | CLOCK_MONOTONIC_COARSE => {
                Ok(self.clock.reading)
            }
            CLOCK_BOOTTIME => Ok(self.clock.on(clock)),
            CLOCK_PROCESS_CPUTIME_ID | CLOCK_THREAD_CPUTIME_ID | ..0 => {
                self.spend_cpu_time(1_000);
                self.cpu_clock(clock).ok_or(crate::errno::EINVAL)
            }
            _ => Err(crate::errno::EINVAL),
        }
    }

    pub(super) fn clock_gettime(&mut self, clock: i32, out: u64) -> Answer {
        if matches!(clock, 0 | 1 | 4..=6) {
            // Such a call gets here only when the free readings have run out.
            self.charge(FREE_READINGS * 2);
        }
        let time = self.read_clock(clock)?;
        self.memory().write(out, timespec(time))?;
        Ok(0)
    }

    pub(super) fn gettimeofday(&mut self, out: u64, zone: u64) -> Answer {
        let time = self.read_clock(libc::CLOCK_REALTIME)?;
        self.memory().write_if_asked(out, timeval(time))?;
        self.memory().write_if_asked(zone, 0u64)?;
        Ok(0)
    }

    pub(super) fn time(&mut self, out: u64) -> Answer {
        let seconds = self.clock.wall() / SECOND;
        self.memory().write_if_asked(out, seconds)?;
        Ok(seconds)
    }

    /// The virtual processor runs at 1 GHz.
    pub(super) fn read_cycle_counter(&mut self, with_processor_number: bool) {
        let cycles = self.read_clock(libc::CLOCK_MONOTONIC).unwrap_or_default();
        let registers = &mut self.thread().registers;
        (registers.rax, registers.rdx) = (cycles & 0xffff_ffff, cycles >> 32);
        if with_processor_number {
            self.thread().registers.rcx = self.processor_number().into();
        }
    }

    pub(super) fn setitimer(&mut self, which: i32, new: u64, old: u64) -> Answer {
        let is_real = which == libc::ITIMER_REAL;
        if !is_real && new != 0 && self.read_time(new + 16, 1_000)? > 0 {
            return super::unsupported("a timer of CPU time");
        }
        let timer = if is_real { self.process().alarm } else { Timer::default() };
        let remaining = timer.remaining(self.clock.monotonic);
        self.memory().write_if_asked(old, [timeval(timer.interval), timeval(remaining)])?;
        if new != 0 && is_real {
            let (interval, first) = (self.read_time(new, 1_000)?, self.read_time(new + 16, 1_000)?);
            let due = (first > 0).then(|| self.clock.after(first));
            self.process_mut().alarm = Timer { due, interval };
        }
        Ok(0)
    }

    pub(super) fn alarm(&mut self, seconds: u32) -> Answer {
        let due = (seconds > 0).then(|| self.clock.after(u64::from(seconds) * SECOND));
        let earlier = std::mem::replace(&mut self.process_mut().alarm, Timer { due, interval: 0 });
        Ok((earlier.remaining(self.clock.monotonic) + SECOND / 2) / SECOND)
    }
}

impl Running<'_> {
    /// Catches up with the simulator's clocks, which a blocking disk call or a pause moves on. Says
    /// whether the process is still running.
    #[inline]
    pub(super) fn read_clocks(&mut self) -> bool {
        let Kernel { clock, arena, is_halted, .. } = &mut *self.kernel;
        let Some((monotonic, wall)) = machine(self.host).clocks().filter(|_| !*is_halted) else {
            *is_halted = true;
            return false;
        };
        clock.monotonic = monotonic.0.as_micros() * 1_000;
        clock.reading = clock.reading.max(clock.monotonic);
        clock.wall_offset = (wall.0 as u64).wrapping_mul(1_000).wrapping_sub(clock.monotonic);
        clock.suspended = machine(self.host).time_suspended().as_micros() * 1_000;
        clock.booted_at.get_or_insert(clock.wall());
        clock.offer(&arena.processor);
        true
    }

    pub(super) fn sleep(&mut self, clock: i32, flags: i32, time: u64, remaining: u64) -> Answer {
        if !matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_MONOTONIC | libc::CLOCK_BOOTTIME) {
            return fail(EINVAL);
        }
        if flags & libc::TIMER_ABSTIME != 0 {
            self.set_deadline_on(clock, time)?;
        } else if clock == libc::CLOCK_BOOTTIME {
            let end = self.clock.on(clock).saturating_add(self.read_time(time, 1)?);
            self.call().absolute_time.get_or_insert((clock, end));
            self.set_deadline_on(clock, time)?;
        } else {
            self.set_deadline(|kernel| Ok(kernel.clock.after(kernel.read_time(time, 1)?.max(1))))?;
        }
        if flags & libc::TIMER_ABSTIME == 0 && self.has_signal() {
            let left = timespec(self.time_left());
            self.memory().write_if_asked(remaining, left)?;
        }
        self.wait_or(Wait::Sleep, Ok(0))
    }

    /// The simulator also fires the timer early, when one of the clocks has jumped.
    pub fn timer_fired(&mut self) {
        self.clock.timer_due = None;
        let Kernel { threads, clock, .. } = &mut *self.kernel;
        for (_, thread) in threads.iter_mut().filter(|(_, it)| it.wakes_at != NEVER) {
            if let Some((on, time)) = thread.call.as_ref().and_then(|call| call.absolute_time) {
                thread.wakes_at = thread.wakes_at.min(clock.at(on, time));
            }
        }
        self.wake_overdue();
        self.expire_timer_descriptors();
        self.expire_posix_timers();
        let now = self.clock.monotonic;
        for process in self.processes.find_all(|it| it.alarm.due.is_some_and(|due| due <= now)) {
            if self.processes.get_mut(process).is_some_and(|it| it.alarm.expirations(now) > 0) {
                let info = super::signal_frames::info(libc::SIGALRM, libc::SI_KERNEL, 0);
                self.signal_process(process, info);
            }
        }
    }

    /// Asks the host for an event at the earliest deadline.
    #[inline]
    pub(super) fn set_timer(&mut self) {
        let mut due = self.io.next_timer();
        for (_, thread) in self.threads.iter() {
            due = due.min(thread.wakes_at);
        }
        for (_, process) in self.processes.iter() {
            due = due.min(process.next_alarm().unwrap_or(NEVER));
        }
        if due == NEVER {
            self.check_for_total_deadlock();
        } else if self.clock.timer_due.replace(due) != Some(due) {
            let after = due.saturating_sub(self.clock.monotonic).min(TIMER_MAX).div_ceil(1_000);
            self.host.set_timer(TimerId(0), Span::micros(after));
        }
    }
}
