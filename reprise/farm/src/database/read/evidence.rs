//! The evidence that the farm has of a finding.

use super::results::guided_plans;
use super::{catalog, tally};
use crate::api::{FarmId, FindingSummary, is_shallow, whole_name};
use crate::database::grouper::from_gaps;
use crate::database::sql::{Json, Packed, Sql, values};
use crate::database::{Database, Error};
use reprise_campaign::recheck::{
    Covered, Evidence, Exhibit, Occurrence, RecordedFailures, Records, occurrence_name,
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
/// The farm verifies a fix with so many recorded failures, or as many as fit in so many bytes.
const VERIFIED_FAILURES_MAX: usize = 4096;
const VERIFIED_BYTES_MAX: usize = 8 << 20;

impl Database {
    /// Every campaign that has had a finding, the latest first.
    pub fn occurrences_of(&self, id: &FindingId) -> Result<Vec<FarmId>, Error> {
        let query =
            "SELECT campaign FROM findings WHERE id = $1 AND system <> '' ORDER BY campaign DESC";
        self.pool.ask(|sql| sql.rows(query, values![&*id.0]))
    }
}

/// An occurrence in brief.
pub(super) struct Brief {
    pub summary: FindingSummary,
    /// As in an [`Occurrence`].
    pub name: String,
    pub build_id: BuildId,
    /// Whether its campaign had passed, until a late failure came.
    pub is_late: bool,
}

/// What the campaigns of one system and package have recorded.
pub(super) struct FarmRecords<'a> {
    pub sql: &'a mut Sql,
    pub catalog: &'a Catalog,
}

