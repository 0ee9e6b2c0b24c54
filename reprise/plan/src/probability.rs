//! How the probability of a failure changes over the course of a run.

use crate::Span;
use serde::Serialize;

/// The result of rerunning a failing run from many moments, with new random choices from each
/// moment on. Each such rerun is a *branch*.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FailureProbability {
    /// How many branches of each sort were made at each moment.
    pub branches: u32,
    /// The moments, evenly spaced. The last is just after the failure.
    pub points: Vec<FailureProbabilityAt>,
    /// From about here on, every branch failed with no further fault.
    pub inevitable_from: Span,
}

/// How many branches from one moment broke the same property.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct FailureProbabilityAt {
    /// The moment.
    pub at: Span,
    /// Of those that kept the plan's later faults.
    pub as_planned: u32,
    /// Of those in which no further fault struck.
    pub left_alone: u32,
}
