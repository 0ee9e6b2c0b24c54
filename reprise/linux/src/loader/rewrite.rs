//! Finds the instructions that reach the world or that another thread could wait for, and replaces
//! each with a jump to a stub.

use super::elf::{Elf, Layout};
use super::functions::Functions;
use super::owners;
use super::stubs::{Site, StubMap, Stubs, Surroundings};
use super::targets::Targets;
use crate::sys::PAGE;
use iced_x86::{
    Decoder, DecoderOptions, FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess,
    OpKind, Register,
};
use std::collections::BTreeSet;
use std::ops::Range;

const JUMP_BYTES: u64 = 5;
/// The longest loop, in instructions, that is checked for doing nothing but wait.
const WAITING_LOOP_MAX: usize = 8;

/// Rewrites `memory`, and returns the stubs' code, which belongs just after the file's last page.
/// Also returns, in order, the ranges in which no system call is left.
pub(super) fn rewrite(
    elf: &Elf,
    functions: &Functions,
    owners: Option<u64>,
    memory: &mut Layout,
) -> (Vec<u8>, StubMap, Vec<Range<u64>>) {
    let mut pieces = pieces_of_code(elf, functions, memory);
    let targets = Targets::find(memory, &pieces, elf.is_fixed);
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
        rewrite_piece(
            &mut code,
            constants_from(piece, functions, &targets),
            &targets,
            &mut stubs,
            memory,
        );
        !code.iter().any(|it| is_system_call(memory.at(it.ip())))
    });
    let (code, map) = stubs.finish();
    (code, map, pieces)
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
        let is_odd = |it: Instruction| {
            it.is_invalid() || it.is_privileged() && it.mnemonic() != Mnemonic::Hlt
        };
        !range.is_empty() && !decode(memory, range).into_iter().any(is_odd)
    };
    let mut pieces: Vec<Range<u64>> = Vec::new();
    for section in elf.code() {
        let inside = functions.0.iter().map(|it| it.range.clone());
        let inside = inside.filter(|it| section.contains(&it.start));
        let (mut end, first) = (section.start, pieces.len());
        for mut function in inside.chain(std::iter::once(section.end..section.end)) {
            // A signal's return stub is described from one byte before its start.
            const SIGRETURN: [u8; 9] = [0x48, 0xc7, 0xc0, 15, 0, 0, 0, 0x0f, 0x05];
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

/// Where the part of a piece begins that may be a table of constants: in a short gap after a
/// function, at the first address that some instruction names.
fn constants_from(piece: &Range<u64>, functions: &Functions, targets: &Targets) -> u64 {
    const TABLE_BYTES_MAX: u64 = 16 << 10;
    let gap =
        functions.at(piece.start).map_or(piece.start, |it| it.range.end).min(piece.end)..piece.end;
    let is_short = gap.end - gap.start <= TABLE_BYTES_MAX && !functions.0.is_empty();
    targets.operands.range(gap).next().copied().filter(|_| is_short).unwrap_or(piece.end)
}

/// From `constants` on, it rewrites only what would otherwise reach the real machine.
fn rewrite_piece(
    code: &mut [Instruction],
    constants: u64,
    targets: &Targets,
    stubs: &mut Stubs,
    memory: &mut Layout,
) {
    let is_essential = |site: &Site| {
        matches!(site, Site::Syscall | Site::Syscall32 | Site::Cpuid | Site::Rdtsc | Site::Rdtscp)
    };
    let site = |index: usize| {
        site(code, index).filter(|it| code[index].ip() < constants || is_essential(it))
    };
    let sites: Vec<Option<Site>> = (0..code.len()).map(site).collect();

    // There is one real thread, so a lock only costs time. This prefix has no effect.
    for instruction in code.iter_mut().filter(|it| it.has_lock_prefix() && it.ip() < constants) {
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
        let moved = window.clone().unwrap_or(index..index + 1);
        let (start, end) = (code[moved.start].ip(), code[moved.end - 1].next_ip());
        let Some(stub) = stubs.add(&code[moved.clone()], &sites[moved.clone()]) else { continue };
        let bytes = memory.get_mut(start..end);
        bytes.fill(0xcc);
        if window.is_some() {
            bytes[0] = 0xe9;
            bytes[1..5].copy_from_slice(&((stub - start - JUMP_BYTES) as u32).to_le_bytes());
        } else {
            bytes[..2].copy_from_slice(&[0x0f, 0x0b]); // ud2
            stubs.add_trap(start, stub);
        }
        done = moved.end;
    }
}

fn site(code: &[Instruction], index: usize) -> Option<Site> {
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
        _ => (ends_waiting_loop(code, index) || ends_polling_loop(code, index))
            .then_some(Site::WaitingLoop),
    }
}

/// Approximations, which each processor makes in its own way, and what the virtual one lacks.
fn is_unportable(mnemonic: Mnemonic) -> bool {
    use Mnemonic::*;
    matches!(mnemonic, Rcpps | Rcpss | Rsqrtps | Rsqrtss)
        || matches!(mnemonic, F2xm1 | Fcos | Fpatan | Fptan | Fsin | Fsincos | Fyl2x | Fyl2xp1)
        || matches!(mnemonic, Rdpid | Rdrand | Rdseed | Xgetbv)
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

/// If this is the backward branch of a short loop, the loop's other instructions.
fn loop_body(code: &[Instruction], index: usize) -> Option<&[Instruction]> {
    let branch = &code[index];
    let is_branch = branch.is_jcc_short_or_near() || branch.is_jmp_short_or_near();
    if !is_branch || branch.near_branch_target() > branch.ip() {
        return None;
    }
    let mut recent = index.saturating_sub(WAITING_LOOP_MAX)..=index;
    let first = recent.find(|&it| code[it].ip() == branch.near_branch_target())?;
    Some(&code[first..index])
}

/// The addresses of the loop that ends here, if it stores nothing and has no branch out.
fn endless_loop(code: &[Instruction], index: usize) -> Option<Range<u64>> {
    let branch = &code[index];
    let body = loop_body(code, index).filter(|_| branch.is_jmp_short_or_near())?;
    let mut factory = InstructionInfoFactory::new();
    let has_no_effect = |it: &Instruction| {
        it.flow_control() == FlowControl::Next
            && factory.info(it).used_memory().iter().all(|it| it.access() == OpAccess::Read)
    };
    body.iter().all(has_no_effect).then(|| branch.near_branch_target()..branch.next_ip())
}

/// Whether this is the backward branch of a short loop that changes nothing, so that only another
/// thread can end it. Go's runtime has such loops, and relies on the kernel to preempt them.
fn ends_waiting_loop(code: &[Instruction], index: usize) -> bool {
    let Some(body) = loop_body(code, index) else { return false };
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
fn ends_polling_loop(code: &[Instruction], index: usize) -> bool {
    #[derive(Clone, Copy, PartialEq)]
    enum Place {
        Register(Register),
        Memory(Register, Register, u64),
        Flags,
    }
    let Some(body) = loop_body(code, index) else { return false };
    let (mut factory, mut steps) = (InstructionInfoFactory::new(), Vec::new());
    for instruction in &code[index - body.len()..=index] {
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
