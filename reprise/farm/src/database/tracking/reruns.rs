//! Which of a finding's recorded failures have passed on its fix.
//!
//! One job has room for only so many, and more may be recorded at any time. So the fix is given jobs until
//! none is owed. See journal/fixed-is-a-query.md.

use super::row::Row;
use crate::api::{Commit, FarmId, Presence, TrackedFinding};
use crate::database::Error;
use crate::database::grouper::{from_gaps, to_gaps};
use crate::database::read::{self, Rerun};
use crate::database::sql::{Json, Packed, Sql, values};
use reprise_campaign::recheck::Passes;
use reprise_plan::Seed;
use std::collections::{BTreeMap, BTreeSet};

/// What has passed on a commit, and on the later ones that have stood in for it once its build was deleted.
#[derive(Default)]
pub(in crate::database) struct Results {
    /// The occurrences that no job need be given again, unless they grow.
    pub settled: Passes,
    /// Those among them that are known to have passed. Another branch's may have been refused.
    pub passes: Passes,
    /// Whether the last job had no room for some failures.
    is_unfinished: bool,
    /// The comparisons that passed.
    campaigns: Vec<i64>,
}

/// How the results stand against the failures that are on record now.
pub(super) struct Standing {
    /// Whether a job is due.
    pub is_owed: bool,
    /// How many failures have not been run.
    pub not_run: u64,
}

impl Results {
    pub fn of(sql: &mut Sql, finding: &TrackedFinding, commit: &Commit) -> Result<Results, Error> {
        let query = "SELECT campaign, presence, occurrence, failures, unrun, is_elsewhere
                     FROM comparisons JOIN reruns USING (campaign)
                     WHERE finding = $1 AND system = $2 AND branch = $3 AND campaign >= (
                         SELECT min(campaign) FROM comparisons WHERE finding = $1 AND system = $2
                         AND branch = $3 AND revision = $4 AND is_later = 1)
                     ORDER BY campaign";
        let key = values![&*finding.summary.id.0, &*finding.system, &*finding.branch, &*commit.id];
        let rows = sql.rows::<(i64, _, String, u64, u64, bool)>(query, key)?;
        let mut results = Results::default();
        for (campaign, Json(presence), occurrence, failures, unrun, is_elsewhere) in rows {
            let has_passed = match presence {
                Some(Presence::Absent) => true,
                Some(Presence::AbsentFromBranch) => !is_elsewhere,
                _ => continue,
            };
            if results.campaigns.last() != Some(&campaign) {
                results.campaigns.push(campaign);
                results.is_unfinished = false;
            }
            if unrun > 0 {
                results.is_unfinished = true;
                continue;
            }
            results.settled.add(&occurrence, failures);
            if has_passed {
                results.passes.add(&occurrence, failures);
            }
        }
        Ok(results)
    }

    /// Whether they hold for other branches too.
    pub fn hold_everywhere(&self) -> bool {
        self.passes == self.settled
    }

    /// A hunt that is still running may bring failures for ever. So it holds up a fix only until the jobs
    /// have caught up with it once, and the rest are run when it ends.
    pub(super) fn standing(&self, sql: &mut Sql, row: &Row) -> Result<Standing, Error> {
        let mut standing = Standing { is_owed: self.is_unfinished, not_run: 0 };
        for brief in read::briefs_of(sql, &row.finding.summary.id, row.best_campaign())? {
            let due = if brief.is_finished { brief.summary.seeds } else { 0 };
            standing.is_owed |= !self.settled.includes(&brief.name, due);
            standing.not_run += self.settled.lacking(&brief.name, brief.summary.seeds);
        }
        Ok(standing)
    }

    /// The failures that have been run, by their occurrence.
    pub fn seeds(&self, sql: &mut Sql) -> Result<BTreeMap<String, BTreeSet<Seed>>, Error> {
        let query = "SELECT occurrence, seeds FROM reruns WHERE campaign = ANY($1)";
        let mut seeds = BTreeMap::<_, BTreeSet<_>>::new();
        for (occurrence, Packed(gaps)) in sql.rows(query, values![self.campaigns.clone()])? {
            seeds.entry(occurrence).or_default().extend(from_gaps(gaps));
        }
        Ok(seeds)
    }
}

/// Records what the job of a comparison is given.
pub(super) fn record(sql: &mut Sql, campaign: FarmId, reruns: &[Rerun]) {
    let row = |Rerun { occurrence, failures, unrun, is_elsewhere, seeds }: &Rerun| {
        values![campaign, &**occurrence, *failures, *unrun, *is_elsewhere, Packed(to_gaps(seeds))]
    };
    sql.insert("INSERT INTO reruns VALUES ROWS", reruns.iter().map(row).collect());
}

impl Row {
    /// Brings its fix up to date with the failures on record, if the farm has verified one on its branch.
    pub(super) fn count_reruns(&mut self, sql: &mut Sql) -> Result<(), Error> {
        let verified = self.finding.fix.as_ref().and_then(|fix| fix.verified_on.as_ref());
        let Some((_, commit)) = verified.filter(|(branch, _)| *branch == self.finding.branch)
        else {
            return Ok(());
        };
        let standing = Results::of(sql, &self.finding, commit)?.standing(sql, self)?;
        self.is_seen_late = standing.is_owed;
        self.finding.fix.iter_mut().for_each(|fix| fix.failures_not_rerun = standing.not_run);
        Ok(())
    }
}
