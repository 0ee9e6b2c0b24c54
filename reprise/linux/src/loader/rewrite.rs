//! Finds the instructions that reach the world or that another thread could wait for, and replaces
//! each with a jump to a stub.

use super::constants;
use super::elf::{Elf, Layout};
use super::functions::Functions;
use super::loops::{
    self, endless_loop, ends_loop_until_flag, ends_polling_loop, ends_waiting_loop,
};
use super::owners;
use super::patches::{JUMP_BYTES, Kind};
use super::stubs::{Site, StubMap, Stubs, Surroundings};
use super::targets::Targets;
use super::turns;
use super::unportable::{asks_the_processor, is_unportable, opcodes_in};
use crate::sys::PAGE;
use iced_x86::{Code, Decoder, DecoderOptions, FlowControl, Instruction, Mnemonic, OpKind};
use std::collections::BTreeSet;
use std::ops::Range;

/// A signal's return stub.
pub(super) const SIGRETURN: [u8; 9] = [0x48, 0xc7, 0xc0, 15, 0, 0, 0, 0x0f, 0x05];

pub(super) struct Rewritten {
    /// The stubs' code, which belongs just after the file's last page.
    pub code: Vec<u8>,
    pub stubs: StubMap,
    /// In order, the ranges in which no system call is left.
    pub pieces: Vec<Range<u64>>,
    /// The pages on which something was left alone as a table, but may be code that asks the processor.
    pub doubtful_pages: Vec<u64>,
}

pub(super) fn rewrite(
    elf: &Elf,
    functions: &Functions,
    owners: Option<u64>,
    memory: &mut Layout,
) -> Rewritten {
    let mut pieces = pieces_of_code(elf, functions, memory);
    let mut targets = Targets::find(memory, &pieces, elf.is_fixed);
    targets.note_pointers(elf, memory);
    let mut doubtful_pages = pages_with_hidden_code(&targets, memory);
    let short = functions.0.iter().map(|it| &it.range);
    let short = short.filter(|it| it.end - it.start <= loops::GETTER_BYTES_MAX);
    let getters = short.filter(|it| loops::is_getter(decode(memory, it))).map(|it| it.start);
    let getters = BTreeSet::from_iter(getters);
    let (mut stubs, mut code) = (Stubs::new(elf.span.end, owners), Vec::new());
    pieces.retain(|piece| {
        code.clear();
        code.extend(decode(memory, piece));
        stubs.surroundings = Surroundings {
            may_preempt: !code.iter().any(uses_wide_registers),
            takes_locks_by_exchange: functions.at(piece.start).is_some_and(owners::is_slow_path),
        };
        (0..code.len())
            .filter_map(|index| endless_loop(&code, index))
            .for_each(|range| stubs.add_endless_loop(range));
        let is_constant = constants::find(&code, piece, functions, &targets, memory);
        doubtful_pages.extend(doubtful(&code, &is_constant).map(|it| it.ip() / PAGE * PAGE));
        let mut flag_loops = loops::FlagLoops::new();
        let site = |index: usize| {
            site(&code, index, &getters, &mut flag_loops).filter(|_| !is_constant[index])
        };
        let mut sites = Vec::from_iter((0..code.len()).map(site));
        if functions.at(piece.start).is_some_and(loops::loads_an_atomic) {
            sites[0].get_or_insert(Site::AtomicLoad);
        }
        let mut is_taken =
            rewrite_piece(&mut code, &sites, is_constant, &targets, &mut stubs, memory);
        let is_left = |it: &Instruction| is_system_call(memory.at(it.ip()));
        let has_call_left = code
            .iter()
            .filter(|it| matches!(it.mnemonic(), Mnemonic::Syscall | Mnemonic::Int))
            .any(is_left);
        if let Some(function) = functions.at(piece.start).filter(|it| it.stays_in_place) {
            let code = &code[..code.partition_point(|it| it.ip() < function.range.end)];
            if stubs.surroundings.may_preempt {
                turns::count(code, &mut is_taken, &targets, &mut stubs, memory);
            }
            move_hidden_opcodes(code, &mut is_taken, &targets, &mut stubs, memory);
        }
        !has_call_left
    });
    let (code, stubs) = stubs.finish();
    Rewritten { code, stubs, pieces, doubtful_pages }
}

