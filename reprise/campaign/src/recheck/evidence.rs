//! A finding's *evidence* is every failure and plan that any campaign has recorded for it. A state
//! directory and a farm both give theirs through [`Records`], so that neither has rules of its own.

use super::Recheck;
use crate::guided::failure_id;
use crate::{Finding, Profile};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::{FailureType, FindingId};
use reprise_plan::{Plan, Seed};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Plans are read so many at a time, since a finding may have millions.
const PAGE: usize = 16;

/// A finding as one campaign had it.
#[derive(Clone, Debug)]
pub struct Occurrence<Campaign> {
    /// That campaign.
    pub campaign: Campaign,
    /// As [`occurrence_name`] gives it.
    pub name: String,
    /// The campaign's build.
    pub build_id: BuildId,
    /// Its profile.
    pub profile: Option<Profile>,
    /// The finding.
    pub finding: Finding,
}

/// What an occurrence is called, on a farm and in every copy, given its campaign's whole name.
pub fn occurrence_name(campaign: &str, finding: &FindingId) -> String {
    format!("{campaign}/{finding}")
}

pub(super) fn campaign_name(occurrence: &str) -> &str {
    occurrence.split('/').next().unwrap_or_default()
}

impl<Campaign> Occurrence<Campaign> {
    /// Whether its plan is another than that of one of its failures.
    pub(super) fn has_own_plan(&self) -> bool {
        self.finding.shrunk || self.finding.seeds == 0
    }

    /// The findings whose earlier failures it takes over, given its campaign's rechecks.
    pub(crate) fn takes_over<'a>(
        &'a self,
        rechecks: &'a [Recheck],
    ) -> impl Iterator<Item = &'a FindingId> {
        let remained = rechecks.iter().filter(|it| it.has_remained_as(&self.finding));
        remained.map(|it| &it.id).chain(&self.finding.aliases).chain([&self.finding.id])
    }

    pub(super) fn recorded(
        &self,
        with_plan: bool,
        failures: Vec<(Seed, Option<Plan>)>,
    ) -> RecordedFailures {
        let Occurrence { name, build_id, profile, finding, .. } = self;
        RecordedFailures {
            occurrence: name.clone(),
            build_id: Some(build_id.clone()),
            failure_type: Some(finding.failure_type.clone()),
            profile: profile.clone(),
            plan: with_plan.then(|| finding.plan.clone()),
            failures,
            is_spot_check: false,
        }
    }
}

/// Some failures of one occurrence.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RecordedFailures {
    /// Its name.
    pub occurrence: String,
    /// The build that failed. Faults are aimed at a build's probes, so on any other a seed may mean
    /// another plan.
    pub build_id: Option<BuildId>,
    /// Their symptom.
    pub failure_type: Option<FailureType>,
    /// Their profile.
    pub profile: Option<Profile>,
    /// The plan that the finding had then, if that is among them.
    pub plan: Option<Plan>,
    /// The failures. A reference seed has no plan until it is expanded.
    pub failures: Vec<(Seed, Option<Plan>)>,
    /// Whether a hunt may pass without them, since they have passed on a fix or are a colleague's. It runs
    /// as many as [its budget allows](super::RecheckTask::share_budget), and any that fails counts.
    pub is_spot_check: bool,
}

impl RecordedFailures {
    /// How many runs they take.
    pub fn runs(&self) -> usize {
        self.failures.len() + usize::from(self.plan.is_some())
    }

    /// The build that has yet to expand some of its seeds.
    pub fn build_needed(&self) -> Option<&BuildId> {
        self.build_id.as_ref().filter(|_| self.failures.iter().any(|(_, plan)| plan.is_none()))
    }

    /// Gives its seeds their plans, which `expand` must have from that build.
    pub fn expand<E>(
        &mut self,
        mut expand: impl FnMut(Seed, Option<&str>) -> Result<Plan, E>,
    ) -> Result<(), E> {
        for (seed, plan) in self.failures.iter_mut().filter(|(_, plan)| plan.is_none()) {
            *plan = Some(expand(*seed, Profile::text(&self.profile))?);
        }
        Ok(())
    }
}

/// A database of campaigns.
pub trait Records {
    /// What it calls a campaign. Later ones are greater.
    type Campaign: Copy + Ord;
    /// Why it cannot be read.
    type Error;

    /// Every occurrence of a finding, the latest first.
    fn occurrences(
        &mut self,
        id: &FindingId,
    ) -> Result<Vec<Occurrence<Self::Campaign>>, Self::Error>;

    /// A campaign's rechecks. Those in which nothing failed may be left out.
    fn failed_rechecks(&mut self, campaign: Self::Campaign) -> Result<Vec<Recheck>, Self::Error>;

    /// An occurrence's failures, with the seeds that are on record under another ignored symptom.
    fn seeds(&mut self, of: &Occurrence<Self::Campaign>) -> Result<Vec<Seed>, Self::Error>;

