//! The plans that a finding keeps for later hunts.

use crate::{Finding, Profile};
use reprise_driver::runner::BuildId;
use reprise_plan::{Plan, Seed};
use serde::{Deserialize, Serialize};

/// The most recorded failures that a recheck runs.
const SAMPLE_MAX: usize = 32;
/// A task is sent to a farm, so its sample takes no more plans once it has this much of them.
const PLAN_BYTES_MAX: usize = 256 << 10;

/// An earlier finding, with all that a recheck needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecheckTask {
    /// The finding, with a shrunk plan if it ever had one.
    pub finding: Finding,
    /// The profile under which that plan was made.
    pub profile: Option<Profile>,
    /// Some of its recorded failures, the latest campaign's and unusual ones first.
    pub sample: Vec<RecordedFailures>,
    /// The build and the number of failures of each occurrence, the latest first.
    pub seen_on: Vec<(BuildId, u64)>,
    /// The build on which `verify` found all of those fixed, if it did.
    pub gone_on: Option<BuildId>,
}

/// Failures that were recorded under one profile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordedFailures {
    /// The profile.
    pub profile: Option<Profile>,
    /// The failures. A reference seed needs no plan.
    pub failures: Vec<(Seed, Option<Plan>)>,
}

/// A finding as one campaign had it.
pub struct Occurrence<Campaign> {
    /// The campaign's name.
    pub campaign: Campaign,
    /// Its build.
    pub build_id: BuildId,
    /// Its profile.
    pub profile: Option<Profile>,
    /// The finding.
    pub finding: Finding,
}

impl RecheckTask {
    /// The recheck of a finding with this history, the latest first, if that is a bug's.
    /// `with_plans` gives some of a campaign's failures the plans that they need.
    pub fn of<Campaign: Copy, E>(
        history: &[Occurrence<Campaign>],
        mut with_plans: impl FnMut(Campaign, &[Seed]) -> Result<Vec<(Seed, Option<Plan>)>, E>,
    ) -> Result<Option<RecheckTask>, E> {
        // A hunt that ignores a finding must not change which bug that stands for.
        let rank = |it: &&Occurrence<Campaign>| (it.finding.ignored, !it.finding.shrunk);
        let best = history.iter().min_by_key(rank);
        let Some(best) = best.filter(|it| it.finding.failure.kind.is_bug()) else {
            return Ok(None);
        };
        // A recheck shows a finding even under a profile that cannot lead to it.
        let searched = history.iter().filter(|it| it.finding.seeds > 0).min_by_key(rank);
        let mut task = RecheckTask {
            finding: best.finding.clone(),
            profile: searched.unwrap_or(best).profile.clone(),
            sample: Vec::new(),
            seen_on: history.iter().map(|it| (it.build_id.clone(), it.finding.seeds)).collect(),
            gone_on: None,
        };
        let mut bytes = 0;
        for Occurrence { campaign, profile, finding, .. } in history {
            let is_new = |seed: &Seed| {
                let mut taken = task.failures().map(|(seed, _, it)| (seed, Profile::text(it)));
                !taken.any(|it| it == (*seed, Profile::text(profile)))
            };
            let room = SAMPLE_MAX - task.failures().count();
            let seeds = Vec::from_iter(finding.sample.iter().copied().filter(is_new).take(room));
            if seeds.is_empty() {
                continue;
            }
            let mut failures = with_plans(*campaign, &seeds)?;
            failures.retain(|(_, plan)| {
                let has_room = bytes < PLAN_BYTES_MAX;
                bytes += serde_json::to_vec(plan).expect("a plan is plain data").len();
                has_room || plan.is_none()
            });
            if !failures.is_empty() {
                task.sample.push(RecordedFailures { profile: profile.clone(), failures });
            }
        }
        Ok(Some(task))
    }

    /// From now on only the shrunk plan is run, which costs little and shows if the bug comes back.
    pub fn close(&mut self, fixed_on: BuildId) {
        (self.sample, self.gone_on) = (Vec::new(), Some(fixed_on));
    }

    /// The failures of its sample, each with its profile.
    pub fn failures(&self) -> impl Iterator<Item = (Seed, Option<&Plan>, &Option<Profile>)> {
        self.sample.iter().flat_map(|RecordedFailures { profile, failures }| {
            failures.iter().map(move |(seed, plan)| (*seed, plan.as_ref(), profile))
        })
    }
}
