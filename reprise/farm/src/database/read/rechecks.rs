//! The rechecks with which a campaign begins: those that were submitted with it, and those of its
//! owner's other findings on this farm, since a state directory in CI starts empty. A standing hunt also
//! has those of its branch.
//!
//! This may read a long history, so it is done before the write lock is taken.

use crate::api::{DAY, FarmId, Source, Submission, is_shallow};
use crate::database::grouper::from_gaps;
use crate::database::sql::{Json, Later, Packed, Sql, values};
use crate::database::state::{Progress, millis};
use crate::database::tracking::{lacking_their_fixes, verified_fix};
use crate::database::{Error, Settings};
use reprise_campaign::recheck::{Occurrence, RecordedFailures};
use reprise_campaign::{Finding, Goal, Recheck, RecheckTask};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;
use reprise_plan::{Catalog, Plan, Seed};
use std::collections::{BTreeMap, BTreeSet};

/// The farm makes the tasks of so many findings at a time. A campaign's first may be of closed ones.
pub(crate) const RECHECKS_AT_ONCE: usize = 64;
/// A finding's plan and sample come from so many of its latest occurrences.
const OCCURRENCES_MAX: usize = 20;
/// Catalogs may be large, so only those of so many occurrences are read together.
const CATALOGS_AT_ONCE: usize = 256;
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

#[derive(Default)]
pub(crate) struct DueRechecks {
    pub first: Vec<DueRecheck>,
    /// The other open findings, each with the last campaign that had it.
    pub later: Vec<(FindingId, FarmId)>,
}

/// One of the owner's findings on this farm.
struct OwnFinding {
    id: FindingId,
    /// The campaigns that had it, the latest first.
    campaigns: Vec<FarmId>,
    /// The latest that has rechecked it since, if any has.
    rechecked_in: Option<FarmId>,
    /// As in that recheck.
    gone_on: Option<BuildId>,
}

impl OwnFinding {
    fn new(id: FindingId, campaigns: Vec<FarmId>) -> OwnFinding {
        OwnFinding { id, campaigns, rechecked_in: None, gone_on: None }
    }
}

pub(crate) fn due_rechecks(
    sql: &mut Sql,
    owner: &str,
    submission: &Submission,
    settings: &Settings,
) -> Result<DueRechecks, Error> {
    let Submission { goal, catalog, build_id, rechecks, source, .. } = submission;
    let mut submitted = BTreeMap::from_iter(rechecks.iter().map(|it| (it.finding.id.clone(), it)));
    let query = "SELECT id FROM campaigns WHERE build = $1";
    let of_this_build = sql.later::<FarmId>(query, values![build_id.as_str()]);
    let query =
        r#"SELECT campaign FROM progress WHERE open = 1 AND state LIKE '%"finished":null%'"#;
    let unfinished = sql.later::<FarmId>(query, values![]);
    let query = "SELECT id FROM tracked_findings JOIN followed USING (system, branch)
                 WHERE system = $1 AND closed > 0";
    let fixed = BTreeSet::<String>::from_iter(sql.rows(query, values![&*catalog.system])?);
    let [of_this_build, unfinished] =
        [of_this_build.rows()?, unfinished.rows()?].map(BTreeSet::from_iter);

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
    let (mut due, mut added) = (DueRechecks::default(), 0);
    for own in findings {
        let (seen_in, finding) = (own.campaigns[0], own.id.clone());
        let verified_on = match source.as_ref().filter(|_| fixed.contains(&finding.0)) {
            Some(source) => verified_fix(sql, (catalog, &finding), seen_in, source)?,
            None => None,
        };
        // More failures may come, which `verify` has not run.
        let may_grow = unfinished.contains(&seen_in);
        let is_here = own.campaigns.iter().any(|it| of_this_build.contains(it));
        let fixed_on = own.gone_on.clone().or(verified_on.clone()).filter(|_| !is_here);
        let submitted = submitted.remove(&finding);
        if submitted.is_none() && added >= RECHECKS_AT_ONCE {
            due.later.extend((fixed_on.is_none() || may_grow).then_some((finding, seen_in)));
            continue;
        }
        let (mut task, fixed_on) = match (submitted, task_for_workers(sql, &own)?) {
            (Some(task), _) if task.gone_on.is_none() => {
                let is_here = task.seen_on.iter().any(|(build, _)| build == build_id);
                (Ok(task.clone()), verified_on.filter(|_| !is_here))
            }
            // A finding is closed only if `verify` knew of its latest failures.
            (Some(task), Some(Ok(ours))) if task.seen_on.contains(&ours.seen_on[0]) => {
                (Ok(task.clone()), None)
            }
            (_, Some(task)) => (task, fixed_on),
            (_, None) => continue,
        };
        match (&mut task, fixed_on) {
            (Ok(task), _) if may_grow => task.gone_on = None,
            (Ok(task), Some(fixed_on)) => task.close(fixed_on),
            _ => {}
        }
        added += usize::from(submitted.is_none());
        due.first.push(DueRecheck { seen_in, finding, task });
    }
    due.first.extend(submitted.into_iter().map(|(finding, task)| DueRecheck {
        seen_in: FarmId(0),
        finding,
        task: Ok(task.clone()),
    }));
    Ok(due)
}

