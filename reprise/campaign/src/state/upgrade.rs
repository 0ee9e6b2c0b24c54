//! Brings the rechecks of layout 3 and the fixes of layout 4 up to date, so that every campaign keeps
//! its verdict, and every finding that was gone stays so.

use super::column::{Json, Wide, json};
use super::{State, replace_file};
use crate::recheck::{MANY_SYMPTOMS, OldRecheck, Passes};
use crate::{Campaign, CampaignId, CampaignStatus, Error, Origin, Profile, StoredFinding};
use reprise_driver::triage::FindingId;
use std::collections::BTreeSet;

impl State {
    /// The caller has a transaction open.
    pub(super) fn upgrade_to_layout_4(&self) -> Result<(), Error> {
        for campaign in self.campaigns()?.iter().rev() {
            let query = "SELECT finding, recheck FROM rechecks WHERE campaign = ?";
            let rechecks: Vec<_> =
                self.rows(query, [campaign.id], |row| Ok((json(row, 0)?, json(row, 1)?)))?;
            for (id, old) in rechecks {
                self.upgrade_recheck(campaign, &id, old)?;
            }
            self.note_a_cut_list(campaign)?;
        }
        Ok(())
    }

    /// A fix that still counted covers its finding's history. Any other covers nothing.
    pub(super) fn upgrade_fixes_to_layout_5(&self) -> Result<(), Error> {
        let fixed: Vec<FindingId> =
            self.rows("SELECT finding FROM fixes", [], |row| json(row, 0))?;
        for id in fixed {
            let history = self.history(&id)?;
            let Some((id, campaign, failures)) = extent(&history) else { continue };
            let covered = Passes::of(&self.as_occurrences(&history));
            self.change(
                "UPDATE fixes SET covered = ? WHERE finding = ? AND campaign = ? AND failures = ?",
                (Json(covered), id, campaign, failures),
            )?;
        }
        Ok(self.database.execute_batch(
            "ALTER TABLE fixes DROP COLUMN campaign; ALTER TABLE fixes DROP COLUMN failures",
        )?)
    }

    fn upgrade_recheck(
        &self,
        Campaign { id: campaign, build_id, goal, .. }: &Campaign,
        id: &FindingId,
        old: OldRecheck,
    ) -> Result<(), Error> {
        let mut history = self.history(id)?;
        history.retain(|it| it.campaign < *campaign);
        // A farm knew only of its own campaigns' failures.
        let is_copy = |campaign| self.origin(campaign).is_some();
        let knew_all = old.knew_of(self.count_failures(&history)?)
            && (!is_copy(*campaign) || history.iter().all(|it| is_copy(it.campaign)));
        let earlier = history.iter().find(|it| it.finding.shrunk).or(history.first());
        let mut recheck = old.upgrade(build_id, earlier.map(|it| &it.finding));
        recheck.gone_on.take_if(|_| !knew_all);
        match recheck.gone_on.as_ref().zip(extent(&history)) {
            Some((build, (id, campaign, failures))) => self.change(
                "INSERT OR REPLACE INTO fixes VALUES (?, ?, ?, ?, '[]', '{}')",
                (id, campaign, failures, Json(build)),
            )?,
            None => self.change("DELETE FROM fixes WHERE finding = ?", [Json(id)])?,
        }
        let listed = Vec::from_iter(self.findings(*campaign)?.into_iter().map(|it| it.finding));
        for finding in recheck.missing_findings(build_id, goal, &listed) {
            replace_file(&self.plan_file(*campaign, &finding.id), &finding.plan.to_json())?;
            let row = (campaign, Json(&finding.id), Json(&finding));
            self.change("INSERT INTO findings VALUES (?, ?, ?, x'')", row)?;
        }
        let update = "UPDATE rechecks SET recheck = ? WHERE campaign = ? AND finding = ?";
        self.change(update, (Json(recheck), campaign, Json(id)))
    }

    /// A failure that several campaigns had counts once.
    fn count_failures(&self, history: &[StoredFinding]) -> Result<u64, Error> {
        let mut failures = BTreeSet::new();
        for it in history {
            let seeds = self.seeds_of(it.campaign, &it.finding.id)?;
            failures.extend(seeds.into_iter().map(|seed| (Profile::text(&it.profile), seed)));
        }
        Ok(failures.len() as u64)
    }

    fn note_a_cut_list(&self, campaign: &Campaign) -> Result<(), Error> {
        let origin = self.origin(campaign.id).filter(|it| it.status == CampaignStatus::Finished);
        let Some(origin) = origin else { return Ok(()) };
        let findings = self.findings(campaign.id)?;
        if findings.iter().all(|it| it.finding.failure_type.symptom != MANY_SYMPTOMS) {
            return Ok(());
        }
        let why = "had more symptoms than its farm told apart, so its list of findings is not \
                   complete; another hunt of the same seeds lists them all";
        let (status, why_stopped) = (CampaignStatus::Stopped, Some(why.into()));
        self.set_origin(campaign.id, &Origin { status, why_stopped, ..origin })
    }
}

/// A finding's name, latest campaign and number of failures, by which layout 4 told whether a fix counted.
fn extent(history: &[StoredFinding]) -> Option<(Json<&FindingId>, CampaignId, Wide)> {
    let (latest, failures) = (history.first()?, history.iter().map(|it| it.finding.seeds).sum());
    Some((Json(&latest.finding.id), latest.campaign, Wide(failures)))
}
