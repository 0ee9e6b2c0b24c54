//! A service that hands out IDs and never repeats one, under reprise's simulator.
//!
//! `node` and `disk` are the service, and `system` is its clients and their checks.

mod disk;
mod node;
mod system;

fn main() {
    reprise_kit::main::<system::Service>()
}
