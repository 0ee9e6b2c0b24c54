//! How a worker finds out that the database has lost a failure, and puts it back.
//!
//! No coordinator can prove a failover safe beforehand. But a database loses only its latest commits,
//! so one that still has a row has all that was committed with it or before it. See
//! journal/checking-that-the-database-remembered.md.

use crate::api::{FarmId, LeaseId, whole_name};
use reprise_driver::runner::BuildId;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;

/// Names a row that was committed with some failures, or after them. Later ones are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark(pub i64);

/// The most marks that one exchange shows.
pub(crate) const MARKS_MAX: usize = 256;

/// Says that the failures which an exchange has carried for a lease are on record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The lease.
    pub lease: LeaseId,
    /// The database has them for as long as it has this.
    pub mark: Mark,
    /// Their build, if the farm has deleted it. The worker is to upload it again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_build: Option<BuildId>,
}

/// What a lease lets its worker report. A failure carries them, in case the database loses its lease.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaseTerms {
    /// The lease's campaign.
    pub campaign: FarmId,
    /// Tells that from another campaign which has got its number since.
    pub nonce: u32,
    /// The campaign's build.
    pub build: BuildId,
    /// The lease's seeds, if it has any.
    pub seeds: Range<u64>,
    /// Its job, if that may show a failure. Only a coordinator reads this.
    pub job: String,
    /// Whether its campaign is a canary, whose failure says nothing of the build.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_canary: bool,
}

impl fmt::Display for LeaseTerms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&whole_name(self.campaign, self.nonce))
    }
}
