//! How likely a failure was, moment by moment.

use crate::Span;
use serde::Serialize;

/// What came of branching a failing run at many moments, with fresh luck from each on.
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
