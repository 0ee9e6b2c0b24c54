//! The checks that run each second: expired leases, builds that cannot run, and the canary.
//!
//! The canary is a campaign that must fail. It shows that a failure still becomes a finding.

use super::Transaction;
use crate::api::{Canary, Ending, FarmId, Key, Priority, Submission};
use crate::database::sql::{Json, Sql, values};
use crate::database::state::{Lease, Progress, WorkerCounts, millis};
use crate::database::{Database, Error, read};
use reprise_campaign::{Goal, SeedRange};
use std::time::Duration;

/// How long a build that several workers cannot run waits for another, when there is no other.
const BROKEN_FOR_ALL: i64 = 3_000;
/// The same, when there are others, or when a lone worker may be the one at fault.
const BROKEN_FOR_SOME: i64 = 30_000;
/// The same, when a lone worker has not run the canary either.
const BROKEN_FOR_ONE: i64 = 1_800_000;
/// How often the canary is tried again meanwhile.
const CANARY_AGAIN: i64 = 60_000;
const CANARY_TIMEOUT: i64 = 300_000;

impl Database {
    /// Expires the leases of silent workers, ends campaigns whose builds cannot run, and starts or
    /// judges the canary. Every coordinator calls it each second.
    pub fn sweep(&self) -> Result<(), Error> {
        let life = millis(self.settings.lease_life);
        let (open, silent, (workers, machines, cores)) = self.pool.read(|sql| {
            let since = read::farm(sql)?.1 - life;
            let query = "SELECT DISTINCT campaign FROM leases WHERE renewed < $1";
            let silent = sql.later::<FarmId>(query, values![since]);
            let query = "SELECT count(*), count(DISTINCT machine),
                             CAST(coalesce(sum(cores), 0) AS BIGINT) FROM workers WHERE seen >= $1";
            let counts = sql.later(query, values![since]);
            Ok((read::open_campaigns(sql)?, silent.rows()?, counts.one()?))
        })?;
        let of_users = open.iter().filter(|(_, progress)| progress.priority != Priority::Canary);
        let troubles = of_users.filter_map(|(_, progress)| Some(progress.trouble.as_ref()?.0));
        let doubted_since = troubles.max().filter(|_| workers == 1);
        let ledger = |sql: &mut Sql| sql.later("DELETE FROM ledger RETURNING entry", values![]);
        let (now, resumed) = self.transaction_with_queries(None, ledger, |tx, ledger| {
            tx.take_ledger(ledger)?;
            tx.farm.worker_counts = WorkerCounts { workers, machines, cores };
            tx.judge_canary()?;
            tx.start_canary(doubted_since)?;
            Ok((tx.now, tx.farm.resumed))
        })?;
        let is_due = |(id, progress): (FarmId, Progress)| {
            let has_trouble = progress.trouble.is_some() || progress.awaiting_since.is_some();
            (has_trouble || progress.is_due_for_coverage()).then_some(id)
        };
        let sweep = |campaigns: &[FarmId]| {
            self.transaction_on(campaigns, |tx| {
                // After an outage, workers get a whole lease timeout to come back.
                if now - resumed >= life {
                    tx.expire(now - life)?;
                }
                tx.judge_builds(now - life)?;
                let due =
                    tx.campaigns.iter().filter(|(_, progress)| progress.is_due_for_coverage());
                for id in Vec::from_iter(due.map(|(&id, _)| id)) {
                    tx.queue_coverage(id)?;
                }
                tx.account_for_names()
            })
        };
        self.in_lanes(open.into_iter().filter_map(is_due).chain(silent), sweep).map(drop)
    }

    /// Moves the farm's clock forward, as if it had been running all that time. It is for tests.
    pub fn advance_clock(&self, by: Duration) -> Result<(), Error> {
        self.transaction(|tx| {
            tx.farm.offset += millis(by);
            tx.farm.last_write += millis(by);
            Ok(())
        })
    }
}

