//! When the protocol waits for a person, and why. Nothing that a node does depends on the answer.

use super::Protocol;
use super::lineages::TICKS_TO_LISTEN;
use super::reconfiguration::quorum::{can_be_forced, counted_among_five, stand_ins};
use crate::chain::{MAJORITY, NodeSet, all_nodes};
use crate::{NODES, Status};
use alloc::vec::Vec;
use reprise_host::{Instant, NodeId};

/// Something that the nodes will not mend by themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// This voter's log does not fit on its disk.
    FullDisk,
    /// There are fewer than three voters, and an absent node could hold the only current disk.
    AbsentNodes,
    /// Disks hold different histories, and cannot show which is wanted.
    Split,
    /// Every disk is blank, and what they have copied may be a part of the data.
    OnlyCopies,
    /// Three or more disks are blank, restored, replaced or moved, and could have held a newer chain.
    BlankDisks,
    /// All five are needed, and one is not the process or machine that served last, or has lost a recovery.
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

        if self.lacks_room() {
            return about(Wait::FullDisk, those(&|node, _| node == me));
        } else if self.ticks < TICKS_TO_LISTEN {
            return None;
        } else if let Some((_, member)) = nodes().find(|(_, it)| it.is_serving()) {
            return about(Wait::Split, rivals_of(member));
        } else if self.sees_quorum(now) || nodes().any(|(_, it)| is_forming_chain(it)) {
            return None;
        }
        // A node lists only the peers of its own lineage as heard.
        let linked = those(&|node, it| {
            node == me || it.hears.contains(me) || it.lineage.id != own.lineage.id
        });
        let used = nodes().find(|(_, it)| !it.blank);
        let has_only_copies = can_be_forced(nodes().map(|(_, it)| it)).is_err();
        let heard: Vec<_> = nodes().collect();
        let counted = counted_among_five(&heard, &self.processes);
        let replaced = stand_ins(&heard, &self.processes);
        let uncounted = those(&|node, _| !counted.contains(node));
        let lacks_disks = uncounted.iter().count() > NODES - MAJORITY;
        // Each remedy may end the waits after it.
        [
            (Wait::AbsentNodes, all_nodes().filter(|&node| !linked.contains(node)).collect()),
            (Wait::Split, used.map(|(_, it)| rivals_of(it)).unwrap_or_default()),
            (Wait::OnlyCopies, those(&|_, it| has_only_copies && it.has_data)),
            (Wait::BlankDisks, if lacks_disks { uncounted } else { NodeSet::default() }),
            (
                Wait::ReplacedProcess,
                those(&|node, it| replaced.contains(node) || it.lacks_recovery),
            ),
        ]
        .into_iter()
        .find_map(|(wait, nodes)| about(wait, nodes))
    }
}

/// A node that has an order proposes until that lapses, even if the processes that it names are gone.
/// Once they have all answered, it copies their best log, or is the new chain's head.
fn is_forming_chain(node: &Status) -> bool {
    node.healthy || (node.proposing && (!node.forcing || node.copy_rate > 0))
}