/// Whether these bytes start with `syscall` or `int 0x80`.
pub(super) fn is_system_call(bytes: &[u8]) -> bool {
    matches!(bytes, [0x0f, 0x05, ..] | [0xcd, 0x80, ..])
}

/// Whether some code would ask the real kernel or processor for something.
pub(super) fn reaches_the_world(bytes: &[u8]) -> bool {
    use Mnemonic::{Int, Rdtsc, Rdtscp, Syscall};
    let mut code = Decoder::new(64, bytes, DecoderOptions::NONE).into_iter();
    code.any(|it| {
        matches!(it.mnemonic(), Int | Rdtsc | Rdtscp | Syscall) || asks_the_processor(&it)
    })
}

/// The pages of code that can run with no backstop. The others hold something that was not
/// rewritten and reads as a system call. That may be data, so it cannot simply be overwritten.
pub(super) fn safe_pages(elf: &Elf, memory: &Layout, rewritten: &[Range<u64>]) -> Vec<Range<u64>> {
    let (mut unsafe_pages, mut start) = (BTreeSet::new(), 0);
    let sections = elf.code();
    for piece in rewritten.iter().chain([&(u64::MAX..u64::MAX)]) {
        let gaps = sections.iter().map(|it| it.start.max(start)..it.end.min(piece.start));
        let calls = gaps.flatten().filter(|&at| is_system_call(memory.at(at)));
        unsafe_pages.extend(calls.map(|at| at / PAGE * PAGE));
        start = piece.end;
    }
    // Code that the program could change would not stay rewritten.
    unsafe_pages.extend(
        elf.executable_pages()
            .flat_map(|it| it.step_by(PAGE as usize))
            .filter(|it| elf.writable.contains(it)),
    );
    let mut pages = Vec::new();
    for mut rest in elf.executable_pages() {
        for &page in unsafe_pages.range(rest.clone()) {
            pages.push(std::mem::replace(&mut rest.start, page + PAGE)..page);
        }
        pages.push(rest);
    }
    pages
}

/// A switch keeps only the SSE registers, so code that uses wider ones is never preempted.
fn uses_wide_registers(instruction: &Instruction) -> bool {
    (0..2).map(|operand| instruction.op_register(operand)).any(|it| it.is_ymm() || it.is_zmm())
}

fn decode<'a>(memory: &'a Layout, range: &Range<u64>) -> Decoder<'a> {
    Decoder::with_ip(64, memory.get(range), range.start, DecoderOptions::NONE)
}

/// The functions, and the gaps between them that read as plausible code. glibc's `clone` has its
/// `syscall` in such a gap, and a stripped program without unwinding tables is one large gap.
fn pieces_of_code(elf: &Elf, functions: &Functions, memory: &Layout) -> Vec<Range<u64>> {
    let is_plausible = |range: &Range<u64>| {
        !range.is_empty() && !decode(memory, range).into_iter().any(|it| constants::is_odd(&it))
    };
    let mut pieces: Vec<Range<u64>> = Vec::new();
    for section in elf.code() {
        let inside = functions.0.iter().map(|it| it.range.clone());
        let inside = inside.filter(|it| section.contains(&it.start));
        let (mut end, first) = (section.start, pieces.len());
        for mut function in inside.chain(std::iter::once(section.end..section.end)) {
            // A signal's return stub is described from one byte before its start.

            if !function.is_empty() && memory.at(function.start + 1).starts_with(&SIGRETURN) {
                function.start += 1;
            }
            let gap = end..function.start;
            match pieces[first..].last_mut() {
                Some(last) if is_plausible(&gap) => last.end = gap.end,
                None if is_plausible(&gap) => pieces.push(gap),
                _ => {}
            }
            end = function.end;
            pieces.extend(Some(function).filter(|it| !it.is_empty()));
        }
    }
    pieces
}

pub(super) fn falls_through(instruction: &Instruction) -> bool {
    use FlowControl::{Exception, IndirectBranch, Return, UnconditionalBranch};
    !matches!(instruction.flow_control(), Exception | IndirectBranch | Return | UnconditionalBranch)
}

