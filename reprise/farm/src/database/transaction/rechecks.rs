//! Queues a campaign's rechecks and records them, by the rules of [`reprise_campaign::recheck`].
//!
//! What a user's rechecks show is that user's own: it has no bearing on anybody else's.

use super::Transaction;
use crate::api::{FarmId, Submission, is_shallow};
use crate::database::Error;
use crate::database::grouper::from_gaps;
use crate::database::sql::{Json, Packed, Sql, values};
use crate::database::state::{JobKind, is_unfinished_run};
use reprise_campaign::recheck::{Borrowed, Candidate, History, Records, TaskSize};
use reprise_campaign::{Finding, Goal, Recheck, RecheckTask};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;
use reprise_plan::{Catalog, Plan, Seed};

/// Only so many of a system's latest findings are considered.
const CANDIDATES_MAX: u64 = 2_000;
/// A deeper task could not be read within a worker's reply. Earlier versions stored such plans.
const TASK_DEPTH_MAX: usize = 116;

impl Transaction<'_> {
    /// Of the findings that were last seen on other builds of this system. One that the owner has
    /// never had must be of the same profile, as a shared corpus is. A digest is only its sender's
    /// word, so nothing of another user's is run except under this campaign's own profile.
    pub(super) fn add_rechecks(
        &mut self,
        id: FarmId,
        owner: &str,
        submission: &Submission,
    ) -> Result<(), Error> {
        let (system, build) = (&*submission.catalog.system, &submission.build_id);
        let query = "SELECT seen.campaign, seen.id, coalesce(rechecks.campaign, 0), coalesce(still_fails, 1),
                 latest.is_own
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
             WHERE (latest.is_own = 1 AND (build <> $2 OR owner <> $3))
                 OR (build <> $2 AND profile_digest = $5)
             ORDER BY latest.is_own DESC, seen.campaign DESC, place LIMIT $4";
        let digest = &*submission.profile_digest();
        let rows: Vec<(FarmId, String, u64, bool, bool)> =
            self.sql.rows(query, values![system, build.as_str(), owner, CANDIDATES_MAX, digest])?;
        // Chosen apart, so that no number of other users' findings can crowd out the owner's.
        for is_own in [true, false] {
            let rows = rows.iter().filter(|row| row.4 == is_own);
            let candidates = rows.map(|(seen_in, name, rechecked_in, still_fails, _)| Candidate {
                name: (*seen_in, name.as_str()),
                rechecked_in: (*rechecked_in > 0).then_some(*rechecked_in),
                was_gone: !still_fails,
            });
            let (chosen, gone) = Candidate::choose(candidates.collect());
            for (seen_in, name) in chosen {
                let task = task(self.sql, owner, submission, (seen_in, name), is_own, gone);
                let name = FindingId(name.into());
                match task {
                    Ok(None) => {}
                    // Its seed is no bug, and would only hold up more workers until their limit.
                    Ok(Some(task)) if is_unfinished_run(&task.finding.failure) => {}
                    Ok(Some(task)) if is_shallow(&task, TASK_DEPTH_MAX) => {
                        self.add_job(id, JobKind::Recheck(seen_in, name), None, &task);
                        self.campaigns.row(id).rechecking += 1;
                    }
                    Ok(_) | Err(Error::Inconsistent(_)) => {
                        let why = "its record cannot be read, or is nested too deeply";
                        self.campaigns.row(id).rechecking += 1;
                        self.give_up_recheck(id, seen_in, name, why)?;
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    /// Leaves a finding undecided. That keeps a hunt from passing only if its owner has had the
    /// finding, since another user can make up one that no worker can recheck.
    pub(super) fn give_up_recheck(
        &mut self,
        campaign: FarmId,
        seen_in: FarmId,
        finding: FindingId,
        why: &str,
    ) -> Result<(), Error> {
        let query = "SELECT count(*) FROM findings JOIN campaigns ON campaigns.id = campaign
                     WHERE findings.system = $1 AND findings.id = $2 AND owner = $3";
        let progress = &self.campaigns[&campaign];
        let is_own =
            self.sql.one(query, values![&*progress.system, &*finding.0, &*progress.owner])?;
        let recheck = if is_own { Recheck::given_up(finding, why) } else { Recheck::new(finding) };
        self.end_recheck(campaign, seen_in, &recheck)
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

/// The owner's next recheck of the finding that was last seen in this campaign, unless only other
/// packages have had it.
fn task(
    sql: &mut Sql,
    owner: &str,
    submission: &Submission,
    seen @ (_, name): (FarmId, &str),
    is_own: bool,
    gone: usize,
) -> Result<Option<RecheckTask>, Error> {
    let query = "SELECT campaign, owner, goal, catalog
                 FROM findings JOIN campaigns ON campaigns.id = campaign
                 WHERE findings.system = $1 AND findings.id = $2
                     AND (owner = $3 OR profile_digest = $4)
                 ORDER BY campaign DESC";
    let (system, digest) = (&*submission.catalog.system, &*submission.profile_digest());
    let rows: Vec<(FarmId, String, Json<Goal>, Json<Catalog>)> =
        sql.rows(query, values![system, name, owner, digest])?;
    let rows = rows.into_iter().filter(|row| row.3.0.is_of_same_system(&submission.catalog));
    let rows = Vec::from_iter(rows.map(|(campaign, user, goal, _)| (campaign, user, goal)));
    let profile = &submission.goal.profile;
    let borrowed = (rows.iter().any(|(_, user, _)| user != owner))
        .then(|| Borrowed { profile: profile.clone(), finding: !is_own });
    // Another user's plan cannot stand in for the owner's.
    let sources = rows.iter().filter(|(_, user, _)| user == owner || !is_own);
    let Some(finding) = finding(sql, name, sources.map(|row| row.0))? else { return Ok(None) };
    let occurrence = |(campaign, user, Json(goal)): (_, String, Json<Goal>)| {
        (campaign, if user == owner { goal.profile } else { profile.clone() })
    };
    let here = last_recheck_by(sql, owner, seen, submission.build_id.as_str())?;
    let history = History {
        finding,
        occurrences: rows.into_iter().map(occurrence).collect(),
        last_recheck: last_recheck_by(sql, owner, seen, "")?,
        last_recheck_here: here.map(|(recheck, _)| recheck),
    };
    Ok(Some(RecheckTask { borrowed, ..history.task(&mut Tables(sql), gone)? }))
}

/// Its occurrence in the first of these campaigns, with a shrunk plan if it has lately had one.
fn finding(
    sql: &mut Sql,
    name: &str,
    campaigns: impl Iterator<Item = FarmId>,
) -> Result<Option<Finding>, Error> {
    let (query, mut found) = ("SELECT finding FROM findings WHERE campaign = $1 AND id = $2", None);
    for campaign in campaigns.take(20) {
        let Json::<Finding>(earlier) = sql.one(query, values![campaign, name])?;
        let is_shrunk = earlier.shrunk;
        found = Some(match found {
            Some(latest) => Finding::with_shrunk_plan(latest, [earlier].into_iter()),
            None => earlier,
        });
        if is_shrunk {
            break;
        }
    }
    Ok(found)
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
    const TASK_SIZE: TaskSize = TaskSize { failures: 10_000, plans: 256, plan_bytes: 2 << 20 };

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

    fn plan_sizes(
        &mut self,
        campaign: FarmId,
        failures: &[Seed],
    ) -> Result<Vec<(Seed, usize)>, Error> {
        let query = "SELECT seed, CAST(octet_length(plan) AS BIGINT) FROM plans
                     WHERE seed = ANY($1) AND campaign = $2";
        let keys = Vec::from_iter(failures.iter().map(|seed| seed.0.cast_signed()));
        self.0.rows(query, values![keys, campaign])
    }
}
