//! What one campaign has found.

use super::{accounted, failing, progress, status, tally};
use crate::api::{Confirmation, FarmId, FindingView, GateStage, Results, Status};
use crate::database::sql::{Json, Packed, Sql, values};
use crate::database::{Database, Error};
use rangemap::RangeSet;
use reprise_campaign::{Finding, Import, Label, Recheck, SeedRange, Tally};
use reprise_driver::triage::FindingId;
use reprise_plan::{Catalog, Plan, Seed};
use std::collections::BTreeMap;

/// Even so many of the largest plans fit in one answer.
const PLANS_PER_PAGE: u64 = 200;

impl Database {
    /// The latest campaign that a user has submitted, and not the farm for a branch that they follow.
    pub fn latest_campaign_of(&self, owner: &str) -> Result<Option<Status>, Error> {
        let query = "SELECT id FROM campaigns WHERE owner = $1 AND system <> ''
                     AND key NOT LIKE 'standing/%' ORDER BY id DESC LIMIT 1";
        self.pool
            .read(|sql| sql.maybe(query, values![owner])?.map(|id| status(sql, id)).transpose())
    }

    /// How a campaign stands.
    pub fn status(&self, id: FarmId) -> Result<Status, Error> {
        self.pool.ask(|sql| status(sql, id))
    }

    /// Every seed of a campaign that has failed so far, in order.
    pub fn failing_seeds(&self, id: FarmId) -> Result<Vec<Seed>, Error> {
        self.pool.read(|sql| progress(sql, id).and_then(|_| failing(sql, id)))
    }

    /// What a campaign has found so far.
    pub fn results(&self, id: FarmId) -> Result<Results, Error> {
        self.pool.read(|sql| {
            let (status, catalog, tally) = outline(sql, id)?;
            let query = "SELECT example FROM failure_types WHERE campaign = $1 ORDER BY number";
            let examples = sql.rows(query, values![id])?.into_iter().map(|Json(it)| it).collect();
            let query = "SELECT finding FROM findings WHERE campaign = $1 ORDER BY place";
            let mut findings = Vec::new();
            for Json(finding) in sql.rows::<Json<Finding>>(query, values![id])? {
                findings.push(view(sql, id, finding.label, finding)?);
            }
            let query = "SELECT seen_in, recheck, coalesce(findings.finding, '') FROM rechecks
                         LEFT JOIN findings ON findings.campaign = seen_in AND id = rechecks.finding
                         WHERE rechecks.campaign = $1 ORDER BY seen_in DESC, place, rechecks.finding";
            let earlier: Vec<(FarmId, Json<Recheck>, String)> = sql.rows(query, values![id])?;
            let mut rechecks = Vec::new();
            for (seen_in, Json(recheck), finding) in earlier {
                let is_listed = findings.iter().any(|view| view.finding.is_called(&recheck.id));
                // The farm may never have had the finding, or have a plan too deep to be read.
                if recheck.is_news() && recheck.error.is_none() && !is_listed
                    && let Ok(finding) = serde_json::from_str(&finding)
                {
                    findings.push(view(sql, seen_in, recheck.label(), finding)?);
                }
                rechecks.push(recheck);
            }
            Ok(Results { status, catalog, totals: tally.totals, examples, findings, rechecks })
        })
    }

