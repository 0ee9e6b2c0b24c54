//! Which run comes next, and when to stop.

use crate::guided::GUIDED_PER_REFERENCE;
use crate::{Batch, Goal, Mode, Totals};
use rangemap::RangeSet;
use reprise_plan::Seed;
use std::ops::Range;
use std::time::Duration;

/// A hunt for the first failure makes so many short runs before its first seed, and spends this part of its
/// budget on them, within these limits. A seed can cost as much as hundreds of short runs.
const HEAD_START_RUNS: u64 = 100;
const HEAD_STARTS_PER_BUDGET: u32 = 20;
const HEAD_START_MIN: Duration = Duration::from_secs(1);
const HEAD_START_MAX: Duration = Duration::from_secs(20);

/// What a thread is to do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    /// In a guided hunt, its short runs go with it.
    Seed(Seed),
    /// In a mixed hunt. It has luck for a searcher that is yet to begin.
    ShortRun(Seed),
}

/// Hands out each of a goal's seeds that has no result yet, in order, until a limit is reached.
#[derive(Debug)]
pub(super) struct Search {
    pub goal: Goal,
    /// What is left, the lowest seeds last.
    unchecked: Vec<Range<u64>>,
    /// The reference seeds that are being checked.
    in_flight: u32,
    /// How many short runs a mixed hunt has handed out.
    short_runs_begun: u64,
    /// How the whole campaign stands, results not yet recorded included.
    pub totals: Totals,
    /// Whether a bug that is not ignored has been seen.
    pub has_found: bool,
}

impl Search {
    pub fn new(goal: &Goal, checked: &RangeSet<u64>, totals: &Totals) -> Search {
        let mut unchecked: Vec<_> = checked.gaps(&goal.seeds.numbers()).collect();
        unchecked.reverse();
        // An earlier version kept no record of what it had begun.
        let checked_until = checked.last().filter(|_| goal.checks_seeds()).map(|it| Seed(it.end));
        let begun_until = totals.begun_until.max(checked_until);
        Search {
            goal: goal.clone(),
            unchecked,
            in_flight: 0,
            short_runs_begun: totals.guided.runs,
            totals: Totals { begun_until, ..totals.clone() },
            has_found: false,
        }
    }

    pub fn add(&mut self, results: &Batch) {
        self.totals.add(&results.tally.totals);
        self.has_found |=
            results.examples.keys().any(|failure_type| self.goal.looks_for(failure_type));
    }

    /// The next turn of a thread. In a mixed hunt, only one that `takes_seeds` is given new seeds.
    pub fn turn(&mut self, takes_seeds: bool) -> Option<Turn> {
        if self.goal.mode != Mode::Mixed || self.owes_seed() || (takes_seeds && self.is_seed_due())
        {
            return self.next().map(Turn::Seed);
        }
        self.short_runs_begun += 1;
        let luck = self.goal.seeds.numbers().start ^ self.short_runs_begun.reverse_bits();
        let is_over = self.at_limit() || (self.unchecked.is_empty() && self.is_seed_due());
        (!is_over).then_some(Turn::ShortRun(Seed(luck)))
    }

    /// Whether seeds have had less than their share. Until one has ended, their cost is not known.
    fn is_seed_due(&self) -> bool {
        let Totals { seeds_checked, guided, .. } = self.totals;
        if seeds_checked > 0 {
            let cpu =
                self.cpu_per_seed().mul_f64((seeds_checked + u64::from(self.in_flight)) as f64);
            return cpu.mul_f64(GUIDED_PER_REFERENCE) <= guided.cpu;
        }
        let share = self.goal.budget.unwrap_or_default() / HEAD_STARTS_PER_BUDGET;
        let has_had_head_start = guided.runs >= HEAD_START_RUNS
            && guided.cpu >= share.clamp(HEAD_START_MIN, HEAD_START_MAX);
        self.in_flight == 0 && (!self.goal.first || has_had_head_start)
    }

    /// No limit excuses a seed that was running when the hunt was stopped, since it may be a hang. Nor does
    /// it excuse the first, without which a hunt cannot pass.
    fn owes_seed(&self) -> bool {
        let next = self.unchecked.last().map(|range| Seed(range.start));
        let has_none = self.totals.seeds_checked + u64::from(self.in_flight) == 0;
        next.is_some_and(|next| Some(next) < self.totals.begun_until)
            || (self.goal.mode == Mode::Mixed && has_none && self.at_limit())
    }

