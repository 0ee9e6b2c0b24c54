//! Mapping, moving, clearing and copying guests' pages.
//!
//! Each function checks that its range is the guests', which is why it is safe. Touching a page
//! that is not mapped stops the process, but breaks none of Rust's rules.

use super::{FIXED_END, GUEST_RANGE, PAGE, SANITIZER_RANGES};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd};
use std::sync::LazyLock;

/// What a guest may do with some pages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    None,
    Read,
    /// It may store there too, but the simulator must learn of that.
    Tracked,
    /// It may store there, and the page must then be checked again before it runs.
    Guarded,
    /// Code that has been rewritten or checked. No other page can run.
    Code,
    /// Code of which each instruction is checked as it runs.
    WritableCode,
    All,
}

impl Access {
    /// What the processor makes of it.
    pub fn real(self) -> Access {
        if self.bits() == libc::PROT_READ { Access::Read } else { self }
    }

    pub fn allows_stores(self) -> bool {
        self.bits() & libc::PROT_WRITE != 0
    }

    fn bits(self) -> i32 {
        match self {
            Access::None => libc::PROT_NONE,
            Access::Read | Access::Tracked | Access::Guarded => libc::PROT_READ,
            Access::Code => libc::PROT_READ | libc::PROT_EXEC,
            Access::WritableCode => libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC,
            Access::All => libc::PROT_READ | libc::PROT_WRITE,
        }
    }
}

#[inline]
fn checked(range: &Range<u64>) -> (*mut libc::c_void, usize) {
    let within = |bounds: Range<u64>| bounds.start <= range.start && range.end <= bounds.end;
    let is_guests =
        within(GUEST_RANGE) || within(PAGE..FIXED_END) || SANITIZER_RANGES.into_iter().any(within);
    assert!(range.start <= range.end && is_guests);
    (range.start as _, (range.end - range.start) as usize)
}

/// A file in memory, through which nodes share an executable's code.
pub fn memory_file() -> io::Result<File> {
    // SAFETY: the name is a C string, and the new descriptor has no other owner.
    match unsafe { libc::memfd_create(c"executable".as_ptr(), libc::MFD_CLOEXEC) } {
        -1 => Err(io::Error::last_os_error()),
        descriptor => Ok(unsafe { File::from_raw_fd(descriptor) }),
    }
}

/// Replaces the range with zeros, or with a private copy of a file.
pub fn map(range: Range<u64>, access: Access, file: Option<&File>) {
    let (start, length) = checked(&range);
    let (kind, descriptor) = match file {
        Some(file) => (0, file.as_raw_fd()),
        None => (libc::MAP_ANONYMOUS, -1),
    };
    let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_NORESERVE | kind;
    // SAFETY: the range is the guests'.
    let mapped = unsafe { libc::mmap(start, length, access.bits(), flags, descriptor, 0) };
    assert_eq!(mapped, start, "cannot map a node's memory: {}", io::Error::last_os_error());
    // A thread's stack would otherwise cost 2 MiB to touch and to clear.
    // SAFETY: as above.
    unsafe { libc::madvise(start, length, libc::MADV_NOHUGEPAGE) };
}

pub fn unmap(range: Range<u64>) {
    let (start, length) = checked(&range);
    // SAFETY: the range is the guests'.
    unsafe { libc::munmap(start, length) };
}

pub fn protect(range: Range<u64>, access: Access) {
    let (start, length) = checked(&range);
    // Some emulators refuse an empty range.
    if length > 0 {
        // SAFETY: the range is the guests'.
        assert_eq!(unsafe { libc::mprotect(start, length, access.bits()) }, 0);
    }
}

/// Moves pages to another address without copying them.
pub fn relocate(from: Range<u64>, to: u64) {
    let (start, length) = checked(&from);
    let (target, _) = checked(&(to..to + length as u64));
    let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
    // SAFETY: both ranges are the guests'.
    if unsafe { libc::mremap(start, length, length, flags, target) } != target {
        // Most kernels move only one mapping at a time, and protected pages are one of their own.
        let half = length as u64 / PAGE / 2 * PAGE;
        assert!(half > 0, "cannot move a node's memory: {}", io::Error::last_os_error());
        relocate(from.start..from.start + half, to);
        relocate(from.start + half..from.end, to + half);
    }
}

/// The first of `mincore`'s answers that differs from this one. Most runs are very long.
fn first_unlike(resident: &[u8], in_memory: bool) -> Option<usize> {
    const STEP: usize = 512;
    let all_alike: &[u8; STEP] = if in_memory { &[1; STEP] } else { &[0; STEP] };
    let alike = resident.as_chunks().0.iter().take_while(|it| *it == all_alike);
    (STEP * alike.count()..resident.len()).find(|&at| (resident[at] & 1 == 1) != in_memory)
}

