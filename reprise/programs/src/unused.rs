//! Input that reprise is given and does not act on.
//!
//! A hunt without it may still find bugs, but it has tested another system than the user meant. So
//! every run names such input among its statistics, and the hunt cannot pass until `may_not_reach`
//! names it too. See journal/input-that-is-not-acted-on.md.

use reprise_plan::Catalog;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnusedInput {
    /// What `may_not_reach` calls it.
    name: String,
    /// A clause that says what happens instead.
    reason: String,
}

impl UnusedInput {
    pub fn new(name: impl Into<String>, reason: impl Into<String>) -> UnusedInput {
        UnusedInput { name: name.into(), reason: reason.into() }
    }

    pub fn is_among(&self, exemptions: &[String]) -> bool {
        exemptions.contains(&self.name)
    }

    pub fn statistic(&self) -> (String, u64) {
        (format!("{}{}: {}", Catalog::UNUSED_INPUT, self.name, self.reason), 1)
    }
}

impl fmt::Display for UnusedInput {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} is not honoured: {}", self.name, self.reason)
    }
}
