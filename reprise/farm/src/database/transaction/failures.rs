//! The one way by which a failure gets on record: on time or late, of a seed or of a short run.
//!
//! A seed has at most one row, and so has a short run, which goes by its plan's hash. A report that
//! agrees with the record changes nothing. One that does not makes the row a `nondeterminism`
//! failure, in whichever order the two came.

use super::Transaction;
use crate::api::{FarmId, Piece, digest_of};
use crate::database::Error;
use crate::database::sql::{Json, Later, Sql, values};
use crate::database::state::{Worker, is_unfinished_run};
use rangemap::RangeSet;
use reprise_campaign::Example;
use reprise_driver::triage::{FailureFeatures, FailureType};
use reprise_plan::{Failure, FailureKind, Plan, Seed, Violation};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// The symptom of a row that stands in for a failure of which only the name has come.
const NAME_ONLY: &str = "a failure did not repeat, and its details have not arrived";

/// How one run of a seed ended.
pub(in crate::database) struct Report {
    pub seed: Seed,
    /// `None` for a pass, which is reported only if the seed is on record as failing.
    pub sample: Option<Rc<Sample>>,
    pub features: FailureFeatures,
    pub source: Source,
}

pub(in crate::database) enum Source {
    /// A seed's first result.
    First,
    /// Another run of a seed that has had a result, and so has passed unless it has a row.
    Second,
    /// A short run, which no seed can give again.
    ShortRun(Box<Plan>),
}

/// A failure type's example, which may be of another seed than the report's.
pub(in crate::database) struct Sample {
    pub(super) example: Example,
    pub(super) plan: Option<Plan>,
    pub(super) digest: i64,
    machine: Option<String>,
}

impl Sample {
    pub fn new(example: Example, plan: Option<Plan>, machine: Option<&str>) -> Rc<Sample> {
        let digest = digest_of(&FailureType::of(&example.failure));
        Rc::new(Sample { example, plan, digest, machine: machine.map(String::from) })
    }

    pub(super) fn failure_type(&self) -> FailureType {
        FailureType::of(&self.example.failure)
    }

    /// A row or a spool of an earlier version may describe a failure in less detail.
    fn agrees_with(&self, other: &Sample) -> bool {
        let (one, other) = (self.failure_type(), other.failure_type());
        one.covers(&other) || other.covers(&one)
    }

    fn is_name_only(&self) -> bool {
        self.kind() == FailureKind::Nondeterminism && self.example.failure.symptom == NAME_ONLY
    }

    fn kind(&self) -> FailureKind {
        self.example.failure.kind
    }
}

impl Report {
    /// A failure that the coordinator itself has concluded.
    pub fn of(seed: Seed, failure: Failure, plan: Option<Plan>, source: Source) -> Report {
        let example = Example { seed, failure, replayed: false, hash: None };
        let sample = Some(Sample::new(example, plan, None));
        Report { seed, sample, features: FailureFeatures::default(), source }
    }

    /// A pass of a seed that is on record as failing.
    pub fn pass(seed: Seed) -> Report {
        Report { seed, sample: None, features: FailureFeatures::default(), source: Source::Second }
    }
}

/// A query for the rows that some seeds have.
pub(super) struct RowsOfSeeds(Later<(Seed, i64)>);

impl RowsOfSeeds {
    pub fn ask(sql: &mut Sql, campaign: FarmId, seeds: impl Iterator<Item = Seed>) -> RowsOfSeeds {
        let query = "SELECT value, coalesce((SELECT failure_type FROM failures
                         WHERE campaign = $2 AND seed BETWEEN value AND value ORDER BY seed LIMIT 1), -1)
                     FROM EACH($1)";
        let seeds = Vec::from_iter(seeds.map(|it| it.0.cast_signed()));
        RowsOfSeeds(sql.later_by_key(query, values![seeds, campaign]))
    }

    pub fn failure_types(self) -> Result<BTreeMap<Seed, usize>, Error> {
        let rows = self.0.rows()?.into_iter();
        Ok(rows.filter_map(|(seed, number)| Some((seed, number.try_into().ok()?))).collect())
    }
}

