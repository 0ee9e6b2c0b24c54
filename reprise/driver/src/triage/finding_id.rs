//! The names of findings.

use crate::runner::BuildId;
use crate::triage::FailureType;
use reprise_plan::DeclaredBug;
use std::fmt;
use xxhash_rust::xxh3::xxh3_64;

/// A finding's name, such as `F-3a9c21`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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

    /// The name of a declared bug's finding with this symptom, which lasts as long as its plan is the same.
    pub fn of_declared(DeclaredBug { name, plan, .. }: &DeclaredBug, symptom: &str) -> FindingId {
        FindingId(format!("F-{:06x}", xxh3_64(format!("{name} {symptom} {plan}").as_bytes()) >> 40))
    }
}

impl fmt::Display for FindingId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// The text is no finding's name.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a finding's ID, such as F-3a9c21")]
pub struct ParseFindingIdError(String);

/// A name may come from a farm, and becomes that of a file.
impl std::str::FromStr for FindingId {
    type Err = ParseFindingIdError;

    fn from_str(text: &str) -> Result<FindingId, Self::Err> {
        let is_hash =
            |it: &str| (1..=16).contains(&it.len()) && it.bytes().all(|it| it.is_ascii_hexdigit());
        match text.strip_prefix("F-").is_some_and(is_hash) {
            true => Ok(FindingId(text.into())),
            false => Err(ParseFindingIdError(text.chars().take(80).collect())),
        }
    }
}

reprise_plan::serde_as_text!(FindingId);

#[test]
fn a_name_that_could_be_a_path_is_refused_when_it_is_read() {
    let read = |text: &str| serde_json::from_value::<FindingId>(text.into()).is_ok();
    assert!(read("F-3a9c21"));
    assert!(!["/home/me/settings", "F-../../settings", "F-3a/9c", "F-", ""].into_iter().any(read));
}
