//! A finding's evidence, from the state directory and from the farm that the user has named.

use crate::farm::{Farm, FarmRecords, Whose, uncopied_hunts};
use anyhow::{Result, ensure};
use reprise_campaign::recheck::{Evidence, Exhibit, Occurrence, Passes, RecordedFailures, Records};
use reprise_campaign::{CampaignId, Finding, Profile, State, StoredFinding};
use reprise_driver::runner::{Build, BuildId, RunError, Runner};
use reprise_farm::api::FarmId;
use reprise_plan::Seed;
use std::collections::BTreeSet;

pub struct AllEvidence<'a> {
    state: &'a State,
    local: Evidence<CampaignId>,
    farm: Option<FarmRecords<'a>>,
    /// What the farm has beyond that.
    remote: Evidence<FarmId>,
    /// How many more failures a farm is known to have had.
    pub only_on_farm: u64,
    /// Why the farm that the user has named could not be asked for its failures.
    pub farm_error: Option<String>,
    /// If no farm is named, this state directory's hunts on one that may have more failures.
    pub uncopied: Vec<String>,
}

impl<'a> AllEvidence<'a> {
    /// A plan that is no finding's has none.
    pub fn read(
        mut state: &'a State,
        farm: Option<&'a Farm>,
        stored: Option<&StoredFinding>,
    ) -> Result<Self> {
        let (local, remote) = (Evidence(Vec::new()), Evidence(Vec::new()));
        let mut all = AllEvidence {
            state,
            local,
            farm: None,
            remote,
            only_on_farm: 0,
            farm_error: None,
            uncopied: Vec::new(),
        };
        let Some(stored) = stored else { return Ok(all) };
        all.local = Evidence::read(&mut state, &stored.finding.id)?;
        all.local.0.iter().try_for_each(|exhibit| check_plans(state, exhibit))?;
        let catalog = state.campaign(stored.campaign)?.catalog;
        all.farm_error = farm.and_then(|farm| all.outage(farm, stored));
        if let Some(farm) = farm.filter(|_| all.farm_error.is_none()) {
            farm.await_grouping(&catalog.system, Whose::Everyones)?;
            all.add(FarmRecords::new(farm, catalog.clone()))?;
        } else {
            all.uncopied = uncopied_hunts(state, &all.local)?;
        }
        let mut at_hand = Passes::default();
        all.remote.occurrences().for_each(|it| at_hand.add_under_every_name(it));
        // The farm that was asked may be another, or have been restored.
        let lacking = state.failures_only_on_farm(&all.local, &catalog, at_hand)?;
        all.only_on_farm =
            if all.farm.is_some() { lacking.named_failures() } else { lacking.failures() };
        Ok(all)
    }

    /// A finding that only local hunts have had does not wait out an outage.
    fn outage(&self, farm: &Farm, stored: &StoredFinding) -> Option<String> {
        if self.local.occurrences().any(|it| self.state.origin(it.campaign).is_some()) {
            return None;
        }
        farm.client.occurrences_of(&stored.finding.id).err().map(|error| error.to_string())
    }

    fn add(&mut self, mut farm: FarmRecords<'a>) -> Result<()> {
        let (mut known, mut asked) = (self.all(), BTreeSet::new());
        for id in self.local.occurrences().map(|it| &it.finding.id) {
            if !asked.insert(id.clone()) {
                continue;
            }
            for exhibit in Evidence::read(&mut farm, id)?.0 {
                let Occurrence { name, finding, .. } = &exhibit.occurrence;
                asked.insert(finding.id.clone());
                if !known.includes(name, finding.seeds) {
                    known.add(name, finding.seeds);
                    self.remote.0.push(exhibit);
                }
            }
        }
        self.farm = Some(farm);
        Ok(())
    }

    /// The build, profile and finding of each occurrence.
    pub fn occurrences(&self) -> impl Iterator<Item = (&BuildId, &Option<Profile>, &Finding)> {
        let local = self.local.occurrences().map(|it| (&it.build_id, &it.profile, &it.finding));
        local.chain(self.remote.occurrences().map(|it| (&it.build_id, &it.profile, &it.finding)))
    }

    /// The farm's occurrences that belong to other code than a fix: they are of another branch than the
    /// `subject`, under a profile that the builds before and after the fix both refuse.
    pub fn foreign(&self, subject: &StoredFinding, builds: [&Build; 2]) -> BTreeSet<String> {
        let Some(farm) = &self.farm else { return BTreeSet::new() };
        let own = self.local.occurrences().find(|it| it.campaign == subject.campaign);
        let here = own.and_then(|it| farm.place(&it.name));
        let mut runners = builds.map(Runner::new);
        let local = self.local.occurrences().map(|it| (&it.name, &it.profile));
        let all = local.chain(self.remote.occurrences().map(|it| (&it.name, &it.profile)));
        let elsewhere = all.filter(|(name, _)| farm.place(name).is_some_and(|it| Some(it) != here));
        let refused = elsewhere.filter(|(_, profile)| {
            let mut plans = runners.iter_mut().map(|it| it.expand(Seed(0), Profile::text(profile)));
            plans.all(|it| matches!(it, Err(RunError::Invalid(_))))
        });
        refused.map(|(name, _)| name.clone()).collect()
    }

    /// What has passed on a build that is found fixed.
    pub fn all(&self) -> Passes {
        let mut all = Passes::of(self.local.occurrences());
        self.remote.occurrences().for_each(|one| all.add(&one.name, one.finding.seeds));
        all
    }

    /// How many runs it takes, with those that are not at hand.
    pub fn runs(&self) -> usize {
        self.local.runs() + self.remote.runs() + self.only_on_farm as usize
    }

    /// Those that are at hand, a few at a time.
    pub fn pages(&mut self) -> impl Iterator<Item = Result<RecordedFailures>> {
        let local = self.local.pages(&mut self.state).map(|page| Ok(page?));
        local.chain(self.farm.iter_mut().flat_map(|farm| self.remote.pages(farm)))
    }
}

/// The copy of a farm's campaign may lack a short run's plan.
fn check_plans(mut state: &State, exhibit: &Exhibit<CampaignId>) -> Result<()> {
    let campaign = exhibit.occurrence.campaign;
    for &seed in &exhibit.seeds {
        ensure!(
            !state.with_plans(campaign, &[seed])?.is_empty(),
            "this copy of {campaign} lacks the plan of its failing short run {seed}; copy the \
             campaign from its farm again with `report`"
        );
    }
    Ok(())
}
