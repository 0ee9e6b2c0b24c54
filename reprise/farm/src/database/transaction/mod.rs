//! A write transaction: take the lock, read the open campaigns, decide in memory, write what
//! changed.
//!
//! Every transaction writes the `farm` row, even one that finds nothing to do, so its commit waits
//! for the standby. Otherwise a retried request could be acknowledged because of a first attempt
//! that only the primary has.
//!
//! Each round trip to the database under the lock holds up the whole farm. So the queries that a
//! transaction is sure to need are sent with the lock, and those that only its caller needs are
//! sent with the commit.

mod campaigns;
mod exchange;
mod failure_types;
mod failures;
mod jobs;
mod leases;
mod mismatch;
mod named_failures;
mod rechecks;
mod results;
mod schedule;
mod suspects;
mod sweep;
mod table;
mod task_specs;

pub(super) use failures::{Report, Sample, Source};
pub(super) use named_failures::{Named, Run};

use crate::api::{FarmId, Interval, LeaseId, Priority};
use crate::database::sql::{Json, Packed, Row, Sql, values};
use crate::database::state::{Farm, Job, Lease, Progress, Worker, millis, span};
use crate::database::{Database, Error, LAYOUT, Settings};
use leases::Grant;
use rangemap::RangeSet;
use reprise_campaign::Tally;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};
use table::Table;

/// Everyone waits for a transaction that takes this long, so an operator should hear of it.
const SLOW: Duration = Duration::from_secs(1);

pub(crate) struct Transaction<'a> {
    pub sql: &'a mut Sql,
    pub now: i64,
    pub farm: Farm,
    settings: Settings,
    /// Every open campaign.
    pub campaigns: Table<FarmId, Progress>,
    /// Every job.
    pub jobs: Table<u64, Job>,
    /// Only the leases and workers that the transaction is about.
    leases: Table<LeaseId, Lease>,
    closed_leases: BTreeMap<LeaseId, Grant>,
    workers: Table<i64, Worker>,
    /// What this transaction's results add to each campaign's statistics.
    tallies: BTreeMap<FarmId, Tally>,
    /// How seeds have ended, until that is compared with the record.
    reports: BTreeMap<FarmId, Vec<Report>>,
    /// Passes of seeds that had a result already, until then.
    second_passes: Vec<(FarmId, Range<u64>)>,
    /// The counted seeds of the campaigns for which those have been looked up.
    counted: BTreeMap<FarmId, RangeSet<u64>>,
    /// The numbers of the failure types that have been looked up, by their digests.
    failure_types: BTreeMap<(FarmId, i64), Option<usize>>,
    /// New rows for the tables with these names.
    checked: Vec<Row>,
    failures: Vec<Row>,
    plans: Vec<Row>,
    /// How many users had seeds to check when the transaction began.
    users: u64,
}

/// The transactions of one [`Database`] and its clones. A farm is full when those of all its
/// coordinators together hold the lock all the time.
#[derive(Clone, Copy, Debug, Default)]
pub struct TransactionStats {
    /// How many have committed.
    pub count: u64,
    /// How long they held the lock.
    pub held: Duration,
}

impl Database {
    /// What this has done since it was opened.
    pub fn transaction_stats(&self) -> TransactionStats {
        *self.transaction_stats.lock().expect("nothing panics over it")
    }

