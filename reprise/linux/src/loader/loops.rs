//! Recognises loops that never end, and loops that only another thread can end. The second kind
//! needs a preemption point, or that thread would never run.

use super::functions::Function;
use iced_x86::{
    FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, OpKind, Register,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The longest loop, in instructions, that is checked for doing nothing but wait.
const WAITING_LOOP_MAX: usize = 8;
/// The longest that is checked for working until a flag is set.
const WORKING_LOOP_MAX: usize = 256;
pub(super) const GETTER_BYTES_MAX: u64 = 48;

/// For the tests of flags that have been examined in one piece of code, the loops that they end.
pub(super) type FlagLoops = BTreeMap<usize, Option<BTreeSet<usize>>>;

/// Whether this is one of Rust's or C++'s loads of an atomic. Optimised code has them inline.
pub(super) fn loads_an_atomic(function: &Function) -> bool {
    const NAMES: [&str; 3] = ["6atomic11atomic_load", "_ZNKSt6atomicI", "_ZNKSt13__atomic_baseI"];
    function.name.is_some_and(|name| NAMES.iter().any(|it| name.contains(it)))
}

/// Whether a function runs straight to its return, and stores only to its stack.
pub(super) fn is_getter(function: impl IntoIterator<Item = Instruction>) -> bool {
    let mut factory = InstructionInfoFactory::new();
    function.into_iter().all(|it| {
        matches!(it.flow_control(), FlowControl::Next | FlowControl::Return)
            && factory.info(&it).used_memory().iter().all(|it| {
                it.access() == OpAccess::Read || matches!(it.base(), Register::RSP | Register::RBP)
            })
    })
}

/// If this is the backward branch of a loop that is not too long, its other instructions.
fn loop_body(code: &[Instruction], index: usize, longest: usize) -> Option<&[Instruction]> {
    let branch = &code[index];
    let is_branch = branch.is_jcc_short_or_near() || branch.is_jmp_short_or_near();
    if !is_branch || branch.near_branch_target() > branch.ip() {
        return None;
    }
    let recent = &code[index.saturating_sub(longest)..=index];
    let first = recent.binary_search_by_key(&branch.near_branch_target(), Instruction::ip).ok()?;
    Some(&recent[first..recent.len() - 1])
}

/// The addresses of the loop that ends here, if it stores nothing and has no branch out.
pub(super) fn endless_loop(code: &[Instruction], index: usize) -> Option<Range<u64>> {
    let branch = &code[index];
    let body =
        loop_body(code, index, WAITING_LOOP_MAX).filter(|_| branch.is_jmp_short_or_near())?;
    let mut factory = InstructionInfoFactory::new();
    let has_no_effect = |it: &Instruction| {
        it.flow_control() == FlowControl::Next
            && factory.info(it).used_memory().iter().all(|it| it.access() == OpAccess::Read)
    };
    body.iter().all(has_no_effect).then(|| branch.near_branch_target()..branch.next_ip())
}

/// Whether this is the backward branch of a short loop that changes nothing, so that only another
/// thread can end it. Go's runtime has such loops, and relies on the kernel to preempt them.
pub(super) fn ends_waiting_loop(code: &[Instruction], index: usize) -> bool {
    let Some(body) = loop_body(code, index, WAITING_LOOP_MAX) else { return false };
    // It changes nothing if it stores nothing, and no register carries a value round the loop.
    let (mut factory, mut inputs, mut outputs) =
        (InstructionInfoFactory::new(), Vec::new(), Vec::new());
    for instruction in body {
        let info = factory.info(instruction);
        if !matches!(instruction.flow_control(), FlowControl::Next | FlowControl::ConditionalBranch)
            || instruction.mnemonic() == Mnemonic::Pause
            || info.used_memory().iter().any(|memory| memory.access() != OpAccess::Read)
        {
            return false;
        }
        let only_compares = info.used_memory().is_empty()
            && matches!(instruction.mnemonic(), Mnemonic::Test | Mnemonic::Cmp);
        let used =
            info.used_registers().iter().map(|it| (it.register().full_register(), it.access()));
        let is_input = |(register, access): &(_, _)| {
            *access != OpAccess::Write && !only_compares && !outputs.contains(register)
        };
        inputs.extend(used.clone().filter(is_input).map(|it| it.0));
        outputs.extend(used.filter(|it| it.1 != OpAccess::Read).map(|it| it.0));
    }
    !inputs.iter().any(|register| outputs.contains(register))
}

/// Whether this is the backward branch of a short loop that may change things, such as a count of
/// its turns, but nothing on which its way out depends. So only another thread can end it.
/// It may call `getters`, which are given by their addresses.
pub(super) fn ends_polling_loop(
    code: &[Instruction],
    index: usize,
    getters: &BTreeSet<u64>,
) -> bool {
    #[derive(Clone, Copy, PartialEq)]
    enum Place {
        Register(Register),
        Memory(Register, Register, u64),
        Flags,
    }
    let Some(body) = loop_body(code, index, WAITING_LOOP_MAX) else { return false };
    let (mut factory, mut steps) = (InstructionInfoFactory::new(), Vec::new());
    for instruction in &code[index - body.len()..=index] {
        if instruction.is_call_near() && getters.contains(&instruction.near_branch_target()) {
            let used = [(Register::RDI, OpAccess::Read), (Register::RAX, OpAccess::Write)];
            steps.push((instruction, used.map(|it| (Place::Register(it.0), it.1)).to_vec()));
            continue;
        }
        let info = factory.info(instruction);
        let registers = info.used_registers().iter();
        let registers =
            registers.map(|it| (Place::Register(it.register().full_register()), it.access()));
        let memory = info.used_memory().iter();
        let memory =
            memory.map(|it| (Place::Memory(it.base(), it.index(), it.displacement()), it.access()));
        let flags = [
            (instruction.rflags_read(), OpAccess::Read),
            (instruction.rflags_modified(), OpAccess::Write),
        ];
        let flags = flags.into_iter().filter(|it| it.0 != 0).map(|it| (Place::Flags, it.1));
        steps.push((instruction, Vec::from_iter(registers.chain(memory).chain(flags))));
    }
    // These are the places whose values may differ from one turn to the next.
    let written = steps.iter().flat_map(|(_, used)| used).filter(|it| it.1 != OpAccess::Read);
    let (mut varying, mut has_way_out) = (Vec::from_iter(written.map(|it| it.0)), false);
    for (instruction, used) in &steps {
        let varies = used.iter().any(|it| it.1 != OpAccess::Write && varying.contains(&it.0));
        match instruction.flow_control() {
            FlowControl::Next
                if !instruction.has_lock_prefix() && instruction.mnemonic() != Mnemonic::Pause => {}
            FlowControl::Call if getters.contains(&instruction.near_branch_target()) => {}
            FlowControl::ConditionalBranch if !varies => has_way_out = true,
            FlowControl::UnconditionalBranch if instruction.ip() == code[index].ip() => {}
            _ => return false,
        }
        for &(place, _) in used.iter().filter(|it| it.1 != OpAccess::Read) {
            varying.retain(|&it| it != place);
            varying.extend(varies.then_some(place));
        }
    }
    has_way_out
}

/// Whether this is a backward branch of a loop that may do any work, and whose only ways out test a
/// word that it does not write itself. Only its callees or another thread can end it.
pub(super) fn ends_loop_until_flag(
    code: &[Instruction],
    index: usize,
    known: &mut FlagLoops,
) -> bool {
    let Some(body) = loop_body(code, index, WORKING_LOOP_MAX) else { return false };
    let first = index - body.len();
    leaves_only_on_flags(&code[first..=index])
        || (first..=index)
            .filter(|&test| code[test].is_jcc_short_or_near() && flag_load(&code[..test]).is_some())
            .any(|test| {
                let body = known.entry(test).or_insert_with(|| loop_left_only_by(code, test));
                body.as_ref().is_some_and(|body| body.contains(&index))
            })
}

/// For a loop that is in one piece.
fn leaves_only_on_flags(all: &[Instruction]) -> bool {
    let inside = all[0].ip()..all[all.len() - 1].next_ip();
    let mut has_way_out = false;
    for (at, instruction) in all.iter().enumerate() {
        let leaves = !inside.contains(&instruction.near_branch_target());
        match instruction.flow_control() {
            FlowControl::ConditionalBranch if leaves || at + 1 == all.len() => {
                if flag_load(&all[..at]).is_none_or(|load| all.iter().any(|it| changes(it, load))) {
                    return false;
                }
                has_way_out = true;
            }
            FlowControl::UnconditionalBranch if leaves => return false,
            FlowControl::Return | FlowControl::IndirectBranch => return false,
            _ => {}
        }
    }
    has_way_out && !pauses_in_each_turn(all.iter())
}

/// Whether a loop is a spin lock's, with one test and a `pause`. That is a preemption point already,
/// and another would find no room there, and be a trap.
fn pauses_in_each_turn<'a>(mut body: impl Iterator<Item = &'a Instruction> + Clone) -> bool {
    body.clone().filter(|it| it.flow_control() == FlowControl::ConditionalBranch).count() == 1
        && body.any(|it| it.mnemonic() == Mnemonic::Pause)
}