    /// Some of a campaign's failures, with the plans of those that are short runs. A short run whose
    /// plan is missing is left out, since its ID, taken for a seed, would give another plan.
    fn with_plans(
        &mut self,
        campaign: Self::Campaign,
        seeds: &[Seed],
    ) -> Result<Vec<(Seed, Option<Plan>)>, Self::Error>;
}

/// What one occurrence adds to a finding's evidence.
#[derive(Debug)]
pub struct Exhibit<Campaign> {
    /// The occurrence.
    pub occurrence: Occurrence<Campaign>,
    /// Whether its own plan is to be run.
    pub has_plan: bool,
    /// Its failures, unusual ones first.
    pub seeds: Vec<Seed>,
}

impl<Campaign: Copy> Exhibit<Campaign> {
    /// How many runs it takes.
    pub fn runs(&self) -> usize {
        self.seeds.len() + usize::from(self.has_plan)
    }

    /// Those runs, a few at a time.
    fn page<R: Records<Campaign = Campaign>>(
        &self,
        records: &mut R,
        number: usize,
    ) -> Result<RecordedFailures, R::Error> {
        let seeds = self.seeds.chunks(PAGE).nth(number).unwrap_or_default();
        let failures = records.with_plans(self.occurrence.campaign, seeds)?;
        Ok(self.occurrence.recorded(self.has_plan && number == 0, failures))
    }
}

/// All that is on record against a finding, each failure and plan once.
#[derive(Debug)]
pub struct Evidence<Campaign>(pub Vec<Exhibit<Campaign>>);

impl<Campaign: Copy + Ord> Evidence<Campaign> {
    /// That of a finding, and of each earlier finding whose failures it has taken over.
    pub fn read<R: Records<Campaign = Campaign>>(
        records: &mut R,
        id: &FindingId,
    ) -> Result<Self, R::Error> {
        let (mut exhibits, mut plans) = (Vec::new(), BTreeSet::new());
        let mut seen = BTreeMap::<_, BTreeSet<Seed>>::new();
        for occurrence in with_forerunners(records, id)? {
            let Occurrence { finding, build_id, profile, .. } = &occurrence;
            let mut seeds = records.seeds(&occurrence)?;
            let is_a_seeds = !finding.shrunk && seeds.contains(&finding.example_seed);
            let has_plan = !is_a_seeds && plans.insert(run_id(&finding.plan));
            let meaning = (build_id.clone(), Profile::text(profile).map(str::to_owned));
            let seen = seen.entry(meaning).or_default();
            seeds.retain(|&seed| seen.insert(seed));
            seeds.sort_by_cached_key(|seed| !finding.sample.contains(seed));
            exhibits.push(Exhibit { occurrence, has_plan, seeds });
        }
        Ok(Evidence(exhibits))
    }

    /// The finding's own occurrences, the latest first, and then its forerunners'.
    pub fn occurrences(&self) -> impl Iterator<Item = &Occurrence<Campaign>> + Clone {
        self.0.iter().map(|it| &it.occurrence)
    }

    /// How many runs it takes.
    pub fn runs(&self) -> usize {
        self.0.iter().map(Exhibit::runs).sum()
    }

    /// Those runs, a few at a time.
    pub fn pages<R: Records<Campaign = Campaign>>(
        &self,
        records: &mut R,
    ) -> impl Iterator<Item = Result<RecordedFailures, R::Error>> {
        let numbered = self.0.iter().flat_map(|exhibit| {
            let pages = exhibit.seeds.len().div_ceil(PAGE).max(exhibit.has_plan.into());
            (0..pages).map(move |number| (exhibit, number))
        });
        numbered.map(move |(exhibit, number)| exhibit.page(records, number))
    }
}

/// The same for two plans that differ only in what has no effect on their runs.
pub(super) fn run_id(plan: &Plan) -> Seed {
    failure_id(&Plan { note: String::new(), recorded: None, ..plan.clone() })
}

/// A finding takes over the failures of an earlier one by taking its name as an alias, or because they
/// remained with this one's symptom after a fix.
fn with_forerunners<R: Records>(
    records: &mut R,
    id: &FindingId,
) -> Result<Vec<Occurrence<R::Campaign>>, R::Error> {
    let (mut all, mut next) = (records.occurrences(id)?, 0);
    let mut untaken = BTreeMap::from([(id.clone(), Vec::new())]);
    let mut taken = BTreeSet::from_iter(all.iter().map(|it| (it.campaign, it.name.clone())));
    while let Some(occurrence) = all.get(next).cloned() {
        next += 1;
        let campaign = occurrence.campaign;
        for id in occurrence.takes_over(&records.failed_rechecks(campaign)?) {
            if !untaken.contains_key(id) {
                untaken.insert(id.clone(), records.occurrences(id)?);
            }
            let untaken = untaken.get_mut(id).expect("it has been read");
            let earlier = untaken.extract_if(.., |it| it.campaign < campaign);
            all.extend(earlier.filter(|it| taken.insert((it.campaign, it.name.clone()))));
        }
    }
    Ok(all)
}
