//! Statistics over many seeds. Two tallies can be added, so threads and workers each keep their
//! own.

use crate::{Discoveries, Gap, GapExample, Gaps, Milestones};
use reprise_driver::runner::{MISMATCH, Run};
use reprise_driver::triage::FailureType;
use reprise_plan::{GuidedRun, Outcome, Seed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const NAME_BYTES_MAX: usize = 256;
/// A farm's worker may name any number, and totals keep so many.
const DECLARED_BUGS_MAX: usize = 64;

/// What some checked seeds did and cost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The sums, whose size is bounded however many seeds there are.
    pub totals: Totals,
    /// For each stat, how many seeds had each value other than zero, cut to three significant
    /// digits. That is enough for a median, and bounds the size.
    pub histograms: BTreeMap<String, BTreeMap<u64, u64>>,
}

/// The sums of a [`Tally`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Reference seeds with a result.
    pub seeds_checked: u64,
    /// A local hunt has begun every reference seed below this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub begun_until: Option<Seed>,
    /// The failures on record, of reference seeds and of short runs.
    pub seeds_failed: u64,
    /// The reference seeds that did not crash, and so reported their stats, faults and probes.
    pub seeds_measured: u64,
    /// The reference seeds that a failure ended before their final checks.
    #[serde(default)]
    pub seeds_cut_short: u64,
    /// Those of them that did run to their end, but ignored a violation that may hide another.
    #[serde(default)]
    pub seeds_unchecked: u64,
    /// For each ignored symptom, as `property: symptom`, the reference seeds that showed it but are on
    /// record under another ignored one. A seed is recorded only once.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub also_ignored: BTreeMap<String, u64>,
    /// Which those are, up to [`Totals::ALSO_IGNORED_SEEDS_MAX`] in all.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub also_ignored_seeds: BTreeMap<String, Vec<Seed>>,
    /// The failures with an ignored finding's symptom that have its receipt.
    #[serde(default)]
    pub ignored_alike: u64,
    /// Those that have none, since only its words are known.
    #[serde(default)]
    pub ignored_undecided: u64,
    /// The declared bugs that were replayed during the search and did not show, each with the reason.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub not_reproduced: BTreeMap<String, String>,
    /// All CPU time: checking, shrinking and the driver's own.
    pub cpu: Duration,
    /// The part spent on shrinking.
    pub shrink_cpu: Duration,
    /// Real time spent.
    pub elapsed: Duration,
    /// The part of the CPU time that went on earlier findings, known bugs and comparisons.
    #[serde(default)]
    pub recheck_cpu: Duration,
    /// The part of the real time that passed before the last recheck was done.
    #[serde(default)]
    pub recheck_elapsed: Duration,
    /// The CPU time of the slowest single run, and its seed.
    pub slowest_run: Option<(Duration, Seed)>,
    /// The most memory that one of the build's processes held, in bytes.
    pub peak_memory: u64,
    /// The seed with which that process reached its size, unless a later one was counted first.
    #[serde(default)]
    pub peak_memory_seed: Option<Seed>,
    /// The work done, by the stat's name.
    pub stats: BTreeMap<String, Count>,
    /// How often faults made a difference, by kind, or by `buggify:` and the site.
    pub faults: BTreeMap<String, Count>,
    /// The hits of each probe, in the catalog's order.
    pub probes: Vec<Count>,
    /// The guided search's part.
    #[serde(default)]
    pub guided: GuidedTotals,
    /// What the runs left untested.
    #[serde(default, skip_serializing_if = "Gaps::is_empty")]
    pub gaps: Gaps,
    /// What each specialist, and each other source of short runs, cost and found.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub specialists: BTreeMap<String, Yield>,
    /// How [`Totals::discoveries`] has grown, if totals have been added in order.
    #[serde(default, skip_serializing_if = "Milestones::is_empty")]
    pub milestones: Milestones,
    /// The summary of the first of the [`GuidedTotals::planner_crashes`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub planner_crash: Option<String>,
}

