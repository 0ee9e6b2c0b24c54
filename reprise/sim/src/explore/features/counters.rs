//! Compares nodes by the numbers in their descriptions, without knowing what any of them means.
//!
//! Terms, epochs and log indices differ in every run, but their order across the nodes does not. An
//! order that is seldom seen, such as the longest log on the node with the oldest epoch, is a rare
//! state that no probe need mark.

use crate::digest::hash_bytes;
use crate::luck::mix;
use reprise_plan::{NodeId, Span};

/// Any more of a description's numbers are ignored.
const COUNTERS_MAX: usize = 32;

/// The first number of a line, or of a part of it between commas, named by that part's first word.
#[derive(Clone, Copy)]
struct Counter {
    name: u64,
    value: u64,
    /// It was higher when last read.
    fell: bool,
}

/// A node's place among the others, by one counter.
#[derive(Debug, PartialEq)]
pub(super) struct Rank {
    name: u64,
    /// How many nodes are ahead of it, and whether any is behind.
    ahead: usize,
    leads_any: bool,
    fell: bool,
}

impl Rank {
    pub fn key(&self) -> u64 {
        mix(
            self.name,
            (self.ahead as u64) << 2 | u64::from(self.leads_any) << 1 | u64::from(self.fell),
        )
    }
}

/// Each node's counters, and when they were read. A node that is down keeps its last.
pub(super) struct Counters(Vec<(Span, Vec<Counter>)>);

impl Counters {
    pub fn new(nodes: u8) -> Counters {
        Counters(vec![(Span::ZERO, Vec::new()); nodes.into()])
    }

    pub fn read_at(&self, node: NodeId) -> Span {
        self.0[node.index()].0
    }

    pub fn read(&mut self, node: NodeId, at: Span, description: &str) {
        let before = &self.0[node.index()].1;
        let counter = |clause: &str| {
            let (words, rest) = clause.split_at(clause.find(|it: char| it.is_ascii_digit())?);
            let name = hash_bytes(words.trim_start().split([' ', ':']).next()?.as_bytes());
            let value = rest.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok()?;
            Some(Counter { name, value, fell: value_of(before, name) > Some(value) })
        };
        let counters =
            description.split(['\n', ',']).filter_map(counter).take(COUNTERS_MAX).collect();
        self.0[node.index()] = (at, counters);
    }

    pub fn ranks(&self, node: NodeId) -> Vec<Rank> {
        let rank = |&Counter { name, value, fell }| {
            let mut values = self.0.iter().filter_map(|(_, counters)| value_of(counters, name));
            let ahead = values.clone().filter(|&other| other > value).count();
            Rank { name, ahead, leads_any: values.any(|other| other < value), fell }
        };
        self.0[node.index()].1.iter().map(rank).collect()
    }
}

fn value_of(counters: &[Counter], name: u64) -> Option<u64> {
    counters.iter().find(|counter| counter.name == name).map(|counter| counter.value)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(descriptions: &[(u8, &str)]) -> Counters {
        let mut counters = Counters::new(3);
        descriptions.iter().for_each(|&(node, it)| counters.read(NodeId(node), Span::ZERO, it));
        counters
    }

    fn rank(name: &str, ahead: usize, leads_any: bool, fell: bool) -> Rank {
        Rank { name: hash_bytes(name.as_bytes()), ahead, leads_any, fell }
    }

    #[test]
    fn a_deposed_leader_has_the_oldest_term_and_the_longest_log() {
        let counters = read(&[
            (0, "role: Leader in term 2\nlog: 90, synced 80"),
            (1, "role: Leader in term 11\nlog: 85, synced 85"),
            (2, "role: Follower in term 11\nlog: 85, synced 70"),
        ]);
        let expected = [("role", 2, false), ("log", 0, true), ("synced", 1, true)];
        let expected = expected.map(|(name, ahead, leads)| rank(name, ahead, leads, false));
        assert_eq!(counters.ranks(NodeId(0)), expected);
    }

    #[test]
    fn a_number_that_goes_down_is_noticed() {
        let counters = read(&[(0, "promised: e7.3fa0"), (0, "promised: e5.9b21")]);
        assert_eq!(counters.ranks(NodeId(0)), [rank("promised", 0, false, true)]);
    }

    #[test]
    fn words_and_huge_numbers_are_no_counters() {
        let counters = read(&[(0, "chain: none\nnonce: 99999999999999999999999\né,\n")]);
        assert_eq!(counters.ranks(NodeId(0)), []);
    }
}
