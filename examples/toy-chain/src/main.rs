//! A fixed workload with no faults, by which simulators are compared for speed.
//!
//! For 600 simulated seconds, ten clients make 100 requests a second of a chain of five nodes. A
//! write is synced by each node in turn, and a read is answered by the tail. Nodes ping each other
//! four times a second. That is 60,000 operations and 455,496 messages, whatever the luck.
//!
//! `peers/compare` times it beside the same workload on a bare event loop, madsim and turmoil.

mod clients;
mod message;
mod node;

reprise::main!(clients::ToyChain);
