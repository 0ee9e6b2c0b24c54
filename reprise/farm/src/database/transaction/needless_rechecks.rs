//! Takes back the waiting rechecks of a hunt for the first bug, by the rules of [`Shown`].

use crate::api::FarmId;
use crate::database::sql::{Json, Sql, values};
use crate::database::state::{Job, JobKind, Progress};
use crate::database::{Database, Error};
use reprise_campaign::recheck::Shown;
use reprise_campaign::{Example, Goal, Recheck};

impl Database {
    pub(super) fn drop_needless_rechecks(
        &self,
        id: FarmId,
        progress: &Progress,
    ) -> Result<(), Error> {
        if !Shown::can_decide(&progress.goal) {
            return Ok(());
        }
        let needless = self.pool.read(|sql| needless(sql, id, &progress.goal))?;
        if needless.is_empty() {
            return Ok(());
        }
        self.transaction_on(&[id], |tx| {
            let Some(now) = tx.campaigns.get_mut(&id).filter(|it| it.nonce == progress.nonce)
            else {
                return Ok(());
            };
            now.has_found = true;
            // A symptom that has come since, or is yet to come from the search, may need one of them.
            let other_leases = tx.jobs.values().filter(|it| it.leased && !it.is_search()).count();
            if now.symptoms != progress.symptoms || now.leases > other_leases {
                return Ok(());
            }
            for (job, recheck) in needless {
                if let Some(&Job { kind: JobKind::Recheck(seen_in, _), leased: false, .. }) =
                    tx.jobs.get(&job)
                {
                    tx.jobs.remove(&job);
                    tx.end_recheck(id, seen_in, &recheck)?;
                }
            }
            Ok(())
        })
    }
}

/// Each with its job's number.
fn needless(sql: &mut Sql, id: FarmId, goal: &Goal) -> Result<Vec<(u64, Recheck)>, Error> {
    let mut shown = Shown::default();
    let query = "SELECT example FROM failure_types WHERE campaign = $1";
    for Json::<Example>(example) in sql.rows(query, values![id])? {
        shown.add(goal, &example.failure);
    }
    let query =
        r#"SELECT recheck FROM rechecks WHERE campaign = $1 AND recheck LIKE '%"remaining":[{%'"#;
    for Json(recheck) in sql.rows(query, values![id])? {
        shown.add_recheck(goal, &recheck);
    }
    if !shown.is_decided() {
        return Ok(Vec::new());
    }
    let query =
        r#"SELECT id, subject FROM jobs WHERE campaign = $1 AND state LIKE '%"kind":{"recheck":%'"#;
    let left_out = |(job, task): (_, String)| {
        Some((job, shown.leave_out(goal, &serde_json::from_str(&task).ok()?)?))
    };
    Ok(sql.rows(query, values![id])?.into_iter().filter_map(left_out).collect())
}
