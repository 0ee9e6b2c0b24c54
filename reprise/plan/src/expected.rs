//! What a saved plan is kept for.

use crate::Failure;
use serde::{Deserialize, Serialize};

/// What a saved plan's runs should show. An edit can make a plan miss the situation that it was
/// saved for, and this is how a test notices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expected {
    /// The probes that a run reaches.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub probes: Vec<String>,
    /// The property that it breaks, if the plan shows an open bug.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub property: String,
    /// The symptom with which it does.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub symptom: String,
}

impl Expected {
    /// Whether a run with this failure, or with none, has ended as expected.
    pub fn ends_with(&self, failure: Option<&Failure>) -> bool {
        match failure {
            Some(failure) => failure.property == self.property && failure.symptom == self.symptom,
            None => self.property.is_empty(),
        }
    }
}
