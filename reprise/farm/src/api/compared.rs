//! What a client has concluded from comparing a campaign with its base.

use super::abridge::abridge;
use reprise_campaign::Finding;
use serde::{Deserialize, Serialize};

/// One conclusion of `hunt --base`. It does no harm to send it twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Compared {
    /// A finding with its origin. It may be one that was among the failures of another.
    Finding(Box<Finding>),
    /// The whole hunt has passed.
    Passed {
        /// How many failures of this campaign it knew of.
        failures: u64,
    },
}

impl Compared {
    /// A finding, cut to what a farm keeps.
    pub fn finding(mut finding: Finding) -> Compared {
        abridge(&mut finding.failure);
        Compared::Finding(Box::new(finding))
    }
}
