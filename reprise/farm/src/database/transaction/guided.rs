//! Failures of the guided search's short runs.
//!
//! No seed can give such a run again, so its failure is taken from any update of a lease that was
//! the worker's, whether on time, repeated or late. Its ID is its plan's hash, and a plan that is
//! already on record is passed over. So each failure is recorded exactly once.

use super::Transaction;
use crate::api::{FarmId, LeaseId, LeaseUpdate};
use crate::database::Error;
use crate::database::sql::{Json, values};
use crate::database::state::{Work, Worker};
use reprise_campaign::Mode;
use reprise_plan::Seed;
use std::collections::{BTreeMap, BTreeSet};

/// The worker and the campaign of each lease.
type Holders = BTreeMap<LeaseId, (i64, FarmId)>;

impl Transaction<'_> {
    /// Asked before any update is taken, since a lease's last update closes it.
    pub(super) fn seed_lease_holders(&self) -> Holders {
        let of_seeds = self.leases.iter().filter(|(_, it)| matches!(it.work, Work::Seeds { .. }));
        of_seeds.map(|(&id, lease)| (id, (lease.worker, lease.campaign))).collect()
    }

    pub(super) fn take_guided_failures<'a>(
        &mut self,
        updates: impl Iterator<Item = (&'a Worker, &'a LeaseUpdate)>,
        mut holders: Holders,
    ) -> Result<(), Error> {
        let updates: Vec<_> =
            updates.filter(|(_, update)| !update.batch.plans.is_empty()).collect();
        let late = updates.iter().map(|(_, it)| it.lease).filter(|id| !holders.contains_key(id));
        let late: Vec<_> = late.map(|id| id.0.cast_signed()).collect();
        if !late.is_empty() {
            let query = "SELECT id, worker, campaign FROM expired_leases WHERE id = ANY($1)";
            let expired = self.sql.rows(query, values![late])?;
            holders.extend(expired.into_iter().map(|(id, worker, it)| (id, (worker, it))));
        }
        let mut by_campaign = BTreeMap::<_, Vec<_>>::new();
        for (worker, update) in updates {
            if let Some(&(_, campaign)) = holders.get(&update.lease).filter(|it| it.0 == worker.id)
            {
                by_campaign.entry(campaign).or_default().push(update);
            }
        }
        by_campaign.into_iter().try_for_each(|(id, updates)| self.record_guided(id, &updates))
    }

    fn record_guided(&mut self, campaign: FarmId, updates: &[&LeaseUpdate]) -> Result<(), Error> {
        self.load_campaign(campaign)?;
        if self.campaigns[&campaign].goal.mode == Mode::Blind {
            return Ok(());
        }
        let ids = updates.iter().flat_map(|update| update.batch.plans.keys());
        let ids: Vec<_> = ids.map(|id| id.0.cast_signed()).collect();
        let query = "SELECT seed FROM plans WHERE seed = ANY($1) AND campaign = $2";
        let mut recorded: BTreeSet<Seed> =
            self.sql.rows(query, values![ids, campaign])?.into_iter().collect();
        let mut rows = Vec::new();
        for update in updates {
            for (id, signature) in &update.batch.failures {
                let Some(plan) = update.batch.plans.get(id) else { continue };
                let example = &update.batch.examples[&signature.failure_type];
                let example_plan = update.plan_of(example.seed);
                let has_failure_type = example_plan.is_some()
                    || self.has_failure_type(campaign, &signature.failure_type);
                if has_failure_type && recorded.insert(*id) {
                    let failure_type = self.failure_type_number(campaign, example, example_plan);
                    self.add_failure(campaign, *id, failure_type, &signature.features);
                    rows.push(values![*id, campaign, Json(plan)]);
                }
            }
        }
        if !rows.is_empty() {
            let totals = &mut self.tallies.entry(campaign).or_default().totals;
            totals.seeds_failed += rows.len() as u64;
            totals.guided.failed += rows.len() as u64;
            let progress = self.campaigns.row(campaign);
            progress.reopen(self.now);
            progress.settle(self.now);
        }
        self.sql.insert("INSERT INTO plans VALUES ROWS", rows);
        Ok(())
    }
}
