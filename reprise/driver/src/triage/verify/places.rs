//! Whether a change has only moved a bug: to other nodes, or to another count of calls.
//!
//! A plan's faults are aimed at each such *place* in turn, on both builds. A bug that has moved leaves
//! the change with as many failing places as the base. A new one adds a place, wherever the old one went.
//! If the old one was fixed, only their `roads` tell the two apart.

use super::aims::{Place, groups_of_counts};
use super::duel::{Duel, STAGE_EVENTS, cost, is_positive, is_shown};
use super::origin::Change;
use super::roads::Roads;
use crate::triage::TriageError;
use crate::triage::failed_run::probes;
use crate::triage::parallel::run_all;
use crate::triage::vary::{KeyedRng, reroll};
use reprise_plan::{NodeId, Plan};
use std::cell::Cell;
use std::ops::Range;

/// A failure that a whole duel has shown less often would not show in a sweep.
const DUEL_FAILURES_MIN: usize = 4;
/// How many orders of the nodes are drawn.
const SHUFFLES: u64 = 128;
/// A count of calls is moved by up to its own size and this many, but no further than the next.
const CALLS_MIN: u32 = 8;
const CALLS_MAX: u32 = 32;
/// Every place is tried until the plan's own has failed so often on the change alone. One that fails as
/// readily on the base has then hardly been missed.
const OWN_FAILURES_ENOUGH: usize = 12;
/// The most that the base gets for that.
const RUNS_MAX: usize = 1_024;
const EVENTS_MAX: u64 = 10 * STAGE_EVENTS;
/// The places that have failed then go on, to this many times each of those limits.
const CONFIRMING_FACTOR: usize = 3;
/// Failures are strays if the plan's own place has so many times more.
const STRAY_ONE_IN: usize = 4;
const HEAD: usize = 0;
const BASE: usize = 1;

/// What other places say of a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Elsewhere {
    /// The base fails at none, or as often at the plan's own.
    Nothing,
    /// The base fails at some, but those do not account for the change's.
    Unclear,
    /// The base has the bug at another place.
    Moved,
}

/// Places of one sort, and the runs at them.
struct Sweep {
    places: Vec<Place>,
    /// The plan's own place.
    own: usize,
    /// For each luck, whether the change failed at each place, and whether the base did.
    passes: Vec<[Vec<bool>; 2]>,
    roads: [Roads; 2],
}

impl Change<'_> {
    pub(super) fn look_elsewhere(&self, duel: &Duel<'_>) -> Result<Elsewhere, TriageError> {
        if duel.against_the_change().count() < DUEL_FAILURES_MIN {
            return Ok(Elsewhere::Nothing);
        }
        let of_nodes = Sweep::of_nodes(duel.plan(), self.head.catalog().nodes);
        let mut found = Elsewhere::Nothing;
        for mut sweep in Sweep::of_calls(duel.plan()).into_iter().chain([of_nodes]) {
            if found != Elsewhere::Moved && sweep.places.len() > 1 {
                sweep.run(self, duel)?;
                found = found.max(sweep.conclude());
            }
        }
        Ok(found)
    }
}

impl Sweep {
    fn new(places: Vec<Place>, own: usize) -> Sweep {
        Sweep { places, own, passes: Vec::new(), roads: Default::default() }
    }

    fn of_nodes(plan: &Plan, nodes: u8) -> Sweep {
        let mut nodes = Vec::from_iter((0..nodes).map(NodeId));
        let (mut places, mut seen) = (Vec::new(), Vec::new());
        let mut rng = KeyedRng::new(plan.luck, 0);
        for _ in 0..SHUFFLES {
            let place = Place::Nodes(nodes.clone());
            let faults = place.aim(plan.clone()).faults;
            if !seen.contains(&faults) {
                seen.push(faults);
                places.push(place);
            }
            nodes.sort_by_cached_key(|_| rng.roll());
        }
        Sweep::new(places, 0)
    }

    /// One for each of the plan's counts, and one for all of them together.
    fn of_calls(plan: &Plan) -> Vec<Sweep> {
        let sweep = |(which, most): (Range<usize>, u32)| {
            let most = most.min(CALLS_MAX);
            let shifts = -(most as i32)..=(most + CALLS_MIN).min(CALLS_MAX) as i32;
            let places = shifts.map(|more| Place::Calls(which.clone(), more)).collect();
            Sweep::new(places, most as usize)
        };
        groups_of_counts(plan).into_iter().map(sweep).collect()
    }

