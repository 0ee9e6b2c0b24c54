//! How far a campaign has got, and what it may still hand out.

use super::{FeatureDictionary, Suspect, Work, millis, price, span};
use crate::api::{
    Ending, FarmId, GateStage, LeaseId, Priority, SHRINKING_MAX, Source, Status, Version,
};
use rangemap::RangeSet;
use reprise_campaign::{Goal, GuidedTotals, Mode};
use reprise_driver::runner::BuildId;
use reprise_plan::Seed;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// Grouping holds a campaign's failures in a coordinator's memory, most at 60 bytes each.
const FAILURES_MAX: u64 = 1_000_000;
/// Ignored failures do not count towards [`FAILURES_MAX`]. Grouping keeps little more than their
/// seeds, but that too must have a bound.
const IGNORED_FAILURES_MAX: u64 = 10_000_000;
/// Grouping also holds an example of each symptom, with its plan, and a build can make up any
/// number. A campaign stops at these limits, and lists the symptoms of all the seeds that it checked.
const SYMPTOMS_MAX: usize = 10_000;
const EXAMPLE_BYTES_MAX: usize = 96 << 20;
/// The failures that a farm sets out to record in a second, which is well within what it can. Workers could
/// make any number. See journal/bugs/kf-11-flood-overwhelms-the-coordinators.md.
const FAILURES_A_SECOND_MAX: f64 = 10_000.0;
/// A failing short run comes with its plan, and so counts as this many.
const FAILURES_PER_SHORT_RUN: u64 = 8;
/// A standing hunt records so many failing short runs of each failure type, and then a sample.
const RECORDED_IN_FULL: u64 = 256;
/// The sample gains so many each time that the failures double, until it is one in a million.
const RECORDED_PER_DOUBLING: u64 = 32;
const DOUBLINGS_MAX: u64 = 17;
/// A search learns as it goes, and each core has to learn for itself. So a budget buys one core for each
/// this much of it. See journal/cores-that-stay.md.
const BUDGET_OF_A_CORE: Duration = Duration::from_secs(30);
/// How long a worker's place in such a search is kept between two leases.
const PLACE_KEPT: i64 = 2_000;
/// A standing hunt's corpus is run again for its lines after this much search, and then each time that the
/// search has grown so many times. That may take some core-minutes.
const FIRST_COVERAGE_AT: Duration = Duration::from_secs(300);
const COVERAGE_GROWTH: u32 = 4;
/// What a seed is taken to cost until one has been measured.
const GUESS: Duration = Duration::from_secs(1);
/// The start of 2025, in milliseconds. Leases' numbers count from there, which lasts for 34 years.
const LEASE_EPOCH: u64 = 1_735_689_600_000;
const LEASE_SEEDS_MAX: u64 = 10_000;
/// How long a worker that could not run a build is not given that campaign's work.
const SKIP_AFTER_ERROR: i64 = 60_000;
/// The same for one that gave a lease back, so that it is not the first to be offered that again.
const SKIP_AFTER_DECLINING: i64 = 4_000;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub owner: String,
    pub system: String,
    pub build: BuildId,
    /// Without its parents.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<Source>,
    pub priority: Priority,
    /// Without its profile, which may be long.
    pub goal: Goal,
    /// As in its submission.
    #[serde(default)]
    pub corpus: Option<String>,
    /// As in its status.
    #[serde(default)]
    pub nonce: u32,
    /// How many jobs and tallies it has had.
    #[serde(default)]
    pub serial: u32,
    /// The high bits of its latest lease's number.
    #[serde(default)]
    pub last_lease: u64,
    pub submitted: i64,
    pub started: Option<i64>,
    pub ending: Option<Ending>,
    pub finished: Option<i64>,
    /// Whether a late result has changed it after it had finished.
    #[serde(default)]
    pub reopened: bool,
    /// Whether its results are final, and make a pass.
    #[serde(default)]
    pub has_passed: bool,
    /// Whether they did before it was reopened.
    #[serde(default)]
    pub had_passed: bool,

    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gate: Option<GateStage>,
    /// Whether it has jobs that look for the lines which its runs reach.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_covering: bool,
    /// Its [search's CPU time](Progress::search_cpu) when the last of those were added.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub covered_at: Duration,

    /// Each of the goal's seeds is either here, or leased, or checked.
    pub unissued: RangeSet<u64>,
    pub seeds_leased: u64,
    pub seeds_checked: u64,
    /// The failures on record, of seeds and of short runs.
    pub seeds_failed: u64,
    /// Those whose symptom the campaign was told to ignore.
    pub seeds_ignored: u64,
    /// Whether it has shown a bug that is not ignored.
    #[serde(default)]
    pub has_found: bool,
    pub guided_runs: u64,
    /// Those that are on record as failing.
    #[serde(default)]
    pub guided_failed: u64,
    /// The same by their failure types' digests, if it is a standing hunt.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub guided_failed_by_type: BTreeMap<i64, u64>,
    /// Seeds that have a result, in a piece that could not be counted. They are still unissued or
    /// leased.
    #[serde(default)]
    pub uncounted: RangeSet<u64>,
    /// When a worker last named a failure that was not on record, until all such are accounted for.
    pub awaiting_since: Option<i64>,
    /// A limit does not stop the seeds below this from being issued. Each lies below a checked one,
    /// or was lost with its lease, and may have failed there.
    #[serde(default)]
    pub owed_until: u64,
    /// The seeds that workers could not finish, and that are to be tried again.
    #[serde(default)]
    pub suspects: BTreeMap<u64, Suspect>,
    /// How many such seeds have been given up.
    #[serde(default)]
    pub seeds_given_up: u64,
    pub leases: usize,
    /// Those of its open leases that have been held far longer than a lease of seeds should take.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub overdue: BTreeSet<LeaseId>,
    pub cpu: Duration,
    pub shrink_cpu: Duration,
    /// The part of `cpu` that went on rechecks.
    #[serde(default)]
    pub recheck_cpu: Duration,
    /// How many rechecks are waiting or under way.
    #[serde(default)]
    pub rechecking: usize,
    /// The real time that counts against its time limit: that since its rechecks in which a worker was
    /// [serving](Progress::note_service) it.
    #[serde(default)]
    pub served: Duration,
    /// Until when that has been counted.
    #[serde(default)]
    pub served_until: i64,
    /// The CPU time of the checked seeds alone, and the time for which they held cores.
    pub seeds_cpu: Duration,
    pub seeds_held: Duration,
    /// Its place among its owner's campaigns: the one that has used least is served next.
    pub used: i64,

    /// How many failure types it has, and the size of their examples and plans.
    #[serde(default)]
    pub symptoms: usize,
    #[serde(default)]
    pub example_bytes: usize,
    /// The failure types all of whose seeds, the example too, have since ended in another way.
    #[serde(default)]
    pub without_example: BTreeSet<usize>,
    pub dictionary: FeatureDictionary,
    /// How often a row that grouping may have read has been changed.
    #[serde(default)]
    pub revisions: u64,
    pub analyses: u64,
    /// How often the record of a recheck has been made or changed.
    pub rechecks: u64,
    pub shrinking: usize,
    pub findings: usize,
    pub findings_shrunk: usize,
    /// How many of its failures those were made from.
    #[serde(default)]
    pub seeds_grouped: u64,
    /// The example seeds whose diagrams have been asked for.
    pub drawn: BTreeSet<Seed>,
    /// The count of checked seeds at which another pass is to be repeated.
    pub next_spot_check: u64,
    pub claim: Option<Claim>,

    /// If it has a [width](Progress::width), the workers whose leases of its search have just ended, and when.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub places: Vec<(i64, i64)>,
    /// When its latest lease to close had been granted, and when it closed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_turn: Option<[i64; 2]>,
    /// When each worker last gave back a lease untouched.
    pub declined: BTreeMap<i64, i64>,
    /// When each worker last failed to run the build.
    pub worker_errors: BTreeMap<i64, i64>,
    /// The time and text of the first error that a worker has reported since the last result.
    pub trouble: Option<(i64, String)>,
}

