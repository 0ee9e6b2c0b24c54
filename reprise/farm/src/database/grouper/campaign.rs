//! One campaign's failures in memory, grouped by the same code as a local hunt's.

use super::Snapshot;
use super::publish::Conclusion;
use crate::api::Ending;
use crate::database::sql::{Json, Sql, values};
use crate::database::{Database, Error};
use reprise_campaign::{Batch, EarlierFinding, Example, Grouping, Throttle};
use reprise_driver::triage::{FailureType, FindingId, Signature};
use reprise_plan::{Plan, Seed};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Findings whose counts alone have changed are written no more often than this.
const REFRESH: Duration = Duration::from_secs(2);
const FEW: u64 = 200;
const TIME_IN_MEMORY_MIN: Duration = Duration::from_secs(30);

pub(super) struct CampaignGrouper {
    grouping: Grouping,
    failure_types: Vec<FailureType>,
    plans: BTreeMap<Seed, Plan>,
    /// How many rows have been read.
    failures: u64,
    analyses: u64,
    rechecks: u64,
    /// Whether a failure type, a shrunk plan or a recheck has come since the last conclusion.
    has_new_input: bool,
    began: Instant,
    published: Option<Instant>,
    publishing: Throttle,
}

impl CampaignGrouper {
    pub fn new(db: &Database, snapshot: &Snapshot) -> Result<CampaignGrouper, Error> {
        let earlier = db.pool.read(|sql| earlier_findings(sql, snapshot))?;
        let progress = &snapshot.progress;
        Ok(CampaignGrouper {
            grouping: Grouping::new(progress.build.clone(), &progress.goal, earlier),
            failure_types: Vec::new(),
            plans: BTreeMap::new(),
            failures: 0,
            analyses: 0,
            rechecks: 0,
            has_new_input: false,
            began: Instant::now(),
            published: None,
            publishing: Throttle::default(),
        })
    }

    /// Whether it may be evicted: it has been in memory long enough, and has published findings.
    pub fn can_yield(&self) -> bool {
        self.published.is_some() && self.began.elapsed() > TIME_IN_MEMORY_MIN
    }

    /// Reads on towards the snapshot, and says whether it got there. Beyond a few failures, it
    /// takes what it reads out of `allowance`.
    pub fn catch_up(
        &mut self,
        db: &Database,
        snapshot: &Snapshot,
        allowance: &mut u64,
    ) -> Result<bool, Error> {
        let progress = &snapshot.progress;
        let read = (self.failures, self.analyses, self.rechecks);
        if read != (progress.seeds_failed, progress.analyses, progress.rechecks) {
            let until = progress.seeds_failed.min(self.failures + FEW + *allowance);
            *allowance -= (until - self.failures).saturating_sub(FEW);
            let batch = db.pool.read(|sql| self.read(sql, snapshot, until))?;
            self.has_new_input |= !batch.examples.is_empty()
                || !batch.analyses.is_empty()
                || !batch.rechecks.is_empty();
            self.grouping.add(batch);
        }
        snapshot.shrinking.iter().for_each(|&seed| self.grouping.take(seed));
        Ok(self.failures == progress.seeds_failed)
    }

