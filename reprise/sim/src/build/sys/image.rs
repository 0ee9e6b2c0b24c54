//! The running executable: its stack frames and its static variables.

use libc::{c_int, c_void};
use reprise_plan::protocol::Variable;
use std::ops::Range;

unsafe extern "C" {
    fn _Unwind_Backtrace(
        each: unsafe extern "C" fn(*mut c_void, *mut c_void) -> c_int,
        argument: *mut c_void,
    ) -> c_int;
    fn _Unwind_GetIPInfo(frame: *mut c_void, interrupted: *mut c_int) -> usize;
    fn _Unwind_GetCFA(frame: *mut c_void) -> usize;
}

/// The most calls that a crash report holds.
pub const FRAMES_MAX: usize = 96;

/// Called just before the chosen event of a plan that is run by hand. Break here.
/// `node_handle` is the address of the node's `handle`, at which a debugger may break next.
#[unsafe(no_mangle)]
#[inline(never)]
pub extern "C" fn reprise_stop(node_handle: usize) {
    std::hint::black_box(("reprise_stop", node_handle));
}

/// The executable's program headers and load address.
pub(super) fn executable() -> libc::dl_phdr_info {
    unsafe extern "C" fn first(info: *mut libc::dl_phdr_info, _: usize, to: *mut c_void) -> c_int {
        // SAFETY: both pointers are to this type, and valid during the call.
        unsafe { to.cast::<libc::dl_phdr_info>().write(*info) };
        1
    }
    // SAFETY: all zeros is valid for a struct of numbers and raw pointers.
    unsafe {
        let mut info: libc::dl_phdr_info = std::mem::zeroed();
        libc::dl_iterate_phdr(Some(first), (&raw mut info).cast());
        info
    }
}

/// Fills `frames` with this thread's calls, innermost first, as addresses in the executable file.
/// The driver turns them into source lines, once for all the runs that die in the same place.
pub fn walk_stack(frames: &mut [u64]) -> &[u64] {
    let (load_address, mut count) = (executable().dlpi_addr, 0);
    visit_stack(&mut |frame| {
        let Some(place) = frames.get_mut(count) else { return false };
        *place = frame.instruction().wrapping_sub(load_address);
        count += 1;
        true
    });
    &frames[..count]
}

/// A call on the stack.
#[derive(Clone, Copy)]
pub(super) struct Frame {
    /// Where it will go on.
    pub resumes_at: u64,
    pub stack_pointer: u64,
    /// Whether it waits for a signal's handler, and not for a call.
    pub is_interrupted: bool,
}

impl Frame {
    /// A return address is one past its call, which may be on another line.
    pub fn instruction(self) -> u64 {
        self.resumes_at.wrapping_sub((!self.is_interrupted).into())
    }
}

/// Visits this thread's calls, innermost first, until `visit` returns false.
pub(super) fn visit_stack(mut visit: &mut dyn FnMut(Frame) -> bool) {
    unsafe extern "C" fn each(frame: *mut c_void, visit: *mut c_void) -> c_int {
        let mut interrupted = 0;
        // SAFETY: the unwinder passes its own frame, and the pointer that it was given below.
        let goes_on = unsafe {
            let resumes_at = _Unwind_GetIPInfo(frame, &mut interrupted) as u64;
            let stack_pointer = _Unwind_GetCFA(frame) as u64;
            let visit = &mut *visit.cast::<&mut dyn FnMut(Frame) -> bool>();
            visit(Frame { resumes_at, stack_pointer, is_interrupted: interrupted != 0 })
        };
        (!goes_on).into()
    }
    // SAFETY: `visit` outlives the call.
    unsafe { _Unwind_Backtrace(each, (&raw mut visit).cast()) };
}

/// Detects when a run changes a static or thread-local variable.
///
/// A static counter on a rare path reads zero in both of a seed's runs, so comparing the runs shows
/// nothing. The driver can catch it only by running that seed again in the same process, and this
/// tells it when that is worth the cost. Bytes that have changed before are ignored, and so are the
/// allocators' free lists.
pub struct Statics {
    /// Each word's address, its first value, and a mask of its bytes that have never changed. The
    /// linker may put a rarely set flag in the same word as one that every run sets.
    unchanged: Vec<(*const u64, u64, u64)>,
    /// Each writable span's address, with the bytes that it began with.
    initial: Vec<(u64, Vec<u8>)>,
    load_address: u64,
    thread_locals_address: u64,
}