/// Which coordinator groups the campaign's failures, so that only one need hold them.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub grouper: u64,
    pub until: i64,
}

impl Progress {
    pub fn new(
        owner: &str,
        system: &str,
        build: BuildId,
        goal: &Goal,
        priority: Priority,
        now: i64,
    ) -> Progress {
        Progress {
            owner: owner.into(),
            system: system.into(),
            build,
            priority,
            goal: Goal { profile: None, ..goal.clone() },
            corpus: None,
            source: None,
            nonce: fastrand::u32(1..),
            serial: 0,
            last_lease: 0,
            submitted: now,
            started: None,
            ending: None,
            finished: None,
            reopened: false,
            had_passed: false,
            has_passed: false,
            gate: None,
            is_covering: false,
            covered_at: Duration::ZERO,
            unissued: [goal.seeds.numbers()].into(),
            seeds_leased: 0,
            seeds_checked: 0,
            seeds_failed: 0,
            guided_runs: 0,
            guided_failed: 0,
            guided_failed_by_type: BTreeMap::new(),
            seeds_ignored: 0,
            has_found: false,
            uncounted: RangeSet::new(),
            awaiting_since: None,
            owed_until: 0,
            suspects: BTreeMap::new(),
            seeds_given_up: 0,
            leases: 0,
            overdue: BTreeSet::new(),
            cpu: Duration::ZERO,
            shrink_cpu: Duration::ZERO,
            recheck_cpu: Duration::ZERO,
            rechecking: 0,
            served: Duration::ZERO,
            served_until: now,
            seeds_cpu: Duration::ZERO,
            seeds_held: Duration::ZERO,
            used: 0,
            symptoms: 0,
            example_bytes: 0,
            without_example: BTreeSet::new(),
            dictionary: FeatureDictionary::default(),
            revisions: 0,
            analyses: 0,
            rechecks: 0,
            shrinking: 0,
            findings: 0,
            findings_shrunk: 0,
            seeds_grouped: 0,
            drawn: BTreeSet::new(),
            next_spot_check: 0,
            claim: None,
            places: Vec::new(),
            last_turn: None,
            declined: BTreeMap::new(),
            worker_errors: BTreeMap::new(),
            trouble: None,
        }
    }

