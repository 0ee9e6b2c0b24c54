//! Plans that are checked before their turn, to keep many jobs busy. Only the runs that are then taken
//! count, so no result depends on how far ahead that is. See journal/borrowing-cores.md.

use crate::runner::Run;
use crate::triage::oracle::Checking;
use crate::triage::parallel::run_all;
use crate::triage::{Oracle, TriageError};
use reprise_plan::Plan;
use std::collections::VecDeque;
use std::time::Duration;

pub(super) struct Queue<'a> {
    plans: Box<dyn Iterator<Item = Plan> + 'a>,
    /// There is no run if the build refused the plan.
    checked: VecDeque<(Plan, Option<Run>)>,
}

impl<'a> Queue<'a> {
    pub fn new(plans: impl Iterator<Item = Plan> + 'a) -> Queue<'a> {
        Queue { plans: Box::new(plans), checked: VecDeque::new() }
    }

    /// Whether no checked plan is waiting.
    pub fn is_dry(&self) -> bool {
        self.checked.is_empty()
    }

    /// The first checked plans, up to so many.
    pub fn take(&mut self, count: usize) -> Vec<(Plan, Option<Run>)> {
        self.checked.drain(..count.min(self.checked.len())).collect()
    }
}

/// Checks up to `count` more plans of each queue, all in one batch. Gives its CPU time.
pub(super) fn run_ahead(
    oracle: &dyn Oracle,
    queues: &mut [&mut Queue<'_>],
    count: usize,
) -> Result<Duration, TriageError> {
    let (mut places, mut plans) = (Vec::new(), Vec::new());
    for (place, queue) in queues.iter_mut().enumerate() {
        plans.extend(queue.plans.by_ref().take(count));
        places.resize(plans.len(), place);
    }
    let batch = run_all(&Checking(oracle), &plans)?;
    for (place, checked) in places.into_iter().zip(plans.into_iter().zip(batch.runs)) {
        queues[place].checked.push_back(checked);
    }
    Ok(batch.cpu)
}
