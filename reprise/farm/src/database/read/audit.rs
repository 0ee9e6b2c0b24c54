//! Accounts for every seed of a campaign from the rows, trusting none of the running counts.

use super::results::listed;
use super::{accounted, failing, progress, tally};
use crate::api::{Audit, Ending, FarmId};
use crate::database::grouper::from_gaps;
use crate::database::sql::{Json, Packed, Sql, values};
use crate::database::state::Progress;
use crate::database::{Database, Error};
use rangemap::RangeSet;
use reprise_campaign::Example;
use reprise_plan::Seed;
use std::collections::BTreeSet;
use std::ops::Range;

const PROBLEMS_MAX: usize = 100;

impl Database {
    /// Checks that each of a campaign's seeds is in exactly one place: checked, leased or unissued,
    /// and that each failure is in one finding.
    pub fn audit(&self, id: FarmId) -> Result<Audit, Error> {
        let (progress, (checked, leased), failing, totals, guided, listing) =
            self.pool.read(|sql| {
                let guided = sql.rows("SELECT seed FROM plans WHERE campaign = $1", values![id])?;
                let (guided, totals) =
                    (BTreeSet::<Seed>::from_iter(guided), tally(sql, id)?.totals);
                Ok((
                    progress(sql, id)?,
                    accounted(sql, id)?,
                    failing(sql, id)?,
                    totals,
                    guided,
                    Listing::read(sql, id)?,
                ))
            })?;
        let unissued: Vec<_> = progress.unissued.iter().cloned().collect();
        let mut problems = misplaced(&progress, [&checked, &leased, &unissued]);
        let [leased, unissued] = [leased, unissued].map(|ranges| count(&ranges));
        let (results, failed) = (count(&checked), failing.len() as u64);
        let uncounted = failing.iter().filter(|it| progress.uncounted.contains(&it.0)).count();
        let checked: RangeSet<u64> = checked.into_iter().filter(|it| !it.is_empty()).collect();
        problems.extend(stray_failures(&failing, &checked, &progress.uncounted, &guided));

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
        if listing.has_findings
            && !progress.system.is_empty()
            && (listing.lacks_build || !self.read_parts(progress.build.as_str(), drop)?)
        {
            problems.push("the build that its findings need is gone".into());
        }
        if progress.finished.is_some() {
            problems.extend(listing.problems(&failing));
            problems.extend(skipped(&progress, &checked, listing.lost_until));
        }
        if let count @ 1.. = totals.guided.failures_unrecorded
            && progress.sampled().is_empty()
        {
            problems.push(format!("{count} failing short runs were counted, but not recorded"));
        }
        let is_unlisted = |seed: &&Seed| failing.binary_search(seed).is_err();
        let unlisted = guided.iter().filter(is_unlisted);
        problems.extend(unlisted.map(|id| format!("short run {id} has a plan, but no failure")));
        problems.truncate(PROBLEMS_MAX);
        Ok(Audit {
            campaign: id,
            finished: progress.finished.is_some(),
            checked: listed(&checked),
            passed: results
                .saturating_sub(failed.saturating_sub((uncounted + guided.len()) as u64)),
            failed,
            leased,
            unissued,
            problems,
        })
    }
}

/// What a campaign tells its users of its failures.
struct Listing {
    /// The seeds of every finding, in order.
    members: Vec<Seed>,
    /// The seed of each failure type's example.
    examples: Vec<Seed>,
    /// One that only a recheck showed has no seeds.
    has_findings: bool,
    lacks_build: bool,
    /// The end of the last lease that was taken back from a worker that has not been heard from.
    lost_until: u64,
}

impl Listing {
    fn read(sql: &mut Sql, id: FarmId) -> Result<Listing, Error> {
        let query = "SELECT members FROM findings WHERE campaign = $1";
        let members = sql.rows(query, values![id])?.into_iter();
        let has_findings = members.len() > 0;
        let mut members: Vec<_> = members.flat_map(|Packed(gaps)| from_gaps(gaps)).collect();
        members.sort_unstable();
        let query = "SELECT example FROM failure_types WHERE campaign = $1";
        let examples = sql.rows::<Json<Example>>(query, values![id])?;
        let query = "SELECT count(*) FROM campaigns WHERE id = $1 AND system <> ''
                     AND NOT EXISTS (SELECT 1 FROM builds WHERE builds.id = build)";
        let lacks_build = sql.one(query, values![id])?;
        let query = "SELECT until FROM closed_leases WHERE campaign = $1 AND awaited > 0";
        let lost = sql.rows::<u64>(query, values![id])?;
        Ok(Listing {
            lost_until: lost.into_iter().max().unwrap_or(0),
            members,
            examples: examples.iter().map(|it| it.0.seed).collect(),
            has_findings,
            lacks_build,
        })
    }

    fn problems(&self, failing: &[Seed]) -> Vec<String> {
        let missing = |these: &[Seed], from: &[Seed], what: &str| {
            let missing = these.iter().filter(|seed| from.binary_search(seed).is_err());
            Vec::from_iter(missing.take(PROBLEMS_MAX).map(|seed| format!("seed {seed} {what}")))
        };
        let twice = self.members.windows(2).filter(|pair| pair[0] == pair[1]).take(PROBLEMS_MAX);
        [
            missing(failing, &self.members, "has failed, but is in no finding"),
            missing(&self.members, failing, "is in a finding, but has no failure on record"),
            missing(&self.examples, failing, "was seen to fail, but has no failure on record"),
            twice.map(|pair| format!("seed {} is in two findings", pair[0])).collect(),
        ]
        .concat()
    }
}

/// A limit stops only new seeds, so it leaves no gap below a seed that was checked or lost.
fn skipped(progress: &Progress, checked: &RangeSet<u64>, lost_until: u64) -> Vec<String> {
    if progress.ending != Some(Ending::Limit) || (progress.goal.first && progress.has_found) {
        return Vec::new();
    }
    let start = progress.goal.seeds.numbers().start;
    let until = checked.last().map_or(start, |it| it.end).max(progress.owed_until).max(lost_until);
    let skipped = |gap| format!("seeds {gap:?} were issued, but have no result");
    checked.gaps(&(start..until)).map(skipped).collect()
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
    uncounted: &RangeSet<u64>,
    guided: &BTreeSet<Seed>,
) -> impl Iterator<Item = String> {
    let repeated = failing.windows(2).filter(|pair| pair[0] == pair[1]);
    let unchecked = failing.iter().filter(|seed| {
        !checked.contains(&seed.0) && !uncounted.contains(&seed.0) && !guided.contains(seed)
    });
    (repeated.map(|pair| format!("seed {} has failed twice", pair[0])))
        .chain(unchecked.map(|seed| format!("seed {seed} has failed, but is not checked")))
        .take(PROBLEMS_MAX)
}
