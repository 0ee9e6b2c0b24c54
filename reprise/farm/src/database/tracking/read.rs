//! Lists of findings and campaigns, and trends.

use super::ancestry::Ancestry;
use super::commits::Commits;
use super::reruns::Results;
use super::row::Row;
use crate::api::{
    Commit, DAY, Day, FarmId, Filter, FindingSummary, Fix, Listing, Status, TrackedFinding,
};
use crate::database::sql::{Json, Later, Sql, values};
use crate::database::state::Progress;
use crate::database::{Database, Error, read};
use reprise_campaign::Label;
use reprise_campaign::recheck::AcceptedFix;
use reprise_driver::triage::FindingId;
use reprise_plan::Catalog;
use std::collections::BTreeSet;

const PAGE: usize = 100;
const LATEST_FINDINGS: usize = 200;

impl Database {
    /// A page of findings, with one item for each branch that a finding is on.
    pub fn findings(&self, filter: &Filter) -> Result<Listing<TrackedFinding>, Error> {
        let Filter { system, branch, owner, state, text, .. } = filter;
        let from = start(filter, &Filter::FINDING_STATES)?;
        let pattern = text.to_lowercase().replace('!', "!!").replace('%', "!%").replace('_', "!_");
        let query = "SELECT state FROM tracked_findings
             WHERE recency <= $1 AND $2 IN ('', system) AND $3 IN ('', branch) AND $4 IN ('', owner)
             AND CASE $5 WHEN 'open' THEN closed = 0 WHEN 'closed' THEN closed > 0
                         WHEN 'muted' THEN closed = 0 AND muted_until > 0 ELSE 1 = 1 END
             AND words LIKE '%' || $6 || '%' ESCAPE '!' ORDER BY recency DESC LIMIT $7";
        let values = values![from, &**system, &**branch, &**owner, &**state, &*pattern, PAGE + 1];
        let mut rows = self.pool.ask(|sql| Row::read(sql, query, values))?;
        let next = rows.drain(PAGE.min(rows.len())..).next().map(|row| row.recency().to_string());
        Ok(Listing { items: rows.into_iter().map(|row| row.finding).collect(), next })
    }

    /// How a finding stands on the latest branches that it is on.
    pub fn branches_of(&self, id: &FindingId) -> Result<Vec<TrackedFinding>, Error> {
        let query = "SELECT state FROM tracked_findings WHERE id = $1
                     ORDER BY branch IN (SELECT branch FROM followed) DESC, recency DESC LIMIT $2";
        let rows = self.pool.ask(|sql| Row::read(sql, query, values![&*id.0, PAGE]))?;
        Ok(rows.into_iter().map(|row| row.finding).collect())
    }

    /// The campaigns that a copy of a finding needs, the earliest first: the latest that has a shrunk
    /// plan for it, and the latest of all.
    pub fn campaigns_of(&self, id: &FindingId) -> Result<Vec<FarmId>, Error> {
        let query = r#"SELECT campaign FROM findings WHERE id = $1 AND system <> ''
                       AND summary LIKE $2 ORDER BY campaign DESC LIMIT 1"#;
        let mut campaigns = Vec::new();
        for pattern in [r#"%"shrunk":true%"ignored":false%"#, "%"] {
            campaigns
                .extend(self.pool.ask(|sql| sql.maybe::<FarmId>(query, values![&*id.0, pattern]))?);
        }
        campaigns.dedup();
        Some(campaigns).filter(|it| !it.is_empty()).ok_or(Error::Unknown(format!("finding {id}")))
    }

    /// Whether `other` is `commit` or one of its ancestors, if the hunts of a system have shown that.
    pub fn contains(&self, system: &str, commit: &str, other: &str) -> Result<Option<bool>, Error> {
        self.pool.read(|sql| Ancestry::of(system).contains(sql, commit, other))
    }

