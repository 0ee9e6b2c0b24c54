//! Which violations a run reports.

use crate::Violation;
use serde::{Deserialize, Serialize};

/// Narrows what a run reports. It is part of the plan, so a narrowed run replays from its plan
/// alone. By default a run reports every violation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Reporting {
    /// Report only these properties, besides failed assertions. Empty means all of them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub properties: Vec<String>,
    /// Known symptoms. The run notes one in [`Outcome::ignored`](crate::Outcome), and passes.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ignore: Vec<IgnoredSymptom>,
}

/// One way of failing that is already known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IgnoredSymptom {
    /// As in [`Failure::property`](crate::Failure).
    pub property: String,
    /// As in [`Failure::symptom`](crate::Failure).
    pub symptom: String,
}

impl Reporting {
    /// Whether a violation is of a property that was asked for. A failed assertion always is, and
    /// so is an executable's crash or hang.
    pub fn selects(&self, violation: &Violation) -> bool {
        self.properties.is_empty()
            || violation.kind() != crate::FailureKind::Violation
            || violation.symptom == Violation::FAILED_ASSERTION
            || self.properties.contains(&violation.property)
    }

    /// Makes the run report this way of failing after all.
    pub fn stop_ignoring(&mut self, property: &str, symptom: &str) {
        self.ignore.retain(|known| known.property != property || known.symptom != symptom);
    }

    /// Whether this way of failing is ignored.
    pub fn ignores(&self, property: &str, symptom: &str) -> bool {
        self.ignore.iter().any(|known| known.property == property && known.symptom == symptom)
    }
}
