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

    /// Each set of nodes that could be a chain, with its longest round trip.
    fn chains(&self) -> impl Iterator<Item = (NodeSet, u32)> {
        let sets = (0..1_u8 << NODES).filter(|bits| bits.count_ones() as usize >= MAJORITY);
        sets.filter_map(|bits| {
            let set: NodeSet = all_nodes().filter(|node| bits >> node.0 & 1 == 1).collect();
            let mut pairs = set.iter().flat_map(|one| set.iter().map(move |other| (one, other)));
            let longest = pairs.try_fold(0, |longest, (one, other)| match one < other {
                true => Some(longest.max(self.round_trip(one, other)?)),
                false => Some(longest),
            });
            Some((set, longest?))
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
        let usual = || self.chains().map(|(_, longest)| longest).min();
        let Some(limit) = exceeds(limit(0)).then(usual).flatten().map(limit) else { return false };
        let quick = self.chains().filter(|&(_, longest)| u64::from(longest) <= limit);
        let best = quick.min_by_key(|(set, _)| {
            Reverse((set.iter().count(), set.iter().filter(|&it| last.contains(it)).count()))
        });
        exceeds(limit) && best.is_some_and(|(set, _)| !set.contains(node))
    }
}
