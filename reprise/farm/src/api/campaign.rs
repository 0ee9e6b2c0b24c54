//! The messages about a campaign: its submission, status, results and audit.

use crate::api::names::split_name;
use crate::api::{FarmId, GateRequest, GateStage, Key, Source, Version};
use reprise_campaign::{
    Coverage, Example, Finding, Goal, Label, Recheck, RecheckTask, SeedRange, Totals,
};
use reprise_driver::runner::BuildId;
use reprise_plan::Catalog;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// A campaign to be run. Its build must have been uploaded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// A user's submissions with one key are one campaign.
    pub key: Key,
    /// The build under test.
    pub build_id: BuildId,
    /// What that build declares: its probes, properties, settings and so on.
    pub catalog: Catalog,
    /// What to do.
    pub goal: Goal,
    /// Its scheduling priority.
    pub priority: Priority,
    /// The goal's [corpus name](Goal::corpus_name), which a coordinator cannot work out from a
    /// profile without parsing that.
    pub corpus: Option<String>,
    /// The findings of its sender's state directory, with which it begins. If the goal says to
    /// recheck, the farm adds those of the owner's that are not among them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rechecks: Vec<RecheckTask>,
    /// What its build was made from, if that is known.
    #[serde(default)]
    pub source: Option<Source>,
    /// If the farm is to prepare the goal, and to compare the failures with the goal's base.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gate: Option<GateRequest>,
}

/// A campaign's scheduling priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    /// It runs within its owner's fair share.
    Normal,
    /// It gets only the time that no normal campaign can use.
    Background,
    /// It is the farm's test of itself. Users cannot ask for this.
    Canary,
}

/// Why a campaign checks no more seeds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// Every seed has a result.
    Complete,
    /// It reached its budget, its time limit or its first failure.
    Limit,
    /// So many seeds have failed that more would tell nothing.
    #[serde(rename = "flooded")]
    TooManyFailures,
    /// It was cancelled.
    Cancelled,
    /// Workers could not run its build, for this reason.
    Broken(String),
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Ending::Complete => f.pad("complete"),
            Ending::Limit => f.pad("reached its limit"),
            Ending::TooManyFailures => f.pad("stopped by too many failures"),
            Ending::Cancelled => f.pad("cancelled"),
            Ending::Broken(why) => write!(f, "could not be run: {why}"),
        }
    }
}

/// A campaign's status. It is cheap enough to ask for every second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The coordinator's.
    pub version: Version,
    /// Its number.
    pub id: FarmId,
    /// A random number. A database that is restored from a backup gives numbers out again, and this
    /// tells their campaigns apart.
    pub nonce: u32,
    /// Who submitted it.
    pub owner: String,
    /// The name of the system under test.
    pub system: String,
    /// The build under test.
    pub build_id: BuildId,
    /// What that was made from, if that is known.
    pub source: Option<Source>,
    /// What it sets out to do.
    pub goal: Goal,
    /// Its scheduling priority.
    pub priority: Priority,
    /// When it was submitted, in seconds since 1970.
    pub submitted: i64,
    /// Why it hands out no more seeds, once that is so. Shrinking may go on.
    pub ending: Option<Ending>,
    /// Whether its results are final, unless a worker that was given up comes back with a failure.
    pub finished: bool,
    /// If it was submitted with a [`GateRequest`]. It has not finished while it is being compared.
    pub gate: Option<GateStage>,
    /// Whether workers are finding out which lines its runs reach.
    pub is_covering: bool,
    /// Whether such a failure has come.
    pub reopened: bool,
    /// Whether it has finished with no failure that counts, and has done all that it was asked. If it has a
    /// base, the whole comparison must have passed. Earlier versions did not record it.
    pub passed: bool,
    /// Seeds with a result.
    pub seeds_checked: u64,
    /// The guided search's short runs.
    pub guided_runs: u64,
    /// Those that failed.
    pub seeds_failed: u64,
    /// The findings that they make.
    pub findings: usize,
    /// Those that have been shrunk.
    pub findings_shrunk: usize,
    /// How many of the latest failures are in no finding yet.
    #[serde(default)]
    pub seeds_ungrouped: u64,
    /// The ways in which seeds have failed. [`Results::examples`] has one of each.
    pub failure_types: usize,
    /// CPU time spent.
    pub cpu: Duration,
    /// Real time since its first lease.
    pub elapsed: Duration,
    /// How much of the search is done, from 0 to 1.
    pub done: f64,
    /// How many leases it has out.
    pub leases: usize,
    /// How many seeds are being shrunk, or waiting to be.
    pub shrinking: usize,
}

