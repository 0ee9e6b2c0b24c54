//! What a farm has recorded of a finding. Its campaigns are read and not copied, since a copy would
//! make all their other findings this user's.

use super::Farm;
use anyhow::{Context as _, Result};
use reprise_campaign::guided::may_be_failure_id;
use reprise_campaign::recheck::{Occurrence, Records, occurrence_name};
use reprise_campaign::{Import, Recheck, SeedRange};
use reprise_driver::triage::FindingId;
use reprise_farm::api::{FarmId, Source};
use reprise_plan::{Catalog, Plan, Seed};
use std::collections::BTreeMap;

/// Those of one system and package.
pub struct FarmRecords<'a> {
    farm: &'a Farm,
    catalog: Catalog,
    campaigns: BTreeMap<FarmId, Excerpt>,
    /// Where each occurrence was met, by its name.
    places: BTreeMap<String, Place>,
}

/// Whose code a campaign has hunted.
#[derive(PartialEq)]
pub enum Place {
    Branch(String),
    /// That of a user, on no branch.
    User(String),
}

/// What a campaign has of the findings that were asked for.
#[derive(Default)]
struct Excerpt {
    checked: Vec<SeedRange>,
    failed_rechecks: Vec<Recheck>,
    seeds: BTreeMap<FindingId, Vec<Seed>>,
    plans: BTreeMap<Seed, Plan>,
}

impl<'a> FarmRecords<'a> {
    pub fn new(farm: &'a Farm, catalog: Catalog) -> Self {
        FarmRecords { farm, catalog, campaigns: BTreeMap::new(), places: BTreeMap::new() }
    }

    /// That of an occurrence which has been read.
    pub fn place(&self, occurrence: &str) -> Option<&Place> {
        self.places.get(occurrence)
    }

    fn read(&mut self, campaign: FarmId, id: &FindingId) -> Result<Option<Occurrence<FarmId>>> {
        let status = self.farm.ask(|client| client.status(campaign))?;
        let Import {
            build_id,
            catalog,
            goal,
            checked,
            tally,
            findings,
            mut rechecks,
            mut plans,
            ..
        } = self.farm.ask(|client| client.export(campaign))?;
        self.farm.ask(|client| client.status_again(&status))?;
        if !self.catalog.is_of_same_system(&catalog) {
            return Ok(None);
        }
        let found = findings.into_iter().find(|(finding, _)| finding.is_called(id));
        let (finding, mut seeds) =
            found.with_context(|| format!("{campaign} is being regrouped; try again"))?;
        seeds.extend(tally.totals.also_showing(&finding.recorded_type()).1);
        rechecks.retain(|it| !it.remaining.is_empty());
        let excerpt = self.campaigns.entry(campaign).or_default();
        (excerpt.checked, excerpt.failed_rechecks) = (checked, rechecks);
        excerpt.plans.extend(seeds.iter().filter_map(|seed| plans.remove_entry(seed)));
        excerpt.seeds.insert(finding.id.clone(), seeds);
        let name = occurrence_name(&status.name(), &finding.id);
        let place = match Source::branch_of(&status.source) {
            "" => Place::User(status.owner),
            branch => Place::Branch(branch.into()),
        };
        self.places.insert(name.clone(), place);
        Ok(Some(Occurrence { campaign, name, build_id, profile: goal.profile, finding }))
    }
}

impl Records for FarmRecords<'_> {
    type Campaign = FarmId;
    type Error = anyhow::Error;

    fn occurrences(&mut self, id: &FindingId) -> Result<Vec<Occurrence<FarmId>>> {
        let campaigns = self.farm.ask(|client| client.occurrences_of(id))?;
        campaigns.into_iter().filter_map(|campaign| self.read(campaign, id).transpose()).collect()
    }

    fn failed_rechecks(&mut self, campaign: FarmId) -> Result<Vec<Recheck>> {
        Ok(self.campaigns[&campaign].failed_rechecks.clone())
    }

    fn seeds(&mut self, of: &Occurrence<FarmId>) -> Result<Vec<Seed>> {
        Ok(self.campaigns[&of.campaign].seeds[&of.finding.id].clone())
    }

    fn with_plans(
        &mut self,
        campaign: FarmId,
        seeds: &[Seed],
    ) -> Result<Vec<(Seed, Option<Plan>)>> {
        let Excerpt { checked, plans, .. } = &self.campaigns[&campaign];
        let is_seed = |seed: Seed| {
            !may_be_failure_id(seed) || checked.iter().any(|it| it.numbers().contains(&seed.0))
        };
        let failures = seeds.iter().map(|&seed| (seed, plans.get(&seed).cloned()));
        Ok(failures.filter(|(seed, plan)| plan.is_some() || is_seed(*seed)).collect())
    }
}
