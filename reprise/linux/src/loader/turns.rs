//! Counts the turns of the loops that have no preemption point, so that one which computes until
//! another thread ends it can be interrupted, wherever and however it looks for that end.

use super::elf::Layout;
use super::rewrite::{JUMP_BYTES, jump_to_stub};
use super::stubs::Stubs;
use super::targets::{Targets, is_interpreter, names_a_label};
use iced_x86::{
    Code, FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, OpKind, Register,
};
use std::ops::Range;

/// So much of a loop, in instructions, is examined.
const BODY_MAX: usize = 256;
/// An interpreter may loop by computed jumps alone, so a count goes within so many instructions of each.
const HANDLER_END: usize = 4;

/// `is_taken` says which instructions are in stubs already, or may be constants.
pub(super) fn count(
    code: &[Instruction],
    mut is_taken: Vec<bool>,
    targets: &Targets,
    stubs: &mut Stubs,
    memory: &mut Layout,
) {
    let is_interpreter = is_interpreter(code);
    // A count cannot fall back on a trap, so only the surest sign of hidden labels may cost it its room.
    let may_hide_labels = names_a_label(code);
    for (last, branch) in code.iter().enumerate() {
        let first = if is_interpreter && branch.is_jmp_near_indirect() {
            last.saturating_sub(HANDLER_END)
        } else if let Some(first) = start_of_waiting_loop(&code[..=last]) {
            first
        } else {
            continue;
        };
        // Each turn passes the branch. If there is no room there, most pass what lies just before.
        let body = (first..=last).rev().take(BODY_MAX);
        let mut places = body
            .take_while(|&at| !is_taken[at])
            .filter_map(|at| room(code, at, targets, may_hide_labels));
        let Some(place) =
            places.find(|it| it.start >= first && !is_taken[it.clone()].contains(&true))
        else {
            continue;
        };
        insert_count(&code[place.clone()], stubs, memory);
        is_taken[place].fill(true);
    }
}

/// Where the loop that ends some code starts, if there is one and it may wait.
fn start_of_waiting_loop(code: &[Instruction]) -> Option<usize> {
    let branch = code.last().filter(|it| it.is_jcc_short_or_near() || it.is_jmp_short_or_near())?;
    let first = code.binary_search_by_key(&branch.near_branch_target(), Instruction::ip).ok()?;
    (code.len() - first > BODY_MAX || may_wait(&code[first..])).then_some(first)
}

/// Whether a loop can notice another thread: it calls something, or reads other than along an array.
fn may_wait(body: &[Instruction]) -> bool {
    let is_stepped = |register: Register| {
        body.iter().any(|it| {
            use Mnemonic::{Add, Dec, Inc, Lea, Sub};
            let changes = it.op0_register().full_register() == register;
            changes
                && register != Register::None
                && (matches!(it.mnemonic(), Add | Sub | Inc | Dec)
                    || it.mnemonic() == Lea && it.memory_base() == register)
        })
    };
    let mut factory = InstructionInfoFactory::new();
    body.iter().any(|instruction| {
        matches!(instruction.flow_control(), FlowControl::Call | FlowControl::IndirectCall)
            || factory.info(instruction).used_memory().iter().any(|it| {
                it.access() != OpAccess::Write && !is_stepped(it.base()) && !is_stepped(it.index())
            })
    })
}

/// The instructions that end with this one and that a count can replace. Only the first may fault,
/// so that a handler can be given its true address.
fn room(
    code: &[Instruction],
    last: usize,
    targets: &Targets,
    may_hide_labels: bool,
) -> Option<Range<usize>> {
    let (instruction, mut first) = (&code[last], last);
    let fits = |first: usize| instruction.next_ip() - code[first].ip() >= JUMP_BYTES;
    // A label that `targets` lacks may follow padding, but does not part a branch from what it tests.
    let may_be_label = |at: usize| {
        let is_tested = code[at].rflags_read() & code[at - 1].rflags_modified() != 0;
        targets.contains(code[at].ip())
            || code[at - 1].mnemonic() == Mnemonic::Nop
            || may_hide_labels && !is_tested
    };
    let is_branch = instruction.is_jcc_short_or_near() || instruction.is_jmp_near_indirect();
    while is_branch
        && first > 0
        && (!fits(first) || first == last && sets_all_flags(&code[first - 1]))
        && !may_be_label(first)
        && code[first - 1].flow_control() == FlowControl::Next
        && cannot_fault(&code[first])
    {
        first -= 1;
    }
    let can_move = instruction.flow_control() == FlowControl::Next
        || is_branch
        || matches!(instruction.code(), Code::Jmp_rel32_64 | Code::Call_rel32_64);
    let is_entered = targets.has_entry_in(code[first].ip() + 1..instruction.next_ip());
    (can_move && fits(first) && !is_entered).then_some(first..last + 1)
}

fn cannot_fault(instruction: &Instruction) -> bool {
    use Mnemonic::{Add, And, Cmp, Dec, Inc, Jmp, Mov, Or, Sub, Test, Xor};
    instruction.is_jcc_short_or_near()
        || matches!(
            instruction.mnemonic(),
            Add | And | Cmp | Dec | Inc | Jmp | Mov | Or | Sub | Test | Xor
        ) && instruction.op_kinds().all(|it| it != OpKind::Memory)
}

fn sets_all_flags(instruction: &Instruction) -> bool {
    use Mnemonic::{Add, And, Cmp, Sub, Test};
    matches!(instruction.mnemonic(), Add | And | Cmp | Sub | Test)
}

fn insert_count(place: &[Instruction], stubs: &mut Stubs, memory: &mut Layout) -> Option<()> {
    let (first, end) = (place.first()?, place.last()?.next_ip());
    if first.is_call_near() {
        // The call stays where it is, so that it returns there, and the stub stands for the callee.
        // Go keeps the flags across the calls that clear or copy a structure.
        let stub = stubs.count_turn(first.near_branch_target(), true);
        stubs.jump(first.near_branch_target())?;
        memory.get_mut(end - 4..end).copy_from_slice(&((stub - end) as u32).to_le_bytes());
    } else {
        let stub = stubs.count_turn(first.ip(), !sets_all_flags(first));
        stubs.add(place, &vec![None; place.len()])?;
        jump_to_stub(memory, first.ip()..end, stub);
    }
    Some(())
}
