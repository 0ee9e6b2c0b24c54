//! Finds the instructions that reach the world or that another thread could wait for, and replaces
//! each with a jump to a stub.

use super::constants::{self, TABLE_BYTES_MAX};
use super::elf::{Elf, Layout};
use super::functions::Functions;
use super::loops::{
    self, endless_loop, ends_loop_until_flag, ends_polling_loop, ends_waiting_loop,
};
use super::owners;
use super::stubs::{Site, StubMap, Stubs, Surroundings};
use super::targets::{Targets, may_hide_labels};
use super::turns;
use super::unportable::{asks_the_processor, is_unportable};
use crate::sys::PAGE;
use iced_x86::{Decoder, DecoderOptions, FlowControl, Instruction, Mnemonic, OpKind};
use std::collections::BTreeSet;
use std::ops::Range;

pub(super) const JUMP_BYTES: u64 = 5;
/// No instruction starts with this byte, so it raises SIGILL.
const TRAP: u8 = 0x06;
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
        // A long gap holds many functions, which are not judged as one.
        let known_end = functions.at(piece.start).map_or(piece.start, |it| it.range.end);
        let known = &code[..code.partition_point(|it| it.ip() < known_end)];
        let is_gap_short = piece.end.saturating_sub(known_end) <= TABLE_BYTES_MAX;
        stubs.surroundings = Surroundings {
            may_hide_labels: may_hide_labels(if is_gap_short { &code } else { known }),
            may_preempt: !code.iter().any(uses_wide_registers),
            takes_locks_by_exchange: functions.at(piece.start).is_some_and(owners::is_slow_path),
        };
        (0..code.len())
            .filter_map(|index| endless_loop(&code, index))
            .for_each(|range| stubs.add_endless_loop(range));
        let is_constant = constants::find(&code, piece, functions, &targets, memory);
        doubtful_pages.extend(doubtful(&code, &is_constant).map(|it| it.ip() / PAGE * PAGE));
        let site = |index: usize| site(&code, index, &getters).filter(|_| !is_constant[index]);
        let mut sites = Vec::from_iter((0..code.len()).map(site));
        if functions.at(piece.start).is_some_and(loops::loads_an_atomic) {
            sites[0].get_or_insert(Site::AtomicLoad);
        }
        let is_taken = rewrite_piece(&mut code, &sites, is_constant, &targets, &mut stubs, memory);
        // Where an instruction was, there may now be a part of a jump that reads as a system call.
        let is_left = |it: &Instruction| is_system_call(memory.at(it.ip()));
        let has_call_left = code
            .iter()
            .filter(|it| matches!(it.mnemonic(), Mnemonic::Syscall | Mnemonic::Int))
            .any(is_left);
        let function = functions.at(piece.start).filter(|it| it.stays_in_place);
        if let Some(function) = function.filter(|_| stubs.surroundings.may_preempt) {
            let code = &code[..code.partition_point(|it| it.ip() < function.range.end)];
            turns::count(code, is_taken, &targets, &mut stubs, memory);
        }
        !has_call_left
    });
    let (code, stubs) = stubs.finish();
    Rewritten { code, stubs, pieces, doubtful_pages }
}

/// Whether these bytes start with `syscall` or `int 0x80`.
fn is_system_call(bytes: &[u8]) -> bool {
    matches!(bytes, [0x0f, 0x05, ..] | [0xcd, 0x80, ..])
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

/// `is_taken` says which instructions must be left alone. It is returned with those that were moved.
fn rewrite_piece(
    code: &mut [Instruction],
    sites: &[Option<Site>],
    mut is_taken: Vec<bool>,
    targets: &Targets,
    stubs: &mut Stubs,
    memory: &mut Layout,
) -> Vec<bool> {
    remove_jumps_past_locks(code, &is_taken, memory);
    // There is one real thread, so a lock only costs time. This prefix has no effect.
    for (instruction, _) in
        code.iter_mut().zip(&is_taken).filter(|it| it.0.has_lock_prefix() && !it.1)
    {
        let bytes = memory.get_mut(instruction.ip()..instruction.next_ip());
        bytes.iter_mut().filter(|byte| **byte == 0xf0).take(1).for_each(|byte| *byte = 0x3e);
        instruction.set_has_lock_prefix(false);
    }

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
        // A label behind the jump finds a trap, but one inside it would run a part of its distance.
        // Only a system call traps to avoid that. Traps cost simulated time, and a loop may pass
        // the other sites at every turn.
        let must_spare_labels = stubs.surroundings.may_hide_labels && matches!(site, Site::Syscall);
        let window =
            window.filter(|it| !must_spare_labels || code[it.start].len() as u64 >= JUMP_BYTES);
        let moved = window.clone().unwrap_or(index..index + 1);
        let (start, end) = (code[moved.start].ip(), code[moved.end - 1].next_ip());
        let Some(stub) = stubs.add(&code[moved.clone()], &sites[moved.clone()]) else { continue };
        if window.is_some() {
            jump_to_stub(memory, start..end, stub);
        } else {
            memory.get_mut(start..end).fill(TRAP);
            stubs.add_trap(start, stub);
        }
        done = moved.end;
        is_taken[moved].fill(true);
    }
    is_taken
}

/// The C library jumps past a `lock` prefix while it has one thread, and so into an instruction that may be moved.
fn remove_jumps_past_locks(code: &mut [Instruction], is_constant: &[bool], memory: &mut Layout) {
    for index in (1..code.len()).filter(|&it| !is_constant[it - 1]) {
        let at = code[index - 1].ip();
        if matches!(memory.at(at), [0x70..=0x7f, 1, 0xf0, ..]) {
            memory.get_mut(at..at + 2).copy_from_slice(&[0x66, 0x90]); // nop
            code[index - 1] = decode(memory, &(at..at + 2)).decode();
        }
    }
}

pub(super) fn jump_to_stub(memory: &mut Layout, window: Range<u64>, stub: u64) {
    let (distance, bytes) = ((stub - window.start - JUMP_BYTES) as u32, memory.get_mut(window));
    bytes.fill(TRAP);
    bytes[0] = 0xe9;
    bytes[1..5].copy_from_slice(&distance.to_le_bytes());
}

fn site(code: &[Instruction], index: usize, getters: &BTreeSet<u64>) -> Option<Site> {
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
        _ => (ends_waiting_loop(code, index)
            || ends_polling_loop(code, index, getters)
            || ends_loop_until_flag(code, index))
        .then_some(Site::WaitingLoop),
    }
}

/// The instructions around `index` that make room for a jump, none of them before `earliest`.
fn window(
    code: &[Instruction],
    index: usize,
    earliest: usize,
    targets: &Targets,
) -> Option<Range<usize>> {
    let can_move = |it: &Instruction| {
        use FlowControl::{ConditionalBranch, IndirectBranch, Next, Return, UnconditionalBranch};
        let has_no_long_form = it.is_jcx_short() || it.is_loop() || it.is_loopcc();
        it.mnemonic() == Mnemonic::Syscall
            || !has_no_long_form
                && matches!(
                    it.flow_control(),
                    Next | ConditionalBranch | UnconditionalBranch | IndirectBranch | Return
                )
    };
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