    /// Its later leases have greater numbers, and the low bits tell them from other campaigns'. They
    /// follow the clock, with a random part, so that a database which is restored from a backup does
    /// not give out the numbers of leases that workers still hold.
    pub fn next_lease(&mut self, FarmId(id): FarmId, now: i64) -> LeaseId {
        let by_clock = now.cast_unsigned().saturating_sub(LEASE_EPOCH) + fastrand::u64(..256);
        self.last_lease = by_clock.max(self.last_lease + 1);
        LeaseId(self.last_lease << 23 | fastrand::u64(..128) << 16 | u64::from(id as u16))
    }

    /// The number of its latest job or tally. No other campaign's has the same.
    pub fn last_serial(&self, id: FarmId) -> u64 {
        u64::from(id.0) << 32 | u64::from(self.serial)
    }

    /// Which of the farm's [shares](super::Farm::shares) it draws on.
    pub fn tier(&self) -> usize {
        usize::from(self.priority == Priority::Background)
    }

    /// Whether it was stopped from outside, and so is to get no more work of any kind.
    pub fn is_abandoned(&self) -> bool {
        matches!(self.ending, Some(Ending::Cancelled | Ending::Broken(_)))
    }

    /// Whether its goal is incomplete, so that it has no work but its gate's first step.
    pub fn is_unprepared(&self) -> bool {
        self.gate == Some(GateStage::Unprepared)
    }

    /// Whether the farm is going to compare its failures with a base. Its findings may then be renamed.
    pub fn awaits_comparison(&self) -> bool {
        self.gate.is_some_and(|stage| stage != GateStage::Compared)
            && self.goal.base.is_some()
            && matches!(self.ending, None | Some(Ending::Complete | Ending::Limit))
    }

    /// Whether its results are final, with their comparison.
    pub fn is_concluded(&self) -> bool {
        self.finished.is_some() && self.gate != Some(GateStage::Comparing)
    }

    /// Forgets a comparison, which is over or is to be made again.
    pub fn drop_comparison(&mut self) {
        if let Some(stage @ (GateStage::Comparing | GateStage::Compared)) = &mut self.gate {
            *stage = GateStage::Prepared;
        }
    }