    pub(crate) fn transaction<T>(
        &self,
        work: impl FnOnce(&mut Transaction<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.transaction_with_queries(|_| (), |tx, ()| work(tx))
    }

    /// A transaction whose `work` is given the answers to the queries that `ask` queues.
    pub(crate) fn transaction_with_queries<A, T>(
        &self,
        ask: impl FnOnce(&mut Sql) -> A,
        work: impl FnOnce(&mut Transaction<'_>, A) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (start, mut waited, mut worked) = (Instant::now(), Duration::ZERO, Duration::ZERO);
        let result = self.pool.write(|sql| {
            let lock = "UPDATE farm SET transactions = transactions + 1 WHERE layout = $1
                        RETURNING state, NOW_MS";
            let farm = sql.later(lock, values![LAYOUT]);
            // Each of these is run once the lock is held, and sees all that earlier transactions
            // did.
            let open = sql.later("SELECT campaign, state FROM progress WHERE open = 1", values![]);
            let jobs = sql.later("SELECT id, state FROM jobs", values![]);
            let asked = ask(sql);
            let all_read: i64 = sql.one("SELECT NOW_MS", values![])?;
            let upgraded =
                || Error::Unavailable("a later version of reprise has upgraded it".into());
            let (Json(farm), clock) = farm.rows()?.pop().ok_or_else(upgraded)?;
            waited = start.elapsed().saturating_sub(span(all_read - clock));
            let mut tx = Transaction::begin(sql, farm, clock, self.settings);
            tx.load(open.rows()?, jobs.rows()?);
            let result = work(&mut tx, asked)?;
            tx.save()?;
            worked = start.elapsed() - waited;
            Ok(result)
        });
        let committed = start.elapsed() - waited - worked;
        let result = result?;
        let mut taken = self.transaction_stats.lock().expect("nothing panics over it");
        (taken.count, taken.held) = (taken.count + 1, taken.held + worked + committed);
        drop(taken);
        if worked + committed > SLOW {
            let [waited_ms, worked_ms, committed_ms] = [waited, worked, committed].map(millis);
            tracing::warn!(waited_ms, worked_ms, committed_ms, "slow transaction");
        }
        Ok(result)
    }
}

impl Transaction<'_> {
    pub(super) fn begin(
        sql: &mut Sql,
        mut farm: Farm,
        clock: i64,
        settings: Settings,
    ) -> Transaction<'_> {
        Transaction {
            sql,
            now: farm.tick(clock),
            farm,
            settings,
            campaigns: Table::new(),
            jobs: Table::new(),
            leases: Table::new(),
            closed_leases: BTreeMap::new(),
            workers: Table::new(),
            tallies: BTreeMap::new(),
            checked: Vec::new(),
            failures: Vec::new(),
            plans: Vec::new(),
            reports: BTreeMap::new(),
            second_passes: Vec::new(),
            counted: BTreeMap::new(),
            failure_types: BTreeMap::new(),
            users: 1,
        }
    }

    pub(super) fn load(
        &mut self,
        open: Vec<(FarmId, Json<Progress>)>,
        jobs: Vec<(u64, Json<Job>)>,
    ) {
        self.campaigns.load(open.into_iter().map(|(id, Json(progress))| (id, progress)));
        self.jobs.load(jobs.into_iter().map(|(id, Json(job))| (id, job)));
        let searching = self.campaigns.values().filter(|it| it.ending.is_none());
        self.users = searching.map(|it| &it.owner).collect::<BTreeSet<_>>().len().max(1) as u64;
    }

    /// A transaction starts with the open campaigns, and a result may be of any.
    pub(super) fn load_campaign(&mut self, campaign: FarmId) -> Result<(), Error> {
        if !self.campaigns.contains_key(&campaign) {
            let query = "SELECT state FROM progress WHERE campaign = $1";
            let Json(progress) = self.sql.one(query, values![campaign])?;
            self.campaigns.load([(campaign, progress)]);
        }
        Ok(())
    }

    /// Whether a campaign has no work left that could change its results, unless more is shrunk.
    pub(super) fn is_idle(&self, id: FarmId) -> bool {
        let jobs = || self.jobs.values().filter(|job| job.campaign == id);
        self.campaigns[&id].has_issued_all()
            && !jobs().any(Job::is_awaited)
            && self.campaigns[&id].leases == jobs().filter(|job| job.leased).count()
    }

    /// Charges a campaign and its owner for some core time, or refunds it.
    fn charge(&mut self, campaign: FarmId, time: i64) {
        let progress = self.campaigns.row(campaign);
        progress.used += time;
        self.farm.shares[progress.tier()].charge(&progress.owner, time);
    }

