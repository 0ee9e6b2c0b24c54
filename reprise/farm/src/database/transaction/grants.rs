//! Opens the leases that were chosen from a snapshot, unless their campaigns have moved on since.

use super::Transaction;
use super::task_specs::TaskSpecs;
use crate::api::{FarmId, LeaseId};
use crate::database::schedule::{Choice, Order};
use crate::database::sql::{Json, Sql, values};
use crate::database::state::{Lease, Work};
use crate::database::{Database, Error};

impl Database {
    /// Gives the lease that each of the orders has led to, if any. They are all for the `campaigns`.
    pub(in crate::database) fn grant(
        &self,
        campaigns: &[FarmId],
        orders: &[&Order],
        floors: [i64; 2],
    ) -> Result<(Vec<Option<LeaseId>>, TaskSpecs), Error> {
        let ask = |sql: &mut Sql| {
            let workers = Vec::from_iter(orders.iter().map(|it| it.worker));
            sql.later("SELECT id, state FROM leases WHERE worker = ANY($1)", values![workers])
        };
        let (leases, specs) = self.transaction_with_queries(Some(campaigns), ask, |tx, held| {
            let held = held.rows()?.into_iter().map(|(id, Json::<Lease>(it))| (id, it));
            tx.leases.load(held.filter(|(_, it)| campaigns.contains(&it.campaign)));
            tx.ledger.floors = floors;
            let leases = Vec::from_iter(orders.iter().map(|order| tx.grant(order)));
            let specs = tx.query_task_specs(leases.iter().flatten());
            Ok((leases, specs))
        })?;
        Ok((leases, specs.read()?))
    }
}

impl Transaction<'_> {
    fn grant(&mut self, &Order { worker, campaign, choice, .. }: &Order) -> Option<LeaseId> {
        // The snapshot may have had a campaign that a failover or a restore has taken back.
        let progress = self.campaigns.get_mut(&campaign)?;
        match choice {
            Choice::Again(lease) => self.leases.contains_key(&lease).then_some(lease),
            Choice::Seeds { target, cores, workers, leases_max, .. } => {
                progress.settle(self.now);
                if progress.available() == 0 || progress.leases >= leases_max {
                    return None;
                }
                let held = self.leases.values();
                let held = held.filter(|it| (it.worker, it.campaign) == (worker, campaign));
                let offer = progress.offer(worker, workers, held.filter_map(Lease::next_seed))?;
                let (work, time) = progress.issue(offer, target, cores);
                Some(self.open(worker, campaign, work, time))
            }
            Choice::Job { id, allowance } => {
                let job = self.jobs.get_mut(&id).filter(|job| !job.leased)?;
                (job.leased, job.allowance) = (true, allowance);
                let time = job.expected();
                Some(self.open(worker, campaign, Work::Job(id), time))
            }
        }
    }
}
