//! Which of a campaign's seeds are still to be leased, and how many at a time.

use super::Progress;
use crate::api::Ending;
use crate::database::state::{Suspect, Work, millis, price};
use std::ops::Range;
use std::time::Duration;

/// What a seed is taken to cost until one has been measured.
pub(super) const GUESS: Duration = Duration::from_secs(1);
const LEASE_SEEDS_MAX: u64 = 10_000;

impl Progress {
    /// Whether none of its seeds has been checked or leased yet.
    pub fn is_fresh(&self) -> bool {
        self.seeds_checked + self.seeds_leased == 0
    }

    /// Whether it has no result yet, and this work is among its first few seeds.
    pub fn awaits_first_result(&self, work: Work) -> bool {
        let first = self.goal.seeds.numbers().start;
        self.seeds_checked == 0 && matches!(work, Work::Seeds { start, .. } if start - first < 8)
    }

    /// The core time that its unissued seeds are likely to take. A hunt that only time limits can use
    /// any number of cores, and counts as wanting one.
    pub fn work_waiting(&self) -> Duration {
        let seconds = self.each(self.seeds_held).as_secs_f64() * self.available() as f64;
        let work = Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX);
        let only_limit = self.time_left().filter(|_| self.goal.budget.is_none());
        only_limit.map_or(work, |left| work.min(left))
    }

    /// Counts seeds that have got their results.
    pub fn note_checked(&mut self, seeds: Range<u64>) {
        self.seeds_checked += seeds.end - seeds.start;
        self.suspects.retain(|seed, _| !seeds.contains(seed));
        self.unissued.remove(seeds.clone());
        self.uncounted.remove(seeds);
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

    /// How long this many of its seeds are likely to hold a core.
    pub fn time_for(&self, seeds: u64) -> Duration {
        self.each(self.seeds_held) * seeds as u32
    }

    pub(super) fn each(&self, all: Duration) -> Duration {
        match self.seeds_checked {
            0 => GUESS,
            seeds => all.div_f64(seeds as f64).max(Duration::from_micros(10)),
        }
    }
}
