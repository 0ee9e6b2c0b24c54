//! All of the crate's `unsafe` code: switching to a program's thread, catching its faults, and
//! changing the pages that it owns.
//!
//! A program (the *guest*) runs natively in the simulator's own process (the *host*), on the
//! simulator's thread. Guests own two ranges of addresses that the host never uses: everything
//! below 2 GiB, for executables with a fixed address, and [`GUEST_RANGE`], and under
//! AddressSanitizer also [`SANITIZER_RANGES`]. No Rust reference ever
//! points into those ranges, so nothing done to them can break Rust's rules. A guest with a wild
//! pointer can still damage the host. That is a limit of the design, and the farm's sandbox is what
//! contains it.

#![allow(unsafe_code)]

pub mod debugger;
pub mod pages;
pub mod switch;
pub mod traps;

use std::ops::Range;

/// The addresses of guests' memory, apart from executables with a fixed address.
pub const GUEST_RANGE: Range<u64> = 0x100_0000_0000..0x5400_0000_0000;

/// The further addresses that AddressSanitizer fixes: its shadow of those below 2 GiB, and the places
/// that its versions have for their allocator. Linux puts nothing of the host's there.
pub const SANITIZER_RANGES: [Range<u64>; 3] = [
    0x7fff_7000..0x8fff_7000,
    0x5000_0000_0000..0x5400_0010_0000,
    0x6000_0000_0000..0x6400_0010_0000,
];

/// Executables with a fixed address must end below this, where the control block begins.
pub const FIXED_END: u64 = 0x7fe0_0000;

pub const PAGE: u64 = 4096;

/// Refuses a process whose own code lies among the guests' addresses, where every call is trapped.
pub fn check_address_layout() -> Result<(), &'static str> {
    // The C library is a file of its own, unless this program was linked statically.
    let own_code = [check_address_layout as *const (), libc::write as *const ()];
    match own_code.iter().any(|code| GUEST_RANGE.contains(&(code.addr() as u64))) {
        true => Err("Linux has loaded this build among the addresses that it keeps for simulated \
                     programs. Run it without `setarch`, with a limit on the stack, and with the \
                     sysctl `vm.legacy_va_layout` at 0."),
        false => Ok(()),
    }
}

pub fn is_guest_address(address: u64) -> bool {
    address < FIXED_END || GUEST_RANGE.contains(&address)
}
