//! A key-value store on the `omnipaxos` crate, under the simulator. See the README.

mod node;
mod session;
mod storage;
mod system;

reprise::main!(system::Store);
