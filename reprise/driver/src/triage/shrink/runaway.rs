//! Runaway failures: hangs, and runs that hold or print too much, each of which takes seconds to reach its limit.
//!
//! They are shrunk under much tighter limits. Going over those proves nothing, so the result is the
//! smallest plan on the way that also goes over the real limits.

use crate::triage::FailureType;
use reprise_plan::FailureKind;

pub(crate) fn is_runaway(failure_type: &FailureType) -> bool {
    failure_type.kind == FailureKind::Hang || is_growth(failure_type)
}

/// Work that grows without bound meets one limit or the other first, and at no particular place.
pub(crate) fn is_growth(failure_type: &FailureType) -> bool {
    matches!(
        (failure_type.kind, failure_type.property.as_str()),
        (FailureKind::Hang, "event_storm") | (FailureKind::Crash, "memory" | "output")
    )
}
