//! Looking for a failure that has been seen before.
//!
//! A mismatch may need what a different run left in a static, such as a cache of the first run's
//! setting. A hunt's processes have such a past, and new ones must be given one.

use super::mismatch::MISMATCH;
use super::runner::PERSISTENT;
use super::{Input, Run, RunError, Runner};
use reprise_plan::protocol::Tracing;
use reprise_plan::{Failure, FailureKind, Plan, Seed};

/// Each is also another chance for a nondeterminism that shows only now and then.
const HISTORIES: u64 = 24;

impl Runner {
    /// Checks the plan of a `former` failure, if it is known to have had one. If that was a mismatch
    /// and the plan passes, it is checked again after each of some other runs.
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
            let second_slot = (self.checks + 2) % PERSISTENT;
            let cpu =
                match self
                    .attempt(second_slot, &Input::Plan(&history), Tracing::Off, &mut |_| Ok(()))
                {
                    Err(RunError::Invalid(_)) => continue,
                    attempt => run.cpu + attempt?.run.cpu,
                };
            run = self.check(&Input::Plan(plan))?;
            run.cpu += cpu;
        }
        Ok(run)
    }

    /// The same story is the likeliest to reach the same static. It is told with other luck, or with
    /// other settings too, and every third past is a plain seed.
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
