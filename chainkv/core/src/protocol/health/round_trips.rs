//! Compares the ten links between the nodes. A link is slow if it takes far longer than the slowest
//! link of the best chain of three. Of the sets of nodes with no slow link among them, all nodes
//! pick the same, and one that is not in it counts as slow.

use crate::NODES;
use crate::chain::{MAJORITY, NodeSet, all_nodes};
use core::cmp::Reverse;
use reprise_host::NodeId;

/// Each node's round trips in milliseconds, if it is a candidate for a chain. `None` stands for a
/// peer that it does not hear.
#[derive(Default)]
pub(super) struct RoundTrips([Option<[Option<u32>; NODES]>; NODES]);

impl RoundTrips {
    pub(super) fn add(&mut self, node: NodeId, hears: NodeSet, round_trips_ms: [u32; NODES]) {
        let to = |peer: usize| hears.contains(NodeId(peer as u8)).then_some(round_trips_ms[peer]);
        self.0[node.index()] = Some(core::array::from_fn(to));
    }

    /// Both ends must have found a link slow, so one late heartbeat counts for nothing.
    fn round_trip(&self, one: NodeId, other: NodeId) -> Option<u32> {
        let as_seen = |by: NodeId, to: NodeId| self.0[by.index()]?[to.index()];
        Some(as_seen(one, other)?.min(as_seen(other, one)?))
    }

    /// The longest round trip of each set of nodes that could be a chain.
    fn longest_of_chains(&self) -> impl Iterator<Item = u32> {
        possible_chains().filter_map(|set| {
            pairs(set).try_fold(0, |longest, (one, other)| {
                Some(longest.max(self.round_trip(one, other)?))
            })
        })
    }

    /// Whether a slow link keeps `node` out of the best chain. `limit` gives the longest round trip
    /// that is not slow, from the usual one. Of two ends, a member of the `last` chain stays.
    pub(super) fn leave_out(
        &self,
        node: NodeId,
        last: NodeSet,
        limit: impl Fn(u32) -> u64,
    ) -> bool {
        let exceeds = |limit| {
            all_nodes()
                .filter_map(|peer| self.round_trip(node, peer))
                .any(|it| u64::from(it) > limit)
        };
        let usual = || self.longest_of_chains().min();
        let Some(limit) = exceeds(limit(0)).then(usual).flatten().map(limit) else { return false };
        let is_quick =
            |one, other| self.round_trip(one, other).is_some_and(|it| u64::from(it) <= limit);
        exceeds(limit) && best_chain(last, is_quick).is_some_and(|set| !set.contains(node))
    }
}

/// The largest set of nodes whose links are all good, and then the one with most of the `last` chain.
pub(super) fn best_chain(
    last: NodeSet,
    is_good: impl Fn(NodeId, NodeId) -> bool,
) -> Option<NodeSet> {
    let good = possible_chains().filter(|&set| pairs(set).all(|(one, other)| is_good(one, other)));
    good.min_by_key(|set| {
        Reverse((set.iter().count(), set.iter().filter(|&it| last.contains(it)).count()))
    })
}

fn possible_chains() -> impl Iterator<Item = NodeSet> {
    let sets = (0..1_u8 << NODES).filter(|bits| bits.count_ones() as usize >= MAJORITY);
    sets.map(|bits| all_nodes().filter(|node| bits >> node.0 & 1 == 1).collect())
}

fn pairs(set: NodeSet) -> impl Iterator<Item = (NodeId, NodeId)> {
    set.iter().flat_map(move |one| set.iter().filter(move |&it| one < it).map(move |it| (one, it)))
}
