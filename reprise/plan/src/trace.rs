//! Full traces, which are regenerated on replay and never stored by a hunt.

use crate::fault::is_default;
use crate::{Fate, NodeId, Span, TraceHash, Window};
use serde::{Deserialize, Serialize};

/// One handler's run: what set it off, and all that it did. A trace file has one on each line.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TraceEvent {
    /// Its place in the run, from zero.
    pub number: u64,
    /// When it began.
    pub at: Span,
    /// Whose handler ran.
    pub actor: Actor,
    /// What kind of thing set it off.
    pub kind: EventKind,
    /// The message's kind, timer's name or fault's kind, free of keys, node numbers and times.
    pub label: String,
    /// The decoded payload.
    #[serde(default, skip_serializing_if = "is_default")]
    pub detail: String,
    /// Who sent the message or bytes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub from: Option<Actor>,
    /// The event that sent the message, set the timer or started the sync or job.
    #[serde(default, skip_serializing_if = "is_default")]
    pub cause: Option<u64>,
    /// Microseconds by which the node's wall clock was ahead of true time.
    #[serde(default, skip_serializing_if = "is_default")]
    pub skew: i64,
    /// What it did, in order.
    #[serde(default, skip_serializing_if = "is_default")]
    pub effects: Vec<Effect>,
    /// The node's state afterwards, if asked for and changed since its last traced event.
    #[serde(default, skip_serializing_if = "is_default")]
    pub state: Option<String>,
    /// The hash of the run up to the end of this event.
    pub hash: TraceHash,
}

/// Something that handles events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Actor {
    /// A node of the system.
    Node(NodeId),
    /// A client of the workload.
    Client(u32),
    /// The simulator itself, or the system's checks.
    World,
}

impl std::fmt::Display for Actor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Actor::Node(node) => write!(f, "{node}"),
            Actor::Client(client) => write!(f, "c{client}"),
            Actor::World => write!(f, "world"),
        }
    }
}

/// What sets a handler off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// A process starts.
    Boot,
    /// A peer's message arrives.
    Message,
    /// A connection opens, delivers bytes or closes.
    Connection,
    /// A timer is due.
    Timer,
    /// A background sync finishes.
    Synced,
    /// A job runs.
    Job,
    /// A job's output reaches its node.
    JobDone,
    /// An operation arrives at a client.
    Arrival,
    /// A fault starts or ends.
    Fault,
    /// The calm begins, or the run ends.
    Phase,
}

/// One thing that happened during a handler.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    /// A message or bytes were sent.
    Sent {
        /// The receiver.
        to: Actor,
        /// The message's kind.
        label: String,
        /// The decoded payload.
        detail: String,
        /// The payload itself, if [`TraceOptions::bytes`] asks for it.
        #[serde(default, skip_serializing_if = "is_default")]
        bytes: Vec<u8>,
    },
    /// A disk call, in words, with a hash of its bytes.
    Disk(String),
    /// Another host call, such as a clock reading or a random draw, with its result.
    Call(String),
    /// A line that the node logged.
    Log(String),
    /// A probe was hit.
    Probe(String),
    /// The plan's fault with this index made a difference here.
    Fault {
        /// Its index in the plan.
        index: usize,
        /// What it did, in words.
        what: String,
    },
    /// The plan's fault with this index ended.
    FaultEnded(usize),
    /// The process ended, for this reason. Nothing later in the handler had any effect.
    Down(String),
    /// More about the effect before it.
    Note(Note),
    /// The node's files that hold a followed text have changed.
    Stored {
        /// The text's index in [`TraceOptions::follow`].
        text: usize,
        /// Each file that now holds it, and whether a power loss would leave it there.
        files: Vec<(String, bool)>,
    },
    /// A power loss met a change that had not been synced.
    Unsynced(UnsyncedChange),
    /// A file as it is after this event, if [`TraceOptions::disks_at`] asks for it.
    File(FileState),
}

/// An addition to an effect.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    /// The bytes that were sent, written or read hold these of [`TraceOptions::follow`], by index.
    Carries(Vec<usize>),
    /// The `file:line` that logged it.
    Source(String),
    /// The calls that led to it, innermost first, as addresses in the build's file.
    Stack(Vec<u64>),
}

/// One change that was at risk when a node lost power.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnsyncedChange {
    /// The power loss's index in the plan.
    pub fault: usize,
    /// The file's latest name.
    pub file: String,
    /// The disk call that made the change, worded as in [`Effect::Disk`].
    pub call: String,
    /// What became of it.
    pub fate: Fate,
}

/// A file on a node's disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileState {
    /// Whose it is.
    pub node: NodeId,
    /// Its path.
    pub name: String,
    /// Its length, as the node reads it.
    pub size: u64,
    /// Its length if every unsynced change were lost, or `None` if its name would be lost too.
    pub synced_size: Option<u64>,
    /// How many of its writes and changes of length have not been synced.
    pub unsynced_changes: usize,
    /// Its pages that are not all zeros, by offset, if [`TraceOptions::bytes`] asks for them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub pages: Vec<(u64, Vec<u8>)>,
}

/// Which events to trace, and in what depth. None of this changes the run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceOptions {
    /// Only these nodes' events.
    pub nodes: Option<Vec<NodeId>>,
    /// Only events that begin in this window.
    pub window: Option<Window>,
    /// Include nodes' states.
    pub states: bool,
    /// Include the bytes of all that is sent, since a description may leave some out.
    #[serde(default, skip_serializing_if = "is_default")]
    pub bytes: bool,
    /// Include every system call of an executable.
    #[serde(default, skip_serializing_if = "is_default")]
    pub system_calls: bool,
    /// Keys, values and other texts to look for in all bytes that are sent, written and read.
    #[serde(default, skip_serializing_if = "is_default")]
    pub follow: Vec<String>,
    /// The events whose sends and disk calls come with a [`Note::Stack`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub stacks: Vec<u64>,
    /// The events after which every node's files are listed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub disks_at: Vec<u64>,
}
