//! A node, and the events that it handles.

use crate::{DiskError, Host, SocketId};
use alloc::boxed::Box;
use core::any::Any;
use core::fmt;
use serde::{Deserialize, Serialize};

/// One of a cluster's machines, numbered from zero. It keeps its number across restarts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u8);

impl NodeId {
    /// The number, for indexing.
    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{}", self.0)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A connection, with a client or with a peer. A process never sees the same ID twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// One of a node's timers. Hosts index a table with it, so number timers from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimerId(pub u8);

/// Something that happened to a node.
#[derive(Debug)]
pub enum Event<'a> {
    /// A peer's message. It may be late, repeated, out of order or corrupt.
    Message {
        /// The sender.
        from: NodeId,
        /// One whole message.
        bytes: &'a [u8],
    },
    /// A client connected, or a peer did: [`Host::peer`] tells which.
    Opened(ConnId),
    /// The next bytes from a client: in order and intact, but split anywhere.
    Received {
        /// The connection.
        conn: ConnId,
        /// At least one byte.
        bytes: &'a [u8],
    },
    /// The client left or the connection broke. Not sent after [`Host::close`].
    Closed(ConnId),
    /// A timer set with [`Host::set_timer`] is due.
    Timer(TimerId),
    /// A [`Host::sync`] or a [`Host::write_and_sync`] finished.
    Synced {
        /// The token that was passed in.
        token: u64,
        /// After an error, the unsynced writes may be gone although reads still show them.
        result: Result<(), DiskError>,
    },
    /// A job given to [`Host::spawn`] or [`Host::spawn_io`] finished with this output.
    JobDone(Box<dyn Any + Send>),
}

/// One process of the system under test. A restart makes a new one. A real host runs none of its
/// destructors; the simulator does, to free its memory, and ignores a panic in one.
pub trait Node {
    /// Handles one event. Handlers run one at a time, and a fault may fall between any two calls
    /// to `host`.
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>);

    /// Handles the news that a connection's output has drained as far as
    /// [`watch_unsent`](crate::FlowControl::watch_unsent) asked.
    /// More may have been written since.
    fn drained(&mut self, _host: &mut dyn Host, _conn: ConnId) {}

    /// Handles a change in the state of a socket that came from [`Host::machine`].
    fn socket_ready(&mut self, _host: &mut dyn Host, _socket: SocketId) {}

    /// Handles a request to shut down, as SIGTERM is. By default the process exits at once.
    fn terminate(&mut self, host: &mut dyn Host) {
        host.exit(format_args!("terminated"));
    }
}
