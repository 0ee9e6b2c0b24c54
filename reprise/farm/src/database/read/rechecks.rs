//! Which rechecks a new campaign is to make, by the rules of [`reprise_campaign::recheck`].
//!
//! This may read a long history, so it is done before the write lock is taken.

use crate::api::{FarmId, Submission, is_shallow};
use crate::database::Error;
use crate::database::grouper::from_gaps;
use crate::database::sql::{Json, Packed, Sql, values};
use crate::database::state::is_unfinished_run;
use reprise_campaign::recheck::{Borrowed, Candidate, History, RECHECKS_MAX, Records, TaskSize};
use reprise_campaign::{Finding, Goal, Profile, Recheck, RecheckTask};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::{FailureType, FindingId};
use reprise_plan::{Catalog, Plan, Seed};
use std::collections::BTreeMap;

/// Only so many of a system's latest findings are considered.
const CANDIDATES_MAX: u64 = 2_000;
/// A deeper task could not be read within a worker's reply. Earlier versions stored such plans.
const TASK_DEPTH_MAX: usize = 116;
/// Tasks are written under the lock. Once those of other users' findings are this large together,
/// the rest wait for a later hunt.
const BORROWED_BYTES_MAX: usize = 32 << 20;

pub(crate) struct DueRecheck {
    pub seen_in: FarmId,
    pub finding: FindingId,
    /// Or why there is none.
    pub task: Result<RecheckTask, &'static str>,
}

/// Of this system's findings. One that the owner has never had must have been last seen on another
/// build, and be of the same profile, as a shared corpus is. A digest is only its sender's word, so
/// nothing of another user's is run except under this campaign's own profile.
pub(crate) fn due_rechecks(
    sql: &mut Sql,
    owner: &str,
    submission: &Submission,
) -> Result<Vec<DueRecheck>, Error> {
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
         WHERE (latest.is_own = 1 AND (build <> $2 OR owner <> $3 OR profile_digest = $5))
             OR (build <> $2 AND profile_digest = $5)
         ORDER BY latest.is_own DESC, seen.campaign DESC, place LIMIT $4";
    let digest = &*submission.profile_digest();
    let rows: Vec<(FarmId, String, u64, bool, bool)> =
        sql.rows(query, values![system, build.as_str(), owner, CANDIDATES_MAX, digest])?;
    let mut reader = Reader::new(sql, owner, &submission.catalog, &submission.goal, digest);
    let (mut due, mut borrowed_bytes) = (Vec::new(), 0);
    // Chosen apart, so that no number of other users' findings can crowd out the owner's.
    for is_own in [true, false] {
        let rows = rows.iter().filter(|row| row.4 == is_own);
        let candidates = rows.map(|(seen_in, name, rechecked_in, still_fails, _)| Candidate {
            name: (*seen_in, name.as_str()),
            rechecked_in: (*rechecked_in > 0).then_some(*rechecked_in),
            was_gone: !still_fails,
        });
        let (chosen, gone) = Candidate::choose(candidates.collect());
        for (seen_in, name) in
            chosen.into_iter().take(if is_own { usize::MAX } else { RECHECKS_MAX })
        {
            // Tasks are written under the lock. One that is left out keeps the hunt from passing.
            if is_own && due.len() == RECHECKS_MAX {
                let task =
                    Err("too many findings are open for one hunt; the next goes on with them");
                due.push(DueRecheck { seen_in, finding: FindingId(name.into()), task });
                break;
            }
            let task = match reader.task((seen_in, name), build, is_own, gone) {
                Ok(None) => continue,
                // Its seed is no bug, and would only hold up more workers until their limit.
                Ok(Some(task)) if is_unfinished_run(&task.finding.failure) => continue,
                Ok(task) => task.filter(|it| is_shallow(it, TASK_DEPTH_MAX)),
                Err(Error::Inconsistent(_)) => None,
                Err(error) => return Err(error),
            };
            if !is_own {
                borrowed_bytes += serde_json::to_vec(&task).expect("plain data").len();
            }
            let task = task.ok_or("its record cannot be read, or is nested too deeply");
            due.push(DueRecheck { seen_in, finding: FindingId(name.into()), task });
            if borrowed_bytes > BORROWED_BYTES_MAX {
                break;
            }
        }
    }
    Ok(due)
}

/// Whether a campaign's recheck was made with all the failures that are now on record for a finding.
pub(super) fn knew_all_failures(
    sql: &mut Sql,
    campaign: FarmId,
    name: &str,
) -> Result<bool, Error> {
    let query = "SELECT owner, catalog, goal, profile_digest, recheck
                 FROM campaigns JOIN rechecks ON campaign = id WHERE id = $1 AND finding = $2";
    let (owner, Json(catalog), Json(goal), digest, Json(recheck)): (String, _, _, String, _) =
        sql.one(query, values![campaign, name])?;
    let history = Reader::new(sql, &owner, &catalog, &goal, &digest).history(name, true)?;
    history.map_or(Ok(true), |it| it.was_known_to(&recheck, &mut Tables(sql)))
}

type Occurrence = (FarmId, Option<Profile>, FindingId);

/// Reads findings' histories as one user's campaign sees them.
struct Reader<'a> {
    sql: &'a mut Sql,
    owner: &'a str,
    catalog: &'a Catalog,
    goal: &'a Goal,
    profile_digest: &'a str,
    /// Of each campaign whose catalog has been read. That may be large, and many findings share it.
    is_same_system: BTreeMap<FarmId, bool>,
    /// For each campaign whose rechecks have been read, what each finding's failures remained as.
    remained: BTreeMap<FarmId, Vec<(FindingId, FailureType)>>,
}

