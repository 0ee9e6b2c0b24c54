//! Runs in parallel, with the results that a single job would have got.

use crate::runner::{Run, RunError};
use crate::triage::{Oracle, TriageError};
use reprise_plan::Plan;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

/// How much a run may use before it is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Limits {
    Real,
    Tight,
}

/// The runs of some plans.
pub(crate) struct Batch {
    /// In the plans' order. `None` where the build refused a plan.
    pub runs: Vec<Option<Run>>,
    /// The CPU time spent, including runs that were started in vain.
    pub cpu: Duration,
}

/// Runs every plan.
pub(crate) fn run_all(oracle: &dyn Oracle, plans: &[Plan]) -> Result<Batch, TriageError> {
    run_until(oracle, plans, Limits::Real, |_, _| false)
}

/// Runs plans up to and including the first whose run is `wanted`. Spare jobs run ahead, and what
/// they find beyond that one is thrown away.
pub(crate) fn run_until(
    oracle: &dyn Oracle,
    plans: &[Plan],
    limits: Limits,
    wanted: impl Fn(usize, &Run) -> bool + Sync,
) -> Result<Batch, TriageError> {
    let next = AtomicUsize::new(0);
    let end = AtomicUsize::new(plans.len());
    let work = || {
        let mut done = Vec::new();
        loop {
            let index = next.fetch_add(1, Ordering::SeqCst);
            if index >= end.load(Ordering::SeqCst) {
                return done;
            }
            let result = match limits {
                Limits::Real => oracle.run(&plans[index]),
                Limits::Tight => oracle.run_with_tight_limits(&plans[index]),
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
        let others: Vec<_> =
            (1..oracle.jobs().min(plans.len())).map(|_| scope.spawn(work)).collect();
        let mut done = work();
        for other in others {
            done.extend(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        done
    });
    let cpu = done.iter().filter_map(|(_, run)| Some(run.as_ref().ok()?.as_ref()?.cpu)).sum();
    done.sort_by_key(|&(index, _)| index);
    done.truncate(end.into_inner());
    Ok(Batch { runs: done.into_iter().map(|(_, run)| run).collect::<Result<_, _>>()?, cpu })
}
