//! One description for every way in which a run can fail: violations, crashes, hangs and
//! nondeterminism.

use crate::{Actor, EventKind, NodeId, Span, Violation};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Why a run is not a pass.
///
/// `kind`, `property` and `symptom` are free of keys, node numbers, times and addresses, so
/// together they are a first signature by which to group failures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// Which kind it is.
    pub kind: FailureKind,
    /// The broken property; or the kind of crash, such as `panic`; or the source of nondeterminism,
    /// such as `clock`.
    pub property: String,
    /// The way in which the property broke, or the place in the code that crashed or was
    /// nondeterministic.
    pub symptom: String,
    /// One sentence with the particulars.
    pub summary: String,
    /// Lines that prove it: contradicting operations, a backtrace, or both sides of a mismatch.
    pub evidence: Vec<String>,
    /// The nodes concerned.
    pub nodes: Vec<NodeId>,
    /// The events at which the evidence arose, by number.
    pub events: Vec<u64>,
    /// When it became visible.
    pub at: Option<Span>,
    /// The handler that crashed, hung or was nondeterministic. Violations have none.
    pub handler: Option<HandlerInfo>,
}

/// The kinds of failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// The system broke one of its properties.
    Violation,
    /// The run made a forbidden OS call, or two runs of it differed.
    Nondeterminism,
    /// The run died, or went over its limit on memory or output.
    Crash,
    /// The run would never have ended.
    Hang,
    /// The simulator could not carry out or check the run. That is neither a pass nor a bug.
    Unsupported,
}

impl FailureKind {
    /// Whether the system under test is at fault, and not the simulator.
    pub fn is_bug(self) -> bool {
        self != FailureKind::Unsupported
    }
}

impl fmt::Display for FailureKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            FailureKind::Violation => "violation",
            FailureKind::Nondeterminism => "nondeterminism",
            FailureKind::Crash => "crash",
            FailureKind::Hang => "hang",
            FailureKind::Unsupported => "unsupported",
        })
    }
}

impl From<Violation> for Failure {
    fn from(violation: Violation) -> Failure {
        let kind = violation.kind();
        let Violation { property, symptom, summary, evidence, nodes, events, at } = violation;
        Failure { kind, property, symptom, summary, evidence, nodes, events, at, handler: None }
    }
}

/// The start of a handler. The fields are those of its [`TraceEvent`](crate::TraceEvent).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandlerInfo {
    /// Its place in the run.
    pub number: u64,
    /// When it began.
    pub at: Span,
    /// Whose it is.
    pub actor: Actor,
    /// What set it off.
    pub kind: EventKind,
    /// The message's kind, timer's name or fault's kind.
    pub label: String,
    /// The event that caused it. Only known for a fatal handler.
    pub cause: Option<u64>,
}

impl HandlerInfo {
    /// The handler without its node or time, such as `node handler of message Append`.
    pub fn name(&self) -> String {
        let actor = match self.actor {
            Actor::Node(_) => "node",
            Actor::Client(_) => "client",
            Actor::World => "world",
        };
        format!("{actor} handler of {}", self.trigger())
    }

    fn trigger(&self) -> String {
        let kind = format!("{:?}", self.kind).to_lowercase();
        if self.label.is_empty() || self.label == kind {
            kind
        } else {
            format!("{kind} {}", self.label)
        }
    }
}

impl fmt::Display for HandlerInfo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let HandlerInfo { actor, number, at, .. } = self;
        write!(f, "{actor}'s handler of {} (event {number}, at {at})", self.trigger())
    }
}
