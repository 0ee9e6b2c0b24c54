//! The load that clients offer.

use crate::{NodeId, Span};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// When operations arrive, and what they are.
///
/// Arrivals do not wait for answers, and each is a function of luck and its own time. So removing
/// a client, an operation kind, a burst or a window leaves every other arrival as it was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Arrivals are spread over this many clients.
    pub clients: u32,
    /// Clients whose arrivals are dropped.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skip_clients: Vec<u32>,
    /// The weight of each operation kind, by the system's name for it.
    pub mix: BTreeMap<String, u32>,
    /// Operation kinds whose arrivals are dropped.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skip_operations: Vec<String>,
    /// The number of distinct keys.
    pub keys: u32,
    /// How uneven the keys are: 1 is uniform, and `n` picks the `n`th power of a uniform fraction.
    pub key_skew: u32,
    /// In place of `key_skew`, the `n`th hottest key gets `1 / n` of the hottest one's operations.
    // Why this is off, and when to turn it on: `zipf_percent` in the simulator's `defaults.toml`.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub zipf: bool,
    /// Other keys become the hot ones this often. Zero is never.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub hot_keys_move_every: Span,
    /// The smallest value, in bytes.
    pub value_bytes_min: u32,
    /// The largest value, in bytes.
    pub value_bytes_max: u32,
    /// Background operations a second, over all clients.
    pub rate: u32,
    /// Periods of heavy load, or of clients with a shape of their own, on top of the background rate.
    #[serde(default)]
    pub bursts: Vec<Burst>,
    /// If present, arrivals outside these windows are dropped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub only_during: Option<Vec<Window>>,
    /// Further operations, which look for stale reads and lost writes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_after_write: Option<ReadAfterWrite>,
    /// The choices from which executables make their own load.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub choices: crate::Choices,
    /// A command of the user's, with which to look at a node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub visit: Option<Visit>,
    /// Variables that are added to the environment of each machine's program, as for more logging.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub environment: BTreeMap<String, String>,
}

/// A command that runs beside an executable. No new fault strikes from then on, and the run ends with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Visit {
    /// It starts after this event, as soon as the node is running.
    pub after_event: u64,
    /// Where it runs.
    pub node: crate::NodeId,
    /// The program and its arguments.
    pub command: Vec<String>,
}

impl Visit {
    /// The timer by which the node is told to start it.
    pub const TIMER: reprise_host::TimerId = reprise_host::TimerId(u8::MAX);
    /// The symptom with which the run then ends. The evidence is the command's output.
    pub const ENDED: &str = "the command has ended";
}

/// Load that follows the faults. When a fault starts or ends, or a node boots or gains a role, a
/// client writes a key. Once that write is acknowledged, clients read the key through every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadAfterWrite {
    /// When this load begins.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub from: Span,
    /// The number of keys for these writes, which the other operations leave alone.
    pub keys: u32,
    /// Further writes follow at this interval. With zero, none does.
    #[serde(default)]
    pub write_every: Span,
    /// For how long they follow.
    #[serde(default)]
    pub writes_for: Span,
    /// How often to read through each node that a partition has cut off. Zero is never.
    #[serde(default)]
    pub poll_every: Span,
    /// Whether to read every key back after a node has gained a role, or has restarted.
    // Shows a lost write to any key before a later write covers it. Off so that a plan has only the
    // load that it names; the guided search turns it on in most of its own. Turn it on in a plan
    // that looks for lost writes. Its gain was not measured apart from the other reads after
    // writes, without which a find cost 2.3 times as much. See journal/held-out-bugs.md.
    #[serde(default)]
    pub read_all: bool,
}

/// A period of heavy load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    /// When it starts.
    pub at: Span,
    /// How long it lasts.
    pub lasts: Span,
    /// Arrivals a second.
    pub rate: u32,
    /// If present, the arrivals go in turn to clients of the burst's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shape: Option<Shape>,
}

impl Burst {
    /// More operations for the workload's usual clients.
    pub fn new(at: Span, lasts: Span, rate: u32) -> Burst {
        Burst { at, lasts, rate, shape: None }
    }

    /// About how many operations it makes at most.
    pub fn operations(&self) -> u128 {
        let each = self.shape.map_or(1, |shape| shape.depth.max(1));
        u128::from(self.lasts.as_micros()) * u128::from(self.rate) * u128::from(each) / 1_000_000
    }
}

/// How a burst's own clients behave. At each arrival one sends a pipeline of plain reads and writes,
/// unless it still waits for its last. So the load is a closed loop, up to the burst's rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shape {
    /// How many they are.
    pub clients: u32,
    /// The commands in a pipeline. With none, a client only connects.
    pub depth: u32,
    /// A pipeline goes through so many keys in order, from a random one. All shaped clients share the
    /// same keys, which other clients leave alone.
    pub keys: u32,
    /// The length of each value.
    pub value_bytes: u32,
    /// The share of those operations that are writes.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub writes_percent: u32,
    /// The share of commands that are neither, such as pings and scans, if the system has any.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub others_percent: u32,
    /// The one node that they use. By default they spread out, and leave a node that fails them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node: Option<NodeId>,
    /// If present, a client reads nothing until this long after it has sent its whole pipeline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reads_after: Option<Span>,
    /// A client spreads each pipeline's bytes evenly over this time, as one on a slow link does.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub sends_for: Span,
    /// Whether a client ends its input behind each pipeline, as `nc -N` does, and still reads.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub half_closes: bool,
    /// Whether they neither log in nor speak the protocol, as health probes and misdirected programs
    /// do not. Each sends `value_bytes` of something else, once, and stays connected.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub are_strangers: bool,
}

/// A half-open stretch of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Window {
    /// Its first moment.
    pub from: Span,
    /// The first moment after it.
    pub until: Span,
}

impl Window {
    /// Whether `time` falls inside.
    pub fn contains(&self, time: Span) -> bool {
        self.from <= time && time < self.until
    }
}