impl Transaction<'_> {
    /// Queues a report for [`Transaction::record_reports`].
    pub(in crate::database) fn report(&mut self, campaign: FarmId, report: Report) {
        self.reports.entry(campaign).or_default().push(report);
    }

    /// Reports each of a piece's failures. The `repeated` seeds have had a result before.
    pub(super) fn report_failures(
        &mut self,
        campaign: FarmId,
        worker: &Worker,
        piece: &Piece,
        repeated: &RangeSet<u64>,
    ) {
        let sample = |it: &Example| {
            Sample::new(it.clone(), piece.plan_of(it.seed).cloned(), Some(&worker.machine))
        };
        let samples: BTreeMap<_, _> =
            piece.batch.examples.iter().map(|(key, it)| (key, sample(it))).collect();
        for &(seed, ref signature) in &piece.batch.failures {
            let source = match piece.batch.plans.get(&seed) {
                Some(plan) => Source::ShortRun(Box::new(plan.clone())),
                None if repeated.contains(&seed.0) => Source::Second,
                None => Source::First,
            };
            let sample = Some(Rc::clone(&samples[&signature.failure_type]));
            let features = signature.features.clone();
            self.report(campaign, Report { seed, sample, features, source });
        }
    }

    /// Compares the queued reports with the record, in the order in which they came.
    pub(super) fn record_reports(&mut self) -> Result<(), Error> {
        let (reports, mut rows) = (std::mem::take(&mut self.reports), Vec::new());
        for (&campaign, reports) in &reports {
            self.load_campaign(campaign)?;
            let failures = RowsOfSeeds::ask(self.sql, campaign, reports.iter().map(|it| it.seed));
            let digests = reports.iter().filter_map(|it| Some(it.sample.as_ref()?.digest));
            let digests = Vec::from_iter(BTreeSet::from_iter(digests));
            let query = "SELECT value, coalesce((SELECT number FROM failure_types
                             WHERE campaign = $2 AND digest BETWEEN value AND value ORDER BY digest LIMIT 1), -1)
                         FROM EACH($1)";
            let types = self.sql.later_by_key::<(i64, i64)>(query, values![digests, campaign]);
            rows.push((failures, types));
        }
        if !rows.is_empty() {
            self.sql.flush()?;
        }
        for ((campaign, reports), (failures, types)) in reports.into_iter().zip(rows) {
            let types = types.rows()?.into_iter();
            self.failure_types
                .extend(types.map(|(digest, it)| ((campaign, digest), it.try_into().ok())));
            self.record(campaign, &reports, failures.failure_types()?)?;
            self.campaigns.row(campaign).settle(self.now);
        }
        Ok(())
    }

    /// `recorded` has the failure type of each of the reports' seeds that has a row.
    fn record(
        &mut self,
        campaign: FarmId,
        reports: &[Report],
        mut recorded: BTreeMap<Seed, usize>,
    ) -> Result<(), Error> {
        // The failure types whose example may be of a seed that has ended in two ways.
        let mut doubtful = BTreeSet::new();
        for report in reports {
            let (earlier, symptoms) =
                (recorded.get(&report.seed).copied(), self.campaigns[&campaign].symptoms);
            let failure_type = match earlier {
                None => self.add_failure(campaign, report)?,
                Some(failure_type) => self.compare(campaign, report, failure_type)?,
            };
            let Some(failure_type) = failure_type else { continue };
            recorded.insert(report.seed, failure_type);
            let progress = self.campaigns.row(campaign);
            progress.reopen(self.now);
            let is_borrowed = failure_type >= symptoms
                && report.sample.as_ref().is_some_and(|it| it.example.seed != report.seed);
            if is_borrowed || progress.without_example.contains(&failure_type) {
                doubtful.insert(failure_type);
            }
            doubtful.extend(earlier);
        }
        self.save_failures();
        for number in doubtful {
            let old = self.example(campaign, number)?;
            let has_left = recorded.get(&old.example.seed).is_some_and(|&now| now != number);
            if has_left || self.campaigns[&campaign].without_example.contains(&number) {
                let mut samples = reports.iter().filter_map(|it| it.sample.clone());
                let fresh = samples.find(|it| {
                    it.digest == old.digest && recorded.get(&it.example.seed) == Some(&number)
                });
                self.replace_example(campaign, number, fresh)?;
            }
        }
        for report in reports.iter().filter(|report| matches!(report.source, Source::First)) {
            let own = report.sample.as_ref().filter(|sample| sample.example.seed == report.seed);
            if let Some((sample, &number)) = own.zip(recorded.get(&report.seed)) {
                self.prefer_lower_example(campaign, number, sample)?;
            }
        }
        Ok(())
    }

    /// Gives the new row's failure type.
    fn add_failure(&mut self, campaign: FarmId, report: &Report) -> Result<Option<usize>, Error> {
        let (seed, Some(sample)) = (report.seed, &report.sample) else { return Ok(None) };
        let has_passed = matches!(report.source, Source::Second);
        let sample = if has_passed && sample.kind() != FailureKind::Nondeterminism {
            &unrepeated(report, sample, None)
        } else {
            sample
        };
        let failure_type = self.failure_type_number(campaign, sample)?;
        let (progress, tally) = (self.campaigns.row(campaign), self.tallies.entry(campaign));
        let (bits, totals) =
            (progress.dictionary.encode(&report.features), &mut tally.or_default().totals);
        self.failures.push(values![seed, campaign, progress.seeds_failed, failure_type, bits]);
        progress.seeds_failed += 1;
        totals.seeds_failed += 1;
        if let Source::ShortRun(plan) = &report.source {
            totals.guided.failed += 1;
            progress.note_failing_short_run(sample.digest);
            self.plans.push(values![seed, campaign, Json(plan)]);
        }
        progress.seeds_ignored += u64::from(progress.goal.ignores(&sample.failure_type()));
        Ok(Some(failure_type))
    }

    /// Gives the row's new failure type, if the report changes it.
    fn compare(
        &mut self,
        campaign: FarmId,
        report: &Report,
        recorded: usize,
    ) -> Result<Option<usize>, Error> {
        if let Some(sample) = &report.sample
            && (is_unfinished_run(&sample.example.failure)
                || self.find_failure_type(campaign, sample.digest)? == Some(recorded))
        {
            return Ok(None);
        }
        let earlier = self.example(campaign, recorded)?;
        let sample = match &report.sample {
            None if earlier.kind() == FailureKind::Nondeterminism => return Ok(None),
            Some(_) if earlier.kind() == FailureKind::Nondeterminism && !earlier.is_name_only() => {
                return Ok(None);
            }
            Some(sample)
                if sample.kind() == FailureKind::Nondeterminism
                    || is_unfinished_run(&earlier.example.failure) =>
            {
                Rc::clone(sample)
            }
            Some(sample) if sample.agrees_with(&earlier) => return Ok(None),
            Some(sample) => unrepeated(report, sample, Some(&earlier)),
            // A seed that was given up has not failed, so a pass does not contradict that.
            None if is_unfinished_run(&earlier.example.failure) => return Ok(None),
            None => unrepeated(report, &earlier, None),
        };
        tracing::warn!(%campaign, seed = %report.seed, "a seed has ended in two ways");
        let failure_type = self.failure_type_number(campaign, &sample)?;
        self.save_failures();
        // The row is there. An `UPDATE` might look for it by the wrong index.
        self.sql.change(
            "INSERT INTO failures VALUES ($2, $1, -1, $3, '')
             ON CONFLICT (campaign, seed) DO UPDATE SET failure_type = $3",
            values![campaign, report.seed, failure_type],
        );
        let progress = self.campaigns.row(campaign);
        let [was, is] =
            [earlier, sample].map(|it| u64::from(progress.goal.ignores(&it.failure_type())));
        progress.seeds_ignored = (progress.seeds_ignored + is).saturating_sub(was);
        progress.revisions += 1;
        Ok(Some(failure_type))
    }

    fn save_failures(&mut self) {
        self.sql.insert("INSERT INTO failures VALUES ROWS", std::mem::take(&mut self.failures));
        self.sql.insert("INSERT INTO plans VALUES ROWS", std::mem::take(&mut self.plans));
    }
}

