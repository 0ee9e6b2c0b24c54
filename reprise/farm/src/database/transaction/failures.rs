//! The one way by which a failure gets on record: on time or late, of a seed or of a short run.
//!
//! A seed has at most one row, and so has a short run, which goes by its plan's hash. A report that
//! agrees with the record changes nothing. One that does not makes the row a `nondeterminism`
//! failure, in whichever order the two came.

use super::Transaction;
use crate::api::{FarmId, LeaseUpdate};
use crate::database::Error;
use crate::database::sql::{Json, values};
use crate::database::state::{JobKind, Worker, digest, is_unfinished_run};
use reprise_campaign::{Example, Finding};
use reprise_driver::triage::{FailureFeatures, FailureType};
use reprise_plan::{Failure, FailureKind, Plan, Seed};
use std::collections::BTreeMap;
use std::rc::Rc;

/// Every transaction reads a campaign's failure types, and a build can make up any number. Beyond
/// the first limit, new symptoms share one type for each property, so that a noisy assertion cannot
/// bury a violation. Beyond the second, they share one for each kind.
const SYMPTOMS_MAX: usize = 2_000;
const FAILURE_TYPES_MAX: usize = 2_050;

/// How one run of a seed ended.
pub(in crate::database) struct Report {
    pub seed: Seed,
    /// `None` for a pass, which is reported only if the seed is on record as failing.
    pub sample: Option<Rc<Sample>>,
    pub features: FailureFeatures,
    pub source: Source,
}

pub(in crate::database) enum Source {
    /// The run that made its seed count as checked.
    Result,
    /// Another run of a seed that has had a result, and so has passed unless it has a row.
    Checked,
    /// A run of a seed that is still unissued or leased.
    Ahead,
    /// A short run, which no seed can give again.
    ShortRun(Box<Plan>),
}

/// A failure type's example, which may be of another seed than the report's.
pub(in crate::database) struct Sample {
    example: Example,
    plan: Option<Plan>,
    digest: i64,
    machine: Option<String>,
}

impl Sample {
    pub fn new(example: Example, plan: Option<Plan>, machine: Option<&str>) -> Rc<Sample> {
        let (digest, machine) = (digest_of(&example.failure), machine.map(String::from));
        Rc::new(Sample { example, plan, digest, machine })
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
        Report { seed, sample: None, features: FailureFeatures::default(), source: Source::Checked }
    }
}

fn failure_type_digest(failure_type: &FailureType) -> i64 {
    digest(&serde_json::to_vec(failure_type).expect("a failure type is plain data"))
}

fn digest_of(failure: &Failure) -> i64 {
    failure_type_digest(&FailureType::of(failure))
}