    /// Whether a standing hunt has searched so much longer that its line coverage is out of date.
    pub fn is_due_for_coverage(&self) -> bool {
        self.is_standing()
            && !self.is_covering
            && self.ending.is_none()
            && self.search_cpu() >= FIRST_COVERAGE_AT.max(self.covered_at * COVERAGE_GROWTH)
    }

    /// Whether none of its seeds has been checked or leased yet.
    pub fn is_fresh(&self) -> bool {
        self.seeds_checked + self.seeds_leased == 0
    }

    /// Whether it has no result yet, and this work is among its first few seeds.
    pub fn awaits_first_result(&self, work: Work) -> bool {
        let first = self.goal.seeds.numbers().start;
        self.seeds_checked == 0 && matches!(work, Work::Seeds { start, .. } if start - first < 8)
    }

    pub fn skips(&self, worker: i64, now: i64) -> bool {
        self.worker_errors.get(&worker).is_some_and(|&at| now - at < SKIP_AFTER_ERROR)
            || self.declined.get(&worker).is_some_and(|&at| now - at < SKIP_AFTER_DECLINING)
    }

    /// Ends the search if the goal is reached.
    pub fn settle(&mut self, now: i64) {
        self.worker_errors.retain(|_, at| now - *at < SKIP_AFTER_ERROR);
        self.declined.retain(|_, at| now - *at < SKIP_AFTER_DECLINING);
        self.places.retain(|(_, at)| now - at < PLACE_KEPT);
        let reported = self.seeds_failed.saturating_sub(self.seeds_ignored);
        let cpu = self.search_cpu() + self.reserve();
        let at_limit = self.goal.is_spent(cpu, self.served) || (self.goal.first && self.has_found);
        let reached = if self.seeds_checked == self.goal.seeds.count() {
            Some(Ending::Complete)
        } else if reported >= FAILURES_MAX
            || self.seeds_ignored >= IGNORED_FAILURES_MAX
            || self.guided_failed >= GuidedTotals::FAILED_MAX
            || self.symptoms >= SYMPTOMS_MAX
            || self.example_bytes >= EXAMPLE_BYTES_MAX
        {
            Some(Ending::TooManyFailures)
        } else {
            at_limit.then_some(Ending::Limit)
        };
        self.ending = self.ending.take().or(reached);
    }

    /// Counts seeds that have got their results.
    pub fn note_checked(&mut self, seeds: Range<u64>) {
        self.seeds_checked += seeds.end - seeds.start;
        self.suspects.retain(|seed, _| !seeds.contains(seed));
        self.unissued.remove(seeds.clone());
        self.uncounted.remove(seeds);
    }

    /// The most cores that its search may have, if its budget limits that. They suffice to spend the
    /// budget within its time limit.
    pub fn width(&self) -> Option<u64> {
        let budget = self.goal.budget.filter(|_| self.goal.mode != Mode::Blind)?;
        let each =
            self.goal.time_limit.map_or(BUDGET_OF_A_CORE, |limit| limit.min(BUDGET_OF_A_CORE));
        Some((budget.div_duration_f64(each).ceil() as u64).max(1))
    }

    /// How many more leases of its search a worker may have, while so many of its leases are `of_tasks`.
    pub fn room_in_search(&self, worker: i64, of_tasks: impl FnOnce() -> usize) -> u64 {
        self.width().map_or(u64::MAX, |width| {
            let kept_for_others = self.places.iter().filter(|(other, _)| *other != worker).count();
            width.saturating_sub((self.leases.saturating_sub(of_tasks()) + kept_for_others) as u64)
        })
    }

    /// Keeps the place of a worker that has ended a lease of its search.
    pub fn keep_place(&mut self, worker: i64, now: i64) {
        self.places.extend(self.width().map(|_| (worker, now)));
    }

    /// Notes that a worker has been given a lease of its search.
    pub fn fill_place(&mut self, worker: i64) {
        if let Some(place) = self.places.iter().position(|(other, _)| *other == worker) {
            self.places.remove(place);
        }
    }

