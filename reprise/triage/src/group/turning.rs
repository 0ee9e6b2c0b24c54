//! Which symptoms are one bug's, judged by how the variations of their plans end.
//!
//! A common bug wakes under any plan, so it proves nothing that one symptom's plans turn into
//! another. Two are joined if each turns into the other, or if one turns into the other more often
//! than seeds would. In doubt they stay apart: a finding too many costs minutes, and a bug that is
//! hidden in another's finding costs a release.

use super::cluster::{components, likeness};
use super::flood::Flood;
use super::laws::{self, Laws};
use crate::{Cause, Class, Sample};
use std::collections::BTreeMap;

/// A strain turns into another if this share of its variations do, and at least two.
const TURNING_MIN: f64 = 0.01;
/// With this many samples, that must hold without the one that turns most.
const SAMPLES_TO_SPARE_ONE: usize = 3;
/// A variation is allowed the chances of this much of a seed, and of so many times its own length.
/// It has had all the dull parts cut out.
const WORTH: (f64, f64) = (0.75, 3.0);
/// A bug swamps a class if its hazard, times how much commoner it is, comes to this.
const SWAMPING: f64 = 10.0;
/// The kinds of fault that many bugs need, and that the shrinker puts in the place of others.
const PLAIN_FAULTS: [&str; 4] = ["crash", "power_loss", "pause", "partition"];

/// Samples of one class that seem to have one cause.
pub(super) struct Strain<'a> {
    pub class: Class,
    pub samples: Vec<&'a Sample>,
    pub cause: Cause,
    /// Whether they keep the laws of their class.
    pub is_lawful: bool,
}

/// All that a campaign knows of its strains, which are named by their places.
pub(super) struct Evidence<'a> {
    pub strains: &'a [Strain<'a>],
    pub floods: &'a BTreeMap<Class, Flood>,
    pub laws: &'a BTreeMap<Class, Laws>,
    pub seeds_checked: u64,
}

impl Evidence<'_> {
    /// The sets of strains that are one bug's.
    pub fn bugs(&self) -> Vec<Vec<usize>> {
        let all = || 0..self.strains.len();
        let turned: Vec<Vec<_>> =
            all().map(|from| all().map(|to| self.turned(from, to)).collect()).collect();
        let are_twins = |a: usize, b: usize| match (turned[a][b], turned[b][a]) {
            (None, None) => false,
            (Some(_), Some(_)) => true,
            _ => self.strains[a].shares_an_uncommon_fault(&self.strains[b]),
        };
        let twins = components(all().collect(), are_twins);
        let mut seeds_of_bug = vec![0; self.strains.len()];
        for bug in &twins {
            let seeds = bug.iter().map(|&strain| self.seeds(strain)).sum();
            bug.iter().for_each(|&strain| seeds_of_bug[strain] = seeds);
        }

        // Each follows only its strongest lead, so that it cannot be a bridge between two bugs.
        let lead = |from: usize| {
            let swamps = |seeds: usize| {
                self.hazard(seeds) * seeds as f64 >= SWAMPING * self.seeds(from) as f64
            };
            let leads = all().filter(|&to| !swamps(seeds_of_bug[to])).filter_map(|to| {
                let by_chance = self.strains[from].worth() * self.hazard(self.seeds(to));
                Some((turned[from][to]? as f64 / by_chance, to))
            });
            let strongest = leads.max_by(|a, b| a.0.total_cmp(&b.0));
            strongest.filter(|&(times_chance, _)| times_chance >= 1.0).map(|(_, to)| to)
        };
        let leads: Vec<_> = all().map(lead).collect();
        components(all().collect(), |a, b| {
            are_twins(a, b) || leads[a] == Some(b) || leads[b] == Some(a)
        })
    }

    /// How many variations of one strain's plans failed as another, if that is enough to count.
    fn turned(&self, from: usize, to: usize) -> Option<usize> {
        let (strain, class) = (&self.strains[from], &self.strains[to].class);
        let tally = |sample: &&Sample| {
            let ends = sample.variations.failed.iter().filter(|(its, _)| its == class);
            (ends.map(|(_, count)| count).sum::<usize>(), sample.variations.tried)
        };
        let sum = |tallies: &[(usize, usize)]| {
            tallies.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1))
        };
        let mut tallies: Vec<_> = strain.samples.iter().map(tally).collect();
        let (all_turned, _) = sum(&tallies);
        // Two bugs can share a class. One sample of the other's must not take the whole class with it.
        if tallies.len() >= SAMPLES_TO_SPARE_ONE {
            tallies.sort_unstable();
            tallies.pop();
        }
        let (turned, tried) = sum(&tallies);
        let counts = strain.class != *class
            && turned as f64 >= (tried as f64 * TURNING_MIN).max(2.0)
            && self.heir(class, &strain.cause) == Some(to)
            && self.laws.get(class).is_none_or(|laws| strain.approaches(laws));
        counts.then_some(all_turned)
    }

    /// The strain to which a variation that fails in this way is put down. It is far likelier the
    /// flood's than a dissenter's.
    fn heir(&self, class: &Class, cause: &Cause) -> Option<usize> {
        let strains = self.strains.iter().enumerate();
        let lawful = strains.filter(|(_, it)| it.class == *class && it.is_lawful);
        lawful.max_by_key(|(_, it)| likeness(cause, &it.cause)).map(|(place, _)| place)
    }

    fn seeds(&self, strain: usize) -> usize {
        self.floods.get(&self.strains[strain].class).map_or(0, Flood::len)
    }

    /// How many times a whole seed meets a failure that ended so many.
    fn hazard(&self, seeds: usize) -> f64 {
        // Another failure may have ended a seed first, and about half of its run with it.
        let others = self.floods.values().map(Flood::len).sum::<usize>().saturating_sub(seeds);
        let chances = (self.seeds_checked as f64 - others as f64 / 2.0).max(seeds as f64);
        -(1.0 - seeds as f64 / (chances + 1.0)).ln()
    }
}

impl Strain<'_> {
    /// How many seeds would have the same chance to meet another bug as all its variations.
    fn worth(&self) -> f64 {
        let variations = self.samples.iter().map(|sample| &sample.variations);
        let each = |length_percent: u64| WORTH.0 + WORTH.1 * length_percent as f64 / 100.0;
        variations.map(|it| it.tried as f64 * each(it.length_percent)).sum()
    }

    fn shares_an_uncommon_fault(&self, other: &Strain<'_>) -> bool {
        let mut shared = self.cause.faults.intersection(&other.cause.faults);
        shared.any(|kind| !PLAIN_FAULTS.contains(&&**kind))
    }

    /// Whether most of its plans meet something that another class's laws demand.
    fn approaches(&self, laws: &Laws) -> bool {
        let near = self.samples.iter().filter(|sample| laws::are_approached(laws, &sample.marks));
        2 * near.count() > self.samples.len()
    }
}
