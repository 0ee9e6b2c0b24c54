//! A write transaction: lock some campaigns or the farm, decide in memory, write what changed.
//!
//! Locks are taken in one order: the farm, campaigns by their numbers, builds, chunks, workers. What a
//! campaign adds to the farm's shares and counters goes in a row of the ledger, and so takes no lock.
//!
//! Taking a lock is a write, so even a transaction that finds nothing to do waits for the standby.
//! Otherwise a retried request could be acknowledged because of a first attempt that only the
//! primary has.
//!
//! Each round trip to the database under a lock holds up others. So the queries that a transaction
//! is sure to need are sent with the lock, and those that only its caller needs with the commit.

mod campaigns;
mod failure_types;
mod failures;
mod gates;
mod grants;
mod jobs;
mod leases;
mod loans;
mod mismatch;
mod named_failures;
mod needless_rechecks;
mod rechecks;
mod reports;
mod results;
mod short_runs;
mod suspects;
mod sweep;
mod table;
mod task_specs;

pub(super) use failures::{Report, Sample, Source};
pub(super) use named_failures::{Named, Run};

use crate::api::{FarmId, Interval, LeaseId, Mark, Priority};
use crate::database::sql::{Json, Later, Packed, Row, Sql, values};
use crate::database::state::{
    Farm, Job, JobKind, Lease, LedgerEntry, Progress, Worker, millis, span,
};
use crate::database::{Database, Error, LAYOUT, Settings};
use crate::side_by_side::side_by_side;
use leases::Grant;
use rangemap::RangeSet;
use reprise_campaign::Tally;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant};
use table::Table;

/// Others wait for a transaction that takes this long, so an operator should hear of it.
const SLOW: Duration = Duration::from_secs(1);
/// Work on many campaigns is split into so many transactions, which run side by side. All
/// coordinators split alike, so each transaction waits for at most one of any other's.
const LANES: u32 = 8;

pub(crate) struct Transaction<'a> {
    pub sql: &'a mut Sql,
    pub now: i64,
    /// It lacks what is still in the ledger, and may be changed only if it is locked.
    pub farm: Farm,
    pub ledger: LedgerEntry,
    /// Its row of `marks`, once it has one.
    pub mark: Option<Mark>,
    settings: Settings,
    /// The campaigns that are locked.
    pub campaigns: Table<FarmId, Progress>,
    /// All of their jobs.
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
    /// The examples that have been read, by their failure types' numbers.
    examples: BTreeMap<(FarmId, usize), Rc<Sample>>,
    /// The leases under which failures have come.
    failing_leases: BTreeMap<FarmId, Vec<LeaseId>>,
    /// New rows for the tables with these names.
    checked: Vec<Row>,
    failures: Vec<Row>,
    plans: Vec<Row>,
}

/// The transactions of one [`Database`] and its clones.
#[derive(Clone, Copy, Debug, Default)]
pub struct TransactionStats {
    /// How many have committed.
    pub count: u64,
    /// How long they held their locks, shared among those that can be held at once. A farm is full
    /// when those of all its coordinators add up to all the time.
    pub held: Duration,
}

/// Some campaigns and their jobs, locked once the queries have been sent.
struct Locked {
    campaigns: Later<(FarmId, Json<Progress>)>,
    jobs: Later<(u64, Json<Job>)>,
}

impl Locked {
    fn ask(sql: &mut Sql, campaigns: &[FarmId]) -> Locked {
        let ids = Vec::from_iter(campaigns.iter().map(|id| i64::from(id.0)));
        let lock = "SELECT campaign, state FROM progress WHERE campaign = ANY($1) ORDER BY campaign
                    /* not in SQLite */ FOR UPDATE";
        Locked {
            campaigns: sql.later(lock, values![ids.clone()]),
            jobs: sql.later("SELECT id, state FROM jobs WHERE campaign = ANY($1)", values![ids]),
        }
    }
}

impl Database {
    /// What this has done since it was opened.
    pub fn transaction_stats(&self) -> TransactionStats {
        *self.transaction_stats.lock().expect("nothing panics over it")
    }

