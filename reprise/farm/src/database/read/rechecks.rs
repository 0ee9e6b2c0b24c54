//! The rechecks with which a campaign begins: those that were submitted with it, and those of its
//! owner's other findings on this farm, since a state directory in CI starts empty. A standing hunt also
//! has those of its branch.
//!
//! This may read a long history, so it is done before the write lock is taken.

use super::colleagues;
use super::evidence::{Brief, FarmRecords, TASK_DEPTH_MAX};
use crate::api::{DAY, FarmId, FindingSummary, Source, Submission, digest, is_shallow};
use crate::database::sql::{Json, Later, Sql, values};
use crate::database::state::{Progress, millis};
use crate::database::tracking::{Ancestry, fixes_on, verified_fix};
use crate::database::{Error, Settings};
use reprise_campaign::recheck::{
    AcceptedFix, Backlog, FailureSource, Occurrence, OnFarm, Passes, Records,
};
use reprise_campaign::{Profile, Recheck, RecheckTask};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;
use reprise_plan::Catalog;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// The farm makes the tasks of so many findings at a time. A campaign's first may be of closed ones.
pub(crate) const RECHECKS_AT_ONCE: usize = 64;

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
    /// The latest first.
    occurrences: Vec<Brief>,
    /// The latest campaign that has rechecked it since, if any has.
    rechecked_in: Option<FarmId>,
    /// The build on which the owner had verified a fix of all those by then.
    gone_on: Option<BuildId>,
}

/// A fix that holds for a hunt.
struct Fixed {
    fix: AcceptedFix,
    /// Otherwise the farm has verified it, on a commit that the hunt's contains.
    is_owners: bool,
}

impl Brief {
    fn has_passed_on(&self, fixed: &Option<Fixed>) -> bool {
        fixed
            .as_ref()
            .is_some_and(|fixed| fixed.fix.passes.includes(&self.name, self.summary.seeds))
    }
}

impl OwnFinding {
    fn seen_in(&self) -> FarmId {
        self.occurrences[0].summary.campaign
    }

    fn on_farm(&self) -> OnFarm {
        let late = self.occurrences.iter().filter(|it| it.is_late).map(|it| &*it.name);
        OnFarm::of(self.occurrences.iter().map(|it| (&*it.name, it.summary.seeds))).with_late(late)
    }

    /// The build on which the owner has verified a fix of all its failures. A state directory knows that
    /// best, and one that is empty relies on what the last has told the farm.
    fn verified_by_owner(&self, submitted: Option<&RecheckTask>) -> Option<AcceptedFix> {
        let all = self.occurrences.iter().map(|brief| (brief.name.clone(), brief.summary.seeds));
        let passes = Passes(all.collect());
        let mut build = &self.gone_on;
        if let Some(task) = submitted {
            let passed = task.verified.as_ref()?;
            if passes.0.iter().all(|(name, &failures)| passed.includes(name, failures)) {
                build = &task.gone_on;
            }
        }
        Some(AcceptedFix { build: build.clone()?, passes })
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
    let query = "SELECT id FROM tracked_findings JOIN followed USING (system, branch)
                 WHERE system = $1 AND closed > 0";
    let fixed = BTreeSet::<String>::from_iter(sql.rows(query, values![&*catalog.system])?);
    let is_standing = source.as_ref().is_some_and(|source| source.is_standing);

    let ancestry = &mut Ancestry::of(&catalog.system).with(source.as_ref());
    let findings = match goal.recheck {
        true => own_findings(sql, owner, (submission, ancestry), settings)?,
        false => Vec::new(),
    };
    let (mut due, mut added) = (DueRechecks::default(), 0);
    for own in findings {
        let (seen_in, finding) = (own.seen_in(), own.id.clone());
        let submitted = submitted.remove(&finding);
        // More failures may come, which `verify` has not run.
        let may_grow = own.occurrences.iter().any(|it| !it.is_finished);
        let is_here = own.occurrences.iter().any(|it| it.build_id == *build_id)
            || submitted.iter().flat_map(|it| &it.seen_on).any(|(build, _)| build == build_id);
        let closing = match (own.verified_by_owner(submitted), source) {
            _ if may_grow || is_here => None,
            (Some(fix), _) => Some(Fixed { fix, is_owners: true }),
            (None, Some(source)) if fixed.contains(&finding.0) => {
                let fix =
                    verified_fix(sql, (catalog, &finding), seen_in, (&source.commit, ancestry))?;
                fix.map(|fix| Fixed { fix, is_owners: false })
            }
            (None, _) => None,
        };
        if submitted.is_none() && added >= RECHECKS_AT_ONCE {
            let has_passed = own.occurrences.iter().all(|it| it.has_passed_on(&closing));
            due.later.extend((!has_passed).then_some((finding, seen_in)));
            continue;
        }
        // The standing hunt has the time to run all that a fix has passed, on each later build.
        let runs_all = is_standing && closing.as_ref().is_none_or(|it| it.fix.build != *build_id);
        let task = task(&mut FarmRecords { sql, catalog }, &own, (closing, runs_all), submitted);
        let Some(task) = for_workers(task)? else { continue };
        added += usize::from(submitted.is_none());
        due.first.push(DueRecheck { seen_in, finding, task });
    }
    due.first.extend(submitted.into_iter().map(|(finding, task)| DueRecheck {
        seen_in: FarmId(0),
        finding,
        task: Ok(task.clone()),
    }));
    if let Some(source) = source.as_ref().filter(|_| goal.recheck && !is_standing) {
        colleagues::add_spot_checks(sql, (owner, submission), (source, ancestry), &mut due)?;
    }
    due.first.retain(|due| !due.task.as_ref().is_ok_and(|task| task.is_needless_for(goal)));
    RecheckTask::share_budget(due.first.iter_mut().flat_map(|due| &mut due.task), goal);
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
    let query = "SELECT campaign, summary FROM findings WHERE id = $1 AND campaign <= $2 AND (
                     SELECT owner = $3 OR (branch = $4 AND branch <> '') FROM campaigns
                     WHERE campaigns.id = campaign)";
    let branch = progress.source.as_ref().filter(|it| it.is_standing).map_or("", |it| &it.branch);
    let rows = sql.rows(query, values![&*name, seen_in, &*progress.owner, branch])?;
    let mut records = FarmRecords { sql, catalog };
    let Some(own) = by_finding(&mut records, rows)?.pop() else { return Ok(None) };
    let Some(mut task) = for_workers(task(&mut records, &own, (None, false), None))? else {
        return Ok(None);
    };
    // The campaign may have another recheck under the present name, with only the earlier failures.
    if let Ok(task) = &mut task {
        task.finding.id = finding.clone();
    }
    Ok(Some(DueRecheck { seen_in, finding, task }))
}