    /// A page of campaigns.
    pub fn history(&self, filter: &Filter) -> Result<Listing<Status>, Error> {
        let Filter { system, branch, owner, state, .. } = filter;
        let from = start(filter, &Filter::CAMPAIGN_STATES)?;
        let query =
            "SELECT id, state, goal FROM campaigns JOIN progress ON campaign = id WHERE id IN (
                 SELECT campaign FROM history WHERE campaign <= $1 AND $2 IN ('', system)
                 AND $3 IN ('', branch) AND $4 IN ('', owner) AND $5 IN ('', outcome)
                 ORDER BY campaign DESC LIMIT $6) ORDER BY id DESC";
        let mut items = self.pool.read(|sql| {
            let now = read::farm(sql)?.1;
            let rows =
                sql.rows(query, values![from, &**system, &**branch, &**owner, &**state, PAGE + 1])?;
            let status =
                |(id, Json(it), Json(goal)): (_, Json<Progress>, _)| it.status(id, goal, now);
            Ok(Vec::from_iter(rows.into_iter().map(status)))
        })?;
        let next = items.drain(PAGE.min(items.len())..).next().map(|it| it.id.0.to_string());
        Ok(Listing { items, next })
    }

    /// The last so many days of a system and a branch, the earliest first.
    pub fn trends(
        &self,
        Filter { system, branch, .. }: &Filter,
        days: u16,
    ) -> Result<Vec<Day>, Error> {
        self.pool.read(|sql| {
            let first = read::farm(sql)?.1 / 1000 / DAY + 1 - i64::from(days);
            let day = |number| Day { start: number * DAY, ..Day::default() };
            let mut all = Vec::from_iter((first..).take(days.into()).map(day));
            let mut change = |day: i64, change: &dyn Fn(&mut Day)| {
                usize::try_from(day - first).ok().and_then(|it| all.get_mut(it)).map(change);
            };
            let query = "SELECT day, count(*), count(CASE outcome WHEN 'failed' THEN 1 END),
                             CAST(sum(cpu) AS BIGINT) FROM history
                         WHERE day >= $1 AND $2 IN ('', system) AND $3 IN ('', branch) GROUP BY day";
            for (day, all, failed, cpu) in sql.rows(query, values![first, &**system, &**branch])? {
                change(day, &|it| (it.campaigns, it.failed, it.cpu_seconds) = (all, failed, cpu));
            }
            let query = "SELECT opened / 86400000, closed / 86400000, count(*) FROM tracked_findings
                         WHERE opened >= 0 AND $1 IN ('', system) AND $2 IN ('', branch) GROUP BY 1, 2";
            for (opened, closed, count) in sql.rows::<(_, _, u64)>(query, values![&**system, &**branch])? {
                change(opened, &|it| it.opened += count);
                change(closed, &|it| it.closed += count);
            }
            Ok(all)
        })
    }
}

/// Checks a filter, and gives where its page starts.
fn start(Filter { state, from, .. }: &Filter, states: &[&str]) -> Result<i64, Error> {
    if !state.is_empty() && !states.contains(&state.as_str()) {
        return Err(Error::Invalid(format!("`state` must be one of {}", states.join(", "))));
    }
    let start = if from.is_empty() { Ok(i64::MAX) } else { from.parse() };
    start.map_err(|_| Error::Invalid("`from` must be a number".into()))
}

/// Each recent finding once. It is gone only if it is so on every branch, and is not new while it is muted.
pub(in crate::database) fn latest_findings(sql: &mut Sql) -> Result<Vec<FindingSummary>, Error> {
    let query = "SELECT state FROM tracked_findings ORDER BY recency DESC LIMIT $1";
    let (mut rows, mut seen) =
        (Row::read(sql, query, values![5 * LATEST_FINDINGS])?, BTreeSet::new());
    rows.retain(|it| seen.len() < LATEST_FINDINGS && seen.insert(it.finding.summary.id.clone()));
    let open =
        "SELECT closed FROM tracked_findings WHERE id = $1 AND system = $2 AND closed = 0 LIMIT 1";
    let ask = |Row { finding, .. }| {
        (sql.later::<i64>(open, values![&*finding.summary.id.0, &*finding.system]), finding)
    };
    let asked = Vec::from_iter(rows.into_iter().map(ask));
    sql.flush()?;
    let labelled = |(open, TrackedFinding { summary, muted_until, .. }): (Later<i64>, _)| {
        let label = match (open.rows()?.is_empty(), muted_until) {
            (true, _) => Label::Gone,
            (false, Some(_)) => Label::Known,
            (false, None) => summary.label,
        };
        Ok(FindingSummary { label, ..summary })
    };
    asked.into_iter().map(labelled).collect()
}

/// The findings that the farm has closed on a branch.
pub(in crate::database) fn fixes_on(
    sql: &mut Sql,
    (system, branch): (&str, &str),
) -> Result<Vec<String>, Error> {
    let id = |Row { finding, .. }| finding.fix?.verified_on.map(|_| finding.summary.id.0);
    Ok(Row::closed(sql, system, branch)?.into_iter().filter_map(id).collect())
}

/// The build on which the farm has verified a finding's fix, if it did so after the campaign `seen_in`,
/// and if this commit is known to contain that fix. It comes with its results.
pub(in crate::database) fn verified_fix(
    sql: &mut Sql,
    (catalog, id): (&Catalog, &FindingId),
    seen_in: FarmId,
    (commit, ancestry): (&Commit, &mut Ancestry),
) -> Result<Option<AcceptedFix>, Error> {
    let query = "SELECT state FROM tracked_findings JOIN followed USING (system, branch)
                 WHERE id = $1 AND system = $2 AND closed > 0";
    for row in Row::read(sql, query, values![&*id.0, &*catalog.system])? {
        if let Some(Fix { verified_on: Some((branch, fix)), after, .. }) = &row.finding.fix
            && seen_in <= *after
            && ancestry.contains(sql, &commit.id, &fix.id)? == Some(true)
        {
            let passes = Results::of(sql, &row.finding, fix)?.passes;
            let commit = Commits::of(catalog, branch).find(sql, fix)?;
            return Ok(commit.map(|(_, build, _)| AcceptedFix { build, passes }));
        }
    }
    Ok(None)
}