/// What the guided search did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GuidedTotals {
    /// In a hunt with no reference seeds, the seeds whose short runs have all been made.
    pub seeds: u64,
    /// Short runs, not counting second runs.
    pub runs: u64,
    /// Those that a failure ended before their final checks.
    #[serde(default)]
    pub cut_short: u64,
    /// Those that were run again in another process.
    pub second_runs: u64,
    /// Those that were run again with the damage that the fault budget had withheld.
    pub runs_beyond_budget: u64,
    /// Those that are on record as failing.
    pub failed: u64,
    /// Those that failed and were only counted, since a standing hunt had plenty like them.
    pub failures_unrecorded: u64,
    /// Those that were only counted, since they met a failure which the hunt was told to ignore.
    pub failures_ignored: u64,
    /// Their CPU time, second runs included.
    pub cpu: Duration,
    /// The plans that entered the corpus.
    pub plans_added: u64,
    /// The corpus's plans from other builds that were replayed.
    pub plans_compared: u64,
    /// Those whose run was no longer the same.
    pub plans_diverged: u64,
    /// The corpus's plans that had to be altered to fit this build.
    pub plans_repaired: u64,
    /// Those that could not be.
    pub plans_dropped: u64,
    /// How often the build crashed while it made a plan, so that there was no run to report.
    pub planner_crashes: u64,
}

impl GuidedTotals {
    /// Each failing short run is stored with its plan, so a campaign stops once it has this many.
    pub const FAILED_MAX: u64 = 100_000;

    /// Whether that limit is reached.
    pub fn has_too_many_failures(&self) -> bool {
        self.failed >= GuidedTotals::FAILED_MAX
    }

    /// A farm's worker may claim any numbers, so no sum may overflow.
    fn add(&mut self, other: &GuidedTotals) {
        self.cpu = self.cpu.saturating_add(other.cpu);
        for (sum, more) in [
            (&mut self.seeds, other.seeds),
            (&mut self.runs, other.runs),
            (&mut self.cut_short, other.cut_short),
            (&mut self.second_runs, other.second_runs),
            (&mut self.runs_beyond_budget, other.runs_beyond_budget),
            (&mut self.failed, other.failed),
            (&mut self.failures_unrecorded, other.failures_unrecorded),
            (&mut self.failures_ignored, other.failures_ignored),
            (&mut self.plans_added, other.plans_added),
            (&mut self.plans_compared, other.plans_compared),
            (&mut self.plans_diverged, other.plans_diverged),
            (&mut self.plans_repaired, other.plans_repaired),
            (&mut self.plans_dropped, other.plans_dropped),
            (&mut self.planner_crashes, other.planner_crashes),
        ] {
            *sum = sum.saturating_add(more);
        }
    }
}

/// What the short runs of one specialist cost and found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Yield {
    /// How many there were.
    pub runs: u64,
    /// Their CPU time, without second runs.
    pub cpu: Duration,
    /// Those that showed a feature which the corpus lacked.
    pub new_plans: u64,
    /// Those that are on record as failing.
    pub failed: u64,
}

impl Yield {
    /// A build may name any number of specialists, and totals keep so many.
    pub const NAMES_MAX: usize = 64;

    fn add(&mut self, other: &Yield) {
        self.runs = self.runs.saturating_add(other.runs);
        self.cpu = self.cpu.saturating_add(other.cpu);
        self.new_plans = self.new_plans.saturating_add(other.new_plans);
        self.failed = self.failed.saturating_add(other.failed);
    }
}

/// How often something happened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Count {
    /// The reference seeds in which it happened at all.
    pub seeds: u64,
    /// The times that it happened, over all seeds and short runs.
    pub total: u64,
}

/// As a pair, since a worker sends hundreds in each report. Either form can be read.
impl Serialize for Count {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (self.seeds, self.total).serialize(to)
    }
}

impl Count {
    fn of_one_seed(times: u64) -> Count {
        Count { seeds: u64::from(times > 0), total: times }
    }

