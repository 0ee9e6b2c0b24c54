//! Resolves a fault's [`Target`] to a set of nodes.

use reprise_host::NodeId;
use reprise_plan::{Fault, Target};

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct NodeSet(u32);

impl NodeSet {
    pub fn contains(self, node: NodeId) -> bool {
        self.0 & 1 << node.0 != 0
    }

    /// Returns whether the node is new.
    pub fn insert(&mut self, node: NodeId) -> bool {
        let new = !self.contains(node);
        self.0 |= 1 << node.0;
        new
    }

    pub fn iter(self) -> impl Iterator<Item = NodeId> {
        (0..(u32::BITS - self.0.leading_zeros()) as u8)
            .map(NodeId)
            .filter(move |&node| self.contains(node))
    }

    pub fn without(self, other: NodeSet) -> NodeSet {
        NodeSet(self.0 & !other.0)
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    /// The node, if there is just one.
    pub fn only(self) -> Option<NodeId> {
        self.0.is_power_of_two().then(|| NodeId(self.0.ilog2() as u8))
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> NodeSet {
        NodeSet(nodes.into_iter().fold(0, |bits, node| bits | 1 << node.0))
    }
}

/// The nodes that `all`, `prober` and each role stand for at one moment.
pub(super) struct Aim<'a> {
    pub everyone: NodeSet,
    pub replaced: NodeSet,
    pub prober: Option<NodeId>,
    pub role: &'a dyn Fn(&str) -> Option<NodeId>,
}

impl Aim<'_> {
    pub fn resolve(&self, target: &Target) -> NodeSet {
        match target {
            Target::All => self.everyone,
            Target::Nodes(nodes) => nodes.iter().copied().collect(),
            Target::Role(role) => (self.role)(role).into_iter().collect(),
            // A tool or a client program may hit a probe too, and no fault strikes their machines.
            Target::Prober => {
                let is_node =
                    |&it: &NodeId| self.everyone.contains(it) || self.replaced.contains(it);
                self.prober.into_iter().filter(is_node).collect()
            }
            Target::Replaced => self.replaced,
            Target::OldMachine(number) => {
                self.replaced.iter().skip((*number).into()).take(1).collect()
            }
            Target::AnyOf(targets) => {
                targets.iter().flat_map(|one| self.resolve(one).iter()).collect()
            }
            Target::AllBut(target) => self.everyone.without(self.resolve(target)),
        }
    }
}

impl super::World<'_> {
    /// The machines that a target means now, given a node that has each role.
    pub fn resolve(&self, target: &Target, role: &dyn Fn(&str) -> Option<NodeId>) -> NodeSet {
        let (everyone, replaced) = (self.nodes().collect(), self.all_replaced());
        Aim { everyone, replaced, prober: None, role }.resolve(target)
    }
}

/// Roles can only be asked for between handlers, when no process is in the middle of a change.
pub(super) fn mentions_role(fault: &Fault) -> bool {
    fn mentions(target: &Target) -> bool {
        match target {
            Target::Role(_) => true,
            Target::AnyOf(targets) => targets.iter().any(mentions),
            Target::AllBut(target) => mentions(target),
            Target::All
            | Target::Nodes(_)
            | Target::Prober
            | Target::Replaced
            | Target::OldMachine(_) => false,
        }
    }
    mentions(&fault.target) || fault.action.far_side().is_some_and(mentions)
}
