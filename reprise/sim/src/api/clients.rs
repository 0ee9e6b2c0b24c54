//! What simulated clients can do, and the events that they receive. Clients never crash, and their
//! clocks show true time.

use crate::Inspector;
use reprise_host::{ConnId, NodeId, Span};
use std::fmt;

/// Something that happened to the clients.
#[derive(Debug)]
pub enum ClientEvent<'a> {
    /// The run begins.
    Start,
    /// The plan's workload has an operation for a client to issue.
    Arrival(Arrival),
    /// The next bytes from a node: in order and intact, but split anywhere.
    Received {
        /// The connection.
        conn: ConnId,
        /// At least one byte.
        bytes: &'a [u8],
    },
    /// The connection was refused, closed by the node, or broken. After a power loss or a
    /// partition this may come late or never, so clients need timeouts.
    Closed(ConnId),
    /// A timer set with [`Clients::set_timer`] is due.
    Timer(u64),
    /// Faults have stopped.
    Calm,
}

/// One operation to issue.
#[derive(Debug)]
pub struct Arrival {
    /// Who issues it.
    pub client: u32,
    /// Its index in [`Spec::operations`](crate::Spec::operations).
    pub operation: usize,
    /// Random numbers for its keys and values, independent of everything else in the run.
    pub rng: Rng,
    /// Present if the simulator wants one particular operation in place of `operation`; see
    /// [`ReadAfterWrite`](reprise_plan::ReadAfterWrite). Clients that ignore this merely get more
    /// load around each fault, and find fewer stale reads.
    pub directed: Option<Directed>,
    /// Present if the client is to send a whole pipeline in place of `operation`. Its number is then
    /// beyond the workload's count. Clients that ignore this merely get more load.
    pub shape: Option<reprise_plan::Shape>,
}

/// An operation that the simulator has chosen, and the node to send it to.
///
/// Its key is a number below [`ReadAfterWrite::keys`](reprise_plan::ReadAfterWrite::keys), which
/// the clients map to a key that no other operation writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields explain themselves")]
pub enum Directed {
    /// Write a new value. The client may follow a redirection.
    Write { node: NodeId, key: u32 },
    /// Read through this node alone, and not behind an earlier request that is still waiting.
    Read { node: NodeId, key: u32 },
    /// Read every key that any operation has written. The client may follow a redirection.
    ReadAll { node: NodeId },
}

impl Directed {
    /// The node to send it to.
    pub fn node(self) -> NodeId {
        let (Self::Write { node, .. } | Self::Read { node, .. } | Self::ReadAll { node }) = self;
        node
    }
}

/// An operation that has succeeded.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    /// The node that answered.
    pub node: NodeId,
    /// When the client first sent it.
    pub sent_at: Span,
    /// Whether it changed anything.
    pub is_write: bool,
    /// What the simulator had asked for, if it chose the operation.
    pub directed: Option<Directed>,
}

/// What clients can do.
pub trait Clients: Inspector {
    /// Opens a connection, which can be written to at once. The node sees the same ID. IDs count
    /// up from zero, and no luck depends on them. `client` may exceed the workload's count.
    fn connect(&mut self, client: u32, node: NodeId) -> ConnId;

    /// Sends bytes. Ignored if the connection is gone.
    fn write(&mut self, conn: ConnId, bytes: &[u8]);

    /// How many written bytes wait because the node does not read them. A client that blocks in its
    /// writes does nothing else until this is zero.
    fn unsent(&mut self, conn: ConnId) -> usize;

    /// Stops or resumes the flow of [`ClientEvent::Received`]. Meanwhile the node's output backs up.
    fn set_reading(&mut self, conn: ConnId, reading: bool);

    /// Sends no more, but goes on receiving: a half-close.
    fn shut_down(&mut self, conn: ConnId);

    /// Closes a connection. Bytes already written may still arrive; no more events do.
    fn close(&mut self, conn: ConnId);

    /// Asks for [`ClientEvent::Timer`] with `token`. Timers cannot be cancelled.
    fn set_timer(&mut self, token: u64, after: Span);

    /// Random numbers for one client's decision at this moment.
    fn rng(&mut self, client: u32) -> Rng;

    /// Says that an operation has succeeded. Reads through every node follow a directed write, and
    /// guided search measures from all answers how near a run came to a stale read or a lost write.
    fn answered(&mut self, _answer: Answer) {}

    /// Ends the stage with this [`Errand::id`](crate::Errand::id), unless it has been interrupted.
    fn end_errand(&mut self, id: u64, has_succeeded: bool);

    /// Whether that stage goes on. An operator who has been interrupted should send nothing more.
    fn is_on_errand(&self, id: u64) -> bool;

    /// Adds a line to the trace.
    fn log(&mut self, message: fmt::Arguments<'_>);
}

/// A small deterministic random number generator (SplitMix64).
#[derive(Clone, Debug)]
pub struct Rng(u64);

impl Rng {
    /// A generator with this seed.
    pub fn new(key: u64) -> Rng {
        Rng(key)
    }

    /// 64 random bits.
    #[inline]
    pub fn next_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let bits = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }

    /// A uniform number in `0..limit`, or zero if that is empty.
    #[inline]
    pub fn below(&mut self, limit: u64) -> u64 {
        ((u128::from(self.next_u64()) * u128::from(limit)) >> 64) as u64
    }

    /// A number in `0..limit` that leans towards zero, as
    /// [`Workload::key_skew`](reprise_plan::Workload::key_skew) describes.
    pub fn skewed(&mut self, limit: u32, skew: u32) -> u32 {
        let fraction = self.next_u64() >> 32;
        let power = (1..skew).fold(fraction, |power, _| (power * fraction) >> 32);
        ((power * u64::from(limit)) >> 32) as u32
    }
}
