//! Keeps the tables small. None of it changes what they say.

use crate::sql::{Packed, Sql, Value, values};
use crate::{Error, Record, quota, read};
use reprise_farm_api::FarmId;

const EVERY: i64 = 5_000;
/// The sum is larger than this many of its parts, and is not worth rewriting for fewer.
const TALLIES_MIN: u64 = 32;
/// Few enough that workers' turns come between.
const CAMPAIGNS_A_TURN: usize = 8;
const KEEP_WORKERS: i64 = 3_600_000;
const KEEP_LAPSED: i64 = 30 * 24 * 3_600_000;
const KEEP_THROUGHPUT: i64 = 30 * 24 * 3_600_000;

impl Record {
    /// Joins ranges, adds up tallies, and drops old workers and builds. It does nothing if some
    /// coordinator has done so in the last few seconds.
    pub fn tidy(&self) -> Result<(), Error> {
        let open = self.turn(|turn| {
            if turn.now - turn.farm.tidied < EVERY {
                return Ok(None);
            }
            turn.farm.tidied = turn.now;
            let (sql, now) = (&mut *turn.sql, turn.now);
            sql.change("DELETE FROM workers WHERE seen < $1", values![now - KEEP_WORKERS]);
            sql.change("DELETE FROM throughput WHERE start < $1", values![now - KEEP_THROUGHPUT]);
            sql.change("DELETE FROM lapsed WHERE since < $1", values![now - KEEP_LAPSED]);
            quota::collect_expired(sql, now, &self.settings)?;
            Ok(Some((turn.campaigns.keys().copied().collect::<Vec<_>>(), turn.farm.serial)))
        })?;
        let Some((open, serial)) = open else { return Ok(()) };
        for campaigns in open.chunks(CAMPAIGNS_A_TURN) {
            // Adding up is slow, and needs no turn. The one above has committed, so no failover
            // can take back the tallies that are older than it.
            let sum = |&id| self.database.read(|sql| Sum::of(sql, id, serial, TALLIES_MIN));
            let sums: Vec<_> = campaigns.iter().map(sum).collect::<Result<_, _>>()?;
            self.turn(|turn| {
                sums.into_iter().flatten().try_for_each(|sum| sum.replace_parts(turn.sql))?;
                campaigns.iter().try_for_each(|&id| join_ranges(turn.sql, id))
            })?;
        }
        self.database.vacuum()
    }
}

/// Joins a campaign's ranges, and adds up its tallies, of which none is later than `serial`.
pub(crate) fn compact(sql: &mut Sql, campaign: FarmId, serial: u64) -> Result<(), Error> {
    join_ranges(sql, campaign)?;
    Sum::of(sql, campaign, serial, 2)?.map_or(Ok(()), |sum| sum.replace_parts(sql))
}

/// A campaign's tallies up to the `last`, added up.
struct Sum {
    campaign: FarmId,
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
        let (parts, last) = count_tallies(sql, campaign, serial)?;
        if parts < parts_min {
            return Ok(None);
        }
        let tally = Packed(read::tally_up_to(sql, campaign, last)?).into();
        Ok(Some(Sum { campaign, parts, last, tally }))
    }

    /// New tallies have higher numbers, so the parts are as they were, unless there are fewer
    /// because somebody else has added them up.
    fn replace_parts(self, sql: &mut Sql) -> Result<(), Error> {
        let Sum { campaign, parts, last, tally } = self;
        if count_tallies(sql, campaign, last)? == (parts, last) {
            let delete = "DELETE FROM tallies WHERE campaign = $1 AND number <= $2";
            sql.change(delete, values![campaign, last]);
            sql.change("INSERT INTO tallies VALUES ($1, $2, $3)", values![campaign, last, tally]);
        }
        Ok(())
    }
}

/// How many there are up to `serial`, and the number of the last.
fn count_tallies(sql: &mut Sql, campaign: FarmId, serial: u64) -> Result<(u64, u64), Error> {
    let query = "SELECT count(*), coalesce(max(number), 0) FROM tallies
                 WHERE campaign = $1 AND number <= $2";
    sql.one(query, values![campaign, serial])
}

/// Only ranges that touch exactly are joined. An overlap would be left for the audit to find.
fn join_ranges(sql: &mut Sql, campaign: FarmId) -> Result<(), Error> {
    let ranges = read::checked(sql, campaign)?;
    let mut absorbed = Vec::new();
    for run in ranges.chunk_by(|a, b| a.end == b.start).filter(|run| run.len() > 1) {
        let row = values![campaign, run[0].start, run[run.len() - 1].end];
        sql.change("UPDATE checked SET until = $3 WHERE campaign = $1 AND start = $2", row);
        absorbed.extend(run[1..].iter().map(|range| range.start.cast_signed()));
    }
    let delete = "DELETE FROM checked WHERE start = ANY($1) AND campaign = $2";
    sql.change(delete, values![absorbed, campaign]);
    Ok(())
}
