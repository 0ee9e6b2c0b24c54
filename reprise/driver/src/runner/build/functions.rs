//! Where a linked build's machine code lies, for those who rewrite it.

use iced_x86::{Decoder, DecoderOptions, FlowControl, Instruction};
use object::{Object, ObjectSection, ObjectSymbol, SectionKind, SymbolKind};
use std::collections::BTreeMap;
use std::ops::Range;

/// A build that has this symbol runs executables, and shows them a processor of its own.
const EXEMPT: &str = "reprise_real_cpuid";

/// Some code, and its place in memory and in the file.
pub struct Function {
    /// As the linker knows it.
    pub name: String,
    pub address: u64,
    pub bytes: Range<usize>,
}

impl Function {
    pub fn decode<'a>(&self, executable: &'a [u8]) -> Decoder<'a> {
        Decoder::with_ip(64, &executable[self.bytes.clone()], self.address, DecoderOptions::NONE)
    }
}

/// The functions of the symbol table, each once. A build that must not be rewritten has none.
pub fn to_rewrite(executable: &[u8]) -> Vec<Function> {
    let file = object::File::parse(executable).ok();
    let Some(file) = file.filter(|it| it.symbol_by_name(EXEMPT).is_none()) else {
        return Vec::new();
    };
    let mut by_address = BTreeMap::new();
    for symbol in file.symbols() {
        let section = symbol.section_index().and_then(|index| file.section_by_index(index).ok());
        let Some(section) = section.filter(|it| it.kind() == SectionKind::Text) else { continue };
        let (Some((start, length)), Some(offset)) =
            (section.file_range(), symbol.address().checked_sub(section.address()))
        else {
            continue;
        };
        let bytes = (start + offset) as usize..(start + length) as usize;
        let Some(rest) = executable.get(bytes.clone()) else { continue };
        let size = match (symbol.kind(), symbol.size()) {
            (SymbolKind::Text | SymbolKind::Unknown | SymbolKind::Label, 0) => extent(rest),
            (SymbolKind::Text | SymbolKind::Unknown, size) => rest.len().min(size as usize),
            _ => continue,
        };
        let (name, address) = (symbol.name().unwrap_or_default().into(), symbol.address());
        let function = Function { name, address, bytes: bytes.start..bytes.start + size };
        if by_address.get(&address).is_none_or(|other: &Function| other.bytes.len() < size) {
            by_address.insert(address, function);
        }
    }
    // A label inside a function is no function of its own.
    let mut covered = 0;
    let mut functions: Vec<Function> = by_address.into_values().collect();
    functions.retain(|function| {
        let is_inside = function.bytes.end <= covered;
        covered = covered.max(function.bytes.end);
        !is_inside
    });
    functions
}

/// The length of assembly code that states none. It is zero for what does not read as code, since
/// tables have labels too.
fn extent(code: &[u8]) -> usize {
    let mut furthest_branch = 0;
    for instruction in Decoder::with_ip(64, code, 0, DecoderOptions::NONE) {
        if instruction.is_invalid() || instruction.is_privileged() {
            return 0;
        }
        let is_local = |it: &Instruction| it.is_jcc_short_or_near() || it.is_jmp_short();
        if is_local(&instruction) && instruction.near_branch_target() < code.len() as u64 {
            furthest_branch = furthest_branch.max(instruction.near_branch_target());
        }
        let goes_on = !matches!(
            instruction.flow_control(),
            FlowControl::Return | FlowControl::UnconditionalBranch | FlowControl::IndirectBranch
        );
        if !goes_on && instruction.next_ip() > furthest_branch {
            return instruction.next_ip() as usize;
        }
    }
    0
}