    pub fn is_standing(&self) -> bool {
        self.source.as_ref().is_some_and(|source| source.is_standing)
    }

    /// Counts a failing short run that has been recorded, with its failure type's digest.
    pub fn note_failing_short_run(&mut self, digest: i64) {
        self.guided_failed += 1;
        if self.is_standing() {
            *self.guided_failed_by_type.entry(digest).or_default() += 1;
        }
    }

    /// As [`Search::sampled`](crate::api::Search::sampled).
    pub fn sampled(&self) -> Vec<(i64, u64)> {
        let one_in = |(&digest, recorded): (&i64, &u64)| {
            let doublings = recorded.checked_sub(RECORDED_IN_FULL)? / RECORDED_PER_DOUBLING;
            // Many cores may overshoot before they hear, and the sample must not end for good then.
            Some((digest, 8 << doublings.min(DOUBLINGS_MAX)))
        };
        self.guided_failed_by_type.iter().filter_map(one_in).collect()
    }

    /// The core time that its unissued seeds are likely to take. A hunt that only time limits can use
    /// any number of cores, and counts as wanting one.
    pub fn work_waiting(&self) -> Duration {
        let seconds = self.each(self.seeds_held).as_secs_f64() * self.available() as f64;
        let work = Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX);
        let only_limit = self.time_left().filter(|_| self.goal.budget.is_none());
        only_limit.map_or(work, |left| work.min(left))
    }

    /// Notes that every seed below `until` must get a result, whatever limit is reached.
    pub fn owe(&mut self, until: u64) {
        self.owed_until = self.owed_until.max(until);
    }

    /// The seeds below this are still wanted.
    pub fn wanted_until(&self) -> u64 {
        match self.ending {
            None => u64::MAX,
            Some(Ending::Limit) if !(self.goal.first && self.has_found) => self.owed_until,
            Some(_) => 0,
        }
    }

    /// The unissued seeds that are still wanted.
    pub fn wanted(&self) -> impl Iterator<Item = Range<u64>> {
        let until = self.wanted_until();
        let below = self.unissued.iter().take_while(move |seeds| seeds.start < until);
        below.map(move |seeds| seeds.start..seeds.end.min(until))
    }

    /// Whether it has an ending, and no seed is left to issue.
    pub fn has_issued_all(&self) -> bool {
        self.ending.is_some() && self.wanted().next().is_none()
    }

    /// What grouping has to take in. If this is the same, so are the findings.
    pub fn grouping_input(&self) -> [u64; 4] {
        [self.seeds_failed, self.revisions, self.analyses, self.rechecks]
    }

    /// Has it grouped, and finished, again after a late failure. The time between is not counted.
    pub fn reopen(&mut self, now: i64) {
        if let Some(finished) = self.finished.take() {
            self.drop_comparison();
            self.had_passed |= self.has_passed;
            (self.reopened, self.has_passed) = (true, false);
            self.started = self.started.map(|started| started + now - finished);
        }
    }

    /// How many more seeds it can lease out now. Those on lease count against the budget already.
    pub fn available(&self) -> u64 {
        let unissued = self.goal.seeds.count() - self.seeds_checked - self.seeds_leased;
        let affordable = self.goal.budget.map_or(u64::MAX, |budget| {
            let seeds = budget
                .saturating_sub(self.search_cpu() + self.reserve())
                .div_duration_f64(self.each(self.seeds_cpu));
            (seeds.ceil() as u64).saturating_sub(self.seeds_leased)
        });
        match self.ending {
            _ if self.is_unprepared() => 0,
            Some(_) => self.wanted().map(|seeds| seeds.end - seeds.start).sum(),
            None => unissued.min(affordable),
        }
    }

    /// The lowest seeds that one of the farm's `workers` may have. A suspect goes by itself. `held`
    /// has the next seed of each lease that the worker has of this campaign.
    pub fn offer(
        &self,
        worker: i64,
        workers: u64,
        mut held: impl Iterator<Item = u64>,
    ) -> Option<Range<u64>> {
        let is_at_risk = !self.suspects.is_empty()
            && held.any(|seed| self.suspects.get(&seed).is_some_and(Suspect::may_kill));
        let able = workers.saturating_sub(self.worker_errors.len() as u64);
        self.wanted().find_map(|Range { mut start, end }| {
            for (&seed, suspect) in self.suspects.range(start..end) {
                let must_wait = suspect.avoids(worker, able) || (is_at_risk && suspect.may_kill());
                if start < seed || !must_wait {
                    return Some(start..seed.max(start + 1));
                }
                start += 1;
            }
            (start < end).then_some(start..end)
        })
    }

    /// Takes some of an [offer](Progress::offer): enough for `target`, but few while their speed is
    /// in doubt, and few near the end, so that all `cores` finish together. Also gives their likely
    /// price.
    pub fn issue(&mut self, offer: Range<u64>, target: Duration, cores: u64) -> (Work, i64) {
        let each = self.each(self.seeds_held);
        let count = (target.div_duration_f64(each) as u64)
            .min(self.seeds_checked.saturating_mul(2))
            .min(self.available().div_ceil(self.width().map_or(cores, |width| width.min(cores))))
            .clamp(1, LEASE_SEEDS_MAX);
        let (start, count) = (offer.start, count.min(offer.end - offer.start));
        self.unissued.remove(start..start + count);
        self.seeds_leased += count;
        let price = price(self.each(self.seeds_cpu), each) * count as u32;
        (Work::Seeds { start, until: start + count }, millis(price))
    }

    /// The part of what a farm can record that each of its leases takes up.
    pub fn burden_of_a_lease(&self) -> f64 {
        let failures = self.seeds_failed + self.guided_failed * (FAILURES_PER_SHORT_RUN - 1);
        let time = self
            .cpu
            .saturating_sub(self.recheck_cpu + self.shrink_cpu)
            .max(self.seeds_held)
            .max(GUESS);
        failures as f64 / time.as_secs_f64() / FAILURES_A_SECOND_MAX
    }

    /// That of all its leases.
    pub fn burden(&self) -> f64 {
        self.burden_of_a_lease() * self.leases as f64
    }

    /// How long this many of its seeds are likely to hold a core.
    pub fn time_for(&self, seeds: u64) -> Duration {
        self.each(self.seeds_held) * seeds as u32
    }

    fn each(&self, all: Duration) -> Duration {
        match self.seeds_checked {
            0 => GUESS,
            seeds => all.div_f64(seeds as f64).max(Duration::from_micros(10)),
        }
    }

    pub fn elapsed(&self, now: i64) -> Duration {
        let until = self.finished.filter(|_| self.is_concluded()).unwrap_or(now);
        span(self.started.map_or(0, |started| until - started))
    }

    /// The CPU time that counts against the budget.
    pub fn search_cpu(&self) -> Duration {
        self.goal.charged(self.cpu, self.recheck_cpu)
    }

    /// What a search that has found a bug leaves of its budget for shrinking: half at most.
    fn reserve(&self) -> Duration {
        let shrinks = self.has_found && self.goal.shrink && self.goal.limits_shrinking;
        let budget = self.goal.budget.filter(|_| shrinks);
        let needed = SHRINKING_MAX * self.symptoms as u32;
        needed.min(budget.unwrap_or_default() / 2).saturating_sub(self.shrink_cpu)
    }

    /// What shrinking may still use of its budget, if it has one.
    pub fn cpu_left_to_shrink(&self) -> Option<Duration> {
        let leased = self.each(self.seeds_cpu).mul_f64(self.seeds_leased as f64);
        let left = self.goal.budget?.saturating_sub(self.search_cpu()).saturating_sub(leased);
        Some(if self.ending.is_some() { left } else { left.min(self.reserve()) })
    }

    /// What is left of its time limit, if it has one.
    pub fn time_left(&self) -> Option<Duration> {
        Some(self.goal.time_limit?.saturating_sub(self.served))
    }

    /// Notes that a worker has held one of its leases, and been in touch, from `since` until `now`.
    pub fn note_service(&mut self, since: i64, now: i64) {
        let is_searching = self.rechecking == 0 && self.finished.is_none() && !self.is_unprepared();
        if is_searching && self.goal.time_limit.is_some() {
            self.served += span((now - since.max(self.served_until)).max(0));
            self.served_until = self.served_until.max(now);
        }
    }

    /// Whether it cannot finish until more rechecks have been made.
    pub fn awaits_rechecks(&self) -> bool {
        self.rechecking > 0 && self.finished.is_none() && !self.is_abandoned()
    }

    /// Notes that a recheck has been made, or given up.
    pub fn end_recheck(&mut self, now: i64) {
        self.rechecking = self.rechecking.saturating_sub(1);
        (self.served, self.served_until) = (Duration::ZERO, now);
    }

    /// `goal` is the whole goal, with its profile.
    pub fn status(self, id: FarmId, goal: Goal, now: i64) -> Status {
        let (elapsed, finished) = (self.elapsed(now), self.is_concluded());
        let done = match self.ending {
            Some(Ending::Limit) if !(goal.first && self.has_found) => 1.0,
            _ => goal.done(self.seeds_checked, self.search_cpu(), self.served),
        };
        Status {
            version: Version,
            id,
            nonce: self.nonce,
            done,
            owner: self.owner,
            system: self.system,
            build_id: self.build,
            source: self.source,
            seeds_checked: if goal.checks_seeds() { self.seeds_checked } else { 0 },
            goal,
            priority: self.priority,
            submitted: self.submitted / 1000,
            ending: self.ending,
            finished,
            gate: self.gate,
            is_covering: self.is_covering,
            reopened: self.reopened,
            passed: self.has_passed,
            guided_runs: self.guided_runs,
            seeds_failed: self.seeds_failed,
            findings: self.findings,
            findings_shrunk: self.findings_shrunk,
            seeds_ungrouped: match self.finished {
                Some(_) => 0,
                None => self.seeds_failed.saturating_sub(self.seeds_grouped),
            },
            failure_types: self.symptoms,
            cpu: self.cpu,
            elapsed,
            leases: self.leases,
            shrinking: self.shrinking,
        }
    }
}

