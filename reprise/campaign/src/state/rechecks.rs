//! What rechecks have shown, and which are due. The rules are those of [`crate::recheck`].

use super::State;
use super::column::{Json, Wide, json};
use crate::guided::may_be_failure_id;
use crate::recheck::{Candidate, History, Records, Reruns, TaskSize};
use crate::{Campaign, CampaignId, Error, Finding, Profile, Recheck, RecheckTask, StoredFinding};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;
use reprise_plan::{Plan, Seed};
use std::collections::BTreeSet;

impl State {
    /// What a campaign learnt of other builds' findings by running their plans.
    pub fn rechecks(&self, campaign: CampaignId) -> Result<Vec<Recheck>, Error> {
        let query = "SELECT recheck FROM rechecks WHERE campaign = ?";
        let rechecks: Vec<Recheck> = self.rows(query, [campaign], |row| json(row, 0))?;
        rechecks.into_iter().map(|recheck| self.as_it_counts(campaign, recheck)).collect()
    }

    /// A recheck cannot call a finding gone if it did not know of all its failures. A farm knows only
    /// of its own, and an earlier hunt may have gone on since.
    fn as_it_counts(&self, campaign: CampaignId, recheck: Recheck) -> Result<Recheck, Error> {
        let Some(reruns) = recheck.reruns else { return Ok(recheck) };
        if !recheck.is_gone() && recheck.gone_before.is_none() {
            return Ok(recheck);
        }
        let mut history = self.history(&recheck.id)?;
        history.retain(|it| it.campaign < campaign);
        let history = self.with_forerunners(history, |_| &[])?;
        let mut failures = Vec::new();
        for it in &history {
            let first = history
                .iter()
                .position(|other| Profile::text(&other.profile) == Profile::text(&it.profile));
            let seeds = self.seeds_of(it.campaign, &it.finding.id)?;
            failures.extend(seeds.into_iter().map(|seed| (first, seed)));
        }
        failures.sort();
        failures.dedup();
        let is_copy = |campaign| self.origin(campaign).is_some();
        let is_whole = failures.len() as u64 <= reruns.recorded
            && (!is_copy(campaign) || history.iter().all(|it| is_copy(it.campaign)));
        if is_whole {
            return Ok(recheck);
        }
        let reruns = Reruns { symptom_seen: reruns.symptom_seen, ..Reruns::new(u64::MAX) };
        Ok(Recheck { reruns: Some(reruns), gone_before: None, ..recheck })
    }

    /// A finding's history, and that of each earlier finding whose failures it has taken over: by
    /// taking its name as an alias, or because they remained with this one's symptom after a fix.
    pub fn history_with_forerunners(&self, id: &FindingId) -> Result<Vec<StoredFinding>, Error> {
        self.with_forerunners(self.history(id)?, |finding| &finding.aliases)
    }

