//! Real programs, compiled here and run in the simulator.

mod conformance;
mod failures;
mod hangs;
mod lab;
mod machines;
mod memory;
mod posix_timers;
