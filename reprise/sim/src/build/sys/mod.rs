//! All of this crate's `unsafe` code.
//!
//! A build must detect OS calls that bypass the simulator, and report its own crashes. That takes a
//! global allocator, wrappers around C functions, signal handlers and reads of raw memory. Each is
//! a thin layer here, behind a safe function; the decisions are made outside this module.

#![allow(unsafe_code)]

#[cfg(not(all(target_os = "linux", target_arch = "x86_64")))]
compile_error!("simulation builds run on x86-64 Linux only");

mod allocator;
mod arena;
mod c_heap;
mod counter;
mod diverted;
mod escape;
mod generators;
mod image;
mod loop_search;
mod process;
mod processor;
mod shimmed;
mod signals;
mod watched_code;
mod wrappers;

pub use allocator::{
    Allocator, HEAP_STATE_BYTES, allow_memory, begin_heap_run, begin_trial, end_heap_run,
    keep_freed_memory, prefer_huge_pages, prefetch, stop_filling_blocks, trial_allocations,
    vary_heap,
};
pub use counter::{begin_counting, count_from_zero, is_short_of_work};
pub use escape::{escape, with_escape};
pub use generators::{
    Scope, draw_hash_keys, find_generators, keeping_hash_keys, knows_generators, renew_generators,
};
pub use image::{FRAMES_MAX, Statics, reprise_stop, walk_stack};
pub use loop_search::{
    end_search_for_loop, is_searching_for_loop, note_handler_returned, take_search_steps,
};
pub use process::{
    EXIT_STATUS, Thread, exit_now, map_shared, process_cpu_micros, resident_bytes,
    silence_standard_streams, take_standard_streams, wait_for_hangup,
};
pub use signals::{
    BLOCKED, MEMORY_EXCEEDED, SPINNING, catch_signals, catch_system_calls, trap_cycle_counter,
};
pub use watched_code::{load_address, take_code_that_ran, watch_code};