/// As [`Status::name`].
pub(crate) fn whole_name(id: FarmId, nonce: u32) -> String {
    format!("{id}-{nonce:08x}")
}

impl Status {
    /// The name that users are given, such as `farm-12-09f3a1c2`: its number, and its nonce.
    pub fn name(&self) -> String {
        whole_name(self.id, self.nonce)
    }

    /// Whether a user means it by this name. A number alone means whichever campaign has that now.
    pub fn is_called(&self, name: &str) -> bool {
        name.parse() == Ok(self.id) && split_name(name).1.is_none_or(|nonce| nonce == self.nonce)
    }

    /// Says what has happened, if it has the number in this name but is not [called](Self::is_called) so.
    pub fn check_name(&self, name: &str) -> Result<(), String> {
        if self.is_called(name) {
            return Ok(());
        }
        Err(format!(
            "{} is now another campaign than {name}, so this is another farm, or its database has \
             been replaced or restored from a backup; start the hunt again",
            self.id
        ))
    }

    /// Whether two statuses are of one campaign, and not merely of one name.
    pub fn is_of_same_campaign(&self, other: &Status) -> bool {
        (self.id, self.nonce, self.submitted) == (other.id, other.nonce, other.submitted)
    }
}

/// What a campaign has found so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Results {
    /// Its status.
    pub status: Status,
    /// What its build declares: its probes, properties, settings and so on.
    pub catalog: Catalog,
    /// Its sums.
    pub totals: Totals,
    /// The first failure of each failure type, in order of arrival.
    pub examples: Vec<Example>,
    /// Its findings, the most important first. Then the open ones that it ran and does not list.
    pub findings: Vec<FindingView>,
    /// What came of running earlier findings on this build.
    pub rechecks: Vec<Recheck>,
}

impl Results {
    /// What its seeds exercised, and what they never did.
    pub fn coverage(&self) -> Coverage {
        Coverage::of(&self.catalog, &self.totals)
    }
}

/// A finding, and where it was seen.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindingView {
    /// The finding.
    pub finding: Finding,
    /// How it stands for the campaign that was asked about.
    pub label: Label,
    /// The campaign that saw it.
    pub campaign: FarmId,
    /// That campaign's build.
    pub build_id: BuildId,
    /// What a second machine made of its shrunk plan.
    pub confirmation: Option<Confirmation>,
    /// Whether a worker has drawn its page.
    pub has_diagram: bool,
}

/// What came of running a shrunk plan again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// The machine that shrank it.
    pub first: String,
    /// The machine that repeated it. It is the same one only if the farm had no other to offer.
    pub second: String,
    /// Whether both had the same trace.
    pub same: bool,
}

/// An account of a campaign's seeds, counted afresh from the database's rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// The campaign.
    pub campaign: FarmId,
    /// Whether its results are final.
    pub finished: bool,
    /// The seeds that have a result.
    pub checked: Vec<SeedRange>,
    /// How many passed.
    pub passed: u64,
    /// How many failed.
    pub failed: u64,
    /// How many are out on lease.
    pub leased: u64,
    /// How many are waiting, or were never reached.
    pub unissued: u64,
    /// Each way in which the account does not add up. There should be none.
    pub problems: Vec<String>,
}
