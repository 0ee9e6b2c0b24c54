//! The timers of `timer_create` that signal their process, or only count down.

use super::time::{Timer, timespec};
use super::{Answer, GuestProcess, Kernel, Running, Stop, unsupported};
use crate::errno::{EINVAL, ENOSYS, Result};

#[derive(Clone, Copy)]
pub(super) struct PosixTimer {
    clock: i32,
    signal: Option<i32>,
    /// What the signal's handler gets as `si_value`.
    value: u64,
    timer: Timer,
    /// How many expirations its latest signal stands for, besides the first.
    overruns: u64,
}

impl GuestProcess {
    /// When its alarm or any of its timers is next due.
    #[inline]
    pub(super) fn next_alarm(&self) -> Option<u64> {
        let timers = self.signals.timers.iter().flatten();
        timers.filter_map(|it| it.timer.due).chain(self.alarm.due).min()
    }
}

impl Kernel {
    pub(super) fn timer_create(&mut self, clock: i32, event: u64, out: u64) -> Answer {
        let timers = &self.process().signals.timers;
        let id = timers.iter().position(Option::is_none).unwrap_or(timers.len());
        let (value, [signal, how]) = match event {
            0 => (id as u64, [libc::SIGALRM, libc::SIGEV_SIGNAL]),
            _ => (self.memory().read(event)?, self.memory().read(event + 8)?),
        };
        let signal = match how {
            libc::SIGEV_NONE => None,
            libc::SIGEV_SIGNAL if (1..=64).contains(&signal) => Some(signal),
            libc::SIGEV_THREAD_ID => return Err(Stop::Refused(ENOSYS)),
            _ => return Err(EINVAL.into()),
        };
        // Linux queues a signal for each timer, but here signals of one number merge.
        let is_shared = signal.is_some() && timers.iter().flatten().any(|it| it.signal == signal);
        if is_shared || !matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_MONOTONIC) {
            return Err(Stop::Refused(ENOSYS));
        }
        self.memory().write(out, id as i32)?;
        let timers = &mut self.process_mut().signals.timers;
        timers.resize(timers.len().max(id + 1), None);
        timers[id] =
            Some(PosixTimer { clock, signal, value, timer: Timer::default(), overruns: 0 });
        Ok(0)
    }

    fn posix_timer(&mut self, id: i32) -> Result<&mut PosixTimer> {
        let timers = &mut self.process_mut().signals.timers;
        timers.get_mut(id as usize).and_then(Option::as_mut).ok_or(EINVAL)
    }

    /// With no `new`, this is `timer_gettime`.
    pub(super) fn timer_settime(&mut self, id: i32, flags: i32, new: u64, old: u64) -> Answer {
        let PosixTimer { clock, timer, .. } = *self.posix_timer(id)?;
        if new != 0 {
            let (interval, first) = (self.read_time(new, 1)?, self.read_time(new + 16, 1)?);
            let due = match (flags & libc::TIMER_ABSTIME, clock) {
                _ if first == 0 => None,
                (0, _) => Some(self.clock.after(first)),
                (_, libc::CLOCK_MONOTONIC) => Some(first),
                _ => return unsupported("a time of day"),
            };
            let own = self.posix_timer(id)?;
            (own.timer, own.overruns) = (Timer { due, interval }, 0);
        }
        let remaining = timer.remaining(self.clock.monotonic);
        self.memory().write_if_asked(old, [timespec(timer.interval), timespec(remaining)])?;
        Ok(0)
    }

    pub(super) fn timer_getoverrun(&mut self, id: i32) -> Answer {
        Ok(self.posix_timer(id)?.overruns)
    }

    pub(super) fn timer_delete(&mut self, id: i32) -> Answer {
        self.posix_timer(id)?;
        self.process_mut().signals.timers[id as usize] = None;
        Ok(0)
    }
}

impl Running<'_> {
    pub(super) fn expire_posix_timers(&mut self) {
        let now = self.clock.monotonic;
        for process in self.processes.find_all(|it| it.next_alarm().is_some_and(|due| due <= now)) {
            for id in 0..self.processes[process].signals.timers.len() {
                let signals = &mut self.processes[process].signals;
                let Some(own) = &mut signals.timers[id] else { continue };
                let count = own.timer.expirations(now);
                let Some(signal) = own.signal.filter(|_| count > 0) else { continue };
                let is_pending = signals.pending & super::signals::bit(signal) != 0;
                let overruns = if is_pending { own.overruns + count } else { count - 1 };
                own.overruns = overruns.min(i32::MAX as u64);
                let mut info = super::signal_frames::info(signal, libc::SI_TIMER, 0);
                (info[2], info[3]) = (own.overruns << 32 | id as u64, own.value);
                // One that is pending already gets the new count of overruns.
                signals.infos.insert(signal, info);
                self.signal_process(process, info);
            }
        }
    }
}
