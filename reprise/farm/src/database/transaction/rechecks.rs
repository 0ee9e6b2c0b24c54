//! Queues a campaign's rechecks and records them, by the rules of [`reprise_campaign::recheck`].
//!
//! What a user's rechecks show is that user's own: it has no bearing on anybody else's.
//!
//! Scheduling reads every job, so only a few of a campaign's rechecks are jobs at a time. The others are
//! on record as not run, which keeps it from passing until they have had their turns.

use super::Transaction;
use crate::api::FarmId;
use crate::database::read::{self, DueRecheck, RECHECKS_AT_ONCE};
use crate::database::sql::{Json, values};
use crate::database::state::{Job, JobKind, Progress};
use crate::database::{Database, Error, tracking};
use reprise_campaign::Recheck;
use reprise_driver::triage::FindingId;

/// The error of a recheck that has no job yet. Its row is found by this text.
const POSTPONED: &str = "its turn has not come";

impl Database {
    /// Gives more jobs to the campaigns that have postponed rechecks. Call it a few times a second.
    pub fn queue_rechecks(&self) -> Result<(), Error> {
        let query = r#"SELECT campaign, state FROM progress WHERE open = 1
                       AND state NOT LIKE '%"rechecking":0,%'"#;
        let open: Vec<(_, Json<Progress>)> = self.pool.ask(|sql| sql.rows(query, values![]))?;
        let waiting = open.iter().filter(|(_, Json(it))| it.awaits_rechecks());
        let results = Vec::from_iter(waiting.map(|(id, Json(it))| self.queue_rechecks_of(*id, it)));
        results.into_iter().collect()
    }

    fn queue_rechecks_of(&self, id: FarmId, progress: &Progress) -> Result<(), Error> {
        let is_recheck = |job: &&Job| matches!(job.kind, JobKind::Recheck(..));
        let postponed = &*format!(r#"%"error":"{POSTPONED}"}}"#);
        let next = self.pool.read(|sql| {
            let jobs = sql.rows("SELECT state FROM jobs WHERE campaign = $1", values![id])?;
            let jobs = jobs.iter().map(|Json(job)| job).filter(is_recheck);
            if jobs.clone().count() >= progress.rechecking
                || jobs.filter(|it| !it.leased).count() >= RECHECKS_AT_ONCE
            {
                return Ok(None);
            }
            let query =
                "SELECT finding, seen_in FROM rechecks WHERE campaign = $1 AND recheck LIKE $2
                         ORDER BY seen_in DESC LIMIT $3";
            let (catalog, mut next) = (read::catalog(sql, id)?, Vec::new());
            for (finding, seen_in) in sql.rows(query, values![id, postponed, RECHECKS_AT_ONCE])? {
                let finding = FindingId(finding);
                let due =
                    read::later_recheck(sql, (progress, &catalog), (finding.clone(), seen_in))?;
                next.push((finding, due));
            }
            Ok(Some(next))
        })?;
        let Some(next) = next else { return Ok(()) };
        self.transaction_on(&[id], |tx| {
            if !tx
                .campaigns
                .get(&id)
                .is_some_and(|it| it.nonce == progress.nonce && it.awaits_rechecks())
            {
                return Ok(());
            }
            // Another coordinator may have taken some meanwhile.
            let take =
                "DELETE FROM rechecks WHERE campaign = $1 AND recheck LIKE $2 AND finding = $3
                        RETURNING seen_in";
            let take = |(FindingId(finding), due)| {
                (tx.sql.later::<FarmId>(take, values![id, postponed, &*finding]), due)
            };
            let next = Vec::from_iter(next.into_iter().map(take));
            let query = "SELECT count(*) FROM rechecks WHERE campaign = $1 AND recheck LIKE $2";
            let left: usize = tx.sql.one(query, values![id, postponed])?;
            tx.campaigns.row(id).rechecking = left + tx.jobs.values().filter(is_recheck).count();
            for (taken, due) in next {
                if !taken.rows()?.is_empty() {
                    tx.add_rechecks(id, Vec::from_iter(due))?;
                }
            }
            Ok(())
        })
    }
}

impl Transaction<'_> {
    pub(super) fn postpone_rechecks(&mut self, id: FarmId, findings: Vec<(FindingId, FarmId)>) {
        self.campaigns.row(id).rechecking += findings.len();
        let row = |(finding, seen_in): (FindingId, FarmId)| {
            values![id, &*finding.0, seen_in, true, Json(Recheck::given_up(finding, POSTPONED))]
        };
        self.sql
            .insert("INSERT INTO rechecks VALUES ROWS", findings.into_iter().map(row).collect());
    }

    pub(super) fn add_rechecks(&mut self, id: FarmId, due: Vec<DueRecheck>) -> Result<(), Error> {
        for DueRecheck { seen_in, finding, task } in due {
            self.campaigns.row(id).rechecking += 1;
            match task {
                Ok(task) => self.add_job(id, JobKind::Recheck(seen_in, finding), None, &task),
                Err(why) => self.end_recheck(id, seen_in, &Recheck::given_up(finding, why))?,
            }
        }
        Ok(())
    }

    /// Takes the result of a recheck's job.
    pub(super) fn end_recheck(
        &mut self,
        campaign: FarmId,
        seen_in: FarmId,
        recheck: &Recheck,
    ) -> Result<(), Error> {
        self.campaigns.row(campaign).end_recheck(self.now);
        self.record_recheck(campaign, seen_in, recheck)
    }

    /// Adds a recheck to whatever another attempt at it has shown, however late it comes.
    pub(super) fn record_recheck(
        &mut self,
        campaign: FarmId,
        seen_in: FarmId,
        recheck: &Recheck,
    ) -> Result<(), Error> {
        let query = "SELECT recheck FROM rechecks WHERE campaign = $1 AND finding = $2";
        let recorded = self.sql.maybe(query, values![campaign, &*recheck.id.0])?;
        let recorded: Option<Recheck> = recorded.map(|Json(it)| it);
        let merged = recorded.clone().map_or(recheck.clone(), |it| it.merged(recheck.clone()));
        if recorded.as_ref() == Some(&merged) {
            return Ok(());
        }
        let progress = self.campaigns.row(campaign);
        progress.rechecks += 1;
        progress.reopen(self.now);
        tracking::note_change(self.sql, campaign, false);
        let still_fails = !merged.is_closed_by_user();
        self.sql.change(
            "INSERT INTO rechecks VALUES ($1, $2, $3, $4, $5)
             ON CONFLICT (campaign, finding) DO UPDATE SET still_fails = $4, recheck = $5",
            values![campaign, &*recheck.id.0, seen_in, still_fails, Json(merged)],
        );
        Ok(())
    }
}
