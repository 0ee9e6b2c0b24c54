//! Where a run has differed from what a real machine would have done.
//!
//! A program must not be blamed for what the simulator did to it. So a run records each departure,
//! and a failure that one could explain is *doubted*. It becomes a finding only if the doubt is
//! cleared: by an earlier part of the run that already shows the bug, or by another run in which
//! the departure is watched or turned off. Otherwise it is `unsupported`.

use crate::{Failure, FailureKind, Violation};
use serde::{Deserialize, Serialize};

/// One way in which a run has differed from a real machine.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Departure {
    /// A few words that are free of nodes, times and addresses. They become the symptom of each
    /// failure that it leaves in doubt.
    pub name: String,
    /// Whole sentences that say what differed, and what the user can do about it.
    pub reason: String,
}

impl Departure {
    /// A departure with this name and reason.
    pub fn new(name: impl Into<String>, reason: impl Into<String>) -> Departure {
        Departure { name: name.into(), reason: reason.into() }
    }

    /// Makes a violation `unsupported`, since this may explain it. Its evidence is kept.
    pub fn doubt(&self, violation: Violation) -> Violation {
        Violation {
            property: Violation::UNSUPPORTED.into(),
            symptom: self.name.clone(),
            summary: self.before(&violation.summary),
            ..violation
        }
    }

    /// The same for any failure, such as a crash, which leaves no outcome.
    pub fn doubt_failure(&self, failure: Failure) -> Failure {
        Failure {
            kind: FailureKind::Unsupported,
            property: Violation::UNSUPPORTED.into(),
            symptom: self.name.clone(),
            summary: self.before(&failure.summary),
            ..failure
        }
    }

    fn before(&self, summary: &str) -> String {
        format!("{} So what followed may be no bug: {summary}", self.reason)
    }
}
