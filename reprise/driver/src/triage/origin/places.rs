//! Proposes plans to the base that variations would not reach.
//!
//! A plan is shrunk to just what the change needs. An edit may have moved an old bug to another *place*: to
//! other nodes, or to another count of calls. Or the base may need a longer fault.

use super::near::{EVENTS_MAX, Near, UNDECIDED_FACTOR, VARIATIONS_MAX};
use crate::triage::compare::{Counts, compare, cost};
use crate::triage::parallel::run_all;
use crate::triage::vary::{KeyedRng, call_counts, renumber, reroll};
use crate::triage::{FailureType, KnownBug, TriageError, Variations, Witness, timeline};
use reprise_plan::{NodeId, Plan};
use std::collections::BTreeSet;

const ROUND: usize = 64;
/// How many orders of the nodes are drawn.
const SHUFFLES: u64 = 128;
/// A count of calls is moved by up to its own size and this many, but no further than the next.
const CALLS_MIN: u32 = 8;
const CALLS_MAX: u32 = 32;
/// The base's search makes so many runs, and more if that leaves a place with fewer than the next.
const SEARCH_RUNS_MIN: usize = 256;
const RUNS_PER_PLACE: usize = 12;
/// It ends with so many failures, which are enough to tell their probes.
const FAILURES_ENOUGH: usize = 8;
/// The builds are compared over all places until the base has failed so often.
const SWEEP_FAILURES_ENOUGH: usize = 256;
const SWEEP_FAILURES_MIN: usize = 64;
const SWEEP_RUNS_MAX: usize = 2 * VARIATIONS_MAX;
const SWEEP_EVENTS_MAX: u64 = 2 * UNDECIDED_FACTOR * EVENTS_MAX;
/// Two counts differ if they are so many standard deviations apart, which luck gives once in 700 times.
const DEVIATIONS_MIN: f64 = 3.0;
/// The base must fail so many times as often over all places as at the plan's own.
const ELSEWHERE_FACTOR: f64 = 1.5;

enum Place {
    /// Each node's new number.
    Nodes(Vec<NodeId>),
    /// What is added to one of the plan's counts of calls, or to all.
    Calls(Option<usize>, i32),
    /// Shrinking has cut each wait to what the change just needs. These are so many times as long.
    Slower(u64),
    /// The same for the faults alone.
    Longer(u64),
}

impl Place {
    /// The places of a plan's faults, by sort: its nodes, each of its counts, and all counts together. Each
    /// sort has the plan's own place and some other.
    fn sorts(plan: &Plan, nodes: u8) -> Vec<Vec<Place>> {
        let mut order = Vec::from_iter((0..nodes).map(NodeId));
        let mut rng = KeyedRng::new(plan.luck, 0);
        let mut of_nodes = Vec::new();
        for _ in 0..SHUFFLES {
            of_nodes.push(Place::Nodes(order.clone()));
            order.sort_by_cached_key(|_| rng.roll());
        }
        let mut seen = BTreeSet::new();
        of_nodes.retain(|place| seen.insert(place.aim(plan.clone()).to_json()));

        let counts = Vec::from_iter(call_counts(&mut plan.clone()).map(|count| *count));
        let each = counts.iter().enumerate().map(|(index, &count)| (Some(index), count));
        let together = counts.iter().max().filter(|_| counts.len() > 1).map(|&most| (None, most));
        let of_calls = each.chain(together).map(|(which, count)| {
            let shifts = -(count.min(CALLS_MAX) as i32)..=(count + CALLS_MIN).min(CALLS_MAX) as i32;
            Vec::from_iter(shifts.map(|more| Place::Calls(which, more)))
        });
        of_calls.chain([of_nodes]).filter(|places| places.len() > 1).collect()
    }

    fn aim(&self, mut plan: Plan) -> Plan {
        match *self {
            Place::Nodes(ref order) => {
                plan.faults.iter_mut().for_each(|fault| renumber(fault, order))
            }
            Place::Calls(which, more) => {
                for (index, count) in call_counts(&mut plan).enumerate() {
                    if which.is_none_or(|which| which == index) {
                        *count = count.saturating_add_signed(more);
                    }
                }
            }
            Place::Slower(factor) => timeline::scale(&mut plan, 1_000 * factor),
            Place::Longer(factor) => {
                let latest = plan.calm_at * factor;
                for fault in &mut plan.faults {
                    fault.lasts = fault.lasts * factor;
                    plan.calm_at = plan.calm_at.max(fault.at + fault.lasts).min(latest);
                }
            }
        }
        plan
    }
}

