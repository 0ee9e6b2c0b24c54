//! Stores a signature's features in a bit each.
//!
//! A failure may have hundreds of features, but all of a campaign's come from its build's few
//! hundred probes and faults.

use reprise_driver::triage::FailureFeatures;
use serde::{Deserialize, Serialize};

/// Features that first appear after this many others are not kept. That blunts grouping a little,
/// and bounds a row at 256 bytes whatever a build says.
const FEATURES_MAX: usize = 2048;

/// The features that a campaign has seen. Each keeps its place for good.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct FeatureDictionary {
    /// Each feature and its place, by feature.
    places: Vec<(u16, u16)>,
}

impl FeatureDictionary {
    pub fn encode(&mut self, features: &FailureFeatures) -> Vec<u8> {
        let mut bits = Vec::new();
        for place in features.numbers().iter().filter_map(|&feature| self.place(feature)) {
            bits.resize(bits.len().max(place / 8 + 1), 0);
            bits[place / 8] |= 1 << (place % 8);
        }
        bits
    }

    pub fn decode(&self, bits: &[u8]) -> FailureFeatures {
        let is_set = |place: u16| {
            bits.get(usize::from(place / 8)).is_some_and(|byte| byte & 1 << (place % 8) != 0)
        };
        let mut features: Vec<_> =
            self.places.iter().filter(|it| is_set(it.1)).map(|it| it.0).collect();
        features.shrink_to_fit();
        FailureFeatures::from_numbers(features)
    }

    fn place(&mut self, feature: u16) -> Option<usize> {
        let next = self.places.len();
        match self.places.binary_search_by_key(&feature, |it| it.0) {
            Ok(index) => Some(self.places[index].1.into()),
            Err(index) => (next < FEATURES_MAX).then(|| {
                self.places.insert(index, (feature, next as u16));
                next
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn features_come_back_the_same_however_the_alphabet_has_grown() {
        let mut dictionary = FeatureDictionary::default();
        let all = [vec![900, 7], vec![], (0..300).collect(), vec![7, 65_535]]
            .map(FailureFeatures::from_numbers);
        let encoded = all.each_ref().map(|features| dictionary.encode(features));
        assert_eq!(encoded.each_ref().map(Vec::len), [1, 0, 38, 38]);
        assert_eq!(encoded.map(|bits| dictionary.decode(&bits)), all);
    }
}
