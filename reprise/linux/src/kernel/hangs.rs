//! Tells an endless loop from a long computation.
//!
//! No amount of work shows that a loop is endless, so a hang needs evidence: the code has no way
//! out, or the whole process comes back to a state that it has been in. A thread is examined at
//! fixed counts of its turns, so every machine finds the same. Production has no hooks, so here a hook
//! is no system call, unless it fires. `journal/hangs-by-evidence.md` has the rules that were rejected.

use super::polling::Polling;
use super::scheduler::{ENDLESS_LOOP_MAX, TIME_SLICE, TURNS_PER_SLICE};
use super::{Kernel, NEVER, Running, Wait};
use crate::loader::Landing;
use crate::sys::switch::{Exit, Registers};
use crate::{LongComputation, Report, Stack};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

/// A thread is first watched turn by turn after so many time slices. One that is stuck is watched
/// again after each such number.
pub(super) const SLICES_TO_WATCH: u32 = 64;
/// A watched turn takes about a hundred times as long, so only one in so many is.
const TURNS_PER_WATCHED_TURN: u64 = 1 << 10;
const WATCHED_TURNS_MAX: u64 = 1 << 23;
/// After so many, a loop that may or may not end makes the run unsupported.
const TURNS_MAX: u64 = 1 << 35;

/// What a thread has computed since it last waited for something.
#[derive(Default)]
pub(super) struct Computation {
    slices: u32,
    /// When it was first found to be in a loop that it cannot end itself.
    stuck_since: Option<u64>,
    /// Whether it only repeated itself when its turns were last watched.
    repeats: bool,
    /// Its time slices since it last made a system call, or was taken to wait for other code.
    silent_slices: u32,
    /// Whether it is next to be watched, a preemption point at a time.
    pub is_spin_suspect: bool,
    /// Lives for as long as the [`LongComputation`] that was emitted goes on.
    announced: Option<Rc<Cell<bool>>>,
    pub polling: Polling,
}

impl Computation {
    pub fn is_stuck(&self) -> bool {
        self.stuck_since.is_some()
    }

    #[inline]
    pub fn end_silence(&mut self) {
        (self.silent_slices, self.repeats, self.announced) = (0, false, None);
    }
}

/// Where a watched thread is stopped.
#[derive(Clone, Copy, Default)]
pub(super) enum Stride {
    #[default]
    Turn,
    PreemptionPoint,
    Yield,
}

impl Stride {
    fn exit(self) -> Exit {
        match self {
            Stride::Turn => Exit::Turns,
            Stride::PreemptionPoint => Exit::Countdown,
            Stride::Yield => Exit::Syscall,
        }
    }
}

/// What was seen of a thread that was stopped at every turn.
#[derive(Default)]
struct Watched {
    /// Where its turns were counted, each place with its highest stack pointer there.
    places: BTreeMap<u64, u64>,
    /// Whether its registers and all of its process's memory came back to what they had been.
    repeats: bool,
}

pub(super) fn are_alike(a: &Registers, b: &Registers) -> bool {
    (a.rip, a.by_number(), a.flags) == (b.rip, b.by_number(), b.flags)
        && a.floats.portable().0 == b.floats.portable().0
}

impl Kernel {
    fn other_threads(&self) -> impl Iterator<Item = &super::Thread> {
        self.threads.iter().filter(|(id, _)| *id != self.current).map(|(_, it)| &**it)
    }

    /// Whether other code of the node may run, without the current thread's doing.
    pub(super) fn may_be_interrupted(&self) -> bool {
        let waits_for_ever = |it: &super::Thread| {
            matches!(it.wait, Some(Wait::Futex { .. } | Wait::Child)) && it.wakes_at == NEVER
        };
        !self.other_threads().all(waits_for_ever) || self.process().next_alarm().is_some()
    }

    /// The current thread's stack from the frame that holds a loop. Tail calls can spread a loop
    /// over several functions, so it goes by the first of their names.
    fn stack_of_loop(&self, depth: usize, instructions: &[u64]) -> Stack {
        let mut stack = self.stack_of_computation();
        let depth = depth.min(stack.frames.len().saturating_sub(1));
        stack.frames.drain(..depth);
        let file = self.frames(self.current).nth(depth).map(|(module, _)| module.base);
        let own = instructions
            .iter()
            .filter(|&&it| self.memory().module_at(it).map(|it| it.base) == file);
        let first = own.filter_map(|&it| self.function_at(self.current, it)).min();
        if let Some((frame, function)) = stack.frames.first_mut().zip(first) {
            frame.function = function;
        }
        stack
    }