impl Near<'_> {
    /// Some failures of the base with the plan's symptom and wording, under its faults.
    pub(super) fn search_the_base(&self) -> Result<Vec<Witness>, TriageError> {
        let base = self.change.base;
        let mut places = Vec::from_iter(self.sorts().into_iter().flatten());
        places.extend([2, 4].into_iter().flat_map(|by| [Place::Slower(by), Place::Longer(by)]));
        let count = (RUNS_PER_PLACE * places.len()).max(SEARCH_RUNS_MIN);
        let mut found = self.failures_among(self.at(&Vec::from_iter(&places), 0).take(count))?;
        if found.len() < FAILURES_ENOUGH {
            let again = found.iter().cycle().zip(0..ROUND as u64);
            let more =
                self.failures_among(again.map(|(witness, luck)| reroll(&witness.plan, luck)))?;
            found.extend(more);
        }
        let failure_type = FailureType::of(&self.known.failure);
        if !found.is_empty() || !KnownBug::can_learn(&failure_type) {
            return Ok(found);
        }
        // The change has had a search that breeds plans, when this one was shrunk.
        let bred = Variations::find(base, &Vec::from_iter(&self.roots), &failure_type)?;
        self.failures_among(bred.plans(base.catalog()))
    }

    fn sorts(&self) -> Vec<Vec<Place>> {
        Place::sorts(&self.known.plan, self.change.base.catalog().nodes)
    }

    fn failures_among(
        &self,
        mut plans: impl Iterator<Item = Plan>,
    ) -> Result<Vec<Witness>, TriageError> {
        let (mut found, mut events) = (Vec::new(), 0);
        while found.len() < FAILURES_ENOUGH && events < 2 * EVENTS_MAX {
            let round = Vec::from_iter(plans.by_ref().take(ROUND));
            if round.is_empty() {
                break;
            }
            for (run, plan) in run_all(self.change.base, &round)?.runs.into_iter().zip(round) {
                events += run.as_ref().map_or(0, cost);
                found.extend(run.filter(|run| self.is_shown(run)).map(|run| Witness { plan, run }));
            }
        }
        Ok(found)
    }

    /// Whether the change fails more often only because the plan is aimed at it. That holds if the base does
    /// better at other places than at the plan's own, and over all of them the builds fail equally often. A
    /// new bug would add a place, wherever the old one went.
    pub(super) fn has_moved(&self) -> Result<bool, TriageError> {
        for places in self.sorts() {
            let counts = self.sweep(&self.failing_places(&places)?)?;
            let excess = counts.after_only as f64 - counts.before_only as f64;
            let deviation = ((counts.after_only + counts.before_only) as f64).sqrt();
            let rate_of_base = counts.before() as f64 / counts.plans.max(1) as f64;
            if counts.before() >= SWEEP_FAILURES_MIN
                && excess <= DEVIATIONS_MIN * deviation
                && rate_of_base > ELSEWHERE_FACTOR * self.rate_of_base()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Those at which either build fails in a few tries. There are none unless the base has one of its own.
    fn failing_places<'b>(&self, places: &'b [Place]) -> Result<Vec<&'b Place>, TriageError> {
        let mut all = Vec::from_iter(places);
        let plans = self.at(&all, 1).take((RUNS_PER_PLACE * all.len()).max(SEARCH_RUNS_MIN));
        let first = compare(self.change.base, self.change.head, plans, SWEEP_EVENTS_MAX)?;
        let mut is_failing = vec![false; all.len()];
        for (number, pair) in first.pairs.iter().enumerate() {
            let mut runs = pair.before.iter().chain(&pair.after);
            is_failing[number % all.len()] |= runs.any(|run| self.is_shown(run));
        }
        let is_whole =
            !first.is_cut_short && first.counts(|run| self.is_shown(run)).before_only > 0;
        let mut is_failing = is_failing.into_iter();
        all.retain(|_| is_failing.next() == Some(true) && is_whole);
        Ok(all)
    }

    /// Compares the builds over these places, with as many runs at each.
    fn sweep(&self, places: &[&Place]) -> Result<Counts, TriageError> {
        let (mut pairs, mut events) = (Vec::new(), 0);
        let mut plans = self.at(places, 2);
        loop {
            let counts = Counts::of(&pairs, |run| self.is_shown(run));
            let is_spent = pairs.len() >= SWEEP_RUNS_MAX || events >= SWEEP_EVENTS_MAX;
            if places.is_empty() || is_spent || counts.before() >= SWEEP_FAILURES_ENOUGH {
                return Ok(counts);
            }
            let round = plans.by_ref().take(ROUND.next_multiple_of(places.len()));
            let round = compare(self.change.base, self.change.head, round, u64::MAX)?;
            events += round.events;
            pairs.extend(round.pairs);
        }
    }

    /// Variations that are aimed at each of these places in turn. Each `series` has its own luck.
    fn at<'b>(&'b self, places: &'b [&Place], series: usize) -> impl Iterator<Item = Plan> + 'b {
        // Each of them is derived from the plan itself, since a role or a parent has another place.
        let numbers = ((series + 1) << 20..).map(|number| number * self.roots.len());
        places.iter().cycle().zip(numbers).map(|(place, number)| place.aim(self.variation(number)))
    }
}