    fn add(&mut self, other: Count) {
        self.seeds += other.seeds;
        // A system may report anything as a stat, and must not be able to stop a hunt by that.
        self.total = self.total.saturating_add(other.total);
    }
}

impl Tally {
    /// Counts one checked seed.
    pub fn add_run(&mut self, seed: Seed, run: &Run) {
        let totals = &mut self.totals;
        totals.seeds_checked += 1;
        totals.seeds_failed += u64::from(run.failure.is_some());
        totals.cpu += run.cpu;
        totals.slowest_run = totals.slowest_run.max(Some((run.slowest, seed)));
        totals.add_peak(run.peak_memory, Some(seed));
        // Both runs of a mismatch may have come to their end.
        let has_died = run.failure.as_ref().is_some_and(|it| it.property != MISMATCH);
        let has_no_verdict = run.failure.as_ref().is_some_and(|it| !it.kind.is_bug());
        totals.seeds_cut_short +=
            u64::from(has_no_verdict || run.outcome.as_ref().map_or(has_died, |it| it.cut_short));
        if let Some(outcome) = &run.outcome {
            self.add_outcome(seed, outcome);
        }
    }

    /// Counts the faults and probes of a short run. Its other stats are left out, so that medians
    /// describe reference seeds.
    pub fn add_guided_coverage(&mut self, run: &GuidedRun) {
        let count = |times: u32| Count { seeds: 0, total: times.into() };
        for (kind, times) in &run.faults {
            slot(&mut self.totals.faults, kind).add(count(*times));
        }
        for &(ref name, total) in run.stats.iter().filter(|(name, _)| !Gaps::is_gap(name)) {
            slot(&mut self.totals.stats, name).add(Count { seeds: 0, total });
        }
        self.totals.add_probes(run.probe_hits.iter().map(|&hits| count(hits)));
    }

    fn add_outcome(&mut self, seed: Seed, outcome: &Outcome) {
        let totals = &mut self.totals;
        totals.seeds_measured += 1;
        totals.seeds_unchecked +=
            u64::from(outcome.stats.contains_key(reprise_plan::Catalog::UNCHECKED_HISTORY));
        for it in outcome.also_ignored.iter().filter(|_| outcome.violation.is_none()) {
            let name = symptom_name(&it.property, &it.symptom);
            *slot(&mut totals.also_ignored, &name) += 1;
            slot(&mut totals.also_ignored_seeds, &name).push(seed);
        }
        for (name, &value) in &outcome.stats {
            if Gaps::is_gap(name) {
                let cheapest = Some((outcome.events, GapExample::Seed(seed)));
                totals.gaps.note(name, &Gap { runs: 1, cheapest });
                continue;
            }
            slot(&mut totals.stats, name).add(Count::of_one_seed(value));
            if value > 0 {
                *slot(&mut self.histograms, name).entry(three_digits(value)).or_default() += 1;
            }
        }
        let mut effects = BTreeMap::<&str, u64>::new();
        for fault in outcome.faults.iter().filter(|fault| fault.count > 0) {
            *effects.entry(&fault.kind).or_default() += u64::from(fault.count);
        }
        for (kind, times) in effects {
            slot(&mut totals.faults, kind).add(Count::of_one_seed(times));
        }
        totals.add_probes(outcome.probe_hits.iter().map(|&hits| Count::of_one_seed(hits.into())));
    }

    /// Adds the tally of other seeds.
    pub fn add(&mut self, other: &Tally) {
        self.totals.add(&other.totals);
        add_by_name(&mut self.histograms, &other.histograms, |sum, histogram| {
            for (&value, &seeds) in histogram {
                *sum.entry(three_digits(value.max(1))).or_default() += seeds;
            }
        });
    }

    /// A stat's lower median over the measured seeds. It is never overstated.
    pub fn median(&self, stat: &str) -> u64 {
        let Some(histogram) = self.histograms.get(stat) else { return 0 };
        let mut above = self.totals.seeds_measured / 2;
        for (&value, &seeds) in histogram.iter().rev() {
            if seeds > above {
                return value;
            }
            above -= seeds;
        }
        0
    }
}

