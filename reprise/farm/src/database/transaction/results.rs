//! Records pieces of results. A result is a fact: it is taken whenever it comes, in any order, and
//! however often. Its lease says only what its worker was asked to do.
//!
//! A seed's first result counts, and any other is compared with it. A piece has only the sum of its
//! seeds' statistics, so it is counted whole or not at all. If some of its seeds have a result, or
//! have since gone to another lease, the rest are left for the next piece that has them.

use super::Transaction;
use super::failures::Report;
use super::leases::Grant;
use crate::api::{End, FarmId, Piece, Priority, SpotCheck};
use crate::database::sql::values;
use crate::database::state::{JobKind, Lease, Mismatch, Work, Worker, millis, price};
use crate::database::{Error, read};
use rangemap::RangeSet;
use reprise_campaign::Tally;
use reprise_plan::Seed;
use std::ops::Range;

/// One pass in about this many is repeated on another machine.
const SPOT_CHECK_EVERY: u64 = 200;
/// How many of a campaign's may be under way at once, and one more for so many of the farm's cores.
const COMPARISONS_MAX: u64 = 8;
const CORES_A_COMPARISON: u64 = 16;

impl Transaction<'_> {
    /// Records a piece, unless its worker was never given that work. Says whether it did.
    pub(super) fn take_piece(&mut self, worker: &mut Worker, piece: &Piece) -> Result<bool, Error> {
        let Some(grant) = self.grant_of(worker, piece.lease).filter(|it| it.covers(piece)) else {
            return Ok(false);
        };
        let (campaign, mut repeated) = (grant.campaign, RangeSet::new());
        let is_new = self.leases.get_mut(&piece.lease).is_some_and(|lease| lease.note(piece));
        match piece.batch.checked.first() {
            Some(seeds) => repeated = self.take_seeds(&grant, worker, piece, seeds)?,
            None if is_new => self.account(&grant, piece),
            None => {}
        }
        self.report_failures(campaign, worker, piece, &repeated);
        for &(Seed(seed), _) in piece.batch.failures.iter().filter(|it| it.0.0 < u64::MAX) {
            repeated.remove(seed..seed + 1);
        }
        self.second_passes.extend(repeated.into_iter().map(|seeds| (campaign, seeds)));
        if piece.has_failure() {
            self.failing_leases.entry(campaign).or_default().push(piece.lease);
        }
        match &piece.end {
            Some(end) if self.leases.contains_key(&piece.lease) => {
                self.take_end(worker, piece, end)
            }
            _ => self.compare_answer(grant, worker, piece),
        }?;
        Ok(true)
    }

    /// Gives those of the piece's seeds that had a result already.
    fn take_seeds(
        &mut self,
        grant: &Grant,
        worker: &Worker,
        piece: &Piece,
        seeds: &Range<u64>,
    ) -> Result<RangeSet<u64>, Error> {
        let (campaign, all) = (grant.campaign, &piece.batch.checked);
        let progress = &self.campaigns[&campaign];
        let mut repeated = RangeSet::from_iter(all.intersection(&progress.uncounted));
        let free = self.leases.get(&piece.lease).map_or(&progress.unissued, |lease| &lease.left);
        // Only a failure changes a campaign that has finished.
        if free.gaps(seeds).next().is_none() && (progress.finished.is_none() || piece.has_failure())
        {
            if let Some(lease) = self.leases.get_mut(&piece.lease) {
                lease.left.remove(seeds.clone());
                self.campaigns.row(campaign).seeds_leased -= seeds.end - seeds.start;
            }
            self.account(grant, piece);
            self.count(campaign, seeds.clone());
            let progress = self.campaigns.row(campaign);
            progress.trouble = None;
            progress.owe(seeds.end);
            progress.settle(self.now);
            if progress.priority != Priority::Canary {
                self.ledger.proven = Some(campaign);
                self.sample_pass(campaign, worker, piece, &repeated);
            }
        } else {
            repeated.extend(all.intersection(self.counted(campaign)?));
            self.campaigns.row(campaign).uncounted.extend(repeated.gaps(seeds));
        }
        Ok(repeated)
    }

    /// The seeds of a campaign whose results have been counted.
    pub(super) fn counted(&mut self, campaign: FarmId) -> Result<&RangeSet<u64>, Error> {
        if !self.counted.contains_key(&campaign) {
            self.sql.insert("INSERT INTO checked VALUES ROWS", std::mem::take(&mut self.checked));
            let rows = read::in_order(self.sql.rows(read::CHECKED, values![campaign])?);
            self.counted.insert(campaign, RangeSet::from_iter(rows));
        }
        Ok(&self.counted[&campaign])
    }

    /// Counts seeds that no lease has.
    fn count(&mut self, campaign: FarmId, seeds: Range<u64>) {
        self.checked.push(values![campaign, seeds.start, seeds.end]);
        self.counted.entry(campaign).and_modify(|all| all.insert(seeds.clone()));
        self.campaigns.row(campaign).note_checked(seeds);
    }

    /// Counts unissued seeds that have results but no statistics, since no one will run them again.
    pub(super) fn count_as_checked(&mut self, campaign: FarmId, seeds: Range<u64>) {
        let totals = &mut self.tallies.entry(campaign).or_default().totals;
        match self.campaigns[&campaign].goal.checks_seeds() {
            true => totals.seeds_checked += seeds.end - seeds.start,
            false => totals.guided.seeds += seeds.end - seeds.start,
        }
        self.count(campaign, seeds);
    }

    /// Compares the passes of seeds that had a result already with the failures on record.
    pub(super) fn compare_second_passes(&mut self) -> Result<(), Error> {
        self.record_reports()?;
        let mut failing = Vec::new();
        for (campaign, seeds) in std::mem::take(&mut self.second_passes) {
            let has_failures = self.campaigns[&campaign].seeds_failed > 0;
            for [first, last] in read::bounds(seeds).filter(|_| has_failures) {
                let query = "SELECT seed FROM failures
                             WHERE campaign = $1 AND seed BETWEEN $2 AND $3 ORDER BY seed";
                let seeds = self.sql.later_by_key::<Seed>(query, values![campaign, first, last]);
                failing.push((campaign, seeds));
            }
        }
        if !failing.is_empty() {
            self.sql.flush()?;
        }
        for (campaign, seeds) in failing {
            seeds.rows()?.into_iter().for_each(|seed| self.report(campaign, Report::pass(seed)));
        }
        self.record_reports()
    }

    /// Takes what the answer to a job shows, although the job has been done or given to another.
    fn compare_answer(
        &mut self,
        grant: Grant,
        worker: &Worker,
        piece: &Piece,
    ) -> Result<(), Error> {
        let (campaign, job) = (grant.campaign, grant.job.filter(|_| piece.has_failure()));
        match (job, &piece.end, &piece.batch.rechecks[..]) {
            (Some(JobKind::Compare(pass, first)), Some(End::Repeated(repetition)), _) => {
                if let Some(mismatch) = Mismatch::of(pass, &first, repetition, &worker.machine) {
                    self.record_mismatch(campaign, &mismatch);
                }
            }
            (Some(JobKind::Confirm(failure, first)), Some(End::Repeated(repetition)), _) => {
                self.record_confirmation(campaign, (failure, first), repetition, worker);
            }
            (Some(JobKind::Recheck(seen_in, finding)), _, [recheck]) if recheck.id == finding => {
                self.record_recheck(campaign, seen_in, recheck)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn take_end(&mut self, worker: &mut Worker, piece: &Piece, end: &End) -> Result<(), Error> {
        let lease = self.end_lease(piece, end);
        let (campaign, seeds) = (lease.campaign, lease.work.seeds());
        let stopped_at = piece.stopped_at.filter(|seed| seeds.contains(&seed.0));
        // It was cut short, and its worker does not hear of each pass at once. So the seed that was
        // under way, and might have failed, can be any of those left.
        if stopped_at.is_some() {
            self.campaigns.row(campaign).owe(seeds.end);
        }
        match (end, lease.work, lease.seeds_counted()) {
            (End::Failed(why), ..) => {
                self.note_worker_error((&lease, piece), worker, stopped_at, why)?
            }
            (_, Work::Job(job), _) => self.take_answer(job, worker, piece)?,
            (.., 0) => drop(self.campaigns.row(campaign).declined.insert(worker.id, self.now)),
            (.., counted) => {
                worker.seeds_checked += counted;
                worker.trouble.clear();
            }
        }
        match (end, stopped_at) {
            (End::Done, Some(seed)) if lease.left.contains(&seed.0) => {
                self.blame_seed(&lease, seed, None, "its runs kept being killed")
            }
            _ => Ok(()),
        }
    }

    /// Counts what a piece did and cost.
    fn account(&mut self, grant: &Grant, piece: &Piece) {
        let (campaign, totals) = (grant.campaign, &piece.batch.tally.totals);
        let held = totals.cpu.max(totals.elapsed);
        let mut cost = millis(price(totals.cpu, held));
        if let Some(lease) = self.leases.get_mut(&piece.lease) {
            let covered = lease.prepaid.min(cost);
            (cost, lease.prepaid, lease.renewed) =
                (cost - covered, lease.prepaid - covered, self.now);
        }
        let progress = self.campaigns.row(campaign);
        if !grant.seeds.is_empty() {
            progress.seeds_cpu += totals.cpu;
            progress.seeds_held += held;
        }
        let is_wanted =
            !progress.is_concluded() || progress.is_covering || !piece.batch.checked.is_empty();
        if is_wanted && piece.batch.tally != Tally::default() {
            progress.cpu += totals.cpu;
            progress.shrink_cpu += totals.shrink_cpu;
            progress.recheck_cpu += match grant.job {
                Some(JobKind::Recheck(..)) => totals.cpu,
                _ => totals.recheck_cpu.min(totals.cpu),
            };
            progress.guided_runs = progress.guided_runs.saturating_add(totals.guided.runs);
            let sum = self.tallies.entry(campaign).or_default();
            sum.add(&piece.batch.tally);
            // Failures are counted as they are recorded, since some may be repeats.
            sum.totals.seeds_failed -= totals.seeds_failed;
            sum.totals.guided.failed -= totals.guided.failed;
        }
        self.charge(campaign, cost);
    }

    fn sample_pass(
        &mut self,
        campaign: FarmId,
        worker: &Worker,
        piece: &Piece,
        repeated: &RangeSet<u64>,
    ) {
        let has_passed = |SpotCheck { seed, .. }: &SpotCheck| {
            piece.batch.checked.contains(&seed.0)
                && !repeated.contains(&seed.0)
                && piece.batch.failures.iter().all(|(failing, _)| failing != seed)
        };
        let Some(spot_check) = piece.spot_check.filter(has_passed) else { return };
        let room = (COMPARISONS_MAX + self.cores() / CORES_A_COMPARISON) as usize;
        let progress = self.campaigns.row(campaign);
        let comparing = (self.jobs.values())
            .filter(|job| job.campaign == campaign && matches!(job.kind, JobKind::Compare(..)));
        let is_due = progress.seeds_checked >= progress.next_spot_check && !progress.is_abandoned();
        if is_due && comparing.count() < room {
            progress.next_spot_check = progress.seeds_checked + SPOT_CHECK_EVERY;
            let kind = JobKind::Compare(spot_check, worker.machine.clone());
            self.add_job(campaign, kind, Some(worker.origin()), &());
        }
    }

    /// Notes that a worker could not do some work, perhaps because of one seed. Whose fault that is
    /// shows when others try.
    fn note_worker_error(
        &mut self,
        (lease, piece): (&Lease, &Piece),
        worker: &mut Worker,
        seed: Option<Seed>,
        why: &str,
    ) -> Result<(), Error> {
        let campaign = lease.campaign;
        tracing::warn!(%campaign, worker = worker.name, why, "worker could not do its work");
        let why: String = why.chars().take(1000).collect();
        worker.trouble = format!("{campaign}: {why}");
        let why = format!("{why} (on worker {})", worker.name);
        if let Some(plan) = &piece.unfinished {
            self.retry_short_run(campaign, plan, worker, &why)?;
            // A guided seed stands for its short runs, and might never get through them.
            if seed.is_none_or(|seed| !lease.left.contains(&seed.0)) {
                return Ok(());
            }
        }
        let progress = self.campaigns.row(campaign);
        match (lease.work, seed) {
            (Work::Job(job), _) if piece.never_began => self.job_not_begun(job, worker, &why)?,
            (Work::Job(job), _) => self.job_failed(job, worker, &why)?,
            (_, Some(seed)) => {
                // A machine at which every seed fails must not get through them at full speed.
                if self.farm.worker_counts.workers > 1 {
                    progress.declined.insert(worker.id, self.now);
                }
                self.blame_seed(lease, seed, Some(worker.id), &why)?;
            }
            (_, None) => {
                progress.owe(lease.next_seed().map_or(0, |seed| seed + 1));
                progress.worker_errors.insert(worker.id, self.now);
                progress.trouble.get_or_insert((self.now, why));
            }
        }
        Ok(())
    }
}