/// Splits whole pages into runs that are in memory (`true`) and runs that are not.
fn runs(range: Range<u64>, mut each: impl FnMut(Range<u64>, bool)) {
    const BYTES_PER_CALL: u64 = 256 << 20;
    let bytes = range.end.saturating_sub(range.start).min(BYTES_PER_CALL);
    let mut resident = vec![0u8; (bytes / PAGE) as usize];
    let (mut run_start, mut in_memory) = (range.start, false);
    for first in range.clone().step_by(BYTES_PER_CALL as usize) {
        let (start, length) = checked(&(first..range.end.min(first + BYTES_PER_CALL)));
        let resident = &mut resident[..length / PAGE as usize];
        // SAFETY: the call writes one byte for each page.
        assert_eq!(unsafe { libc::mincore(start, length, resident.as_mut_ptr()) }, 0);
        let mut page = 0;
        while let Some(more) = first_unlike(&resident[page..], in_memory) {
            page += more;
            let boundary = first + page as u64 * PAGE;
            if run_start < boundary {
                each(run_start..boundary, in_memory);
            }
            (run_start, in_memory) = (boundary, !in_memory);
        }
    }
    if run_start < range.end {
        each(run_start..range.end, in_memory);
    }
}

/// Whether a page that is not in memory may still hold data.
static MAY_SWAP: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: all zeros is a valid `sysinfo`, and the pointer is to one.
    unsafe {
        let mut info: libc::sysinfo = std::mem::zeroed();
        libc::sysinfo(&mut info) != 0 || info.totalswap > 0
    }
});

/// Asks the machine what this module needs to know, before a seccomp filter forbids the question.
pub fn prepare() {
    LazyLock::force(&MAY_SWAP);
}

/// Zeroes whole anonymous pages. Those in memory stay there, since a page fault costs several times
/// what clearing the page does, and the next run will use the same pages.
pub fn clear(range: Range<u64>) {
    const ALWAYS_CLEARED: usize = 32 << 10;
    const ALWAYS_DISCARDED: usize = 256 << 20;
    let zero = |range: Range<u64>, in_memory: bool| {
        let (start, length) = checked(&range);
        if in_memory {
            // SAFETY: the range is the guests'.
            unsafe { start.write_bytes(0, length) };
        } else {
            // `MADV_DONTNEED` would do, but some emulators ignore it.
            map(range, Access::All, None);
        }
    };
    match checked(&range).1 {
        ..=ALWAYS_CLEARED => zero(range, true),
        ALWAYS_DISCARDED.. => zero(range, false),
        _ => runs(range, |run, in_memory| {
            if in_memory || *MAY_SWAP {
                zero(run, in_memory);
            }
        }),
    }
}

/// Lets the real machine have some pages whose contents no longer matter.
pub fn abandon(range: Range<u64>) {
    let (start, length) = checked(&range);
    // SAFETY: the range is the guests'.
    unsafe { libc::madvise(start, length, libc::MADV_DONTNEED) };
}

/// How many bytes of some anonymous pages may be other than zeros.
pub fn resident_bytes(range: Range<u64>) -> u64 {
    let mut bytes = 0;
    runs(range, |run, in_memory| {
        bytes += u64::from(in_memory || *MAY_SWAP) * (run.end - run.start)
    });
    bytes
}

/// Whether these bytes are at an address.
pub fn holds(at: u64, bytes: &[u8]) -> bool {
    let (start, length) = checked(&(at..at + bytes.len() as u64));
    // SAFETY: the range is the guests'.
    unsafe { libc::memcmp(start, bytes.as_ptr().cast(), length) == 0 }
}

pub fn is_zero(page: u64) -> bool {
    holds(page, &[0; PAGE as usize])
}

/// The runs of readable anonymous pages that are not all zeros.
pub fn not_zero(range: Range<u64>) -> Vec<Range<u64>> {
    let mut found: Vec<Range<u64>> = Vec::new();
    runs(range, |run, in_memory| {
        let pages = run.step_by(PAGE as usize).take_while(|_| in_memory || *MAY_SWAP);
        for page in pages.filter(|&it| !is_zero(it)) {
            match found.last_mut() {
                Some(last) if last.end == page => last.end += PAGE,
                _ => found.push(page..page + PAGE),
            }
        }
    });
    found
}

/// Copies one page onto another.
#[inline]
pub fn copy(from: u64, to: u64) {
    let ((source, length), (target, _)) =
        (checked(&(from..from + PAGE)), checked(&(to..to + PAGE)));
    // SAFETY: both pages are the guests'.
    unsafe { target.copy_from(source, length) };
}

#[inline]
pub fn read(at: u64, buffer: &mut [u8]) {
    let (start, length) = checked(&(at..at + buffer.len() as u64));
    // SAFETY: the range is the guests', so it does not overlap the buffer.
    unsafe { buffer.as_mut_ptr().copy_from_nonoverlapping(start.cast(), length) };
}

#[inline]
pub fn write(at: u64, bytes: &[u8]) {
    let (start, length) = checked(&(at..at + bytes.len() as u64));
    // SAFETY: the range is the guests', so it does not overlap the bytes.
    unsafe { start.cast::<u8>().copy_from_nonoverlapping(bytes.as_ptr(), length) };
}
