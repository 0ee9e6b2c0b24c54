//! Keeps the tables small, by joining seed ranges, adding up tallies and deleting expired rows.

use crate::api::FarmId;
use crate::database::sql::{Json, Later, Packed, Sql, Value, values};
use crate::database::state::Progress;
use crate::database::{Database, Error, quota, read};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

const EVERY: i64 = 5_000;
/// The sum is larger than this many of its parts, and is not worth rewriting for fewer.
const TALLIES_MIN: u64 = 32;
/// Few enough that workers' transactions come between.
const CAMPAIGNS_PER_TRANSACTION: usize = 8;
const KEEP_WORKERS: i64 = 3_600_000;
const KEEP_THROUGHPUT: i64 = 30 * 24 * 3_600_000;

/// How many a campaign has up to some number, and the number of the last.
const COUNT_TALLIES: &str = "SELECT count(*), coalesce(max(number), 0) FROM tallies
                             WHERE campaign = $1 AND number <= $2";

impl Database {
    /// Joins ranges, adds up tallies, and drops old workers and builds. It does nothing if some
    /// coordinator has done so in the last few seconds.
    pub fn tidy(&self) -> Result<(), Error> {
        let open = self.transaction(|tx| {
            if tx.now - tx.farm.tidied < EVERY {
                return Ok(None);
            }
            tx.farm.tidied = tx.now;
            let (sql, now) = (&mut *tx.sql, tx.now);
            sql.change("DELETE FROM workers WHERE seen < $1", values![now - KEEP_WORKERS]);
            sql.change("DELETE FROM throughput WHERE start < $1", values![now - KEEP_THROUGHPUT]);
            tx.delete_old_marks();
            quota::collect_expired(tx, &self.settings)?;
            Ok(Some(tx.sql.later::<(FarmId, Json<Progress>)>(read::OPEN_CAMPAIGNS, values![])))
        })?;
        let Some(open) = open else { return Ok(()) };
        let serials = open.rows()?.into_iter().map(|(id, Json(it))| (id, it.last_serial(id)));
        let serials = BTreeMap::from_iter(serials);
        let compact = |campaigns: &[FarmId]| {
            // Adding up is slow, and needs no transaction. The one above has committed, so no
            // failover can take back the tallies that are older than it.
            let sum = |&id| self.pool.read(|sql| Sum::of(sql, id, serials[&id], TALLIES_MIN));
            let sums: Vec<_> = campaigns.iter().map(sum).collect::<Result<_, _>>()?;
            let ask = |sql: &mut Sql| -> Vec<_> {
                campaigns.iter().zip(sums).map(|(&id, sum)| Compaction::ask(sql, id, sum)).collect()
            };
            self.transaction_with_queries(Some(campaigns), ask, |tx, all| {
                all.into_iter().try_for_each(|it| it.clear(tx.sql))
            })
        };
        // One lane at a time leaves the connections to workers.
        let turn = Mutex::new(());
        let in_turn = |lane: &[FarmId]| {
            let _turn = turn.lock();
            lane.chunks(CAMPAIGNS_PER_TRANSACTION).try_for_each(compact)
        };
        self.in_lanes(serials.keys().copied(), in_turn)?;
        self.pool.vacuum()
    }
}

/// Joins a campaign's ranges, and adds up its tallies, of which none is later than `serial`.
pub(crate) fn compact(sql: &mut Sql, campaign: FarmId, serial: u64) -> Result<(), Error> {
    let sum = Sum::of(sql, campaign, serial, 2)?;
    let compaction = Compaction::ask(sql, campaign, sum);
    sql.flush()?;
    compaction.clear(sql)
}

/// A campaign's seed ranges and tallies, to be merged into fewer rows.
struct Compaction {
    campaign: FarmId,
    ranges: Later<(u64, u64)>,
    /// With a fresh count of its parts.
    sum: Option<(Later<(u64, u64)>, Sum)>,
}

impl Compaction {
    fn ask(sql: &mut Sql, campaign: FarmId, sum: Option<Sum>) -> Compaction {
        let ranges = sql.later(read::CHECKED, values![campaign]);
        let sum = sum.map(|sum| (sql.later(COUNT_TALLIES, values![campaign, sum.last]), sum));
        Compaction { campaign, ranges, sum }
    }

    fn clear(self, sql: &mut Sql) -> Result<(), Error> {
        let campaign = self.campaign;
        join_ranges(sql, campaign, &read::in_order(self.ranges.rows()?));
        // New tallies have higher numbers, so the parts are as they were, unless there are fewer
        // because somebody else has added them up.
        if let Some((count, Sum { parts, last, tally })) = self.sum
            && count.one()? == (parts, last)
        {
            let delete = "DELETE FROM tallies WHERE campaign = $1 AND number <= $2";
            sql.change(delete, values![campaign, last]);
            sql.change("INSERT INTO tallies VALUES ($1, $2, $3)", values![campaign, last, tally]);
        }
        Ok(())
    }
}

/// A campaign's tallies up to the `last`, added up.
struct Sum {
    parts: u64,
    last: u64,
    tally: Value,
}

impl Sum {
    /// Of those up to `serial`, if there are `parts_min` or more.
    fn of(
        sql: &mut Sql,
        campaign: FarmId,
        serial: u64,
        parts_min: u64,
    ) -> Result<Option<Sum>, Error> {
        let (parts, last) = sql.one(COUNT_TALLIES, values![campaign, serial])?;
        if parts < parts_min {
            return Ok(None);
        }
        let tally = Packed(read::tally_up_to(sql, campaign, last)?).into();
        Ok(Some(Sum { parts, last, tally }))
    }
}

/// Only ranges that touch exactly are joined. An overlap would be left for the audit to find.
fn join_ranges(sql: &mut Sql, campaign: FarmId, ranges: &[Range<u64>]) {
    let mut joined = Vec::new();
    for run in ranges.chunk_by(|a, b| a.end == b.start).filter(|run| run.len() > 1) {
        let until = run[run.len() - 1].end;
        joined.push(values![campaign, run[0].start, until]);
        for [first, last] in read::bounds(run[1].start..until) {
            let delete = "DELETE FROM checked WHERE campaign = $1 AND start BETWEEN $2 AND $3";
            sql.change(delete, values![campaign, first, last]);
        }
    }
    sql.insert(
        "INSERT INTO checked VALUES ROWS ON CONFLICT (campaign, start) DO UPDATE SET until = excluded.until",
        joined,
    );
}