impl FarmRecords<'_> {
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
            for (id, build_id, Json(State { nonce, had_passed, has_passed }), Json(catalog)) in read
            {
                if let Some(catalog) = catalog {
                    is_same_system = self.catalog.is_of_same_system(&catalog);
                }
                campaigns.extend(
                    is_same_system.then(|| {
                        (id, (whole_name(id, nonce), build_id, had_passed && !has_passed))
                    }),
                );
            }
        }
        let brief = |(campaign, Json(summary)): (_, Json<FindingSummary>)| {
            let (name, build_id, is_late) = campaigns.get(&campaign)?.clone();
            let name = occurrence_name(&name, &summary.id);
            Some(Brief { summary: FindingSummary { campaign, ..summary }, name, build_id, is_late })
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
        let query = "SELECT campaign, summary FROM findings WHERE id = $1 AND system = $2
                     ORDER BY campaign DESC";
        let rows = self.sql.rows(query, values![&*id.0, &*self.catalog.system])?;
        let briefs = self.briefs(rows)?;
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

/// A finding, as a worker needs it to judge another build.
pub(crate) struct Case {
    /// The build that gave its plan.
    pub build_id: BuildId,
    pub task: RecheckTask,
    /// The evidence in the task's sample.
    pub covered: Covered,
    /// All that there was, whether there was room for it or not.
    pub known: Covered,
    /// The occurrences in that which are not of the branch.
    pub elsewhere: BTreeSet<String>,
    /// How many failures there was no room for.
    pub left_out: u64,
}

impl Case {
    /// A finding as the campaign `example` had it, without evidence, if it is a bug.
    pub fn of(sql: &mut Sql, id: &FindingId, example: FarmId) -> Result<Option<Case>, Error> {
        let query = "SELECT campaign, summary FROM findings WHERE campaign = $1 AND id = $2";
        let (rows, catalog) = (sql.rows(query, values![example, &*id.0])?, &catalog(sql, example)?);
        let mut records = FarmRecords { sql, catalog };
        let briefs = records.briefs(rows)?;
        let task = RecheckTask::of(&records.in_full(&briefs)?);
        Ok(task.filter(|it| is_shallow(it, TASK_DEPTH_MAX)).map(|task| {
            let (covered, known, elsewhere, left_out) = Default::default();
            Case { build_id: briefs[0].build_id.clone(), task, covered, known, elsewhere, left_out }
        }))
    }

    /// Whether a finding has failures beyond the `known` ones: in a branch's finished campaigns, if one
    /// is given, or else in any.
    pub fn has_grown(
        sql: &mut Sql,
        (id, example): (&FindingId, FarmId),
        known: &Covered,
        branch: Option<&str>,
    ) -> Result<bool, Error> {
        let query = r#"SELECT campaign, summary FROM findings JOIN progress USING (campaign)
                       JOIN campaigns ON campaigns.id = campaign WHERE findings.id = $1
                       AND ($2 = '' OR (branch = $2 AND state NOT LIKE '%"finished":null%'))"#;
        let rows = sql.rows(query, values![&*id.0, branch.unwrap_or_default()])?;
        let catalog = &catalog(sql, example)?;
        let briefs = FarmRecords { sql, catalog }.briefs(rows)?;
        Ok(briefs.iter().any(|it| !known.includes(&it.name, it.summary.seeds)))
    }

    /// As [`Case::of`], with its evidence from every branch, since a fix on `branch` closes it on others too.
    pub fn with_evidence(
        sql: &mut Sql,
        id: &FindingId,
        example: FarmId,
        branch: &str,
    ) -> Result<Option<Case>, Error> {
        let Some(mut case) = Case::of(sql, id, example)? else { return Ok(None) };
        let catalog = &catalog(sql, example)?;
        let mut records = FarmRecords { sql, catalog };
        let mut evidence = Evidence::read(&mut records, id)?;
        let own = Vec::from_iter(evidence.occurrences().filter(|it| it.finding.id == *id));
        case.task.seen_on = own.iter().map(|it| (it.build_id.clone(), it.finding.seeds)).collect();
        // A recheck shows a finding even under a profile whose seeds cannot meet it.
        let searched = own.iter().find(|it| it.finding.seeds > 0 && it.campaign <= example);
        if let Some(searched) = searched {
            case.task.profile.clone_from(&searched.profile);
        }

        case.known.add(evidence.occurrences());
        let sizes = Vec::from_iter(evidence.0.iter().map(|it| it.runs()));
        case.task.sample = as_much_as_fits(&mut evidence, &mut records)?;
        case.left_out = (sizes.iter().sum::<usize>() - evidence.runs()) as u64;
        // Hunts go on rechecking an occurrence of which this runs less than they would.
        let is_covered =
            |(it, size): &(&Exhibit<_>, usize)| it.runs() >= RecheckTask::SAMPLE_MAX.min(*size);
        case.covered
            .add(evidence.0.iter().zip(sizes).filter(is_covered).map(|it| &it.0.occurrence));

        let query = "SELECT id FROM campaigns WHERE id = ANY($1) AND branch <> $2";
        let ids = Vec::from_iter(evidence.occurrences().map(|it| i64::from(it.campaign.0)));
        let others = BTreeSet::<FarmId>::from_iter(sql.rows(query, values![ids, branch])?);
        let elsewhere = evidence.occurrences().filter(|it| others.contains(&it.campaign));
        case.elsewhere = elsewhere.map(|it| it.name.clone()).collect();
        Ok(Some(case).filter(|it| is_shallow(&it.task, TASK_DEPTH_MAX)))
    }
}

/// Shortens the evidence until a task can carry it.
fn as_much_as_fits(
    evidence: &mut Evidence<FarmId>,
    records: &mut FarmRecords<'_>,
) -> Result<Vec<RecordedFailures>, Error> {
    let mut runs_max = VERIFIED_FAILURES_MAX + evidence.0.iter().filter(|it| it.has_plan).count();
    loop {
        evidence.shorten(runs_max);
        let (mut pages, mut bytes) = (Vec::new(), 0);
        for page in evidence.pages(records) {
            let page = page?;
            bytes += serde_json::to_vec(&page).expect("plans are plain data").len();
            if bytes > VERIFIED_BYTES_MAX {
                break;
            }
            pages.push(page);
        }
        if bytes <= VERIFIED_BYTES_MAX {
            return Ok(pages);
        }
        runs_max = pages.iter().map(RecordedFailures::runs).sum::<usize>().max(evidence.runs() / 2);
    }
}