#[test]
fn ignored_failures_do_not_count_towards_the_limit_on_failures() {
    let goal = Goal::new("0..100000000".parse().unwrap());
    let mut progress = Progress::new("ann", "toy", BuildId::of(&[]), &goal, Priority::Normal, 0);
    (progress.seeds_failed, progress.seeds_ignored) = (3 * FAILURES_MAX - 1, 2 * FAILURES_MAX);
    progress.settle(0);
    assert_eq!(progress.ending, None);

    progress.seeds_failed += 1;
    progress.settle(0);
    assert_eq!(progress.ending, Some(Ending::TooManyFailures));
}

#[test]
fn failing_short_runs_have_a_lower_limit() {
    let goal = Goal::new("0..100000000".parse().unwrap());
    let mut progress = Progress::new("ann", "toy", BuildId::of(&[]), &goal, Priority::Normal, 0);
    (progress.seeds_failed, progress.guided_failed) =
        (GuidedTotals::FAILED_MAX, GuidedTotals::FAILED_MAX);
    progress.settle(0);
    assert_eq!(progress.ending, Some(Ending::TooManyFailures));
}

#[test]
fn a_build_cannot_invent_symptoms_without_end() {
    let goal = Goal::new("0..100000000".parse().unwrap());
    for used in [(SYMPTOMS_MAX, 0), (1, EXAMPLE_BYTES_MAX)] {
        let mut progress =
            Progress::new("ann", "toy", BuildId::of(&[]), &goal, Priority::Normal, 0);
        (progress.symptoms, progress.example_bytes) = used;
        progress.settle(0);
        assert_eq!(progress.ending, Some(Ending::TooManyFailures));
    }
}

#[test]
fn a_billion_failures_of_one_type_leave_a_standing_hunt_a_few_thousand() {
    let goal = Goal::new("0..100000000".parse().unwrap());
    let mut progress = Progress::new("ann", "toy", BuildId::of(&[]), &goal, Priority::Normal, 0);
    let mut failures = 0;
    while failures < 1_000_000_000 {
        failures += progress.sampled().first().map_or(1, |&(_, one_in)| one_in);
        *progress.guided_failed_by_type.entry(7).or_default() += 1;
    }
    assert!((1_000..2_000).contains(&progress.guided_failed_by_type[&7]));
}
