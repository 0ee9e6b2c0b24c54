//! Keeps the tables small. None of it changes what they say.

use crate::sql::{Packed, Sql, values};
use crate::{Error, Record, quota, read};
use reprise_farm_api::FarmId;

const EVERY: i64 = 5_000;
/// The sum is larger than this many of its parts, and is not worth rewriting for fewer.
const TALLIES_MIN: u64 = 32;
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
            Ok(Some(turn.campaigns.keys().copied().collect::<Vec<_>>()))
        })?;
        let Some(open) = open else { return Ok(()) };
        // A turn for each, so that workers' turns come between.
        for campaign in open {
            self.turn(|turn| compact(turn.sql, campaign, TALLIES_MIN))?;
        }
        self.database.vacuum()
    }
}

/// Joins a campaign's ranges, and adds up its tallies if it has `tallies_min` or more.
pub(crate) fn compact(sql: &mut Sql, campaign: FarmId, tallies_min: u64) -> Result<(), Error> {
    join_ranges(sql, campaign)?;
    let query = "SELECT count(*), coalesce(max(number), 0) FROM tallies WHERE campaign = $1";
    let (rows, last): (u64, u64) = sql.one(query, values![campaign])?;
    if rows >= tallies_min {
        let sum = read::tally(sql, campaign)?;
        sql.change("DELETE FROM tallies WHERE campaign = $1", values![campaign]);
        sql.change("INSERT INTO tallies VALUES ($1, $2, $3)", values![campaign, last, Packed(sum)]);
    }
    Ok(())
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
