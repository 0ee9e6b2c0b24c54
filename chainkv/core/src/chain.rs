//! Names for processes, epochs, log positions and chains.

use crate::NODES;
use crate::codec::{Decode, Encode, layout};
use alloc::vec::Vec;
use core::fmt;
use reprise_host::NodeId;

/// The shortest chain and the smallest quorum, so that every quorum meets every chain.
pub(crate) const MAJORITY: usize = NODES / 2 + 1;

pub(crate) fn all_nodes() -> impl Iterator<Item = NodeId> {
    (0..NODES as u8).map(NodeId)
}

/// A set of nodes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct NodeSet(u8);

layout!(struct NodeSet { 0 });

impl NodeSet {
    /// Whether the node is in it.
    pub fn contains(self, node: NodeId) -> bool {
        self.0.unbounded_shr(node.0.into()) & 1 != 0
    }

    pub(crate) fn insert(&mut self, node: NodeId) {
        self.0 |= 1 << node.0;
    }

    pub(crate) fn remove(&mut self, node: NodeId) {
        self.0 &= !(1 << node.0);
    }

    pub(crate) fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = NodeId> {
        all_nodes().filter(move |&node| self.contains(node))
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> NodeSet {
        let mut set = NodeSet(0);
        nodes.into_iter().for_each(|node| set.insert(node));
        set
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// Identifies one run of a node's process. It is random, because a disk or a clock can go back in
/// time.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BootId(pub u64);

/// At full width, since a varint would be longer.
impl Encode for BootId {
    #[inline]
    fn put(&self, buffer: &mut Vec<u8>) {
        self.0.to_le_bytes().put(buffer);
    }
}

impl Decode<'_> for BootId {
    #[inline]
    fn take(bytes: &mut &[u8]) -> Option<BootId> {
        Some(BootId(u64::from_le_bytes(*bytes.split_off(..8)?.as_array()?)))
    }
}

/// The first four digits, which are enough to follow a trace.
impl fmt::Debug for BootId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04x}", self.0 >> 48)
    }
}

/// Names one attempt to form a chain.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Epoch {
    /// One more than any that the proposer knew of.
    pub counter: u64,
    /// Keeps epochs distinct even if the proposer's disk forgets one.
    pub proposer: BootId,
}

layout!(struct Epoch { counter, proposer });

impl Epoch {
    /// An *era* is the upper half of the counter. Only a quorum with under three voters begins one.
    pub(crate) fn first_of_next_era(self) -> Epoch {
        Epoch { counter: (self.counter | u64::from(u32::MAX)) + 1, ..self }
    }
}

impl fmt::Debug for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "e{}.{:?}", self.counter, self.proposer)
    }
}

/// Identifies one log entry, and with it all those before. Logs are compared by their last
/// positions: first the epoch, then the index.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    /// The epoch whose head wrote the entry.
    pub epoch: Epoch,
    /// Its place in the log. The first entry is 1.
    pub index: u64,
}

layout!(struct Position { epoch, index });

impl fmt::Debug for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}#{}", self.epoch, self.index)
    }
}

/// One process in a chain or a quorum.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Member {
    /// Its machine.
    pub node: NodeId,
    /// Its boot ID.
    pub boot: BootId,
}

layout!(struct Member { node, boot });

impl fmt::Debug for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:?}", self.node, self.boot)
    }
}

/// The processes through which one epoch's writes pass.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chain {
    /// The epoch.
    pub epoch: Epoch,
    /// Head first, tail last.
    pub members: Vec<Member>,
    /// Whether three voters of that log's series picked the log that it began with.
    /// Formats before 5 did not record that.
    pub by_voters: bool,
}

layout!(struct Chain { epoch, members, by_voters } if |chain| (1..=NODES).contains(&chain.members.len()));

impl Chain {
    pub(crate) fn route(&self) -> Route {
        Route { epoch: self.epoch, head: self.members[0].node, tail: self.tail().node }
    }

    pub(crate) fn tail(&self) -> Member {
        self.members[self.members.len() - 1]
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().map(|member| member.node)
    }
}

impl fmt::Display for Chain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (place, node) in self.nodes().enumerate() {
            write!(f, "{}{node}", if place == 0 { "" } else { ">" })?;
        }
        Ok(())
    }
}

/// Where to send requests: the ends of a chain whose START has committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// The chain's epoch.
    pub epoch: Epoch,
    /// Takes writes.
    pub head: NodeId,
    /// Takes reads, and answers everything.
    pub tail: NodeId,
}

layout!(struct Route { epoch, head, tail });