/// The loop, if any, whose only way out is the flag that `test` tests. A compiler
/// may put the loop's arms anywhere, each with its own copy of the test, so this follows the jumps.
fn loop_left_only_by(code: &[Instruction], test: usize) -> Option<BTreeSet<usize>> {
    let load_for = |at: usize| code[at].is_jcc_short_or_near().then(|| flag_load(&code[..at]))?;
    let load = load_for(test)?;
    let is_test = |at: usize| load_for(at).is_some_and(|it| word(it) == word(load));
    let sides = [code[test].next_ip(), code[test].near_branch_target()];
    let ([Some(body), None] | [None, Some(body)]) = sides.map(|it| paths(code, it, is_test)) else {
        return None;
    };
    let mut all = body.iter().map(|&it| &code[it]);
    (!pauses_in_each_turn(all.clone()) && !all.any(|it| changes(it, load))).then_some(body)
}

/// The indices of the instructions from an address to the ends, if they are few and no path leaves them.
fn paths(
    code: &[Instruction],
    start: u64,
    is_end: impl Fn(usize) -> bool,
) -> Option<BTreeSet<usize>> {
    let index_of = |address| code.binary_search_by_key(&address, Instruction::ip).ok();
    let (mut found, mut unvisited) = (BTreeSet::new(), vec![index_of(start)?]);
    while let Some(index) = unvisited.pop() {
        if !found.insert(index) {
            continue;
        }
        let instruction = code.get(index).filter(|_| found.len() <= WORKING_LOOP_MAX)?;
        let target = || index_of(instruction.near_branch_target());
        match instruction.flow_control() {
            _ if is_end(index) => {}
            FlowControl::Next | FlowControl::Call | FlowControl::IndirectCall => {
                unvisited.push(index + 1)
            }
            FlowControl::ConditionalBranch => unvisited.extend([index + 1, target()?]),
            FlowControl::UnconditionalBranch => unvisited.push(target()?),
            _ => return None,
        }
    }
    Some(found)
}

