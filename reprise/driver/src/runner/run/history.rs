//! Varying what a process has run before, to expose state that leaks from one run to the next.
//!
//! Suppose that a static variable caches a setting of the first run in its process. Two processes
//! that began with the same seed then agree for ever, and both are wrong. So a hunt gives a seed's
//! two processes different histories. A replay starts with new processes, and has to give them
//! some history before the same mismatch can show.

use super::check::Check;
use super::mismatch::MISMATCH;
use super::runner::SECOND;
use super::{Input, Run, RunError, Runner};
use reprise_plan::protocol::Tracing;
use reprise_plan::{Failure, FailureKind, Plan, Seed};
use std::time::Duration;

/// For so many of a runner's first seeds, one run is its process's first and the other is not.
const EARLY_SEEDS: usize = 8;

impl Check<'_> {
    /// Prepares the process in which a seed is about to have its second run.
    pub fn vary_history(&mut self, slot: usize, other_was_new: bool) -> Result<(), RunError> {
        let Input::Seed { seed, profile } = *self.input else { return Ok(()) };
        if self.runner.checks > EARLY_SEEDS {
            return Ok(());
        }
        if !other_was_new {
            self.runner.processes[slot] = None;
        } else if self.runner.needs_process(slot) {
            // It usually changes the same variables, and so spares the seed a third run.
            let other_run = Input::seed(Seed(!seed.0), profile);
            match self.runner.make_history(slot, &other_run) {
                Err(RunError::Invalid(_)) => {}
                cpu => self.spend(cpu?),
            }
        }
        Ok(())
    }
}

/// How many histories are tried. Each is also another chance for intermittent nondeterminism to
/// show.
const HISTORIES: u64 = 24;

impl Runner {
    /// Makes a run for what it leaves in its process, and gives its CPU time. Its verdict is not
    /// used, so a failure of executables is not confirmed, which would take two more runs.
    fn make_history(&mut self, slot: usize, input: &Input<'_>) -> Result<Duration, RunError> {
        let sink = &mut |_: &[u8]| Ok(());
        let attempt = match self.has_handlers {
            true => self.attempt(slot, input, Tracing::Off, sink),
            false => self.attempt_within(self.limits, slot, input, Tracing::Off, sink),
        };
        Ok(attempt?.run.cpu)
    }

    /// Checks the plan of a `former` failure, if it is known to have had one. If that was a
    /// mismatch and the plan passes, it is checked again after each of some other runs.
    pub fn check_again(&mut self, plan: &Plan, former: Option<&Failure>) -> Result<Run, RunError> {
        let mut run = self.check(&Input::Plan(plan))?;
        if !former
            .is_some_and(|it| it.kind == FailureKind::Nondeterminism && it.property == MISMATCH)
        {
            return Ok(run);
        }
        for number in 0..HISTORIES {
            if run.failure.is_some() {
                break;
            }
            // New processes, since a cache keeps only what came first.
            self.processes = Default::default();
            let history = self.history(plan, number)?;
            let cpu = match self.make_history(SECOND, &Input::Plan(&history)) {
                Err(RunError::Invalid(_)) => continue,
                cpu => run.cpu + cpu?,
            };
            run = self.check(&Input::Plan(plan))?;
            run.cpu += cpu;
        }
        Ok(run)
    }

    /// A run to put in a process's history. The same faults are the likeliest to reach the same
    /// static, so this is the plan with other luck, or with other settings too. Every third one is
    /// an ordinary seed.
    fn history(&mut self, plan: &Plan, number: u64) -> Result<Plan, RunError> {
        let luck = Seed(plan.luck.0.wrapping_add(1 + number));
        let other_run = self.expand(luck, None)?;
        let rerolled = Plan { luck, luck_changes: Vec::new(), ..plan.clone() };
        Ok(match number % 3 {
            0 => rerolled,
            1 => Plan { settings: other_run.settings, ..rerolled },
            _ => other_run,
        })
    }
}
