//! The kinds of event that can be scheduled.

use crate::disk::SyncPoint;
use reprise_host::{NodeId, SocketId, TimerId};

/// Faults are named by their place in the plan, and connections by their ID.
#[derive(Clone, Copy)]
pub(crate) enum Due {
    Luck(u64),
    /// A message that a handler sent after waiting for a pause or the disk. It leaves when that
    /// wait ends.
    Departure(NodeId, Outgoing),

    /// A rollback saves a copy of the disk, which it will restore later.
    Remember {
        fault: usize,
    },
    /// A fault starts to wait for its probe.
    Arm {
        fault: usize,
    },
    Fire {
        fault: usize,
    },
    /// A fault stops waiting for a chance to land inside a handler.
    Land {
        fault: usize,
        node: NodeId,
    },
    Lift {
        fault: usize,
    },
    /// Without a fault, the process exited.
    Kill {
        node: NodeId,
        fault: Option<usize>,
    },
    /// A spare takes the node's place.
    Replace {
        fault: usize,
        node: NodeId,
    },
    /// The supervisor looks whether a process has ended since the SIGTERM of this fault.
    Stopping {
        node: NodeId,
        life: u32,
        fault: u32,
        deadline: u64,
    },
    /// A foreseen kill of this node should have come by now.
    Foreseen(NodeId),
    Damage {
        fault: usize,
        node: NodeId,
    },
    /// Clock faults that had to wait take effect.
    AdjustClocks(NodeId),
    /// The operator looks at how the present step is getting on.
    Operate,
    /// A story sends its requests, or looks at the run.
    Story,
    Calm,
    End,

    Boot(NodeId),
    /// A node may be free to handle what was held for it.
    Wake(NodeId),
    /// The device finishes a background sync, whether or not the process is running.
    SyncEnds {
        node: NodeId,
        life: u32,
        token: u64,
        point: SyncPoint,
    },
    /// Something reaches a machine.
    Inbound(NodeId, Input),
    /// The first segment that a TCP socket has sent may arrive. `lane` stands for its owner.
    Segment {
        socket: SocketId,
        lane: u16,
    },
    /// A TCP socket's owner should look at it again.
    SocketChanged(SocketId),
    /// A TCP socket has heard nothing for so long that it checks on its peer.
    Keepalive(SocketId),
    /// A socket that waits for room, or for the answer to its handshake, asks again.
    Probe(SocketId),

    Arrival {
        source: usize,
    },
    Directed(super::Step),
    ClientTimer(u64),
    /// A slow client takes more of its output, or has taken none for too long.
    Output {
        client: u32,
        conn: u32,
    },
    /// Something reaches a client.
    Downstream {
        client: u32,
        conn: u32,
        flow: Flow,
    },
}

/// An event for a process. It is held while the process cannot run. `life` counts the machine's
/// restarts, and so identifies the process that it is meant for.
#[derive(Clone, Copy)]
pub(crate) enum Input {
    Message { from: NodeId, kind: u16, breaks: u32 },
    Upstream { client: u32, conn: u32, flow: Flow },
    Socket { socket: SocketId, flow: Flow },
    Timer(TimerId),
    Synced { life: u32, token: u64, point: SyncPoint, failed: bool },
    Unwritten { life: u32, token: u64, is_full: bool },
    LateWrite { life: u32, write: u32 },
    Job { life: u32, job: u32 },
    JobDone { life: u32, job: u32 },
    Terminate { life: u32, fault: u32 },
}

/// What travels along a connection.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Flow {
    Open,
    Bytes,
    /// An end reads again, and takes the next of what it had left unread.
    Backlog,
    Close,
    /// A TCP peer has room for more after it had none, or output has drained as far as was asked.
    Room,
}

#[derive(Clone, Copy)]
pub(crate) enum Outgoing {
    Message { to: NodeId, is_expedited: bool },
    Stream { conn: u32, flow: Flow },
}

impl Due {
    /// Orders events that are due at the same moment. Events of one lane keep the order in which
    /// they were scheduled.
    #[inline]
    pub fn lane(&self) -> u32 {
        let (class, party) = match *self {
            Due::Luck(_) => (0, 0),
            Due::Departure(node, _) => (1, node.0.into()),
            Due::Kill { node, .. } | Due::Damage { node, .. } | Due::Replace { node, .. } => {
                (2, node.0.into())
            }
            Due::Lift { .. } => (3, 0),
            Due::Remember { .. } | Due::Arm { .. } | Due::Fire { .. } | Due::Land { .. } => (4, 0),
            Due::AdjustClocks(node) => (5, node.0.into()),
            Due::Calm => (6, 0),
            Due::Boot(node) => (7, node.0.into()),
            Due::Wake(node) => (8, node.0.into()),
            Due::SyncEnds { node, .. } => (9, node.0.into()),
            Due::Inbound(node, input) => (10, u32::from(node.0 % 16) << 12 | input.source()),
            Due::Segment { lane, .. } => (9, 256 + u32::from(lane)),
            Due::SocketChanged(_) | Due::Keepalive(_) | Due::Probe(_) => (9, 255),
            Due::Output { client, .. } | Due::Downstream { client, .. } => (11, client & 0xffff),
            Due::Arrival { source } => (12, source as u32 & 0xffff),
            Due::Directed(_) => (12, 0xffff),
            Due::ClientTimer(_) => (13, 0),
            Due::Operate => (13, 1),
            Due::Foreseen(_) => (13, 2),
            Due::Stopping { .. } => (13, 3),
            Due::Story => (13, 0xffff),
            Due::End => (14, 0),
        };
        class << 16 | party
    }
}

impl Input {
    /// Who it comes from, in twelve bits. Inputs from one source are never reordered.
    #[inline]
    pub fn source(&self) -> u32 {
        match *self {
            Input::Message { from, .. } => from.0.into(),
            Input::Synced { .. } | Input::Unwritten { .. } => 16,
            Input::Job { .. } | Input::JobDone { .. } => 17,
            Input::LateWrite { .. } => 18,
            Input::Terminate { .. } => 1023,
            Input::Socket { socket, .. } => 1024 + (socket.0 & 1023),
            Input::Timer(timer) => 256 + u32::from(timer.0),
            Input::Upstream { client, .. } => 2048 + (client & 2047),
        }
    }
}

impl Flow {
    pub fn label(self) -> &'static str {
        match self {
            Flow::Open => "opened",
            Flow::Bytes | Flow::Backlog => "bytes",
            Flow::Close => "closed",
            Flow::Room => "writable",
        }
    }
}
