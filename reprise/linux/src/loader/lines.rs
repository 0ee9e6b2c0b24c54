//! Source lines and inlined functions, from a file's uncompressed debug information.

use super::functions::demangle;
use gimli::{Dwarf, EndianSlice, LittleEndian};
use object::{CompressionFormat, Object, ObjectSection};

type Reader = EndianSlice<'static, LittleEndian>;

/// Reading this takes up to tenths of a second, so it is done only for a failure or a trace.
pub(crate) struct Lines(addr2line::Context<Reader>);

impl Lines {
    pub fn read(file: &'static [u8]) -> Option<Lines> {
        let file = object::read::elf::ElfFile64::<object::LittleEndian>::parse(file).ok()?;
        let section = |id: gimli::SectionId| {
            let data = file.section_by_name(id.name()).and_then(|it| it.compressed_data().ok());
            let plain = data.filter(|data| data.format == CompressionFormat::None);
            Ok::<_, gimli::Error>(Reader::new(plain.map_or(&[], |it| it.data), LittleEndian))
        };
        addr2line::Context::from_dwarf(Dwarf::load(section).ok()?).ok().map(Lines)
    }

    /// The functions at an address, innermost first, each with its `file:line` if that is known.
    pub fn functions_at(&self, address: u64) -> Vec<(Option<String>, Option<String>)> {
        let (mut found, mut frames) =
            (Vec::new(), self.0.find_frames(address).skip_all_loads().ok());
        let unit = self.0.find_dwarf_and_unit(address).skip_all_loads();
        let directory = unit.and_then(|unit| unit.comp_dir?.to_string().ok()).unwrap_or_default();
        while let Some(frame) = frames.as_mut().and_then(|frames| frames.next().ok().flatten()) {
            let name = frame
                .function
                .and_then(|it| Some(demangle(&it.raw_name().ok()?)))
                .map(without_type_arguments);
            let place = (frame.location)
                .and_then(|it| Some(format!("{}:{}", portable(it.file?, directory), it.line?)));
            found.push((name, place));
        }
        found
    }
}

/// Those of an inlined Rust function can fill several lines.
fn without_type_arguments(name: String) -> String {
    match name.split_once('<') {
        Some((bare, _)) if !bare.is_empty() && !bare.contains(':') && name.ends_with('>') => {
            bare.into()
        }
        _ => name,
    }
}

/// A source file's name without the directories of the machine that compiled it. The program's own
/// files are named from the directory in which the compiler ran, where `explain` can find them.
fn portable(file: &str, compiled_in: &str) -> String {
    let in_registry = file.split_once("/registry/src/").and_then(|(_, it)| it.split_once('/'));
    let own = file.strip_prefix(compiled_in).and_then(|rest| rest.strip_prefix('/'));
    match (in_registry, own) {
        (Some((_, rest)), _) => format!("/deps/{rest}"),
        (None, Some(own)) if !compiled_in.is_empty() && !file.starts_with("/rustc/") => own.into(),
        _ => file.into(),
    }
}
