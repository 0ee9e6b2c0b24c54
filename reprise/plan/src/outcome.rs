//! How a run ended.

use crate::{Departure, FailureKind, IgnoredSymptom, NodeId, Span};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// The result of a run that reached its end or a violation. Two runs of one plan on one build
/// must give equal outcomes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// Covers every event with its payload, disk bytes, clock readings and random draws.
    pub trace_hash: TraceHash,
    /// The number of events handled.
    pub events: u64,
    /// The time at which the run ended.
    pub simulated: Span,
    /// The first broken property, which ended the run.
    pub violation: Option<Violation>,
    /// The first violation that the plan told the run to ignore.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ignored: Option<Violation>,
    /// The other ignored symptoms that it showed afterwards, each once.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also_ignored: Vec<IgnoredSymptom>,
    /// Whether it ended before its final checks, at a violation that may be an ignored one. Or else it
    /// ignored a violation in its history that may hide another.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub cut_short: bool,
    /// The assertions that held in it, and the properties and terms that its kit checked. A build of an
    /// earlier version does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checks: Option<BTreeSet<String>>,
    /// The ways in which it differed from a real machine, each once, the earliest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub departures: Vec<Departure>,
    /// Counts of the work done, by the simulator's and the system's names for them.
    pub stats: BTreeMap<String, u64>,
    /// The hits of each probe, in the order of [`Catalog::probes`](crate::Catalog::probes).
    pub probe_hits: Vec<u32>,
    /// When each probe was last hit. Only given with a violation, to help tell causes apart.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub probe_last_hit: Vec<Option<Span>>,
    /// What each of the plan's faults did, in the plan's order.
    pub faults: Vec<FaultEffect>,
    /// The choices that client programs took. Only given with a violation, for the shrinker.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub turns: Vec<crate::Turn>,
}

/// A hash of a trace, or of its beginning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TraceHash(pub u64);

impl fmt::Display for TraceHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl std::str::FromStr for TraceHash {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<TraceHash, Self::Err> {
        u64::from_str_radix(text, 16).map(TraceHash)
    }
}

crate::serde_as_text!(TraceHash);

/// A broken property.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The property's name, such as `linearizability`.
    pub property: String,
    /// The way in which it broke, such as `stale read`, free of keys, node numbers and times.
    pub symptom: String,
    /// One sentence with the particulars.
    pub summary: String,
    /// A few lines that prove it, such as the operations that contradict each other.
    pub evidence: Vec<String>,
    /// The nodes concerned.
    pub nodes: Vec<NodeId>,
    /// The events at which the evidence arose, by number, from which to follow causes back.
    pub events: Vec<u64>,
    /// When it became visible, which may be long before a final check noticed. The simulator
    /// fills in the present if the check leaves this out.
    pub at: Option<Span>,
}

impl Violation {
    /// The symptom of a failed `always!`, whose name stands in for the property.
    pub const FAILED_ASSERTION: &str = "invariant broken";

    /// The property that an executable breaks by dying of a signal. Like the next five, it stands
    /// for a failure that is not of the `violation` kind, although the run itself ended in order.
    pub const PROGRAM_CRASH: &str = "program_crash";
    /// An executable panicked.
    pub const PROGRAM_PANIC: &str = "program_panic";
    /// An executable kept exiting with an error, although no fault was in force.
    pub const FAILED_START: &str = "failed_start";
    /// An executable's threads wait for each other.
    pub const DEADLOCK: &str = "deadlock";
    /// A thread of an executable is in an endless loop.
    pub const PROGRAM_HANG: &str = "program_hang";
    /// The simulator could not carry out or check the run.
    pub const UNSUPPORTED: &str = "unsupported";

    /// The kind of failure that it stands for.
    pub fn kind(&self) -> FailureKind {
        match &*self.property {
            Self::PROGRAM_CRASH | Self::PROGRAM_PANIC | Self::FAILED_START => FailureKind::Crash,
            Self::DEADLOCK | Self::PROGRAM_HANG => FailureKind::Hang,
            Self::UNSUPPORTED => FailureKind::Unsupported,
            _ => FailureKind::Violation,
        }
    }

    /// A violation with no evidence attached yet.
    pub fn new(property: &str, symptom: &str, summary: impl Into<String>) -> Violation {
        Violation {
            property: property.into(),
            symptom: symptom.into(),
            summary: summary.into(),
            evidence: Vec::new(),
            nodes: Vec::new(),
            events: Vec::new(),
            at: None,
        }
    }
}

/// What one fault did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultEffect {
    /// The name of the fault's [`FaultKind`](crate::FaultKind), or `buggify:` and its site.
    pub kind: String,
    /// When it struck. `None` if its trigger never fired, it found no target, or it would have
    /// exceeded the system's fault budget.
    pub struck: Option<Span>,
    /// The nodes that it struck.
    pub nodes: Vec<NodeId>,
    /// The roles that its node had just before, if it struck one node, and between handlers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub roles: Vec<String>,
    /// How often it made a difference: processes killed, messages lost, firings and so on.
    pub count: u32,
    /// The first and last times that it did.
    pub between: Option<(Span, Span)>,
    /// The instructions at which an `access_stall` last stopped threads, each once, the latest last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<String>,
    /// The frames of the threads that a `site_stall` stopped, each as `FILE+0xADDRESS`, or as `?` if the
    /// thread's process runs scripts or generated code. A guided search's runs leave them out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stack: Vec<String>,
}
