//! Finds the tables of constants that hand-written assembly keeps among its instructions.
//!
//! A table that is rewritten gives wrong results in silence. Code that is left alone has no
//! preemption points, so its races are missed. No rule here may hold for what a compiler emits.

use super::elf::Layout;
use super::functions::Functions;
use super::rewrite::{SIGRETURN, falls_through};
use super::targets::Targets;
use iced_x86::{FlowControl, Instruction, Mnemonic, OpKind};
use std::collections::BTreeSet;
use std::ops::Range;

/// A longer gap between functions is taken for code.
const TABLE_BYTES_MAX: u64 = 16 << 10;

/// Says for each instruction of a piece whether it may really be constants.
pub(super) fn find(
    code: &[Instruction],
    piece: &Range<u64>,
    functions: &Functions,
    targets: &Targets,
    memory: &Layout,
) -> Vec<bool> {
    let after_function = start_in_gap(code, piece, functions, targets, memory);
    let mut is_constant = named_by_itself(code, after_function, targets);
    if let Some(function) = functions.at(piece.start) {
        let length = code.partition_point(|it| it.ip() < function.range.end);
        for table in unreached_tables(code, length, targets) {
            is_constant[table].fill(true);
        }
    }
    is_constant
}

/// Where the part of a piece begins that may be a table of constants: in a short gap after a
/// function, if an instruction or a pointer names an address there. Nothing there is changed. If it is
/// code after all, the backstop catches its system calls.
fn start_in_gap(
    code: &[Instruction],
    piece: &Range<u64>,
    functions: &Functions,
    targets: &Targets,
    memory: &Layout,
) -> u64 {
    let gap =
        functions.at(piece.start).map_or(piece.start, |it| it.range.end).min(piece.end)..piece.end;
    let is_short = gap.end - gap.start <= TABLE_BYTES_MAX && !functions.0.is_empty();
    let mut named = targets.operands.range(gap.clone()).copied().filter(|_| is_short);
    let Some(first) = named.find(|&it| !memory.at(it).starts_with(&SIGRETURN)) else {
        return piece.end;
    };
    // Code may name the middle of a table. What lies before is code only if something leads there.
    let last = code[..code.partition_point(|it| it.ip() < gap.start)].last();
    let is_reached = last.is_some_and(falls_through) || targets.has_entry_in(gap.start..first);
    if is_reached { first } else { gap.start }
}

/// Says for each instruction whether it may really be constants. Besides all from `after_function`
/// on, that is a table inside a function: from an address that the function names and no jump leads
/// to, up to the next that a jump or a pointer does lead to.
fn named_by_itself(code: &[Instruction], after_function: u64, targets: &Targets) -> Vec<bool> {
    let span =
        code.get(1).zip(code.last()).map_or(0..0, |(second, last)| second.ip()..last.next_ip());
    let named = code.iter().filter(|it| it.op_kinds().any(|it| it == OpKind::Memory));
    let named = named.map(Instruction::memory_displacement64).filter(|it| span.contains(it));
    let named = BTreeSet::from_iter(named.filter(|it| targets.operands.contains(it)));
    if named.is_empty() {
        return code.iter().map(|it| it.ip() >= after_function).collect();
    }
    let (mut jumped_to, mut is_reached, mut is_table) = (BTreeSet::new(), true, false);
    let is_constant = |it: &Instruction| {
        let is_named = named.range(it.ip()..it.next_ip()).next().is_some();
        is_reached |=
            jumped_to.contains(&it.ip()) || !is_named && targets.pointers.contains(&it.ip());
        is_table = !is_reached && (is_table || is_named);
        if !is_table {
            jumped_to.insert(it.near_branch_target());
            is_reached &= falls_through(it);
        }
        is_table || it.ip() >= after_function
    };
    code.iter().map(is_constant).collect()
}

/// The tables in a function, which is the first `length` instructions of its piece. They are among
/// the runs of instructions to which no direct jump leads. So are the cases of a `switch` and the
/// places where exceptions land, and pointers lead to those too, so a pointer is no sign of a table.
fn unreached_tables(code: &[Instruction], length: usize, targets: &Targets) -> Vec<Range<usize>> {
    let (mut tables, mut end) = (Vec::new(), 0);
    for run in reached(code, targets)[..length].chunk_by(|a, b| a == b) {
        let mut start = end;
        end += run.len();
        if run[0] {
            continue;
        }
        if targets.data.range(code[start].ip()..code[end - 1].next_ip()).next().is_some() {
            tables.push(start..end);
            continue;
        }
        // An odd instruction in one case of a `switch` says nothing about the others.
        for part in code[start..end].split_inclusive(|it| !falls_through(it)) {
            let range = start..start + part.len();
            start = range.end;
            if part.iter().any(is_odd) || range.end == length && has_no_way_out(part) {
                tables.push(range);
            }
        }
    }
    tables
}

/// Says for each instruction whether direct jumps lead there from an entry of the piece.
pub(super) fn reached(code: &[Instruction], targets: &Targets) -> Vec<bool> {
    let mut is_reached = vec![false; code.len()];
    let is_entry = |&at: &usize| at == 0 || targets.is_entered_from_outside(code[at].ip());
    let mut unvisited = Vec::from_iter((0..code.len()).filter(is_entry));
    while let Some(at) = unvisited.pop() {
        if at == code.len() || std::mem::replace(&mut is_reached[at], true) {
            continue;
        }
        let target = code[at].near_branch_target();
        if target != 0 {
            unvisited.extend(code.binary_search_by_key(&target, Instruction::ip));
        }
        unvisited.extend(falls_through(&code[at]).then_some(at + 1));
    }
    is_reached
}

/// Whether these instructions are more than padding, and none of them leads anywhere but to the next.
fn has_no_way_out(code: &[Instruction]) -> bool {
    let mut rest = code
        .iter()
        .filter(|it| !matches!(it.mnemonic(), Mnemonic::Nop | Mnemonic::Int3))
        .peekable();
    rest.peek().is_some() && rest.all(|it| it.flow_control() == FlowControl::Next)
}

/// Whether no program would have this instruction.
pub(super) fn is_odd(instruction: &Instruction) -> bool {
    instruction.is_invalid()
        || instruction.is_privileged() && instruction.mnemonic() != Mnemonic::Hlt
}
