//! Follows every path through a process's code, to see whether a thread can ever leave a loop.

use super::Kernel;
use crate::memory::STACK_BYTES;
use crate::sys::PAGE;
use iced_x86::{FlowControl, Instruction, OpKind, Register};
use std::collections::{BTreeSet, VecDeque};

/// More code than this is taken to have a way out.
const INSTRUCTIONS_MAX: usize = 10_000;

/// How much of a table is searched for pointers to code, and how much of all tables together.
const TABLE_WORDS_MAX: u64 = 512;
const WORDS_MAX: usize = 1 << 16;

/// Code that makes no system call, and has no preemption point. Nor has anything that it calls.
#[derive(Default)]
pub(super) struct SilentCode {
    /// Its instructions, apart from those of its callees.
    pub instructions: Vec<u64>,
    pub may_return: bool,
    /// Whether it has a jump that may lead to other code.
    pub jumps_through_pointers: bool,
}

impl Kernel {
    /// All the code that can follow an address until its function returns, if that is silent.
    pub(super) fn silent_code_from(&self, start: u64) -> Option<SilentCode> {
        let (mut code, mut visited) = (SilentCode::default(), BTreeSet::new());
        let mut unvisited = vec![(start, false)];
        while let Some((address, is_in_callee)) = unvisited.pop() {
            let address = self.skip_count(address);
            if visited.len() > INSTRUCTIONS_MAX {
                return None;
            } else if !visited.insert((address, is_in_callee)) {
                continue;
            }
            code.instructions.extend((!is_in_callee).then_some(address));
            let instruction = self.instruction_at(address);
            let [next, target] = [instruction.next_ip(), instruction.near_branch_target()]
                .map(|it| (it, is_in_callee));
            match instruction.flow_control() {
                FlowControl::Next => unvisited.push(next),
                FlowControl::ConditionalBranch => unvisited.extend([next, target]),
                FlowControl::UnconditionalBranch => unvisited.push(target),
                FlowControl::Call if instruction.is_call_near() => {
                    unvisited.extend([next, (target.0, true)])
                }
                FlowControl::Return => code.may_return |= !is_in_callee,
                FlowControl::IndirectBranch if instruction.is_ip_rel_memory_operand() => {
                    let target = self.memory().read(instruction.ip_rel_memory_address()).ok()?;
                    unvisited.push((target, is_in_callee));
                    code.jumps_through_pointers = true;
                }
                FlowControl::IndirectBranch if self.is_tail_call(&instruction) => {
                    code.jumps_through_pointers = true;
                }
                _ => return None,
            }
        }
        Some(code)
    }

    /// Whether a loop of tail calls could come by a pointer to code of its own file that leads out, as
    /// a machine has for its last state. It follows the data that the loop's instructions refer to.
    pub(super) fn may_find_way_out(&self, instructions: &[u64]) -> bool {
        let (memory, registers) = (self.memory(), self.threads[self.current].registers.by_number());
        let file_at = |address| memory.module_at(address).map(|it| it.base);
        let own_file = instructions.iter().filter_map(|&it| file_at(it)).min();
        let referred_to = |&address: &u64| {
            let it = self.instruction_at(address);
            let base = Some(it.memory_base()).filter(|it| it.is_gpr64() && *it != Register::RSP);
            let base = base.map_or(0, |it| registers[it.number()]);
            [base.wrapping_add(it.memory_displacement64()), it.try_immediate(1).unwrap_or(0)]
        };
        let stack_pointer = registers[Register::RSP.number()];
        let mut unvisited = VecDeque::from_iter(instructions.iter().flat_map(referred_to));
        let mut visited = BTreeSet::new();
        while let Some(address) = unvisited.pop_front().filter(|_| visited.len() < WORDS_MAX) {
            if !memory.may_run(address / PAGE * PAGE) {
                // Other files' tables, and the return addresses on the stack, are none of its states.
                let is_apart = file_at(address).is_some_and(|it| Some(it) != own_file)
                    || address.abs_diff(stack_pointer) < STACK_BYTES;
                let words = (0..TABLE_WORDS_MAX).map(|it| address.wrapping_add(8 * it));
                let new = words.take_while(|&it| !is_apart && visited.insert(it));
                unvisited.extend(new.map_while(|it| memory.read::<u64>(it).ok()));
            } else if file_at(address) == own_file && visited.insert(address) {
                match self.silent_code_from(address) {
                    Some(code) if !code.may_return => {
                        unvisited.extend(code.instructions.iter().flat_map(referred_to))
                    }
                    _ => return true,
                }
            }
        }
        false
    }

    /// Whether an indirect jump is neither a stub's way to the simulator, nor a `switch` with a case
    /// that could lead out.
    fn is_tail_call(&self, jump: &Instruction) -> bool {
        let is_to_gate = jump.op0_kind() == OpKind::Memory
            && [jump.memory_base(), jump.memory_index()] == [Register::None; 2];
        !is_to_gate && self.only_jumps_at(jump.ip())
    }

    /// Whether the function at an address can be left only by a jump.
    pub(super) fn only_jumps_at(&self, address: u64) -> bool {
        self.memory().module_at(address).is_some_and(|it| {
            it.executable.only_jumps(it.executable.original_address(address - it.base))
        })
    }

    fn skip_count(&self, address: u64) -> u64 {
        let module = self.memory().module_at(address);
        module.map_or(address, |it| it.base + it.executable.skip_count(address - it.base))
    }
}
