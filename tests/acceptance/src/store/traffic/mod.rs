//! Production-like traffic at a fixed offered rate, and a verdict on all of it.
//!
//! The audit's other clients are few and use every command. These use only GET and SET, and no
//! value twice, which lets tens of millions of operations be judged.
//!
//! ```text
//! mix        which keys, and what their values are
//! timetable  when each operation is due, however the store is doing
//! pool       connections to every node, of which any that is free takes what is due
//! session    one such connection, to chainkv or (with the `etcd` feature) to etcd
//! tape       all that was sent and received
//! figures    rates, latencies and outages, from a tape
//! registers  whether a tape is linearizable
//! ledger     the same traffic with transfers for writes
//! balances   whether such a tape is right
//! transfers  beside all that: transfers that are retried by ID, and a count of the money
//! ```

pub mod balances;
#[cfg(feature = "etcd")]
mod etcd;
mod figures;
mod ledger;
mod mix;
mod pool;
pub mod registers;
mod session;
mod tape;
mod timetable;
pub mod transfers;

pub use figures::Figures;
pub use ledger::{Ids, Ledger};
pub use mix::Mix;
pub use pool::{Pool, Running};
pub use session::{Nodes, Store};
pub use tape::{Access, Outcome, Tape};