impl Statics {
    /// Covers the executable's writable data and the calling thread's variables. The raw pointers
    /// keep the result on that thread.
    pub fn snapshot() -> Statics {
        let info = executable();
        // SAFETY: the loader's table of headers has this length, and lives forever.
        let headers = unsafe { std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()) };
        let span = |start: u64, header: &libc::Elf64_Phdr| start..start + header.p_memsz;
        let loaded = |header: &libc::Elf64_Phdr| span(info.dlpi_addr + header.p_vaddr, header);
        let read_only = headers.iter().find(|header| header.p_type == libc::PT_GNU_RELRO);
        let read_only = read_only.map_or(0..0, loaded);
        let writable = headers.iter().filter_map(|header| match header.p_type {
            libc::PT_LOAD if header.p_flags & libc::PF_W != 0 => Some(loaded(header)),
            libc::PT_TLS if !info.dlpi_tls_data.is_null() => {
                Some(span(info.dlpi_tls_data as u64, header))
            }
            _ => None,
        });
        let writable: Vec<Range<u64>> = writable.collect();
        let free_lists = super::allocator::own_variables();
        let words = |span: &Range<u64>| (span.start & !7..span.end).step_by(8);
        let unchanged = (writable.iter().flat_map(words))
            .filter(|address| !read_only.contains(address) && !free_lists.contains(address))
            .map(|address| (address as *const u64, peek(address as *const u64)))
            // The C library's empty free lists point at themselves.
            .filter(|&(address, value)| value.abs_diff(address as u64) > 32)
            .map(|(address, value)| (address, value, u64::MAX));
        Statics {
            unchanged: unchanged.collect(),
            initial: writable.iter().map(|span| (span.start, peek_bytes(span.clone()))).collect(),
            load_address: info.dlpi_addr,
            thread_locals_address: info.dlpi_tls_data as u64,
        }
    }

    pub fn has_changed(&self, variable: &Variable) -> bool {
        self.find(variable).is_some_and(|(span, initial)| peek_bytes(span) != initial)
    }

    /// Does `work` with these variables as the process began with them.
    pub fn with_initial_values<T>(&self, variables: &[Variable], work: impl FnOnce() -> T) -> T {
        let swap = |span: Range<u64>, bytes: &[u8]| {
            let former = peek_bytes(span.clone());
            // SAFETY: the span lies in writable memory, and gets a value that it has held before.
            // The driver names only the system's variables, and none of its code is running. What
            // they pointed to is leaked. If that breaks the system, the process was spent anyway.
            unsafe { (span.start as *mut u8).copy_from(bytes.as_ptr(), bytes.len()) };
            (span, former)
        };
        let found = variables.iter().filter_map(|variable| self.find(variable));
        let latest: Vec<_> = found.map(|(span, initial)| swap(span, initial)).collect();
        let result = work();
        for (span, bytes) in latest.into_iter().rev() {
            swap(span, &bytes);
        }
        result
    }

    /// A variable's addresses, and the bytes that it began with.
    fn find(&self, variable: &Variable) -> Option<(Range<u64>, &[u8])> {
        let base =
            if variable.thread_local { self.thread_locals_address } else { self.load_address };
        let start = base.checked_add(variable.offset)?;
        let initial = self.initial.iter().find_map(|(address, bytes)| {
            bytes.get(start.checked_sub(*address)? as usize..)?.get(..variable.size as usize)
        })?;
        Some((start..start + variable.size, initial))
    }

    pub fn any_newly_changed(&mut self) -> bool {
        let mut any = false;
        for (address, first, mask) in &mut self.unchanged {
            let difference = (peek(*address) ^ *first) & *mask;
            if difference != 0 {
                let same = difference.to_le_bytes().map(|byte| if byte == 0 { 0xff } else { 0 });
                *mask &= u64::from_le_bytes(same);
                any = true;
            }
        }
        any
    }
}

fn peek_bytes(span: Range<u64>) -> Vec<u8> {
    span.map(|address| peek((address & !7) as *const u64).to_le_bytes()[address as usize % 8])
        .collect()
}

/// Reads a word that may be padding, or that another thread may be writing. Rust allows neither,
/// but the processor allows both.
fn peek(address: *const u64) -> u64 {
    let value;
    // SAFETY: every address comes from `snapshot`, and is aligned and mapped for the thread's life.
    unsafe {
        std::arch::asm!("mov {}, [{}]", out(reg) value, in(reg) address, options(nostack, readonly));
    }
    value
}
