//! How many cores a campaign's search may have, and of which workers.

use super::Progress;
use reprise_campaign::Mode;
use std::time::Duration;

/// A search learns as it goes, and each core has to learn for itself. So a budget buys one core for each
/// this much of it. See journal/cores-that-stay.md.
const BUDGET_OF_A_CORE: Duration = Duration::from_secs(30);
/// How long a worker's place in such a search is kept between two leases.
const PLACE_KEPT: i64 = 2_000;
/// How long a worker that could not run a build is not given that campaign's work.
const SKIP_AFTER_ERROR: i64 = 60_000;
/// The same for one that gave a lease back, so that it is not the first to be offered that again.
const SKIP_AFTER_DECLINING: i64 = 4_000;

impl Progress {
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

    pub fn skips(&self, worker: i64, now: i64) -> bool {
        self.worker_errors.get(&worker).is_some_and(|&at| now - at < SKIP_AFTER_ERROR)
            || self.declined.get(&worker).is_some_and(|&at| now - at < SKIP_AFTER_DECLINING)
    }

    pub(super) fn forget_workers(&mut self, now: i64) {
        self.worker_errors.retain(|_, at| now - *at < SKIP_AFTER_ERROR);
        self.declined.retain(|_, at| now - *at < SKIP_AFTER_DECLINING);
        self.places.retain(|(_, at)| now - at < PLACE_KEPT);
    }
}
