//! Failures that are reported after their lease has expired.
//!
//! A late pass is dropped, since the seed is run again. A late failure may be nondeterministic and
//! never recur, so it becomes its seed's result, unless the seed has failed already.
//!
//! An update carries only the sum of its seeds' statistics, so a late failure is recorded without
//! any. Its seed is still run again for those, unless the campaign ends first.

use super::Transaction;
use crate::api::{FarmId, LeaseId, LeaseUpdate};
use crate::database::Error;
use crate::database::sql::{Json, values};
use crate::database::state::{Lease, Work, Worker};
use reprise_campaign::Example;
use reprise_driver::triage::{FailureFeatures, FailureType, Signature};
use reprise_plan::{Failure, FailureKind, Seed};
use std::collections::{BTreeMap, BTreeSet};

struct Late<'a> {
    seed: Seed,
    signature: &'a Signature,
    update: &'a LeaseUpdate,
    worker: &'a Worker,
    /// So many of the campaign's first failures are known not to be this seed's.
    failures_before: u64,
}

impl Transaction<'_> {
    /// Closes a lease whose worker may still be at it, and remembers which seeds it had left.
    pub(super) fn expire_lease(&mut self, id: LeaseId) -> Lease {
        let lease = self.close(id);
        if let Work::Seeds { next, until, .. } = lease.work {
            let progress = &self.campaigns[&lease.campaign];
            let has_failures = progress.failed_ahead.overlaps(&(next..until));
            let failures = if has_failures { 0 } else { progress.seeds_failed };
            self.sql.change(
                "INSERT INTO expired_leases VALUES ($1, $2, $3, $4, $5, $6, $7)",
                values![id, lease.worker, lease.campaign, next, until, failures, self.now],
            );
        }
        lease
    }

    /// Looks through all of a transaction's updates, after those of open leases have been taken.
    pub(super) fn take_late_failures<'a>(
        &mut self,
        updates: impl Iterator<Item = (&'a Worker, &'a LeaseUpdate)>,
        were_open: &BTreeSet<LeaseId>,
    ) -> Result<(), Error> {
        let is_late =
            |it: &LeaseUpdate| !it.batch.failures.is_empty() && !were_open.contains(&it.lease);
        let updates: Vec<_> = updates.filter(|(_, update)| is_late(update)).collect();
        if updates.is_empty() {
            return Ok(());
        }
        let ids: Vec<_> = updates.iter().map(|(_, update)| update.lease.0.cast_signed()).collect();
        let query = "SELECT id, worker, campaign, next, until, failures FROM expired_leases WHERE id = ANY($1)";
        let expired: Vec<(LeaseId, i64, FarmId, u64, u64, u64)> =
            self.sql.rows(query, values![ids])?;
        let mut by_campaign = BTreeMap::<_, Vec<_>>::new();
        for (id, holder, campaign, next, until, failures_before) in expired {
            for &(worker, update) in
                updates.iter().filter(|(by, it)| it.lease == id && by.id == holder)
            {
                let own = update.batch.failures.iter().filter(|(seed, _)| {
                    (next..until).contains(&seed.0) && !update.batch.plans.contains_key(seed)
                });
                by_campaign.entry(campaign).or_default().extend(own.map(|(seed, signature)| {
                    Late { seed: *seed, signature, update, worker, failures_before }
                }));
            }
        }
        by_campaign.into_iter().try_for_each(|(campaign, late)| self.take_late(campaign, &late))
    }

    fn take_late(&mut self, campaign: FarmId, late: &[Late<'_>]) -> Result<(), Error> {
        let Some(since) = late.iter().map(|it| it.failures_before).min() else { return Ok(()) };
        self.load_campaign(campaign)?;
        self.save_failures();
        let seeds: Vec<_> = late.iter().map(|it| it.seed.0.cast_signed()).collect();
        let query =
            "SELECT seed FROM failures WHERE seed = ANY($1) AND campaign = $2 AND number >= $3";
        let failed = self.sql.rows(query, values![seeds, campaign, since])?;
        let mut failed: BTreeSet<Seed> = failed.into_iter().collect();
        let query = "SELECT id, state FROM leases WHERE campaign = $1";
        let leases = self.load_leases(query, values![campaign])?;
        for late in late.iter().filter(|it| failed.insert(it.seed)) {
            let has_it = |id: &LeaseId| {
                matches!(self.leases.get(id).map(|lease| lease.work),
                    Some(Work::Seeds { next, until, .. }) if (next..until).contains(&late.seed.0))
            };
            let is_unissued = self.campaigns[&campaign].unissued.contains(&late.seed.0);
            let has_passed = !is_unissued && !leases.iter().any(has_it);
            self.add_late_failure(campaign, late, has_passed);
        }
        Ok(())
    }

    fn add_late_failure(&mut self, campaign: FarmId, late: &Late<'_>, has_passed: bool) {
        let Late { seed, signature, update, worker, .. } = *late;
        let example = &update.batch.examples[&signature.failure_type];
        let plan = update.plan_of(example.seed);
        // A failure type needs an example with its plan. Without one, the failure stands as it was
        // seen.
        let unrepeated =
            Example { seed, failure: unrepeated(example, worker), replayed: false, hash: None };
        let (example, features) = if has_passed
            && signature.failure_type.kind != FailureKind::Nondeterminism
            && (self.has_failure_type(campaign, &FailureType::of(&unrepeated.failure))
                || (plan.is_some() && example.seed == seed))
        {
            (&unrepeated, &FailureFeatures::default())
        } else if plan.is_some() || self.has_failure_type(campaign, &signature.failure_type) {
            (example, &signature.features)
        } else {
            return;
        };
        tracing::warn!(%campaign, %seed, worker = worker.name, has_passed, "late failure kept");
        let failure_type = self.failure_type_number(campaign, example, plan);
        self.add_failure(campaign, seed, failure_type, features);
        let (progress, tally) = (self.campaigns.row(campaign), self.tallies.entry(campaign));
        tally.or_default().totals.seeds_failed += 1;
        if !has_passed {
            progress.failed_ahead.insert(seed.0..seed.0 + 1);
        }
        progress.reopen(self.now);
    }

    /// A transaction starts with the unfinished campaigns, and a late failure may be of any.
    pub(super) fn load_campaign(&mut self, campaign: FarmId) -> Result<(), Error> {
        let Json(progress) =
            self.sql.one("SELECT state FROM progress WHERE campaign = $1", values![campaign])?;
        self.campaigns.load([(campaign, progress)]);
        Ok(())
    }

    /// Counts as checked the seeds that failed late, and that no one will now run again.
    pub(super) fn count_late_failures_as_checked(&mut self, campaign: FarmId) {
        let progress = self.campaigns.row(campaign);
        for seeds in std::mem::take(&mut progress.failed_ahead) {
            let count = seeds.end - seeds.start;
            progress.seeds_checked += count;
            self.tallies.entry(campaign).or_default().totals.seeds_checked += count;
            self.checked.push(values![campaign, seeds.start, seeds.end]);
            progress.unissued.remove(seeds);
        }
    }
}

fn unrepeated(example: &Example, worker: &Worker) -> Failure {
    let Example { seed, failure, .. } = example;
    let (kind, failure_type) = (failure.kind, FailureType::of(failure));
    Failure {
        kind: FailureKind::Nondeterminism,
        property: "machine".into(),
        symptom: "a failure did not repeat".into(),
        summary: format!(
            "Seed {seed} ended in a {kind}, {failure_type}, on {}, but passed when it was run again.",
            worker.machine
        ),
        evidence: [&failure.summary].into_iter().chain(&failure.evidence).cloned().collect(),
        ..failure.clone()
    }
}
