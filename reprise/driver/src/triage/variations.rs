//! A test for one bug that still works after an edit has shifted the schedule.
//!
//! A shrunk plan often passes after any edit, fix or not. Its variations each have fresh luck, so
//! they do not depend on one build's schedule: about as many of them fail on every build that has
//! the bug.

use crate::runner::Run;
use crate::triage::failed_run::{are_probes_known, probes};
use crate::triage::parallel::run_all;
use crate::triage::vary::vary;
use crate::triage::{FailureType, Oracle, TriageError};
use reprise_plan::{Catalog, Plan};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const ROUND: usize = 16;
/// The most runs in one generation.
const RUNS_MAX: usize = 192;
/// A generation begins no round after this many simulated events, which take about a second.
const EVENTS_MAX: u64 = 1_500_000;
/// The first generation only finds parents. Each later one is a candidate for the list.
const GENERATIONS_MAX: usize = 4;
const PARENTS_MAX: usize = 3;
/// Where this many failures are expected, fewer than half of them come once in 400 times.
const FAILURES_ENOUGH: usize = 24;
/// With fewer than this, a build that has the bug would too often pass them all.
const FAILURES_MIN: usize = 5;

/// A repeatable list of variations of one plan, and how many of them failed on its own build.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Variations {
    /// Variations that failed. The list is made of their children, which fail more often.
    parents: Vec<Plan>,
    /// The length of the list.
    pub tried: usize,
    /// How many failed with the plan's symptom.
    pub failed: usize,
    /// The probes that all of those hit, and that the plan does not hit without its faults.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    probes: BTreeSet<String>,
}

impl Variations {
    /// Varies each of `plans`, which fail with `failure_type`, until one gives a decisive list.
    pub(crate) fn find(
        oracle: &dyn Oracle,
        plans: &[&Plan],
        failure_type: &FailureType,
    ) -> Result<Variations, TriageError> {
        for plan in plans {
            let mut list = Variations::descended_from(oracle, plan, failure_type)?;
            if list.is_decisive() {
                let faultless = Plan { faults: Vec::new(), ..Plan::clone(plan) };
                let run = run_all(oracle, &[faultless])?.runs.pop().flatten();
                list.probes = match run.filter(are_probes_known) {
                    Some(run) => &list.probes - &probes(oracle.catalog(), &run),
                    None => BTreeSet::new(),
                };
                return Ok(list);
            }
        }
        Ok(Variations::default())
    }

    fn descended_from(
        oracle: &dyn Oracle,
        plan: &Plan,
        failure_type: &FailureType,
    ) -> Result<Variations, TriageError> {
        let first = (0..).map(|number| vary(plan, oracle.catalog(), number));
        let mut parents = failing(oracle, first, failure_type, 1)?.plans;
        let mut best = Variations::default();
        for _ in 1..GENERATIONS_MAX {
            parents.truncate(PARENTS_MAX);
            let list = Variations { parents, tried: RUNS_MAX, ..Variations::default() };
            let Failing { tried, plans, probes } =
                failing(oracle, list.plans(oracle.catalog()), failure_type, FAILURES_ENOUGH)?;
            parents = plans;
            if parents.len() > best.failed {
                best = Variations { tried, failed: parents.len(), probes, ..list };
            }
            if 2 * best.failed >= FAILURES_ENOUGH {
                break;
            }
        }
        Ok(best)
    }

    /// Whether so many fail that their passing on another build would mean something.
    pub fn is_decisive(&self) -> bool {
        self.failed >= FAILURES_MIN
    }

    /// A variation that failed, and whose own variations often do.
    pub(crate) fn sturdy_plan(&self) -> Option<&Plan> {
        self.parents.first()
    }

    /// The list.
    pub fn plans<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = Plan> + 'a {
        let children = self.parents.iter().cycle().zip(0..).map(|(parent, number)| {
            let mut child = vary(parent, catalog, number);
            // Load that is multiplied twice could overload a correct system.
            child.workload.rate = parent.workload.rate;
            child
        });
        children.take(self.tried.min(RUNS_MAX))
    }

    /// How many of the list must fail on another build to show that the bug is still there. Some
    /// may fail for another bug with the same symptom, so it is as many as chance allows.
    pub fn failures_needed(&self) -> usize {
        self.failed / 2
    }

    /// Whether a run, on a build with this catalog, missed a probe that the bug always reached. An
    /// edit may have removed the probe, and that says nothing.
    pub fn lacks_a_probe(&self, catalog: &Catalog, run: &Run) -> bool {
        let (hit, mut declared) = (probes(catalog, run), catalog.probes.iter().map(|it| &it.name));
        are_probes_known(run) && declared.any(|it| self.probes.contains(it) && !hit.contains(it))
    }
}

/// The plans that failed, out of so many, and the probes that all of them hit.
struct Failing {
    tried: usize,
    plans: Vec<Plan>,
    probes: BTreeSet<String>,
}

/// Runs plans in rounds until `enough` have failed with `failure_type`.
fn failing(
    oracle: &dyn Oracle,
    mut plans: impl Iterator<Item = Plan>,
    failure_type: &FailureType,
    enough: usize,
) -> Result<Failing, TriageError> {
    let (mut tried, mut events, mut failed) = (0, 0, Vec::new());
    let mut common = BTreeSet::new();
    while failed.len() < enough && tried < RUNS_MAX && events < EVENTS_MAX {
        let round: Vec<_> = plans.by_ref().take(ROUND).collect();
        if round.is_empty() {
            break;
        }
        tried += round.len();
        for (run, plan) in run_all(oracle, &round)?.runs.into_iter().zip(round) {
            let Some(run) = run else { continue };
            events += run.events;
            if run.failure.as_ref().is_some_and(|it| FailureType::of(it) == *failure_type) {
                let hit = probes(oracle.catalog(), &run);
                common = if failed.is_empty() { hit } else { &common & &hit };
                failed.push(plan);
            }
        }
    }
    Ok(Failing { tried, plans: failed, probes: common })
}
