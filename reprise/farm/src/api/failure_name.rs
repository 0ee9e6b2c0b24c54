//! A failure in a few bytes, which get through where the whole of it may not.

use crate::api::{End, LeaseId, Piece};
use reprise_driver::triage::FailureType;
use reprise_plan::Seed;
use serde::{Deserialize, Serialize};

/// Says that a worker has seen a failure. Its campaign does not pass until that is accounted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureName {
    /// The lease under which it happened.
    pub lease: LeaseId,
    /// Its seed, or the ID of its plan.
    pub seed: Seed,
    /// A digest of its failure type. A repetition that differs has none, and this is 0.
    pub symptom: i64,
    /// Whether its campaign ignores that symptom, which a digest cannot tell.
    pub is_ignored: bool,
}

/// What a failure type is looked up by.
pub(crate) fn digest_of(failure_type: &FailureType) -> i64 {
    digest(&serde_json::to_vec(failure_type).expect("a failure type is plain data"))
}

/// A cryptographic hash of some bytes, cut to 64 bits.
pub(crate) fn digest(bytes: &[u8]) -> i64 {
    i64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("it has 32"))
}

impl Piece {
    /// The names of all that makes it [have a failure](Piece::has_failure).
    pub fn failure_names(&self, ignores: impl Fn(&FailureType) -> bool) -> Vec<FailureName> {
        let name = |seed, failure_type: Option<&FailureType>| FailureName {
            lease: self.lease,
            seed,
            symptom: failure_type.map_or(0, digest_of),
            is_ignored: failure_type.is_some_and(&ignores),
        };
        let runs = self.batch.failures.iter().map(|(seed, it)| name(*seed, Some(&it.failure_type)));
        let rechecks = self.batch.rechecks.iter().flat_map(|recheck| &recheck.remaining);
        let rechecks = rechecks.map(|it| name(it.seed, Some(&FailureType::of(&it.failure))));
        let repetition = match &self.end {
            Some(End::Repeated(it)) => it.plan.as_ref().map(|plan| name(plan.luck, None)),
            _ => None,
        };
        runs.chain(rechecks).chain(repetition).collect()
    }
}