    /// The loop that the current thread is in, if no path leads from there to a system call.
    fn loop_with_no_way_out(&self) -> Option<Stack> {
        let returns = self.frames(self.current).skip(1).map(|(it, call)| it.base + call + 1);
        let rip = self.threads[self.current].registers.rip;
        for (depth, address) in std::iter::once(rip).chain(returns).enumerate() {
            let code = self.silent_code_from(address).filter(|it| !it.jumps_through_pointers)?;
            if !code.may_return {
                return Some(self.stack_of_loop(depth, &code.instructions));
            }
        }
        None
    }

    /// The outermost loop that was seen to turn.
    fn outermost_loop(&self, watched: &Watched) -> Stack {
        let top = watched.places.values().copied().max().unwrap_or(0);
        let places = watched.places.iter().filter(|&(_, &stack_pointer)| stack_pointer == top);
        let loops = places.filter_map(|(&place, _)| self.silent_code_from(place));
        let closed = loops.filter(|code| !code.may_return).flat_map(|code| code.instructions);
        self.stack_of_loop(self.frames_below(self.current, top), &Vec::from_iter(closed))
    }

    /// Where in its loop the current thread has just counted a turn, and its stack pointer there.
    fn place_of_turn(&self) -> (u64, u64) {
        let Registers { rip, rsp, .. } = self.threads[self.current].registers;
        let module = self.memory().module_at(rip);
        if module.is_some_and(|it| it.executable.is_count_in_call(rip - it.base)) {
            (self.memory().read(rsp).unwrap_or(rip), rsp + 8)
        } else {
            (rip, rsp)
        }
    }
}

