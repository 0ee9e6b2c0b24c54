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
    /// The setting under which a run of executables only waits for an SDK's `setup_complete`. If that
    /// comes, the run ends with the name of [`Departure::late_set_up`] as its symptom.
    pub const WATCH_FOR_SET_UP: &str = "watch_for_set_up";

    /// A failing run lists this if its trial run did not wait for as long as a set-up may take. It
    /// holds only if a run with [`Departure::WATCH_FOR_SET_UP`] says so.
    pub fn late_set_up() -> Departure {
        Departure::new(
            "faults before `setup_complete`",
            "Without faults a program calls `setup_complete` after the trial run's end, and faults \
             did not wait for that. Add `setup_complete = true` to the description.",
        )
    }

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