    fn cpu_per_seed(&self) -> Duration {
        let Totals { cpu, seeds_checked, shrink_cpu, recheck_cpu, guided, .. } = self.totals;
        let of_seeds = cpu.saturating_sub(shrink_cpu + recheck_cpu + guided.cpu);
        of_seeds.checked_div(seeds_checked as u32).unwrap_or_default()
    }

    /// The next seed. A reference seed is in flight until [`Search::finish_seed`] is called.
    fn next(&mut self) -> Option<Seed> {
        if self.has_found_enough() || (self.at_limit() && !self.owes_seed()) {
            return None;
        }
        let seed = self.unchecked.last_mut()?.next().expect("empty ranges are dropped");
        let begun_until = self.goal.checks_seeds().then_some(Seed(seed + 1));
        self.totals.begun_until = self.totals.begun_until.max(begun_until);
        self.unchecked.pop_if(|range| range.is_empty());
        self.in_flight += u32::from(self.goal.checks_seeds());
        Some(Seed(seed))
    }

    pub fn finish_seed(&mut self) {
        self.in_flight -= 1;
    }

    /// Whether the goal allows no more searching.
    pub fn at_limit(&self) -> bool {
        let (cpu, elapsed) = self.used();
        // Seeds in flight count against the budget already. On many cores they can be much of it.
        let each = self.cpu_per_seed();
        // However small its limit, a hunt makes a run.
        let has_begun = self.runs_begun() > 0;
        (has_begun && self.goal.is_spent(cpu + each * self.in_flight, elapsed))
            || self.goal.runs.is_some_and(|runs| self.runs_begun() >= runs)
            || self.has_found_enough()
    }

    fn runs_begun(&self) -> u64 {
        self.totals.seeds_checked + self.totals.guided.runs + u64::from(self.in_flight)
    }

    fn has_found_enough(&self) -> bool {
        (self.goal.first && self.has_found) || self.totals.guided.has_too_many_failures()
    }

    /// Whether the goal allows no more shrinking.
    pub fn at_shrinking_limit(&self) -> bool {
        let (cpu, elapsed) = self.used();
        self.goal.limits_shrinking && self.goal.is_spent(cpu, elapsed)
    }

    /// Whether shrinking comes before the search, which it does in the second half of its limit.
    pub fn must_yield_to_shrinking(&self) -> bool {
        let (cpu, elapsed) = self.used();
        self.goal.limits_shrinking && self.goal.is_spent(cpu * 2, elapsed * 2)
    }

    /// The CPU time and the real time that count against the limits.
    fn used(&self) -> (Duration, Duration) {
        let Totals { cpu, elapsed, recheck_cpu, recheck_elapsed, .. } = self.totals;
        (self.goal.charged(cpu, recheck_cpu), elapsed.saturating_sub(recheck_elapsed))
    }

