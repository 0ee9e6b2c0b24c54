//! A thread that only computes: whether to interrupt it, and if the watchdog has stopped it, which
//! function holds its loop and whether that is a hang.

use super::{Kernel, NEVER, Running};
use crate::sys::switch::Exit;
use crate::sys::traps::LoopSearch;
use crate::{Report, Stack};
use iced_x86::{FlowControl, Instruction, OpKind, Register};
use std::collections::{BTreeMap, BTreeSet};

/// A function that has not returned after so many more of the watchdog's signals holds the loop.
const SIGNALS_PER_FUNCTION: u32 = 8;
/// The watchdog gives up on the whole simulator not long after so many.
const SIGNALS_MAX: u32 = 32;
/// Nothing is mapped here, so a return to it faults.
const TRAP: u64 = 8;
/// So many time slices take about one simulated second.
const SLICES_ON_TRUST: u32 = 512;
/// No more instructions of a loop are examined.
const INSTRUCTIONS_MAX: usize = 100_000;
/// `int3`.
const BREAKPOINT: u8 = 0xcc;

/// Indirect jumps, each as its address and a target.
type Jumps = BTreeSet<(u64, u64)>;

/// What runs after an instruction, if the instruction says so and any call returns.
fn successors(instruction: &Instruction) -> Option<Vec<u64>> {
    let (next, target) = (instruction.next_ip(), instruction.near_branch_target());
    match instruction.flow_control() {
        FlowControl::Next | FlowControl::Call | FlowControl::IndirectCall => Some(vec![next]),
        FlowControl::ConditionalBranch => Some(vec![next, target]),
        FlowControl::UnconditionalBranch => Some(vec![target]),
        _ => None,
    }
}

impl Kernel {
    /// Whether every path from an address comes back to it, if the functions that it calls return.
    fn has_no_way_out(&self, start: u64) -> bool {
        self.cycle_through(start, None).is_some()
    }

    /// The instructions on the paths that lead from an address back to it. If some path does not,
    /// there is no answer, unless it is known which indirect jumps the thread takes.
    fn cycle_through(&self, start: u64, taken: Option<&Jumps>) -> Option<BTreeSet<u64>> {
        let (start, skip_count) = (self.skip_count(start), |it| self.skip_count(it));
        let (mut sources, mut unvisited) = (BTreeMap::from([(start, Vec::new())]), vec![start]);
        while let Some(address) = unvisited.pop() {
            let successors = match successors(&self.instruction_at(address)) {
                _ if sources.len() > INSTRUCTIONS_MAX => return None,
                Some(direct) => direct,
                None => taken?.range((address, 0)..=(address, u64::MAX)).map(|it| it.1).collect(),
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
        (taken.is_some() || returning.len() == sources.len()).then_some(returning)
    }

    fn skip_count(&self, address: u64) -> u64 {
        let module = self.memory().module_at(address);
        module.map_or(address, |it| it.base + it.executable.skip_count(address - it.base))
    }

    /// Only running an indirect jump shows where it leads. So this runs the thread on, with a
    /// breakpoint on each that can be reached from an address.
    fn watch_indirect_jumps(&mut self, start: u64, search: &LoopSearch) -> Jumps {
        let (mut taken, mut breakpoints) = (Jumps::new(), BTreeMap::new());
        let (mut visited, mut unvisited) = (BTreeSet::new(), vec![start]);
        let limit = search.signals() + SIGNALS_PER_FUNCTION;
        while search.signals() < limit {
            while let Some(address) = unvisited.pop().map(|it| self.skip_count(it)) {
                if visited.len() < INSTRUCTIONS_MAX && visited.insert(address) {
                    let instruction = self.instruction_at(address);
                    unvisited.extend(successors(&instruction).unwrap_or_default());
                    if instruction.is_jmp_near_indirect()
                        && let Some(byte) = self.memory().replace_code(address, BREAKPOINT)
                    {
                        breakpoints.insert(address, (instruction, byte));
                    }
                }
            }
            if breakpoints.is_empty() {
                break;
            }
            let exit = self.run_unscheduled();
            let address = self.thread().registers.rip.wrapping_sub(1);
            match exit {
                Exit::Spinning => {}
                Exit::Fault { signal: libc::SIGILL, .. } if self.enter_stub() => {}
                Exit::Fault { signal: libc::SIGTRAP, .. }
                    if let Some((jump, _)) = breakpoints.get(&address)
                        && let Some(target) = self.target_of(jump) =>
                {
                    self.thread().registers.rip = target;
                    taken.insert((address, target));
                    unvisited.push(target);
                }
                _ => break,
            }
        }
        // Later runs use the same pages.
        for (address, (_, byte)) in breakpoints {
            self.memory().replace_code(address, byte);
        }
        taken
    }

    /// Where an indirect jump would take the current thread.
    fn target_of(&self, jump: &Instruction) -> Option<u64> {
        let registers = &self.threads[self.current].registers;
        let value = |register: Register| match register {
            Register::FS => Some(registers.fs),
            _ if register.is_segment_register() => Some(0),
            _ => {
                register.is_gpr().then(|| registers.by_number()[register.full_register().number()])
            }
        };
        match jump.op0_kind() {
            OpKind::Register => value(jump.op0_register()),
            _ => self.memory().read(jump.virtual_address(0, 0, |it, _, _| value(it))?).ok(),
        }
    }

    /// Runs the current thread with no regard to its time slice.
    fn run_unscheduled(&mut self) -> Exit {
        let mut countdown = u64::MAX;
        self.arena.processor.run(&mut self.threads[self.current].registers, &mut countdown)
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
                match (self.run_unscheduled(), call) {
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
        let search = LoopSearch::begin();
        let (mut stack, address) = self.find_loop();
        let cycle = address.and_then(|it| {
            let taken = self.watch_indirect_jumps(it, &search);
            self.cycle_through(it, Some(&taken))
        });
        let cycle = cycle.unwrap_or_default();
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