/// The failure of a seed that failed like `one`, and also passed or failed like `other`.
fn unrepeated(report: &Report, one: &Sample, other: Option<&Sample>) -> Rc<Sample> {
    let seed = report.seed;
    let ending = |it: &Sample| {
        if it.is_name_only() {
            return "ended otherwise".into();
        }
        let place = it.machine.as_ref().map_or(String::new(), |machine| format!(" on {machine}"));
        format!("ended in a {}, {},{place}", it.kind(), it.failure_type())
    };
    let own = || [one].into_iter().chain(other).filter(|it| it.example.seed == seed);
    let particulars = own().map(|it| &it.example.failure);
    let evidence = particulars.flat_map(|it| [&it.summary].into_iter().chain(&it.evidence));
    let (first, second) = (ending(one), other.map_or("passed".into(), ending));
    let summary = format!("Seed {seed} {first} in one run, but {second} in another.");
    let failure = Failure { evidence: evidence.cloned().collect(), ..did_not_repeat(summary) };
    let plan = match &report.source {
        Source::ShortRun(plan) => Some(Plan::clone(plan)),
        _ => own().find_map(|it| it.plan.clone()),
    };
    Sample::new(Example { seed, failure, replayed: false, hash: None }, plan, None)
}

/// A failure that did not repeat, and that its details replace if they ever come.
pub(super) fn name_only(summary: String) -> Failure {
    Failure { symptom: NAME_ONLY.into(), ..did_not_repeat(summary) }
}

fn did_not_repeat(summary: String) -> Failure {
    let failure = Violation::new("machine", "a failure did not repeat", summary).into();
    Failure { kind: FailureKind::Nondeterminism, ..failure }
}
