//! What a system promises of its service while nodes are faulty, and what its clients got.

use reprise_host::{NodeId, Span};
use reprise_plan::{Action, Window};

/// For [`Spec::properties`](crate::Spec::properties), in a system that implements
/// [`System::service`](crate::System::service).
pub const AVAILABILITY: (&str, &str) =
    ("availability", "A few faulty nodes stop or slow the others' service only for a stated time.");

/// One run's promise and record.
#[derive(Clone, Debug)]
pub struct Service {
    /// What is promised.
    pub limits: ServiceLimits,
    /// Under which faults.
    pub tolerance: fn(&Action) -> Tolerance,
    /// What the clients asked for, in any order.
    pub operations: Vec<Operation>,
    /// When some node took no part in the service. Nothing is promised of a failure that begins then.
    /// A system that cannot tell leaves this empty.
    pub degraded: Vec<Window>,
    /// When something other than the plan's faults excused any delay.
    pub excused: Vec<Window>,
}

impl Service {
    /// For a system that knows of no time at which it was degraded or excused.
    pub fn new(
        limits: ServiceLimits,
        tolerance: fn(&Action) -> Tolerance,
        operations: Vec<Operation>,
    ) -> Service {
        Service { limits, tolerance, operations, degraded: Vec::new(), excused: Vec::new() }
    }
}

/// The limits that a system states.
#[derive(Clone, Copy, Debug)]
pub struct ServiceLimits {
    /// How many nodes may be faulty at once. Each time below, except `slow_by`, is for each of them.
    pub faulty_nodes: u8,
    /// For how long all operations of one kind may fail or wait.
    pub stops_for: Span,
    /// For how long most of them may fail or be slow.
    pub slow_for: Span,
    /// An operation is slow if it takes this much longer than four times the usual.
    pub slow_by: Span,
    /// How long after its faults have ended a node takes part again under any load, besides three
    /// times what it would need with none.
    pub rejoins_in: Span,
}

/// What a system promises under a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tolerance {
    /// It holds nothing up.
    Harmless,
    /// The limits hold, if it strikes few enough nodes, or only their links.
    Failure,
    /// The same, and if it strikes more nodes, the limits still hold for a failure on top of it.
    Shortage,
    /// Nothing is promised until the system has got over it.
    Excuse,
}

/// Something that a client asked for.
#[derive(Clone, Copy, Debug)]
pub struct Operation {
    /// A plural, such as `writes`. Each kind is judged by itself.
    pub kind: &'static str,
    /// The node that it was first sent to, if that is known. A faulty node's own clients may suffer.
    pub node: Option<NodeId>,
    /// When it was sent.
    pub sent_at: Span,
    /// When it was answered, or its client gave up.
    pub ended_at: Option<Span>,
    /// Whether it was carried out.
    pub has_succeeded: bool,
    /// An event that shows it.
    pub event: u64,
}
