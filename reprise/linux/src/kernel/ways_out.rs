//! Follows every path through a process's code, to see whether a thread can ever leave a loop.

use super::Kernel;
use crate::sys::switch::SYSCALL_GATE;
use iced_x86::{Code, FlowControl, Instruction, OpKind, Register};
use reprise_host::tester::HOOK_CALL;
use std::collections::BTreeSet;

/// More code than this is taken to have a way out.
const INSTRUCTIONS_MAX: usize = 10_000;

/// Code that has no system call or preemption point, but for hooks. Nor has anything that it calls.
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
                _ if let Some(end) = self.end_of_hook(&instruction) => {
                    unvisited.push((end, is_in_callee))
                }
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

    /// If an instruction begins a hook's call, by loading its number, where that call returns.
    fn end_of_hook(&self, load: &Instruction) -> Option<u64> {
        if (load.code(), load.op0_register()) != (Code::Mov_r32_imm32, Register::EAX)
            || load.immediate32() != HOOK_CALL
        {
            return None;
        }
        let mut next = self.instruction_at(load.next_ip());
        if next.is_jmp_short_or_near() {
            next = self.instruction_at(next.near_branch_target());
        }
        // A stub puts the address to return to in `rcx`, and jumps to the gate.
        let jump = self.instruction_at(next.next_ip());
        let is_call = next.code() == Code::Lea_r64_m
            && jump.is_jmp_near_indirect()
            && jump.memory_displacement64() == SYSCALL_GATE;
        is_call.then(|| jump.next_ip())
    }

    /// Whether an indirect jump is neither a stub's way to the simulator, nor a `switch` with a case
    /// that could lead out.
    fn is_tail_call(&self, jump: &Instruction) -> bool {
        let is_to_gate = jump.op0_kind() == OpKind::Memory
            && [jump.memory_base(), jump.memory_index()] == [Register::None; 2];
        !is_to_gate && self.only_jumps_at(jump.ip())
    }

    /// Whether the function at an address can be left only by a jump.
    fn only_jumps_at(&self, address: u64) -> bool {
        self.memory().module_at(address).is_some_and(|it| {
            it.executable.only_jumps(it.executable.original_address(address - it.base))
        })
    }

    fn skip_count(&self, address: u64) -> u64 {
        let module = self.memory().module_at(address);
        module.map_or(address, |it| it.base + it.executable.skip_count(address - it.base))
    }
}