impl<'a> Reader<'a> {
    fn new(
        sql: &'a mut Sql,
        owner: &'a str,
        catalog: &'a Catalog,
        goal: &'a Goal,
        profile_digest: &'a str,
    ) -> Reader<'a> {
        let (is_same_system, remained) = Default::default();
        Reader { sql, owner, catalog, goal, profile_digest, is_same_system, remained }
    }

    /// The owner's next recheck on `build` of the finding that was last seen in this campaign, unless
    /// only other packages have had it.
    fn task(
        &mut self,
        seen: (FarmId, &str),
        build: &BuildId,
        is_own: bool,
        gone: usize,
    ) -> Result<Option<RecheckTask>, Error> {
        let Some(mut history) = self.history(seen.1, is_own)? else { return Ok(None) };
        let borrowed = (history.own < history.occurrences.len())
            .then(|| Borrowed { profile: self.goal.profile.clone(), finding: !is_own });
        let here = last_recheck_by(self.sql, self.owner, seen, build.as_str())?;
        history.last_recheck_here = here.map(|(recheck, _)| recheck);
        history.last_recheck = last_recheck_by(self.sql, self.owner, seen, "")?;
        Ok(Some(RecheckTask { borrowed, ..history.task(&mut Tables(self.sql), gone)? }))
    }

    /// It has no rechecks yet.
    fn history(&mut self, name: &str, is_own: bool) -> Result<Option<History<FarmId>>, Error> {
        let (mut own, mut others) = self.occurrences(name)?;
        // Another user's plan cannot stand in for the owner's.
        let sources = if is_own { &own } else { &others }.iter().map(|it| it.0);
        let Some(finding) = finding(self.sql, name, sources)? else { return Ok(None) };
        let mut next = 0;
        while let Some((campaign, _, id)) = own.get(next).cloned() {
            next += 1;
            for forerunner in self.forerunners(campaign, &id)? {
                let (its_own, its_others) = self.occurrences(&forerunner.0)?;
                for (all, mut more) in [(&mut own, its_own), (&mut others, its_others)] {
                    more.retain(|it| it.0 < campaign && !all.contains(it));
                    all.extend(more);
                }
            }
        }
        Ok(Some(History {
            finding,
            own: own.len(),
            occurrences: [own, others].concat(),
            last_recheck: None,
            last_recheck_here: None,
        }))
    }

    /// The owner's and other users', the latest first.
    fn occurrences(&mut self, name: &str) -> Result<(Vec<Occurrence>, Vec<Occurrence>), Error> {
        // Another user's goal is of no use, since the failures are listed under this one's profile.
        let query = "SELECT campaign, CASE WHEN owner = $3 THEN goal ELSE 'null' END
                     FROM findings JOIN campaigns ON campaigns.id = campaign
                     WHERE findings.system = $1 AND findings.id = $2
                         AND (owner = $3 OR profile_digest = $4)
                     ORDER BY campaign DESC";
        let values = values![&*self.catalog.system, name, self.owner, self.profile_digest];
        let (mut own, mut others) = (Vec::new(), Vec::new());
        for (campaign, Json(own_goal)) in self.sql.rows::<(_, Json<Option<Goal>>)>(query, values)? {
            let id = FindingId(name.into());
            match own_goal {
                _ if !self.is_of_same_system(campaign)? => {}
                Some(own_goal) => own.push((campaign, own_goal.profile, id)),
                None => others.push((campaign, self.goal.profile.clone(), id)),
            }
        }
        Ok((own, others))
    }

    /// The other findings whose failures remained as this one in a campaign's rechecks.
    fn forerunners(&mut self, campaign: FarmId, id: &FindingId) -> Result<Vec<FindingId>, Error> {
        if !self.remained.contains_key(&campaign) {
            let query = "SELECT recheck FROM rechecks WHERE campaign = $1";
            let mut remained = Vec::new();
            for Json::<Recheck>(recheck) in self.sql.rows(query, values![campaign])? {
                remained.extend(recheck.remained_as().map(|it| (recheck.id.clone(), it)));
            }
            self.remained.insert(campaign, remained);
        }
        let others = Vec::from_iter(self.remained[&campaign].iter().filter(|it| it.0 != *id));
        if others.is_empty() {
            return Ok(Vec::new());
        }
        let query = "SELECT failure_type FROM findings WHERE campaign = $1 AND id = $2";
        let Json::<FailureType>(own) = self.sql.one(query, values![campaign, &*id.0])?;
        Ok(others.into_iter().filter(|it| it.1 == own).map(|it| it.0.clone()).collect())
    }

    fn is_of_same_system(&mut self, campaign: FarmId) -> Result<bool, Error> {
        if !self.is_same_system.contains_key(&campaign) {
            let query = "SELECT catalog FROM campaigns WHERE id = $1";
            let Json::<Catalog>(other) = self.sql.one(query, values![campaign])?;
            self.is_same_system.insert(campaign, other.is_of_same_system(self.catalog));
        }
        Ok(self.is_same_system[&campaign])
    }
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

    fn failures(&mut self, campaign: FarmId, finding: &FindingId) -> Result<Vec<Seed>, Error> {
        let query = "SELECT members FROM findings WHERE campaign = $1 AND id = $2";
        let Packed(gaps) = self.0.one(query, values![campaign, &*finding.0])?;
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
