//! The list of campaigns, and who is running each.

use super::column::{Json, json};
use super::{State, replace_file};
use crate::{Campaign, CampaignId, CampaignStatus, Error, Goal, Lock, Totals};
use reprise_driver::runner::BuildId;
use reprise_plan::Catalog;
use rusqlite::Row;
use std::fs;
use std::path::PathBuf;

const CAMPAIGNS: &str = "SELECT id, build, catalog, goal, started, finished FROM campaigns";

impl State {
    /// Records a campaign that has checked nothing yet.
    pub fn create_campaign(
        &self,
        build: &BuildId,
        catalog: &Catalog,
        goal: &Goal,
    ) -> Result<Campaign, Error> {
        let turn = self.write()?;
        let id = turn.lock.query_row(
            "INSERT INTO campaigns (build, catalog, goal) VALUES (?, ?, ?) RETURNING id",
            (Json(build), Json(catalog), Json(goal)),
            |row| row.get(0),
        )?;
        turn.lock.execute("INSERT INTO totals VALUES (?, ?)", (id, Json(Totals::default())))?;
        if let Some(profile) = &goal.profile {
            replace_file(&self.profile_file(id), &profile.toml)?;
        }
        turn.lock.commit()?;
        self.campaign(id)
    }

    /// The campaign with this name.
    pub fn campaign(&self, id: CampaignId) -> Result<Campaign, Error> {
        let mut found: Vec<_> = self.rows(&format!("{CAMPAIGNS} WHERE id = ?"), [id], campaign)?;
        found.pop().ok_or(Error::UnknownCampaign(id))
    }

    /// Every campaign, the latest first.
    pub fn campaigns(&self) -> Result<Vec<Campaign>, Error> {
        self.rows(&format!("{CAMPAIGNS} ORDER BY id DESC"), [], campaign)
    }

    /// Where a copy of the campaign's profile is, unless that is the reference profile.
    pub fn profile_file(&self, campaign: CampaignId) -> PathBuf {
        self.folder(campaign).join("profile.toml")
    }

    /// Where a campaign stands.
    pub fn status(&self, campaign: &Campaign) -> CampaignStatus {
        match self.origin(campaign.id) {
            Some(origin) => origin.status,
            None if campaign.finished => CampaignStatus::Finished,
            None if self.is_running(campaign.id) => CampaignStatus::Running,
            None => CampaignStatus::Stopped,
        }
    }

    /// Whether some process is hunting in this campaign.
    pub fn is_running(&self, campaign: CampaignId) -> bool {
        Lock::is_held(&self.folder(campaign).join("lock"))
    }

    /// The sole right to hunt in a campaign.
    pub(crate) fn claim(&self, campaign: CampaignId) -> Result<Lock, Error> {
        let path = self.folder(campaign).join("lock");
        let lock = fs::create_dir_all(self.folder(campaign)).and_then(|()| Lock::take(&path));
        lock.map_err(|error| Error::File(path, error))?.ok_or(Error::Running(campaign))
    }

    pub(crate) fn finish(&self, campaign: CampaignId) -> Result<(), Error> {
        let turn = self.write()?;
        self.change("UPDATE campaigns SET finished = TRUE WHERE id = ?", [campaign])?;
        Ok(turn.lock.commit()?)
    }
}

fn campaign(row: &Row<'_>) -> rusqlite::Result<Campaign> {
    Ok(Campaign {
        id: row.get(0)?,
        build_id: json(row, 1)?,
        catalog: json(row, 2)?,
        goal: json(row, 3)?,
        started: row.get(4)?,
        finished: row.get(5)?,
    })
}