/// The instructions among the constants that ask the processor, if those could be a function.
fn doubtful<'a>(
    code: &'a [Instruction],
    is_constant: &'a [bool],
) -> impl Iterator<Item = &'a Instruction> {
    let constants = code.iter().zip(is_constant).filter(|it| *it.1).map(|it| it.0);
    let may_run =
        constants.clone().any(|it| matches!(it.mnemonic(), Mnemonic::Ret | Mnemonic::Jmp));
    constants.filter(move |it| may_run && asks_the_processor(it))
}

/// The pages on which code could ask the processor unnoticed, after it has jumped to an address
/// that the file names and at which no known instruction starts.
fn pages_with_hidden_code(targets: &Targets, memory: &Layout) -> Vec<u64> {
    let (mut visited, mut pages) = (BTreeSet::new(), Vec::new());
    let mut unvisited = targets.entries.clone();
    while let Some(at) = unvisited.pop() {
        if !targets.is_between_instructions(at) || !visited.insert(at) {
            continue;
        }
        let it = Decoder::with_ip(64, memory.at(at), at, DecoderOptions::NONE).decode();
        pages.extend(asks_the_processor(&it).then_some(at / PAGE * PAGE));
        unvisited.extend((falls_through(&it) && !it.is_privileged()).then_some(it.next_ip()));
        unvisited.push(it.near_branch_target());
    }
    pages
}

/// Moves the instructions whose bytes hold the opcode of one that asks the processor. A jump that
/// the program computes to that opcode then finds a trap.
fn move_hidden_opcodes(
    code: &[Instruction],
    is_taken: &mut [bool],
    targets: &Targets,
    stubs: &mut Stubs,
    memory: &mut Layout,
) {
    let Some(all) = code.first().zip(code.last()).map(|(a, b)| a.ip()..b.next_ip()) else { return };
    let holder =
        |offset: usize| code.partition_point(|it| it.next_ip() <= all.start + offset as u64);
    for opcode in Vec::from_iter(opcodes_in(memory.get(&all))) {
        let holders = holder(opcode.start)..holder(opcode.end - 1) + 1;
        if is_taken[holders.clone()].contains(&true) {
            continue;
        }
        let mut places = holders.filter_map(|at| match code[at].code() {
            Code::Call_rel32_64 => Some(at..at + 1),
            _ => window(code, at, 0, targets).filter(|_| can_move(&code[at])),
        });
        // A jump that is known to lead inside runs from a copy of the bytes as they are.
        let is_free = |place: &Range<usize>| {
            !is_taken[place.clone()].contains(&true)
                && !targets.has_entry_in(code[place.start].ip() + 1..code[place.end - 1].next_ip())
        };
        let Some(place) = places.find(is_free) else { continue };
        let moved = &code[place.clone()];
        let kind = match moved {
            [call] if call.is_call_near() => {
                is_plain_call(call).then(|| Kind::Call(call.near_branch_target() as u32))
            }
            _ => stubs.add(moved, &vec![None; moved.len()]).map(|stub| Kind::Jump(stub as u32)),
        };
        if let Some(kind) = kind {
            stubs.patch(memory, moved, kind);
            is_taken[place].fill(true);
        }
    }
}

/// Whether a patch that calls would return to the same address as this instruction.
pub(super) fn is_plain_call(instruction: &Instruction) -> bool {
    instruction.code() == Code::Call_rel32_64 && instruction.len() as u64 == JUMP_BYTES
}

/// `is_taken` says which instructions must be left alone. It is returned with those that were moved.
fn rewrite_piece(
    code: &mut [Instruction],
    sites: &[Option<Site>],
    mut is_taken: Vec<bool>,
    targets: &Targets,
    stubs: &mut Stubs,
    memory: &mut Layout,
) -> Vec<bool> {
    remove_jumps_past_locks(code, &is_taken, stubs, memory);
    remove_locks(code, &is_taken, targets, memory);

    let mut done = 0;
    for (index, site) in sites.iter().enumerate() {
        let Some(site) = site.filter(|_| index >= done) else { continue };
        let window = window(code, index, done, targets);
        // A trap costs microseconds, which is too much for a mere preemption point.
        let is_optional =
            matches!(site, Site::Atomic | Site::Exchange) && !stubs.notes_owner(&code[index]);
        if window.is_none() && is_optional {
            continue;
        }
        let moved = window.clone().unwrap_or(index..index + 1);
        let Some(stub) = stubs.add(&code[moved.clone()], &sites[moved.clone()]) else { continue };
        let kind = match (window, site) {
            (Some(_), _) => Kind::Jump,
            (None, Site::WaitingLoop | Site::Pause) => Kind::TrapWhileWaiting,
            (None, _) => Kind::Trap,
        };
        stubs.patch(memory, &code[moved.clone()], kind(stub as u32));
        done = moved.end;
        is_taken[moved].fill(true);
    }
    is_taken
}

