//! Takes LLVM's hashes out of a build's symbols, so that they do not change its ID.
//!
//! Link-time optimisation adds `.llvm.HASH` to the names that one module lends to another. That
//! hash can differ between two compilations whose code is the same. See journal/compiler-counts.md.

use object::LittleEndian as LE;
use object::elf::{FileHeader64, SHT_NOBITS, SHT_SYMTAB, SectionHeader64, Sym64};
use object::pod::{bytes_of_slice, from_bytes_mut, slice_from_all_bytes_mut};
use object::read::elf::{FileHeader, SectionHeader};
use std::ffi::CStr;

/// The linker's own ID is a hash of the names as they were.
pub const LINKER_FLAG: &str = "-Clink-arg=-Wl,--build-id=none";

/// The executable with a new table of names, or nothing if it is no ELF file with symbols.
///
/// Linkers put that table after everything that is loaded, so no address changes.
pub fn remove(executable: &[u8]) -> Option<Vec<u8>> {
    let header = FileHeader64::<LE>::parse(executable).ok()?;
    let mut sections = header.section_headers(LE, executable).ok()?.to_vec();
    let contents =
        |section: &SectionHeader64<LE>| Some(section.data(LE, executable).ok()?.to_vec());
    let symbols_index = sections.iter().position(|section| section.sh_type(LE) == SHT_SYMTAB)?;
    let names_index = sections[symbols_index].sh_link(LE) as usize;
    let mut symbols = contents(&sections[symbols_index])?;
    let old_names = contents(sections.get(names_index)?)?;
    let names = rename(slice_from_all_bytes_mut(&mut symbols).ok()?, &old_names)?;

    // Everything from the first of those two tables on is laid out again.
    let start = sections[symbols_index].sh_offset(LE).min(sections[names_index].sh_offset(LE));
    let mut rewritten = executable[..start as usize].to_vec();
    for (index, section) in sections.iter_mut().enumerate() {
        if section.sh_offset(LE) < start || section.sh_type(LE) == SHT_NOBITS {
            continue;
        }
        let bytes = if index == symbols_index {
            &symbols
        } else if index == names_index {
            &names
        } else {
            &contents(section)?
        };
        section.sh_offset.set(LE, append(&mut rewritten, bytes));
        section.sh_size.set(LE, bytes.len() as u64);
    }
    let headers_at = append(&mut rewritten, bytes_of_slice(&sections));
    from_bytes_mut::<FileHeader64<LE>>(&mut rewritten).ok()?.0.e_shoff.set(LE, headers_at);
    Some(rewritten)
}

/// Points the symbols into a new table of names, and returns that.
fn rename(symbols: &mut [Sym64<LE>], old_names: &[u8]) -> Option<Vec<u8>> {
    let mut names = vec![0];
    for symbol in symbols.iter_mut().filter(|symbol| symbol.st_name.get(LE) != 0) {
        let rest = old_names.get(symbol.st_name.get(LE) as usize..)?;
        let name = CStr::from_bytes_until_nul(rest).ok()?.to_bytes();
        let hash_at = name.windows(6).position(|window| window == b".llvm.");
        symbol.st_name.set(LE, names.len().try_into().ok()?);
        names.extend(&name[..hash_at.unwrap_or(name.len())]);
        names.push(0);
    }
    Some(names)
}

/// Appends at a multiple of eight, and returns that offset.
fn append(file: &mut Vec<u8>, bytes: &[u8]) -> u64 {
    let offset = file.len().next_multiple_of(8);
    file.resize(offset, 0);
    file.extend(bytes);
    offset as u64
}

#[test]
fn programs_that_differ_only_in_a_hash_become_the_same() {
    use object::Object;
    let folder = tempfile::tempdir().unwrap();
    let compile = |hash: &str| {
        let code = format!(
            "static int zero(void) __asm__(\"zero.llvm.{hash}\");
             static int zero(void) {{ return 0; }} int main(void) {{ return zero(); }}"
        );
        std::fs::write(folder.path().join("a.c"), code).unwrap();
        let mut cc = std::process::Command::new("cc");
        cc.args(["a.c", "-o", "a", "-Wl,--build-id=none"]).current_dir(&folder);
        assert!(cc.status().unwrap().success());
        std::fs::read(folder.path().join("a")).unwrap()
    };
    let short = compile("7");
    let long = compile("13615327965175841705");
    assert!(short != long);
    let rewritten = remove(&short).unwrap();
    assert!(rewritten == remove(&long).unwrap());
    let file = object::File::parse(&*rewritten).unwrap();
    assert!(file.symbol_by_name("zero").is_some() && file.symbol_by_name("main").is_some());
}
