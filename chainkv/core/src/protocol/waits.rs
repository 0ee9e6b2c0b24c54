//! When the protocol waits for a person, and why. Nothing that a node does depends on the answer.

use super::Protocol;
use super::lineages::TICKS_TO_LISTEN;
use crate::Status;
use crate::chain::{NodeSet, all_nodes};
use crate::quorum::{NoQuorum, can_be_forced, replaced, too_many_blank};
use alloc::vec::Vec;
use reprise_host::{Instant, NodeId};

/// Something that the nodes will not mend by themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// This voter's log, or this node's seat, does not fit on its disk.
    FullDisk,
    /// There are fewer than three voters, and an absent node could hold the only current disk.
    AbsentNodes,
    /// Disks hold different histories, and cannot show which is wanted.
    Split,
    /// Every disk is blank, and what they have copied may be a part of the data.
    OnlyCopies,
    /// Three or more disks are blank or restored, and could have held a newer chain.
    BlankDisks,
    /// All five are needed, and one is not the machine that served last, or has served in another history.
    ReplacedProcess,
}

impl Wait {
    const NAMES: [(Wait, &str); 6] = [
        (Wait::FullDisk, "full_disk"),
        (Wait::AbsentNodes, "absent_nodes"),
        (Wait::Split, "split"),
        (Wait::OnlyCopies, "only_copies"),
        (Wait::BlankDisks, "blank_disks"),
        (Wait::ReplacedProcess, "replaced_process"),
    ];

    /// Its name in a node's status.
    pub fn name(self) -> &'static str {
        Wait::NAMES[self as usize].1
    }

    /// The wait with this name.
    pub fn named(name: &str) -> Option<Wait> {
        Wait::NAMES.iter().find(|it| it.1 == name).map(|it| it.0)
    }
}

impl Protocol {
    /// What a person must see to, by all that this node hears, and the nodes that it is about.
    pub(super) fn wait(&self, now: Instant) -> Option<(Wait, NodeSet)> {
        let (me, own) = (self.me.node, self.status(now));
        let nodes = || self.heard_of_any_lineage(now).chain([(me, &own)]);
        let those = |holds: &dyn Fn(NodeId, &Status) -> bool| -> NodeSet {
            nodes().filter(|&(node, it)| holds(node, it)).map(|(node, _)| node).collect()
        };
        let about = |wait, nodes: NodeSet| (!nodes.is_empty()).then_some((wait, nodes));
        let rivals_of = |side: &Status| {
            those(&|_, it| it.lineage.id != side.lineage.id && (!it.blank || it.has_data))
        };

        if self.lacks_room() || self.seat.lacks_room() {
            return about(Wait::FullDisk, those(&|node, _| node == me));
        } else if self.ticks < TICKS_TO_LISTEN {
            return None;
        } else if let Some((_, member)) = nodes().find(|(_, it)| it.is_serving()) {
            return about(Wait::Split, rivals_of(member));
        } else if nodes().any(|(_, it)| is_forming_chain(it)) {
            return None;
        }
        let refusal = self.quorum_in_sight(now).err()?;
        // A node lists only the peers of its own lineage as heard.
        let linked = those(&|node, it| {
            node == me || it.hears.contains(me) || it.lineage.id != own.lineage.id
        });
        let used = nodes().find(|(_, it)| !it.blank);
        let has_only_copies = can_be_forced(nodes().map(|(_, it)| it)).is_err();
        let heard: Vec<_> = nodes().collect();
        let blank = too_many_blank(&heard).unwrap_or_default();
        // Whatever the rule refuses for, it names some nodes, so a cluster never waits in silence.
        let refused = match refusal {
            // Those that are linked all the same are of another lineage.
            NoQuorum::Absent(nodes) => (Wait::Split, nodes),
            NoQuorum::Blank(nodes) => (Wait::BlankDisks, nodes),
            NoQuorum::Replaced(nodes) => (Wait::ReplacedProcess, nodes),
            // They hear three voters, or will send their seats with their next heartbeats.
            NoQuorum::SeatsUnknown(_) => return None,
        };
        // Each remedy may end the waits after it.
        [
            (Wait::AbsentNodes, all_nodes().filter(|&node| !linked.contains(node)).collect()),
            (Wait::Split, used.map(|(_, it)| rivals_of(it)).unwrap_or_default()),
            (Wait::OnlyCopies, those(&|_, it| has_only_copies && it.has_data)),
            (Wait::BlankDisks, blank),
            refused,
        ]
        .into_iter()
        .find_map(|(wait, nodes)| about(wait, nodes))
    }

    /// The nodes that this one hears, and whose earlier machines a recovery would abandon.
    pub(super) fn replaced_nodes(&self, now: Instant) -> NodeSet {
        if self.sees_quorum(now) {
            return NodeSet::default();
        }
        let nodes = self.health.peers.heard(now).map(|(node, _)| node).chain([self.me.node]);
        let seats: Vec<_> = nodes.filter_map(|node| Some((node, self.heard_seat(node)?))).collect();
        replaced(&seats)
    }
}

/// A node that has an order proposes until that lapses, even if the processes that it names are gone.
/// Once they have all answered, it copies their best log, or is the new chain's head.
fn is_forming_chain(node: &Status) -> bool {
    node.healthy || (node.proposing && (!node.forcing || node.copy_rate > 0))
}
