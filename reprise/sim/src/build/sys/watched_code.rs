//! Notes which ranges of this executable's code run, for line coverage.
//!
//! A watched range is filled with an illegal opcode. Wherever a thread enters it, the signal's
//! handler puts the code back. So each range costs one signal, and no run is changed.

use super::image::executable;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

const TRAP: u8 = 0x60;
const PAGE: u64 = 4096;

struct Watched {
    /// As addresses in memory.
    range: Range<u64>,
    code: Box<[u8]>,
    has_run: AtomicBool,
    is_reported: AtomicBool,
}

/// In order of address.
static WATCHED: OnceLock<Vec<Watched>> = OnceLock::new();

/// Watches these ranges of the executable file, which are in order. It returns false if one is not
/// code, or if the process already watches some.
pub fn watch_code(ranges: &[Range<u64>]) -> bool {
    let info = executable();
    // SAFETY: the loader's table of headers has this length, and lives forever.
    let headers = unsafe { std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()) };
    let is_code =
        |it: &&libc::Elf64_Phdr| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_X != 0;
    let Some(segment) = headers.iter().find(is_code) else { return false };
    let code = segment.p_vaddr..segment.p_vaddr + segment.p_memsz;
    let is_inside =
        |it: &Range<u64>| code.start <= it.start && it.start < it.end && it.end <= code.end;
    let start = (info.dlpi_addr + code.start) / PAGE * PAGE;
    let length = (info.dlpi_addr + code.end - start) as usize;
    let access = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
    // SAFETY: this only adds to what the segment's pages allow.
    if !ranges.iter().all(is_inside) || unsafe { libc::mprotect(start as _, length, access) } != 0 {
        return false;
    }
    let save = |range: &Range<u64>| {
        let range = info.dlpi_addr + range.start..info.dlpi_addr + range.end;
        let length = (range.end - range.start) as usize;
        // SAFETY: it lies in the segment.
        let code = unsafe { std::slice::from_raw_parts(range.start as *const u8, length) }.into();
        Watched { range, code, has_run: false.into(), is_reported: false.into() }
    };
    if WATCHED.set(ranges.iter().map(save).collect()).is_err() {
        return false;
    }
    for Watched { range, code, .. } in watched() {
        // SAFETY: the segment is writable now, and `on_trap` undoes this before the code runs.
        unsafe { (range.start as *mut u8).write_bytes(TRAP, code.len()) };
    }
    true
}

/// Handles an illegal instruction at this address. Returns whether the thread can go on there.
pub(super) fn on_trap(address: u64) -> bool {
    let all = watched();
    let next = all.get(all.partition_point(|it| it.range.end <= address));
    let is_new = |it: &&Watched| it.range.contains(&address) && !it.has_run.swap(true, Relaxed);
    let Some(Watched { range, code, .. }) = next.filter(is_new) else { return false };
    // SAFETY: these are the bytes that `watch_code` took from there.
    unsafe { (range.start as *mut u8).copy_from(code.as_ptr(), code.len()) };
    true
}

/// The watched ranges that have run since the last call, as addresses in the executable file.
pub fn take_code_that_ran() -> Vec<Range<u64>> {
    let ran = watched()
        .iter()
        .filter(|it| it.has_run.load(Relaxed) && !it.is_reported.swap(true, Relaxed));
    let base = load_address();
    ran.map(|it| it.range.start - base..it.range.end - base).collect()
}

/// What is added to an address in the executable file, to give one in memory.
pub fn load_address() -> u64 {
    executable().dlpi_addr
}

fn watched() -> &'static [Watched] {
    WATCHED.get().map_or(&[], Vec::as_slice)
}
