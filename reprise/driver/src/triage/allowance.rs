//! A limit on the runs of one command, over all its builds, and the count of them so far.

use crate::runner::Run;
use crate::triage::TriageError;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

/// Stops the oracles that share it once their budget is spent, or the user has interrupted.
#[derive(Debug, Default)]
pub struct Allowance {
    budget: Option<Duration>,
    interrupted: Arc<AtomicBool>,
    runs: AtomicU64,
    micros: AtomicU64,
}

impl Allowance {
    /// It allows this much CPU time, until the flag is set.
    pub fn new(budget: Option<Duration>, interrupted: Arc<AtomicBool>) -> Allowance {
        Allowance { budget, interrupted, ..Allowance::default() }
    }

    /// The runs so far, and their CPU time.
    pub fn used(&self) -> (u64, Duration) {
        (self.runs.load(Relaxed), Duration::from_micros(self.micros.load(Relaxed)))
    }

    /// Makes a run, if one more is allowed.
    pub(super) fn spend(
        &self,
        run: impl FnOnce() -> Result<Run, TriageError>,
    ) -> Result<Run, TriageError> {
        if self.interrupted.load(Relaxed) || self.budget.is_some_and(|it| self.used().1 >= it) {
            return Err(TriageError::Stopped);
        }
        let run = run()?;
        self.runs.fetch_add(1, Relaxed);
        self.micros.fetch_add(run.cpu.as_micros() as u64, Relaxed);
        Ok(run)
    }
}
