//! A batch: results of seeds, shrinks and rechecks that are written in one transaction.

use crate::{Goal, Recheck, Tally};
use rangemap::RangeSet;
use reprise_driver::runner::{Run, RunHash};
use reprise_driver::triage::{FailureType, ShrunkFailure, Signature};
use reprise_plan::{Catalog, Failure, Plan, Seed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Results that are recorded together or not at all, so that the statistics always describe
/// exactly the seeds on record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    /// The seeds that have a result. Those that are not among `failures` passed.
    #[serde(with = "crate::range::as_list")]
    pub checked: RangeSet<u64>,
    /// The seeds and short runs that failed, and how. A short run goes by its
    /// [ID](crate::guided::failure_id).
    pub failures: Vec<(Seed, Signature)>,
    /// The plans of the short runs among those, which no seed could give again.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub plans: BTreeMap<Seed, Plan>,
    /// The first of those in each failure type.
    #[serde(with = "as_pairs")]
    pub examples: BTreeMap<FailureType, Example>,
    /// What came of shrinking seeds of this batch or of earlier ones.
    pub analyses: Vec<Analysis>,
    /// What became of earlier findings.
    pub rechecks: Vec<Recheck>,
    /// What all this did and cost.
    pub tally: Tally,
}

/// The first failing seed of a failure type, with its details. It is shown until one is shrunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Example {
    /// The seed.
    pub seed: Seed,
    /// How it failed.
    pub failure: Failure,
    /// Whether a fresh process repeated that.
    pub replayed: bool,
    /// What a replay of the seed must give, if that is known.
    #[serde(default)]
    pub hash: Option<RunHash>,
}

impl Example {
    /// Becomes a later example if that is to be shown instead, and says whether it did. If a goal's
    /// runs are fixed, the lowest seed is shown, since the order of results depends on the number of jobs.
    pub(crate) fn give_way_to(&mut self, later: &Example, goal: &Goal) -> bool {
        let gives_way = goal.is_repeatable() && later.seed < self.seed;
        if gives_way {
            self.clone_from(later);
        }
        gives_way
    }
}

/// What came of shrinking a failing seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Analysis {
    /// The seed.
    pub seed: Seed,
    /// The shrunk failure, or why there is none.
    #[serde(rename = "sample")]
    pub shrunk: Result<ShrunkFailure, String>,
    /// Whether a fresh process repeated the shrunk failure.
    pub replayed: bool,
}

impl Analysis {
    /// A shrunk seed. `replay` is a check of the shrunk plan.
    pub fn shrunk(seed: Seed, shrunk: ShrunkFailure, replay: &Run) -> Analysis {
        let same =
            replay.failure.as_ref().map(FailureType::of) == Some(FailureType::of(&shrunk.failure));
        Analysis { seed, shrunk: Ok(shrunk), replayed: same && replay.replayed }
    }

    /// A seed that could not be shrunk.
    pub fn given_up(seed: Seed, why: impl ToString) -> Analysis {
        Analysis { seed, shrunk: Err(why.to_string()), replayed: false }
    }
}

impl Batch {
    /// Adds a checked seed, which must be less than `u64::MAX` as every seed of a range is.
    pub fn add(&mut self, catalog: &Catalog, seed: Seed, run: Run) {
        assert!(!self.checked.contains(&seed.0), "seed {seed} was checked twice");
        self.checked.insert(seed.0..seed.0 + 1);
        self.tally.add_run(seed, &run);
        self.add_failure(catalog, seed, run);
    }

    /// Adds a seed of a hunt with no reference seeds, once its short runs have all been made.
    pub fn add_guided_seed(&mut self, seed: Seed) {
        self.checked.insert(seed.0..seed.0 + 1);
        self.tally.totals.guided.seeds += 1;
    }

    /// Adds a short run that failed.
    pub fn add_guided_failure(&mut self, catalog: &Catalog, id: Seed, plan: Plan, run: Run) {
        assert!(run.failure.is_some() && self.plans.insert(id, plan).is_none());
        self.tally.totals.seeds_failed += 1;
        self.tally.totals.guided.failed += 1;
        self.add_failure(catalog, id, run);
    }

    fn add_failure(&mut self, catalog: &Catalog, seed: Seed, run: Run) {
        let hash = run.hash();
        if let Some((signature, failure)) = Signature::of(catalog, &run).zip(run.failure) {
            let example = Example { seed, failure, replayed: run.replayed, hash };
            self.examples.entry(signature.failure_type.clone()).or_insert(example);
            self.failures.push((seed, signature));
        }
    }

    /// Adds later results, of other seeds.
    pub fn append(&mut self, later: Batch) {
        self.checked.extend(later.checked);
        self.failures.extend(later.failures);
        self.plans.extend(later.plans);
        for (failure_type, example) in later.examples {
            self.examples.entry(failure_type).or_insert(example);
        }
        self.analyses.extend(later.analyses);
        self.rechecks.extend(later.rechecks);
        self.tally.add(&later.tally);
    }
}

/// JSON's keys can only be strings, and a failure type is not one.
mod as_pairs {
    use super::{BTreeMap, Deserialize, Example, FailureType};
    use serde::{Deserializer, Serializer};

    type Examples = BTreeMap<FailureType, Example>;

    pub fn serialize<S: Serializer>(examples: &Examples, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(examples)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Examples, D::Error> {
        Ok(Vec::<(FailureType, Example)>::deserialize(from)?.into_iter().collect())
    }
}
