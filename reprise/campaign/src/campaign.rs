//! A campaign is one hunt of one build. Its goal says which seeds to check, and when to stop.

use crate::{Declaration, GateTerms, IgnoredFinding, SeedRange};
use reprise_driver::runner::{BuildId, Input, Run, RunError, Runner};
use reprise_driver::triage::{FailureType, FindingId};
use reprise_plan::{
    Catalog, Failure, FailureKind, FaultChoice, IgnoredSymptom, Plan, Reporting, Seed, Violation,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

/// A campaign's name within one state directory, such as `hunt-12`. Later ones are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "String")]
pub struct CampaignId(pub(crate) u32);

/// Text that is not a [`CampaignId`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` does not name a campaign, as hunt-12 would; `reprise campaigns` lists them")]
pub struct ParseCampaignError(String);

impl FromStr for CampaignId {
    type Err = ParseCampaignError;

    fn from_str(text: &str) -> Result<CampaignId, ParseCampaignError> {
        let number = text.strip_prefix("hunt-").unwrap_or(text);
        number.parse().map(CampaignId).map_err(|_| ParseCampaignError(text.into()))
    }
}

impl fmt::Display for CampaignId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("hunt-{}", self.0))
    }
}

impl From<CampaignId> for String {
    fn from(id: CampaignId) -> String {
        id.to_string()
    }
}

/// A profile other than the build's own. It is stored whole, since its file may change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// The name of the file that it came from.
    pub name: String,
    /// Its TOML text.
    pub toml: String,
}

impl Profile {
    /// The text to hand to a build, which is none for the reference profile.
    pub fn text(profile: &Option<Profile>) -> Option<&str> {
        profile.as_ref().map(|profile| profile.toml.as_str())
    }

    /// A digest of all that bears on what its runs do, if it can be read. That of the reference
    /// profile is empty.
    pub fn digest(profile: &Option<Profile>) -> Option<String> {
        let mut table: toml::Table = Profile::text(profile).unwrap_or_default().parse().ok()?;
        table.remove("report");
        let hash = xxhash_rust::xxh3::xxh3_64(table.to_string().as_bytes());
        Some(if table.is_empty() { String::new() } else { format!("{hash:016x}") })
    }

    /// The kinds of fault that it allows, given those of the reference profile beneath it.
    pub fn faults(profile: &Option<Profile>, mut reference: FaultChoice) -> FaultChoice {
        let text = Profile::text(profile).unwrap_or_default();
        let mut table: toml::Table = text.parse().unwrap_or_default();
        let only = table.remove("only_faults").and_then(|kinds| kinds.try_into().ok());
        for (name, rule) in table.get("faults").and_then(|it| it.as_table()).into_iter().flatten() {
            if let Some(percent) = rule.get("percent").and_then(|it| it.as_integer()) {
                for kinds in reference.only.iter_mut().chain([&mut reference.sometimes]) {
                    kinds.retain(|kind| kind != name);
                    kinds.extend((percent > 0).then(|| name.clone()));
                }
            }
        }
        FaultChoice { only: only.or(reference.only), ..reference }
    }

    /// Its `[report]` table, into which `--properties` and `--ignore` are written.
    pub fn reporting(profile: &Option<Profile>) -> Reporting {
        Profile::report_table(profile).try_into().unwrap_or_default()
    }

    pub(crate) fn report_table(profile: &Option<Profile>) -> toml::Table {
        let table = Profile::text(profile).and_then(|text| text.parse::<toml::Table>().ok());
        table.and_then(|mut it| it.remove("report")?.try_into().ok()).unwrap_or_default()
    }

    /// Replaces a list in its `[report]` table. A malformed profile is left for the build to refuse.
    pub fn with_report_list(
        profile: Option<Profile>,
        list: &str,
        items: &[impl Serialize],
    ) -> Profile {
        let mut profile =
            profile.unwrap_or(Profile { name: "reference".into(), toml: String::new() });
        if let Ok(mut table) = profile.toml.parse::<toml::Table>()
            && let Some(report) =
                table.entry("report").or_insert(toml::Table::new().into()).as_table_mut()
            && report.clone().try_into::<Reporting>().is_ok()
        {
            report.insert(list.into(), toml::Value::try_from(items).expect("they are plain data"));
            profile.toml = table.to_string();
        }
        profile
    }
}

/// Which kinds of run a hunt makes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Reference seeds only.
    #[default]
    Blind,
    /// A fixed number of the guided search's short runs for each seed. The seed itself is checked
    /// only if the user named it.
    Guided,
    /// Short runs get ten times as much CPU time as the reference seeds.
    Mixed,
}

