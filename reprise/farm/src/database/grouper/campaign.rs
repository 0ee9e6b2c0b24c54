//! One campaign's failures in memory, grouped by the same code as a local hunt's.

use super::Snapshot;
use super::publish::Conclusion;
use crate::api::Ending;
use crate::database::sql::{Json, Sql, values};
use crate::database::state::is_unfinished_run;
use crate::database::{Database, Error};
use reprise_campaign::{
    Analysis, Batch, EarlierFinding, Example, Finding, Grouping, Throttle, keep_comparisons,
};
use reprise_driver::triage::{FailureType, FindingId, Signature};
use reprise_plan::{FailureKind, Plan, Seed};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// Findings whose counts alone have changed are written no more often than this.
const REFRESH: Duration = Duration::from_secs(2);
/// Findings are written under the lock, so each time that there are so many more, less often.
const FINDINGS_PER_REFRESH: usize = 250;
const FEW: u64 = 200;
const TIME_IN_MEMORY_MIN: Duration = Duration::from_secs(30);

pub(super) struct CampaignGrouper {
    grouping: Grouping,
    /// Its findings from before a late failure, if they may have been compared with a base.
    compared: Vec<Finding>,
    failure_types: Vec<KnownType>,
    plans: BTreeMap<Seed, Plan>,
    /// The seeds whose failures are nondeterminism.
    unrepeatable: BTreeSet<Seed>,
    revisions: u64,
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

struct KnownType {
    failure_type: FailureType,
    /// Until its first failure has been read. Only then is it a finding.
    example: Option<Example>,
    is_unfinished_run: bool,
}

impl CampaignGrouper {
    pub fn new(db: &Database, snapshot: &Snapshot) -> Result<CampaignGrouper, Error> {
        let earlier = db.pool.read(|sql| earlier_findings(sql, snapshot))?;
        let progress = &snapshot.progress;
        let compared = match progress.reopened && progress.goal.may_be_compared() {
            true => db.pool.read(|sql| super::compared::listed(sql, snapshot.id))?,
            false => Vec::new(),
        };
        Ok(CampaignGrouper {
            compared: compared.into_iter().map(|(finding, _)| finding).collect(),
            grouping: Grouping::new(progress.build.clone(), &progress.goal, earlier),
            failure_types: Vec::new(),
            plans: BTreeMap::new(),
            unrepeatable: BTreeSet::new(),
            revisions: progress.revisions,
            failures: 0,
            analyses: 0,
            rechecks: 0,
            has_new_input: false,
            began: Instant::now(),
            published: None,
            publishing: Throttle::default(),
        })
    }

    /// Whether all that it has read still stands.
    pub fn can_follow(&self, snapshot: &Snapshot) -> bool {
        self.revisions == snapshot.progress.revisions
    }

    pub fn has_published(&self) -> bool {
        self.published.is_some()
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
        // A row may have been given a type that is later than the snapshot.
        let failure_types: Vec<(Json<Example>, Json<Option<Plan>>)> = sql.rows_by_key(
            "SELECT example, plan FROM failure_types
             WHERE campaign = $1 AND number >= $2 ORDER BY number",
            values![*id, self.failure_types.len()],
        )?;
        for (Json(example), Json(plan)) in failure_types {
            self.plans.extend(plan.map(|plan| (example.seed, plan)));
            self.failure_types.push(KnownType {
                failure_type: FailureType::of(&example.failure),
                is_unfinished_run: is_unfinished_run(&example.failure),
                example: Some(example),
            });
        }
        let failures: Vec<(Seed, usize, Vec<u8>)> = sql.rows_by_key(
            "SELECT seed, failure_type, features FROM failures
             WHERE campaign = $1 AND number >= $2 AND number < $3 ORDER BY number",
            values![*id, self.failures, until],
        )?;
        for (seed, failure_type, features) in failures {
            let known = &mut self.failure_types[failure_type];
            let (failure_type, features) =
                (known.failure_type.clone(), progress.dictionary.decode(&features));
            batch.examples.extend(known.example.take().map(|it| (failure_type.clone(), it)));
            if known.is_unfinished_run {
                // No worker could shrink it either.
                self.grouping.take(seed);
            } else if failure_type.kind == FailureKind::Nondeterminism {
                self.unrepeatable.insert(seed);
            }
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
            // A seed may have been shrunk before it turned out to end in two ways.
            let sound = |Json(it): Json<Analysis>| match self.unrepeatable.contains(&it.seed) {
                true => Analysis::given_up(it.seed, "it does not repeat"),
                false => it,
            };
            batch.analyses.extend(analyses.into_iter().map(sound));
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
        let bulk = (self.failure_types.len() / FINDINGS_PER_REFRESH) as u32;
        let is_stale = self.published.is_none_or(|at| at.elapsed() >= REFRESH * (1 + bulk));
        let eventful = is_final || (eventful && bulk == 0);
        let mut findings = None;
        if is_final || (self.grouping.has_changed() && (eventful || is_stale)) {
            let plan_of = |seed| {
                Ok::<_, Error>(
                    self.plans.get(&seed).cloned().unwrap_or_else(|| Finding::missing_plan(seed)),
                )
            };
            let sort = || self.grouping.findings(plan_of);
            findings = self.publishing.run(eventful, rest, sort).transpose()?;
            findings.iter_mut().for_each(|it| keep_comparisons(&self.compared, it));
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
    let rows: Vec<(String, Json<FailureType>, String, String)> = sql.rows(
        "SELECT findings.id, failure_type, build, owner
         FROM findings JOIN campaigns ON campaigns.id = campaign
         WHERE findings.system = $1 AND campaign < $2 ORDER BY campaign DESC LIMIT 5000",
        values![&*snapshot.progress.system, snapshot.id],
    )?;
    let earlier = |(id, Json(failure_type), build, owner): (_, _, String, String)| {
        let build_id = build.parse().map_err(|_| Error::Inconsistent(format!("build {build}")))?;
        let is_own = owner == snapshot.progress.owner;
        Ok(EarlierFinding { is_own, id: FindingId(id), failure_type, build_id })
    };
    rows.into_iter().map(earlier).collect()
}
