//! Findings within a campaign, and from one campaign to the next.

use super::column::{Json, json};
use super::{State, replace_file};
use crate::{CampaignId, Error, Finding, Goal, Recheck, Sighting};
use reprise_plan::Seed;
use reprise_triage::{Cause, FindingId};
use rusqlite::Params;
use std::fs;
use std::path::PathBuf;

const SIGHTINGS: &str = "SELECT finding, campaign, build, goal
                         FROM findings JOIN campaigns ON campaigns.id = campaign";

impl State {
    /// Replaces a campaign's findings, each given with its seeds, the most important first.
    pub fn replace_findings(
        &self,
        campaign: CampaignId,
        findings: &[(Finding, Vec<Seed>)],
    ) -> Result<(), Error> {
        // A plan file is there before the record names it, and until the record stops doing so.
        for (finding, _) in findings {
            let (path, text) = (self.plan_file(campaign, &finding.id), finding.plan.to_json());
            if !fs::read_to_string(&path).is_ok_and(|old| old == text) {
                replace_file(&path, &text)?;
            }
        }
        let old = self.findings(campaign)?;
        let transaction = self.write()?;
        self.change("DELETE FROM findings WHERE campaign = ?", [campaign])?;
        for (finding, seeds) in findings {
            let seeds: Vec<u8> = seeds.iter().flat_map(|seed| seed.0.to_le_bytes()).collect();
            let row = (campaign, Json(&finding.id), Json(finding), seeds);
            self.change("INSERT INTO findings VALUES (?, ?, ?, ?)", row)?;
        }
        transaction.commit()?;
        for old in old {
            if !findings.iter().any(|(finding, _)| finding.id == old.finding.id) {
                // One that is left behind does no harm.
                let _ = fs::remove_file(old.plan_file);
            }
        }
        Ok(())
    }

    /// A campaign's findings, the most important first.
    pub fn findings(&self, campaign: CampaignId) -> Result<Vec<Sighting>, Error> {
        self.select("WHERE campaign = ? ORDER BY findings.rowid", [campaign])
    }

    /// Every time that a finding was seen, the latest first.
    pub fn sightings(&self, id: &FindingId) -> Result<Vec<Sighting>, Error> {
        self.select("WHERE findings.id = ? ORDER BY campaign DESC", [Json(id)])
    }

    /// The latest sighting of every finding, the latest first.
    pub fn latest_sightings(&self) -> Result<Vec<Sighting>, Error> {
        self.select(
            "WHERE campaign = (SELECT max(campaign) FROM findings AS same WHERE same.id = findings.id)
             ORDER BY campaign DESC, findings.rowid",
            [],
        )
    }

    /// What other campaigns found. A shrunk sighting tells more of the cause than a later one.
    pub(crate) fn known(&self, campaign: CampaignId) -> Result<Vec<(FindingId, Cause)>, Error> {
        let query = "SELECT id, finding -> 'cause', max((finding ->> 'shrunk') << 32 | campaign)
                     FROM findings WHERE campaign != ? GROUP BY id";
        self.rows(query, [campaign], |row| Ok((json(row, 0)?, json(row, 1)?)))
    }

    /// The seeds that failed for one finding, in order. None, if the campaign did not see it.
    pub fn seeds_of(&self, campaign: CampaignId, id: &FindingId) -> Result<Vec<Seed>, Error> {
        let query = "SELECT seeds FROM findings WHERE campaign = ? AND id = ?";
        let blobs: Vec<Vec<u8>> = self.rows(query, (campaign, Json(id)), |row| row.get(0))?;
        let numbers = blobs.iter().flat_map(|blob| blob.as_chunks().0);
        let mut seeds: Vec<_> = numbers.map(|&bytes| Seed(u64::from_le_bytes(bytes))).collect();
        seeds.sort_unstable();
        Ok(seeds)
    }

    /// What a campaign learnt of other builds' findings by running their plans.
    pub fn rechecks(&self, campaign: CampaignId) -> Result<Vec<Recheck>, Error> {
        let query = "SELECT finding, still_fails FROM rechecks WHERE campaign = ?";
        self.rows(query, [campaign], |row| {
            Ok(Recheck { id: json(row, 0)?, still_fails: row.get(1)? })
        })
    }

    /// Whether the finding's plan passed when it was last rechecked after this sighting.
    pub fn is_gone(&self, sighting: &Sighting) -> Result<bool, Error> {
        let query = "SELECT still_fails FROM rechecks WHERE finding = ? AND campaign > ?
                     ORDER BY campaign DESC LIMIT 1";
        let parameters = (Json(&sighting.finding.id), sighting.campaign);
        let latest: Vec<bool> = self.rows(query, parameters, |row| row.get(0))?;
        Ok(latest == [false])
    }

    fn select(&self, clauses: &str, parameters: impl Params) -> Result<Vec<Sighting>, Error> {
        self.rows(&format!("{SIGHTINGS} {clauses}"), parameters, |row| {
            let (finding, campaign): (Finding, _) = (json(row, 0)?, row.get(1)?);
            Ok(Sighting {
                plan_file: self.plan_file(campaign, &finding.id),
                build_id: json(row, 2)?,
                profile: json::<Goal>(row, 3)?.profile,
                campaign,
                finding,
            })
        })
    }

    fn plan_file(&self, campaign: CampaignId, id: &FindingId) -> PathBuf {
        self.folder(campaign).join(format!("{id}.json"))
    }
}
