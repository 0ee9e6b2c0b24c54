//! How a guided search's discoveries have grown with its runs, which tells whether it still makes any.

use serde::{Deserialize, Serialize};

/// A shorter search says nothing about its trend.
const RUNS_MIN: u64 = 256;

/// Some short runs, and how many of them showed a feature that the corpus lacked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Discoveries {
    /// The runs.
    pub runs: u64,
    /// Those that were new.
    pub new: u64,
}

/// The sums that a search has passed. Each has half as many runs again as the one before, so there are few.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestones(Vec<Discoveries>);

impl Milestones {
    /// Whether the search has passed none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Goes on with those of a `later` part of the search, which took the sum from `before` to `after`.
    pub(crate) fn add(&mut self, later: &Milestones, [before, after]: [Discoveries; 2]) {
        let from_start = |own: &Discoveries| Discoveries {
            runs: before.runs.saturating_add(own.runs),
            new: before.new.saturating_add(own.new),
        };
        for sum in later.0.iter().map(from_start).chain([after]) {
            let last = self.0.last().map_or(0, |last| last.runs);
            if sum.runs >= RUNS_MIN && sum.runs.saturating_sub(last) > last / 2 {
                self.0.push(sum);
            }
        }
    }

    /// The end of a search that has come to `all`: a third of its runs or more, unless it is too short.
    pub fn latest_part(&self, all: Discoveries) -> Option<Discoveries> {
        let start = self.0.iter().rfind(|sum| sum.runs <= all.runs - all.runs / 3)?;
        Some(Discoveries { runs: all.runs - start.runs, new: all.new.saturating_sub(start.new) })
    }
}

#[test]
fn the_latest_part_of_a_search_is_the_same_however_its_results_are_summed() {
    use crate::{Totals, Yield};
    let piece = |number: u64| {
        let mut totals = Totals::default();
        totals.guided.runs = 100;
        let new_plans = u64::from(number < 300);
        totals.specialists.insert("any".into(), Yield { new_plans, ..Yield::default() });
        totals
    };
    let sum = |parts: &mut dyn Iterator<Item = Totals>| {
        let mut sum = Totals::default();
        parts.for_each(|part| sum.add(&part));
        sum
    };
    let latest = |totals: Totals| totals.milestones.latest_part(totals.discoveries());
    assert_eq!(latest(sum(&mut (0..2).map(piece))), None);
    assert!(latest(sum(&mut (0..300).map(piece))).is_some_and(|part| part.new * 100 == part.runs));
    let in_tens = (0..10).map(|tenth| sum(&mut (tenth * 100..(tenth + 1) * 100).map(piece)));
    for whole in [sum(&mut (0..1000).map(piece)), sum(&mut { in_tens })] {
        assert!(whole.milestones.0.len() < 16);
        assert!(latest(whole).is_some_and(|part| part.new == 0 && part.runs > 33_000));
    }
}