impl Running<'_> {
    /// Called when the current thread has made a time slice of turns. It may run the thread on, and
    /// gives its latest exit.
    #[cold]
    pub(super) fn check_for_hang(&mut self) -> Exit {
        self.rely_on_counts();
        let computation = &mut self.thread().computation;
        computation.slices += 1;
        let (slices, stuck_since) = (computation.slices, computation.stuck_since);
        if slices >= SLICES_TO_WATCH {
            self.machine().note_long_computation();
        }
        let is_due = slices.is_power_of_two()
            || stuck_since.is_some() && slices.is_multiple_of(SLICES_TO_WATCH);
        if !is_due {
            return Exit::Turns;
        }
        let (turns, now) = (u64::from(slices) * TURNS_PER_SLICE, self.clock.monotonic);
        let is_overdue = stuck_since.is_some_and(|since| now >= since + ENDLESS_LOOP_MAX);
        self.thread().computation.stuck_since.get_or_insert(now);

        if let Some(stack) = self.loop_with_no_way_out() {
            // A program may wait in such a loop for its alarm's handler.
            if !self.may_be_interrupted() || is_overdue && self.process().next_alarm().is_none() {
                self.halt(&Report::Hung { stack });
            }
            return Exit::Turns;
        }
        let to_watch = if slices < SLICES_TO_WATCH { 0 } else { turns / TURNS_PER_WATCHED_TURN };
        let (watched, exit) = self.watch(Stride::Turn, to_watch.min(WATCHED_TURNS_MAX));
        self.thread().computation.repeats = watched.repeats;
        if watched.repeats {
            if is_overdue && !self.may_be_interrupted() {
                self.halt(&Report::Hung { stack: self.outermost_loop(&watched) });
            }
            return exit;
        }
        self.thread().computation.stuck_since = None;
        if turns >= TURNS_MAX {
            self.halt(&Report::StillComputing { stack: self.outermost_loop(&watched) });
        }
        exit
    }

    /// Called when preemption points have used up the current thread's time slice. Those lie in
    /// loops that wait for flags and locks, so the thread may be waiting for any code that can run.
    pub(super) fn note_slice_of_spinning(&mut self) {
        self.note_slice(self.may_be_interrupted());
        self.note_polling(Stride::PreemptionPoint);
        let computation = &mut self.thread().computation;
        let slices = computation.silent_slices;
        computation.is_spin_suspect = slices >= SLICES_TO_WATCH && slices.is_power_of_two();
    }

    pub(super) fn note_slice_of_turns(&mut self) {
        let is_waiting = self.thread().computation.repeats && self.may_be_interrupted();
        self.note_slice(is_waiting);
        self.note_polling(Stride::Turn);
    }

    fn note_slice(&mut self, is_waiting: bool) {
        let computation = &mut self.thread().computation;
        computation.silent_slices += 1;
        if is_waiting {
            (computation.silent_slices, computation.announced) = (0, None);
        } else if computation.silent_slices == SLICES_TO_WATCH {
            let is_awaited = Rc::downgrade(computation.announced.insert(Rc::default()));
            let stack = self.stack(self.current);
            self.host.emit(&LongComputation { stack, may_be_idle: false, is_awaited });
        }
    }

    /// Runs a thread that has been spinning alone for long, and gives its latest exit.
    #[cold]
    pub(super) fn check_spin_for_hang(&mut self) -> Exit {
        let computation = &mut self.thread().computation;
        computation.is_spin_suspect = false;
        let points = u64::from(computation.silent_slices) * TIME_SLICE / TURNS_PER_WATCHED_TURN;
        let (watched, exit) = self.watch(Stride::PreemptionPoint, points.min(WATCHED_TURNS_MAX));
        // The flag may be one that the handler of SIGTERM sets.
        let may_be_told = self.may_be_interrupted() || self.process().signals.awaits_requests();
        if watched.repeats && !may_be_told {
            self.halt(&Report::Hung { stack: self.outermost_loop(&watched) });
        }
        exit
    }

    /// Runs the current thread for one stride, or fails with the other exit that it has first.
    pub(super) fn take_stride(&mut self, stride: Stride) -> Result<(), Exit> {
        loop {
            let exit = match stride {
                Stride::Turn => {
                    self.arena.processor.allow_turns(1);
                    self.run_guest()
                }
                Stride::PreemptionPoint => self.run_to_preemption_point(),
                Stride::Yield => self.run_guest(),
            };
            match exit {
                Exit::Syscall if exit == stride.exit() && self.thread().is_yielding() => {
                    self.thread().registers.rax = 0;
                    return Ok(());
                }
                Exit::Syscall if self.thread().is_at_hook() => return self.stride_over_hook(),
                Exit::Turns | Exit::Countdown if exit == stride.exit() => return Ok(()),
                Exit::Fault { signal: libc::SIGILL, .. }
                    if matches!(
                        self.land_in_patch(),
                        Some(Landing::GoOn(_) | Landing::GoOnWaiting(_))
                    ) => {}
                _ => return Err(exit),
            }
        }
    }

    /// Runs the current thread a stride at a time, until it repeats itself or has another exit.
    fn watch(&mut self, stride: Stride, turns: u64) -> (Watched, Exit) {
        let (mut watched, mut exit, mut turn) = (Watched::default(), stride.exit(), 0);
        // Brent's search for a cycle. Memory is slow to hash, so few states of the registers are
        // tried, and it is hashed only at the first two returns to each.
        let (mut earlier, mut hashes) = (self.thread().registers.clone(), Vec::new());
        while turn < turns && !watched.repeats {
            if let Err(other) = self.take_stride(stride) {
                exit = other;
                break;
            }
            turn += 1;
            let (place, stack_pointer) = self.place_of_turn();
            let highest = watched.places.entry(place).or_default();
            *highest = stack_pointer.max(*highest);
            if hashes.len() < 2 && are_alike(&earlier, &self.thread().registers) {
                hashes.push(self.memory().hash_of_data());
                watched.repeats = matches!(hashes[..], [first, second] if first == second);
            } else if turn.is_power_of_two() && turn.ilog2().is_multiple_of(4) {
                (earlier, hashes) = (self.thread().registers.clone(), Vec::new());
            }
        }
        self.arena.processor.allow_turns(TURNS_PER_SLICE);
        (watched, exit)
    }

    /// The watchdog has stopped the current thread. That goes by CPU time, so it is no evidence.
    pub(super) fn report_lack_of_time(&mut self) {
        self.rely_on_counts();
        let stack = self.stack(self.current);
        match self.loop_with_no_way_out() {
            Some(stack) if self.process().next_alarm().is_none() => {
                self.halt(&Report::Hung { stack })
            }
            // On Linux other threads would have had their turns by now, and might have ended the loop.
            _ if self.may_be_interrupted() && self.thread().computation.slices == 0 => {
                let call = "a switch of threads in a loop that only computes";
                self.halt_as_unsupported(call.into(), stack);
            }
            _ => self.halt(&Report::StillComputing { stack }),
        }
    }
}
