//! From layout 8 to 9, for the work that was under way. Its workers are refused from now on, so their
//! leases are closed. What they have reported stays, and their spools can still be delivered.

use crate::api::{FailureName, FarmId, LeaseId};
use crate::database::Error;
use crate::database::sql::{Json, Sql, values};
use crate::database::state::{Job, Lease, Work};
use crate::database::transaction::{Named, Run};
use rangemap::RangeSet;
use reprise_plan::Seed;
use serde::Deserialize;

#[derive(Deserialize)]
struct OldLease {
    worker: i64,
    campaign: FarmId,
    granted: i64,
    prepaid: i64,
    work: OldWork,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum OldWork {
    /// Those before `next` had their results, but no row.
    Seeds {
        start: u64,
        next: u64,
        until: u64,
    },
    Job(u64),
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct OldProgress {
    failed_ahead: RangeSet<u64>,
    passed_ahead: RangeSet<u64>,
    failures_owed: Vec<(LeaseId, i64)>,
}

pub(super) fn upgrade(sql: &mut Sql) -> Result<(), Error> {
    for (id, Json(job)) in sql.rows::<(u64, Json<Job>)>("SELECT id, state FROM jobs", values![])? {
        sql.change("UPDATE jobs SET campaign = $2 WHERE id = $1", values![id, job.campaign]);
    }
    let leases = "SELECT id, state FROM leases";
    for (id, Json(old)) in sql.rows::<(LeaseId, _)>(leases, values![])? {
        let lease = upgrade_lease(sql, old);
        sql.change("UPDATE leases SET state = $2 WHERE id = $1", values![id, Json(lease)]);
    }
    let query =
        r#"SELECT campaign, state FROM progress WHERE open = 1 OR state LIKE '%ahead":[[%'"#;
    let campaigns: Vec<(FarmId, Json<OldProgress>)> = sql.rows(query, values![])?;
    super::transact(sql, |tx| {
        for id in tx.load_leases(leases, values![])? {
            tx.expire_lease(id);
        }
        for (campaign, Json(old)) in campaigns {
            tx.load_campaign(campaign)?;
            tx.campaigns.row(campaign).uncounted =
                old.failed_ahead.union(&old.passed_ahead).collect();
            let owed = old.failures_owed.into_iter().map(|(lease, _)| Named {
                name: FailureName { lease, seed: Seed(lease.0), symptom: 0, is_ignored: false },
                run: Run::Unknown,
                machine: "a worker of the earlier version".into(),
            });
            tx.await_failures(campaign, &Vec::from_iter(owed));
        }
        Ok(())
    })
}

fn upgrade_lease(sql: &mut Sql, old: OldLease) -> Lease {
    let lease = |work| Lease::new(old.worker, old.campaign, work, old.granted, old.prepaid);
    match old.work {
        OldWork::Job(job) => lease(Work::Job(job)),
        OldWork::Seeds { start, next, until } => {
            let mut lease = lease(Work::Seeds { start, until });
            if start < next {
                sql.change(
                    "INSERT INTO checked VALUES ($1, $2, $3)",
                    values![old.campaign, start, next],
                );
                lease.left.remove(start..next);
            }
            lease
        }
    }
}
