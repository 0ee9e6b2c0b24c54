//! A test for one bug that still works after an edit has shifted the schedule.
//!
//! A shrunk plan often passes after any edit, fix or not. Its variations each have fresh luck, so
//! they do not depend on one build's schedule: about as many of them fail on every build that has
//! the bug.

use crate::triage::parallel::run_all;
use crate::triage::vary::vary;
use crate::triage::{FailureType, Oracle, TriageError};
use reprise_plan::{Catalog, Plan};
use serde::{Deserialize, Serialize};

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
}

impl Variations {
    /// Varies each of `plans`, which fail with `failure_type`, until one gives a decisive list.
    pub(crate) fn find(
        oracle: &dyn Oracle,
        plans: &[&Plan],
        failure_type: &FailureType,
    ) -> Result<Variations, TriageError> {
        for plan in plans {
            let list = Variations::descended_from(oracle, plan, failure_type)?;
            if list.is_decisive() {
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
        let (_, mut parents) = failing(oracle, first, failure_type, 1)?;
        let mut best = Variations::default();
        for _ in 1..GENERATIONS_MAX {
            parents.truncate(PARENTS_MAX);
            let list = Variations { parents, tried: RUNS_MAX, failed: 0 };
            let tried;
            (tried, parents) =
                failing(oracle, list.plans(oracle.catalog()), failure_type, FAILURES_ENOUGH)?;
            if parents.len() > best.failed {
                best = Variations { tried, failed: parents.len(), ..list };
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
}

/// Runs plans in rounds until `enough` have failed with `failure_type`. Returns how many were run, and
/// those that failed.
fn failing(
    oracle: &dyn Oracle,
    mut plans: impl Iterator<Item = Plan>,
    failure_type: &FailureType,
    enough: usize,
) -> Result<(usize, Vec<Plan>), TriageError> {
    let (mut tried, mut events, mut failed) = (0, 0, Vec::new());
    while failed.len() < enough && tried < RUNS_MAX && events < EVENTS_MAX {
        let round: Vec<_> = plans.by_ref().take(ROUND).collect();
        if round.is_empty() {
            break;
        }
        tried += round.len();
        for (run, plan) in run_all(oracle, &round)?.runs.into_iter().zip(round) {
            let Some(run) = run else { continue };
            events += run.events;
            if run.failure.is_some_and(|failure| FailureType::of(&failure) == *failure_type) {
                failed.push(plan);
            }
        }
    }
    Ok((tried, failed))
}