/// Which seeds to check, and when to stop. The search ends at whichever limit comes first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Goal {
    /// The seeds, taken in order.
    pub seeds: SeedRange,
    /// Whether the user named them, or asked for so many runs of both kinds. Then they are checked in
    /// every mode.
    #[serde(default)]
    pub named_seeds: bool,
    /// Their profile. By default, the reference profile.
    pub profile: Option<Profile>,
    /// Which kinds of run to make.
    #[serde(default)]
    pub mode: Mode,
    /// Each core searches by itself, and neither reads nor adds to any corpus but its own.
    #[serde(default)]
    pub isolated: bool,
    /// Stop after this much CPU time.
    pub budget: Option<Duration>,
    /// Stop after this much real time.
    pub time_limit: Option<Duration>,
    /// Whether those two limits end shrinking too. The time limit that a hunt has by default does not.
    #[serde(default)]
    pub limits_shrinking: bool,
    /// Stop searching after so many runs, of seeds and short ones together. Only a local hunt can.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub runs: Option<u64>,
    /// Findings whose failures are counted, but end no search. The profile names them too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ignore: Vec<IgnoredFinding>,
    /// Findings that the user would ignore, but that this build does not show. Their failures count, and
    /// it only does not matter if some cannot be run.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waived: Vec<FindingId>,
    /// The bugs that the system declares. Those that it still has are in `ignore` too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub declared: Vec<Declaration>,
    /// The symptoms that the user's own profile ignores, to the same effect.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ignored_by_profile: Vec<IgnoredSymptom>,
    /// The `[report]` table of the build's reference profile.
    #[serde(default)]
    pub reference_report: Reporting,
    /// The lists of that table which the user's own profile replaces.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub own_report_lists: BTreeSet<String>,
    /// The properties that it names, if it replaces that list. Earlier versions did not record them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub own_properties: Option<Vec<String>>,
    /// The build from before a change, if only what that change brought is to count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<BuildId>,
    /// How it is compared with that, or with an ignored finding's first build.
    #[serde(default, skip_serializing_if = "GateTerms::is_default")]
    pub gate: GateTerms,
    /// Stop at the first failure that is not ignored.
    pub first: bool,
    /// Shrink a failure of each finding.
    pub shrink: bool,
    /// Begin with the plans of earlier findings.
    pub recheck: bool,
}

impl Goal {
    /// Whether the runs that are made are fixed beforehand, and do not depend on timing.
    pub fn is_repeatable(&self) -> bool {
        matches!(self.mode, Mode::Blind)
            && !self.first
            && self.budget.is_none()
            && self.time_limit.is_none()
    }

    /// Whether its seeds are checked as reference seeds, and do not only stand for short runs.
    pub fn checks_seeds(&self) -> bool {
        self.mode != Mode::Guided || self.named_seeds
    }

    /// Check all these reference seeds, and shrink what fails.
    pub fn new(seeds: SeedRange) -> Goal {
        Goal {
            seeds,
            named_seeds: false,
            profile: None,
            mode: Mode::Blind,
            isolated: false,
            budget: None,
            time_limit: None,
            limits_shrinking: false,
            runs: None,
            ignore: Vec::new(),
            declared: Vec::new(),
            waived: Vec::new(),
            ignored_by_profile: Vec::new(),
            reference_report: Reporting::default(),
            own_report_lists: BTreeSet::new(),
            own_properties: None,
            base: None,
            gate: GateTerms::default(),
            first: false,
            shrink: true,
            recheck: false,
        }
    }

    /// Checks one of its reference seeds. A local hunt and a farm's worker both come through here.
    pub fn check(&self, runner: &mut Runner, seed: Seed) -> Result<Run, RunError> {
        let mut run = runner.check(&Input::seed(seed, Profile::text(&self.profile)))?;
        // A run that showed nothing but an ignored violation passed, but is counted as failing.
        if let Some(ignored) = run.outcome.as_ref().and_then(|outcome| outcome.ignored.clone()) {
            run.failure.get_or_insert(ignored.into());
        }
        Ok(run)
    }

    /// Whether its search goes past failures with this symptom.
    pub fn ignores(&self, failure_type: &FailureType) -> bool {
        self.is_told_to_ignore(failure_type) || self.gate.symptoms.contains(failure_type)
    }

    /// Whether a declaration, `--ignore` or the profile names this symptom.
    pub(crate) fn is_told_to_ignore(&self, failure_type: &FailureType) -> bool {
        self.ignore.iter().any(|finding| finding.matches(failure_type))
            || self.profile_ignores(failure_type)
    }

