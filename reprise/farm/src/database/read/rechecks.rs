//! The rechecks with which a campaign begins: those that were submitted with it, and those of its
//! owner's other findings on this farm, since a state directory in CI starts empty. A standing hunt also
//! has those of its branch.
//!
//! This may read a long history, so it is done before the write lock is taken.

use crate::api::{DAY, FarmId, Source, Submission, is_shallow};
use crate::database::grouper::from_gaps;
use crate::database::sql::{Json, Packed, Sql, values};
use crate::database::state::millis;
use crate::database::tracking::{lacking_their_fixes, verified_fix};
use crate::database::{Error, Settings};
use reprise_campaign::recheck::{Occurrence, RecordedFailures};
use reprise_campaign::{Finding, Goal, Recheck, RecheckTask};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;
use reprise_plan::{Catalog, Plan, Seed};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

/// The farm adds so many of its own findings to a campaign, open or closed, whatever their size.
const ALWAYS_ADDED: usize = 64;
/// It adds further open ones up to this size. Tasks are written under the lock.
const ADDED_BYTES_MAX: usize = 16 << 20;
const TOO_MANY: &str = "too many findings are open for one hunt, so this one was not run, and \
                        others may not have been; close those that are fixed with `verify`, or \
                        leave out those of old branches with `farm serve --branch-life`";
/// A finding's plan and sample come from so many of its latest occurrences.
const OCCURRENCES_MAX: usize = 20;
/// A deeper task could not be read within a worker's reply. Earlier versions stored such plans.
const TASK_DEPTH_MAX: usize = 116;

/// The farm verifies a fix with so many recorded failures, half of them the latest campaign's.
const VERIFIED_FAILURES_MAX: usize = 4096;
const VERIFIED_BYTES_MAX: usize = 8 << 20;

pub(crate) struct DueRecheck {
    /// The owner's last campaign that had the finding, or 0.
    pub seen_in: FarmId,
    pub finding: FindingId,
    /// Or why there is none, which keeps the hunt from passing.
    pub task: Result<RecheckTask, &'static str>,
}

/// One of the owner's findings on this farm.
struct OwnFinding {
    id: FindingId,
    /// The campaigns that had it, the latest first.
    campaigns: Vec<FarmId>,
    /// The latest that has rechecked it since, if any has.
    rechecked_in: Option<FarmId>,
}

impl OwnFinding {
    fn new(id: FindingId, campaigns: Vec<FarmId>) -> OwnFinding {
        OwnFinding { id, campaigns, rechecked_in: None }
    }
}

pub(crate) fn due_rechecks(
    sql: &mut Sql,
    owner: &str,
    submission: &Submission,
    settings: &Settings,
) -> Result<Vec<DueRecheck>, Error> {
    let Submission { goal, catalog, build_id, rechecks, source, .. } = submission;
    let mut submitted = BTreeMap::from_iter(rechecks.iter().map(|it| (it.finding.id.clone(), it)));
    let (mut due, mut added, mut bytes, mut is_cut_short) = (Vec::new(), 0, 0, false);
    let mut findings =
        if goal.recheck { own_findings(sql, owner, submission, settings)? } else { Vec::new() };
    if let Some(Source { branch, is_standing: true, .. }) = source {
        let mut of_branch = open_findings(sql, (&catalog.system, branch))?;
        of_branch.retain(|it| findings.iter().all(|own| own.id != it.id));
        for own in of_branch {
            if self::catalog(sql, own.campaigns[0])?.is_of_same_system(catalog) {
                findings.insert(0, own);
            }
        }
    }
    for own in findings {
        let (seen_in, finding) = (own.campaigns[0], own.id.clone());
        let submitted = submitted.remove(&finding);
        let is_added = submitted.is_none();
        if is_added && is_cut_short {
            continue;
        }
        let task = match (submitted, task(sql, &own)) {
            (Some(task), _) if task.gone_on.is_none() => Some(task.clone()),
            // A finding is closed only if `verify` knew of its latest failures.
            (Some(task), Ok(Some(ours))) if task.seen_on.contains(&ours.seen_on[0]) => {
                Some(task.clone())
            }
            (_, Ok(Some(mut task))) => {
                if let Some(fixed_on) = last_recheck(sql, &own)?.and_then(|it| it.gone_on)
                    && task.seen_on.iter().all(|(build, _)| build != build_id)
                {
                    task.close(fixed_on);
                }
                Some(task).filter(|it| is_shallow(it, TASK_DEPTH_MAX))
            }
            (_, Ok(None)) => continue,
            (_, Err(Error::Inconsistent(_))) => None,
            (_, Err(error)) => return Err(error),
        };
        let mut task = task.ok_or("its record cannot be read, or is nested too deeply");
        if let (Ok(task @ RecheckTask { gone_on: None, .. }), Some(source)) = (&mut task, source)
            && task.seen_on.iter().all(|(build, _)| build != build_id)
            && let Some(fixed_on) = verified_fix(sql, (catalog, &finding), seen_in, source)?
        {
            task.close(fixed_on);
        }
        // More failures may come, which `verify` has not run.
        if let Ok(task @ RecheckTask { gone_on: Some(_), .. }) = &mut task
            && super::progress(sql, seen_in)?.finished.is_none()
        {
            task.gone_on = None;
        }
        if is_added {
            // Only its task tells whether a finding is closed for this build.
            if added >= ALWAYS_ADDED && task.as_ref().is_ok_and(|it| it.gone_on.is_some()) {
                continue;
            }
            added += 1;
            bytes += serde_json::to_vec(&task).expect("a task is plain data").len();
            let fits =
                rechecks.len() + added <= Submission::RECHECKS_MAX && bytes <= ADDED_BYTES_MAX;
            if added > ALWAYS_ADDED && !fits {
                task = Err(TOO_MANY);
                // One is enough to keep the hunt from passing, unless the hunt ignores it.
                is_cut_short = goal.ignore.iter().all(|it| it.id != finding);
            }
        }
        due.push(DueRecheck { seen_in, finding, task });
    }
    let others = submitted.into_iter().map(|(finding, task)| DueRecheck {
        seen_in: FarmId(0),
        finding,
        task: Ok(task.clone()),
    });
    Ok(due.into_iter().chain(others).collect())
}

