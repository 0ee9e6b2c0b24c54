//! Records workers' lease updates, so that each seed gets exactly one result.

use super::Transaction;
use super::failures::{Report, Source};
use crate::api::{End, FarmId, LeaseUpdate, Priority, SpotCheck};
use crate::database::Error;
use crate::database::state::{JobKind, Work, Worker, millis, price};
use reprise_campaign::Tally;
use reprise_plan::Seed;

/// One pass in about this many is repeated on another machine.
const SPOT_CHECK_EVERY: u64 = 200;
/// How many of a campaign's may be under way at once, and one more for so many of the farm's cores.
const COMPARISONS_MAX: u64 = 8;
const CORES_A_COMPARISON: u64 = 16;

impl Transaction<'_> {
    /// An update counts only if its lease is open, is this worker's, and is waiting for just that
    /// update. Anything else is repeated, forged or late. Says whether it counted.
    pub(super) fn take_update(
        &mut self,
        worker: &mut Worker,
        update: &LeaseUpdate,
    ) -> Result<bool, Error> {
        let Some(lease) = self.leases.get_mut(&update.lease) else { return Ok(false) };
        if lease.worker != worker.id || lease.updates != update.number {
            return Ok(false);
        }
        lease.has_failures |= update.has_failure();
        let (campaign, work) = (lease.campaign, lease.work);
        if !is_in_order(work, update) {
            self.expire_lease(update.lease);
            let why = "it reported seeds that were not the next of its lease";
            self.note_worker_error(campaign, work, worker, None, why)?;
            return Ok(false);
        }
        self.account(campaign, update);
        self.report_failures(campaign, worker, update, |tx, Seed(seed)| {
            let has_passed = tx.campaigns[&campaign].passed_ahead.contains(&seed);
            if has_passed { Source::Checked } else { Source::Result }
        });
        self.take_seeds(campaign, worker, update);
        if let Some(end) = &update.end {
            self.take_end(worker, update, end)?;
        }
        Ok(true)
    }

    fn take_end(
        &mut self,
        worker: &mut Worker,
        update: &LeaseUpdate,
        end: &End,
    ) -> Result<(), Error> {
        let lease = self.close(update.lease);
        let (campaign, work) = (lease.campaign, lease.work);
        let stopped_at = update.stopped_at.filter(|seed| work.seeds().contains(&seed.0));
        if lease.has_failures || stopped_at.is_some() || matches!(end, End::Failed(_)) {
            self.remember(update.lease, &lease, Some(end));
        }
        // It was cut short, and its worker does not hear of each pass at once. So the seed that was
        // under way, and might have failed, can be any of those left.
        if stopped_at.is_some() {
            self.campaigns.row(campaign).owe(work.seeds().end);
        }
        match (end, work) {
            (End::Failed(why), _) => {
                self.note_worker_error(campaign, work, worker, stopped_at, why)?
            }
            (_, Work::Job(job)) => self.take_answer(job, worker, update)?,
            (_, Work::Seeds { start, next, .. }) if start == next => {
                self.campaigns.row(campaign).declined.insert(worker.id, self.now);
            }
            (_, Work::Seeds { start, next, .. }) => {
                worker.seeds_checked += next - start;
                worker.trouble.clear();
            }
        }
        match (end, stopped_at) {
            (End::Done, Some(seed)) if work.seeds_left().contains(&seed.0) => {
                self.blame_seed(campaign, work, seed, None, "its runs kept being killed")?
            }
            _ => {}
        }
        Ok(())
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
            // Failures are counted as they are recorded, since some may be repeats.
            sum.totals.seeds_failed -= totals.seeds_failed;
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
        progress.trouble = None;
        let is_canary = progress.priority == Priority::Canary;
        let ahead = progress.failed_ahead.clone();
        progress.note_checked(seeds.clone());
        progress.owe(seeds.end);
        progress.settle(self.now);
        let failed_before = ahead.overlapping(seeds).cloned().flatten();
        for seed in failed_before.filter(|seed| seeds.contains(seed)).map(Seed) {
            if batch.failures.iter().all(|(failing, _)| *failing != seed) {
                self.report(campaign, Report::pass(seed));
            }
        }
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

    /// Notes that a worker could not do some work, perhaps because of one seed. Whose fault that is
    /// shows when others try.
    fn note_worker_error(
        &mut self,
        campaign: FarmId,
        work: Work,
        worker: &mut Worker,
        seed: Option<Seed>,
        why: &str,
    ) -> Result<(), Error> {
        tracing::warn!(%campaign, worker = worker.name, why, "worker could not do its work");
        let why: String = why.chars().take(1000).collect();
        worker.trouble = format!("{campaign}: {why}");
        let why = format!("{why} (on worker {})", worker.name);
        let progress = self.campaigns.row(campaign);
        match (work, seed) {
            (Work::Job(job), _) => self.job_failed(job, worker, &why)?,
            (_, Some(seed)) => {
                // A machine at which every seed fails must not get through them at full speed.
                if self.farm.worker_counts.workers > 1 {
                    progress.declined.insert(worker.id, self.now);
                }
                self.blame_seed(campaign, work, seed, Some(worker.id), &why)?;
            }
            (Work::Seeds { next, until, .. }, None) => {
                progress.owe(next.saturating_add(1).min(until));
                progress.worker_errors.insert(worker.id, self.now);
                progress.trouble.get_or_insert((self.now, why));
            }
        }
        Ok(())
    }
}

fn is_in_order(work: Work, update: &LeaseUpdate) -> bool {
    let left = work.seeds_left();
    update.batch.checked.first().is_none_or(|it| it.start == left.start && it.end <= left.end)
}