/// Takes the next parts out of the backlog of a campaign's recheck.
pub(crate) fn next_parts(
    sql: &mut Sql,
    catalog: &Catalog,
    (recheck, seen_in): (&mut Recheck, FarmId),
) -> Result<Vec<DueRecheck>, Error> {
    let records = &mut FarmRecords { sql, catalog };
    let parts = match recheck.next_parts(RECHECKS_AT_ONCE, records, named_occurrence) {
        Ok(parts) => parts.into_iter().map(|it| Ok(Some(it))).collect(),
        Err(error) => vec![Err(error)],
    };
    let tasks = parts.into_iter().filter_map(|part| for_workers(part).transpose());
    tasks.map(|task| Ok(DueRecheck { seen_in, finding: recheck.id.clone(), task: task? })).collect()
}

fn named_occurrence(
    records: &mut FarmRecords<'_>,
    name: &str,
) -> Result<Option<Occurrence<FarmId>>, Error> {
    let (campaign_name, id) = name.split_once('/').unwrap_or_default();
    let (Some(campaign), Ok(id)) = (FarmId::of_whole_name(campaign_name), id.parse()) else {
        return Ok(None);
    };
    let Some(id) = present_name(records.sql, &id, campaign)? else { return Ok(None) };
    let query = "SELECT campaign, summary FROM findings WHERE campaign = $1 AND id = $2";
    let rows = records.sql.rows(query, values![campaign, &*id])?;
    let mut briefs = records.briefs(rows)?;
    // After a restore, the number may be another campaign's.
    briefs.retain(|it| it.name.starts_with(campaign_name));
    Ok(records.in_full(&briefs)?.pop())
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
    (Submission { catalog, source, .. }, ancestry): (&Submission, &mut Ancestry),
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
    let query = "SELECT campaign, summary FROM findings WHERE campaign = ANY($1)";
    let campaigns = Vec::from_iter(commits.keys().map(|id| i64::from(id.0)));
    let mut rows: Rows = sql.rows(query, values![campaigns])?;
    let mut here = BTreeSet::new();
    for (campaign, Json(summary)) in &rows {
        let is_elsewhere = match (source, &*commits[campaign]) {
            (None, _) | (_, "") => false,
            (Some(it), other) => ancestry.contains(sql, &it.commit.id, other)? == Some(false),
        };
        here.extend((!is_elsewhere).then(|| summary.id.clone()));
    }
    rows.retain(|(_, Json(it))| here.contains(&it.id));
    if let Some(source @ Source { is_standing: true, .. }) = source {
        rows.extend(findings_of_branch(sql, &catalog.system, source)?);
    }

    let mut findings = by_finding(&mut FarmRecords { sql, catalog }, rows)?;
    let query = r#"SELECT campaign, CASE still_fails WHEN 0 THEN recheck ELSE '' END FROM rechecks
                   WHERE finding = $1 AND seen_in = $2 AND recheck LIKE '%"error":null}'
                       AND (SELECT owner FROM campaigns WHERE id = campaign) = $3
                   ORDER BY campaign DESC LIMIT 1"#;
    let ask = |it: &OwnFinding| sql.later(query, values![&*it.id.0, it.seen_in(), owner]);
    let latest: Vec<Later<(FarmId, String)>> = findings.iter().map(ask).collect();
    sql.flush()?;
    for (own, latest) in findings.iter_mut().zip(latest) {
        if let Some((campaign, recheck)) = latest.rows()?.pop() {
            own.rechecked_in = Some(campaign);
            let holds = |it: &Recheck| {
                it.is_closed_by_user() && it.on_farm.failures() >= own.on_farm().failures()
            };
            own.gone_on =
                serde_json::from_str(&recheck).ok().filter(holds).and_then(|it| it.gone_on);
        }
    }
    findings.sort_by_key(|it| (it.gone_on.is_some(), it.rechecked_in));
    Ok(findings)
}

