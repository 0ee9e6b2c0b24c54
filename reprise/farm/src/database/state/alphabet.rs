//! Stores a signature's marks in a bit each.
//!
//! A failure may have hundreds of marks, but all of a campaign's come from its build's few hundred
//! probes and faults.

use reprise_driver::triage::Marks;
use serde::{Deserialize, Serialize};

/// Marks that first appear after this many others are not kept. That blunts grouping a little,
/// and bounds a row at 256 bytes whatever a build says.
const MARKS_MAX: usize = 2048;

/// The marks that a campaign has seen. Each keeps its place for good.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Alphabet {
    /// Each mark and its place, by mark.
    places: Vec<(u16, u16)>,
}

impl Alphabet {
    pub fn encode(&mut self, marks: &Marks) -> Vec<u8> {
        let mut bits = Vec::new();
        for place in marks.numbers().iter().filter_map(|&mark| self.place(mark)) {
            bits.resize(bits.len().max(place / 8 + 1), 0);
            bits[place / 8] |= 1 << (place % 8);
        }
        bits
    }

    pub fn decode(&self, bits: &[u8]) -> Marks {
        let is_set = |place: u16| {
            bits.get(usize::from(place / 8)).is_some_and(|byte| byte & 1 << (place % 8) != 0)
        };
        let mut marks: Vec<_> =
            self.places.iter().filter(|it| is_set(it.1)).map(|it| it.0).collect();
        marks.shrink_to_fit();
        Marks::from_numbers(marks)
    }

    fn place(&mut self, mark: u16) -> Option<usize> {
        let next = self.places.len();
        match self.places.binary_search_by_key(&mark, |it| it.0) {
            Ok(index) => Some(self.places[index].1.into()),
            Err(index) => (next < MARKS_MAX).then(|| {
                self.places.insert(index, (mark, next as u16));
                next
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_come_back_the_same_however_the_alphabet_has_grown() {
        let mut alphabet = Alphabet::default();
        let all =
            [vec![900, 7], vec![], (0..300).collect(), vec![7, 65_535]].map(Marks::from_numbers);
        let encoded = all.each_ref().map(|marks| alphabet.encode(marks));
        assert_eq!(encoded.each_ref().map(Vec::len), [1, 0, 38, 38]);
        assert_eq!(encoded.map(|bits| alphabet.decode(&bits)), all);
    }
}