/// The recheck of a finding that a campaign has left for [later](DueRechecks::later), if it is a bug.
pub(crate) fn later_recheck(
    sql: &mut Sql,
    (progress, catalog): (&Progress, &Catalog),
    (finding, seen_in): (FindingId, FarmId),
) -> Result<Option<DueRecheck>, Error> {
    let Some(name) = present_name(sql, &finding, seen_in)? else {
        let task = Err("the campaign that had it is being regrouped; hunt again");
        return Ok(Some(DueRecheck { seen_in, finding, task }));
    };
    let query = "SELECT id, campaign FROM findings WHERE id = $1 AND campaign <= $2 AND (
                     SELECT owner = $3 OR (branch = $4 AND branch <> '') FROM campaigns
                     WHERE campaigns.id = campaign)
                 ORDER BY campaign DESC LIMIT $5";
    let branch = progress.source.as_ref().filter(|it| it.is_standing).map_or("", |it| &it.branch);
    let values = values![&*name, seen_in, &*progress.owner, branch, OCCURRENCES_MAX];
    let occurrences = sql.rows(query, values)?;
    let Some(own) = of_system(sql, catalog, &occurrences)?.pop() else { return Ok(None) };
    let Some(mut task) = task_for_workers(sql, &own)? else { return Ok(None) };
    // The campaign may have another recheck under the present name, with only the earlier failures.
    if let Ok(task) = &mut task {
        task.finding.id = finding.clone();
    }
    Ok(Some(DueRecheck { seen_in, finding, task }))
}