/// An owner's failures of a finding, up to those of the campaign `seen_in`.
pub(crate) fn own_failures(
    sql: &mut Sql,
    owner: &str,
    (finding, seen_in): (&FindingId, FarmId),
) -> Result<OnFarm, Error> {
    let query = "SELECT campaign, summary FROM findings JOIN campaigns ON campaigns.id = campaign
                 WHERE findings.id = $1 AND campaign <= $2 AND owner = $3";
    let rows = sql.rows(query, values![&*finding.0, seen_in, owner])?;
    let catalog = &catalog(sql, seen_in)?;
    let own = by_finding(&mut FarmRecords { sql, catalog }, rows)?;
    Ok(own.first().map(OwnFinding::on_farm).unwrap_or_default())
}

/// Occurrences, each with its campaign.
type Rows = Vec<(FarmId, Json<FindingSummary>)>;

/// The findings that have these occurrences, without those of other systems.
fn by_finding(records: &mut FarmRecords<'_>, rows: Rows) -> Result<Vec<OwnFinding>, Error> {
    let mut findings = BTreeMap::<_, BTreeMap<_, _>>::new();
    for brief in records.briefs(rows)? {
        findings.entry(brief.summary.id.clone()).or_default().insert(brief.summary.campaign, brief);
    }
    let own = |(id, occurrences): (_, BTreeMap<_, _>)| {
        let occurrences = occurrences.into_values().rev().collect();
        OwnFinding { id, occurrences, rechecked_in: None, gone_on: None }
    };
    Ok(findings.into_iter().map(own).collect())
}