    /// How near the nearest limit is, from 0 to 1.
    pub fn done(&self) -> f64 {
        let (cpu, elapsed) = self.used();
        let runs = self.goal.runs.map_or(0.0, |runs| self.runs_begun() as f64 / runs as f64);
        self.goal.done(self.totals.seeds_done(), cpu, elapsed).max(runs.min(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn goal(seeds: &str) -> Goal {
        Goal::new(seeds.parse().unwrap())
    }

    fn drain(search: &mut Search) -> Vec<u64> {
        std::iter::from_fn(|| search.next()).map(|seed| seed.0).collect()
    }

    #[test]
    fn a_resumed_search_fills_the_gaps_and_repeats_nothing() {
        let checked = [10..12, 13..16].into();
        let mut search = Search::new(&goal("10..18"), &checked, &Totals::default());
        assert_eq!(drain(&mut search), [12, 16, 17]);
    }

    #[test]
    fn a_search_that_is_resumed_past_its_limit_finishes_what_it_had_begun() {
        let goal = Goal { time_limit: Some(Duration::from_secs(1)), ..goal("10..99") };
        let (checked, elapsed) = ([10..12, 13..16].into(), Duration::from_secs(9));
        let spent = Totals { seeds_checked: 5, elapsed, ..Totals::default() };
        assert_eq!(drain(&mut Search::new(&goal, &checked, &spent)), [12]);
        let spent = Totals { begun_until: Some(Seed(18)), ..spent };
        assert_eq!(drain(&mut Search::new(&goal, &checked, &spent)), [12, 16, 17]);
    }

    #[test]
    fn seeds_in_flight_count_against_the_budget() {
        let goal = Goal { budget: Some(Duration::from_secs(4)), ..goal("0..100") };
        let mut search = Search::new(&goal, &RangeSet::new(), &Totals::default());
        search.next();
        search.finish_seed();
        (search.totals.seeds_checked, search.totals.cpu) = (1, Duration::from_secs(1));
        assert_eq!(drain(&mut search), [1, 2, 3]);
    }

    #[test]
    fn a_limit_on_runs_counts_both_kinds_and_those_of_an_earlier_start() {
        let goal = Goal { runs: Some(10), ..goal("0..100") };
        let mut totals = Totals { seeds_checked: 2, ..Totals::default() };
        totals.guided.runs = 5;
        assert_eq!(drain(&mut Search::new(&goal, &[0..1, 2..3].into(), &totals)), [1, 3, 4]);
    }

    #[test]
    fn rechecks_use_up_neither_limit_and_no_limit_prevents_the_first_seed() {
        let (limit, long) = (Some(Duration::from_secs(1)), Duration::from_secs(9));
        let goal = Goal { budget: limit, time_limit: limit, ..goal("0..3") };
        let spent = Totals { cpu: long, elapsed: long, ..Totals::default() };
        assert_eq!(drain(&mut Search::new(&goal, &RangeSet::new(), &spent)), [0]);
        let rechecked = Totals { recheck_cpu: long, recheck_elapsed: long, ..spent };
        assert_eq!(drain(&mut Search::new(&goal, &RangeSet::new(), &rechecked)), [0, 1, 2]);
    }

    #[test]
    fn rechecks_count_against_the_budget_until_they_have_had_half() {
        let goal = Goal { budget: Some(Duration::from_secs(10)), ..goal("0..100") };
        let is_spent = |rechecks, search| {
            let [recheck_cpu, cpu] = [rechecks, rechecks + search].map(Duration::from_secs);
            let totals = Totals { cpu, recheck_cpu, seeds_checked: 1, ..Totals::default() };
            Search::new(&goal, &RangeSet::new(), &totals).at_limit()
        };
        assert!(is_spent(3, 7) && !is_spent(3, 6));
        assert!(is_spent(60, 5) && !is_spent(60, 4));
    }

    /// The turns of a mixed hunt on four threads, one of which takes seeds. A seed costs a second, and
    /// lasts for as long as 20 short runs of each other thread.
    fn mixed_turns(budget_millis: u64, first: bool) -> Vec<Turn> {
        let budget = Some(Duration::from_millis(budget_millis));
        let goal = Goal { mode: Mode::Mixed, budget, first, ..goal("0..1000") };
        let mut search = Search::new(&goal, &RangeSet::new(), &Totals::default());
        let (mut turns, mut seed_ends_at) = (Vec::new(), None);
        for step in 0.. {
            if seed_ends_at.take_if(|&mut end| end <= step).is_some() {
                search.finish_seed();
                search.totals.seeds_checked += 1;
                search.totals.cpu += Duration::from_secs(1);
            }
            let Some(turn) = search.turn(step % 4 == 0 && seed_ends_at.is_none()) else { break };
            turns.push(turn);
            if let Turn::Seed(_) = turn {
                seed_ends_at = Some(step + 60);
            } else {
                search.totals.guided.runs += 1;
                search.totals.guided.cpu += Duration::from_millis(50);
                search.totals.cpu += Duration::from_millis(50);
            }
        }
        turns
    }

    #[test]
    fn the_seeds_of_a_mixed_hunt_get_their_share_on_any_number_of_cores() {
        let seeds_at = |turns: Vec<Turn>| {
            let places = turns.iter().enumerate().filter(|(_, turn)| matches!(turn, Turn::Seed(_)));
            Vec::from_iter(places.map(|(place, _)| place))
        };
        assert_eq!(seeds_at(mixed_turns(4_000, false)), [0]);
        assert_eq!(seeds_at(mixed_turns(110_000, false)).len(), 10);
        assert_eq!(seeds_at(mixed_turns(8_000, true)), [100]);
        // The first seed comes last if the head start takes the whole budget.
        assert_eq!(seeds_at(mixed_turns(500, true)), [10]);
    }

    #[test]
    fn a_search_ends_when_too_many_short_runs_have_failed() {
        let mut search = Search::new(&goal("0..100"), &RangeSet::new(), &Totals::default());
        search.totals.guided.failed = crate::GuidedTotals::FAILED_MAX;
        assert_eq!(search.next(), None);
    }

    #[test]
    fn a_search_for_the_first_failure_ends_there() {
        let goal = Goal { first: true, ..goal("0..100") };
        let mut search = Search::new(&goal, &RangeSet::new(), &Totals::default());
        search.next();
        search.has_found = true;
        assert_eq!(search.next(), None);
    }
}