/// Those of this system: the open before the closed, and then the longest without a recheck first.
fn own_findings(
    sql: &mut Sql,
    owner: &str,
    Submission { catalog, source, .. }: &Submission,
    settings: &Settings,
) -> Result<Vec<OwnFinding>, Error> {
    let last_old: FarmId = match settings.branch_life {
        Some(life) => {
            let day = (super::farm(sql)?.1 - millis(life)) / 1000 / DAY;
            sql.one("SELECT coalesce(max(campaign), 0) FROM history WHERE day < $1", values![day])?
        }
        None => FarmId(0),
    };
    let query = "SELECT findings.id, campaign, coalesce((
                     SELECT max(made.campaign) FROM rechecks AS made
                     JOIN campaigns AS later ON later.id = made.campaign
                     WHERE made.finding = findings.id AND seen_in = findings.campaign
                         AND later.owner = $2 AND recheck LIKE '%\"error\":null}'), 0),
                     CASE WHEN branch IN ('', $3) OR branch IN (SELECT branch FROM followed)
                         OR campaign > $4 THEN '' ELSE revision END
                 FROM findings JOIN campaigns ON campaigns.id = campaign
                 WHERE findings.system = $1 AND owner = $2 ORDER BY campaign DESC";
    let branch = source.as_ref().map_or("", |it| &it.branch);
    let rows: Vec<(String, FarmId, FarmId, String)> =
        sql.rows(query, values![&*catalog.system, owner, branch, last_old])?;
    let history =
        source.as_ref().map(|it| BTreeSet::from_iter(it.ancestors.iter().chain([&it.commit.id])));
    let is_here = |commit: &String| {
        commit.is_empty() || history.as_ref().is_none_or(|it| it.contains(commit))
    };
    let here = BTreeSet::from_iter(rows.iter().filter(|it| is_here(&it.3)).map(|it| it.0.clone()));
    let (mut findings, mut is_same_system) = (BTreeMap::<_, OwnFinding>::new(), BTreeMap::new());
    for (name, campaign, rechecked_in, _) in rows.into_iter().filter(|it| here.contains(&it.0)) {
        if findings.get(&name).is_some_and(|it| it.campaigns.len() == OCCURRENCES_MAX) {
            continue;
        }
        // A catalog may be large, and many findings share it.
        if let Entry::Vacant(vacant) = is_same_system.entry(campaign) {
            vacant.insert(self::catalog(sql, campaign)?.is_of_same_system(catalog));
        }
        if is_same_system[&campaign] {
            let rechecked_in = Some(rechecked_in).filter(|it| it.0 > 0);
            let new =
                OwnFinding { rechecked_in, ..OwnFinding::new(FindingId(name.clone()), vec![]) };
            findings.entry(name).or_insert(new).campaigns.push(campaign);
        }
    }
    let mut findings = Vec::from_iter(findings.into_values());
    let query =
        "SELECT campaign, finding FROM rechecks WHERE campaign = ANY($1) AND still_fails = 0";
    let latest = findings.iter().filter_map(|it| Some(i64::from(it.rechecked_in?.0)));
    let closed: Vec<(FarmId, String)> = sql.rows(query, values![Vec::from_iter(latest)])?;
    let closed = BTreeSet::from_iter(closed.iter().map(|(campaign, id)| (Some(*campaign), id)));
    findings.sort_by_key(|it| (closed.contains(&(it.rechecked_in, &it.id.0)), it.rechecked_in));
    Ok(findings)
}

pub(crate) fn catalog(sql: &mut Sql, campaign: FarmId) -> Result<Catalog, Error> {
    sql.one("SELECT catalog FROM campaigns WHERE id = $1", values![campaign]).map(|Json(it)| it)
}

