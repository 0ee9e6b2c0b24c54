//! A thread that only computes: whether to interrupt it, and if the watchdog has stopped it, which
//! function holds its loop and whether that is a hang.

use super::{Kernel, NEVER, Running};
use crate::sys::switch::Exit;
use crate::{Report, Stack};
use iced_x86::FlowControl;
use std::collections::{BTreeMap, BTreeSet};

/// A function that has not returned after so many more of the watchdog's signals holds the loop.
const SIGNALS_PER_FUNCTION: u32 = 8;
/// The watchdog gives up on the whole simulator not long after so many.
const SIGNALS_MAX: u32 = 32;
/// Nothing is mapped here, so a return to it faults.
const TRAP: u64 = 8;
/// So many time slices take about one simulated second.
const SLICES_ON_TRUST: u32 = 512;

impl Kernel {
    /// Whether every path from an address comes back to it, if the functions that it calls return.
    fn has_no_way_out(&self, start: u64) -> bool {
        self.cycle_through(start, false).is_some()
    }

    /// The instructions on the paths that lead from an address back to it. If some path does not,
    /// there is no answer unless `may_be_left`.
    fn cycle_through(&self, start: u64, may_be_left: bool) -> Option<BTreeSet<u64>> {
        const INSTRUCTIONS_MAX: usize = 100_000;
        let skip_count = |address: u64| {
            let module = self.memory().module_at(address);
            module.map_or(address, |it| it.base + it.executable.skip_count(address - it.base))
        };
        let start = skip_count(start);
        let (mut sources, mut unvisited) = (BTreeMap::from([(start, Vec::new())]), vec![start]);
        while let Some(address) = unvisited.pop() {
            let instruction = self.instruction_at(address);
            let (next, target) = (instruction.next_ip(), instruction.near_branch_target());
            let successors = match instruction.flow_control() {
                _ if sources.len() > INSTRUCTIONS_MAX => return None,
                FlowControl::Next | FlowControl::Call | FlowControl::IndirectCall => vec![next],
                FlowControl::ConditionalBranch => vec![next, target],
                FlowControl::UnconditionalBranch => vec![target],
                _ if may_be_left => Vec::new(),
                _ => return None,
            };
            for successor in successors.into_iter().map(skip_count) {
                unvisited.extend((!sources.contains_key(&successor)).then_some(successor));
                sources.entry(successor).or_default().push(address);
            }
        }
        let (mut returning, mut unvisited) = (BTreeSet::from([start]), vec![start]);
        while let Some(address) = unvisited.pop() {
            unvisited.extend(sources[&address].iter().filter(|&&it| returning.insert(it)));
        }
        (may_be_left || returning.len() == sources.len()).then_some(returning)
    }

    /// Whether time alone would make some other code of the node run.
    fn has_deadlines(&self) -> bool {
        self.threads.iter().any(|(id, it)| id != self.current && it.wakes_at != NEVER)
            || self.process().alarm.due.is_some()
            || self.io.next_timer() != NEVER
    }

    /// Whether other code should run now, since it might end the current thread's loop. A loop that
    /// goes on, and seems to be endless, is left to the watchdog.
    pub(super) fn should_interrupt_loop(&self, another_is_runnable: bool) -> bool {
        let thread = &self.threads[self.current];
        if thread.busy_slices < SLICES_ON_TRUST {
            return self.threads.iter().nth(1).is_some() || self.has_deadlines();
        }
        let returns = self.frames(self.current).skip(1).map(|(it, call)| it.base + call + 1);
        (another_is_runnable || self.has_deadlines())
            && !returns.chain([thread.registers.rip]).any(|it| self.has_no_way_out(it))
    }

    /// The watchdog stops a thread at no particular instruction, perhaps in a function that the loop
    /// calls. So this runs it on until it is in a function that does not return, and gives the
    /// stack, and an address there unless the loop goes through a `longjmp`. The thread is of no
    /// use afterwards.
    fn find_loop(&mut self) -> (Stack, Option<u64>) {
        let (current, mut signals, mut left_by_a_jump) = (self.current, 0, 0);
        self.arena.processor.allow_turns(u64::MAX);
        'calls: loop {
            let address = Some(self.thread().registers.rip).filter(|_| left_by_a_jump == 0);
            let mut found = (self.stack(current), address);
            let call = self.call_above(current, left_by_a_jump);
            let call = call.filter(|it| self.memory().write(it.slot, TRAP).is_ok());
            found.0.frames.drain(..call.map_or(0, |it| it.depth));
            let limit =
                SIGNALS_MAX.min(signals + if call.is_some() { SIGNALS_PER_FUNCTION } else { 1 });
            while signals < limit {
                let (Kernel { threads, arena, .. }, mut countdown) = (&mut *self, u64::MAX);
                match (arena.processor.run(&mut threads[current].registers, &mut countdown), call) {
                    // After a `longjmp`, later calls overwrite the trap.
                    (Exit::Spinning, Some(call)) if self.memory().read(call.slot) != Ok(TRAP) => {
                        (signals, left_by_a_jump) = (signals + 1, call.slot);
                        continue 'calls;
                    }
                    (Exit::Spinning, _) => signals += 1,
                    (Exit::Fault { .. }, Some(call)) if self.thread().registers.rip == TRAP => {
                        self.thread().registers.rip = call.returns_to;
                        break;
                    }
                    (Exit::Fault { signal: libc::SIGILL, .. }, _) if self.enter_stub() => {}
                    _ => return found,
                }
            }
            if signals == limit && (call.is_some() || limit == SIGNALS_MAX) {
                return found;
            }
        }
    }
}

impl Running<'_> {
    /// On Linux other threads would have had their turns by now, and might have ended the loop.
    pub(super) fn report_spinning(&mut self, another_is_runnable: bool) {
        let (mut stack, address) = self.find_loop();
        let cycle = address.and_then(|it| self.cycle_through(it, true)).unwrap_or_default();
        // Tail calls can spread a loop over several functions, so it goes by the first of their names.
        let first = cycle.iter().filter_map(|&it| self.function_at(self.current, it)).min();
        if let Some((frame, function)) = stack.frames.first_mut().zip(first) {
            frame.function = function;
        }
        if (another_is_runnable || self.has_deadlines())
            && !address.is_some_and(|it| self.has_no_way_out(it))
        {
            self.halt_as_unsupported(
                "a switch of threads in a loop that only computes".into(),
                stack,
            );
        } else {
            self.halt(&Report::Hung { stack });
        }
    }
}