    fn run(&mut self, change: &Change<'_>, duel: &Duel<'_>) -> Result<(), TriageError> {
        let targets = |plan: &Plan| Vec::from_iter(plan.faults.iter().map(|it| it.target.clone()));
        let alike = duel.against_the_change().filter(|it| targets(it) == targets(duel.plan()));
        let parents = [duel.plan()].into_iter().chain(alike.filter(|&it| it != duel.plan()));
        let mut plans = parents.cycle().zip(0..).map(|(parent, luck)| reroll(parent, luck));
        let (builds, own) = ([change.head, change.base], self.own);
        let (mut live, events) = (Vec::from_iter(0..self.places.len()), Cell::new(0));
        let failing = |sweep: &mut Sweep, side: usize, plan: &Plan, places: &[usize]| {
            let plans = Vec::from_iter(places.iter().map(|&it| sweep.places[it].aim(plan.clone())));
            let mut failed = vec![false; sweep.places.len()];
            for (&place, run) in places.iter().zip(run_all(builds[side], &plans)?.runs) {
                let Some(run) = run else { continue };
                events.update(|it| it + if side == BASE { cost(&run) } else { 0 });
                failed[place] = is_shown(&duel.failure, &run);
                sweep.roads[side].add(builds[side].catalog(), place, &run, failed[place]);
            }
            Ok::<_, TriageError>(failed)
        };
        let goes_on = |sweep: &Sweep, runs: usize, factor: usize| {
            let alone = sweep.passes.iter().filter(|[head, base]| head[own] && !base[own]);
            alone.count() < factor * OWN_FAILURES_ENOUGH
                && runs < factor * RUNS_MAX
                && events.get() < factor as u64 * EVENTS_MAX
        };

        let mut tried = Vec::new();
        while goes_on(self, tried.len() * live.len(), 1)
            && let Some(plan) = plans.next()
        {
            let pass = [failing(self, HEAD, &plan, &[own])?, failing(self, BASE, &plan, &live)?];
            self.passes.push(pass);
            tried.push(plan);
        }
        // Past its end, a window of calls may give way to the next, which makes its edge faint.
        let is_faint = self.counts_calls() && self.failures_at(own)[BASE] > 0;
        if !is_faint && self.places_of_base().next().is_none() {
            return Ok(());
        }
        for (pass, plan) in tried.iter().enumerate() {
            self.passes[pass][HEAD] = failing(self, HEAD, plan, &live)?;
        }
        let mut runs = tried.len() * live.len();
        live.retain(|&it| it == own || self.failures_at(it) != [0, 0]);
        while goes_on(self, runs, CONFIRMING_FACTOR)
            && let Some(plan) = plans.next()
        {
            let pass = [failing(self, HEAD, &plan, &live)?, failing(self, BASE, &plan, &live)?];
            self.passes.push(pass);
            runs += live.len();
        }
        let faultless = Plan { faults: Vec::new(), ..duel.plan().clone() };
        for (roads, build) in self.roads.iter_mut().zip(builds) {
            roads.faultless = probes(build.catalog(), &build.run(&faultless)?);
        }
        Ok(())
    }

    fn conclude(&self) -> Elsewhere {
        let verdict =
            |it| if self.has_moved_from(it) { Elsewhere::Moved } else { Elsewhere::Unclear };
        self.places_of_base().map(verdict).max().unwrap_or(Elsewhere::Nothing)
    }

    fn has_moved_from(&self, former: usize) -> bool {
        let holds = |difference: &dyn Fn(&[bool], &[bool]) -> i64| {
            is_positive(self.passes.iter().map(|[head, base]| difference(head, base)))
        };
        let (own, [of_head, of_base]) = (self.own, [HEAD, BASE].map(|side| self.windows(side)));
        let more = |one: bool, times: i64, other: bool| i64::from(one) - times * i64::from(other);
        let has_come = holds(&|head, base| more(head[own], 1, base[own]))
            && holds(&|_, base| more(base[former], 1, base[own]));
        let has_left = holds(&|head, base| more(base[former], 1, head[former]));
        let has_grown = of_head.iter().any(|it| it.contains(&own) && it.contains(&former));
        let is_likelier = holds(&|head, base| more(head[own], 2, base[former]));

        let peaks_besides = |place: usize, windows: &[Vec<usize>], side: usize| {
            let others = windows.iter().filter(|it| !it.contains(&place));
            let height = |&place: &usize| self.failures_at(place)[side];
            Vec::from_iter(others.filter_map(|it| it.iter().copied().max_by_key(height)))
        };
        let others = [peaks_besides(own, &of_head, HEAD), peaks_besides(former, &of_base, BASE)];
        let count = |side: usize, failed: &[bool]| {
            others[side].iter().filter(|&&it| failed[it]).count() as i64
        };
        let has_more = holds(&|head, base| count(HEAD, head) - count(BASE, base));
        let [head, base] = &self.roads;
        let is_another = head.has_own(own, base, former) || base.has_own(former, head, own);
        has_come && (has_left || has_grown) && !is_likelier && !has_more && !is_another
    }

    /// The places at which a build fails. Neighbouring counts of calls are one window, since an edit that
    /// adds a call within it makes it longer. A stray failure does not join two windows.
    fn windows(&self, side: usize) -> Vec<Vec<usize>> {
        let least = self.failures_at(self.own)[HEAD] / STRAY_ONE_IN;
        let failing =
            Vec::from_iter((0..self.places.len()).filter(|&it| self.failures_at(it)[side] > least));
        failing
            .chunk_by(|one, next| self.counts_calls() && one + 1 == *next)
            .map(Vec::from)
            .collect()
    }

    fn counts_calls(&self) -> bool {
        matches!(self.places[0], Place::Calls(..))
    }

    /// Those at which the base has failed twice as often as at the plan's own, or surely more often.
    fn places_of_base(&self) -> impl Iterator<Item = usize> {
        let failures = |place| self.failures_at(place)[BASE];
        (0..self.places.len()).filter(move |&place| {
            let more =
                |[_, base]: &[Vec<bool>; 2]| i64::from(base[place]) - i64::from(base[self.own]);
            failures(place) > 2 * failures(self.own) || is_positive(self.passes.iter().map(more))
        })
    }

    fn failures_at(&self, place: usize) -> [usize; 2] {
        [0, 1].map(|side| self.passes.iter().filter(|it| it[side][place]).count())
    }
}
