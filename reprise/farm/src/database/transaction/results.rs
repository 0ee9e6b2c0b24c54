//! Records workers' lease updates, so that each seed gets exactly one result.

use super::Transaction;
use crate::api::{End, FarmId, LeaseUpdate, Priority, SpotCheck};
use crate::database::sql::{Json, values};
use crate::database::state::{JobKind, Work, Worker, digest, millis, price};
use reprise_campaign::{Example, Tally};
use reprise_driver::triage::{FailureFeatures, FailureType};
use reprise_plan::{Plan, Seed};

/// One pass in about this many is repeated on another machine.
const SPOT_CHECK_EVERY: u64 = 200;
/// How many of a campaign's may be under way at once, and one more for so many of the farm's cores.
const COMPARISONS_MAX: u64 = 8;
const CORES_A_COMPARISON: u64 = 16;
/// Every transaction reads a campaign's failure types, and a build can make up any number. Beyond
/// the first limit, new symptoms share one type for each property, so that a noisy assertion cannot
/// bury a violation. Beyond the second, they share one for each kind.
const SYMPTOMS_MAX: usize = 250;
const FAILURE_TYPES_MAX: usize = 300;

fn failure_type_digest(failure_type: &FailureType) -> i64 {
    digest(&serde_json::to_vec(failure_type).expect("a failure type is plain data"))
}

