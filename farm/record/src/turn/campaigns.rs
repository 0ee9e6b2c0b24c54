//! Starting and stopping campaigns.

use super::Turn;
use crate::sql::{Json, values};
use crate::state::{Chore, Progress};
use crate::{Error, Record, read};
use reprise_campaign::{Finding, Recheck};
use reprise_farm_api::{Ending, FarmId, Priority, Role, Status, Submission, TokenInfo};

/// Every turn reads every open campaign, so no one user may make that slow.
const UNFINISHED_MAX: usize = 100;

impl Record {
    /// Starts a campaign, unless this user's submission with this key has started it already.
    pub fn submit(&self, owner: &str, submission: &Submission) -> Result<Status, Error> {
        submission.check().map_err(Error::Invalid)?;
        self.turn(|turn| {
            let query = "SELECT id FROM campaigns WHERE owner = $1 AND key = $2";
            if let Some(id) = turn.sql.maybe(query, values![owner, &*submission.key.0])? {
                return read::status(turn.sql, id);
            }
            let id = turn.start(owner, submission)?;
            Ok(turn.campaigns[&id].clone().status(id, submission.goal.clone(), turn.now))
        })
    }

    /// Withdraws all of a campaign's work, unless it has finished.
    pub fn cancel(&self, asker: &TokenInfo, id: FarmId) -> Result<Status, Error> {
        self.turn(|turn| {
            let status = read::status(turn.sql, id)?;
            if status.owner != asker.name && asker.role != Role::Admin {
                let owner = status.owner;
                return Err(Error::Forbidden(format!("only {owner} or an admin may cancel {id}")));
            }
            if status.finished {
                return Ok(status);
            }
            turn.abandon(id, Ending::Cancelled)?;
            Ok(Status {
                shrinking: 0,
                ..turn.campaigns[&id].clone().status(id, status.goal, turn.now)
            })
        })
    }
}

impl Turn<'_> {
    pub(super) fn start(&mut self, owner: &str, submission: &Submission) -> Result<FarmId, Error> {
        let Submission { key, build_id, catalog, goal, priority } = submission;
        let touch = "UPDATE builds SET used = $2 WHERE id = $1 RETURNING bytes";
        if self.sql.maybe::<u64>(touch, values![build_id.as_str(), self.now])?.is_none() {
            return Err(Error::Unknown(format!("build {build_id}")));
        }
        let own =
            || self.campaigns.values().filter(|it| it.owner == owner && it.finished.is_none());
        if own().count() >= UNFINISHED_MAX {
            let why = format!("{owner} has {UNFINISHED_MAX} unfinished campaigns; cancel some");
            return Err(Error::Invalid(why));
        }
        let system = if *priority == Priority::Canary { "" } else { &catalog.system };
        let mut progress =
            Progress::new(owner, system, build_id.clone(), goal, *priority, self.now);
        let rivals = own().filter(|it| it.priority == *priority && it.available() > 0);
        progress.used = rivals.map(|it| it.used).min().unwrap_or(0);

        self.farm.campaigns += 1;
        let id = FarmId(self.farm.campaigns);
        self.campaigns.insert(id, progress);
        self.sql.change(
            "INSERT INTO campaigns VALUES ($1, $2, $3, $4, $5, $6, $7)",
            values![id, owner, &*key.0, build_id.as_str(), system, Json(goal), Json(catalog)],
        );
        if goal.recheck {
            self.add_rechecks(id, submission)?;
        }
        tracing::info!(campaign = %id, owner, build = %build_id, seeds = %goal.seeds, "submitted");
        Ok(id)
    }

    /// Of the findings that were last seen on other builds of this system, and are not yet gone.
    fn add_rechecks(&mut self, id: FarmId, submission: &Submission) -> Result<(), Error> {
        let rows: Vec<(FarmId, Json<Finding>)> = self.sql.rows(
            "SELECT seen.campaign, seen.finding
             FROM (SELECT id, max(campaign) AS campaign FROM findings WHERE system = $1 GROUP BY id)
                 AS latest
             JOIN findings AS seen ON seen.campaign = latest.campaign AND seen.id = latest.id
             JOIN campaigns ON campaigns.id = seen.campaign
             WHERE build <> $2 AND 1 = coalesce(
                 (SELECT still_fails FROM rechecks WHERE finding = seen.id AND seen_in = seen.campaign
                  ORDER BY rechecks.campaign DESC LIMIT 1), 1)
             ORDER BY seen.campaign DESC, place LIMIT $3",
            values![&*submission.catalog.system, submission.build_id.as_str(), Recheck::MAX],
        )?;
        for (seen_in, Json(finding)) in rows {
            self.add_job(id, Chore::Recheck(seen_in, finding.id.clone()), None, &finding);
        }
        Ok(())
    }

    /// Stops a campaign at once. Its results so far are kept, and grouped one last time.
    pub(super) fn abandon(&mut self, id: FarmId, ending: Ending) -> Result<(), Error> {
        let query = "SELECT id, state FROM leases WHERE campaign = $1";
        for lease in self.load_leases(query, values![id])? {
            self.close(lease);
        }
        let jobs = self.jobs.values().filter(|job| job.campaign == id);
        for chore in jobs.map(|job| job.chore.clone()).collect::<Vec<_>>() {
            if let Chore::Locate(mismatch) = chore {
                self.record_mismatch(id, &mismatch);
            }
        }
        self.jobs.retain(|_, job| job.campaign != id);
        let progress = self.campaigns.row(id);
        if !progress.is_abandoned() {
            tracing::info!(campaign = %id, %ending, "stopped");
            progress.ending = Some(ending);
        }
        Ok(())
    }
}
