//! The evidence that the farm has of a finding.

use super::results::guided_plans;
use super::{catalog, tally};
use crate::api::{FarmId, FindingSummary, is_shallow, whole_name};
use crate::database::grouper::from_gaps;
use crate::database::sql::{Json, Packed, Sql, values};
use crate::database::tracking::Results;
use crate::database::{Database, Error};
use reprise_campaign::recheck::{
    Evidence, Exhibit, Occurrence, RecordedFailures, Records, occurrence_name,
};
use reprise_campaign::{Goal, Recheck, RecheckTask};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;
use reprise_plan::{Catalog, Plan, Seed};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};

/// A deeper task could not be read within a worker's reply. Earlier versions stored such plans.
pub(super) const TASK_DEPTH_MAX: usize = 116;
/// Catalogs may be large, so only those of so many campaigns are read together.
const CATALOGS_AT_ONCE: usize = 256;
/// One job has room for so many recorded failures, or as many as fit in so many bytes.
const JOB_FAILURES_MAX: usize = 4096;
const JOB_BYTES_MAX: usize = 8 << 20;

impl Database {
    /// Every campaign that has had a finding, the latest first.
    pub fn occurrences_of(&self, id: &FindingId) -> Result<Vec<FarmId>, Error> {
        let query =
            "SELECT campaign FROM findings WHERE id = $1 AND system <> '' ORDER BY campaign DESC";
        self.pool.ask(|sql| sql.rows(query, values![&*id.0]))
    }
}

/// An occurrence in brief.
pub(crate) struct Brief {
    pub summary: FindingSummary,
    /// As in an [`Occurrence`].
    pub name: String,
    pub build_id: BuildId,
    /// Whether its campaign had passed, until a late failure came.
    pub is_late: bool,
    /// Whether its campaign has finished.
    pub is_finished: bool,
}

/// What the campaigns of one system and package have recorded.
pub(super) struct FarmRecords<'a> {
    pub sql: &'a mut Sql,
    pub catalog: &'a Catalog,
}

impl FarmRecords<'_> {
    /// Every occurrence of a finding, the latest first.
    fn briefs_of(&mut self, id: &FindingId) -> Result<Vec<Brief>, Error> {
        let query = "SELECT campaign, summary FROM findings WHERE id = $1 AND system = $2
                     ORDER BY campaign DESC";
        let rows = self.sql.rows(query, values![&*id.0, &*self.catalog.system])?;
        self.briefs(rows)
    }

    /// Those of these rows of `findings` that are of its system, in the same order.
    pub fn briefs(
        &mut self,
        rows: Vec<(FarmId, Json<FindingSummary>)>,
    ) -> Result<Vec<Brief>, Error> {
        #[derive(Default, Deserialize)]
        #[serde(default)]
        struct State {
            nonce: u32,
            had_passed: bool,
            has_passed: bool,
            finished: Option<i64>,
        }
        // Most campaigns have the catalog of the one before, which is then not sent again.
        let query = "SELECT id, build, state,
                         CASE WHEN catalog = lag(catalog) OVER (ORDER BY id) THEN 'null' ELSE catalog END
                     FROM campaigns JOIN progress ON campaign = id WHERE id = ANY($1) ORDER BY id";
        let ids = BTreeSet::from_iter(rows.iter().map(|(campaign, _)| i64::from(campaign.0)));
        let (mut campaigns, mut is_same_system) = (BTreeMap::new(), false);
        for some in Vec::from_iter(ids).chunks(CATALOGS_AT_ONCE) {
            let read: Vec<(FarmId, BuildId, _, _)> =
                self.sql.rows(query, values![some.to_vec()])?;
            for (id, build_id, Json::<State>(state), Json(catalog)) in read {
                if let Some(catalog) = catalog {
                    is_same_system = self.catalog.is_of_same_system(&catalog);
                }
                if is_same_system {
                    campaigns.insert(id, (build_id, state));
                }
            }
        }
        let brief = |(campaign, Json(summary)): (_, Json<FindingSummary>)| {
            let (build_id, state) = campaigns.get(&campaign)?;
            Some(Brief {
                name: occurrence_name(&whole_name(campaign, state.nonce), &summary.id),
                summary: FindingSummary { campaign, ..summary },
                build_id: build_id.clone(),
                is_late: state.had_passed && !state.has_passed,
                is_finished: state.finished.is_some(),
            })
        };
        Ok(rows.into_iter().filter_map(brief).collect())
    }

    pub fn in_full<'a>(
        &mut self,
        briefs: impl IntoIterator<Item = &'a Brief>,
    ) -> Result<Vec<Occurrence<FarmId>>, Error> {
        let query = "SELECT goal, finding FROM findings JOIN campaigns ON campaigns.id = campaign
                     WHERE campaign = $1 AND findings.id = $2";
        let ask = |it: &'a Brief| {
            (it, self.sql.later(query, values![it.summary.campaign, &*it.summary.id.0]))
        };
        let (asked, mut history) = (Vec::from_iter(briefs.into_iter().map(ask)), Vec::new());
        self.sql.flush()?;
        for (Brief { summary, name, build_id, .. }, row) in asked {
            let (Json(Goal { profile, .. }), Json(finding)) = row.one()?;
            let (campaign, name, build_id) = (summary.campaign, name.clone(), build_id.clone());
            history.push(Occurrence { campaign, name, build_id, profile, finding });
        }
        Ok(history)
    }
}

