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

/// The evidence that a verdict of `fixed` has run: how many failures each occurrence had then.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Covered(pub BTreeMap<String, u64>);

impl Covered {
    /// Whether it includes an occurrence that now has so many failures.
    pub fn includes(&self, occurrence: &str, failures: u64) -> bool {
        self.0.get(occurrence).is_some_and(|&covered| covered >= failures)
    }

    /// Includes an occurrence, also under the names that it had before its finding was recognised.
    pub fn add_under_every_name<Campaign>(&mut self, occurrence: &Occurrence<Campaign>) {
        let Occurrence { name, finding, .. } = occurrence;
        let ids = finding.aliases.iter().chain([&finding.id]);
        self.0.extend(ids.map(|id| (occurrence_name(campaign_name(name), id), finding.seeds)));
    }

    /// Includes these occurrences too.
    pub fn add<'a, Campaign: 'a>(
        &mut self,
        occurrences: impl IntoIterator<Item = &'a Occurrence<Campaign>>,
    ) {
        for Occurrence { name, finding, .. } in occurrences {
            let covered = self.0.entry(name.clone()).or_default();
            *covered = finding.seeds.max(*covered);
        }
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

    /// Keeps at most so many runs, and as many of each occurrence as of any other that has enough. A
    /// seed that has failed on several builds is kept for a second only once all others are in.
    pub fn shorten(&mut self, runs_max: usize) {
        let (mut ranks, mut seen) = (Vec::new(), BTreeSet::new());
        for (place, Exhibit { occurrence, has_plan, seeds }) in self.0.iter().enumerate() {
            ranks.extend(has_plan.then_some((false, 0, place, None)));
            for (number, &seed) in seeds.iter().enumerate().take(runs_max) {
                let is_repeat = !seen.insert((Profile::text(&occurrence.profile), seed));
                ranks.push((is_repeat, number, place, Some(seed)));
            }
        }
        ranks.sort_unstable();
        self.0.iter_mut().for_each(|it| (it.has_plan, it.seeds) = (false, Vec::new()));
        for (.., place, seed) in ranks.into_iter().take(runs_max) {
            self.0[place].has_plan |= seed.is_none();
            self.0[place].seeds.extend(seed);
        }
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
