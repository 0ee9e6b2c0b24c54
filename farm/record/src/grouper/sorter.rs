//! One campaign's failures in memory, sorted by the same code as a local hunt's.

use super::Snapshot;
use super::publish::Conclusion;
use crate::sql::{Json, Sql, values};
use crate::{Error, Record};
use reprise_campaign::{Batch, Example, Grouping, Pace};
use reprise_farm_api::{Ending, Standing};
use reprise_plan::{Plan, Seed};
use reprise_triage::{Cause, Class, FindingId, Signature};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Clustering compares every sample with every other.
const SAMPLES_MAX: u32 = 128;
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
    /// Whether a class, or a sample that a finding may be waiting for, has come since the last conclusion.
    has_news: bool,
    began: Instant,
    published: Option<Instant>,
    choosing: Pace,
    publishing: Pace,
}

impl Sorter {
    pub fn new(record: &Record, snapshot: &Snapshot) -> Result<Sorter, Error> {
        let known = record.database.read(|sql| known(sql, snapshot))?;
        Ok(Sorter {
            grouping: Grouping::new(known),
            classes: Vec::new(),
            plans: BTreeMap::new(),
            failures: 0,
            examinations: 0,
            has_news: false,
            began: Instant::now(),
            published: None,
            choosing: Pace::default(),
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
        if (self.failures, self.examinations) != (progress.seeds_failed, progress.examinations) {
            let until = progress.seeds_failed.min(self.failures + FEW + *allowance);
            *allowance -= (until - self.failures).saturating_sub(FEW);
            let batch = record.database.read(|sql| self.read(sql, snapshot, until))?;
            self.has_news |= !batch.examples.is_empty()
                || (!batch.examinations.is_empty() && progress.findings_shrunk < progress.findings);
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
        // A sample must come after its seed.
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
        let to_shrink = self.choose(snapshot, rest);
        let is_final = snapshot.is_quiet && to_shrink.is_empty();
        let is_stale = self.published.is_none_or(|at| at.elapsed() >= REFRESH);
        let mut findings = None;
        if is_final || (self.grouping.has_changed() && (eventful || is_stale)) {
            let lost = || Error::Inconsistent("an example has no plan".into());
            let plan_of = |seed| self.plans.get(&seed).cloned().ok_or_else(lost);
            let sort = || self.grouping.findings(snapshot.progress.seeds_checked, plan_of);
            findings = self.publishing.run(eventful, rest, sort).transpose()?;
            self.published = Some(Instant::now());
        }
        Ok(Conclusion { findings, to_shrink, is_final })
    }

    /// The first seed of each class is always shrunk, and unusual ones while there is time to spare.
    fn choose(&mut self, snapshot: &Snapshot, rest: u32) -> Vec<Seed> {
        let (progress, grouping) = (&snapshot.progress, &mut self.grouping);
        let mut chosen = Vec::new();
        let room = (snapshot.cores as usize / 4).clamp(2, 16);
        while progress.goal.shrink && !progress.is_abandoned() {
            let under_way = snapshot.shrinking.len() + chosen.len();
            if progress.goal.first && (under_way > 0 || grouping.samples() > 0) {
                break;
            }
            let spare = under_way < room
                && grouping.samples() < SAMPLES_MAX
                && matches!(progress.ending, None | Some(Ending::Complete))
                && grouping.can_spare(progress.cpu, progress.shrink_cpu, under_way);
            let first = (under_way < 2 * room).then(|| grouping.next_to_shrink(false)).flatten();
            let choose = || grouping.next_to_shrink(true);
            let unusual = || self.choosing.run(snapshot.is_quiet, rest, choose).flatten();
            let Some(seed) = first.or_else(|| spare.then(unusual)?) else { break };
            chosen.push(seed);
        }
        chosen
    }
}

/// What earlier campaigns found in this system. A shrunk sighting tells more than a later one.
fn known(sql: &mut Sql, snapshot: &Snapshot) -> Result<Vec<(FindingId, Cause)>, Error> {
    let mut sightings: Vec<(Json<Standing>, Json<Cause>)> = sql.rows(
        "SELECT standing, cause FROM findings WHERE system = $1 AND campaign < $2
         ORDER BY campaign DESC LIMIT 5000",
        values![&*snapshot.progress.system, snapshot.id],
    )?;
    sightings.sort_by_key(|(Json(standing), _)| (standing.shrunk, standing.campaign));
    let best = sightings.into_iter().map(|(Json(standing), Json(cause))| (standing.id, cause));
    Ok(best.collect::<BTreeMap<_, _>>().into_iter().collect())
}
