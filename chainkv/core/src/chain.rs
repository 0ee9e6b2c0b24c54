//! Names for processes, epochs, log positions and chains.

use alloc::vec::Vec;
use core::fmt;
use reprise_host::NodeId;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

/// The number of replicas.
pub const NODES: usize = 5;

/// The shortest chain and the smallest quorum, so that every quorum meets every chain.
pub(crate) const MAJORITY: usize = NODES / 2 + 1;

pub(crate) fn all_nodes() -> impl Iterator<Item = NodeId> {
    (0..NODES as u8).map(NodeId)
}

/// A set of nodes.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSet(u8);

impl NodeSet {
    pub(crate) fn contains(self, node: NodeId) -> bool {
        self.0 & (1 << node.0) != 0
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
        NodeSet(nodes.into_iter().fold(0, |bits, node| bits | 1 << node.0))
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// Names one life of one process. It is random, because a disk or a clock can go back in time.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BootId(#[serde(with = "postcard::fixint::le")] pub u64);

/// The first four digits, which are enough to follow a trace.
impl fmt::Debug for BootId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04x}", self.0 >> 48)
    }
}

/// Names one attempt to form a chain.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    /// One more than any that the proposer knew of.
    pub counter: u64,
    /// Keeps epochs distinct even if the proposer's disk forgets one.
    pub proposer: BootId,
}

impl fmt::Debug for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "e{}.{:?}", self.counter, self.proposer)
    }
}

/// Names one log entry, and with it all those before. A log's *rank* is its last position.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The epoch whose head wrote the entry.
    pub epoch: Epoch,
    /// Its place in the log. The first entry is 1.
    pub index: u64,
}

impl fmt::Debug for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}#{}", self.epoch, self.index)
    }
}

/// One process in a chain or a quorum.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its machine.
    #[serde(deserialize_with = "known_node")]
    pub node: NodeId,
    /// Its life.
    pub boot: BootId,
}

impl fmt::Debug for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:?}", self.node, self.boot)
    }
}

/// The processes through which one epoch's writes pass.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    /// The epoch.
    pub epoch: Epoch,
    /// Head first, tail last.
    #[serde(deserialize_with = "some_members")]
    pub members: Vec<Member>,
}

impl Chain {
    pub(crate) fn route(&self) -> Route {
        let (head, tail) = (self.members[0], self.members[self.members.len() - 1]);
        Route { epoch: self.epoch, head: head.node, tail: tail.node }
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The chain's epoch.
    pub epoch: Epoch,
    /// Takes writes.
    #[serde(deserialize_with = "known_node")]
    pub head: NodeId,
    /// Takes reads, and answers everything.
    #[serde(deserialize_with = "known_node")]
    pub tail: NodeId,
}

/// Node numbers index tables, so one that is out of range does not decode.
pub(crate) fn known_node<'de, D: Deserializer<'de>>(from: D) -> Result<NodeId, D::Error> {
    let node = Some(NodeId::deserialize(from)?).filter(|node| node.index() < NODES);
    node.ok_or_else(|| D::Error::custom("no such node"))
}

fn some_members<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Member>, D::Error> {
    let members = Some(Vec::deserialize(from)?).filter(|all| (1..=NODES).contains(&all.len()));
    members.ok_or_else(|| D::Error::custom("no such chain"))
}
