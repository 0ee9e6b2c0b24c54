//! Accounts for every seed of a campaign from the rows, trusting none of the running counts.

use super::results::listed;
use super::{accounted, failing, progress, tally};
use crate::api::{Audit, Ending, FarmId};
use crate::database::sql::values;
use crate::database::state::Progress;
use crate::database::{Database, Error};
use rangemap::RangeSet;
use reprise_plan::Seed;
use std::collections::BTreeSet;
use std::ops::Range;

const PROBLEMS_MAX: usize = 100;

impl Database {
    /// Checks that each of a campaign's seeds is in exactly one place: checked, leased or unissued.
    pub fn audit(&self, id: FarmId) -> Result<Audit, Error> {
        let (progress, (checked, leased), failing, totals, guided) = self.pool.read(|sql| {
            let guided = sql.rows("SELECT seed FROM plans WHERE campaign = $1", values![id])?;
            let (guided, totals) = (BTreeSet::<Seed>::from_iter(guided), tally(sql, id)?.totals);
            Ok((progress(sql, id)?, accounted(sql, id)?, failing(sql, id)?, totals, guided))
        })?;
        let unissued: Vec<_> = progress.unissued.iter().cloned().collect();
        let mut problems = misplaced(&progress, [&checked, &leased, &unissued]);
        let [leased, unissued] = [leased, unissued].map(|ranges| count(&ranges));
        let (results, failed) = (count(&checked), failing.len() as u64);
        let failed_ahead = count(&Vec::from_iter(progress.failed_ahead.iter().cloned()));
        let checked: RangeSet<u64> = checked.into_iter().filter(|it| !it.is_empty()).collect();
        problems.extend(stray_failures(&failing, &checked, &progress.failed_ahead, &guided));

        for (what, rows, status, statistics) in [
            ("checked", results, progress.seeds_checked, totals.seeds_done()),
            ("failed", failed, progress.seeds_failed, totals.seeds_failed),
            (
                "failed as short runs",
                guided.len() as u64,
                totals.guided.failed,
                totals.guided.failed,
            ),
        ] {
            if rows != status || rows != statistics {
                problems.push(format!(
                    "{rows} seeds have {what}, but the status says {status}, and the statistics {statistics}"
                ));
            }
        }
        if progress.ending == Some(Ending::Complete) && leased + unissued > 0 {
            problems
                .push(format!("it is complete, but {} seeds have no result", leased + unissued));
        }
        problems.truncate(PROBLEMS_MAX);
        Ok(Audit {
            campaign: id,
            finished: progress.finished.is_some(),
            checked: listed(&checked),
            passed: results
                .saturating_sub(failed.saturating_sub(failed_ahead + guided.len() as u64)),
            failed,
            leased,
            unissued,
            problems,
        })
    }
}

fn count(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().fold(0, |sum, range| sum.saturating_add(range.end.saturating_sub(range.start)))
}

/// The ranges must tile the goal's seeds.
fn misplaced(progress: &Progress, places: [&Vec<Range<u64>>; 3]) -> Vec<String> {
    let goal = progress.goal.seeds.numbers();
    let (mut problems, mut seen) = (Vec::new(), RangeSet::new());
    for range in places.into_iter().flatten().filter(|range| !range.is_empty()) {
        if seen.overlaps(range) {
            problems.push(format!("some of seeds {range:?} are accounted for twice"));
        }
        if range.start < goal.start || range.end > goal.end {
            problems.push(format!("seeds {range:?} are not all the campaign's"));
        }
        seen.insert(range.clone());
    }
    problems.extend(seen.gaps(&goal).map(|gap| format!("seeds {gap:?} are not accounted for")));
    problems
}

fn stray_failures(
    failing: &[Seed],
    checked: &RangeSet<u64>,
    ahead: &RangeSet<u64>,
    guided: &BTreeSet<Seed>,
) -> impl Iterator<Item = String> {
    let repeated = failing.windows(2).filter(|pair| pair[0] == pair[1]);
    let unchecked = failing.iter().filter(|seed| {
        !checked.contains(&seed.0) && !ahead.contains(&seed.0) && !guided.contains(seed)
    });
    (repeated.map(|pair| format!("seed {} has failed twice", pair[0])))
        .chain(unchecked.map(|seed| format!("seed {seed} has failed, but is not checked")))
        .take(PROBLEMS_MAX)
}
