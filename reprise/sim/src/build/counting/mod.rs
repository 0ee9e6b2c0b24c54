//! Counts a handler's work, so that every machine gives the same verdict on a long one.
//!
//! CPU time differs between machines, emulators have no hardware counters, and counting in every run
//! would slow them all. So a run with a slow handler is repeated under dynamic binary translation:
//! as the thread reaches each piece of its code, that is copied with a counter added. The stack and
//! the registers hold just what they would without translation, so unwinding works, and the thread
//! can go back to its own code between any two pieces.
//!
//! The unit of work is an instruction. A few slow ones count as several.

mod translate;

pub use translate::{DIRECT_TRAP, INDIRECT_TRAP, Translator, Variables};

/// The work that stands for a millisecond of the limit. Ordinary code does about that much in one.
pub const WORK_PER_MS: u64 = 8_000_000;
/// No machine does so many times that. So a handler that returns within the limit divided by this
/// needs no counting.
pub const SPEEDUP_MAX: u64 = 16;
/// The search for the loop takes the limit divided by this.
pub const SEARCH_SHARE: u64 = 5;
