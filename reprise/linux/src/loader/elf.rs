//! The parts of an ELF file that loading needs.

use super::LoadError;
use crate::sys::{FIXED_END, PAGE};
use object::read::elf::{Dyn, ElfFile64, FileHeader, ProgramHeader};
use object::{LittleEndian as LE, Object, ObjectSection, ObjectSegment, SectionKind, elf};
use std::ops::Range;

type Segment = elf::ProgramHeader64<LE>;

/// What an executable or a library needs in order to run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Dependencies {
    /// The path of the dynamic linker. A static executable has none.
    pub interpreter: Option<String>,
    /// The names of the libraries that it links directly.
    pub needed: Vec<String>,
    /// The directories of its `RUNPATH` or `RPATH`, with `$ORIGIN` not expanded.
    pub run_paths: Vec<String>,
}

/// Reads an ELF file's dependencies, and checks that it is of a kind that the simulator loads.
pub fn dependencies(file: &[u8]) -> Result<Dependencies, LoadError> {
    Elf::parse(file)?.dependencies()
}

pub(super) struct Elf<'a> {
    pub file: ElfFile64<'a, LE>,
    pub is_fixed: bool,
    /// The pages of all its segments, and of the writable ones.
    pub span: Range<u64>,
    pub writable: Range<u64>,
}

/// A file's segments as they lie in memory, up to the last byte that the file gives.
pub(super) struct Layout {
    pub start: u64,
    pub bytes: Vec<u8>,
}

impl Layout {
    /// The bytes from an address on. There are none if it is outside the file.
    pub fn at(&self, address: u64) -> &[u8] {
        self.bytes.get(address.wrapping_sub(self.start) as usize..).unwrap_or_default()
    }

    pub fn get(&self, range: &Range<u64>) -> &[u8] {
        self.at(range.start).get(..(range.end - range.start) as usize).unwrap_or_default()
    }

    pub fn get_mut(&mut self, range: Range<u64>) -> &mut [u8] {
        &mut self.bytes[(range.start - self.start) as usize..(range.end - self.start) as usize]
    }
}

fn malformed(problem: &str) -> LoadError {
    LoadError::Malformed(problem.into())
}

fn addresses(segment: &Segment) -> Range<u64> {
    segment.p_vaddr(LE)..segment.p_vaddr(LE).saturating_add(segment.p_memsz(LE))
}

