//! Giving a seed's two processes different beginnings.
//!
//! A cache in a static keeps what its process's first run put there. Two processes that began with
//! the same seed, or with seeds that are alike, then agree for ever, and both are wrong.

use super::check::Check;
use super::{Input, RunError};
use reprise_plan::Seed;
use reprise_plan::protocol::Tracing;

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
            match self.runner.attempt(slot, &other_run, Tracing::Off, &mut |_| Ok(())) {
                Err(RunError::Invalid(_)) => {}
                attempt => self.spend(attempt?.run.cpu),
            }
        }
        Ok(())
    }
}
