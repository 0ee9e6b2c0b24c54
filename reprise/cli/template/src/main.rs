//! A service that hands out IDs and never repeats one, under reprise's simulator.
//!
//! `node` and `disk` are the service, and `system` is its clients and their checks.

mod disk;
mod node;
mod system;

reprise::main!(system::Service);
