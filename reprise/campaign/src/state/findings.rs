//! Findings within a campaign, and from one campaign to the next.

use super::column::{Json, json, wide};
use super::{State, replace_file};
use crate::{Campaign, CampaignId, EarlierFinding, Error, Finding, Goal, StoredFinding};
use reprise_driver::triage::FindingId;
use reprise_plan::Seed;
use rusqlite::Params;
use std::fs;
use std::path::PathBuf;

const STORED_FINDINGS: &str = "SELECT finding, campaign, build, goal
                         FROM findings JOIN campaigns ON campaigns.id = campaign";

impl State {
    /// Replaces a campaign's findings, each given with its seeds, the most important first.
    pub fn replace_findings(
        &self,
        campaign: CampaignId,
        findings: &[(Finding, Vec<Seed>)],
    ) -> Result<(), Error> {
        self.replace_findings_and(campaign, findings, || Ok(()))
    }

    /// The same, with more changes in the same transaction.
    pub(super) fn replace_findings_and(
        &self,
        campaign: CampaignId,
        findings: &[(Finding, Vec<Seed>)],
        change_more: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        // A plan file is there before the database names it, and stays, since its path was shown.
        for (finding, _) in findings {
            let receipts = finding.attribution.iter().flat_map(|found| &found.receipts).enumerate();
            let receipts = receipts.map(|(place, receipt)| {
                (self.receipt_file(campaign, &finding.id, place), &receipt.plan)
            });
            for (path, plan) in
                receipts.chain([(self.plan_file(campaign, &finding.id), &finding.plan)])
            {
                let text = plan.to_json();
                if !fs::read_to_string(&path).is_ok_and(|old| old == text) {
                    replace_file(&path, &text)?;
                }
            }
        }
        let turn = self.write()?;
        change_more()?;
        self.change("DELETE FROM findings WHERE campaign = ?", [campaign])?;
        for (finding, seeds) in findings {
            let seeds: Vec<u8> = seeds.iter().flat_map(|seed| seed.0.to_le_bytes()).collect();
            let row = (campaign, Json(&finding.id), Json(finding), seeds);
            self.change("INSERT INTO findings VALUES (?, ?, ?, ?)", row)?;
        }
        Ok(turn.lock.commit()?)
    }

    /// A campaign's findings, the most important first.
    pub fn findings(&self, campaign: CampaignId) -> Result<Vec<StoredFinding>, Error> {
        self.select("WHERE campaign = ? ORDER BY findings.rowid", [campaign])
    }

    /// Every time that a finding was seen, the latest first. A name that it no longer has will do.
    pub fn history(&self, id: &FindingId) -> Result<Vec<StoredFinding>, Error> {
        let history = self.select("WHERE findings.id = ? ORDER BY campaign DESC", [Json(id)])?;
        if !history.is_empty() {
            return Ok(history);
        }
        let by_alias = "WHERE ? IN (SELECT value FROM json_each(finding, '$.aliases'))
                        ORDER BY campaign DESC";
        self.select(by_alias, [&id.0])
    }

    /// The latest occurrence of every finding, the latest first.
    pub fn latest_findings(&self) -> Result<Vec<StoredFinding>, Error> {
        self.select(
            "WHERE campaign = (SELECT max(campaign) FROM findings AS same WHERE same.id = findings.id)
             ORDER BY campaign DESC, findings.rowid",
            [],
        )
    }

    /// What earlier campaigns found in this one's system, the latest first.
    pub(crate) fn earlier_findings(
        &self,
        campaign: &Campaign,
    ) -> Result<Vec<EarlierFinding>, Error> {
        let query = "SELECT findings.id, finding -> 'class', build
                     FROM findings JOIN campaigns ON campaigns.id = campaign
                     WHERE campaign < ? AND catalog ->> 'system' = ?
                     ORDER BY campaign DESC, length(seeds) DESC";
        self.rows(query, (campaign.id, &campaign.catalog.system), |row| {
            Ok(EarlierFinding {
                is_own: true,
                id: json(row, 0)?,
                failure_type: json(row, 1)?,
                build_id: json(row, 2)?,
            })
        })
    }

    /// The seeds that failed for one finding, in order. None, if the campaign did not see it.
    pub fn seeds_of(&self, campaign: CampaignId, id: &FindingId) -> Result<Vec<Seed>, Error> {
        let query = "SELECT seeds, finding FROM findings
                     WHERE campaign = ?1 AND (finding ->> 'id' = ?2
                     OR ?2 IN (SELECT value FROM json_each(finding, '$.aliases')))";
        let listed: Vec<(Vec<u8>, Finding)> =
            self.rows(query, (campaign, &id.0), |row| Ok((row.get(0)?, json(row, 1)?)))?;
        let mut seeds = Vec::new();
        for (blob, finding) in listed {
            seeds.extend(blob.as_chunks().0.iter().map(|&bytes| Seed(u64::from_le_bytes(bytes))));
            // Findings lag behind failures in a campaign that is running or was killed.
            let query = "SELECT seed FROM failures WHERE campaign = ?1
                         AND class = (SELECT id FROM classes WHERE campaign = ?1 AND class = ?2)
                         AND NOT (SELECT finished FROM campaigns WHERE id = ?1)";
            let recorded: Vec<_> =
                self.rows(query, (campaign, Json(finding.recorded_type())), |row| {
                    wide(row, 0).map(Seed)
                })?;
            seeds.extend(recorded);
        }
        seeds.sort_unstable();
        seeds.dedup();
        Ok(seeds)
    }

    /// The campaigns that were killed before all their failures were in findings, the oldest first.
    pub fn campaigns_with_unlisted_failures(&self) -> Result<Vec<Campaign>, Error> {
        let query = "SELECT id FROM campaigns JOIN totals ON campaign = id
                     WHERE NOT finished AND totals.totals ->> 'seeds_failed' >
                         (SELECT total(length(seeds)) / 8 FROM findings WHERE campaign = campaigns.id)
                     ORDER BY id";
        let lagging: Vec<CampaignId> = self.rows(query, [], |row| row.get(0))?;
        lagging.into_iter().filter(|&id| !self.is_running(id)).map(|id| self.campaign(id)).collect()
    }

    fn select(&self, clauses: &str, parameters: impl Params) -> Result<Vec<StoredFinding>, Error> {
        self.rows(&format!("{STORED_FINDINGS} {clauses}"), parameters, |row| {
            let (finding, campaign): (Finding, _) = (json(row, 0)?, row.get(1)?);
            Ok(StoredFinding {
                plan_file: self.plan_file(campaign, &finding.id),
                build_id: json(row, 2)?,
                profile: json::<Goal>(row, 3)?.profile,
                campaign,
                finding,
            })
        })
    }

    /// The plan with which the base fails, for the receipt at this place among a finding's.
    pub fn receipt_file(&self, campaign: CampaignId, id: &FindingId, place: usize) -> PathBuf {
        self.folder(campaign).join(format!("{id}.base-{}.json", place + 1))
    }

    pub(super) fn plan_file(&self, campaign: CampaignId, id: &FindingId) -> PathBuf {
        self.folder(campaign).join(format!("{id}.json"))
    }
}
