//! Which findings are open, and what their rechecks have shown.

use super::State;
use super::column::{Json, Wide, json};
use crate::guided::failure_id;
use crate::recheck::{Occurrence, RecordedFailures};
use crate::{CampaignId, Error, Recheck, RecheckTask, StoredFinding};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;
use reprise_plan::{Catalog, Plan, Seed};
use std::collections::BTreeSet;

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
            if let Some((fixed_on, others)) = fix
                && history.iter().all(|it| it.build_id != *build)
            {
                task.close(fixed_on);
                let failures = others.into_iter().map(|it| (failure_id(&it), Some(it))).collect();
                task.sample.push(RecordedFailures { profile: latest.profile, failures });
            }
            tasks.push(task);
        }
        Ok(tasks)
    }

    /// The recheck of an open finding with this history, if that is a bug's.
    pub fn recheck_task(&self, history: &[StoredFinding]) -> Result<Option<RecheckTask>, Error> {
        let occurrence = |StoredFinding { campaign, build_id, profile, finding, .. }| Occurrence {
            campaign,
            build_id,
            profile,
            finding,
        };
        let history = Vec::from_iter(history.iter().cloned().map(occurrence));
        RecheckTask::of(&history, |campaign, seeds| self.with_plans(campaign, seeds))
    }

    /// The copy of a farm's campaign may lack a short run's plan. That run is left out, since its ID,
    /// taken for a seed, would give another plan.
    fn with_plans(
        &self,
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

    /// Records that every failure in a finding's `history` is fixed on a build. `others` are plans
    /// that still fail there for other bugs, and that the next hunt will make findings of their own.
    pub fn close_finding(
        &self,
        history: &[StoredFinding],
        fixed_on: &BuildId,
        others: &[Plan],
    ) -> Result<(), Error> {
        let turn = self.write()?;
        self.insert_fix(history, fixed_on, others)?;
        Ok(turn.lock.commit()?)
    }

    pub(super) fn insert_fix(
        &self,
        history: &[StoredFinding],
        fixed_on: &BuildId,
        others: &[Plan],
    ) -> Result<(), Error> {
        let Some((id, campaign, failures)) = extent(history) else { return Ok(()) };
        let row = (id, campaign, failures, Json(fixed_on), Json(others));
        self.change("INSERT OR REPLACE INTO fixes VALUES (?, ?, ?, ?, ?, '{}')", row)
    }

    /// The build on which `verify` found a finding fixed, unless it has failed since.
    pub fn gone_on(&self, id: &FindingId) -> Result<Option<BuildId>, Error> {
        Ok(self.fix_of(&self.history(id)?)?.map(|(build, _)| build))
    }

    fn fix_of(&self, history: &[StoredFinding]) -> Result<Option<(BuildId, Vec<Plan>)>, Error> {
        let Some(extent) = extent(history) else { return Ok(None) };
        let query =
            "SELECT build, others FROM fixes WHERE finding = ? AND campaign = ? AND failures = ?";
        let mut fixes: Vec<_> = self.rows(query, extent, |it| Ok((json(it, 0)?, json(it, 1)?)))?;
        Ok(fixes.pop())
    }

    /// A finding's history, and that of each earlier finding whose failures it has taken over: by
    /// taking its name as an alias, or because they remained with this one's symptom after a fix.
    pub fn history_with_forerunners(&self, id: &FindingId) -> Result<Vec<StoredFinding>, Error> {
        let (mut all, mut next) = (self.history(id)?, 0);
        while let Some(StoredFinding { campaign, finding, .. }) = all.get(next).cloned() {
            next += 1;
            let query = "SELECT recheck FROM rechecks WHERE campaign = ? AND finding <> ?
                         AND recheck -> 'remaining' <> '[]'";
            let mut rechecks: Vec<Recheck> =
                self.rows(query, (campaign, Json(&finding.id)), |row| json(row, 0))?;
            rechecks.retain(|it| it.remained_as().any(|it| it == finding.recorded_type()));
            for id in rechecks.iter().map(|it| &it.id).chain(&finding.aliases) {
                for earlier in self.history(id)?.into_iter().filter(|it| it.campaign < campaign) {
                    let key = |it: &StoredFinding| (it.campaign, it.finding.id.clone());
                    if all.iter().all(|it| key(it) != key(&earlier)) {
                        all.push(earlier);
                    }
                }
            }
        }
        Ok(all)
    }
}

/// A finding's name, latest campaign and number of failures. Any further failure changes those.
fn extent(history: &[StoredFinding]) -> Option<(Json<&FindingId>, CampaignId, Wide)> {
    let (latest, failures) = (history.first()?, history.iter().map(|it| it.finding.seeds).sum());
    Some((Json(&latest.finding.id), latest.campaign, Wide(failures)))
}
