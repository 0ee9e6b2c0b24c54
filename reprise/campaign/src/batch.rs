//! Results on their way to the record.

use crate::{Recheck, Tally};
use rangemap::RangeSet;
use reprise_plan::{Catalog, Failure, Seed};
use reprise_runner::Run;
use reprise_triage::{Class, Sample, Signature};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Results that are recorded together or not at all, so that the statistics always describe
/// exactly the seeds on record.
#[derive(Debug, Default)]
pub struct Batch {
    /// The seeds that have a result. Those that are not among `failures` passed.
    pub(crate) checked: RangeSet<u64>,
    pub(crate) failures: Vec<(Seed, Signature)>,
    /// The first of those in each class.
    pub(crate) examples: BTreeMap<Class, Example>,
    /// What came of shrinking seeds of this batch or of earlier ones.
    pub examinations: Vec<Examination>,
    /// What became of other builds' findings.
    pub rechecks: Vec<Recheck>,
    /// What all this did and cost.
    pub tally: Tally,
}

/// A failing seed with its particulars, which speaks for its class until one is shrunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Example {
    /// The seed.
    pub seed: Seed,
    /// How it failed.
    pub failure: Failure,
    /// Whether a fresh process repeated that.
    pub replayed: bool,
}

/// What came of shrinking a failing seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Examination {
    /// The seed.
    pub seed: Seed,
    /// The shrunk failure, or why there is none.
    pub sample: Result<Sample, String>,
    /// Whether a fresh process repeated the shrunk failure.
    pub replayed: bool,
}

impl Batch {
    /// Adds a checked seed, which must be less than `u64::MAX` as every seed of a range is.
    pub fn add(&mut self, catalog: &Catalog, seed: Seed, run: Run) {
        assert!(!self.checked.contains(&seed.0), "seed {seed} was checked twice");
        self.checked.insert(seed.0..seed.0 + 1);
        self.tally.add_run(seed, &run);
        if let Some((signature, failure)) = Signature::of(catalog, &run).zip(run.failure) {
            let example = Example { seed, failure, replayed: run.replayed };
            self.examples.entry(signature.class.clone()).or_insert(example);
            self.failures.push((seed, signature));
        }
    }
}
