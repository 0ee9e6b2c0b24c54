//! Choosing the failures of a finding that are worth running on the next build.
//!
//! A rare bug may hide among a common bug's failures, if both have one symptom. Nothing short of a
//! fix tells them apart for certain, but the rare bug's runs tend to be the unusual ones.

use crate::triage::signature::{FailureFeature, FailureFeatures, FeatureKind};
use reprise_plan::Seed;
use std::collections::HashMap;

/// The most failures in a sample.
pub const SAMPLE_MAX: usize = 64;
/// The sample is chosen among this many of the most unusual failures.
const CANDIDATES_MAX: usize = 512;
/// One place in this many goes to the next failure in order of seeds, however ordinary it is.
const PLACES_PER_ORDINARY: usize = 4;

/// Up to [`SAMPLE_MAX`] of some failures with one symptom, in an order that puts unusual ones
/// first, and puts apart those that are unusual in the same way.
pub fn varied_sample<'a>(
    failures: impl Iterator<Item = (Seed, &'a FailureFeatures)> + Clone,
) -> Vec<Seed> {
    let mut surprise = Surprise::of(failures.clone().map(|(_, features)| features));
    let mut candidates: Vec<_> = failures.clone().map(|it| (surprise.score(it.1), it)).collect();
    candidates.sort_by(|a, b| b.0.total_cmp(&a.0));
    candidates.truncate(CANDIDATES_MAX);

    let (mut sample, mut in_order) = (Vec::new(), failures);
    while sample.len() < SAMPLE_MAX {
        let is_left = |(seed, _): &(Seed, &FailureFeatures)| !sample.contains(seed);
        let next = if (sample.len() + 1).is_multiple_of(PLACES_PER_ORDINARY) {
            in_order.find(is_left)
        } else {
            let left = candidates.iter().map(|&(_, failure)| failure).filter(is_left);
            let scored = left.map(|failure| (surprise.score(failure.1), failure));
            scored.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, failure)| failure)
        };
        let Some((seed, features)) = next else { break };
        sample.push(seed);
        surprise.discount(features);
    }
    sample
}

/// For each feature, how surprising it is that a failure has it, and that a failure lacks it: the
/// negative logarithm of the share of failures that do the same.
struct Surprise(HashMap<FailureFeature, [f64; 2]>);

impl Surprise {
    fn of<'a>(failures: impl Iterator<Item = &'a FailureFeatures>) -> Surprise {
        let (mut counts, mut total) = (HashMap::<FailureFeature, f64>::new(), 0.0);
        for features in failures {
            total += 1.0;
            features.0.iter().for_each(|&feature| *counts.entry(feature).or_default() += 1.0);
        }
        let surprises = counts.into_iter().map(|(feature, count)| {
            let [having, lacking] = [count, total - count].map(|it| (total / it.max(1.0)).ln());
            // What happened at some time in a long run is mostly chance, but its absence is not.
            let having = if feature.kind() == FeatureKind::Ever { 0.0 } else { having };
            // Squared, so that one great surprise outweighs many small ones.
            (feature, [having * having, lacking * lacking])
        });
        Surprise(surprises.collect())
    }

    /// A failure's total surprise, less that of a failure with no features.
    fn score(&self, features: &FailureFeatures) -> f64 {
        features
            .0
            .iter()
            .map(|feature| self.0[feature])
            .map(|[having, lacking]| having - lacking)
            .sum()
    }

    /// Makes it less surprising to be like a failure that has been chosen.
    fn discount(&mut self, chosen: &FailureFeatures) {
        for (&feature, [having, lacking]) in &mut self.0 {
            *(if chosen.contains(feature) { having } else { lacking }) /= 2.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_that_lacks_what_a_thousand_others_have_comes_first() {
        let features = |seed: u16| {
            let noise = (0..20).filter(|bit| seed.wrapping_mul(40_503) >> (bit % 16) & 1 == 1);
            FailureFeatures::from_numbers(noise.chain((seed != 777).then_some(100)).collect())
        };
        let failures: Vec<_> = (0..1_000).map(|seed| (Seed(seed.into()), features(seed))).collect();
        let sample = varied_sample(failures.iter().map(|(seed, features)| (*seed, features)));
        assert_eq!((sample[0], sample[3], sample.len()), (Seed(777), Seed(0), SAMPLE_MAX));
    }

    #[test]
    fn a_few_failures_are_all_in_the_sample_once() {
        let features = FailureFeatures::default();
        let mut sample = varied_sample((0..9).map(|seed| (Seed(seed), &features)));
        sample.sort();
        assert_eq!(sample, Vec::from_iter((0..9).map(Seed)));
    }
}
