//! Results in updates that their lease was not waiting for: late ones, and repeats.
//!
//! A late failure may be nondeterministic and never recur, so it is recorded however late it is. A
//! worker is told of any that cannot be. A late pass is not its seed's result, since the seed is run
//! again, but it shows nondeterminism if that run fails.
//!
//! An update carries only the sum of its seeds' statistics, so a late failure is recorded without
//! any. Its seed is still run again for those, unless the campaign ends first.

use super::Transaction;
use super::failures::{Report, Source};
use crate::api::{End, FarmId, LeaseId, LeaseUpdate};
use crate::database::Error;
use crate::database::sql::{Json, values};
use crate::database::state::{JobKind, Lease, Mismatch, Work, Worker};
use rangemap::RangeSet;
use reprise_plan::Seed;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// What a lease, open or closed, lets its worker report.
struct Grant {
    worker: i64,
    campaign: FarmId,
    seeds: Range<u64>,
    /// Its job, if an answer to that may still show a failure.
    job: Option<JobKind>,
}

impl Transaction<'_> {
    /// Closes a lease whose worker may still be at it.
    pub(super) fn expire_lease(&mut self, id: LeaseId) -> Lease {
        let lease = self.close(id);
        if let Work::Seeds { until, .. } = lease.work {
            self.campaigns.row(lease.campaign).owe(until);
        }
        self.remember(id, &lease, None);
        lease
    }

    /// Keeps a closed lease for good, so that a failure which comes under it can be placed. It has
    /// no `end` if it expired.
    pub(super) fn remember(&mut self, id: LeaseId, lease: &Lease, end: Option<&End>) {
        let job = if let Work::Job(job) = lease.work { Some(&self.jobs[&job].kind) } else { None };
        let job = job.filter(|kind| match kind {
            // A mismatch that came in time is being located, and a repeat must not cut that short.
            JobKind::Compare(..) => !matches!(end, Some(End::Repeated(_))),
            kind => matches!(kind, JobKind::Confirm(..) | JobKind::Recheck(..)),
        });
        let (Range { start, end }, awaited) =
            (lease.work.seeds(), if end.is_none() { self.now } else { 0 });
        self.sql.change(
            "INSERT INTO closed_leases VALUES ($1, $2, $3, $4, $5, $6, $7)",
            values![id, lease.worker, lease.campaign, start, end, Json(job), awaited],
        );
    }

    /// Notes that the workers of these expired leases are back, and have told what they know.
    pub(super) fn stop_awaiting(&mut self, leases: impl Iterator<Item = LeaseId>) {
        let ids: Vec<_> = leases.map(|id| id.0.cast_signed()).collect();
        if !ids.is_empty() {
            let update = "UPDATE closed_leases SET awaited = 0 WHERE id = ANY($1) AND awaited > 0";
            self.sql.change(update, values![ids]);
        }
    }

    /// Takes the results of these updates, once those of open leases have been taken. Gives the
    /// workers and leases of the failures that it could not.
    pub(super) fn take_late_results(
        &mut self,
        updates: &[(&Worker, &LeaseUpdate)],
    ) -> Result<BTreeSet<(i64, LeaseId)>, Error> {
        let mut unrecorded = BTreeSet::new();
        if updates.is_empty() {
            return Ok(unrecorded);
        }
        let ids: Vec<_> = updates.iter().map(|(_, update)| update.lease.0.cast_signed()).collect();
        let query =
            "SELECT id, worker, campaign, start, until, job FROM closed_leases WHERE id = ANY($1)";
        let grant = |(id, worker, campaign, start, until, Json(job))| {
            (id, Grant { worker, campaign, seeds: start..until, job })
        };
        let closed: BTreeMap<LeaseId, _> =
            self.sql.rows(query, values![ids])?.into_iter().map(grant).collect();
        let (mut loaded, mut passes) = (BTreeSet::new(), Vec::new());
        for &(worker, update) in updates {
            let is_repeat = |it: &&Lease| update.number < it.updates && update.has_failure();
            let open = self.leases.get(&update.lease).filter(is_repeat);
            let open = open.map(|&Lease { worker, campaign, work, .. }| Grant {
                worker,
                campaign,
                seeds: work.seeds(),
                job: None,
            });
            let grant = open.as_ref().or(closed.get(&update.lease));
            let Some(grant) = grant.filter(|it| it.covers(worker, update)) else {
                if update.has_failure() {
                    let (lease, name) = (update.lease.0, &worker.name);
                    tracing::warn!(
                        lease,
                        worker = name,
                        "a failure is of no lease of its worker's"
                    );
                    unrecorded.insert((worker.id, update.lease));
                }
                continue;
            };
            if loaded.insert(grant.campaign) {
                self.load_campaign(grant.campaign)?;
                let query = "SELECT id, state FROM leases WHERE campaign = $1";
                self.load_leases(query, values![grant.campaign])?;
            }
            self.take_late_failures(grant, worker, update)?;
            passes.push((grant.campaign, grant.passes(update)));
        }
        self.record_reports()?;
        self.take_late_passes(&passes)?;
        Ok(unrecorded)
    }

    /// The seeds of a campaign that are unissued or leased. Its leases must have been loaded.
    fn seeds_ahead(&self, campaign: FarmId) -> RangeSet<u64> {
        let leases = self.leases.values().filter(|lease| lease.campaign == campaign);
        let leased = leases.map(|lease| lease.work.seeds_left()).filter(|it| !it.is_empty());
        leased.chain(self.campaigns[&campaign].unissued.iter().cloned()).collect()
    }

    fn take_late_failures(
        &mut self,
        Grant { campaign, job, .. }: &Grant,
        worker: &Worker,
        update: &LeaseUpdate,
    ) -> Result<(), Error> {
        if !update.has_failure() {
            return Ok(());
        }
        let (campaign, ahead) = (*campaign, self.seeds_ahead(*campaign));
        self.campaigns.row(campaign).failures_owed.retain(|&(lease, _)| lease != update.lease);
        self.report_failures(campaign, worker, update, |_, Seed(seed)| {
            if ahead.contains(&seed) { Source::Ahead } else { Source::Checked }
        });
        match (job.clone(), &update.end, &update.batch.rechecks[..]) {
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

    /// Compares passes with the failures on record, and keeps those whose seeds may yet fail.
    fn take_late_passes(&mut self, passes: &[(FarmId, RangeSet<u64>)]) -> Result<(), Error> {
        let (mut ahead, mut failing) = (BTreeMap::new(), Vec::new());
        for (campaign, passed) in passes {
            let (Some(first), Some(last)) = (passed.first(), passed.last()) else { continue };
            let ahead = ahead.entry(campaign).or_insert_with(|| self.seeds_ahead(*campaign));
            let progress = self.campaigns.row(*campaign);
            progress.passed_ahead.extend(passed.intersection(ahead));
            // Seeds are stored as signed numbers, so a range that spans the sign bit is two there.
            let sign = (1 << 63).clamp(first.start, last.end);
            for seeds in [first.start..sign, sign..last.end] {
                if !seeds.is_empty() && progress.seeds_failed > 0 {
                    let query =
                        "SELECT seed FROM failures WHERE campaign = $1 AND seed BETWEEN $2 AND $3";
                    let bounds = values![*campaign, Seed(seeds.start), Seed(seeds.end - 1)];
                    failing.push((*campaign, passed, self.sql.later::<Seed>(query, bounds)));
                }
            }
        }
        if !failing.is_empty() {
            self.sql.flush()?;
        }
        for (campaign, passed, seeds) in failing {
            for seed in seeds.rows()?.into_iter().filter(|seed| passed.contains(&seed.0)) {
                self.report(campaign, Report::pass(seed));
            }
        }
        Ok(())
    }

    /// A transaction starts with the unfinished campaigns, and a late failure may be of any.
    pub(in crate::database) fn load_campaign(&mut self, campaign: FarmId) -> Result<(), Error> {
        if !self.campaigns.contains_key(&campaign) {
            let query = "SELECT state FROM progress WHERE campaign = $1";
            let Json(progress) = self.sql.one(query, values![campaign])?;
            self.campaigns.load([(campaign, progress)]);
        }
        Ok(())
    }

    /// Counts as checked some unissued seeds that have failures, and that no one will run again.
    pub(super) fn count_as_checked(&mut self, campaign: FarmId, seeds: Range<u64>) {
        let (progress, count) = (self.campaigns.row(campaign), seeds.end - seeds.start);
        let totals = &mut self.tallies.entry(campaign).or_default().totals;
        match progress.goal.checks_seeds() {
            true => totals.seeds_checked += count,
            false => totals.guided.seeds += count,
        }
        self.checked.push(values![campaign, seeds.start, seeds.end]);
        progress.unissued.remove(seeds.clone());
        progress.note_checked(seeds);
    }
}

impl Grant {
    fn covers(&self, worker: &Worker, update: &LeaseUpdate) -> bool {
        let batch = &update.batch;
        let is_own = |seed: &Seed| self.seeds.contains(&seed.0) || batch.plans.contains_key(seed);
        self.worker == worker.id && batch.failures.iter().all(|(seed, _)| is_own(seed))
    }

    /// Those of its seeds that have passed, according to an update.
    fn passes(&self, LeaseUpdate { batch, .. }: &LeaseUpdate) -> RangeSet<u64> {
        let is_own = |it: &&Range<u64>| self.seeds.start <= it.start && it.end <= self.seeds.end;
        let mut passes: RangeSet<u64> = batch.checked.iter().filter(is_own).cloned().collect();
        let failing = batch.failures.iter().filter(|(seed, _)| self.seeds.contains(&seed.0));
        failing.for_each(|&(Seed(seed), _)| passes.remove(seed..seed + 1));
        passes
    }
}
