//! Runs in parallel, with the results that a single job would have got.

use crate::runner::{Input, Run, RunError, Runner};
use crate::triage::{Oracle, TriageError};
use reprise_plan::Plan;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

/// How each plan of a batch is run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunMode {
    /// By [`Oracle::run`].
    Once,
    /// By [`Oracle::run_with_tight_limits`].
    Tight,
    /// By [`Oracle::check`].
    Checked,
}

impl RunMode {
    /// Runs a plan in this way.
    pub fn run(self, runner: &mut Runner, plan: &Plan) -> Result<Run, RunError> {
        let run = match self {
            RunMode::Once => Runner::run,
            RunMode::Tight => Runner::run_with_tight_limits,
            RunMode::Checked => Runner::check,
        };
        run(runner, &Input::Plan(plan))
    }
}

/// The runs of some plans.
#[derive(Debug)]
pub struct Batch {
    /// In the plans' order. `None` where the build refused a plan.
    pub runs: Vec<Option<Run>>,
    /// The CPU time spent, including runs that were started in vain.
    pub cpu: Duration,
    /// The runs of the busiest job and their CPU time, had each job had an idle core.
    pub serial: (usize, Duration),
}

/// Runs every plan.
pub(crate) fn run_all(oracle: &dyn Oracle, plans: &[Plan]) -> Result<Batch, TriageError> {
    run_until(oracle, plans, RunMode::Once, |_, _| false)
}

/// Runs plans up to and including the first whose run is `wanted`.
pub(crate) fn run_until(
    oracle: &dyn Oracle,
    plans: &[Plan],
    mode: RunMode,
    wanted: impl Fn(usize, &Run) -> bool + Sync,
) -> Result<Batch, TriageError> {
    oracle.run_batch(plans, mode, &wanted)
}

/// Whether any of these plans gives a run that `is_sought`.
pub(super) fn any_run(
    oracle: &dyn Oracle,
    plans: &[Plan],
    is_sought: impl Fn(&Run) -> bool + Sync,
) -> Result<bool, TriageError> {
    let runs = run_until(oracle, plans, RunMode::Once, |_, run| is_sought(run))?.runs;
    Ok(runs.iter().flatten().any(is_sought))
}

/// Does some work for each item, on up to `jobs` threads. The results are in the items' order.
pub(super) fn each_on_threads<Item: Sync, Done: Send>(
    jobs: usize,
    items: &[Item],
    work: impl Fn(&Item) -> Result<Done, TriageError> + Sync,
) -> Result<Vec<Done>, TriageError> {
    let next = AtomicUsize::new(0);
    let take_turns = || {
        let places = std::iter::repeat_with(|| next.fetch_add(1, Ordering::SeqCst));
        Vec::from_iter(places.map_while(|place| Some((place, work(items.get(place)?)))))
    };
    let mut done: Vec<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..jobs.min(items.len())).map(|_| scope.spawn(take_turns)));
        let joined = threads.into_iter().map(|thread| thread.join());
        joined
            .flat_map(|done| done.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    });
    done.sort_by_key(|&(place, _)| place);
    done.into_iter().map(|(_, result)| result).collect()
}

/// Runs a batch with a thread for each job. Spare jobs run ahead, and what they find beyond the
/// `wanted` run is thrown away.
pub(super) fn on_threads(
    oracle: &(impl Oracle + ?Sized),
    plans: &[Plan],
    mode: RunMode,
    wanted: &(dyn Fn(usize, &Run) -> bool + Sync),
) -> Result<Batch, TriageError> {
    let next = AtomicUsize::new(0);
    let end = AtomicUsize::new(plans.len());
    let work = |before_each: &mut dyn FnMut()| {
        let mut done = Vec::new();
        loop {
            before_each();
            let index = next.fetch_add(1, Ordering::SeqCst);
            if index >= end.load(Ordering::SeqCst) {
                return done;
            }
            let result = match mode {
                RunMode::Checked => oracle.check(&plans[index]),
                RunMode::Once => oracle.run(&plans[index]),
                RunMode::Tight => oracle.run_with_tight_limits(&plans[index]),
            };
            let result = match result {
                Err(TriageError::Run(RunError::Invalid(_))) => Ok(None),
                other => other.map(Some),
            };
            if result
                .as_ref()
                .map_or(true, |run| run.as_ref().is_some_and(|run| wanted(index, run)))
            {
                end.fetch_min(index + 1, Ordering::SeqCst);
            }
            done.push((index, result));
        }
    };
    let mut done = std::thread::scope(|scope| {
        let mut others = Vec::new();
        // Cores may be lent while the batch is under way.
        let mut done = work(&mut || {
            while others.len() + 1 < oracle.jobs().min(plans.len()) {
                others.push(scope.spawn(|| work(&mut || ())));
            }
        });
        for other in others {
            done.extend(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        done
    });
    done.sort_by_key(|&(index, _)| index);
    let mut jobs = vec![(0, Duration::ZERO); oracle.jobs().min(plans.len())];
    for run in done.iter().filter_map(|(_, run)| run.as_ref().ok()?.as_ref()) {
        let (runs, cpu) = jobs.iter_mut().min_by_key(|job| job.1).expect("a job made this run");
        (*runs, *cpu) = (*runs + 1, *cpu + run.cpu);
    }
    let cpu = jobs.iter().map(|job| job.1).sum();
    let serial = jobs.into_iter().max_by_key(|job| job.1).unwrap_or_default();
    done.truncate(end.into_inner());
    Ok(Batch { runs: done.into_iter().map(|(_, run)| run).collect::<Result<_, _>>()?, cpu, serial })
}
