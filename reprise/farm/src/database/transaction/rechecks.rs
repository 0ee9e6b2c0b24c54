//! Queues a campaign's rechecks and records them, by the rules of [`reprise_campaign::recheck`].
//!
//! What a user's rechecks show is that user's own: it has no bearing on anybody else's.
//!
//! Scheduling reads every job, so only a few of a campaign's rechecks are jobs at a time. The others are
//! on record as not run, which keeps it from passing until they have had their turns. A recheck that has
//! run its sample may come back with a backlog, whose parts become jobs in the same way.

use super::Transaction;
use crate::api::FarmId;
use crate::database::read::{self, DueRecheck, RECHECKS_AT_ONCE};
use crate::database::sql::{Json, Sql, values};
use crate::database::state::{Job, JobKind, Progress};
use crate::database::{Database, Error, tracking};
use reprise_campaign::Recheck;
use reprise_campaign::guided::failure_id;
use reprise_campaign::recheck::{Backlog, Remaining};
use reprise_driver::triage::FindingId;
use reprise_plan::Catalog;

/// As many as a campaign may have failing short runs.
const STORED_PLANS_MAX: usize = 100_000;
/// The error of a recheck that has no job yet. Its row is found by this text.
const POSTPONED: &str = "its turn has not come";

/// The next parts of a recheck's backlog.
struct Parts {
    seen_in: FarmId,
    /// The backlog with them.
    taken_from: Backlog,
    /// The recheck without them.
    rest: Recheck,
    parts: Vec<DueRecheck>,
}

/// Matches the rechecks whose backlogs are due.
fn with_backlog() -> String {
    format!("%{}%", Backlog::DUE_IN_JSON)
}

/// Takes enough parts for one turn from a campaign's backlogs, or skips those if it fails anyway.
fn next_parts(
    sql: &mut Sql,
    id: FarmId,
    (progress, catalog): (&Progress, &Catalog),
) -> Result<Vec<Parts>, Error> {
    let has_failed = progress.seeds_failed > progress.seeds_ignored && progress.goal.base.is_none();
    let query =
        "SELECT seen_in, recheck FROM rechecks WHERE campaign = $1 AND recheck LIKE $2 LIMIT $3";
    let due: Vec<(_, Json<Recheck>)> =
        sql.rows(query, values![id, &*with_backlog(), RECHECKS_AT_ONCE])?;
    let (mut all, mut count) = (Vec::new(), 0);
    for (seen_in, Json(mut rest)) in due {
        if count >= RECHECKS_AT_ONCE {
            break;
        }
        let taken_from = rest.backlog.clone();
        if has_failed {
            rest.backlog.skip();
        }
        let parts = read::next_parts(sql, catalog, (&mut rest, seen_in))?;
        count += parts.len();
        all.push(Parts { seen_in, taken_from, rest, parts });
    }
    Ok(all)
}

