//! Whether a commit is safe to release, by all that its hunts have shown.
//!
//! A farm and a state directory each gather [`Hunt`]s, and [`Assessment::of`] sums those up. The result is the
//! JSON as it stands, and [`Assessment::sections`] words it for a terminal and a page alike. This module reads
//! no database and no profile. See journal/a-page-for-each-commit.md.

mod assess;
mod words;

pub use words::Section;

use crate::api::Lines;
use reprise_campaign::{Discoveries, Goal, Totals};
use reprise_driver::triage::{FailureType, FindingId};
use reprise_plan::Catalog;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One hunt of a build of the commit.
pub struct Hunt {
    /// Its name.
    pub name: String,
    /// Whether it may still find more.
    pub is_running: bool,
    /// Its build's.
    pub catalog: Catalog,
    /// What it was asked.
    pub goal: Goal,
    /// What it has done.
    pub totals: Totals,
    /// Its findings, and the earlier ones that it has reproduced, each with its number of failures.
    pub findings: Vec<(FindingId, FailureType, u64)>,
    /// Its line coverage, if that has been measured.
    pub lines: Option<Lines>,
}

/// What it cost `reprise zoo` to hunt each of a system's planted bugs, by the bug's name.
pub type PlantedBugs = BTreeMap<String, PlantedBug>;

/// The latest hunt for one planted bug.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlantedBug {
    /// Whether it was found.
    pub is_found: bool,
    /// The search's CPU time until then, or until it gave up.
    pub core_seconds: f64,
}

/// All that is known of one commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    /// Its hash.
    pub commit: String,
    /// The worst of its systems' answers, or [`Safety::Unknown`] if it has had no hunt.
    pub answer: Safety,
    /// One for each package or description that has been hunted.
    pub systems: Vec<Assessment>,
}

impl Release {
    /// That of a commit with these systems.
    pub fn new(commit: String, systems: Vec<Assessment>) -> Release {
        let answer = systems.iter().map(|system| system.answer).max().unwrap_or(Safety::Unknown);
        Release { commit, answer, systems }
    }
}

/// The answer, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Safety {
    /// Its hunts have done their work, and have found only declared bugs.
    NothingFound,
    /// It has no known bug, but something has not been tested or settled.
    Unknown,
    /// It has a bug that is not declared.
    Unsafe,
}

/// What is known of one system at the commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assessment {
    /// Its name.
    pub system: String,
    /// Its cargo package or description, or nothing.
    pub package: String,
    /// The answer.
    pub answer: Safety,
    /// Why, as a sentence.
    pub reason: String,
    /// The worst first.
    pub findings: Vec<Concern>,
    /// What has been spent.
    pub effort: Effort,
    /// Each property.
    pub promises: Vec<Promise>,
    /// The names of its assertions, and the terms of its checks.
    pub assertions: Vec<String>,
    /// The best coverage of all lines that a hunt has measured.
    pub lines: Option<Lines>,
    /// What no run has had.
    pub untested: Untried,
    /// How this much search fares on planted bugs, if those have been hunted.
    pub planted: Option<Catch>,
    /// The last third or more of the short runs, if there are enough.
    pub latest_runs: Option<Discoveries>,
}

/// A finding that bears on the commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Concern {
    /// Its name.
    pub id: FindingId,
    /// How it fails.
    #[serde(flatten)]
    pub failure_type: FailureType,
    /// How it stands.
    pub standing: Standing,
    /// What says so.
    pub evidence: String,
    /// A campaign that lists it.
    pub campaign: String,
}

/// How a finding stands on the commit, the worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// The commit has its bug.
    Open,
    /// A related commit has it, and this one has not been shown to be free of it.
    Unproven,
    /// Some runs had no verdict.
    NoVerdict,
    /// The system declares it, or the profile leaves out its symptom.
    Accepted,
}

/// The sums over a commit's hunts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Effort {
    /// Their names, the earliest first.
    pub hunts: Vec<String>,
    /// How many are still running.
    pub running: usize,
    /// The profiles that they used.
    pub profiles: Vec<String>,
    /// Reference seeds.
    pub seeds: u64,
    /// The guided search's runs.
    pub short_runs: u64,
    /// All CPU time.
    pub core_hours: f64,
    /// The part that went on searching.
    pub search_core_hours: f64,
}

/// A property of the system.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Promise {
    /// Its name.
    pub name: String,
    /// What it says.
    pub text: String,
    /// The runs of the hunts that checked it.
    pub runs: u64,
    /// Whether an open finding breaks it.
    pub is_broken: bool,
}

/// What a commit's runs have left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Untried {
    /// The kinds of fault that no hunt's profile allowed.
    pub faults_off: Vec<String>,
    /// Those that were allowed, and never made a difference.
    pub faults_never_hit: Vec<String>,
    /// The probes and `buggify!` sites that never fired.
    pub sites_never_hit: Vec<String>,
    /// Each kind of damage that the fault budget withheld, with its number of runs.
    pub withheld: BTreeMap<String, u64>,
    /// Each reason for which a check let something pass, likewise.
    pub excused: BTreeMap<String, u64>,
}

/// Which planted bugs were found within a commit's effort.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Catch {
    /// How many were.
    pub caught: usize,
    /// Those that took longer, or were not found.
    pub missed: Vec<String>,
    /// How many of those were given up sooner, and so might have been caught.
    pub given_up_sooner: usize,
}
