//! When a campaign's search ends, and what is left of its budget and its time.

use super::Progress;
use crate::api::{Ending, SHRINKING_MAX};
use crate::database::state::span;
use reprise_campaign::GuidedTotals;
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

impl Progress {
    /// Ends the search if the goal is reached.
    pub fn settle(&mut self, now: i64) {
        self.forget_workers(now);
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

    /// The CPU time that counts against the budget.
    pub fn search_cpu(&self) -> Duration {
        self.goal.charged(self.cpu, self.recheck_cpu)
    }

    /// What a search that has found a bug leaves of its budget for shrinking: half at most.
    pub(super) fn reserve(&self) -> Duration {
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
}

#[test]
fn ignored_failures_do_not_count_towards_the_limit_on_failures() {
    let mut progress = super::unbounded();
    (progress.seeds_failed, progress.seeds_ignored) = (3 * FAILURES_MAX - 1, 2 * FAILURES_MAX);
    progress.settle(0);
    assert_eq!(progress.ending, None);

    progress.seeds_failed += 1;
    progress.settle(0);
    assert_eq!(progress.ending, Some(Ending::TooManyFailures));
}

#[test]
fn failing_short_runs_have_a_lower_limit() {
    let mut progress = super::unbounded();
    (progress.seeds_failed, progress.guided_failed) =
        (GuidedTotals::FAILED_MAX, GuidedTotals::FAILED_MAX);
    progress.settle(0);
    assert_eq!(progress.ending, Some(Ending::TooManyFailures));
}

#[test]
fn a_build_cannot_invent_symptoms_without_end() {
    for used in [(SYMPTOMS_MAX, 0), (1, EXAMPLE_BYTES_MAX)] {
        let mut progress = super::unbounded();
        (progress.symptoms, progress.example_bytes) = used;
        progress.settle(0);
        assert_eq!(progress.ending, Some(Ending::TooManyFailures));
    }
}
