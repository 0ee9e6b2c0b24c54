//! The names of findings.

use crate::runner::BuildId;
use crate::triage::FailureType;
use serde::{Deserialize, Serialize};
use std::fmt;
use xxhash_rust::xxh3::xxh3_64;

/// A finding's name, such as `F-3a9c21`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FindingId(pub String);

impl FindingId {
    /// Names for a symptom that is first seen on this build, to be tried in order until one is
    /// free. Every machine gives the same ones. The build is part of the name, so that a later
    /// bug with the same symptom gets another.
    pub fn candidates(
        failure_type: &FailureType,
        build: &BuildId,
    ) -> impl Iterator<Item = FindingId> {
        let text = format!("{} {failure_type} {build}", failure_type.kind);
        (0u64..).map(move |attempt| {
            FindingId(format!("F-{:06x}", xxh3_64(format!("{text} {attempt}").as_bytes()) >> 40))
        })
    }
}

impl fmt::Display for FindingId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl std::str::FromStr for FindingId {
    type Err = std::convert::Infallible;

    fn from_str(text: &str) -> Result<FindingId, Self::Err> {
        Ok(FindingId(text.into()))
    }
}
