//! Failures that a worker says it has, and cannot deliver. A campaign does not pass without them.

use super::Transaction;
use crate::api::{Ending, Exchange, FarmId, LeaseId, LeaseUpdate};
use crate::database::Error;
use crate::database::sql::values;
use crate::database::state::Worker;
use std::collections::BTreeSet;

/// How long a campaign with nothing else to do waits for a failure that a worker owes it.
const OWED_FAILURE_TIMEOUT: i64 = 45_000;

impl Transaction<'_> {
    /// Notes what a worker still owes, once the results in its exchange have been taken.
    pub(super) fn note_owed_failures(
        &mut self,
        worker: &Worker,
        exchange: &Exchange,
    ) -> Result<(), Error> {
        for id in exchange.owing.iter().filter(|_| exchange.updates.is_empty()) {
            if self.leases.get(id).is_some_and(|lease| lease.worker == worker.id) {
                self.lose_lease(*id, "the results of the workers that took it did not arrive")?;
            }
        }
        // An open lease holds its campaign up by itself.
        let given_up = exchange.updates.iter().filter(|it| it.owes_failure).map(|it| &it.lease);
        let given_up = Vec::from_iter(given_up);
        let claimed = exchange.owing.iter().chain(given_up.iter().copied());
        let mut owed = self.closed_leases(worker, claimed)?;
        let claimed = BTreeSet::from_iter(owed.iter().map(|it| it.0));
        // A heartbeat may be overtaken by its failure, but then the lease is no longer awaited.
        let unsent = exchange.unsent.iter().filter(|id| !self.leases.contains_key(id));
        let unsent = Vec::from_iter(unsent);
        owed.extend(self.closed_leases(worker, unsent)?.into_iter().filter(|it| it.2 > 0));
        for (lease, id, _) in owed {
            let Some(progress) = self.campaigns.get(&id) else { continue };
            let is_overtaken = progress.last_failures.get(&lease).is_some_and(|&last| {
                let is_earlier = |it: &LeaseUpdate| it.lease == lease && it.number < last;
                exchange.owing.contains(&lease) && exchange.updates.iter().any(is_earlier)
            });
            let is_paid = is_overtaken || progress.failures_paid.contains(&lease);
            if progress.finished.is_some() || progress.is_abandoned() || is_paid {
                continue;
            }
            let is_noted = progress.failures_owed.iter().any(|&(owed, _)| owed == lease);
            if given_up.contains(&&lease) {
                self.campaigns.row(id).failures_refused.insert(lease);
            }
            if claimed.contains(&lease) {
                self.campaigns.row(id).failures_in_doubt.remove(&lease);
            } else if !is_noted {
                self.campaigns.row(id).failures_in_doubt.insert(lease);
            }
            if !is_noted {
                tracing::warn!(lease = lease.0, campaign = %id, worker.name, "a failure is owed");
                self.campaigns.row(id).failures_owed.push((lease, self.now));
            }
        }
        Ok(())
    }

    /// Forgets what heartbeats said of these leases, whose workers have nothing left to send.
    pub(super) fn withdraw_heartbeats(&mut self, leases: &[LeaseId]) {
        for lease in leases {
            let mut campaigns = self.campaigns.iter();
            let doubting = campaigns.find(|(_, it)| it.failures_in_doubt.contains(lease));
            if let Some(id) = doubting.map(|(&id, _)| id) {
                let progress = self.campaigns.row(id);
                progress.failures_in_doubt.remove(lease);
                progress.failures_owed.retain(|(owed, _)| owed != lease);
            }
        }
    }

    /// Notes the leases whose last failures have come from a spool. Those travel apart from the
    /// notice that they are owed, which may come later, or again.
    pub(super) fn note_paid_failures(
        &mut self,
        worker: &Worker,
        exchange: &Exchange,
        unrecorded: &BTreeSet<(i64, LeaseId)>,
    ) -> Result<(), Error> {
        let delivered = exchange.updates.iter().filter(|it| {
            // A dead worker's spool is delivered as if that worker were leaving.
            let is_last = exchange.leaving && !exchange.unsent.contains(&it.lease);
            (it.number == LeaseUpdate::GIVEN_UP || is_last)
                && it.has_failure()
                && !exchange.owing.contains(&it.lease)
                && !unrecorded.contains(&(worker.id, it.lease))
        });
        for &LeaseUpdate { lease, number, .. } in delivered {
            let id = match self.leases.get(&lease) {
                Some(open) => (open.worker == worker.id).then_some(open.campaign),
                None => self.closed_leases(worker, [&lease])?.pop().map(|it| it.1),
            };
            let is_unfinished =
                |id: &FarmId| self.campaigns.get(id).is_some_and(|it| it.finished.is_none());
            let Some(id) = id.filter(is_unfinished) else { continue };
            let is_open = self.leases.contains_key(&lease);
            let progress = self.campaigns.row(id);
            progress.failures_owed.retain(|&(owed, _)| owed != lease);
            if number != LeaseUpdate::GIVEN_UP {
                let last = progress.last_failures.entry(lease).or_default();
                *last = number.max(*last);
            } else if !is_open {
                progress.failures_paid.insert(lease);
            }
        }
        Ok(())
    }

    /// Those of these leases that are closed and this worker's, each with its campaign and the time
    /// since which it is awaited.
    fn closed_leases<'a>(
        &mut self,
        worker: &Worker,
        leases: impl IntoIterator<Item = &'a LeaseId>,
    ) -> Result<Vec<(LeaseId, FarmId, i64)>, Error> {
        let ids: Vec<_> = leases.into_iter().map(|id| id.0.cast_signed()).collect();
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let query =
            "SELECT id, campaign, awaited FROM closed_leases WHERE id = ANY($1) AND worker = $2";
        self.sql.rows(query, values![ids, worker.id])
    }

    /// A campaign that is known to lack a failure must not pass.
    pub(super) fn give_up_owed_failures(&mut self) -> Result<(), Error> {
        let is_late =
            |(_, since): &(_, i64)| self.now - since.max(&self.farm.resumed) > OWED_FAILURE_TIMEOUT;
        let stuck = self.campaigns.iter().filter(|&(&id, it)| {
            it.failures_owed.last().is_some_and(is_late)
                && it.has_issued_all()
                && it.leases == 0
                && self.jobs.values().all(|job| job.campaign != id)
        });
        for id in Vec::from_iter(stuck.map(|(&id, _)| id)) {
            if self.can_finish_without_owed_failures(id)? {
                tracing::warn!(campaign = %id, "finishing without a failure that is owed");
                self.campaigns.row(id).failures_owed.clear();
                continue;
            }
            let why =
                "a worker has a failure that is refused on its way here; see the workers' logs";
            self.abandon(id, Ending::Broken(why.into()))?;
        }
        Ok(())
    }

    /// An outage and a lost disk can leave a debt too. Its seeds have been run again, and a campaign
    /// that has found a bug cannot pass. A job is another matter: its failure may be all that keeps
    /// a finding from being called fixed.
    fn can_finish_without_owed_failures(&mut self, id: FarmId) -> Result<bool, Error> {
        let progress = &self.campaigns[&id];
        let mut owed = progress.failures_owed.iter().map(|(lease, _)| lease);
        let ids: Vec<_> = owed.clone().map(|lease| lease.0.cast_signed()).collect();
        if !progress.has_found || owed.any(|lease| progress.failures_refused.contains(lease)) {
            return Ok(false);
        }
        let query = "SELECT count(*) FROM closed_leases WHERE id = ANY($1) AND start = until";
        let jobs: u64 = self.sql.one(query, values![ids])?;
        Ok(jobs == 0)
    }
}
