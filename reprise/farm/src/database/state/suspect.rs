//! Seeds that workers could not finish, as when a run is over their limit on time or memory.
//!
//! Such a seed is issued again by itself, to another worker if there is one. After a few attempts
//! it gets a result of its own, which is neither a pass nor a bug, and its campaign goes on.

use reprise_plan::{Failure, Seed, Violation};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A seed or a job is given up after three failures, or nine lost workers.
pub const PENALTY_MAX: u32 = 9;
pub const FAILURE_PENALTY: u32 = 3;

const SYMPTOM: &str = "no worker could finish the run";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Suspect {
    /// Grows with each failed attempt.
    pub penalty: u32,
    /// The workers that have said that they could not finish it.
    pub failed_on: BTreeSet<i64>,
}

impl Suspect {
    /// Whether it may be what kills its workers. So may any seed that dies with it each time, and so
    /// no worker is given two of these.
    pub fn may_kill(&self) -> bool {
        self.failed_on.is_empty() && self.penalty >= 2
    }

    /// Whether it should wait for another of the `workers` that can run its build.
    pub fn avoids(&self, worker: i64, workers: u64) -> bool {
        self.failed_on.contains(&worker) && (self.failed_on.len() as u64) < workers
    }
}

/// The result of a seed or a short run that was given up.
pub fn unfinished_run(seed: Seed, why: &str) -> Failure {
    let summary = format!(
        "Seed {seed} has no verdict: {why}. Replay it on your own machine, or give workers more \
         memory or a longer --run-limit."
    );
    Violation::new(Violation::UNSUPPORTED, SYMPTOM, summary).into()
}

pub fn is_unfinished_run(failure: &Failure) -> bool {
    failure.property == Violation::UNSUPPORTED && failure.symptom == SYMPTOM
}