impl Database {
    /// Gives more jobs to the campaigns that have postponed rechecks or backlogs, and takes back needless
    /// ones. Call it a few times a second.
    pub fn queue_rechecks(&self) -> Result<(), Error> {
        let query = r#"SELECT campaign, state FROM progress WHERE open = 1
                       AND state NOT LIKE '%"rechecking":0,%'"#;
        let open: Vec<(_, Json<Progress>)> = self.pool.ask(|sql| sql.rows(query, values![]))?;
        let waiting = open.iter().filter(|(_, Json(it))| it.awaits_rechecks());
        let results = Vec::from_iter(waiting.map(|(id, Json(it))| {
            self.queue_rechecks_of(*id, it)?;
            self.drop_needless_rechecks(*id, it)
        }));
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
            let parts = match next.is_empty() {
                true => next_parts(sql, id, (progress, &catalog))?,
                false => Vec::new(),
            };
            Ok(Some((next, parts)))
        })?;
        let Some((next, parts)) = next else { return Ok(()) };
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
            parts.into_iter().try_for_each(|parts| tx.add_parts(id, parts))?;
            let query = "SELECT count(*) FROM rechecks
                         WHERE campaign = $1 AND (recheck LIKE $2 OR recheck LIKE $3)";
            let left: usize = tx.sql.one(query, values![id, postponed, &*with_backlog()])?;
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

    fn add_parts(&mut self, campaign: FarmId, parts: Parts) -> Result<(), Error> {
        let Parts { seen_in, taken_from, rest, parts } = parts;
        // Another coordinator may have taken them meanwhile, or an earlier part may have failed.
        let recorded = self.recorded_recheck(campaign, &rest.id)?;
        let Some(recorded) = recorded.filter(|it| it.backlog == taken_from) else { return Ok(()) };
        let error = recorded.error.or(rest.error);
        self.save_recheck(campaign, seen_in, Recheck { backlog: rest.backlog, error, ..recorded });
        self.add_rechecks(campaign, parts)
    }

    /// Adds who had verified the fix, which a result from an earlier version's spool does not say.
    pub(super) fn with_verifier(&mut self, job: u64, recheck: Recheck) -> Result<Recheck, Error> {
        if recheck.gone_on.is_none() || recheck.is_verified_by_user {
            return Ok(recheck);
        }
        let text: String = self.sql.one("SELECT subject FROM jobs WHERE id = $1", values![job])?;
        // One that is nested too deeply to be read has never closed a finding.
        let Ok(task) = serde_json::from_str(&text) else { return Ok(recheck) };
        let Recheck { is_verified_by_user, on_farm, .. } = Recheck::of(&task);
        Ok(Recheck { is_verified_by_user, on_farm, ..recheck })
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

    /// Adds a recheck to whatever its other parts or attempts have shown, however late it comes.
    pub(super) fn record_recheck(
        &mut self,
        campaign: FarmId,
        seen_in: FarmId,
        recheck: &Recheck,
    ) -> Result<(), Error> {
        let recorded = self.recorded_recheck(campaign, &recheck.id)?;
        let merged = match recorded.clone() {
            None => recheck.clone(),
            Some(mut whole) if whole.backlog.has_parts() => {
                whole.add_part(recheck.clone());
                whole.remaining.iter_mut().for_each(|runs| self.store_excess_plans(campaign, runs));
                whole
            }
            Some(other) => other.merged(recheck.clone()),
        };
        if recorded.as_ref() != Some(&merged) {
            let was_due = recorded.is_some_and(|it| it.backlog.is_due());
            self.campaigns.row(campaign).rechecking +=
                usize::from(merged.backlog.is_due() && !was_due);
            self.save_recheck(campaign, seen_in, merged);
        }
        Ok(())
    }

    /// Each of them needs a receipt, so a gate whose plans are dropped cannot pass.
    fn store_excess_plans(&mut self, campaign: FarmId, runs: &mut Remaining) {
        let room = STORED_PLANS_MAX.saturating_sub(runs.stored.len());
        for (_, plan) in runs.take_excess_plans().into_iter().take(room) {
            let id = failure_id(&plan);
            runs.stored.push(id);
            self.sql.change(
                "INSERT INTO recheck_plans VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
                values![campaign, id, Json(&plan)],
            );
        }
    }

    fn recorded_recheck(
        &mut self,
        campaign: FarmId,
        finding: &FindingId,
    ) -> Result<Option<Recheck>, Error> {
        let query = "SELECT recheck FROM rechecks WHERE campaign = $1 AND finding = $2";
        Ok(self.sql.maybe(query, values![campaign, &*finding.0])?.map(|Json(it)| it))
    }

    fn save_recheck(&mut self, campaign: FarmId, seen_in: FarmId, recheck: Recheck) {
        let progress = self.campaigns.row(campaign);
        progress.rechecks += 1;
        progress.reopen(self.now);
        tracking::note_change(self.sql, campaign, false);
        let still_fails = !recheck.is_closed_by_user();
        self.sql.change(
            "INSERT INTO rechecks VALUES ($1, $2, $3, $4, $5)
             ON CONFLICT (campaign, finding) DO UPDATE SET still_fails = $4, recheck = $5",
            values![campaign, &*recheck.id.0, seen_in, still_fails, Json(&recheck)],
        );
    }
}
