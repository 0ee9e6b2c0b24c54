//! A key-value store on the `raft` crate, under the simulator. See the README.

mod invariants;
mod log;
mod message;
mod node;
mod system;

reprise::main!(system::Store);
