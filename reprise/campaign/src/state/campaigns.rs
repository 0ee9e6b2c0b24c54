//! The list of campaigns, and who is running each.

use super::column::{Json, json};
use super::{State, replace_file};
use crate::{Campaign, CampaignId, Error, Goal, Totals};
use reprise_plan::Catalog;
use reprise_runner::BuildId;
use rusqlite::Row;
use std::fs::{self, File, TryLockError};
use std::path::PathBuf;
use std::time::Duration;

const CAMPAIGNS: &str = "SELECT id, build, catalog, goal, started, finished FROM campaigns";

/// The sole right to hunt in a campaign. The kernel withdraws it if the process dies.
pub(crate) struct Claim(#[expect(dead_code, reason = "held for its lock")] File);

impl State {
    /// Records a campaign that has checked nothing yet.
    pub fn create_campaign(
        &self,
        build: &BuildId,
        catalog: &Catalog,
        goal: &Goal,
    ) -> Result<Campaign, Error> {
        let transaction = self.write()?;
        let id = transaction.query_row(
            "INSERT INTO campaigns (build, catalog, goal) VALUES (?, ?, ?) RETURNING id",
            (Json(build), Json(catalog), Json(goal)),
            |row| row.get(0),
        )?;
        transaction.execute("INSERT INTO totals VALUES (?, ?)", (id, Json(Totals::default())))?;
        if let Some(profile) = &goal.profile {
            replace_file(&self.profile_file(id), &profile.toml)?;
        }
        transaction.commit()?;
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

    /// Whether some process is hunting in this campaign.
    pub fn is_running(&self, campaign: CampaignId) -> bool {
        File::open(self.folder(campaign).join("lock"))
            .is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    pub(crate) fn claim(&self, campaign: CampaignId) -> Result<Claim, Error> {
        let path = self.folder(campaign).join("lock");
        let lock = fs::create_dir_all(self.folder(campaign))
            .and_then(|()| File::create(&path))
            .map_err(|error| Error::File(path.clone(), error))?;
        // `is_running` holds the lock for an instant, which must not turn a hunter away.
        for _ in 0..20 {
            match lock.try_lock() {
                Ok(()) => return Ok(Claim(lock)),
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(25)),
                Err(TryLockError::Error(error)) => return Err(Error::File(path, error)),
            }
        }
        Err(Error::Running(campaign))
    }

    pub(crate) fn finish(&self, campaign: CampaignId) -> Result<(), Error> {
        self.database.execute("UPDATE campaigns SET finished = TRUE WHERE id = ?", [campaign])?;
        Ok(())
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