    /// Whether it can pass only after a whole recheck of this finding.
    pub fn demands_recheck(&self, id: &FindingId) -> bool {
        self.ignore.iter().all(|it| it.id != *id) && !self.waived.contains(id)
    }

    /// The declaration of the bug that has this finding, if it is declared.
    pub fn declaration(&self, id: &FindingId) -> Option<&Declaration> {
        self.declared.iter().find(|it| it.id == *id)
    }

    /// Whether such failures are put down to a bug that has a shrunk plan already.
    pub(crate) fn has_plan_for(&self, failure_type: &FailureType) -> bool {
        let mut ignored = self.ignore.iter().filter(|it| it.matches(failure_type));
        ignored.any(|it| self.declaration(&it.id).is_some())
    }

    /// Whether its profile leaves out this symptom, whichever bug causes it.
    pub fn profile_ignores(&self, FailureType { property, symptom, .. }: &FailureType) -> bool {
        self.ignored_symptoms().iter().any(|it| it.property == *property && it.symptom == *symptom)
    }

    /// Whether a failure is one that the campaign was asked to report, as a run would judge it.
    pub fn selects(&self, failure: &Failure) -> bool {
        let violation = Violation::new(&failure.property, &failure.symptom, "");
        failure.kind != FailureKind::Violation || self.reporting().selects(&violation)
    }

    /// Whether failures of this type end a search for the first bug.
    pub fn looks_for(&self, failure_type: &FailureType) -> bool {
        failure_type.kind.is_bug() && !self.ignores(failure_type)
    }

    /// The plan of one of its reference seeds.
    pub fn plan(&self, runner: &mut Runner, seed: Seed) -> Result<Plan, RunError> {
        runner.expand(seed, Profile::text(&self.profile))
    }

    /// The name of the corpus that it shares with other hunts of `system`, if it shares any.
    ///
    /// A custom profile has a corpus of its own, since plans from another could break its
    /// assumptions. What a profile reports has no bearing on that.
    pub fn corpus_name(&self, system: &str) -> Option<String> {
        let plain = |it: char| if it.is_ascii_alphanumeric() { it } else { '-' };
        let mut name: String = system.chars().take(64).map(plain).collect();
        let digest = Profile::digest(&self.profile)?;
        if !digest.is_empty() {
            name += &format!("-{digest}");
        }
        (self.mode != Mode::Blind && !self.isolated).then_some(name)
    }

    /// The part of a campaign's CPU time that counts against its budget, given what went on earlier
    /// findings and known bugs. They take half of the budget at most, or a long list of them could leave
    /// a hunt with no search. In a gate they take none, since its total budget covers them.
    pub fn charged(&self, cpu: Duration, recheck_cpu: Duration) -> Duration {
        let half = self.budget.filter(|_| self.base.is_none()).unwrap_or_default() / 2;
        cpu.saturating_sub(recheck_cpu.saturating_sub(half))
    }

    /// Whether a search must stop that is [charged](Goal::charged) with so much, and has had so long.
    pub fn is_spent(&self, cpu: Duration, elapsed: Duration) -> bool {
        self.budget.is_some_and(|budget| cpu >= budget)
            || self.time_limit.is_some_and(|limit| elapsed >= limit)
    }

    /// How near the nearest limit is, from 0 to 1.
    pub fn done(&self, seeds_done: u64, cpu: Duration, elapsed: Duration) -> f64 {
        let of =
            |used: Duration, limit: Option<_>| limit.map_or(0.0, |it| used.div_duration_f64(it));
        let seeds = seeds_done as f64 / self.seeds.count() as f64;
        seeds.max(of(cpu, self.budget)).max(of(elapsed, self.time_limit)).min(1.0)
    }
}

/// One build's hunt for a goal, over however many starts and stops.
#[derive(Clone, Debug)]
pub struct Campaign {
    /// Its name.
    pub id: CampaignId,
    /// The build under test.
    pub build_id: BuildId,
    /// What that build declares, such as its probes, so that a report does not need the build.
    pub catalog: Catalog,
    /// What it sets out to do.
    pub goal: Goal,
    /// When it began, in seconds since 1970.
    pub started: i64,
    /// Whether it has reached its goal. If not, it is running or can be resumed.
    pub finished: bool,
}

/// Whether a campaign is still being worked on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CampaignStatus {
    /// A process or a farm is working on it.
    Running,
    /// It was interrupted or cancelled before it reached its goal.
    Stopped,
    /// It has reached its goal.
    Finished,
}

impl fmt::Display for CampaignStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            CampaignStatus::Running => "running",
            CampaignStatus::Stopped => "stopped",
            CampaignStatus::Finished => "finished",
        })
    }
}
