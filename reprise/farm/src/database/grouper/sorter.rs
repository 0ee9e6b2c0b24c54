//! One campaign's failures in memory, sorted by the same code as a local hunt's.

use super::Snapshot;
use super::publish::Conclusion;
use crate::database::sql::{Json, Sql, values};
use crate::database::{Error, Record};
use reprise_campaign::{Batch, EarlierFinding, Example, Grouping, Pace};
use reprise_driver::triage::{Class, FindingId, Signature};
use reprise_plan::{Plan, Seed};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Findings whose counts alone have changed are written no more often than this.
const REFRESH: Duration = Duration::from_secs(2);
const FEW: u64 = 200;
const TENURE: Duration = Duration::from_secs(30);

pub(super) struct Sorter {
    grouping: Grouping,
    classes: Vec<Class>,
    plans: BTreeMap<Seed, Plan>,
    /// How many rows have been read.
    failures: u64,
    examinations: u64,
    rechecks: u64,
    /// Whether a class, a shrunk plan or a recheck has come since the last conclusion.
    has_news: bool,
    began: Instant,
    published: Option<Instant>,
    publishing: Pace,
}

impl Sorter {
    pub fn new(record: &Record, snapshot: &Snapshot) -> Result<Sorter, Error> {
        let earlier = record.database.read(|sql| earlier_findings(sql, snapshot))?;
        let progress = &snapshot.progress;
        Ok(Sorter {
            grouping: Grouping::new(progress.build.clone(), &progress.goal, earlier),
            classes: Vec::new(),
            plans: BTreeMap::new(),
            failures: 0,
            examinations: 0,
            rechecks: 0,
            has_news: false,
            began: Instant::now(),
            published: None,
            publishing: Pace::default(),
        })
    }

    /// Whether it has had a fair time in memory, and got some findings out of it.
    pub fn can_yield(&self) -> bool {
        self.published.is_some() && self.began.elapsed() > TENURE
    }

    /// Reads on towards the snapshot, and says whether it got there. Beyond a few failures, it
    /// takes what it reads out of `allowance`.
    pub fn catch_up(
        &mut self,
        record: &Record,
        snapshot: &Snapshot,
        allowance: &mut u64,
    ) -> Result<bool, Error> {
        let progress = &snapshot.progress;
        let read = (self.failures, self.examinations, self.rechecks);
        if read != (progress.seeds_failed, progress.examinations, progress.rechecks) {
            let until = progress.seeds_failed.min(self.failures + FEW + *allowance);
            *allowance -= (until - self.failures).saturating_sub(FEW);
            let batch = record.database.read(|sql| self.read(sql, snapshot, until))?;
            self.has_news |= !batch.examples.is_empty()
                || !batch.examinations.is_empty()
                || !batch.rechecks.is_empty();
            self.grouping.add(batch);
        }
        snapshot.shrinking.iter().for_each(|&seed| self.grouping.take(seed));
        Ok(self.failures == progress.seeds_failed)
    }

    fn read(&mut self, sql: &mut Sql, snapshot: &Snapshot, until: u64) -> Result<Batch, Error> {
        let (Snapshot { id, progress, .. }, mut batch) = (snapshot, Batch::default());
        let classes: Vec<(Json<Example>, Json<Plan>)> = sql.rows(
            "SELECT example, plan FROM classes
             WHERE campaign = $1 AND number >= $2 AND number < $3 ORDER BY number",
            values![*id, self.classes.len(), progress.classes.len()],
        )?;
        for (Json(example), Json(plan)) in classes {
            self.classes.push(Class::of(&example.failure));
            self.plans.insert(example.seed, plan);
            batch.examples.insert(Class::of(&example.failure), example);
        }
        let failures: Vec<(Seed, usize, Vec<u8>)> = sql.rows(
            "SELECT seed, class, marks FROM failures
             WHERE campaign = $1 AND number >= $2 AND number < $3",
            values![*id, self.failures, until],
        )?;
        for (seed, class, marks) in failures {
            let (class, marks) = (self.classes[class].clone(), progress.alphabet.decode(&marks));
            batch.failures.push((seed, Signature { class, marks }));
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
            let examinations = sql.rows(
                "SELECT examination FROM examinations
                 WHERE campaign = $1 AND number >= $2 AND number < $3 ORDER BY number",
                values![*id, self.examinations, progress.examinations],
            )?;
            batch.examinations.extend(examinations.into_iter().map(|Json(it)| it));
            self.examinations = progress.examinations;
        }
        Ok(batch)
    }

    /// What is not urgent is done only after a `rest`, as [`Pace`] counts it.
    pub fn conclude(&mut self, snapshot: &Snapshot, rest: u32) -> Result<Conclusion, Error> {
        let eventful = std::mem::take(&mut self.has_news) || snapshot.is_quiet;
        if snapshot.is_quiet {
            self.grouping.end_search();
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
    let rows: Vec<(String, Json<Class>, String)> = sql.rows(
        "SELECT findings.id, class, build FROM findings JOIN campaigns ON campaigns.id = campaign
         WHERE findings.system = $1 AND campaign < $2 ORDER BY campaign DESC LIMIT 5000",
        values![&*snapshot.progress.system, snapshot.id],
    )?;
    let earlier = |(id, Json(class), build): (_, _, String)| {
        let build_id = build.parse().map_err(|_| Error::Inconsistent(format!("build {build}")))?;
        Ok(EarlierFinding { id: FindingId(id), class, build_id })
    };
    rows.into_iter().map(earlier).collect()
}
