//! All of the crate's `unsafe` code: switching to a program's thread, catching its faults, and
//! changing the pages that it owns.
//!
//! A program (the *guest*) runs natively in the simulator's own process (the *host*), on the
//! simulator's thread. Guests own two ranges of addresses that the host never uses: everything
//! below 2 GiB, for executables with a fixed address, and [`GUEST_RANGE`]. No Rust reference ever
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

/// Executables with a fixed address must end below this, where the control block begins.
pub const FIXED_END: u64 = 0x7fe0_0000;

pub const PAGE: u64 = 4096;

pub fn is_guest_address(address: u64) -> bool {
    address < FIXED_END || GUEST_RANGE.contains(&address)
}
