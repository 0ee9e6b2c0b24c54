//! The summary of a whole farm that the dashboard, the metrics and `farm status` show.

use crate::api::{FarmId, FollowedBranch, Status};
use reprise_campaign::{Finding, Label};
use reprise_driver::triage::FindingId;
use reprise_plan::FailureKind;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How the farm stands. Times are the database's, in seconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    /// The present.
    pub now: i64,
    /// Every unfinished campaign and the latest finished ones, the latest first. No canaries.
    pub campaigns: Vec<Status>,
    /// The latest occurrence of each recent finding, the latest first.
    pub findings: Vec<FindingSummary>,
    /// The branches that have standing hunts.
    pub branches: Vec<FollowedBranch>,
    /// The announcements that the webhook has yet to take.
    pub announcements_waiting: u64,
    /// The workers heard from in the last hour, by name.
    pub workers: Vec<WorkerView>,
    /// The last hour's work, the earliest first. Intervals with none are left out.
    pub throughput: Vec<Interval>,
    /// The latest canary that has a verdict.
    pub canary: Option<Canary>,
    /// Seeds checked since the farm began.
    pub seeds_checked: u64,
    /// Those that failed.
    pub seeds_failed: u64,
    /// Short runs since the farm began to count them.
    pub short_runs: u64,
    /// The core time that the waiting seeds and tasks are likely to take, apart from background ones.
    pub work_waiting: Duration,
    /// Leases that were taken back from silent workers since the farm began.
    pub leases_expired: u64,
    /// Tasks other than seeds that are waiting for a worker.
    pub jobs_waiting: u64,
    /// The compressed bytes of all builds.
    pub build_bytes: u64,
}

/// A finding in brief.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FindingSummary {
    /// Its name.
    pub id: FindingId,
    /// Gone, if it has been closed. Otherwise as its campaign saw it.
    pub label: Label,
    /// The latest campaign that saw it.
    pub campaign: FarmId,
    /// The kind of failure.
    pub kind: FailureKind,
    /// The broken property.
    pub property: String,
    /// The way in which it broke.
    pub symptom: String,
    /// One sentence with the particulars.
    pub summary: String,
    /// How many of that campaign's seeds failed for it.
    pub seeds: u64,
    /// Whether it has been shrunk.
    pub shrunk: bool,
    /// Whether shrinking went on until nothing more could be removed.
    pub minimal: bool,
    /// Whether that campaign was told to ignore it.
    pub ignored: bool,
    /// Whether it was a gate, whose base has the bug too.
    #[serde(default)]
    pub inherited: bool,
}

impl FindingSummary {
    /// The brief form of a campaign's finding.
    pub fn of(finding: &Finding, label: Label, campaign: FarmId) -> FindingSummary {
        FindingSummary {
            id: finding.id.clone(),
            label,
            campaign,
            kind: finding.failure_type.kind,
            property: finding.failure_type.property.clone(),
            symptom: finding.failure_type.symptom.clone(),
            summary: finding.failure.summary.chars().take(1000).collect(),
            seeds: finding.seeds,
            shrunk: finding.shrunk,
            minimal: finding.minimal,
            ignored: finding.ignored,
            inherited: finding.is_inherited(),
        }
    }
}

/// A worker, as it last described itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerView {
    /// Its name.
    pub name: String,
    /// Its machine.
    pub machine: String,
    /// How many leases it runs at once.
    pub cores: u32,
    /// When it was last heard from, give or take a few seconds.
    pub seen: i64,
    /// Whether that was within the lease timeout.
    pub alive: bool,
    /// How many leases it holds.
    pub leases: u32,
    /// How many seeds it has checked.
    pub seeds_checked: u64,
    /// Its latest reason for not running a build, unless it has run one since.
    pub trouble: Option<String>,
}

/// The work recorded in [`Interval::SECONDS`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Interval {
    /// When it began.
    pub start: i64,
    /// Seeds that got a result.
    pub seeds_checked: u64,
    /// Short runs that were made.
    pub short_runs: u64,
    /// Those of both that are on record as failing.
    pub seeds_failed: u64,
    /// CPU time spent.
    pub cpu: Duration,
}

impl Interval {
    /// The length of each.
    pub const SECONDS: i64 = 10;
}

/// A campaign that cannot pass, run to prove that failures get through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Canary {
    /// The campaign.
    pub campaign: FarmId,
    /// When it was submitted.
    pub at: i64,
    /// Whether its failure became a finding in time. If not, the farm may be losing failures.
    pub healthy: bool,
}