/// A campaign renames a finding once it recognises it, and keeps the first name among its aliases.
fn present_name(sql: &mut Sql, id: &FindingId, campaign: FarmId) -> Result<Option<String>, Error> {
    let query = "SELECT id FROM findings WHERE campaign = $1 AND id = $2";
    if let Some(name) = sql.maybe(query, values![campaign, &*id.0])? {
        return Ok(Some(name));
    }
    // A finding may be large, or nested too deeply to be read. Its aliases come first.
    let query =
        "SELECT id FROM findings WHERE campaign = $1 AND substr(finding, 1, 4096) LIKE $2 LIMIT 1";
    sql.maybe(query, values![campaign, &*format!(r#"%"aliases":[%"{id}"%],"label":%"#)])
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
    let query = "SELECT id, CASE WHEN branch IN ('', $3) OR branch IN (SELECT branch FROM followed)
                         OR id > $4 THEN '' ELSE revision END
                 FROM campaigns WHERE system = $1 AND owner = $2";
    let branch = source.as_ref().map_or("", |it| &it.branch);
    let commits = sql.rows(query, values![&*catalog.system, owner, branch, last_old])?;
    let commits = BTreeMap::<FarmId, String>::from_iter(commits);
    let query = "SELECT id, campaign FROM findings WHERE campaign = ANY($1) ORDER BY campaign DESC";
    let mut rows: Vec<(String, FarmId)> = sql.rows(query, values![numbers(commits.keys())])?;
    let history =
        source.as_ref().map(|it| BTreeSet::from_iter(it.ancestors.iter().chain([&it.commit.id])));
    let is_here = |commit: &String| {
        commit.is_empty() || history.as_ref().is_none_or(|it| it.contains(commit))
    };
    let here = rows.iter().filter(|(_, campaign)| is_here(&commits[campaign]));
    let here = BTreeSet::from_iter(here.map(|(id, _)| id.clone()));
    rows.retain(|(id, _)| here.contains(id));

    let mut findings = of_system(sql, catalog, &rows)?;
    let query = r#"SELECT campaign, CASE still_fails WHEN 0 THEN recheck ELSE '' END FROM rechecks
                   WHERE finding = $1 AND seen_in = $2 AND recheck LIKE '%"error":null}'
                       AND (SELECT owner FROM campaigns WHERE id = campaign) = $3
                   ORDER BY campaign DESC LIMIT 1"#;
    let ask = |it: &OwnFinding| sql.later(query, values![&*it.id.0, it.campaigns[0], owner]);
    let latest: Vec<Later<(FarmId, String)>> = findings.iter().map(ask).collect();
    sql.flush()?;
    for (own, latest) in findings.iter_mut().zip(latest) {
        if let Some((campaign, recheck)) = latest.rows()?.pop() {
            own.rechecked_in = Some(campaign);
            own.gone_on = serde_json::from_str(&recheck).ok().and_then(|it: Recheck| it.gone_on);
        }
    }
    findings.sort_by_key(|it| (it.gone_on.is_some(), it.rechecked_in));
    Ok(findings)
}

/// The findings that have these occurrences, the latest first, without those of other systems.
fn of_system(
    sql: &mut Sql,
    catalog: &Catalog,
    occurrences: &[(String, FarmId)],
) -> Result<Vec<OwnFinding>, Error> {
    let (mut findings, mut is_same_system) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for some in occurrences.chunks(CATALOGS_AT_ONCE) {
        let has_room = |id| findings.get(id).is_none_or(|it| it.len() < OCCURRENCES_MAX);
        let unknown =
            some.iter().filter(|(id, it)| has_room(id) && !is_same_system.contains_key(it));
        let unknown = numbers(unknown.map(|(_, campaign)| campaign));
        let query = "SELECT id, catalog FROM campaigns WHERE id = ANY($1)";
        for (campaign, Json(other)) in sql.rows::<(FarmId, _)>(query, values![unknown])? {
            is_same_system.insert(campaign, catalog.is_of_same_system(&other));
        }
        for (id, campaign) in some.iter().filter(|(_, it)| is_same_system.get(it) == Some(&true)) {
            let campaigns = findings.entry(id).or_default();
            campaigns.extend((campaigns.len() < OCCURRENCES_MAX).then_some(*campaign));
        }
    }
    Ok(findings.into_iter().map(|(id, it)| OwnFinding::new(FindingId(id.clone()), it)).collect())
}

fn numbers<'a>(campaigns: impl Iterator<Item = &'a FarmId>) -> Vec<i64> {
    campaigns.map(|id| i64::from(id.0)).collect()
}

/// As in a [`DueRecheck`], if the finding is a bug.
fn task_for_workers(
    sql: &mut Sql,
    own: &OwnFinding,
) -> Result<Option<Result<RecheckTask, &'static str>>, Error> {
    match task(sql, own) {
        Ok(None) => Ok(None),
        Ok(Some(task)) if is_shallow(&task, TASK_DEPTH_MAX) => Ok(Some(Ok(task))),
        Ok(Some(_)) | Err(Error::Inconsistent(_)) => {
            Ok(Some(Err("its record cannot be read, or is nested too deeply")))
        }
        Err(error) => Err(error),
    }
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
    let ask = |&campaign| (campaign, sql.later(query, values![campaign, &*own.id.0]));
    let (asked, mut history) = (Vec::from_iter(own.campaigns.iter().map(ask)), Vec::new());
    sql.flush()?;
    for (campaign, row) in asked {
        let (build_id, Json(Goal { profile, .. }), Json(finding)) = row.one()?;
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
