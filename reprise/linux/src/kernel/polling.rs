//! Threads that spin while other code can run.
//!
//! Such a thread may be an idle worker, or may wait for something that never comes, and nothing
//! proves which. So the checks are told of it, and can keep the run going until it shows a sign of
//! life: a system call of its own, or jobs done in memory. See `journal/hangs-by-evidence.md`.

use super::Running;
use super::hangs::{SLICES_TO_WATCH, Stride, are_alike};
use super::scheduler::TURNS_PER_SLICE;
use crate::LongComputation;
use crate::sys::switch::Exit;
use std::cell::Cell;
use std::rc::Rc;

/// A loop may change memory once while it settles, as when its backoff reaches a limit.
const JOBS_MIN: u32 = 2;
const STRIDES_PER_LAP: u32 = 840;
/// Nanoseconds between two looks at a thread. Each hashes its process's memory three times.
const LOOK_INTERVAL: u64 = 20_000_000;
/// A signal's handler that has made so many system calls has left by `longjmp`.
const HANDLER_CALLS_MAX: u32 = 256;

/// A stretch in which a thread has made no system call, other than to yield or in a handler.
#[derive(Default)]
struct Stretch {
    slices: u32,
    stride: Stride,
    /// Lives for as long as the stretch, and says whether the run is waiting for its end.
    announced: Option<Rc<Cell<bool>>>,
    jobs: u32,
    next_look: u64,
    was_idle: bool,
}

#[derive(Default)]
pub(super) struct Polling {
    stretch: Stretch,
    /// The stretch that a handler has interrupted, and the system calls since.
    interrupted: Option<(Stretch, u32)>,
}

impl Polling {
    #[inline]
    pub fn note_call(&mut self) {
        self.stretch = Stretch::default();
        self.interrupted.take_if(|(_, calls)| {
            *calls += 1;
            *calls > HANDLER_CALLS_MAX
        });
    }

    pub fn enter_handler(&mut self) {
        if self.stretch.slices > 0 {
            self.interrupted = Some((std::mem::take(&mut self.stretch), 0));
        }
    }

    pub fn leave_handler(&mut self) {
        self.stretch = self.interrupted.take().unwrap_or_default().0;
    }

    #[inline]
    pub fn is_due_for_a_look(&self, now: u64) -> bool {
        self.stretch.announced.as_ref().is_some_and(|it| it.get()) && now >= self.stretch.next_look
    }

    /// An idle thread runs only when it is looked at, so that none of its jobs is missed.
    pub fn rests_until(&self) -> u64 {
        if self.stretch.was_idle { self.stretch.next_look } else { 0 }
    }
}

impl Running<'_> {
    /// Called when strides of some kind have used up the current thread's time on the processor.
    pub(super) fn note_polling(&mut self, stride: Stride) {
        let stretch = &mut self.thread().computation.polling.stretch;
        (stretch.slices, stretch.stride) = (stretch.slices + 1, stride);
        if stretch.slices == SLICES_TO_WATCH {
            let is_awaited = Rc::downgrade(stretch.announced.insert(Rc::default()));
            let stack = self.stack(self.current);
            self.host.emit(&LongComputation { stack, may_be_idle: true, is_awaited });
        }
    }

    /// Runs the current thread for two laps. It has done a job if it changes memory in the first,
    /// and only repeats itself in the second: it would never have stirred without other code's doing.
    /// Fails with any exit that cuts this short.
    #[cold]
    pub(super) fn look_for_a_job(&mut self) -> Result<(), Exit> {
        let next_look = self.clock.monotonic + LOOK_INTERVAL;
        let stretch = &mut self.thread().computation.polling.stretch;
        (stretch.next_look, stretch.was_idle) = (next_look, false);
        let stride = stretch.stride;
        if !self.may_be_interrupted() {
            return Ok(());
        }
        let before = self.memory().hash_of_data();
        self.run_lap(stride)?;
        let (registers, after) = (self.thread().registers.clone(), self.memory().hash_of_data());
        self.run_lap(stride)?;
        let is_idle = are_alike(&registers, &self.thread().registers)
            && self.memory().hash_of_data() == after;

        let stretch = &mut self.thread().computation.polling.stretch;
        stretch.was_idle = is_idle;
        stretch.jobs += u32::from(is_idle && before != after);
        if stretch.jobs == JOBS_MIN {
            *stretch = Stretch::default();
        }
        Ok(())
    }

    /// Runs the current thread for many strides, and then until it is back where it was.
    fn run_lap(&mut self, stride: Stride) -> Result<(), Exit> {
        let place = |it: &mut Self| (it.thread().registers.rip, it.thread().registers.rsp);
        let start = place(self);
        let mut result = Ok(());
        for count in 1..=2 * STRIDES_PER_LAP {
            result = self.outside_the_slice(|it| it.take_stride(stride));
            if result.is_err() || count >= STRIDES_PER_LAP && place(self) == start {
                break;
            }
        }
        self.arena.processor.allow_turns(TURNS_PER_SLICE);
        result
    }
}