/// Those of a branch, whoever has had them.
fn open_findings(sql: &mut Sql, branch: (&str, &str)) -> Result<Vec<OwnFinding>, Error> {
    let query = "SELECT id FROM tracked_findings WHERE system = $1 AND branch = $2 AND closed = 0
                 ORDER BY recency DESC LIMIT $3";
    let mut ids = sql.rows(query, values![branch.0, branch.1, Submission::RECHECKS_MAX])?;
    // The tracker is about to open these again.
    ids.extend(lacking_their_fixes(sql, branch)?.into_iter().map(|id| id.0));
    let mut findings = Vec::new();
    for id in ids {
        findings.push(on_branch(sql, branch, FindingId(id))?);
    }
    findings.retain(|it| !it.campaigns.is_empty());
    Ok(findings)
}

fn on_branch(
    sql: &mut Sql,
    (system, branch): (&str, &str),
    id: FindingId,
) -> Result<OwnFinding, Error> {
    let query = "SELECT campaign FROM findings JOIN campaigns ON campaigns.id = campaign
                 WHERE findings.id = $1 AND campaigns.system = $2 AND branch = $3
                 ORDER BY campaign DESC LIMIT $4";
    let campaigns = sql.rows(query, values![&*id.0, system, branch, OCCURRENCES_MAX])?;
    Ok(OwnFinding::new(id, campaigns))
}

/// A finding as the campaign `example` had it, and that campaign's build. Its sample has as many of its
/// failures on the branch as a task can carry, if they are wanted.
pub(crate) fn finding_on_branch(
    sql: &mut Sql,
    branch: (&str, &str),
    id: &FindingId,
    example: FarmId,
    with_failures: bool,
) -> Result<Option<(BuildId, RecheckTask)>, Error> {
    let own = OwnFinding::new(id.clone(), vec![example]);
    let Some(mut task) = task(sql, &own)? else { return Ok(None) };
    let (mut seeds_left, mut bytes_left) = (VERIFIED_FAILURES_MAX, VERIFIED_BYTES_MAX);
    let campaigns = if with_failures { on_branch(sql, branch, own.id)?.campaigns } else { vec![] };
    for campaign in campaigns {
        let query =
            "SELECT goal, finding, members FROM findings JOIN campaigns ON campaigns.id = campaign
                     WHERE campaign = $1 AND findings.id = $2";
        let (Json(Goal { profile, .. }), Json(Finding { sample, .. }), Packed(gaps)) =
            sql.one(query, values![campaign, &*id.0])?;
        let rest = from_gaps(gaps).into_iter().filter(|it| !sample.contains(it));
        let seeds = Vec::from_iter(sample.iter().copied().chain(rest).take(seeds_left.div_ceil(2)));
        let mut failures = Vec::new();
        for seeds in seeds.chunks(16) {
            if bytes_left > 0 {
                let more = with_plans(sql, campaign, seeds)?;
                let bytes = serde_json::to_vec(&more).expect("plans are plain data").len();
                bytes_left = bytes_left.saturating_sub(bytes);
                failures.extend(more);
            }
        }
        seeds_left -= failures.len();
        task.sample.push(RecordedFailures { profile, failures });
    }
    Ok(is_shallow(&task, TASK_DEPTH_MAX).then(|| (task.seen_on[0].0.clone(), task)))
}

fn task(sql: &mut Sql, own: &OwnFinding) -> Result<Option<RecheckTask>, Error> {
    let query =
        "SELECT build, goal, finding FROM findings JOIN campaigns ON campaigns.id = campaign
                 WHERE campaign = $1 AND findings.id = $2";
    let mut history = Vec::new();
    for &campaign in &own.campaigns {
        let (build, Json(Goal { profile, .. }), Json(finding)): (String, _, _) =
            sql.one(query, values![campaign, &*own.id.0])?;
        let build_id = build.parse().map_err(|_| Error::Inconsistent(format!("build {build}")))?;
        history.push(Occurrence { campaign, build_id, profile, finding });
    }
    RecheckTask::of(&history, |campaign, seeds| with_plans(sql, campaign, seeds))
}

fn with_plans(
    sql: &mut Sql,
    campaign: FarmId,
    seeds: &[Seed],
) -> Result<Vec<(Seed, Option<Plan>)>, Error> {
    let query = "SELECT seed, plan FROM plans WHERE seed = ANY($1) AND campaign = $2";
    let keys = Vec::from_iter(seeds.iter().map(|seed| seed.0.cast_signed()));
    let rows: Vec<(Seed, Json<Plan>)> = sql.rows(query, values![keys, campaign])?;
    let mut plans = BTreeMap::from_iter(rows.into_iter().map(|(seed, Json(it))| (seed, it)));
    Ok(seeds.iter().map(|seed| (*seed, plans.remove(seed))).collect())
}

fn last_recheck(sql: &mut Sql, own: &OwnFinding) -> Result<Option<Recheck>, Error> {
    let Some(campaign) = own.rechecked_in else { return Ok(None) };
    let query = "SELECT recheck FROM rechecks WHERE campaign = $1 AND finding = $2";
    sql.one(query, values![campaign, &*own.id.0]).map(|Json(recheck)| Some(recheck))
}
