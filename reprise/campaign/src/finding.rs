//! Findings, as they are stored. A finding is the failures of one campaign that have one failure
//! type.

use crate::{CampaignId, Profile};
use reprise_driver::runner::{BuildId, RunHash};
use reprise_driver::triage::{
    Attribution, FailureType, FindingId, KnownBug, ShrunkFailure, Variations,
};
use reprise_plan::{Failure, Plan, Seed, Span};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::path::PathBuf;

/// The failures of one campaign that have one symptom.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    /// Its name, which it keeps on later builds for as long as its bug is shown to be there.
    pub id: FindingId,
    /// Other names under which it may have been shown, such as before it was recognised.
    pub aliases: Vec<FindingId>,
    /// Whether it is an earlier campaign's finding.
    pub label: Label,
    /// Whether the campaign was told to ignore it.
    pub ignored: bool,
    /// What tells it from the ignored findings that have its symptom, if any have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub set_apart: Option<String>,
    /// Whether the campaign's base has its bug too, once they have been compared.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attribution: Option<Attribution>,
    /// The symptom.
    #[serde(rename = "class")]
    pub failure_type: FailureType,
    /// How many of the campaign's failures have it. With none, only a recheck has shown it.
    pub seeds: u64,
    /// Some of them, unusual ones first, to be run on the next build.
    pub sample: Vec<Seed>,
    /// The one that `plan` came from.
    pub example_seed: Seed,
    /// What a replay of that seed must give, if that is known.
    #[serde(default)]
    pub example_hash: Option<RunHash>,
    /// The smallest plan known to show it.
    pub plan: Plan,
    /// How that plan fails.
    pub failure: Failure,
    /// Whether a fresh process has repeated that failure.
    pub replayed: bool,
    /// The number of faults in the example seed's own plan.
    pub faults_before: usize,
    /// Whether `plan` has been shrunk. If not, it is the example seed's own.
    pub shrunk: bool,
    /// Whether shrinking went on until nothing more could be removed.
    pub minimal: bool,
    /// How a later build is tested for the bug that `plan` shows.
    pub variations: Variations,
}

impl Finding {
    /// The failure type under which its failures are on record.
    pub fn recorded_type(&self) -> FailureType {
        match self.set_apart {
            Some(_) => crate::ignoring::marked(&self.failure_type),
            None => self.failure_type.clone(),
        }
    }

    /// Its plan, and what is known of that.
    pub fn example(&self) -> ShrunkFailure {
        let Finding { plan, failure, variations, faults_before, minimal, .. } = self.clone();
        ShrunkFailure { plan, failure, variations, faults_before, minimal }
    }

    /// The same finding, shown by this shrunk plan.
    pub fn shown_by(self, shrunk: ShrunkFailure) -> Finding {
        let ShrunkFailure { plan, failure, variations, faults_before, minimal } = shrunk;
        Finding { plan, failure, variations, faults_before, minimal, shrunk: true, ..self }
    }

    /// Whether this is its name, or was.
    pub fn is_called(&self, id: &FindingId) -> bool {
        self.id == *id || self.aliases.contains(id)
    }

    /// Gives it an earlier finding's name, and keeps its own as an alias.
    pub fn recognise_as(&mut self, name: FindingId) {
        self.aliases.push(std::mem::replace(&mut self.id, name));
        self.label = Label::Known;
    }

    /// Stands in for a seed's plan until a farm's worker has supplied that, or for good if none can.
    pub fn missing_plan(seed: Seed) -> Plan {
        let plan = serde_json::json!({
            "note": format!("No worker has given the plan of seed {seed}, so this one is empty."),
            "luck": seed, "calm_at": Span::secs(1), "calm_for": Span::secs(1), "faults": [],
            "workload": {
                "clients": 0, "mix": {}, "keys": 1, "key_skew": 1, "value_bytes_min": 1,
                "value_bytes_max": 1, "rate": 1,
            },
        });
        serde_json::from_value(plan).expect("it has every field")
    }
}

/// How a finding stands in relation to earlier campaigns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Label {
    /// Nothing shows that it is an earlier finding, though one may have had the same symptom.
    New,
    /// It was seen on this build before, or a recheck shows that its bug is still there.
    Known,
    /// Its plans do not show it on this build. It stays open until `verify` closes it.
    NotReproduced,
    /// Its plans fail, but only outside the campaign's profile.
    OutsideProfile,
    /// A farm's workers could not run its plans.
    NotRun,
    /// `verify` has found it fixed, and no run has shown it since.
    Gone,
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Label::New => "new",
            Label::Known => "known",
            Label::NotReproduced => "not reproduced",
            Label::OutsideProfile => "outside the profile",
            Label::NotRun => "not run",
            Label::Gone => "gone",
        })
    }
}

/// A finding, with all that it takes to replay it.
#[derive(Clone, Debug)]
pub struct StoredFinding {
    /// The finding.
    pub finding: Finding,
    /// The campaign that saw it.
    pub campaign: CampaignId,
    /// That campaign's build.
    pub build_id: BuildId,
    /// That campaign's profile, which gives the example seed its meaning.
    pub profile: Option<Profile>,
    /// A copy of the finding's plan, for people to read and keep.
    pub plan_file: PathBuf,
}

/// What naming needs to know of a finding that an earlier campaign had.
#[derive(Clone, Debug)]
pub struct EarlierFinding {
    /// Whether its campaign was the same user's.
    pub is_own: bool,
    /// Its name.
    pub id: FindingId,
    /// Its symptom.
    pub failure_type: FailureType,
    /// That campaign's build.
    pub build_id: BuildId,
}

/// A finding that a campaign is to ignore.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IgnoredFinding {
    /// Its name.
    pub id: FindingId,
    /// Its symptom.
    #[serde(rename = "class")]
    pub failure_type: FailureType,
    /// False if an earlier version began the campaign, since its symptoms said less.
    #[serde(default)]
    pub is_exact: bool,
    /// What tells its failures from those of another bug with that symptom.
    #[serde(default)]
    pub bug: KnownBug,
    /// Whether it is a declared bug whose plan must show it on the build before `bug` excuses anything.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_replay: bool,
    /// The build that first showed it, if that is an earlier one. It lacks any bug that was written since and
    /// looks just like this one, so the failures must be compared with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_build: Option<BuildId>,
}

/// A bug that the system declares, as it stood when a campaign began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    /// The name of its finding.
    pub id: FindingId,
    /// The name that the system gives it.
    pub name: String,
    /// Why it is not fixed.
    pub reason: String,
    /// Why it is not ignored, if its plan no longer shows it.
    pub not_reproduced: Option<String>,
}

impl IgnoredFinding {
    /// One of which nothing else is known.
    pub fn by_symptom(id: FindingId, failure_type: FailureType) -> IgnoredFinding {
        IgnoredFinding {
            id,
            failure_type,
            is_exact: true,
            bug: KnownBug::default(),
            awaits_replay: false,
            first_build: None,
        }
    }

    /// The entry of a profile's `report.ignore` that leaves out its symptom, whichever bug causes that.
    pub fn profile_entry(&self) -> String {
        let FailureType { property, symptom, .. } = &self.failure_type;
        let [property, symptom] = [property, symptom].map(|text| toml::Value::from(text.as_str()));
        format!("{{ property = {property}, symptom = {symptom} }}")
    }

    /// Whether failures of this type are the ones to ignore.
    pub fn matches(&self, failure_type: &FailureType) -> bool {
        self.failure_type == *failure_type
            || (!self.is_exact && self.failure_type.covers(failure_type))
    }
}
