//! Searches one build for plans that show a failure. It breeds them, so its counts prove nothing.

use super::comparison::Comparison;
use super::duel::{ROUND, cost, is_shown, repeats};
use super::origin::Change;
use super::population::Population;
use crate::runner::Run;
use crate::triage::{Oracle, TriageError};
use reprise_plan::{Catalog, Failure, Plan};

const FAILURES_ENOUGH: usize = 16;
const FITTEST_MAX: usize = 6;
/// Keeps its luck apart from a duel's.
const FIRST_NUMBER: usize = 1 << 20;

/// What is looked for, from where, and for how long.
pub(super) struct Search<'a> {
    /// The build on which `plan` shows `failure`.
    pub head: &'a dyn Oracle,
    pub plan: &'a Plan,
    pub failure: &'a Failure,
    pub other_starts: Vec<Plan>,
    pub runs_max: usize,
    pub events_max: u64,
}

pub(super) struct Catch {
    /// The plans and runs that showed the failure.
    pub runs: Vec<(Plan, Run)>,
    /// The plans whose variations are the likeliest to.
    pub fittest: Vec<Plan>,
    /// All the runs that it made.
    pub tried: usize,
    pub events: u64,
}

impl Search<'_> {
    pub fn on(self, build: &dyn Oracle) -> Result<Catch, TriageError> {
        let mut comparison =
            Comparison::start(Some(self.head), build, self.plan, Some(self.failure))?;
        let mut population = Population::new(&comparison);
        self.other_starts.into_iter().for_each(|it| population.add_root(it));
        // It was needed only for the probes that lead to the failure.
        comparison.before = None;
        let (mut runs, mut tried, mut events) = (Vec::new(), 0, 0);
        while runs.len() < FAILURES_ENOUGH && tried < self.runs_max && events < self.events_max {
            let first = FIRST_NUMBER + tried;
            let trials =
                comparison.run(population.next_round(build.catalog(), first..first + ROUND))?;
            population.learn(trials, |it| it.sides().any(|it| is_shown(self.failure, &it.run)));
            for trial in trials {
                let Some(side) = &trial.after else { continue };
                events += cost(&side.run);
                if is_shown(self.failure, &side.run) {
                    runs.push((trial.plan.clone(), side.run.clone()));
                }
            }
            tried += ROUND;
        }
        let fittest = population.fittest().take(FITTEST_MAX).cloned().collect();
        Ok(Catch { runs, fittest, tried, events })
    }
}

/// The changed build, less the failures that the base repeats. Shrinking on it cannot slip from a new
/// bug to an old one.
pub(super) struct OnlyAfter<'a>(pub Change<'a>);

impl Oracle for OnlyAfter<'_> {
    fn catalog(&self) -> &Catalog {
        self.0.head.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let mut run = self.0.head.run(plan)?;
        if let Some(failure) = &run.failure
            && repeats(failure, &run, &self.0.base.run(plan)?)
        {
            run.failure = None;
        }
        Ok(run)
    }

    fn jobs(&self) -> usize {
        self.0.head.jobs()
    }
}