/// There is one real thread, so a lock only costs time. That is no reason to change what may be a table.
fn remove_locks(
    code: &mut [Instruction],
    is_constant: &[bool],
    targets: &Targets,
    memory: &mut Layout,
) {
    let mut is_reached = None;
    for index in 0..code.len() {
        if code[index].has_lock_prefix() && !is_constant[index] {
            code[index].set_has_lock_prefix(false);
            if is_reached.get_or_insert_with(|| constants::reached(code, targets))[index] {
                let bytes = memory.get_mut(code[index].ip()..code[index].next_ip());
                // This prefix has no effect.
                bytes
                    .iter_mut()
                    .filter(|byte| **byte == 0xf0)
                    .take(1)
                    .for_each(|byte| *byte = 0x3e);
            }
        }
    }
}

/// The C library jumps past a `lock` prefix while it has one thread, and so into an instruction that may be moved.
fn remove_jumps_past_locks(
    code: &mut [Instruction],
    is_constant: &[bool],
    stubs: &mut Stubs,
    memory: &mut Layout,
) {
    for index in (1..code.len()).filter(|&it| !is_constant[it - 1]) {
        let at = code[index - 1].ip();
        if matches!(memory.at(at), [0x70..=0x7f, 1, 0xf0, ..]) {
            stubs.patch(memory, &code[index - 1..index], Kind::Nothing);
            code[index - 1] = decode(memory, &(at..at + 2)).decode();
        }
    }
}

fn site(
    code: &[Instruction],
    index: usize,
    getters: &BTreeSet<u64>,
    flag_loops: &mut loops::FlagLoops,
) -> Option<Site> {
    let instruction = &code[index];
    match instruction.mnemonic() {
        Mnemonic::Syscall => Some(Site::Syscall),
        Mnemonic::Int if instruction.immediate8() == 0x80 => Some(Site::Syscall32),
        mnemonic if is_unportable(mnemonic) => Some(Site::Unportable),
        Mnemonic::Cpuid => Some(Site::Cpuid),
        Mnemonic::Rdtsc => Some(Site::Rdtsc),
        Mnemonic::Rdtscp => Some(Site::Rdtscp),
        Mnemonic::Pause => Some(Site::Pause),
        Mnemonic::Xchg if instruction.op0_kind() == OpKind::Memory => Some(Site::Exchange),
        // Locks and channels use these. The other atomics mostly count references.
        Mnemonic::Cmpxchg | Mnemonic::Xadd if instruction.has_lock_prefix() => Some(Site::Atomic),
        _ if ends_waiting_loop(code, index) || ends_polling_loop(code, index, getters) => {
            Some(Site::WaitingLoop)
        }
        _ => ends_loop_until_flag(code, index, flag_loops).then_some(Site::WorkingLoop),
    }
}

fn can_move(it: &Instruction) -> bool {
    use FlowControl::{ConditionalBranch, IndirectBranch, Next, Return, UnconditionalBranch};
    let has_no_long_form = it.is_jcx_short() || it.is_loop() || it.is_loopcc();
    it.mnemonic() == Mnemonic::Syscall
        || !has_no_long_form
            && matches!(
                it.flow_control(),
                Next | ConditionalBranch | UnconditionalBranch | IndirectBranch | Return
            )
}

/// The instructions around `index` that make room for a jump, none of them before `earliest`.
pub(super) fn window(
    code: &[Instruction],
    index: usize,
    earliest: usize,
    targets: &Targets,
) -> Option<Range<usize>> {
    let (mut start, mut end) = (index, index + 1);
    while code[end - 1].next_ip() - code[start].ip() < JUMP_BYTES {
        if start > earliest && !targets.contains(code[start].ip()) && can_move(&code[start - 1]) {
            start -= 1;
        } else if code.get(end).is_some_and(|next| !targets.contains(next.ip()) && can_move(next)) {
            end += 1;
        } else {
            return None;
        }
    }
    Some(start..end)
}
