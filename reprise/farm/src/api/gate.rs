//! The messages about a *gate* that the farm makes by itself: a hunt that is judged against a base.
//!
//! Its submitter sends two builds, and may leave. A worker prepares the goal, the search is made as any other
//! is, and a worker then compares its failures with the base. See journal/a-gate-is-one-job.md.

use crate::api::Untested;
use reprise_campaign::{Finding, Goal, Import};
use reprise_driver::runner::BuildId;
use serde::{Deserialize, Serialize};

/// Asks the farm to do the runs that come before and after a search.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GateRequest {
    /// The base's checks that the change may remove or alter.
    pub removed: Vec<String>,
    /// The changed lines, all of them as unreached, if they are known.
    pub changed: Option<Untested>,
}

/// How far the farm has got with a [`GateRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GateStage {
    /// Its goal does not yet have the declared bugs, or the base's.
    Unprepared,
    /// It has those. Its failures have not all been compared.
    Prepared,
    /// Its search is over, and a job is to compare the failures.
    Comparing,
    /// That job has given the verdict.
    Compared,
}

/// A worker's part in a gate.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GateStep {
    /// Completes the goal. The answer is [`End::Prepared`](super::End::Prepared).
    Prepare {
        /// As in the [`GateRequest`].
        removed: Vec<String>,
    },
    /// Compares the failures. The answer is [`End::Concluded`](super::End::Concluded).
    Compare,
}

/// What a worker needs for a [`GateStep`], besides the builds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dossier {
    /// The base's own findings, and the open ones that other gates have inherited, with their receipts.
    /// The earliest come first, and the last gate of the same base is at the end.
    pub earlier: Vec<EarlierHunt>,
    /// The campaign, if it is to be compared. The worker fetches that apart.
    pub results: Option<Import>,
}

/// What a [`Dossier`] has of a campaign.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlierHunt {
    /// The build that it hunted.
    pub build_id: BuildId,
    /// Only its profile, unless it is the last gate.
    pub goal: Goal,
    /// Those that tell of the base.
    pub findings: Vec<Finding>,
}

/// The verdict of a comparison.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conclusion {
    /// The findings that have been given an origin, the most important first.
    pub findings: Vec<Finding>,
    /// Whether the whole hunt has passed.
    pub has_passed: bool,
}