    pub(super) fn save(mut self) -> Result<(), Error> {
        self.record_reports()?;
        self.settle_campaigns();
        self.save_tallies();
        self.save_campaigns();
        let Transaction { sql, leases, workers, jobs, farm, checked, .. } = self;
        for (id, job) in jobs.changed() {
            sql.change("UPDATE jobs SET state = $2 WHERE id = $1", values![id, Json(job)]);
        }
        for (id, _) in jobs.removed() {
            sql.change("DELETE FROM jobs WHERE id = $1", values![id]);
        }
        let row = |(id, it): (_, &Lease)| values![id, it.worker, it.campaign, it.renewed, Json(it)];
        sql.insert(
            "INSERT INTO leases VALUES ROWS ON CONFLICT (id)
             DO UPDATE SET renewed = excluded.renewed, state = excluded.state",
            leases.changed().map(row).collect(),
        );
        let closed: Vec<_> = leases.removed().map(|(id, _)| id.0.cast_signed()).collect();
        if !closed.is_empty() {
            sql.change("DELETE FROM leases WHERE id = ANY($1)", values![closed]);
        }
        let row = |(id, it): (_, &Worker)| {
            values![id, it.seen, &*it.name, &*it.machine, it.cores, it.seeds_checked, &*it.trouble]
        };
        sql.insert(
            "INSERT INTO workers VALUES ROWS ON CONFLICT (id) DO UPDATE
             SET seen = excluded.seen, name = excluded.name, machine = excluded.machine,
                 cores = excluded.cores, seeds = excluded.seeds, trouble = excluded.trouble",
            workers.changed().map(row).collect(),
        );
        sql.insert("INSERT INTO checked VALUES ROWS", checked);
        sql.change("UPDATE farm SET state = $1", values![Json(farm)]);
        Ok(())
    }

    fn settle_campaigns(&mut self) {
        self.campaigns.values_mut().for_each(|progress| progress.settle(self.now));
        let is_over =
            |it: &Progress| it.finished.is_none() && it.has_issued_all() && it.seeds_leased == 0;
        let over = self.campaigns.iter().filter(|(_, it)| is_over(it));
        let uncounted =
            over.flat_map(|(&id, it)| it.uncounted.iter().map(move |it| (id, it.clone())));
        for (campaign, seeds) in Vec::from_iter(uncounted) {
            self.count_as_checked(campaign, seeds);
        }
    }

    fn save_campaigns(&mut self) {
        self.campaigns.values_mut().for_each(|progress| progress.shrinking = 0);
        for job in self.jobs.values().filter(|job| job.is_long()) {
            self.campaigns.row(job.campaign).shrinking += 1;
        }
        let with_jobs: BTreeSet<_> = self.jobs.values().map(|job| job.campaign).collect();
        for (&id, progress) in self.campaigns.iter() {
            let open = progress.finished.is_none() || with_jobs.contains(&id);
            if !open && progress.priority != Priority::Canary {
                let touch = "UPDATE builds SET used = $2 WHERE id = $1";
                self.sql.change(touch, values![progress.build.as_str(), self.now]);
            }
            if !open || self.campaigns.has_changed(id) {
                self.sql.change(
                    "INSERT INTO progress VALUES ($1, $2, $3)
                     ON CONFLICT (campaign) DO UPDATE SET open = $2, state = $3",
                    values![id, if open { 1 } else { -self.now }, Json(progress)],
                );
            }
        }
    }

    fn save_tallies(&mut self) {
        let (mut checked, mut failed, mut cpu) = (0, 0, 0);
        for (&campaign, tally) in &self.tallies {
            let row = values![campaign, self.farm.next_serial(), Packed(tally)];
            self.sql.change("INSERT INTO tallies VALUES ($1, $2, $3)", row);
            if self.campaigns[&campaign].priority != Priority::Canary {
                checked += tally.totals.seeds_checked;
                failed += tally.totals.seeds_failed;
                cpu += millis(tally.totals.cpu);
            }
        }
        self.farm.seeds_checked += checked;
        self.farm.seeds_failed += failed;
        if !self.tallies.is_empty() {
            let start = self.now - self.now % (Interval::SECONDS * 1000);
            self.sql.change(
                "INSERT INTO throughput VALUES ($1, $2, $3, $4) ON CONFLICT (start) DO UPDATE
                 SET checked = throughput.checked + $2, failed = throughput.failed + $3,
                     cpu = throughput.cpu + $4",
                values![start, checked, failed, cpu],
            );
        }
    }
}
