//! Queues a campaign's rechecks and records them, by the rules of [`reprise_campaign::recheck`].
//!
//! What a user's rechecks show is that user's own: it has no bearing on anybody else's.

use super::Transaction;
use crate::api::{FarmId, Submission};
use crate::database::Error;
use crate::database::grouper::from_gaps;
use crate::database::sql::{Json, Packed, Sql, values};
use crate::database::state::{JobKind, is_unfinished_run};
use reprise_campaign::recheck::{Candidate, History, Records, TaskSize};
use reprise_campaign::{Finding, Goal, Profile, Recheck};
use reprise_driver::runner::BuildId;
use reprise_plan::{Plan, Seed};

/// Only so many of a system's latest findings are considered.
const CANDIDATES_MAX: u64 = 2_000;

impl Transaction<'_> {
    /// Of the findings that were last seen on other builds of this system. One that the owner has
    /// never had must be of the same profile, as a shared corpus is: another profile's plans could
    /// break this one's assumptions, and would then fail the hunt of a correct build.
    pub(super) fn add_rechecks(
        &mut self,
        id: FarmId,
        owner: &str,
        submission: &Submission,
    ) -> Result<(), Error> {
        let (system, build) = (&*submission.catalog.system, &submission.build_id);
        let query = "SELECT seen.campaign, seen.id, coalesce(rechecks.campaign, 0), coalesce(still_fails, 1)
             FROM (SELECT findings.id, max(campaign) AS campaign,
                       CAST(max(CASE WHEN owner = $3 THEN 1 ELSE 0 END) AS BIGINT) AS is_own
                   FROM findings JOIN campaigns ON campaigns.id = campaign
                   WHERE findings.system = $1 GROUP BY findings.id) AS latest
             JOIN findings AS seen ON seen.campaign = latest.campaign AND seen.id = latest.id
             JOIN campaigns ON campaigns.id = seen.campaign
             LEFT JOIN rechecks ON rechecks.finding = seen.id AND rechecks.campaign = (
                 SELECT made.campaign FROM rechecks AS made JOIN campaigns AS later ON later.id = made.campaign
                 WHERE made.finding = seen.id AND made.seen_in = seen.campaign AND later.owner = $3
                 ORDER BY made.campaign DESC LIMIT 1)
             WHERE build <> $2 AND (latest.is_own = 1 OR profile_digest = $5)
             ORDER BY latest.is_own DESC, seen.campaign DESC, place LIMIT $4";
        let digest = &*submission.profile_digest();
        let rows: Vec<(FarmId, String, u64, bool)> =
            self.sql.rows(query, values![system, build.as_str(), owner, CANDIDATES_MAX, digest])?;
        let candidates =
            rows.into_iter().map(|(seen_in, name, rechecked_in, still_fails)| Candidate {
                name: (seen_in, name),
                rechecked_in: (rechecked_in > 0).then_some(rechecked_in),
                was_gone: !still_fails,
            });
        let (chosen, gone) = Candidate::choose(candidates.collect());
        for (seen_in, name) in chosen {
            let finding = finding(self.sql, system, &name)?;
            // Its seed is no bug, and would only hold up more workers until their limit.
            if is_unfinished_run(&finding.failure) {
                continue;
            }
            let last_recheck = last_recheck_by(self.sql, owner, (seen_in, &name), "")?;
            let here = last_recheck_by(self.sql, owner, (seen_in, &name), build.as_str())?;
            let history = History {
                finding,
                occurrences: occurrences(self.sql, system, &name, owner, digest)?,
                last_recheck,
                last_recheck_here: here.map(|(recheck, _)| recheck),
            };
            let task = history.task(&mut Tables(self.sql), gone)?;
            self.add_job(id, JobKind::Recheck(seen_in, task.finding.id.clone()), None, &task);
            self.campaigns.row(id).rechecking += 1;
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

    /// Takes a recheck that failed, and whose lease was not waiting for it. Its owner's later hunts
    /// of that build have relied on the record, and so theirs change too.
    pub(super) fn take_late_recheck(
        &mut self,
        campaign: FarmId,
        seen_in: FarmId,
        recheck: &Recheck,
    ) -> Result<(), Error> {
        let query = "SELECT campaign FROM rechecks JOIN campaigns ON campaigns.id = campaign
                     WHERE finding = $1 AND seen_in = $2 AND campaign > $3
                         AND (owner, build) = (SELECT owner, build FROM campaigns WHERE id = $3)";
        let later: Vec<FarmId> =
            self.sql.rows(query, values![&*recheck.id.0, seen_in, campaign])?;
        [campaign].into_iter().chain(later).try_for_each(|campaign| {
            self.load_campaign(campaign)?;
            self.record_recheck(campaign, seen_in, recheck)
        })
    }

    /// Adds a recheck to whatever another attempt at it has shown.
    fn record_recheck(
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
        let still_fails = merged.gone_on(&progress.build).is_none();
        self.sql.change(
            "INSERT INTO rechecks VALUES ($1, $2, $3, $4, $5)
             ON CONFLICT (campaign, finding) DO UPDATE SET still_fails = $4, recheck = $5",
            values![campaign, &*recheck.id.0, seen_in, still_fails, Json(merged)],
        );
        Ok(())
    }
}

/// Its latest occurrence, with a shrunk plan if it has lately had one.
fn finding(sql: &mut Sql, system: &str, name: &str) -> Result<Finding, Error> {
    let query = "SELECT finding FROM findings WHERE system = $1 AND id = $2 ORDER BY campaign DESC LIMIT $3";
    let Json::<Finding>(latest) = sql.one(query, values![system, name, 1u64])?;
    let earlier =
        if latest.shrunk { Vec::new() } else { sql.rows(query, values![system, name, 20u64])? };
    Ok(latest.with_shrunk_plan(earlier.into_iter().map(|Json(it)| it)))
}

/// The owner's campaigns that saw it, and others whose profile has this digest.
fn occurrences(
    sql: &mut Sql,
    system: &str,
    name: &str,
    owner: &str,
    digest: &str,
) -> Result<Vec<(FarmId, Option<Profile>)>, Error> {
    let query = "SELECT campaign, goal FROM findings JOIN campaigns ON campaigns.id = campaign
                 WHERE findings.system = $1 AND findings.id = $2
                     AND (owner = $3 OR profile_digest = $4)
                 ORDER BY campaign DESC";
    let rows: Vec<(FarmId, Json<Goal>)> = sql.rows(query, values![system, name, owner, digest])?;
    Ok(rows.into_iter().map(|(campaign, Json(goal))| (campaign, goal.profile)).collect())
}

/// A user's latest recheck of an occurrence, on this build or, if that is empty, on any.
fn last_recheck_by(
    sql: &mut Sql,
    owner: &str,
    (seen_in, name): (FarmId, &str),
    build: &str,
) -> Result<Option<(Recheck, BuildId)>, Error> {
    let query = "SELECT recheck, build FROM rechecks JOIN campaigns ON campaigns.id = campaign
                 WHERE finding = $1 AND seen_in = $2 AND owner = $3 AND $4 IN (build, '')
                 ORDER BY campaign DESC LIMIT 1";
    let row: Option<(Json<Recheck>, String)> =
        sql.maybe(query, values![name, seen_in, owner, build])?;
    Ok(row.and_then(|(Json(recheck), build)| Some((recheck, build.parse().ok()?))))
}

struct Tables<'a>(&'a mut Sql);

impl Records for Tables<'_> {
    type Campaign = FarmId;
    type Error = Error;
    /// A task is stored, and is sent in one reply.
    const TASK_SIZE: TaskSize = TaskSize { failures: 10_000, plans: 256 };

    fn failures(&mut self, campaign: FarmId, finding: &Finding) -> Result<Vec<Seed>, Error> {
        let query = "SELECT members FROM findings WHERE campaign = $1 AND id = $2";
        let Packed(gaps) = self.0.one(query, values![campaign, &*finding.id.0])?;
        Ok(from_gaps(gaps))
    }

    fn plans(&mut self, campaign: FarmId, failures: &[Seed]) -> Result<Vec<(Seed, Plan)>, Error> {
        let query = "SELECT seed, plan FROM plans WHERE seed = ANY($1) AND campaign = $2";
        let keys = Vec::from_iter(failures.iter().map(|seed| seed.0.cast_signed()));
        let plans = self.0.rows(query, values![keys, campaign])?;
        Ok(plans.into_iter().map(|(seed, Json(plan))| (seed, plan)).collect())
    }
}
