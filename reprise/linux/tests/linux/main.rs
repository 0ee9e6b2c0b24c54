//! Real programs, compiled here and run in the simulator.

mod conformance;
mod failures;
mod full_disks;
mod hangs;
mod keepalives;
mod lab;
mod machines;
mod memory;
mod posix_timers;
mod races;
