//! What an expedition has done. See `docs/guided-search.md`.

use crate::{FaultEffect, Outcome, Span, TraceHash};
use serde::{Deserialize, Serialize};

/// The runs of one guided seed so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logbook {
    /// How many there have been.
    pub runs: u64,
    /// The hash of the latest.
    pub latest: TraceHash,
    /// Whether there will be no more: one has failed, or the expedition has used up its events.
    pub ended: bool,
    /// Their sum, with one entry in `faults` for each kind. A violation is the latest run's.
    pub sum: Outcome,
}

impl Default for Logbook {
    fn default() -> Logbook {
        let sum = Outcome {
            trace_hash: TraceHash(0),
            events: 0,
            simulated: Span::ZERO,
            violation: None,
            ignored: None,
            stats: Default::default(),
            probe_hits: Vec::new(),
            probe_last_hit: Vec::new(),
            faults: Vec::new(),
        };
        Logbook { runs: 0, latest: TraceHash(0), ended: false, sum }
    }
}

impl Logbook {
    /// Adds a run, apart from any violation.
    pub fn add(&mut self, run: &Outcome) {
        (self.runs, self.latest) = (self.runs + 1, run.trace_hash);
        let sum = &mut self.sum;
        sum.trace_hash.0 = sum.trace_hash.0.rotate_left(1) ^ run.trace_hash.0;
        sum.events += run.events;
        sum.ignored = sum.ignored.take().or_else(|| run.ignored.clone());
        sum.simulated += run.simulated;
        for (name, &count) in &run.stats {
            let total = sum.stats.entry(name.clone()).or_default();
            *total = total.saturating_add(count);
        }
        sum.probe_hits.resize(run.probe_hits.len(), 0);
        for (total, &hits) in sum.probe_hits.iter_mut().zip(&run.probe_hits) {
            *total = total.saturating_add(hits);
        }
        for fault in run.faults.iter().filter(|fault| fault.count > 0) {
            match sum.faults.iter_mut().find(|total| total.kind == fault.kind) {
                Some(total) => total.count = total.count.saturating_add(fault.count),
                None => sum.faults.push(FaultEffect::clone(fault)),
            }
        }
    }
}
