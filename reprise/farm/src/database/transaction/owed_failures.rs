//! Failures that a worker says it has, and cannot deliver. A campaign does not pass without them.

use super::Transaction;
use crate::api::{Ending, Exchange, FarmId, LeaseId};
use crate::database::Error;
use crate::database::sql::values;
use crate::database::state::Worker;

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
        let ids: Vec<_> =
            exchange.owing.iter().chain(given_up).map(|id| id.0.cast_signed()).collect();
        if ids.is_empty() {
            return Ok(());
        }
        let query = "SELECT id, campaign FROM closed_leases WHERE id = ANY($1) AND worker = $2";
        for (lease, id) in self.sql.rows::<(LeaseId, FarmId)>(query, values![ids, worker.id])? {
            if self.campaigns.get(&id).is_some_and(|it| {
                let is_noted = it.failures_owed.iter().any(|&(owed, _)| owed == lease);
                it.finished.is_none() && !it.is_abandoned() && !is_noted
            }) {
                tracing::warn!(lease = lease.0, campaign = %id, worker.name, "a failure is owed");
                self.campaigns.row(id).failures_owed.push((lease, self.now));
            }
        }
        Ok(())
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
            let why =
                "a worker has a failure that is refused on its way here; see the workers' logs";
            self.abandon(id, Ending::Broken(why.into()))?;
        }
        Ok(())
    }
}