impl Totals {
    /// Totals are written whole at each save, so they name only so many seeds.
    pub const ALSO_IGNORED_SEEDS_MAX: usize = 100_000;

    /// How many seeds showed this ignored symptom but are on record under another, and those of them
    /// that are named here.
    pub fn also_showing(&self, failure_type: &FailureType) -> (u64, &[Seed]) {
        let name = symptom_name(&failure_type.property, &failure_type.symptom);
        let seeds = self.also_ignored_seeds.get(&name).map_or(&[][..], Vec::as_slice);
        (self.also_ignored.get(&name).copied().unwrap_or(0), seeds)
    }

    /// Each exception that a program logged and that is no finding, and how often it did.
    pub fn logged_exceptions(&self) -> impl Iterator<Item = (&str, u64)> {
        let prefix = reprise_plan::Catalog::LOGGED_EXCEPTION;
        self.stats.iter().filter_map(move |(name, it)| Some((name.strip_prefix(prefix)?, it.total)))
    }

    /// The seeds of the goal's range that are done, whichever kind of run they stood for.
    pub fn seeds_done(&self) -> u64 {
        self.seeds_checked + self.guided.seeds
    }

    /// The short runs, and those that showed something new.
    pub fn discoveries(&self) -> Discoveries {
        let new = self.specialists.values().map(|own| own.new_plans).fold(0, u64::saturating_add);
        Discoveries { runs: self.guided.runs, new }
    }

    /// A process keeps its memory, so the seeds that follow there show the same peak.
    fn add_peak(&mut self, bytes: u64, seed: Option<Seed>) {
        if bytes > self.peak_memory {
            (self.peak_memory, self.peak_memory_seed) = (bytes, seed);
        }
    }

    /// Adds the totals of other seeds.
    pub fn add(&mut self, other: &Totals) {
        let discovered = self.discoveries();
        self.seeds_checked += other.seeds_checked;
        self.begun_until = self.begun_until.max(other.begun_until);
        self.seeds_failed += other.seeds_failed;
        self.seeds_measured += other.seeds_measured;
        self.seeds_cut_short = self.seeds_cut_short.saturating_add(other.seeds_cut_short);
        self.seeds_unchecked = self.seeds_unchecked.saturating_add(other.seeds_unchecked);
        add_by_name(&mut self.also_ignored, &other.also_ignored, |sum, seeds| *sum += seeds);
        self.add_also_ignored_seeds(&other.also_ignored_seeds);
        self.ignored_alike = self.ignored_alike.saturating_add(other.ignored_alike);
        self.ignored_undecided = self.ignored_undecided.saturating_add(other.ignored_undecided);
        for (name, why) in &other.not_reproduced {
            self.not_reproduced.insert(shortened(name), shortened(why));
        }
        keep_first(&mut self.not_reproduced, DECLARED_BUGS_MAX);
        self.cpu += other.cpu;
        self.shrink_cpu += other.shrink_cpu;
        self.elapsed += other.elapsed;
        self.recheck_cpu = self.recheck_cpu.saturating_add(other.recheck_cpu);
        self.recheck_elapsed = self.recheck_elapsed.saturating_add(other.recheck_elapsed);
        self.guided.add(&other.guided);
        self.gaps.add(&other.gaps);
        add_by_name(&mut self.specialists, &other.specialists, Yield::add);
        keep_first(&mut self.specialists, Yield::NAMES_MAX);
        self.milestones.add(&other.milestones, [discovered, self.discoveries()]);
        self.planner_crash = self.planner_crash.take().or_else(|| other.planner_crash.clone());
        self.slowest_run = self.slowest_run.max(other.slowest_run);
        self.add_peak(other.peak_memory, other.peak_memory_seed);
        add_by_name(&mut self.stats, &other.stats, |sum, &count| sum.add(count));
        add_by_name(&mut self.faults, &other.faults, |sum, &count| sum.add(count));
        self.add_probes(other.probes.iter().copied());
    }

