//! Read-only queries. Each reads one snapshot of the database, and does not take the write lock.

mod audit;
mod colleagues;
mod dossier;
mod evidence;
mod overview;
mod rechecks;
mod results;

pub(crate) use evidence::{Case, Rerun, briefs_of};
pub(crate) use rechecks::{
    DueRecheck, DueRechecks, RECHECKS_AT_ONCE, catalog, due_rechecks, later_recheck, next_parts,
    own_failures,
};

use crate::api::{FarmId, Status};
use crate::database::Error;
use crate::database::sql::{Json, Packed, Sql, values};
use crate::database::state::{Farm, Lease, Progress};
use reprise_campaign::Tally;
use reprise_plan::Seed;
use std::collections::BTreeMap;
use std::ops::Range;

/// Failures are read this many at a time, so that no one statement is long.
const PAGE: u64 = 50_000;
/// A build that keeps inventing stats must not make a tally grow for ever.
const NAMES_MAX: usize = 4096;
const HISTOGRAMS_MAX: usize = 200_000;

/// The farm with all that the ledger adds to it, and its time.
pub(crate) fn farm(sql: &mut Sql) -> Result<(Farm, i64), Error> {
    let ledger = sql.later("SELECT entry FROM ledger", values![]);
    let (Json(mut farm), clock): (Json<Farm>, _) =
        sql.one("SELECT state, NOW_MS FROM farm", values![])?;
    farm.add(&mut Vec::from_iter(ledger.rows()?.into_iter().map(|Json(it)| it)));
    let now = farm.time(clock);
    Ok((farm, now))
}

pub(crate) const OPEN_CAMPAIGNS: &str = "SELECT campaign, state FROM progress WHERE open = 1";

pub(crate) fn open_campaigns(sql: &mut Sql) -> Result<BTreeMap<FarmId, Progress>, Error> {
    Ok(sql.rows(OPEN_CAMPAIGNS, values![])?.into_iter().map(|(id, Json(it))| (id, it)).collect())
}

pub(crate) fn progress(sql: &mut Sql, id: FarmId) -> Result<Progress, Error> {
    let row = sql.maybe("SELECT state FROM progress WHERE campaign = $1", values![id])?;
    row.map(|Json(progress)| progress).ok_or_else(|| unknown(id))
}

fn unknown(id: FarmId) -> Error {
    Error::Unknown(format!("campaign {id}"))
}

pub(crate) fn status(sql: &mut Sql, id: FarmId) -> Result<Status, Error> {
    let query = "SELECT progress.state, goal, farm.state, NOW_MS FROM progress, campaigns, farm
                 WHERE campaign = $1 AND id = $1";
    let row: Option<(Json<Progress>, _, Json<Farm>, _)> = sql.maybe(query, values![id])?;
    let (Json(progress), Json(goal), Json(farm), clock) = row.ok_or_else(|| unknown(id))?;
    Ok(progress.status(id, goal, farm.time(clock)))
}

pub(crate) fn tally(sql: &mut Sql, id: FarmId) -> Result<Tally, Error> {
    tally_up_to(sql, id, i64::MAX.cast_unsigned())
}

/// The sum of a campaign's tallies with numbers up to `last`.
pub(crate) fn tally_up_to(sql: &mut Sql, id: FarmId, last: u64) -> Result<Tally, Error> {
    let mut sum = Tally::default();
    let query = "SELECT tally FROM tallies WHERE campaign = $1 AND number <= $2 ORDER BY number";
    for Packed(tally) in sql.rows(query, values![id, last])? {
        sum.add(&tally);
    }
    for counts in [&mut sum.totals.stats, &mut sum.totals.faults] {
        *counts = std::mem::take(counts).into_iter().take(NAMES_MAX).collect();
    }
    let ignored = std::mem::take(&mut sum.totals.also_ignored);
    sum.totals.also_ignored = ignored.into_iter().take(NAMES_MAX).collect();
    let mut size = 0;
    sum.histograms.retain(|_, histogram: &mut BTreeMap<_, _>| {
        size += histogram.len() + 1;
        size <= HISTOGRAMS_MAX
    });
    Ok(sum)
}

/// The ranges of a campaign's seeds that have been counted.
pub(crate) const CHECKED: &str = "SELECT start, until FROM checked WHERE campaign = $1";

/// The first and last of some seeds. They are stored as signed numbers, so a range that spans the sign bit
/// is two there.
pub(crate) fn bounds(Range { start, end }: Range<u64>) -> impl Iterator<Item = [Seed; 2]> {
    let sign = (1 << 63).clamp(start, end);
    let parts = [start..sign, sign..end].into_iter().filter(|it| !it.is_empty());
    parts.map(|it| [Seed(it.start), Seed(it.end - 1)])
}

pub(crate) fn in_order(rows: Vec<(u64, u64)>) -> Ranges {
    let mut ranges: Vec<_> = rows.into_iter().map(|(start, until)| start..until).collect();
    ranges.sort_unstable_by_key(|range| range.start);
    ranges
}

type Ranges = Vec<Range<u64>>;

/// The ranges that have been counted, and those that are out on lease.
pub(crate) fn accounted(sql: &mut Sql, id: FarmId) -> Result<(Ranges, Ranges), Error> {
    let checked = in_order(sql.rows(CHECKED, values![id])?);
    let leases =
        sql.rows::<Json<Lease>>("SELECT state FROM leases WHERE campaign = $1", values![id])?;
    Ok((checked, leases.into_iter().flat_map(|Json(lease)| lease.left).collect()))
}

/// The seed of every failure's row, in order.
fn failing(sql: &mut Sql, id: FarmId) -> Result<Vec<Seed>, Error> {
    let query = "SELECT seed, number FROM failures WHERE campaign = $1 AND number >= $2
                 ORDER BY number LIMIT $3";
    let (mut seeds, mut from) = (Vec::new(), 0);
    loop {
        let page: Vec<(Seed, u64)> = sql.rows_by_key(query, values![id, from, PAGE])?;
        let Some(&(_, last)) = page.last() else { break };
        seeds.extend(page.into_iter().map(|(seed, _)| seed));
        from = last + 1;
    }
    seeds.sort_unstable();
    Ok(seeds)
}
