//! The whole farm at a glance.

use super::{farm, open_campaigns};
use crate::api::{Interval, Overview, Priority, Status, WorkerView};
use crate::database::sql::{Json, Sql, values};
use crate::database::state::{Job, Progress, millis, span};
use crate::database::{Database, Error, tracking};
use std::collections::HashMap;
use std::time::Duration;

const HOUR: i64 = 3_600_000;

impl Database {
    /// Every unfinished campaign and the last hundred to finish, the newest first. No canaries.
    pub fn campaigns(&self) -> Result<Vec<Status>, Error> {
        self.pool.read(|sql| farm(sql).and_then(|(_, now)| campaigns(sql, now)))
    }

    /// How the farm stands.
    pub fn overview(&self) -> Result<Overview, Error> {
        self.pool.read(|sql| {
            let (farm, now) = farm(sql)?;
            let (jobs_waiting, build_bytes) = sql.one(
                "SELECT (SELECT count(*) FROM jobs WHERE state LIKE '%\"leased\":false%'),
                        (SELECT CAST(coalesce(sum(bytes), 0) AS BIGINT) FROM builds)",
                values![],
            )?;
            Ok(Overview {
                now: now / 1000,
                campaigns: campaigns(sql, now)?,
                findings: tracking::latest_findings(sql)?,
                branches: tracking::followed(sql)?,
                announcements_waiting: sql.one("SELECT count(*) FROM announcements", values![])?,
                workers: workers(sql, now - millis(self.settings.lease_life))?,
                throughput: throughput(sql, now - HOUR)?,
                canary: farm.canary,
                seeds_checked: farm.seeds_checked,
                seeds_failed: farm.seeds_failed,
                short_runs: farm.short_runs,
                work_waiting: work_waiting(sql)?,
                leases_expired: farm.leases_expired,
                jobs_waiting,
                build_bytes,
            })
        })
    }
}

fn campaigns(sql: &mut Sql, now: i64) -> Result<Vec<Status>, Error> {
    let query = "SELECT id, state, goal FROM campaigns JOIN progress ON campaign = id
                 WHERE system <> '' AND id IN (
                     SELECT campaign FROM progress WHERE open = 1 UNION
                     SELECT id FROM (SELECT id FROM progress JOIN campaigns ON campaign = id
                                     WHERE open < 1 AND system <> ''
                                     ORDER BY open, id DESC LIMIT 100) AS latest)
                 ORDER BY id DESC";
    let status =
        |(id, Json(progress), Json(goal)): (_, Json<Progress>, _)| progress.status(id, goal, now);
    Ok(sql.rows(query, values![])?.into_iter().map(status).collect())
}

fn work_waiting(sql: &mut Sql) -> Result<Duration, Error> {
    let jobs = sql.later::<Json<Job>>("SELECT state FROM jobs", values![]);
    let mut open = open_campaigns(sql)?;
    open.retain(|_, progress| progress.priority != Priority::Background);
    let jobs = jobs.rows()?.into_iter().map(|Json(job)| job);
    let jobs = jobs.filter(|job| !job.leased && open.contains_key(&job.campaign));
    let all = open.values().map(Progress::work_waiting).chain(jobs.map(|job| span(job.expected())));
    Ok(all.fold(Duration::ZERO, Duration::saturating_add))
}

fn workers(sql: &mut Sql, alive_since: i64) -> Result<Vec<WorkerView>, Error> {
    let query = "SELECT worker, count(*) FROM leases GROUP BY worker";
    let leases: HashMap<i64, u32> = sql.rows(query, values![])?.into_iter().collect();
    let query = "SELECT id, seen, name, machine, cores, seeds, trouble FROM workers ORDER BY name";
    let view =
        |(id, seen, name, machine, cores, seeds_checked, trouble): (_, i64, _, _, _, _, String)| {
            WorkerView {
                name,
                machine,
                cores,
                seen: seen / 1000,
                alive: seen >= alive_since,
                leases: leases.get(&id).copied().unwrap_or(0),
                seeds_checked,
                trouble: Some(trouble).filter(|trouble| !trouble.is_empty()),
            }
        };
    Ok(sql.rows(query, values![])?.into_iter().map(view).collect())
}

fn throughput(sql: &mut Sql, since: i64) -> Result<Vec<Interval>, Error> {
    let query =
        "SELECT start, checked, runs, failed, cpu FROM throughput WHERE start >= $1 ORDER BY start";
    let interval = |(start, seeds_checked, short_runs, seeds_failed, cpu): (i64, _, _, _, _)| {
        Interval { start: start / 1000, seeds_checked, short_runs, seeds_failed, cpu: span(cpu) }
    };
    Ok(sql.rows(query, values![since])?.into_iter().map(interval).collect())
}
