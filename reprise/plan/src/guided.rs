//! One step of a guided search, as the driver requests it and the build reports it.

use crate::{NodeId, Plan, Span, TraceHash, Violation};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Each specialist's share of the CPU, by name, as a percentage of its base share.
pub type Shares = BTreeMap<String, u32>;

/// Where the next short run comes from.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SearchStep {
    /// The build makes a plan from what its process has learnt.
    Propose,
    /// Run a plan from the corpus, and compare the run with the fingerprint of an earlier one.
    Replay(Box<Plan>, Fingerprint),
    /// Mutate a plan from the corpus around a point of its run.
    Mutate(Box<Plan>, RunPoint),
    /// Run a precedent, which is the plan of an earlier bug or of a story, as far as the profile allows.
    Adopt(Box<Plan>),
    /// Run a variation of a precedent.
    Vary(Box<Plan>),
}

impl SearchStep {
    /// The plan that it starts from, if any.
    pub fn plan_mut(&mut self) -> Option<&mut Plan> {
        use SearchStep::*;
        match self {
            Propose => None,
            Replay(plan, _) | Mutate(plan, _) | Adopt(plan) | Vary(plan) => Some(plan),
        }
    }
}

/// A time in a run, and a node that was active then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunPoint {
    /// The time.
    pub at: Span,
    /// The node.
    pub node: NodeId,
}

/// A few bits of a run's trace hash, sampled at regular intervals. Where the fingerprints of one
/// plan on two builds first differ is where the edit between those builds first made a difference.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub String);

/// Where a run showed one feature, in words that only a build reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting(pub String);

/// What another process's run has shown, so that this one can go on from there without making it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lesson {
    /// The JSON of its plan.
    pub plan: String,
    /// Its new features.
    pub sightings: Vec<Sighting>,
    /// About how many runs have shown each of those.
    pub runs: u64,
}

/// What a search process is told of the hunt's others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct News {
    /// All cores together have made about so many runs since this process began.
    pub hunt_runs: u32,
    /// Some that it has not been told yet.
    pub lessons: Vec<Lesson>,
    /// The failures that the hunt has had and that a run may go past, each with how often.
    pub found: Vec<(crate::IgnoredSymptom, u64)>,
}

/// What a short run showed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuidedRun {
    /// The hash of its trace.
    pub trace_hash: TraceHash,
    /// The number of its events.
    pub events: u64,
    /// How it failed, although it was given the profile's whole time to recover.
    pub violation: Option<Violation>,
    /// Whether it met a violation that its plan says to ignore.
    pub ignored: bool,
    /// The symptoms of those violations. A build of an earlier version does not say.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ignored_symptoms: Vec<crate::IgnoredSymptom>,
    /// See [`Outcome::cut_short`](crate::Outcome::cut_short).
    #[serde(default)]
    pub cut_short: bool,
    /// The features that were new to the build's process. The top 8 bits tell their kind.
    pub features: Vec<u64>,
    /// Where it showed the most telling of those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sightings: Vec<Sighting>,
    /// The run's fingerprint.
    pub fingerprint: Fingerprint,
    /// Whether a replayed plan had to be altered to fit this build and profile.
    pub repaired: bool,
    /// Where a replayed run first differed from its earlier fingerprint.
    pub diverged: Option<RunPoint>,
    /// The hits of each probe, in the catalog's order.
    pub probe_hits: Vec<u32>,
    /// Each kind of fault that made a difference, and how often it did.
    pub faults: Vec<(String, u32)>,
    /// Its statistics that are [coverage](crate::Catalog::is_coverage).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stats: Vec<(String, u64)>,
    /// The search's shares, which are sent only now and then.
    pub shares: Option<Shares>,
}
