//! Opening and closing leases.

use super::Transaction;
use crate::api::{FarmId, LeaseId};
use crate::database::Error;
use crate::database::sql::{Json, Value, values};
use crate::database::state::{Lease, Work};

impl Transaction<'_> {
    /// Reads the leases that a query selects, and gives the numbers of those that are still open.
    pub(super) fn load_leases(
        &mut self,
        query: &'static str,
        values: Vec<Value>,
    ) -> Result<Vec<LeaseId>, Error> {
        let rows: Vec<(LeaseId, Json<Lease>)> = self.sql.rows(query, values)?;
        let mut ids: Vec<_> = rows.iter().map(|&(id, _)| id).collect();
        self.leases.load(rows.into_iter().map(|(id, Json(lease))| (id, lease)));
        ids.retain(|id| self.leases.contains_key(id));
        Ok(ids)
    }

    /// The time that it is expected to take is charged at once. Otherwise the user who has had
    /// least would get every core that came free before the first report.
    pub(super) fn open(&mut self, worker: i64, campaign: FarmId, work: Work, time: i64) -> LeaseId {
        let (id, now) = (self.farm.next_lease(), self.now);
        let lease = Lease {
            worker,
            campaign,
            granted: now,
            renewed: now,
            updates: 0,
            prepaid: time,
            work,
            has_failures: false,
        };
        self.leases.insert(id, lease);
        let progress = self.campaigns.row(campaign);
        progress.leases += 1;
        progress.started.get_or_insert(now);
        self.charge(campaign, time);
        id
    }

    /// Ends a lease, for whatever reason. What it did stays on record, and the rest can be issued
    /// again.
    pub(super) fn close(&mut self, id: LeaseId) -> Lease {
        let lease = self.leases.remove(&id).expect("it is open");
        let progress = self.campaigns.row(lease.campaign);
        progress.leases -= 1;
        progress.overdue.remove(&id);
        match lease.work {
            Work::Seeds { start, next, until } => {
                if start < next {
                    self.checked.push(values![lease.campaign, start, next]);
                }
                if next < until {
                    progress.unissued.insert(next..until);
                    progress.seeds_leased -= until - next;
                }
            }
            Work::Job(job) => self.jobs.row(job).leased = false,
        }
        self.charge(lease.campaign, -lease.prepaid);
        lease
    }
}
