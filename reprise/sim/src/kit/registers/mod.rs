//! Clients and checks for a store that maps keys to registers.
//!
//! [`RegisterClients`] sends each [`Request`] to the node that last answered, and follows a
//! [`Reply::Refused`] to another. It never repeats a request that may have taken effect. Once
//! faults stop it reads every key and writes one. Late in the calm it reads and writes again, and
//! at the end it checks the whole history. It also
//! carries out [`Directed`](crate::Directed) operations, whose reads reach followers and
//! deposed leaders.

mod checker;
mod clients;
mod copies;
mod model;
mod order;
mod restarts;

pub use super::calls::{Heard, Parsed};
pub use clients::RegisterClients;
pub use model::{Op, Value};

use reprise_host::NodeId;
use serde::{Deserialize, Serialize};

/// The least value that the clients write.
pub const FIRST_VALUE: Value = 700_000_000;

/// For [`Spec::operations`](crate::Spec::operations). A store without `swap` takes the first
/// two.
pub const OPERATIONS: &[&str] = &["read", "write", "swap"];

/// For [`Spec::properties`](crate::Spec::properties).
pub const LINEARIZABILITY: (&str, &str) =
    ("linearizability", "Each operation takes effect at one moment between its call and reply.");
/// For [`Spec::properties`](crate::Spec::properties).
pub const LIVENESS: (&str, &str) =
    ("liveness", "Once faults stop, every key can be read and a write succeeds.");

/// What a client sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Unique in a run, except that a refused request is sent again.
    pub id: u32,
    /// What to do.
    pub op: Op,
}

/// What a node answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// It took effect, and [`Op::apply`] gave this.
    Done(Value),
    /// It did not take effect, and never will.
    Refused {
        /// A better node to ask, if one is known.
        leader: Option<NodeId>,
    },
}