    fn add_also_ignored_seeds(&mut self, others: &BTreeMap<String, Vec<Seed>>) {
        let named: usize = self.also_ignored_seeds.values().map(Vec::len).sum();
        let all = others.iter().flat_map(|(name, seeds)| seeds.iter().map(move |it| (name, *it)));
        for (name, seed) in all.take(Totals::ALSO_IGNORED_SEEDS_MAX.saturating_sub(named)) {
            slot(&mut self.also_ignored_seeds, name).push(seed);
        }
    }

    fn add_probes(&mut self, counts: impl ExactSizeIterator<Item = Count>) {
        self.probes.resize(self.probes.len().max(counts.len()), Count::default());
        for (sum, count) in self.probes.iter_mut().zip(counts) {
            sum.add(count);
        }
    }
}

/// A key of [`Totals::also_ignored`]. A farm takes no longer name.
fn symptom_name(property: &str, symptom: &str) -> String {
    shortened(&format!("{property}: {symptom}"))
}

fn shortened(name: &str) -> String {
    name[..name.floor_char_boundary(NAME_BYTES_MAX)].into()
}

/// Walks two maps side by side, since they nearly always have the same names.
fn add_by_name<T: Default>(
    sums: &mut BTreeMap<String, T>,
    others: &BTreeMap<String, T>,
    add: impl Fn(&mut T, &T),
) {
    let (mut places, mut new) = (sums.iter_mut().peekable(), Vec::new());
    for (name, other) in others {
        while places.next_if(|(known, _)| *known < name).is_some() {}
        match places.next_if(|(known, _)| *known == name) {
            Some((_, sum)) => add(sum, other),
            None => new.push((name, other)),
        }
    }
    for (name, other) in new {
        add(sums.entry(name.clone()).or_default(), other);
    }
}

/// Bounds a map whose names a build or a farm's worker chooses.
fn keep_first<T>(map: &mut BTreeMap<String, T>, count: usize) {
    map.retain(|name, _| name.len() <= NAME_BYTES_MAX);
    while map.len() > count {
        map.pop_last();
    }
}

/// A map's entry, which copies the name only if it is new.
fn slot<'a, T: Default>(map: &'a mut BTreeMap<String, T>, name: &str) -> &'a mut T {
    if !map.contains_key(name) {
        map.insert(name.into(), T::default());
    }
    map.get_mut(name).expect("it was just put there")
}

fn three_digits(value: u64) -> u64 {
    let unit = 10u64.pow(value.ilog10().saturating_sub(2));
    value / unit * unit
}

#[cfg(test)]
mod tests {
    use super::*;
    use reprise_plan::{Span, TraceHash};

    fn median(values: &[Option<u64>]) -> u64 {
        let mut tally = Tally::default();
        for value in values {
            tally.add_outcome(
                Seed(0),
                &Outcome {
                    trace_hash: TraceHash(0),
                    events: 0,
                    simulated: Span::ZERO,
                    violation: None,
                    stats: value.iter().map(|&value| ("writes".into(), value)).collect(),
                    probe_hits: Vec::new(),
                    probe_last_hit: Vec::new(),
                    turns: Vec::new(),
                    ignored: None,
                    also_ignored: Vec::new(),
                    checks: None,
                    departures: Vec::new(),
                    cut_short: false,
                    faults: Vec::new(),
                },
            );
        }
        tally.median("writes")
    }

    #[test]
    fn the_median_of_small_values_is_exact() {
        assert_eq!(median(&[Some(9), Some(1), Some(5)]), 5);
        assert_eq!(median(&[Some(9), Some(1), Some(5), Some(7)]), 5);
    }

    #[test]
    fn a_large_median_is_cut_and_never_rounded_up() {
        assert_eq!(median(&[Some(29_999)]), 29_900);
        assert_eq!(median(&[Some(30_000)]), 30_000);
    }

    #[test]
    fn a_seed_that_leaves_a_stat_out_counts_as_zero() {
        assert_eq!(median(&[None, Some(0), Some(8)]), 0);
        assert_eq!(median(&[None, Some(3), Some(8)]), 3);
    }
}
