//! The failing seeds of one class, and which of them stand out.

use crate::signature::{Mark, Marks};
use reprise_plan::Seed;
use std::collections::{BTreeMap, BTreeSet};

/// Members that could not be examined, after which a class no longer has first claim.
const ATTEMPTS_MAX: usize = 3;
/// Members less unusual than this are not worth examining.
const NOVELTY_MIN: f64 = 0.5;

#[derive(Debug, Default)]
pub(super) struct Flood {
    members: BTreeMap<Seed, Marks>,
    /// How many members have each mark.
    counts: BTreeMap<Mark, usize>,
    taken: BTreeSet<Seed>,
    given_up: BTreeSet<Seed>,
}

impl Flood {
    pub fn add(&mut self, seed: Seed, marks: Marks) {
        if !self.members.contains_key(&seed) {
            marks.0.iter().for_each(|&mark| *self.counts.entry(mark).or_default() += 1);
            self.members.insert(seed, marks);
        }
    }

    /// Notes that a seed, if it is a member, is being examined.
    pub fn take(&mut self, seed: Seed) {
        if self.members.contains_key(&seed) {
            self.taken.insert(seed);
        }
    }

    pub fn give_up(&mut self, seed: Seed) {
        if self.taken.contains(&seed) {
            self.given_up.insert(seed);
        }
    }

    pub fn is_unexamined(&self) -> bool {
        self.taken.len() == self.given_up.len() && self.taken.len() < ATTEMPTS_MAX
    }

    /// The member that is furthest from both the flood and those already taken, with its novelty.
    ///
    /// Having a rare mark is surprising, and so is lacking a usual one. Each taken member that was
    /// surprising in the same way makes that less so.
    pub fn most_unusual(&self) -> Option<(f64, Seed)> {
        let mut untaken = self.members.iter().filter(|(seed, _)| !self.taken.contains(seed));
        if self.is_unexamined() {
            return untaken.next().map(|(&seed, _)| (f64::INFINITY, seed));
        }
        let mut lacking_all = 0.0;
        let mut having = BTreeMap::new();
        for (&mark, &count) in &self.counts {
            let taken = self.taken.iter().filter(|seed| self.members[seed].contains(mark)).count();
            let surprise = |count: usize, taken: usize| {
                let share = (count + 1) as f64 / (self.members.len() + 1) as f64;
                -share.ln() / ((taken + 1) * (taken + 1)) as f64
            };
            let lacking = 2.0 * surprise(self.members.len() - count, self.taken.len() - taken);
            lacking_all += lacking;
            having.insert(mark, surprise(count, taken) - lacking);
        }
        let novelty =
            |marks: &Marks| lacking_all + marks.0.iter().map(|it| having[it]).sum::<f64>();
        untaken
            .map(|(&seed, marks)| (novelty(marks), seed))
            .filter(|&(novelty, _)| novelty >= NOVELTY_MIN)
            .max_by(|a, b| a.0.total_cmp(&b.0))
    }

    /// Every member, with the home of the examined member that it most resembles, if there is any.
    pub fn assign(&self, homes: &BTreeMap<Seed, usize>) -> Vec<(Seed, Option<usize>)> {
        let examined: Vec<_> = homes
            .iter()
            .filter_map(|(seed, &home)| Some((self.members.get(seed)?, home)))
            .collect();
        let only_home = examined.iter().all(|&(_, home)| home == examined[0].1);
        let candidates = if only_home { &examined[..examined.len().min(1)] } else { &examined };
        let nearest = |marks: &Marks| {
            let distance = |other: &Marks| {
                let shared = marks.0.iter().filter(|&&mark| other.contains(mark)).count();
                marks.0.len() + other.0.len() - 2 * shared
            };
            candidates.iter().min_by_key(|(other, _)| distance(other)).map(|&(_, home)| home)
        };
        let home = |seed, marks| homes.get(seed).copied().or_else(|| nearest(marks));
        self.members.iter().map(|(seed, marks)| (*seed, home(seed, marks))).collect()
    }
}