impl Transaction<'_> {
    fn expire(&mut self, before: i64) -> Result<(), Error> {
        let campaigns = Vec::from_iter(self.campaigns.keys().map(|id| i64::from(id.0)));
        let query = "SELECT id, state FROM leases WHERE campaign = ANY($1) AND renewed < $2";
        for id in self.load_leases(query, values![campaigns, before])? {
            if let Some(Lease { campaign, .. }) = self.leases.get(&id) {
                tracing::warn!(lease = id.0, %campaign, "lease expired");
                self.ledger.leases_expired += 1;
            }
            self.lose_lease(id, "the workers that took it fell silent")?;
        }
        Ok(())
    }

    /// A build is to blame once all workers have failed at it, or several that can run others.
    fn judge_builds(&mut self, alive_since: i64) -> Result<(), Error> {
        let suspects =
            self.campaigns.iter().filter(|(_, it)| !it.has_issued_all() && it.seeds_leased == 0);
        let suspects: Vec<_> =
            suspects.filter_map(|(&id, it)| Some((id, it.trouble.clone()?))).collect();
        for (id, (since, why)) in suspects {
            let failed_workers: Vec<_> =
                self.campaigns[&id].worker_errors.keys().copied().collect();
            // A machine that has run nothing since may be the one at fault.
            let query = "SELECT count(*), count(DISTINCT CASE WHEN trouble = '' THEN machine END)
                         FROM workers WHERE id = ANY($1) AND seen >= $2";
            let (workers, sound_machines): (u64, u64) =
                self.sql.one(query, values![failed_workers, alive_since])?;
            let all = workers > 0 && workers >= self.farm.worker_counts.workers;
            let waited = self.now - since.max(self.farm.resumed);
            let can_vouch = self.settings.canary_every.is_some()
                && self.farm.proven.is_some()
                && self.campaigns[&id].priority != Priority::Canary;
            let patience = match all {
                true if workers >= 2 => BROKEN_FOR_ALL,
                true if can_vouch && !self.has_run_canary_since(since) => BROKEN_FOR_ONE,
                false if sound_machines < 3 => continue,
                _ => BROKEN_FOR_SOME,
            };
            if waited >= patience {
                self.abandon(id, Ending::Broken(why))?;
            }
        }
        Ok(())
    }

    fn has_run_canary_since(&self, since: i64) -> bool {
        self.farm.canary.is_some_and(|last| last.healthy && last.at >= since / 1000)
    }

    fn judge_canary(&mut self) -> Result<(), Error> {
        let Some(campaign) = self.farm.canary_running else { return Ok(()) };
        let status = read::status(self.sql, campaign)?;
        if !status.finished {
            if self.now - status.submitted * 1000 < CANARY_TIMEOUT {
                return Ok(());
            }
            self.abandon(campaign, Ending::Cancelled)?;
        }
        let healthy = status.findings > 0;
        if !healthy {
            tracing::error!(%campaign, "the canary's failure did not get through");
        }
        self.farm.canary = Some(Canary { campaign, at: status.submitted, healthy });
        self.farm.canary_running = None;
        Ok(())
    }

    /// The canary is one seed of a build that is known to run, with too little memory to pass. It also
    /// tells whether a lone worker is sound, which has been `doubted_since` it failed at some build.
    fn start_canary(&mut self, doubted_since: Option<i64>) -> Result<(), Error> {
        let farm = &self.farm;
        let (Some(every), Some(model)) = (self.settings.canary_every, farm.proven) else {
            return Ok(());
        };
        let every = match doubted_since.filter(|&since| !self.has_run_canary_since(since)) {
            Some(_) if farm.canary.is_some_and(|last| last.healthy) => 0,
            Some(_) => CANARY_AGAIN.min(millis(every)),
            None => millis(every),
        };
        let is_due = farm.canary.is_none_or(|last| self.now - last.at * 1000 >= every);
        if !is_due || farm.canary_running.is_some() || farm.worker_counts.workers == 0 {
            return Ok(());
        }
        let query = "SELECT build, catalog FROM campaigns JOIN builds ON builds.id = build
                     WHERE campaigns.id = $1";
        let row: Option<(String, _)> = self.sql.maybe(query, values![model])?;
        let Some((build, Json(catalog))) = row else { return Ok(()) };
        let submission = Submission {
            key: Key::random(),
            build_id: build.parse().map_err(|_| Error::Inconsistent(format!("build {build}")))?,
            catalog,
            goal: Goal { shrink: false, ..Goal::new(SeedRange::new(0, 1).expect("it has a seed")) },
            priority: Priority::Canary,
            corpus: None,
            rechecks: Vec::new(),
            source: None,
            gate: None,
        };
        self.farm.canary_running = Some(self.start("(canary)", &submission)?);
        Ok(())
    }
}