impl Transaction<'_> {
    /// An update counts only if its lease is open, is this worker's, and is waiting for just that
    /// update. Anything else is repeated, forged or late, and only a late one's failures are kept.
    pub(super) fn take_update(&mut self, worker: &mut Worker, update: &LeaseUpdate) {
        let Some(lease) = self.leases.get(&update.lease) else { return };
        if lease.worker != worker.id || lease.updates != update.number {
            return;
        }
        let (campaign, work) = (lease.campaign, lease.work);
        if let Err(why) = self.fits(campaign, work, update) {
            self.close(update.lease);
            return self.note_worker_error(campaign, work, worker, why);
        }
        self.account(campaign, update);
        if let Work::Seeds { .. } = work {
            self.take_seeds(campaign, worker, update);
        }
        let Some(end) = &update.end else { return };
        let lease = self.close(update.lease);
        match (end, lease.work) {
            (End::Failed(why), _) => self.note_worker_error(campaign, work, worker, why),
            (_, Work::Job(job)) => self.take_answer(job, worker, update),
            (_, Work::Seeds { start, next, .. }) if start == next => {
                self.campaigns.row(campaign).declined.insert(worker.id, self.now);
            }
            (_, Work::Seeds { start, next, .. }) => {
                worker.seeds_checked += next - start;
                worker.trouble.clear();
            }
        }
    }

    fn fits(&self, campaign: FarmId, work: Work, update: &LeaseUpdate) -> Result<(), &'static str> {
        let in_order = match (update.batch.checked.first(), work) {
            (None, _) => true,
            (Some(seeds), Work::Seeds { next, until, .. }) => {
                seeds.start == next && seeds.end <= until
            }
            (Some(_), Work::Job(_)) => false,
        };
        if !in_order {
            return Err("it reported seeds that were not the next of its lease");
        }
        let is_whole = |(failure_type, example): (&FailureType, &Example)| {
            self.has_failure_type(campaign, failure_type) || update.plan_of(example.seed).is_some()
        };
        let whole = update.batch.examples.iter().all(is_whole);
        whole.then_some(()).ok_or("it reported a new kind of failure without its plan")
    }

    /// Counts what an update cost.
    fn account(&mut self, campaign: FarmId, update: &LeaseUpdate) {
        let totals = &update.batch.tally.totals;
        let held = totals.cpu.max(totals.elapsed);
        let cost = millis(price(totals.cpu, held));
        let lease = self.leases.row(update.lease);
        let covered = lease.prepaid.min(cost);
        (lease.updates, lease.prepaid) = (lease.updates + 1, lease.prepaid - covered);
        lease.renewed = self.now;
        let progress = self.campaigns.row(campaign);
        if let Work::Seeds { .. } = lease.work {
            progress.seeds_cpu += totals.cpu;
            progress.seeds_held += held;
        }
        if progress.finished.is_none() && update.batch.tally != Tally::default() {
            progress.cpu += totals.cpu;
            progress.shrink_cpu += totals.shrink_cpu;
            if let Work::Job(job) = lease.work
                && self.jobs.get(&job).is_some_and(|it| matches!(it.kind, JobKind::Recheck(..)))
            {
                progress.recheck_cpu += totals.cpu;
            }
            progress.guided_runs = progress.guided_runs.saturating_add(totals.guided.runs);
            let sum = self.tallies.entry(campaign).or_default();
            sum.add(&update.batch.tally);
            // Failing short runs are counted as they are recorded, since some may be repeats.
            sum.totals.seeds_failed -= totals.guided.failed;
            sum.totals.guided.failed -= totals.guided.failed;
        }
        self.charge(campaign, cost - covered);
    }

    fn take_seeds(&mut self, campaign: FarmId, worker: &Worker, update: &LeaseUpdate) {
        let batch = &update.batch;
        let Some(seeds) = batch.checked.first() else { return };
        if let Work::Seeds { next, .. } = &mut self.leases.row(update.lease).work {
            *next = seeds.end;
        }
        let progress = self.campaigns.row(campaign);
        progress.seeds_leased -= seeds.end - seeds.start;
        progress.seeds_checked += seeds.end - seeds.start;
        progress.trouble = None;
        let is_canary = progress.priority == Priority::Canary;
        let ahead = progress.failed_ahead.clone();
        progress.failed_ahead.remove(seeds.clone());
        for (failure_type, example) in &batch.examples {
            let number = self.failure_type_number(campaign, example, update.plan_of(example.seed));
            let of_seeds = batch.failures.iter().filter(|(seed, _)| seeds.contains(&seed.0));
            for (seed, signature) in of_seeds.filter(|(_, it)| it.failure_type == *failure_type) {
                if ahead.contains(&seed.0) {
                    // Both the late report and this update's tally have counted it.
                    self.tallies.entry(campaign).or_default().totals.seeds_failed -= 1;
                } else {
                    self.add_failure(campaign, *seed, number, &signature.features);
                }
            }
        }
        self.campaigns.row(campaign).settle(self.now);
        if !is_canary {
            self.farm.proven = Some(campaign);
            let passed = |it: &SpotCheck| {
                seeds.contains(&it.seed.0)
                    && !ahead.contains(&it.seed.0)
                    && batch.failures.iter().all(|(seed, _)| *seed != it.seed)
            };
            if let Some(spot_check) = update.spot_check.filter(passed) {
                self.sample_pass(campaign, worker, spot_check);
            }
        }
    }

    fn sample_pass(&mut self, campaign: FarmId, worker: &Worker, spot_check: SpotCheck) {
        let room = (COMPARISONS_MAX + self.cores() / CORES_A_COMPARISON) as usize;
        let progress = self.campaigns.row(campaign);
        let comparing = (self.jobs.values())
            .filter(|job| job.campaign == campaign && matches!(job.kind, JobKind::Compare(..)));
        if progress.seeds_checked >= progress.next_spot_check && comparing.count() < room {
            progress.next_spot_check = progress.seeds_checked + SPOT_CHECK_EVERY;
            let kind = JobKind::Compare(spot_check, worker.machine.clone());
            self.add_job(campaign, kind, Some(worker.origin()), &());
        }
    }

    pub(super) fn has_failure_type(&self, campaign: FarmId, failure_type: &FailureType) -> bool {
        self.campaigns[&campaign].failure_types.contains(&failure_type_digest(failure_type))
    }

    /// The number of an example's failure type. If the failure type is new, there must be a plan.
    pub(super) fn failure_type_number(
        &mut self,
        campaign: FarmId,
        example: &Example,
        plan: Option<&Plan>,
    ) -> usize {
        let progress = self.campaigns.row(campaign);
        progress.has_found |= progress.goal.looks_for(&FailureType::of(&example.failure));
        let failure_types = &mut progress.failure_types;
        let find = |failure_types: &[i64], example: &Example| {
            let digest = failure_type_digest(&FailureType::of(&example.failure));
            failure_types.iter().position(|&known| known == digest)
        };
        if let Some(number) = find(failure_types, example) {
            return number;
        }
        let mut example = example.clone();
        if failure_types.len() >= SYMPTOMS_MAX {
            example.failure.symptom = "too many ways of failing to tell apart".into();
        }
        if failure_types.len() >= FAILURE_TYPES_MAX && find(failure_types, &example).is_none() {
            example.failure.property = "various".into();
        }
        find(failure_types, &example).unwrap_or_else(|| {
            let (number, failure_type) = (failure_types.len(), FailureType::of(&example.failure));
            tracing::info!(%campaign, seed = %example.seed, %failure_type, "new failure type");
            failure_types.push(failure_type_digest(&failure_type));
            let plan = plan.expect("updates without one are turned away");
            let row = values![campaign, number, Json(failure_type), Json(example), Json(plan)];
            self.sql.change("INSERT INTO failure_types VALUES ($1, $2, $3, $4, $5)", row);
            number
        })
    }

    pub(super) fn add_failure(
        &mut self,
        campaign: FarmId,
        seed: Seed,
        failure_type: usize,
        features: &FailureFeatures,
    ) {
        let progress = self.campaigns.row(campaign);
        let bits = progress.dictionary.encode(features);
        self.failures.push(values![seed, campaign, progress.seeds_failed, failure_type, bits]);
        progress.seeds_failed += 1;
        let (mut ignored, digest) =
            (progress.goal.ignore.iter(), progress.failure_types[failure_type]);
        progress.seeds_ignored +=
            u64::from(ignored.any(|it| failure_type_digest(&it.failure_type) == digest));
    }

    /// Notes that a worker could not do some work. Whose fault that is shows when others try.
    fn note_worker_error(&mut self, campaign: FarmId, work: Work, worker: &mut Worker, why: &str) {
        tracing::warn!(%campaign, worker = worker.name, why, "worker could not do its work");
        let why: String = why.chars().take(1000).collect();
        worker.trouble = format!("{campaign}: {why}");
        let why = format!("{why} (on worker {})", worker.name);
        if let Work::Job(job) = work {
            return self.job_failed(job, worker, &why);
        }
        let progress = self.campaigns.row(campaign);
        progress.worker_errors.insert(worker.id, self.now);
        progress.trouble.get_or_insert((self.now, why));
    }
}