impl Records for FarmRecords<'_> {
    type Campaign = FarmId;
    type Error = Error;

    fn occurrences(&mut self, id: &FindingId) -> Result<Vec<Occurrence<FarmId>>, Error> {
        let briefs = self.briefs_of(id)?;
        self.in_full(&briefs)
    }

    fn failed_rechecks(&mut self, campaign: FarmId) -> Result<Vec<Recheck>, Error> {
        let query = r#"SELECT recheck FROM rechecks
                       WHERE campaign = $1 AND recheck NOT LIKE '%"remaining":[],%'"#;
        Ok(self.sql.rows(query, values![campaign])?.into_iter().map(|Json(it)| it).collect())
    }

    fn seeds(&mut self, of: &Occurrence<FarmId>) -> Result<Vec<Seed>, Error> {
        let query = "SELECT members FROM findings WHERE campaign = $1 AND id = $2";
        let Packed(gaps) = self.sql.one(query, values![of.campaign, &*of.finding.id.0])?;
        let mut seeds = from_gaps(gaps);
        if of.finding.ignored {
            let totals = tally(self.sql, of.campaign)?.totals;
            seeds.extend(totals.also_showing(&of.finding.recorded_type()).1);
        }
        Ok(seeds)
    }

    fn with_plans(
        &mut self,
        campaign: FarmId,
        seeds: &[Seed],
    ) -> Result<Vec<(Seed, Option<Plan>)>, Error> {
        let mut plans = guided_plans(self.sql, campaign, seeds.iter().copied())?;
        Ok(seeds.iter().map(|seed| (*seed, plans.remove(seed))).collect())
    }
}

/// Every occurrence of a finding that is of the same system as the campaign `example`.
pub(crate) fn briefs_of(
    sql: &mut Sql,
    id: &FindingId,
    example: FarmId,
) -> Result<Vec<Brief>, Error> {
    let catalog = &catalog(sql, example)?;
    FarmRecords { sql, catalog }.briefs_of(id)
}

/// A finding, as a worker needs it to judge another build.
pub(crate) struct Case {
    /// The build that gave its plan.
    pub build_id: BuildId,
    pub task: RecheckTask,
    /// What the task's sample has of each occurrence that is still to be run.
    pub reruns: Vec<Rerun>,
}

/// A row of the table `reruns`.
pub(crate) struct Rerun {
    pub occurrence: String,
    pub failures: u64,
    pub unrun: u64,
    pub is_elsewhere: bool,
    /// In order.
    pub seeds: Vec<Seed>,
}