    /// Adds the earlier findings whose failures have remained as one of `all`, and its `aliases`.
    /// A recheck needs no aliases, since each of those is rechecked under its own name.
    fn with_forerunners(
        &self,
        mut all: Vec<StoredFinding>,
        aliases: fn(&Finding) -> &[FindingId],
    ) -> Result<Vec<StoredFinding>, Error> {
        let mut next = 0;
        while let Some(StoredFinding { campaign, finding, .. }) = all.get(next).cloned() {
            next += 1;
            let query = "SELECT recheck FROM rechecks WHERE campaign = ? AND finding <> ?
                         AND recheck -> 'remaining' <> '[]'";
            let mut rechecks: Vec<Recheck> =
                self.rows(query, (campaign, Json(&finding.id)), |row| json(row, 0))?;
            rechecks.retain(|it| it.remained_as().any(|it| it == finding.failure_type));
            for id in rechecks.iter().map(|it| &it.id).chain(aliases(&finding)) {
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

    /// The build on which a finding is gone, if no run has shown its symptom since, and no hunt has
    /// gone back to a build that has shown it.
    pub fn gone_on(&self, latest: &StoredFinding) -> Result<Option<BuildId>, Error> {
        let Some((campaign, recheck, build)) = self.last_recheck(latest, None)? else {
            return Ok(None);
        };
        let query = "SELECT 1 FROM campaigns WHERE id > ? AND build IN (
                         SELECT build FROM findings JOIN campaigns ON campaigns.id = campaign
                         WHERE findings.id = ?)";
        let returns: Vec<bool> =
            self.rows(query, (campaign, Json(&latest.finding.id)), |row| row.get(0))?;
        Ok(recheck.gone_on(&build).filter(|_| returns.is_empty()).cloned())
    }

    /// The rechecks that a campaign has yet to make, of the findings that were last seen on other
    /// builds of its system. The last is to be made first.
    pub(crate) fn recheck_tasks(&self, campaign: &Campaign) -> Result<Vec<RecheckTask>, Error> {
        self.tasks_for(campaign, |seen, is_done| Ok(!is_done && seen.build_id != campaign.build_id))
    }

    /// The rechecks to make before a campaign may pass, of the findings that it would report. A local
    /// hunt has left out those of its own build, and a farm knows nothing of local hunts.
    pub fn recheck_tasks_before_passing(
        &self,
        campaign: &Campaign,
    ) -> Result<Vec<RecheckTask>, Error> {
        let is_copy = |campaign| self.origin(campaign).is_some();
        let Campaign { id, build_id, goal, .. } = campaign;
        self.tasks_for(
            campaign,
            |StoredFinding { finding, profile, build_id: seen_on, .. }, is_done| {
                // A user may hunt one build under several profiles, to learn which of them it passes.
                if seen_on == build_id && Profile::digest(profile) != Profile::digest(&goal.profile)
                {
                    return Ok(false);
                }
                let is_left = match is_copy(*id) {
                    true => {
                        !is_done
                            || !self.history(&finding.id)?.iter().all(|it| is_copy(it.campaign))
                    }
                    false => !is_done && seen_on == build_id,
                };
                Ok(is_left
                    && goal.looks_for(&finding.failure_type)
                    && goal.selects(&finding.failure))
            },
        )
    }

    /// Adds a recheck to whatever the campaign's own recheck of that finding has shown.
    pub fn add_recheck(&self, campaign: CampaignId, recheck: Recheck) -> Result<(), Error> {
        let turn = self.write()?;
        let query = "SELECT recheck FROM rechecks WHERE campaign = ? AND finding = ?";
        let own: Vec<Recheck> =
            self.rows(query, (campaign, Json(&recheck.id)), |row| json(row, 0))?;
        let merged = own.into_iter().fold(recheck, |added, own| own.merged(added));
        let row = (campaign, Json(&merged.id), Json(&merged));
        self.change("INSERT OR REPLACE INTO rechecks VALUES (?, ?, ?)", row)?;
        Ok(turn.lock.commit()?)
    }

    /// `is_wanted` is told a finding's last occurrence before the campaign, and whether the campaign
    /// has rechecked it.
    fn tasks_for(
        &self,
        campaign: &Campaign,
        is_wanted: impl Fn(&StoredFinding, bool) -> Result<bool, Error>,
    ) -> Result<Vec<RecheckTask>, Error> {
        let (done, mut candidates) = (self.rechecks(campaign.id)?, Vec::new());
        for latest in if campaign.goal.recheck { self.latest_findings()? } else { Vec::new() } {
            // A campaign that is resumed may no longer be the latest.
            let seen = match latest.campaign > campaign.id {
                true => self
                    .history(&latest.finding.id)?
                    .into_iter()
                    .find(|it| it.campaign <= campaign.id),
                false => Some(latest),
            };
            if let Some(seen) = seen
                && seen.campaign < campaign.id
                && is_wanted(&seen, done.iter().any(|recheck| recheck.id == seen.finding.id))?
                && self.was_seen_in_system_of(&seen, campaign)?
            {
                let last = self.last_recheck(&seen, None)?;
                let was_gone =
                    last.as_ref().is_some_and(|(_, it, build)| it.gone_on(build).is_some());
                candidates.push(Candidate {
                    name: seen,
                    rechecked_in: last.map(|it| it.0),
                    was_gone,
                });
            }
        }
        let (chosen, gone) = Candidate::choose(candidates);
        let task =
            |seen| self.whole_history(seen, Some(&campaign.build_id))?.task(&mut &*self, gone);
        chosen.iter().rev().map(task).collect()
    }

    fn was_seen_in_system_of(&self, seen: &StoredFinding, own: &Campaign) -> Result<bool, Error> {
        let is_own =
            |id| Ok::<_, Error>(self.campaign(id)?.catalog.is_of_same_system(&own.catalog));
        if is_own(seen.campaign)? {
            return Ok(true);
        }
        // Another package's system of the same name may have shown the symptom since.
        let history = self.history(&seen.finding.id)?;
        history.iter().try_fold(false, |found, it| Ok(found || is_own(it.campaign)?))
    }

    /// A recheck of a finding that starts afresh, whatever earlier ones have shown.
    pub fn recheck_task(&self, seen: &StoredFinding) -> Result<RecheckTask, Error> {
        self.whole_history(seen, None)?.task(&mut &*self, 0)
    }

    /// Without a build, it has no rechecks.
    fn whole_history(
        &self,
        seen: &StoredFinding,
        build: Option<&BuildId>,
    ) -> Result<History<CampaignId>, Error> {
        let mut history = self.history(&seen.finding.id)?;
        // Its plan must come with its own profile, whatever a later campaign's was.
        history.sort_by_key(|it| it.campaign > seen.campaign);
        let all = self.with_forerunners(history.clone(), |_| &[])?.into_iter();
        let occurrences = Vec::from_iter(all.map(|it| (it.campaign, it.profile, it.finding.id)));
        let own = occurrences.len();
        let finding =
            seen.finding.clone().with_shrunk_plan(history.into_iter().map(|it| it.finding));
        let (mut last_recheck, mut last_recheck_here) = (None, None);
        if build.is_some() {
            last_recheck =
                self.last_recheck(seen, None)?.map(|(_, recheck, build)| (recheck, build));
            last_recheck_here = self.last_recheck(seen, build)?.map(|(_, recheck, _)| recheck);
        }
        Ok(History { finding, occurrences, own, last_recheck, last_recheck_here })
    }

    /// The latest after this occurrence, on this build or on any, with its campaign and build.
    fn last_recheck(
        &self,
        seen: &StoredFinding,
        on: Option<&BuildId>,
    ) -> Result<Option<(CampaignId, Recheck, BuildId)>, Error> {
        let query = "SELECT campaign, recheck, build FROM rechecks JOIN campaigns ON id = campaign
                     WHERE finding = ? AND campaign > ? AND build = coalesce(?, build)
                     ORDER BY campaign DESC LIMIT 1";
        let parameters = (Json(&seen.finding.id), seen.campaign, on.map(Json));
        let mut found: Vec<_> =
            self.rows(query, parameters, |row| Ok((row.get(0)?, json(row, 1)?, json(row, 2)?)))?;
        let Some((campaign, recheck, build)) = found.pop() else { return Ok(None) };
        Ok(Some((campaign, self.as_it_counts(campaign, recheck)?, build)))
    }
}

impl Records for &State {
    type Campaign = CampaignId;
    type Error = Error;
    const TASK_SIZE: TaskSize = TaskSize { failures: 50_000, plans: 5_000, plan_bytes: usize::MAX };

    fn failures(&mut self, campaign: CampaignId, finding: &FindingId) -> Result<Vec<Seed>, Error> {
        self.seeds_of(campaign, finding)
    }

    /// The copy of a farm's campaign may have only some of its plans.
    fn drop_lost(&mut self, campaign: CampaignId, failures: &mut Vec<Seed>) -> Result<bool, Error> {
        let (checked, mut lost) = (self.checked(campaign)?, BTreeSet::new());
        for &id in failures.iter().filter(|it| may_be_failure_id(**it) && !checked.contains(&it.0))
        {
            let query = "SELECT 1 FROM plans WHERE seed = ? LIMIT 1";
            let plans: Vec<bool> = self.rows(query, [Wide(id.0)], |row| row.get(0))?;
            lost.extend(plans.is_empty().then_some(id));
        }
        failures.retain(|id| !lost.contains(id));
        Ok(!lost.is_empty())
    }

    fn plans(&mut self, _: CampaignId, failures: &[Seed]) -> Result<Vec<(Seed, Plan)>, Error> {
        let plan = |&id| Ok(self.guided_plan(id)?.map(|(_, plan)| (id, plan)));
        failures.iter().map(plan).filter_map(Result::transpose).collect()
    }
}
