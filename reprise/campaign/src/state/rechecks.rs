//! Which findings are open, and what their rechecks have shown.

use super::State;
use super::column::{Json, json};
use crate::recheck::{Evidence, Occurrence, OnFarm, Passes, Records, occurrence_name};
use crate::{CampaignId, Error, Recheck, RecheckTask, StoredFinding};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;
use reprise_plan::{Catalog, Plan, Seed};
use std::collections::{BTreeMap, BTreeSet};

impl State {
    /// What a campaign learnt of earlier findings by running their plans.
    pub fn rechecks(&self, campaign: CampaignId) -> Result<Vec<Recheck>, Error> {
        self.rows("SELECT recheck FROM rechecks WHERE campaign = ?", [campaign], |row| json(row, 0))
    }

    /// The rechecks with which a hunt of this build begins, here or on a farm: one for each finding
    /// of its system, the latest first. A campaign that has a name goes by those `before` it.
    pub fn recheck_tasks(
        &self,
        build: &BuildId,
        catalog: &Catalog,
        before: Option<CampaignId>,
    ) -> Result<Vec<RecheckTask>, Error> {
        let mut earlier = self.campaigns()?;
        earlier.retain(|it| before.is_none_or(|own| it.id < own));
        earlier.retain(|it| it.catalog.is_of_same_system(catalog));
        let (earlier, mut tasks) = (BTreeSet::from_iter(earlier.iter().map(|it| it.id)), vec![]);
        for latest in self.latest_findings()? {
            let mut history = self.history(&latest.finding.id)?;
            let fix = self.fix_of(&history)?;
            history.retain(|it| earlier.contains(&it.campaign));
            let Some(mut task) = self.recheck_task(&history)? else { continue };
            // A fix on another build does nothing for one that has shown the bug.
            if let Some(fix) = fix.filter(|_| history.iter().all(|it| it.build_id != *build)) {
                self.close(&mut task, latest, fix)?;
            }
            tasks.push(task);
        }
        Ok(tasks)
    }

    /// The recheck of an open finding with this history, if that is a bug's.
    pub fn recheck_task(&self, history: &[StoredFinding]) -> Result<Option<RecheckTask>, Error> {
        let history = self.as_occurrences(history);
        let Some(mut task) = RecheckTask::of(&history) else { return Ok(None) };
        let mut records = self;
        task.take_sample(&history, |campaign, seeds| records.with_plans(campaign, seeds))?;
        Ok(Some(task))
    }

    pub(super) fn as_occurrences(&self, history: &[StoredFinding]) -> Vec<Occurrence<CampaignId>> {
        let occurrence = |StoredFinding { campaign, build_id, profile, finding, .. }| {
            let name = self.origin(campaign).map_or(campaign.to_string(), |origin| origin.name);
            let name = occurrence_name(&name, &finding.id);
            Occurrence { campaign, name, build_id, profile, finding }
        };
        history.iter().cloned().map(occurrence).collect()
    }

    /// The failures of a finding on a farm that are neither copied here nor `at_hand`.
    /// The rechecks in the copies of its system's hunts tell that, whether those passed or not.
    pub fn failures_only_on_farm(
        &self,
        evidence: &Evidence<CampaignId>,
        catalog: &Catalog,
        at_hand: Passes,
    ) -> Result<OnFarm, Error> {
        // Each name, with the last campaign that has taken over its failures.
        let (mut ids, mut copied, mut records) = (BTreeMap::new(), at_hand, self);
        for occurrence @ Occurrence { campaign, .. } in evidence.occurrences() {
            let rechecks = records.failed_rechecks(*campaign)?;
            for id in occurrence.takes_over(&rechecks) {
                let last = ids.entry(id.clone()).or_insert(*campaign);
                *last = (*campaign).max(*last);
            }
            if self.origin(*campaign).is_some() {
                copied.add_under_every_name(occurrence);
            }
        }
        let own = evidence.occurrences().next().map(|it| &it.finding.id);
        let hunts =
            self.campaigns()?.into_iter().filter(|it| it.catalog.is_of_same_system(catalog));
        let (hunts, mut on_farm) = (BTreeSet::from_iter(hunts.map(|it| it.id)), OnFarm::default());
        for (id, last) in ids {
            let query =
                "SELECT campaign, recheck FROM rechecks WHERE finding = ? ORDER BY campaign";
            let mut rechecks: Vec<(CampaignId, Recheck)> =
                self.rows(query, [Json(&id)], |row| Ok((row.get(0)?, json(row, 1)?)))?;
            rechecks.retain(|(campaign, _)| hunts.contains(campaign));
            for (campaign, recheck) in rechecks {
                match own == Some(&id) || campaign <= last {
                    true => on_farm.merge(recheck.on_farm),
                    // What a forerunner has met since is no evidence of this finding.
                    false => on_farm.update(recheck.on_farm, &copied),
                }
            }
        }
        Ok(on_farm.beyond(&copied))
    }
}

impl Records for &State {
    type Campaign = CampaignId;
    type Error = Error;

    fn occurrences(&mut self, id: &FindingId) -> Result<Vec<Occurrence<CampaignId>>, Error> {
        Ok(self.as_occurrences(&self.history(id)?))
    }

    fn failed_rechecks(&mut self, campaign: CampaignId) -> Result<Vec<Recheck>, Error> {
        let query =
            "SELECT recheck FROM rechecks WHERE campaign = ? AND recheck -> 'remaining' <> '[]'";
        self.rows(query, [campaign], |row| json(row, 0))
    }

    fn seeds(&mut self, of: &Occurrence<CampaignId>) -> Result<Vec<Seed>, Error> {
        let mut seeds = self.seeds_of(of.campaign, &of.finding.id)?;
        seeds.extend(self.totals(of.campaign)?.also_showing(&of.finding.recorded_type()).1);
        Ok(seeds)
    }

    fn with_plans(
        &mut self,
        campaign: CampaignId,
        seeds: &[Seed],
    ) -> Result<Vec<(Seed, Option<Plan>)>, Error> {
        let mut failures = Vec::new();
        for &seed in seeds {
            match self.is_short_run(campaign, seed)? {
                true => failures.extend(self.guided_plan(seed)?.map(|(_, it)| (seed, Some(it)))),
                false => failures.push((seed, None)),
            }
        }
        Ok(failures)
    }
}
