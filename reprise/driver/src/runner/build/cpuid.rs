//! Makes a build see the same processor on every machine.
//!
//! Not every processor can trap `cpuid`, and no emulator does. So each one is replaced by a jump to
//! a stub, which calls the build's own answer. The instruction is shorter than a jump, so some of its
//! neighbours move into the stub too.

use super::BuildError;
use super::functions::Function;
use iced_x86::{Encoder, FlowControl, Instruction, Mnemonic};
use std::ops::Range;

pub const ANSWER: &str = "reprise_cpuid";
const STUBS: &str = "reprise_cpuid_stubs";

const CPUID: [u8; 2] = [0x0f, 0xa2];
const CALL: u8 = 0xe8;
pub const JUMP: u8 = 0xe9;
pub const JUMP_BYTES: usize = 5;
const BREAKPOINT: u8 = 0xcc;
/// `lea rsp, [rsp - 128]`, since a function may keep values just below its stack pointer.
const SKIP_RED_ZONE: [u8; 5] = [0x48, 0x8d, 0x64, 0x24, 0x80];
/// `lea rsp, [rsp + 128]`
const RESTORE_STACK: [u8; 8] = [0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0];

/// Rewrites every `cpuid` in these functions.
pub fn replace(executable: &mut [u8], functions: &[Function]) -> Result<(), BuildError> {
    let named = |name| functions.iter().find(|function| function.name == name);
    let (Some(answer), Some(room)) = (named(ANSWER), named(STUBS)) else { return Ok(()) };
    let mut stubs = Vec::new();
    for function in functions {
        if !executable[function.bytes.clone()].windows(2).any(|bytes| bytes == CPUID) {
            continue;
        }
        let instructions: Vec<Instruction> = function.decode(executable).into_iter().collect();
        let code = &mut executable[function.bytes.clone()];
        let name = addr2line::demangle_auto(function.name.as_str().into(), None);
        let mut settled = 0;
        while let Some(site) = (settled..instructions.len()).find(|&at| is_cpuid(&instructions[at]))
        {
            let start = room.address + stubs.len() as u64;
            let rewritten = with_neighbours(&instructions, site, settled).and_then(|moved| {
                settled = moved.end;
                stubs.extend(stub(&instructions[moved.clone()], start, answer.address)?);
                (stubs.len() <= room.bytes.len()).then_some(&instructions[moved])
            });
            let moved = rewritten.ok_or_else(|| {
                BuildError::Workspace(format!(
                    "a `cpuid` in `{name}` cannot be replaced, so runs would depend on the \
                     processor; leave that code out of the simulation"
                ))
            })?;
            divert(&mut code[(moved[0].ip() - function.address) as usize..], moved, start);
        }
    }
    executable[room.bytes.clone()][..stubs.len()].copy_from_slice(&stubs);
    Ok(())
}

/// Replaces the instructions with which `code` begins by a jump.
pub fn divert(code: &mut [u8], moved: &[Instruction], to: u64) {
    code[..length(moved)].fill(BREAKPOINT);
    code[..JUMP_BYTES].copy_from_slice(&branch(JUMP, moved[0].ip(), to));
}

fn is_cpuid(instruction: &Instruction) -> bool {
    instruction.mnemonic() == Mnemonic::Cpuid
}

fn length(instructions: &[Instruction]) -> usize {
    instructions.iter().map(Instruction::len).sum()
}

/// Enough instructions around `site` to make room for a jump, none of them before `first`. Only the
/// first of them may be the target of a branch.
pub fn with_neighbours(
    function: &[Instruction],
    site: usize,
    first: usize,
) -> Option<Range<usize>> {
    let follows_only = |at: usize| {
        let [before, this] = [at - 1, at].map(|at| &function[at]);
        matches!(before.flow_control(), FlowControl::Next | FlowControl::ConditionalBranch)
            && function.iter().all(|other| other.near_branch_target() != this.ip())
    };
    // A call must stay where the tables for unwinding expect it.
    let is_call = |at: usize| {
        matches!(function[at].flow_control(), FlowControl::Call | FlowControl::IndirectCall)
    };
    let mut moved = site..site + 1;
    while length(&function[moved.clone()]) < JUMP_BYTES {
        if moved.end < function.len() && follows_only(moved.end) && !is_call(moved.end) {
            moved.end += 1;
        } else if moved.start > first && follows_only(moved.start) {
            moved.start -= 1;
        } else {
            return None;
        }
    }
    Some(moved)
}

/// The code that takes the place of `moved`, for the address `start`.
pub fn stub(moved: &[Instruction], start: u64, answer: u64) -> Option<Vec<u8>> {
    let mut stub = Vec::new();
    let here = |stub: &[u8]| start + stub.len() as u64;
    for mut instruction in moved.iter().copied() {
        if is_cpuid(&instruction) {
            stub.extend(SKIP_RED_ZONE);
            stub.extend(branch(CALL, here(&stub), answer));
            stub.extend(RESTORE_STACK);
        } else {
            let mut encoder = Encoder::new(64);
            instruction.as_near_branch();
            encoder.encode(&instruction, here(&stub)).ok()?;
            stub.extend(encoder.take_buffer());
        }
    }
    stub.extend(branch(JUMP, here(&stub), moved.last()?.next_ip()));
    Some(stub)
}

pub fn branch(opcode: u8, from: u64, to: u64) -> [u8; JUMP_BYTES] {
    let [a, b, c, d] = (to.wrapping_sub(from + JUMP_BYTES as u64) as u32).to_le_bytes();
    [opcode, a, b, c, d]
}
