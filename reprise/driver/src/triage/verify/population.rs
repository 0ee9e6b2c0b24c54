//! Chooses the variations to run, so that a deep bug is caught often enough to count.
//!
//! A shrunk plan seldom fails under fresh luck. So variations are derived from earlier ones that
//! failed or came close, and above all from those whose own variations went on to fail.

use super::comparison::{Comparison, Trial};
use crate::triage::timeline;
use crate::triage::vary::{
    KeyedRng, aimed_by_role, forget_sites, jittered, vary, with_capped_load, with_lasting_buggify,
    with_sites_of,
};
use reprise_plan::{Catalog, Plan, Span, Window};
use std::ops::Range;

/// Each generation may lengthen the run. One that has grown this much is not varied further.
const GROWTH_MAX: u64 = 16;
const EVENTS_MIN: u64 = 10_000;
/// How long load goes on into the calm, if the original needs none there.
const CALM_LOAD: Span = Span::secs(3);
/// A parent is the best of so many, drawn at random.
const TOURNAMENT: usize = 4;
const NEAR_MISSES_MAX: usize = 32;
/// With this many failing parents, near misses are no longer needed.
const FAILING_ENOUGH: usize = 8;

/// A plan from which variations may be derived.
struct Parent {
    plan: Plan,
    /// The share of the original's probes that its run hit.
    similarity: f64,
    /// The events in its run.
    events: u64,
    children: u32,
    failing_children: u32,
}

impl Parent {
    fn new(plan: Plan, similarity: f64, events: u64) -> Parent {
        Parent { plan, similarity, events, children: 0, failing_children: 0 }
    }

    /// An estimate of how many failures like the original its variations give for each event.
    fn expected_yield(&self) -> f64 {
        let failing = f64::from(self.failing_children) + self.similarity / 2.0;
        failing / f64::from(self.children + 4) / (self.events + EVENTS_MIN) as f64
    }
}

pub(super) struct Population {
    parents: Vec<Parent>,
    /// The plan in question, as it is, aimed by role, and with lasting `buggify!` sites. These and the
    /// next are places in `parents`.
    roots: Vec<usize>,
    /// Those that failed like the original, on either build.
    failing: Vec<usize>,
    /// Those that failed on the new build. More failures like theirs show which bug that is.
    failing_after: Vec<usize>,
    /// The passing plans that were most like the original.
    near_misses: Vec<usize>,
    /// The round in progress: each variation before its jitter, and its parent.
    pending: Vec<(Plan, usize)>,
    events_max: u64,
    /// Whether the original showed before the calm, so that load in the calm is mostly a cost.
    shows_early: bool,
}

impl Population {
    pub fn new(comparison: &Comparison<'_>) -> Population {
        let original = &comparison.trials[0];
        let events = original.events();
        let run = &original.sides().next().expect("the new build has run the plan").run;
        let by_role = aimed_by_role(&original.plan, run);
        let roots = [original.plan.clone(), by_role]
            .into_iter()
            .chain(with_lasting_buggify(&original.plan));
        let parents = Vec::from_iter(roots.map(|plan| Parent::new(plan, 1.0, events)));
        Population {
            roots: (0..parents.len()).collect(),
            parents,
            failing: Vec::new(),
            failing_after: Vec::new(),
            near_misses: Vec::new(),
            pending: Vec::new(),
            shows_early: original.before.as_ref().is_some_and(|old| {
                old.run
                    .failure
                    .as_ref()
                    .and_then(|it| it.at)
                    .is_some_and(|at| at < original.plan.calm_at)
            }),
            events_max: GROWTH_MAX * events.max(EVENTS_MIN),
        }
    }

    /// The variations with these numbers. Their trials must be given to [`Population::learn`].
    pub fn next_round(&mut self, catalog: &Catalog, numbers: Range<usize>) -> Vec<Plan> {
        let mut round = Vec::new();
        for number in numbers.map(|number| number as u64) {
            let rng = &mut KeyedRng::new(self.parents[0].plan.luck, number);
            let parent = self.choose_parent(rng);
            self.parents[parent].children += 1;
            let mut varied = forget_sites(vary(&self.parents[parent].plan, catalog, number));
            // In a large program only its own site catches the old build. A sweep makes up for that bias.
            if !number.is_multiple_of(4) {
                varied = with_sites_of(&self.parents[0].plan, varied);
            }
            let mut varied = with_capped_load(varied, &self.parents[0].plan);
            if self.shows_early && !rng.one_in(8) {
                let (from, until) = (varied.calm_at + CALM_LOAD, varied.calm_at + varied.calm_for);
                timeline::drop_load(&mut varied, Window { from, until: until.max(from) });
            }
            round.push(jittered(varied.clone(), rng));
            self.pending.push((varied, parent));
        }
        round
    }

    fn choose_parent(&self, rng: &mut KeyedRng) -> usize {
        let pool = match rng.below(8) {
            0 | 1 => &self.roots,
            2 if !self.failing_after.is_empty() => &self.failing_after,
            3 | 4 if self.failing.len() < FAILING_ENOUGH => &self.near_misses,
            _ if self.failing.is_empty() => &self.near_misses,
            _ => &self.failing,
        };
        let pool = if pool.is_empty() { &self.roots } else { pool };
        let entrants = (0..TOURNAMENT).map(|_| pool[rng.below(pool.len() as u64) as usize]);
        let expected_yield = |&parent: &usize| self.parents[parent].expected_yield();
        entrants
            .max_by(|a, b| expected_yield(a).total_cmp(&expected_yield(b)))
            .expect("there are entrants")
    }

    /// Later variations will be like the trials that are `wanted`.
    pub fn learn(&mut self, trials: &[Trial], wanted: impl Fn(&Trial) -> bool) {
        for ((plan, parent), trial) in std::mem::take(&mut self.pending).into_iter().zip(trials) {
            let is_failing = wanted(trial);
            self.parents[parent].failing_children += u32::from(is_failing);
            let events = trial.events();
            if events > self.events_max {
                continue;
            }
            let place = self.parents.len();
            let similarity = trial.sides().map(|side| side.similarity).fold(0.0, f64::max);
            self.parents.push(Parent::new(plan, similarity, events));
            if trial.after.as_ref().is_some_and(|new| new.run.failure.is_some()) {
                self.failing_after.push(place);
            }
            if is_failing { &mut self.failing } else { &mut self.near_misses }.push(place);
        }
        // A near miss that has had many passing children makes way for others.
        let expected_yield = |&parent: &usize| self.parents[parent].expected_yield();
        self.near_misses.sort_by(|a, b| expected_yield(b).total_cmp(&expected_yield(a)));
        self.near_misses.truncate(NEAR_MISSES_MAX);
    }
}