/// If this code ends by comparing a constant with a word that is not on the stack, what loads that.
fn flag_load(code: &[Instruction]) -> Option<&Instruction> {
    use Mnemonic::{Cmp, Mov, Movzx, Test};
    let with_constant = |it: &Instruction| {
        matches!(it.mnemonic(), Cmp | Test)
            && (it.try_immediate(1).is_ok()
                || it.op1_kind() == OpKind::Register && it.op0_register() == it.op1_register())
    };
    let load = match code {
        [.., test] if with_constant(test) && test.op0_kind() == OpKind::Memory => test,
        [.., load, test]
            if with_constant(test)
                && matches!(load.mnemonic(), Mov | Movzx)
                && load.op1_kind() == OpKind::Memory
                && load.op0_register().full_register() == test.op0_register().full_register() =>
        {
            load
        }
        _ => return None,
    };
    (load.memory_base() != Register::RSP && load.memory_index() == Register::None).then_some(load)
}

fn word(instruction: &Instruction) -> (Register, u64) {
    (instruction.memory_base(), instruction.memory_displacement64())
}

/// Whether an instruction writes the word that `load` reads, or changes its address.
fn changes(instruction: &Instruction, load: &Instruction) -> bool {
    let mut factory = InstructionInfoFactory::new();
    let info = factory.info(instruction);
    let mut written = info.used_registers().iter().filter(|it| it.access() != OpAccess::Read);
    written.any(|it| it.register().full_register() == load.memory_base())
        || word(instruction) == word(load)
            && info.used_memory().iter().any(|it| it.access() != OpAccess::Read)
}
