//! Counts the turns of the loops that have no preemption point. Turns are the measure of a thread's
//! computing, and are the same on every machine.

use super::elf::Layout;
use super::patches::{JUMP_BYTES, Kind};
use super::rewrite::{is_plain_call, window};
use super::stubs::Stubs;
use super::targets::Targets;
use iced_x86::{
    Code, FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, Register,
};
use std::ops::Range;

/// So much of a loop, in instructions, is examined.
const BODY_MAX: usize = 256;
/// A straight loop of so few instructions is copied whole, since jumps to a stub would be most of it.
const TIGHT_BODY_MAX: usize = 24;
/// A count goes within so many instructions of a jump that may close a loop elsewhere.
const BEFORE_A_JUMP: usize = 4;
/// A function with so many computed jumps is an interpreter, with one for each of its handlers.
const HANDLERS_MIN: usize = 8;

/// `code` is a function. `is_taken` says which instructions are in stubs already, or may be constants.
pub(super) fn count(
    code: &[Instruction],
    is_taken: &mut [bool],
    targets: &Targets,
    stubs: &mut Stubs,
    memory: &mut Layout,
) {
    let never_returns = code.iter().all(|it| it.flow_control() != FlowControl::Return);
    let is_interpreter = code.iter().filter(|it| it.is_jmp_near_indirect()).count() >= HANDLERS_MIN;
    for (last, branch) in code.iter().enumerate() {
        let goes_back = (branch.is_jcc_short_or_near() || branch.is_jmp_short_or_near())
            && branch.near_branch_target() <= branch.ip();
        let first = if goes_back {
            match code.binary_search_by_key(&branch.near_branch_target(), Instruction::ip) {
                Ok(first) if last - first >= BODY_MAX || !walks_an_array(&code[first..=last]) => {
                    first
                }
                // A ring of tail calls has one that goes back.
                Err(0) if never_returns => last.saturating_sub(BEFORE_A_JUMP),
                _ => continue,
            }
        } else if branch.is_jmp_near_indirect() && (is_interpreter || never_returns) {
            last.saturating_sub(BEFORE_A_JUMP)
        } else {
            continue;
        };
        // Each turn passes the branch. If there is no room there, most pass what lies just before.
        let body = (first..=last).rev().take(BODY_MAX).take_while(|&at| !is_taken[at]);
        let mut places =
            body.filter_map(|at| room(code, at, targets)).chain(window(code, last, first, targets));
        let Some(place) =
            places.find(|it| it.start >= first && !is_taken[it.clone()].contains(&true))
        else {
            continue;
        };
        let is_tight = branch.is_jcc_short_or_near()
            && branch.near_branch_target() == code[first].ip()
            && place.end == last + 1
            && last - first < TIGHT_BODY_MAX
            && (first..last)
                .all(|at| !is_taken[at] && code[at].flow_control() == FlowControl::Next);
        let rest_of_loop = is_tight.then(|| &code[first..place.start]);
        insert_count(&code[place.clone()], rest_of_loop, stubs, memory);
        is_taken[place].fill(true);
    }
}

/// Whether each turn of a loop moves on through memory, so that the loop must end. These are most
/// of a program's tightest loops, which a count would make several times as slow.
fn walks_an_array(body: &[Instruction]) -> bool {
    use FlowControl::{Call, IndirectCall};
    if body.iter().any(|it| matches!(it.flow_control(), Call | IndirectCall)) {
        return false;
    }
    let (mut factory, end) = (InstructionInfoFactory::new(), body[body.len() - 1].next_ip());
    body.iter().enumerate().filter(|(_, it)| is_step(it)).any(|(index, step)| {
        let skips = |it: &Instruction| (step.next_ip()..end).contains(&it.near_branch_target());
        let is_stepped = |it: Register| it.full_register() == step.op0_register().full_register();
        let is_access = |it: &Instruction| {
            !matches!(it.mnemonic(), Mnemonic::Lea | Mnemonic::Nop)
                && (is_stepped(it.memory_base()) || is_stepped(it.memory_index()))
        };
        let is_other_write = |it: &Instruction| {
            let mut used = factory.info(it).used_registers().iter();
            it.ip() != step.ip()
                && used.any(|it| is_stepped(it.register()) && it.access() != OpAccess::Read)
        };
        body.iter().any(is_access)
            && !body[..index].iter().any(skips)
            && !body.iter().any(is_other_write)
    })
}

/// Whether an instruction changes a register by a constant.
fn is_step(it: &Instruction) -> bool {
    it.op0_register().size() >= 4
        && match it.mnemonic() {
            Mnemonic::Inc | Mnemonic::Dec => true,
            Mnemonic::Add | Mnemonic::Sub => it.try_immediate(1).is_ok(),
            Mnemonic::Lea => {
                it.memory_base() == it.op0_register() && it.memory_index() == Register::None
            }
            _ => false,
        }
}

/// The instructions that end with this one and that a count can replace.
fn room(code: &[Instruction], last: usize, targets: &Targets) -> Option<Range<usize>> {
    let (instruction, mut first) = (&code[last], last);
    let fits = |first: usize| instruction.next_ip() - code[first].ip() >= JUMP_BYTES;
    let is_branch = instruction.is_jcc_short_or_near() || instruction.is_jmp_near_indirect();
    while is_branch
        && first > 0
        && (!fits(first) || first == last && sets_all_flags(&code[first - 1]))
        && !targets.contains(code[first].ip())
        && code[first - 1].flow_control() == FlowControl::Next
    {
        first -= 1;
    }
    let can_move = instruction.flow_control() == FlowControl::Next
        || is_branch
        || instruction.code() == Code::Jmp_rel32_64
        || is_plain_call(instruction);
    let is_entered = targets.has_entry_in(code[first].ip() + 1..instruction.next_ip());
    (can_move && fits(first) && !is_entered).then_some(first..last + 1)
}

fn sets_all_flags(instruction: &Instruction) -> bool {
    use Mnemonic::{Add, And, Cmp, Sub, Test};
    matches!(instruction.mnemonic(), Add | And | Cmp | Sub | Test)
}

fn insert_count(
    place: &[Instruction],
    rest_of_loop: Option<&[Instruction]>,
    stubs: &mut Stubs,
    memory: &mut Layout,
) -> Option<()> {
    let first = place.first()?;
    let kind = if first.is_call_near() {
        Kind::Call(stubs.count_turn_in_call(first.near_branch_target())? as u32)
    } else {
        let stub = stubs.count_turn(first.ip(), !sets_all_flags(first));
        match rest_of_loop {
            Some(rest) => stubs.add_loop(stub, rest, place)?,
            None => _ = stubs.add(place, &vec![None; place.len()])?,
        }
        Kind::Jump(stub as u32)
    };
    stubs.patch(memory, place, kind);
    Some(())
}
