//! Which shrunk samples share a cause.

use crate::{Cause, Sample};

/// Causes at least this alike are taken for one bug.
const KIN: f64 = 0.8;

/// How alike two causes are, from 0 to 1, or `None` if they seem to be different bugs.
pub(super) fn kinship(a: &Cause, b: &Cause) -> Option<f64> {
    let shared = a.probes.intersection(&b.probes).count();
    let fewer = a.probes.len().min(b.probes.len());
    let likeness = (shared + 1) as f64 / (fewer + 1) as f64;
    (!a.classes.is_disjoint(&b.classes) && likeness >= KIN).then_some(likeness)
}

/// What some causes have in common, with every way in which they fail.
pub(super) fn common_cause<'a>(causes: impl Iterator<Item = &'a Cause>) -> Cause {
    let merge = |all: Cause, more: Cause| Cause {
        classes: &all.classes | &more.classes,
        probes: &all.probes & &more.probes,
        faults: &all.faults & &more.faults,
    };
    causes.cloned().reduce(merge).unwrap_or_default()
}

/// Sets of samples, by their places, in order of their first members.
pub(super) fn cluster(samples: &[&Sample]) -> Vec<Vec<usize>> {
    let mut clusters: Vec<Vec<usize>> = Vec::new();
    for (index, sample) in samples.iter().enumerate() {
        let is_kin = |members: &&mut Vec<usize>| {
            members.iter().any(|&other| kinship(&sample.cause, &samples[other].cause).is_some())
        };
        match clusters.iter_mut().find(is_kin) {
            Some(members) => members.push(index),
            None => clusters.push(vec![index]),
        }
    }
    clusters
}
