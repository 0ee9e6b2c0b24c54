//! How far a campaign has got. Its modules work out from that what it may still hand out.

mod cores;
mod flood;
mod limits;
mod seeds;

use super::{FeatureDictionary, Suspect, span};
use crate::api::{Ending, FarmId, GateStage, LeaseId, Priority, Source, Status, Version};
use rangemap::RangeSet;
use reprise_campaign::Goal;
use reprise_driver::runner::BuildId;
use reprise_plan::Seed;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A standing hunt's corpus is run again for its lines after this much search, and then each time that the
/// search has grown so many times. That may take some core-minutes.
const FIRST_COVERAGE_AT: Duration = Duration::from_secs(300);
const COVERAGE_GROWTH: u32 = 4;
/// The start of 2025, in milliseconds. Leases' numbers count from there, which lasts for 34 years.
const LEASE_EPOCH: u64 = 1_735_689_600_000;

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
    /// No example has a higher seed.
    #[serde(default)]
    pub highest_example: u64,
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
            highest_example: 0,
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

    pub fn is_standing(&self) -> bool {
        self.source.as_ref().is_some_and(|source| source.is_standing)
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

    pub fn elapsed(&self, now: i64) -> Duration {
        let until = self.finished.filter(|_| self.is_concluded()).unwrap_or(now);
        span(self.started.map_or(0, |started| until - started))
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

#[cfg(test)]
fn unbounded() -> Progress {
    let goal = Goal::new("0..100000000".parse().unwrap());
    Progress::new("ann", "toy", BuildId::of(&[]), &goal, Priority::Normal, 0)
}
