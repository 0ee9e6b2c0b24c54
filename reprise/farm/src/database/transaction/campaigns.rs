//! Starting and stopping campaigns.

use super::Transaction;
use crate::api::{Ending, FarmId, Priority, Role, Status, Submission, TokenInfo};
use crate::database::grouper::from_gaps;
use crate::database::sql::{Json, Packed, values};
use crate::database::state::{JobKind, Progress};
use crate::database::{Database, Error, read};
use reprise_campaign::{Finding, Goal, Recheck, RecheckTask};
use reprise_plan::{Plan, Seed};
use std::collections::{BTreeMap, BTreeSet};

/// Every transaction reads every open campaign, so no one user may make that slow.
const UNFINISHED_MAX: usize = 100;

impl Database {
    /// Starts a campaign, unless this user's submission with this key has started it already.
    pub fn submit(&self, owner: &str, submission: &Submission) -> Result<Status, Error> {
        submission.check().map_err(Error::Invalid)?;
        self.transaction(|tx| {
            let query = "SELECT id FROM campaigns WHERE owner = $1 AND key = $2";
            if let Some(id) = tx.sql.maybe(query, values![owner, &*submission.key.0])? {
                return read::status(tx.sql, id);
            }
            let id = tx.start(owner, submission)?;
            Ok(tx.campaigns[&id].clone().status(id, submission.goal.clone(), tx.now))
        })
    }

    /// Withdraws all of a campaign's work, unless it has finished.
    pub fn cancel(&self, caller: &TokenInfo, id: FarmId) -> Result<Status, Error> {
        self.transaction(|tx| {
            let status = read::status(tx.sql, id)?;
            if status.owner != caller.name && caller.role != Role::Admin {
                let owner = status.owner;
                return Err(Error::Forbidden(format!("only {owner} or an admin may cancel {id}")));
            }
            if status.finished {
                return Ok(status);
            }
            tx.abandon(id, Ending::Cancelled)?;
            Ok(Status { shrinking: 0, ..tx.campaigns[&id].clone().status(id, status.goal, tx.now) })
        })
    }
}

impl Transaction<'_> {
    pub(super) fn start(&mut self, owner: &str, submission: &Submission) -> Result<FarmId, Error> {
        let Submission { key, build_id, catalog, goal, priority, corpus } = submission;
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
        progress.corpus = corpus.clone();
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
        let rows: Vec<(FarmId, Json<Finding>, _, _)> = self.sql.rows(
            "SELECT seen.campaign, seen.finding, members, goal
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
        for (seen_in, Json(mut finding), Packed(gaps), Json(goal)) in rows {
            if !finding.shrunk {
                let earlier: Vec<Json<Finding>> = self.sql.rows(
                    "SELECT finding FROM findings WHERE system = $1 AND id = $2
                     ORDER BY campaign DESC LIMIT 20",
                    values![&*submission.catalog.system, &*finding.id.0],
                )?;
                finding = finding.with_shrunk_plan(earlier.into_iter().map(|Json(it)| it));
            }
            let task = self.recheck_task(seen_in, finding, goal, from_gaps(gaps))?;
            self.add_job(id, JobKind::Recheck(seen_in, task.finding.id.clone()), None, &task);
            self.campaigns.row(id).rechecking += 1;
        }
        Ok(())
    }

    fn recheck_task(
        &mut self,
        seen_in: FarmId,
        finding: Finding,
        goal: Goal,
        mut seeds: Vec<Seed>,
    ) -> Result<RecheckTask, Error> {
        let as_keys = |seeds: &[Seed]| Vec::from_iter(seeds.iter().map(|it| it.0.cast_signed()));
        seeds.truncate(RecheckTask::FAILURES_MAX);
        // Short runs outside the sample are left out, so their plans need not be read.
        let query = "SELECT seed FROM plans WHERE seed = ANY($1) AND campaign = $2";
        let guided =
            BTreeSet::<Seed>::from_iter(self.sql.rows(query, values![as_keys(&seeds), seen_in])?);
        seeds.retain(|seed| !guided.contains(seed));
        let query = "SELECT seed, plan FROM plans WHERE seed = ANY($1) AND campaign = $2";
        let plans: Vec<(Seed, Json<Plan>)> =
            self.sql.rows(query, values![as_keys(&finding.sample), seen_in])?;
        let mut plans = BTreeMap::from_iter(plans);
        let guided_plan = |seed| Ok(plans.remove(&seed).map(|Json(plan)| plan));
        RecheckTask::new(finding, goal.profile, seeds, guided_plan)
    }

    /// Stops a campaign at once. Its results so far are kept, and grouped one last time. Its
    /// leases expire, so that failures which workers have yet to report are kept too.
    pub(in crate::database) fn abandon(&mut self, id: FarmId, ending: Ending) -> Result<(), Error> {
        let query = "SELECT id, state FROM leases WHERE campaign = $1";
        for lease in self.load_leases(query, values![id])? {
            self.expire_lease(lease);
        }
        let jobs = self.jobs.values().filter(|job| job.campaign == id);
        for kind in jobs.map(|job| job.kind.clone()).collect::<Vec<_>>() {
            if let JobKind::Locate(mismatch) = kind {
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