    /// About how much [`Database::results`] or [`Database::export`] would read.
    pub fn results_bytes(&self, id: FarmId) -> Result<u64, Error> {
        let query = "SELECT CAST(coalesce(sum(bytes), 0) AS BIGINT) FROM (
                 SELECT octet_length(finding) AS bytes FROM findings WHERE campaign = $1
                 UNION ALL SELECT octet_length(example) FROM failure_types WHERE campaign = $1
                 UNION ALL SELECT octet_length(recheck) + coalesce(octet_length(findings.finding), 0)
                     FROM rechecks LEFT JOIN findings ON findings.campaign = seen_in AND id = rechecks.finding
                     WHERE rechecks.campaign = $1) AS parts";
        self.pool.ask(|sql| sql.one(query, values![id]))
    }

    /// A campaign, as a state directory takes it. Until it finishes, its findings may lag a little.
    /// It has the plans of its findings' examples, and [`Database::plans`] gives the rest.
    pub fn export(&self, id: FarmId) -> Result<Import, Error> {
        self.pool.read(|sql| {
            let (status, catalog, tally) = outline(sql, id)?;
            let query = "SELECT finding, members FROM findings WHERE campaign = $1 ORDER BY place";
            let mut findings = Vec::new();
            for (Json(finding), Packed(gaps)) in sql.rows(query, values![id])? {
                let finding = view(sql, id, Label::New, finding)?.finding;
                findings.push((finding, crate::database::grouper::from_gaps(gaps)));
            }
            let query = "SELECT recheck FROM rechecks WHERE campaign = $1";
            let rechecks = sql.rows(query, values![id])?.into_iter().map(|Json(it)| it).collect();
            let checked = listed(&accounted(sql, id)?.0.into_iter().collect());
            let examples = findings.iter().map(|(it, _)| it.example_seed);
            let plans = guided_plans(sql, id, examples)?;
            let query = "SELECT count(*) FROM closed_leases WHERE campaign = $1 AND awaited > 0";
            let silent_leases = sql.one(query, values![id])?;
            let Status { build_id, goal, gate, .. } = status;
            Ok(Import {
                build_id,
                catalog,
                goal,
                checked,
                tally,
                findings,
                rechecks,
                plans,
                silent_leases,
                is_compared: gate == Some(GateStage::Compared),
            })
        })
    }

    /// A page of the plans of a campaign's failing short runs and rechecks: those with the next IDs from `from`
    /// on. Every such ID has its top bit set.
    pub fn plans(&self, id: FarmId, from: Seed) -> Result<BTreeMap<Seed, Plan>, Error> {
        let query = "SELECT seed, plan FROM plans WHERE campaign = $1 AND seed >= $2
                     UNION ALL SELECT id, plan FROM recheck_plans WHERE campaign = $1 AND id >= $2
                     ORDER BY 1 LIMIT $3";
        let from = Seed(from.0.max(1 << 63));
        let rows = self.pool.read(|sql| sql.rows(query, values![id, from, PLANS_PER_PAGE]))?;
        Ok(rows.into_iter().map(|(id, Json(plan))| (id, plan)).collect())
    }

    /// The size of that page.
    pub fn plans_bytes(&self, id: FarmId, from: Seed) -> Result<u64, Error> {
        let query = "SELECT CAST(coalesce(sum(bytes), 0) AS BIGINT) FROM (
                 SELECT seed, octet_length(plan) AS bytes FROM plans WHERE campaign = $1 AND seed >= $2
                 UNION ALL SELECT id, octet_length(plan) FROM recheck_plans WHERE campaign = $1 AND id >= $2
                 ORDER BY 1 LIMIT $3) AS page";
        let from = Seed(from.0.max(1 << 63));
        self.pool.ask(|sql| sql.one(query, values![id, from, PLANS_PER_PAGE]))
    }

    /// The page that a worker drew for a finding, if there is one yet. Its text comes from a build.
    pub fn diagram(&self, id: FarmId, finding: &FindingId) -> Result<Option<String>, Error> {
        let query = "SELECT page FROM findings JOIN diagrams USING (campaign, seed)
                     WHERE campaign = $1 AND id = $2";
        let page = self.pool.read(|sql| sql.maybe(query, values![id, &*finding.0]))?;
        Ok(page.map(|Packed(page)| page))
    }
}

/// The plans of the short runs among these failures.
pub(super) fn guided_plans(
    sql: &mut Sql,
    id: FarmId,
    failures: impl Iterator<Item = Seed>,
) -> Result<BTreeMap<Seed, Plan>, Error> {
    let query = "SELECT value, coalesce((SELECT plan FROM plans WHERE campaign = $2 AND seed = value), 'null')
                 FROM EACH($1)";
    let keys = Vec::from_iter(failures.map(|it| it.0.cast_signed()));
    let rows = sql.rows::<(_, Json<Option<_>>)>(query, values![keys, id])?;
    Ok(rows.into_iter().filter_map(|(id, Json(plan))| Some((id, plan?))).collect())
}

pub(super) fn listed(seeds: &RangeSet<u64>) -> Vec<SeedRange> {
    seeds.iter().filter_map(|range| SeedRange::new(range.start, range.end).ok()).collect()
}

fn outline(sql: &mut Sql, id: FarmId) -> Result<(Status, Catalog, Tally), Error> {
    let status = status(sql, id)?;
    let Json(catalog) = sql.one("SELECT catalog FROM campaigns WHERE id = $1", values![id])?;
    let mut tally = tally(sql, id)?;
    // Updates count the time on their own cores, which overlap.
    tally.totals.elapsed = status.elapsed;
    Ok((status, catalog, tally))
}

fn view(
    sql: &mut Sql,
    campaign: FarmId,
    label: Label,
    mut finding: Finding,
) -> Result<FindingView, Error> {
    let (build, Json(confirmation), has_diagram): (String, Json<Option<Confirmation>>, _) = sql.one(
        "SELECT build,
             coalesce((SELECT confirmation FROM confirmations WHERE campaign = $1 AND seed = $2), 'null'),
             (SELECT count(*) FROM diagrams WHERE campaign = $1 AND seed = $2)
         FROM campaigns WHERE id = $1",
        values![campaign, finding.example_seed],
    )?;
    let build_id = build.parse().map_err(|_| Error::Inconsistent(format!("build {build}")))?;
    finding.replayed &= confirmation.as_ref().is_none_or(|it| it.same);
    Ok(FindingView { finding, label, campaign, build_id, confirmation, has_diagram })
}