/// As in a [`DueRecheck`], if the finding is a bug.
pub(super) fn for_workers(
    task: Result<Option<RecheckTask>, Error>,
) -> Result<Option<Result<RecheckTask, &'static str>>, Error> {
    match task {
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

/// The occurrences on a branch of its findings, whoever has had them. Any commit may undo a fix.
fn findings_of_branch(
    sql: &mut Sql,
    system: &str,
    Source { branch, .. }: &Source,
) -> Result<Rows, Error> {
    let query = "SELECT id FROM tracked_findings WHERE system = $1 AND branch = $2 AND closed = 0
                 ORDER BY recency DESC LIMIT $3";
    let mut ids = sql.rows(query, values![system, &**branch, Submission::RECHECKS_MAX])?;
    ids.extend(fixes_on(sql, (system, branch))?);
    let query = "SELECT campaign, summary FROM findings JOIN campaigns ON campaigns.id = campaign
                 WHERE findings.id = $1 AND campaigns.system = $2 AND branch = $3";
    let mut rows = Rows::new();
    for id in ids {
        rows.append(&mut sql.rows(query, values![&*id, system, &**branch])?);
    }
    Ok(rows)
}

/// The recheck of a finding, if it is a bug, with the failures here and in the state directory that has
/// `submitted` a task. Those that have passed on a fix get only a spot check, unless it `runs_all`.
fn task(
    records: &mut FarmRecords<'_>,
    own: &OwnFinding,
    (fixed, runs_all): (Option<Fixed>, bool),
    submitted: Option<&RecheckTask>,
) -> Result<Option<RecheckTask>, Error> {
    let (passed, due) =
        own.occurrences.iter().partition(|brief| !runs_all && brief.has_passed_on(&fixed));
    let Some(mut task) = sampled_task(records, due, passed)? else {
        return Ok(submitted.cloned());
    };
    let mut submitted = submitted.cloned();
    if let Some(Fixed { fix, is_owners }) = fixed {
        if let Some(submitted) = &mut submitted {
            submitted.excuse(&fix.passes);
        }
        // A worker has no use for what has passed.
        (task.gone_on, task.verified) = (Some(fix.build), is_owners.then(Passes::default));
    }
    task.on_farm = own.on_farm();
    // The plans that were kept with a fix need none of the builds that failed.
    let kept = submitted.iter().flat_map(|task| &task.sample).filter(|some| some.is_spot_check);
    let kept = BTreeSet::from_iter(kept.map(|some| &some.occurrence));
    task.sample.retain(|some| !(some.is_spot_check && kept.contains(&some.occurrence)));
    submitted.into_iter().for_each(|submitted| task.merge(submitted));
    Ok(Some(task))
}

/// The recheck of a finding, if it is a bug. It runs all of the occurrences that are `due`, and makes a spot
/// check of the `others`. Each list has the latest first.
pub(super) fn sampled_task(
    records: &mut FarmRecords<'_>,
    due: Vec<&Brief>,
    others: Vec<&Brief>,
) -> Result<Option<RecheckTask>, Error> {
    let mut all = [&due[..], &others].concat();
    all.sort_by_key(|brief| Reverse(brief.summary.campaign));
    let rank = |brief: &&Brief| (brief.summary.ignored, !brief.summary.shrunk);
    let searched = all.iter().copied().filter(|brief| brief.summary.seeds > 0).min_by_key(rank);
    let best = all.iter().copied().min_by_key(rank).into_iter().chain(searched);
    let Some(mut task) = RecheckTask::of(&records.in_full(best)?) else { return Ok(None) };
    task.seen_on = all.iter().map(|brief| (brief.build_id.clone(), brief.summary.seeds)).collect();
    let query = "SELECT id FROM campaigns JOIN followed USING (system, branch) WHERE id = ANY($1)";
    let ids = Vec::from_iter(all.iter().map(|brief| i64::from(brief.summary.campaign.0)));
    let followed = BTreeSet::<FarmId>::from_iter(records.sql.rows(query, values![ids])?);
    let source = |brief: &Brief| match brief.summary.inherited {
        true => FailureSource::Inherited,
        false if followed.contains(&brief.summary.campaign) => {
            FailureSource::Followed(brief.build_id.clone())
        }
        false => FailureSource::Build(brief.build_id.clone()),
    };
    task.sources = all.iter().map(|brief| (brief.name.clone(), source(brief))).collect();
    task.backlog = Backlog::of(due.iter().map(|brief| (&*brief.name, brief.summary.seeds)));
    for (briefs, is_spot_check) in [(due, false), (others, true)] {
        let (history, first) = (enough_for_a_sample(records, briefs)?, task.sample.len());
        task.take_sample(&history, |campaign, seeds| records.with_plans(campaign, seeds))?;
        task.sample[first..].iter_mut().for_each(|some| some.is_spot_check = is_spot_check);
    }
    Ok(Some(task))
}

/// Reads the latest of these occurrences until they have a sample's worth of different failures, and
/// the first that has a shrunk plan. There may be thousands, so those that add nothing are not read.
fn enough_for_a_sample(
    records: &mut FarmRecords<'_>,
    occurrences: Vec<&Brief>,
) -> Result<Vec<Occurrence<FarmId>>, Error> {
    let failing = Vec::from_iter(occurrences.iter().copied().filter(|it| it.summary.seeds > 0));
    let (mut history, mut failures) = (Vec::new(), BTreeSet::new());
    for some in failing.chunks(RecheckTask::SAMPLE_MAX) {
        if failures.len() >= RecheckTask::SAMPLE_MAX {
            break;
        }
        for read in records.in_full(some.iter().copied())? {
            let profile = digest(Profile::text(&read.profile).unwrap_or_default().as_bytes());
            failures.extend(read.finding.sample.iter().map(|&seed| (profile, seed)));
            history.push(read);
        }
    }
    let shrunk =
        occurrences.into_iter().rev().filter(|it| it.summary.shrunk && !it.summary.ignored);
    history.extend(records.in_full(shrunk.take(1))?);
    history.sort_by_key(|it| Reverse(it.campaign));
    history.dedup_by_key(|it| it.campaign);
    Ok(history)
}
