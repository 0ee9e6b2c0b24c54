//! Where a file's functions are, and their names.
//!
//! Some libraries keep tables of constants among their code, and rewriting one would corrupt it.
//! So the rewriter trusts only the ranges that symbols, unwinding tables or Go's own table describe.

use super::elf::Elf;
use object::{Object, ObjectSymbol, SymbolKind};
use std::ops::Range;

pub(super) struct Function {
    pub range: Range<u64>,
    pub name: Option<&'static str>,
    /// Whether an unwinding table or Go's table has it. Otherwise the program may run it from a copy
    /// that it makes, as V8 does with its built-in functions.
    pub stays_in_place: bool,
}

/// In order of address, and without overlaps.
pub(super) struct Functions(pub Vec<Function>);

impl Functions {
    pub fn find(elf: &Elf<'static>, unwound: impl Iterator<Item = Range<u64>>) -> Functions {
        let symbols = elf.file.symbols().chain(elf.file.dynamic_symbols());
        let symbols = symbols.filter(|it| it.kind() == SymbolKind::Text && it.size() > 0);
        let mut found: Vec<Function> = symbols
            .map(|it| Function {
                range: it.address()..it.address() + it.size(),
                name: it.name().ok(),
                stays_in_place: false,
            })
            .chain(go_functions(elf).unwrap_or_default())
            .chain(unwound.map(|range| Function { range, name: None, stays_in_place: true }))
            .collect();
        let code = elf.code();
        found.retain(|Function { range, .. }| {
            code.iter().any(|it| it.start <= range.start && range.end <= it.end)
                && !range.is_empty()
        });
        // Of several names for one function, the public one has the fewest underscores.
        let obscurity = |name: &str| name.len() - name.trim_start_matches('_').len();
        found.sort_by_key(|it| (it.range.start, it.name.map_or(usize::MAX, obscurity)));
        found.dedup_by(|later, earlier| {
            let is_same = later.range.start == earlier.range.start;
            later.range.end = later.range.end.max(earlier.range.end);
            earlier.range.end =
                if is_same { later.range.end } else { earlier.range.end.min(later.range.start) };
            earlier.stays_in_place |= is_same && later.stays_in_place;
            is_same
        });
        Functions(found)
    }

    pub fn at(&self, address: u64) -> Option<&Function> {
        let before = &self.0[..self.0.partition_point(|it| it.range.start <= address)];
        before.last().filter(|function| address < function.range.end)
    }
}

/// Reads the table that Go 1.16 and later keep even in a stripped executable.
fn go_functions(elf: &Elf<'static>) -> Option<Vec<Function>> {
    let (_, table) = elf.section(".gopclntab").or_else(|| elf.section(".data.rel.ro.gopclntab"))?;
    let half = |at: usize| Some(u32::from_le_bytes(*table.get(at..)?.first_chunk()?) as usize);
    let word = |at: usize| Some(u64::from_le_bytes(*table.get(at..)?.first_chunk()?) as usize);
    // Before Go 1.18 its fields were whole addresses, and not offsets from the start of the code.
    let (width, text, names, entries) = match half(0)? {
        0xffff_fffa => (8, 0, word(24)?, word(56)?),
        0xffff_fff0 | 0xffff_fff1 => {
            let text = Some(word(24)? as u64).filter(|&it| it != 0);
            (4, text.or(Some(elf.section(".text")?.0))?, word(32)?, word(64)?)
        }
        _ => return None,
    };
    let (count, field) = (word(8)?, |at: usize| if width == 8 { word(at) } else { half(at) });
    let function = |index: usize| {
        let entry = entries + 2 * width * index;
        let name = table.get(names + half(entries + field(entry + width)? + width)?..)?;
        Some(Function {
            range: text + field(entry)? as u64..text + field(entry + 2 * width)? as u64,
            name: std::ffi::CStr::from_bytes_until_nul(name).ok()?.to_str().ok(),
            stays_in_place: true,
        })
    };
    (0..count).map(function).collect()
}

/// A Rust or C++ name as its author wrote it, without hashes or parameters.
pub(super) fn demangle(name: &str) -> String {
    if let Ok(rust) = rustc_demangle::try_demangle(name) {
        return format!("{rust:#}");
    }
    let options = cpp_demangle::DemangleOptions::new().no_params().no_return_type();
    let cpp = name.starts_with("_Z").then(|| cpp_demangle::Symbol::new(name).ok()).flatten();
    cpp.and_then(|symbol| symbol.demangle(&options).ok()).unwrap_or_else(|| name.into())
}
