//! Threads that poll by sleeping for microseconds, as Go's runtime does throughout each sync.
//!
//! While nothing else runs on its machine, such a thread can see only that time has passed. So it
//! is woken later and later, as Linux may do too. As soon as another thread runs, it is back on its
//! own beat, so it still meets every state that the others leave. See `journal/cheaper-executables.md`.

use super::{Kernel, ThreadId, Wait};

/// In nanoseconds. Linux itself adds this much to any sleep.
const SHORT_SLEEP_MAX: u64 = 50_000;
const LATENESS_MAX: u64 = 200_000;
const PUNCTUAL_SLEEPS: u64 = 2;

/// Short sleeps of one thread, with no other thread's turn or system call between them.
#[derive(Clone, Copy)]
pub(super) struct ShortSleeps {
    thread: ThreadId,
    count: u64,
    /// The latest one's start, and the length that was asked for.
    began: u64,
    length: u64,
}

impl Kernel {
    /// Called when the current thread has begun to wait.
    pub(super) fn stretch_short_sleep(&mut self) {
        let (thread, began) = (self.current, self.clock.monotonic);
        let length = self.thread().wakes_at.saturating_sub(began).max(1);
        let count = self.scheduler.short_sleeps.take().map_or(1, |it| it.count + 1);
        if self.thread().wait == Some(Wait::Sleep) && length <= SHORT_SLEEP_MAX {
            self.scheduler.short_sleeps = Some(ShortSleeps { thread, count, began, length });
            let lateness = count.saturating_sub(PUNCTUAL_SLEEPS) * SHORT_SLEEP_MAX;
            self.thread().wakes_at += lateness.min(LATENESS_MAX);
        }
    }

    /// Called before the current thread runs, and before each of its system calls.
    #[inline]
    pub(super) fn note_activity(&mut self) {
        let Some(ShortSleeps { thread, began, length, .. }) = self.scheduler.short_sleeps else {
            return;
        };
        let call = self.thread().registers.rax as i64;
        if thread == self.current && matches!(call, libc::SYS_nanosleep | libc::SYS_clock_nanosleep)
        {
            return;
        }
        self.scheduler.short_sleeps = None;
        if let Some(sleeper) =
            self.threads.get_mut(thread).filter(|it| it.wait == Some(Wait::Sleep))
        {
            let slept = (self.clock.monotonic - began).max(1);
            sleeper.wakes_at = sleeper.wakes_at.min(began + slept.next_multiple_of(length));
        }
    }
}
