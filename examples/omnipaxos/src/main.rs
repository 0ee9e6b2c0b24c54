//! A key-value store on the `omnipaxos` crate, under the simulator. See the README.

mod node;
mod session;
mod storage;
mod system;

fn main() {
    reprise_kit::main::<system::Store>()
}