    /// A transaction that locks the farm, and no campaign but those that it loads.
    pub(crate) fn transaction<T>(
        &self,
        work: impl FnOnce(&mut Transaction<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.transaction_with_queries(None, |_| (), |tx, ()| work(tx))
    }

    /// A transaction that locks only these campaigns.
    pub(crate) fn transaction_on<T>(
        &self,
        campaigns: &[FarmId],
        work: impl FnOnce(&mut Transaction<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.transaction_with_queries(Some(campaigns), |_| (), |tx, ()| work(tx))
    }

    /// A transaction on some `campaigns`, or else on the farm. Its `work` is given the answers to the
    /// queries that `ask` queues. Those are run once the locks are held.
    pub(crate) fn transaction_with_queries<A, T>(
        &self,
        campaigns: Option<&[FarmId]>,
        ask: impl FnOnce(&mut Sql) -> A,
        work: impl FnOnce(&mut Transaction<'_>, A) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (start, mut waited, mut worked) = (Instant::now(), Duration::ZERO, Duration::ZERO);
        let result = self.pool.write(|sql| {
            let locked = campaigns.filter(|it| !it.is_empty()).map(|it| Locked::ask(sql, it));
            let query = match campaigns {
                Some(_) => "SELECT state, NOW_MS FROM farm WHERE layout = $1",
                None => {
                    "UPDATE farm SET transactions = transactions + 1 WHERE layout = $1
                     RETURNING state, NOW_MS"
                }
            };
            let farm = sql.later(query, values![LAYOUT]);
            let asked = ask(sql);
            let all_read: i64 = sql.one("SELECT NOW_MS", values![])?;
            let upgraded =
                || Error::Unavailable("a later version of reprise has upgraded it".into());
            let (Json::<Farm>(farm), clock) = farm.rows()?.pop().ok_or_else(upgraded)?;
            waited = start.elapsed().saturating_sub(span(all_read - clock));

            let mut tx = Transaction::begin(sql, farm, clock, self.settings);
            locked.map_or(Ok(()), |locked| tx.load(locked))?;
            let unlocked = campaigns.map(|_| tx.farm.clone());
            let result = work(&mut tx, asked)?;
            match unlocked {
                Some(farm) => assert!(farm == tx.farm, "the farm was changed without its lock"),
                None => tx.sql.change("UPDATE farm SET state = $1", values![Json(&tx.farm)]),
            }
            tx.save()?;
            worked = start.elapsed() - waited;
            Ok(result)
        })?;
        let committed = start.elapsed() - waited - worked;
        let mut taken = self.transaction_stats.lock().expect("nothing panics over it");
        taken.count += 1;
        if campaigns.is_none_or(|it| !it.is_empty()) {
            taken.held += (worked + committed) / self.lanes();
        }
        drop(taken);
        if worked + committed > SLOW {
            let [waited_ms, worked_ms, committed_ms] = [waited, worked, committed].map(millis);
            tracing::warn!(waited_ms, worked_ms, committed_ms, "slow transaction");
        }
        Ok(result)
    }

    /// Does something while it holds a campaign's lock, or else the farm's. It is for tests.
    #[cfg(feature = "fixtures")]
    pub fn while_locked(&self, campaign: Option<FarmId>, act: impl FnOnce()) -> Result<(), Error> {
        let work = |_: &mut Transaction<'_>, ()| {
            act();
            Ok(())
        };
        self.transaction_with_queries(campaign.as_ref().map(std::slice::from_ref), |_| (), work)
    }

    fn lanes(&self) -> u32 {
        if self.pool.has_row_locks() { LANES } else { 1 }
    }

    /// Splits campaigns into a few sets, and works on those side by side.
    pub(crate) fn in_lanes<T: Send>(
        &self,
        campaigns: impl IntoIterator<Item = FarmId>,
        work: impl Fn(&[FarmId]) -> Result<T, Error> + Sync,
    ) -> Result<Vec<T>, Error> {
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        for campaign in BTreeSet::from_iter(campaigns) {
            lanes.entry(campaign.0 % self.lanes()).or_default().push(campaign);
        }
        side_by_side(lanes.values(), |lane| work(lane))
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
            ledger: LedgerEntry::default(),
            mark: None,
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
            examples: BTreeMap::new(),
            failing_leases: BTreeMap::new(),
        }
    }

    fn load(&mut self, Locked { campaigns, jobs }: Locked) -> Result<(), Error> {
        self.campaigns.load(campaigns.rows()?.into_iter().map(|(id, Json(it))| (id, it)));
        self.jobs.load(jobs.rows()?.into_iter().map(|(id, Json(job))| (id, job)));
        Ok(())
    }

    /// Locks and reads a campaign and its jobs, unless that has been done.
    pub(super) fn load_campaign(&mut self, campaign: FarmId) -> Result<(), Error> {
        if !self.campaigns.contains_key(&campaign) {
            let locked = Locked::ask(self.sql, &[campaign]);
            self.sql.flush()?;
            self.load(locked)?;
        }
        let unknown = || Error::Unknown(format!("campaign {campaign}"));
        self.campaigns.get(&campaign).map(drop).ok_or_else(unknown)
    }

    fn take_ledger(&mut self, entries: Later<Json<LedgerEntry>>) -> Result<(), Error> {
        let mut entries = Vec::from_iter(entries.rows()?.into_iter().map(|Json(it)| it));
        self.farm.add(&mut entries);
        entries.retain(|it| it.seeds_checked + it.seeds_failed + it.short_runs > 0 || it.cpu > 0);
        let start = |it: &LedgerEntry| it.at - it.at % (Interval::SECONDS * 1000);
        for interval in entries.chunk_by(|one, other| start(one) == start(other)) {
            let sum = |of: fn(&LedgerEntry) -> u64| interval.iter().map(of).sum::<u64>();
            let (checked, failed) = (sum(|it| it.seeds_checked), sum(|it| it.seeds_failed));
            let (cpu, runs) = (sum(|it| it.cpu.cast_unsigned()), sum(|it| it.short_runs));
            self.sql.change(
                "INSERT INTO throughput VALUES ($1, $2, $3, $4, $5) ON CONFLICT (start) DO UPDATE
                 SET checked = throughput.checked + $2, failed = throughput.failed + $3,
                     cpu = throughput.cpu + $4, runs = throughput.runs + $5",
                values![start(&interval[0]), checked, failed, cpu, runs],
            );
        }
        Ok(())
    }

    /// A number for a new job or tally.
    pub(super) fn next_serial(&mut self, campaign: FarmId) -> u64 {
        let progress = self.campaigns.row(campaign);
        progress.serial += 1;
        progress.last_serial(campaign)
    }

    pub fn cores(&self) -> u64 {
        self.farm.cores()
    }

    /// Whether a campaign has no work left that could change its results, unless more is shrunk.
    pub(super) fn is_idle(&self, id: FarmId) -> bool {
        let jobs = || self.jobs.values().filter(|job| job.campaign == id);
        self.campaigns[&id].has_issued_all()
            && !self.campaigns[&id].awaits_rechecks()
            && !jobs().any(Job::is_awaited)
            && self.campaigns[&id].leases == jobs().filter(|job| job.leased).count()
    }

    /// Charges a campaign and its owner for some core time, or refunds it.
    fn charge(&mut self, campaign: FarmId, time: i64) {
        let progress = self.campaigns.row(campaign);
        progress.used += time;
        *self.ledger.charges[progress.tier()].entry(progress.owner.clone()).or_default() += time;
    }

    pub(super) fn save(mut self) -> Result<(), Error> {
        self.record_reports()?;
        self.settle_campaigns();
        self.drop_spent_short_runs();
        self.save_tallies();
        self.save_campaigns();
        let Transaction { sql, leases, workers, jobs, ledger, checked, now, .. } = self;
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
        sql.insert("INSERT INTO checked VALUES ROWS", checked);
        if ledger != LedgerEntry::default() {
            let entry = Json(LedgerEntry { at: now, ..ledger });
            sql.change("INSERT INTO ledger VALUES ($1)", values![entry]);
        }
        sql.insert(
            "INSERT INTO workers VALUES ROWS ON CONFLICT (id) DO UPDATE
             SET seeds = workers.seeds + excluded.seeds, trouble = excluded.trouble",
            workers.changed().map(|(_, worker)| worker.row()).collect(),
        );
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
        for progress in self.campaigns.values_mut() {
            (progress.shrinking, progress.is_covering) = (0, false);
        }
        for job in self.jobs.values() {
            let progress = self.campaigns.row(job.campaign);
            progress.shrinking += usize::from(job.is_long());
            progress.is_covering |= job.kind == JobKind::Cover;
        }
        let with_jobs: BTreeSet<_> = self.jobs.values().map(|job| job.campaign).collect();
        let had_jobs: BTreeSet<_> = self.jobs.removed().map(|(_, job)| job.campaign).collect();
        let (mut rows, mut builds) = (Vec::new(), BTreeSet::new());
        for (&id, progress) in self.campaigns.iter() {
            let open = progress.finished.is_none() || with_jobs.contains(&id);
            if self.campaigns.has_changed(id) || had_jobs.contains(&id) {
                rows.push(values![id, if open { 1 } else { -self.now }, Json(progress)]);
                let is_last_use = !open && progress.priority != Priority::Canary;
                builds.extend(is_last_use.then(|| progress.build.as_str()));
            }
        }
        self.sql.insert(
            "INSERT INTO progress VALUES ROWS
             ON CONFLICT (campaign) DO UPDATE SET open = excluded.open, state = excluded.state",
            rows,
        );
        for build in builds {
            self.sql.change("UPDATE builds SET used = $2 WHERE id = $1", values![build, self.now]);
        }
    }

    fn save_tallies(&mut self) {
        let mut rows = Vec::new();
        for (campaign, tally) in std::mem::take(&mut self.tallies) {
            rows.push(values![campaign, self.next_serial(campaign), Packed(&tally)]);
            if self.campaigns[&campaign].priority != Priority::Canary {
                self.ledger.seeds_checked += tally.totals.seeds_checked;
                self.ledger.seeds_failed += tally.totals.seeds_failed;
                // A worker may claim any number, and no sum may overflow.
                self.ledger.short_runs += tally.totals.guided.runs.min(u32::MAX.into());
                self.ledger.cpu += millis(tally.totals.cpu);
            }
        }
        self.sql.insert("INSERT INTO tallies VALUES ROWS", rows);
    }
}