impl Case {
    /// A finding as the campaign `example` had it, without evidence, if it is a bug.
    pub fn of(sql: &mut Sql, id: &FindingId, example: FarmId) -> Result<Option<Case>, Error> {
        let query = "SELECT campaign, summary FROM findings WHERE campaign = $1 AND id = $2";
        let (rows, catalog) = (sql.rows(query, values![example, &*id.0])?, &catalog(sql, example)?);
        let mut records = FarmRecords { sql, catalog };
        let briefs = records.briefs(rows)?;
        let task = RecheckTask::of(&records.in_full(&briefs)?);
        let case = |task| Case { build_id: briefs[0].build_id.clone(), task, reruns: Vec::new() };
        Ok(task.filter(|task| is_shallow(task, TASK_DEPTH_MAX)).map(case))
    }

    /// As [`Case::of`], with as much as fits of the evidence that is not among the `results`. That is of
    /// every branch, since a fix on `branch` closes the finding on others too.
    pub(in crate::database) fn with_evidence(
        sql: &mut Sql,
        (id, example): (&FindingId, FarmId),
        branch: &str,
        results: &Results,
    ) -> Result<Option<Case>, Error> {
        let Some(mut case) = Case::of(sql, id, example)? else { return Ok(None) };
        let (catalog, passed) = (&catalog(sql, example)?, results.seeds(sql)?);
        let mut records = FarmRecords { sql, catalog };
        let mut evidence = Evidence::read(&mut records, id)?;
        let own = Vec::from_iter(evidence.occurrences().filter(|it| it.finding.id == *id));
        case.task.seen_on = own.iter().map(|it| (it.build_id.clone(), it.finding.seeds)).collect();
        // A recheck shows a finding even under a profile whose seeds cannot meet it.
        let searched = own.iter().find(|it| it.finding.seeds > 0 && it.campaign <= example);
        if let Some(searched) = searched {
            case.task.profile.clone_from(&searched.profile);
        }

        evidence.0.retain_mut(|Exhibit { occurrence, seeds, .. }| {
            if let Some(passed) = passed.get(&occurrence.name) {
                seeds.retain(|seed| !passed.contains(seed));
            }
            !results.settled.includes(&occurrence.name, occurrence.finding.seeds)
        });
        case.task.sample = as_much_as_fits(&evidence, &mut records)?;

        let query = "SELECT id FROM campaigns WHERE id = ANY($1) AND branch <> $2";
        let ids = Vec::from_iter(evidence.occurrences().map(|it| i64::from(it.campaign.0)));
        let elsewhere = BTreeSet::<FarmId>::from_iter(sql.rows(query, values![ids, branch])?);
        for exhibit @ Exhibit { occurrence, .. } in &evidence.0 {
            let pages = case.task.sample.iter().filter(|page| page.occurrence == occurrence.name);
            let failures = pages.clone().flat_map(|page| &page.failures);
            case.reruns.push(Rerun {
                occurrence: occurrence.name.clone(),
                failures: occurrence.finding.seeds,
                unrun: (exhibit.runs() - pages.map(RecordedFailures::runs).sum::<usize>()) as u64,
                is_elsewhere: elsewhere.contains(&occurrence.campaign),
                seeds: BTreeSet::from_iter(failures.map(|(seed, _)| *seed)).into_iter().collect(),
            });
        }
        Ok(Some(case).filter(|it| is_shallow(&it.task, TASK_DEPTH_MAX)))
    }
}

/// The first of the evidence that a task can carry. That is never nothing, so each job gets further.
fn as_much_as_fits(
    evidence: &Evidence<FarmId>,
    records: &mut FarmRecords<'_>,
) -> Result<Vec<RecordedFailures>, Error> {
    let size = |page: &RecordedFailures| serde_json::to_vec(page).expect("it is plain data").len();
    let (mut pages, mut failures, mut bytes) = (Vec::new(), 0, 0);
    for page in evidence.pages(records) {
        let mut page = page?;
        page.failures.truncate(JOB_FAILURES_MAX - failures);
        while bytes + size(&page) > JOB_BYTES_MAX && page.failures.len() > 1 {
            page.failures.pop();
        }
        failures += page.failures.len();
        bytes += size(&page);
        pages.push(page);
        if failures >= JOB_FAILURES_MAX || bytes >= JOB_BYTES_MAX {
            break;
        }
    }
    Ok(pages)
}