impl<'a> Elf<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Elf<'a>, LoadError> {
        if !bytes.starts_with(&elf::ELFMAG) {
            return Err(LoadError::NotElf);
        }
        let machine = bytes.get(18..20) == Some(&elf::EM_X86_64.to_le_bytes());
        if !machine || bytes[4] != elf::ELFCLASS64 {
            return Err(LoadError::WrongProcessor);
        }
        let file = ElfFile64::<LE>::parse(bytes)?;
        let is_fixed = file.elf_header().e_type(LE) == elf::ET_EXEC;
        let mut elf = Elf { file, is_fixed, span: 0..0, writable: 0..0 };
        if elf.segments().any(|segment| addresses(segment).end > FIXED_END) {
            return Err(malformed("its segments reach beyond 2 GiB"));
        }
        elf.span = elf.pages_with(0).ok_or_else(|| malformed("it has nothing to load"))?;
        elf.writable = elf.pages_with(elf::PF_W).unwrap_or(elf.span.end..elf.span.end);
        Ok(elf)
    }

    fn segments(&self) -> impl Iterator<Item = &'a Segment> + use<'a> {
        self.file.elf_program_headers().iter().filter(|it| it.p_type(LE) == elf::PT_LOAD)
    }

    /// The pages that hold every segment with these flags.
    fn pages_with(&self, flags: u32) -> Option<Range<u64>> {
        let ranges = self.segments().filter(|it| it.p_flags(LE) & flags == flags).map(addresses);
        let all = ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))?;
        Some(all.start / PAGE * PAGE..all.end.next_multiple_of(PAGE))
    }

    /// The pages of each segment that may run.
    pub fn executable_pages(&self) -> impl Iterator<Item = Range<u64>> {
        let ranges = self.segments().filter(|it| it.p_flags(LE) & elf::PF_X != 0).map(addresses);
        ranges.map(|it| it.start / PAGE * PAGE..it.end.next_multiple_of(PAGE))
    }

    /// The address of each segment, and the bytes that the file gives it.
    pub fn parts(&self) -> Result<Vec<(u64, &'a [u8])>, LoadError> {
        let part = |segment: &Segment| {
            let data = segment.data(LE, self.file.data()).ok();
            let data = data.filter(|data| data.len() as u64 <= segment.p_memsz(LE));
            Ok((segment.p_vaddr(LE), data.ok_or_else(|| malformed("a segment is cut short"))?))
        };
        self.segments().map(part).collect()
    }

    /// The addresses up to the last byte that the file gives.
    pub fn given(&self) -> Range<u64> {
        let ends = self.segments().map(|it| it.p_vaddr(LE) + it.p_filesz(LE).min(it.p_memsz(LE)));
        self.span.start..ends.fold(self.span.start, u64::max)
    }

    pub fn lay_out(&self) -> Result<Layout, LoadError> {
        let (parts, Range { start, end }) = (self.parts()?, self.given());
        let mut bytes = vec![0; (end - start) as usize];
        parts.into_iter().for_each(|part| super::contents::paste(part, start, &mut bytes));
        Ok(Layout { start, bytes })
    }

    /// Nested functions keep a little code on the main stack. A file that is silent may do so too.
    pub fn runs_its_stack(&self) -> bool {
        let mut headers = self.file.elf_program_headers().iter();
        headers
            .find(|it| it.p_type(LE) == elf::PT_GNU_STACK)
            .is_none_or(|it| it.p_flags(LE) & elf::PF_X != 0)
    }

    pub fn entry(&self) -> u64 {
        self.file.entry()
    }

    pub fn program_headers(&self) -> (u64, u64) {
        let offset = self.file.elf_header().e_phoff(LE);
        let holder =
            self.segments().find(|it| offset.wrapping_sub(it.p_offset(LE)) < it.p_filesz(LE));
        let address = holder.map_or(0, |it| it.p_vaddr(LE) + (offset - it.p_offset(LE)));
        (address, self.file.elf_program_headers().len() as u64)
    }

    /// The file up to the end of its program headers. No segment asks for more than a page's
    /// alignment, so that the dynamic linker accepts the address that it is given.
    pub fn header_with_page_alignment(&self) -> Vec<u8> {
        let (first, size) = (self.file.elf_header().e_phoff(LE) as usize, size_of::<Segment>());
        let headers = self.file.elf_program_headers();
        let mut bytes = self.file.data()[..first + size * headers.len()].to_vec();
        for (header, copy) in headers.iter().zip(bytes[first..].chunks_exact_mut(size)) {
            if header.p_type(LE) == elf::PT_LOAD {
                copy[size - 8..].copy_from_slice(&PAGE.to_le_bytes());
            }
        }
        bytes
    }

    /// A section's address and contents.
    pub fn section(&self, name: &str) -> Option<(u64, &'a [u8])> {
        let section = self.file.section_by_name(name)?;
        Some((section.address(), section.data().ok()?))
    }

    /// The bytes that the file has for some addresses of one segment.
    pub fn bytes_at(&self, range: &Range<u64>) -> Option<&'a [u8]> {
        self.file
            .segments()
            .find_map(|it| it.data_range(range.start, range.end - range.start).ok()?)
    }

    /// Where its instructions are, in order.
    pub fn code(&self) -> Vec<Range<u64>> {
        let sections = self.file.sections().filter(|it| it.kind() == SectionKind::Text);
        let mut ranges: Vec<_> =
            sections.map(|it| it.address()..it.address() + it.size()).collect();
        if ranges.is_empty() {
            ranges.extend(
                self.segments().filter(|it| it.p_flags(LE) & elf::PF_X != 0).map(addresses),
            );
        }
        ranges.retain(|range| self.span.start <= range.start && range.end <= self.span.end);
        ranges.sort_by_key(|range| range.start);
        ranges
    }

    pub fn dependencies(&self) -> Result<Dependencies, LoadError> {
        let (bytes, mut found) = (self.file.data(), Dependencies::default());
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        for header in self.file.elf_program_headers() {
            found.interpreter = found.interpreter.or(header.interpreter(LE, bytes)?.map(text));
            let Some(entries) = header.dynamic(LE, bytes)? else { continue };
            let with_tag = |tags: &'static [u32]| {
                let chosen = entries.iter().filter(|it| tags.contains(&(it.d_tag(LE) as u32)));
                chosen.map(|entry| entry.d_val(LE))
            };
            let table = with_tag(&[elf::DT_STRTAB]).next().unwrap_or(0);
            let string = |offset: u64| {
                let address = table.wrapping_add(offset);
                let holder = self.segments().find(|it| addresses(it).contains(&address));
                let rest = holder.and_then(|it| {
                    it.data(LE, bytes).ok()?.get((address - it.p_vaddr(LE)) as usize..)
                });
                let string = rest.and_then(|rest| rest.split(|&byte| byte == 0).next());
                string.map(text).ok_or_else(|| malformed("its dynamic section is damaged"))
            };
            found.needed = with_tag(&[elf::DT_NEEDED]).map(string).collect::<Result<_, _>>()?;
            for list in with_tag(&[elf::DT_RUNPATH, elf::DT_RPATH]) {
                found.run_paths.extend(string(list)?.split(':').map(String::from));
            }
        }
        Ok(found)
    }
}
