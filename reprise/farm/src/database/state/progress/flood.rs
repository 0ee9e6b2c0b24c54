//! Keeps a campaign's failures to what a farm can record.

use super::Progress;
use super::seeds::GUESS;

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

impl Progress {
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
}

#[test]
fn a_billion_failures_of_one_type_leave_a_standing_hunt_a_few_thousand() {
    let mut progress = super::unbounded();
    let mut failures = 0;
    while failures < 1_000_000_000 {
        failures += progress.sampled().first().map_or(1, |&(_, one_in)| one_in);
        *progress.guided_failed_by_type.entry(7).or_default() += 1;
    }
    assert!((1_000..2_000).contains(&progress.guided_failed_by_type[&7]));
}