    fn read(&mut self, sql: &mut Sql, snapshot: &Snapshot, until: u64) -> Result<Batch, Error> {
        let (Snapshot { id, progress, .. }, mut batch) = (snapshot, Batch::default());
        let failure_types: Vec<(Json<Example>, Json<Plan>)> = sql.rows(
            "SELECT example, plan FROM failure_types
             WHERE campaign = $1 AND number >= $2 AND number < $3 ORDER BY number",
            values![*id, self.failure_types.len(), progress.failure_types.len()],
        )?;
        for (Json(example), Json(plan)) in failure_types {
            self.failure_types.push(FailureType::of(&example.failure));
            self.plans.insert(example.seed, plan);
            batch.examples.insert(FailureType::of(&example.failure), example);
        }
        let failures: Vec<(Seed, usize, Vec<u8>)> = sql.rows(
            "SELECT seed, failure_type, features FROM failures
             WHERE campaign = $1 AND number >= $2 AND number < $3",
            values![*id, self.failures, until],
        )?;
        for (seed, failure_type, features) in failures {
            let (failure_type, features) =
                (self.failure_types[failure_type].clone(), progress.dictionary.decode(&features));
            batch.failures.push((seed, Signature { failure_type, features }));
        }
        self.failures = until;
        if self.rechecks != progress.rechecks {
            let rechecks =
                sql.rows("SELECT recheck FROM rechecks WHERE campaign = $1", values![*id])?;
            batch.rechecks.extend(rechecks.into_iter().map(|Json(it)| it));
            self.rechecks = progress.rechecks;
        }
        // A shrunk plan must come after its seed.
        if until == progress.seeds_failed {
            let analyses = sql.rows(
                "SELECT analysis FROM analyses
                 WHERE campaign = $1 AND number >= $2 AND number < $3 ORDER BY number",
                values![*id, self.analyses, progress.analyses],
            )?;
            batch.analyses.extend(analyses.into_iter().map(|Json(it)| it));
            self.analyses = progress.analyses;
        }
        Ok(batch)
    }

    /// What is not urgent is done only after a `rest`, as [`Throttle`] counts it.
    pub fn conclude(&mut self, snapshot: &Snapshot, rest: u32) -> Result<Conclusion, Error> {
        let eventful = std::mem::take(&mut self.has_new_input) || snapshot.is_quiet;
        if snapshot.is_quiet {
            self.grouping.end_search();
        }
        // Only now are the lowest failing seeds known. Until now, any has done for an early plan.
        let progress = &snapshot.progress;
        if progress.ending == Some(Ending::Complete) && progress.goal.is_repeatable() {
            self.grouping.use_lowest_seeds();
        }
        let to_shrink = self.choose(snapshot);
        let is_final = snapshot.is_quiet && to_shrink.is_empty();
        let is_stale = self.published.is_none_or(|at| at.elapsed() >= REFRESH);
        let mut findings = None;
        if is_final || (self.grouping.has_changed() && (eventful || is_stale)) {
            let lost = || Error::Inconsistent("an example has no plan".into());
            let plan_of = |seed| self.plans.get(&seed).cloned().ok_or_else(lost);
            let sort = || self.grouping.findings(plan_of);
            findings = self.publishing.run(eventful, rest, sort).transpose()?;
            self.published = Some(Instant::now());
        }
        Ok(Conclusion { findings, to_shrink, is_final })
    }

    fn choose(&mut self, snapshot: &Snapshot) -> Vec<(Seed, Option<Plan>)> {
        let progress = &snapshot.progress;
        if !progress.goal.shrink || progress.is_abandoned() {
            return Vec::new();
        }
        let room = (snapshot.cores as usize / 2).clamp(4, 32);
        let waiting = std::iter::from_fn(|| self.grouping.next_to_shrink());
        waiting.take(room.saturating_sub(snapshot.shrinking.len())).collect()
    }
}

/// What earlier campaigns found in this system, the latest first.
fn earlier_findings(sql: &mut Sql, snapshot: &Snapshot) -> Result<Vec<EarlierFinding>, Error> {
    let rows: Vec<(String, Json<FailureType>, String)> = sql.rows(
        "SELECT findings.id, failure_type, build FROM findings JOIN campaigns ON campaigns.id = campaign
         WHERE findings.system = $1 AND campaign < $2 ORDER BY campaign DESC LIMIT 5000",
        values![&*snapshot.progress.system, snapshot.id],
    )?;
    let earlier = |(id, Json(failure_type), build): (_, _, String)| {
        let build_id = build.parse().map_err(|_| Error::Inconsistent(format!("build {build}")))?;
        Ok(EarlierFinding { id: FindingId(id), failure_type, build_id })
    };
    rows.into_iter().map(earlier).collect()
}
