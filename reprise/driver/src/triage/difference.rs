//! What makes two failures the same bug, for shrinking, hardening, rechecks and `verify` alike.
//!
//! They must have the same failure type, and be reported in much the same words. Shrinking,
//! `verify` and a finding's variations make many runs, and so can also learn which probes the bug
//! needs. That only ever tells more failures apart.

use crate::triage::{FailureType, Wording};
use reprise_plan::Failure;

/// What tells a failure from the bug in question.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Difference {
    /// It has another symptom, or breaks another property.
    Symptom,
    /// The check reports it in other words.
    Wording,
    /// It does not hit this probe, which the bug in question does.
    Probe(String),
}

impl Difference {
    /// `None` if nothing in the two failures shows `other` to be another bug than `known`.
    pub fn between(known: &Failure, other: &Failure) -> Option<Difference> {
        Difference::all_between(known, other).next()
    }

    pub(crate) fn all_between(
        known: &Failure,
        other: &Failure,
    ) -> impl Iterator<Item = Difference> {
        let symptom = !FailureType::of(known).covers(&FailureType::of(other));
        let wording = Wording::of(known).differs_from(&Wording::of(other));
        symptom
            .then_some(Difference::Symptom)
            .into_iter()
            .chain(wording.then_some(Difference::Wording))
    }
}

/// Whether a run failed, and by the same bug as `known`.
pub(crate) fn shows(known: &Failure, failure: &Option<Failure>) -> bool {
    failure.as_ref().is_some_and(|failure| Difference::between(known, failure).is_none())
}