impl Transaction<'_> {
    /// Queues a report for [`Transaction::record_reports`].
    pub(in crate::database) fn report(&mut self, campaign: FarmId, report: Report) {
        self.reports.entry(campaign).or_default().push(report);
    }

    /// Reports each of an update's failures. `source` says how each seed stands.
    pub(super) fn report_failures(
        &mut self,
        campaign: FarmId,
        worker: &Worker,
        update: &LeaseUpdate,
        source: impl Fn(&Self, Seed) -> Source,
    ) {
        let sample = |it: &Example| {
            Sample::new(it.clone(), update.plan_of(it.seed).cloned(), Some(&worker.machine))
        };
        let samples: BTreeMap<_, _> =
            update.batch.examples.iter().map(|(key, it)| (key, sample(it))).collect();
        for &(seed, ref signature) in &update.batch.failures {
            let source = match update.batch.plans.get(&seed) {
                Some(plan) => Source::ShortRun(Box::new(plan.clone())),
                None => source(self, seed),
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
            let seeds: Vec<_> = reports.iter().map(|it| it.seed.0.cast_signed()).collect();
            let query =
                "SELECT seed, failure_type FROM failures WHERE seed = ANY($1) AND campaign = $2";
            rows.push(self.sql.later::<(Seed, usize)>(query, values![seeds, campaign]));
        }
        if !rows.is_empty() {
            self.sql.flush()?;
        }
        for ((campaign, reports), rows) in reports.into_iter().zip(rows) {
            let mut recorded = BTreeMap::from_iter(rows.rows()?);
            for report in &reports {
                let failure_type = match recorded.get(&report.seed) {
                    None => self.add_failure(campaign, report),
                    Some(&failure_type) => self.compare(campaign, report, failure_type)?,
                };
                if let Some(failure_type) = failure_type {
                    recorded.insert(report.seed, failure_type);
                    self.campaigns.row(campaign).reopen(self.now);
                }
            }
            self.campaigns.row(campaign).settle(self.now);
        }
        self.save_failures();
        Ok(())
    }

    /// Gives the new row's failure type.
    fn add_failure(&mut self, campaign: FarmId, report: &Report) -> Option<usize> {
        let (seed, sample) = (report.seed, report.sample.as_ref()?);
        let has_passed = match report.source {
            Source::Checked => true,
            Source::Ahead => self.campaigns[&campaign].passed_ahead.contains(&seed.0),
            Source::Result | Source::ShortRun(_) => false,
        };
        let failure_type = if has_passed && sample.kind() != FailureKind::Nondeterminism {
            self.failure_type_number(campaign, &unrepeated(report, sample, None))
        } else {
            self.failure_type_number(campaign, sample)
        };
        let (progress, tally) = (self.campaigns.row(campaign), self.tallies.entry(campaign));
        let (bits, totals) =
            (progress.dictionary.encode(&report.features), &mut tally.or_default().totals);
        self.failures.push(values![seed, campaign, progress.seeds_failed, failure_type, bits]);
        progress.seeds_failed += 1;
        totals.seeds_failed += 1;
        match &report.source {
            Source::Result | Source::Checked => {}
            Source::Ahead => {
                progress.failed_ahead.insert(seed.0..seed.0 + 1);
                progress.owe(seed.0 + 1);
            }
            Source::ShortRun(plan) => {
                totals.guided.failed += 1;
                progress.guided_failed += 1;
                self.plans.push(values![seed, campaign, Json(plan)]);
            }
        }
        let is_ignored = self.is_ignored(campaign, failure_type);
        self.campaigns.row(campaign).seeds_ignored += u64::from(is_ignored);
        Some(failure_type)
    }

    /// Gives the row's new failure type, if the report changes it.
    fn compare(
        &mut self,
        campaign: FarmId,
        report: &Report,
        recorded: usize,
    ) -> Result<Option<usize>, Error> {
        let agrees = |it: &Sample| {
            self.find_failure_type(campaign, it).ok() == Some(recorded)
                || is_unfinished_run(&it.example.failure)
        };
        if report.sample.as_deref().is_some_and(agrees) {
            return Ok(None);
        }
        let query = "SELECT example, plan FROM failure_types WHERE campaign = $1 AND number = $2";
        let (Json(example), Json(plan)) = self.sql.one(query, values![campaign, recorded])?;
        let earlier = Sample::new(example, plan, None);
        let sample = match &report.sample {
            _ if earlier.kind() == FailureKind::Nondeterminism => return Ok(None),
            Some(sample)
                if sample.kind() == FailureKind::Nondeterminism
                    || is_unfinished_run(&earlier.example.failure) =>
            {
                Rc::clone(sample)
            }
            Some(sample) => unrepeated(report, sample, Some(&earlier)),
            // A seed that was given up has not failed, so a pass does not contradict that.
            None if is_unfinished_run(&earlier.example.failure) => return Ok(None),
            None => unrepeated(report, &earlier, None),
        };
        tracing::warn!(%campaign, seed = %report.seed, "a seed has ended in two ways");
        let failure_type = self.failure_type_number(campaign, &sample);
        self.save_failures();
        self.sql.change(
            "UPDATE failures SET failure_type = $3 WHERE campaign = $1 AND seed = $2",
            values![campaign, report.seed, failure_type],
        );
        let [was, is] = [recorded, failure_type].map(|it| u64::from(self.is_ignored(campaign, it)));
        let progress = self.campaigns.row(campaign);
        progress.seeds_ignored = (progress.seeds_ignored + is).saturating_sub(was);
        progress.revisions += 1;
        Ok(Some(failure_type))
    }

    fn is_ignored(&self, campaign: FarmId, failure_type: usize) -> bool {
        let progress = &self.campaigns[&campaign];
        let digest = progress.failure_types[failure_type];
        progress.goal.ignore.iter().any(|it| failure_type_digest(&it.failure_type) == digest)
    }

    pub(super) fn has_failure_type(&self, campaign: FarmId, failure: &Failure) -> bool {
        self.campaigns[&campaign].failure_types.contains(&digest_of(failure))
    }

    /// The number of a sample's failure type, or else the example with which to add that.
    fn find_failure_type(&self, campaign: FarmId, sample: &Sample) -> Result<usize, Box<Example>> {
        let failure_types = &self.campaigns[&campaign].failure_types;
        let find = |digest| failure_types.iter().position(|&known| known == digest);
        if let Some(number) = find(sample.digest) {
            return Ok(number);
        }
        let mut example = Box::new(sample.example.clone());
        if is_unfinished_run(&example.failure) {
            return Err(example);
        }
        if failure_types.len() >= SYMPTOMS_MAX {
            example.failure.symptom = Finding::MANY_SYMPTOMS.into();
        }
        if failure_types.len() >= FAILURE_TYPES_MAX && find(digest_of(&example.failure)).is_none() {
            example.failure.property = "various".into();
        }
        find(digest_of(&example.failure)).ok_or(example)
    }

    /// The number of a sample's failure type, which is added if it is new.
    fn failure_type_number(&mut self, campaign: FarmId, sample: &Sample) -> usize {
        let found = self.find_failure_type(campaign, sample);
        let progress = self.campaigns.row(campaign);
        progress.has_found = progress.has_found
            || progress.goal.looks_for(&FailureType::of(&sample.example.failure));
        let example = match found {
            Ok(number) => return number,
            Err(example) => example,
        };
        let (number, seed) = (progress.failure_types.len(), example.seed);
        let failure_type = FailureType::of(&example.failure);
        tracing::info!(%campaign, %seed, %failure_type, "new failure type");
        progress.failure_types.push(failure_type_digest(&failure_type));
        let row = values![campaign, number, Json(failure_type), Json(example), Json(&sample.plan)];
        self.sql.change("INSERT INTO failure_types VALUES ($1, $2, $3, $4, $5)", row);
        if sample.plan.is_none() {
            self.add_job(campaign, JobKind::Expand(seed, number), None, &());
        }
        number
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
        let place = it.machine.as_ref().map_or(String::new(), |machine| format!(" on {machine}"));
        format!("ended in a {}, {},{place}", it.kind(), FailureType::of(&it.example.failure))
    };
    let own = || [one].into_iter().chain(other).filter(|it| it.example.seed == seed);
    let particulars = own().map(|it| &it.example.failure);
    let failure = Failure {
        kind: FailureKind::Nondeterminism,
        property: "machine".into(),
        symptom: "a failure did not repeat".into(),
        summary: format!(
            "Seed {seed} {} in one run, but {} in another.",
            ending(one),
            other.map_or("passed".into(), ending)
        ),
        evidence: (particulars.flat_map(|it| [&it.summary].into_iter().chain(&it.evidence)))
            .cloned()
            .collect(),
        nodes: Vec::new(),
        events: Vec::new(),
        at: None,
        handler: None,
    };
    let plan = match &report.source {
        Source::ShortRun(plan) => Some(Plan::clone(plan)),
        _ => own().find_map(|it| it.plan.clone()),
    };
    Sample::new(Example { seed, failure, replayed: false, hash: None }, plan, None)
}
