//! Failures in updates that their lease was not waiting for: late ones, and repeats.
//!
//! A late pass is dropped, since the seed is run again. A late failure may be nondeterministic and
//! never recur, so it is recorded however late it is. A worker is told of any that cannot be.
//!
//! An update carries only the sum of its seeds' statistics, so a late failure is recorded without
//! any. Its seed is still run again for those, unless the campaign ends first.

use super::Transaction;
use super::failures::Source;
use crate::api::{End, FarmId, LeaseId, LeaseUpdate, SpotCheck};
use crate::database::Error;
use crate::database::sql::{Json, values};
use crate::database::state::{JobKind, Lease, Mismatch, Work, Worker};
use reprise_plan::Seed;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// What a lease, open or closed, lets its worker report.
struct Grant {
    worker: i64,
    campaign: FarmId,
    seeds: Range<u64>,
    /// The pass that it was to repeat, with its machine, unless its answer came in time.
    spot_check: Option<(SpotCheck, String)>,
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
        let spot_check = match lease.work {
            Work::Job(job) if let JobKind::Compare(pass, machine) = &self.jobs[&job].kind => {
                (!matches!(end, Some(End::Repeated(_)))).then_some((pass, machine))
            }
            _ => None,
        };
        let (Range { start, end }, awaited) =
            (lease.work.seeds(), if end.is_none() { self.now } else { 0 });
        self.sql.change(
            "INSERT INTO closed_leases VALUES ($1, $2, $3, $4, $5, $6, $7)",
            values![id, lease.worker, lease.campaign, start, end, Json(spot_check), awaited],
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

    /// Takes the failures of these updates, once those of open leases have been taken. Gives the
    /// workers and leases of those that it could not.
    pub(super) fn take_late_failures(
        &mut self,
        updates: &[(&Worker, &LeaseUpdate)],
    ) -> Result<BTreeSet<(i64, LeaseId)>, Error> {
        let mut unrecorded = BTreeSet::new();
        if updates.is_empty() {
            return Ok(unrecorded);
        }
        let ids: Vec<_> = updates.iter().map(|(_, update)| update.lease.0.cast_signed()).collect();
        let query = "SELECT id, worker, campaign, start, until, spot_check FROM closed_leases
                     WHERE id = ANY($1)";
        let grant = |(id, worker, campaign, start, until, Json(spot_check))| {
            (id, Grant { worker, campaign, seeds: start..until, spot_check })
        };
        let closed: BTreeMap<LeaseId, _> =
            self.sql.rows(query, values![ids])?.into_iter().map(grant).collect();
        let mut loaded = BTreeSet::new();
        for &(worker, update) in updates {
            let open = self.leases.get(&update.lease).filter(|it| update.number < it.updates);
            let open = open.map(|&Lease { worker, campaign, work, .. }| Grant {
                worker,
                campaign,
                seeds: work.seeds(),
                spot_check: None,
            });
            let grant = open.as_ref().or(closed.get(&update.lease));
            let Some(grant) = grant.filter(|it| it.covers(worker, update)) else {
                let (lease, name) = (update.lease.0, &worker.name);
                tracing::warn!(
                    lease,
                    worker = name,
                    "a failure is of no lease that its worker had"
                );
                unrecorded.insert((worker.id, update.lease));
                continue;
            };
            if loaded.insert(grant.campaign) {
                self.load_campaign(grant.campaign)?;
                let query = "SELECT id, state FROM leases WHERE campaign = $1";
                self.load_leases(query, values![grant.campaign])?;
            }
            self.take_late(grant, worker, update);
        }
        Ok(unrecorded)
    }

    fn take_late(&mut self, grant: &Grant, worker: &Worker, update: &LeaseUpdate) {
        let campaign = grant.campaign;
        let leased = self.leases.values().filter(|lease| lease.campaign == campaign);
        let leased: Vec<_> = leased.map(|lease| lease.work.seeds_left()).collect();
        self.report_failures(campaign, worker, update, |tx, Seed(seed)| {
            let is_ahead = tx.campaigns[&campaign].unissued.contains(&seed)
                || leased.iter().any(|seeds| seeds.contains(&seed));
            if is_ahead { Source::Ahead } else { Source::Checked }
        });
        if let (Some((pass, first)), Some(End::Repeated(repetition))) =
            (&grant.spot_check, &update.end)
            && let Some(mismatch) = Mismatch::of(*pass, first, repetition, &worker.machine)
        {
            self.record_mismatch(campaign, &mismatch);
        }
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
}
