//! Proposes plans to the base that variations would not reach.
//!
//! A plan is shrunk to just what the change needs. An edit may have moved an old bug to another *place*: to
//! other nodes, or to another count of calls. Or the base may need a longer fault.

use super::Change;
use super::near::{EVENTS_MAX, Near, UNDECIDED_FACTOR, VARIATIONS_MAX};
use crate::triage::compare::{Counts, compare, cost};
use crate::triage::parallel::run_all;
use crate::triage::vary::{KeyedRng, call_counts, renumber};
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
const SWEEP_FAILURES_MIN: usize = 32;
/// One more place makes at least half as many failures again, unless there were many.
const MOVED_RATIO_MAX: f64 = 1.3;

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
    /// The plan's own place and all others of its faults, each once.
    fn all(plan: &Plan, nodes: u8) -> Vec<Place> {
        let mut order = Vec::from_iter((0..nodes).map(NodeId));
        let mut rng = KeyedRng::new(plan.luck, 0);
        let mut places = Vec::new();
        for _ in 0..SHUFFLES {
            places.push(Place::Nodes(order.clone()));
            order.sort_by_cached_key(|_| rng.roll());
        }
        let counts = Vec::from_iter(call_counts(&mut plan.clone()).map(|count| *count));
        let each = counts.iter().enumerate().map(|(index, &count)| (Some(index), count));
        for (which, count) in each.chain(counts.iter().max().map(|&most| (None, most))) {
            let shifts = -(count.min(CALLS_MAX) as i32)..=(count + CALLS_MIN).min(CALLS_MAX) as i32;
            places.extend(shifts.map(|more| Place::Calls(which, more)));
        }
        let mut seen = BTreeSet::new();
        places.retain(|place| seen.insert(place.aim(plan.clone()).to_json()));
        places
    }

    fn aim(&self, mut plan: Plan) -> Plan {
        match *self {
            Place::Nodes(ref order) => plan.faults.iter_mut().for_each(|fault| renumber(fault, order)),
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
        let mut places = Place::all(&self.known.plan, base.catalog().nodes);
        places.extend([2, 4].into_iter().flat_map(|by| [Place::Slower(by), Place::Longer(by)]));
        let count = (RUNS_PER_PLACE * places.len()).max(SEARCH_RUNS_MIN);
        let found = self.failures_among(self.at(&Vec::from_iter(&places), 0).take(count))?;
        let failure_type = FailureType::of(&self.known.failure);
        if !found.is_empty() || !KnownBug::can_learn(&failure_type) {
            return Ok(found);
        }
        // The change has had a search that breeds plans, when this one was shrunk.
        let bred = Variations::find(base, &Vec::from_iter(&self.roots), &failure_type)?;
        self.failures_among(bred.plans(base.catalog()))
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
        let Change { base, head } = self.change;
        let places = Place::all(&self.known.plan, base.catalog().nodes);
        let all = Vec::from_iter(&places);
        if all.len() == 1 {
            return Ok(false);
        }
        let events_max = UNDECIDED_FACTOR * EVENTS_MAX;
        let plans = self.at(&all, 1).take(RUNS_PER_PLACE * all.len());
        let first = compare(base, head, plans, events_max)?;
        let mut is_failing = vec![false; all.len()];
        for (number, pair) in first.pairs.iter().enumerate() {
            let mut runs = pair.before.iter().chain(&pair.after);
            is_failing[number % all.len()] |= runs.any(|run| self.is_shown(run));
        }
        let failing = Vec::from_iter(places.iter().zip(is_failing).filter_map(|(place, is)| is.then_some(place)));
        if first.is_cut_short || failing.is_empty() {
            return Ok(false);
        }

        let (mut pairs, mut events) = (Vec::new(), 0);
        let mut counts = Counts::default();
        let mut plans = self.at(&failing, 2);
        while counts.before() < SWEEP_FAILURES_ENOUGH && pairs.len() < VARIATIONS_MAX && events < events_max {
            // Whole passes give each place the same number of runs.
            let round = plans.by_ref().take(ROUND.next_multiple_of(failing.len()));
            let round = compare(base, head, round, u64::MAX)?;
            events += round.events;
            pairs.extend(round.pairs);
            counts = Counts::of(&pairs, |run| self.is_shown(run));
        }
        let [of_base, of_head] = [counts.before(), counts.after()].map(|count| count as f64);
        Ok(counts.before() >= SWEEP_FAILURES_MIN
            && of_head <= MOVED_RATIO_MAX * of_base
            && of_base / counts.plans as f64 > MOVED_RATIO_MAX * self.rate_of_base())
    }

    /// Variations that are aimed at each of these places in turn. Each `series` has its own luck.
    fn at<'b>(&'b self, places: &'b [&Place], series: usize) -> impl Iterator<Item = Plan> + 'b {
        // Each of them is derived from the plan itself, since a role or a parent has another place.
        let numbers = ((series + 1) << 20..).map(|number| number * self.roots.len());
        places.iter().cycle().zip(numbers).map(|(place, number)| place.aim(self.variation(number)))
    }
}
