//! Real programs, compiled here and run in the simulator.

mod computing;
mod conformance;
mod failures;
mod full_disks;
mod hangs;
mod keepalives;
mod lab;
mod machines;
mod memory;
mod other_processes;
mod posix_timers;
mod races;
mod random_calls;
mod sites;
