//! Which sets of nodes may form a chain.

use super::ForceError;
use crate::chain::{MAJORITY, NodeSet};
use crate::{Epoch, Member, NODES, Processes, Status};
use alloc::vec::Vec;
use reprise_host::NodeId;

/// Whether these nodes are sure to hold, between them, everything that was ever committed.
pub(super) fn is_quorum<'a>(
    nodes: impl Iterator<Item = (NodeId, &'a Status)>,
    processes: &Processes,
) -> bool {
    let nodes: Vec<_> = nodes.filter(|&node| !is_replaced(node, processes)).collect();
    let voters = nodes.iter().filter(|(_, node)| node.voted_in.is_some()).count();
    let present = nodes.iter().filter(|(_, node)| !node.lacks_recovery).count();
    let used = counted_among_five(&nodes, processes).iter().count();
    // With three blank or restored disks, a whole newer chain could have lived on them.
    voters >= MAJORITY || (present == NODES && used >= MAJORITY)
}

/// Such a process has forgotten nothing, but chains may have counted on its replacement.
pub(in crate::protocol) fn is_replaced(
    (node, status): (NodeId, &Status),
    processes: &Processes,
) -> bool {
    let process = Member { node, boot: status.boot };
    status.voted_in.is_some_and(|epoch| processes.is_replaced(process, epoch))
}

/// The nodes whose disks answer for all that those nodes have done; see `roster.rs`.
pub(in crate::protocol) fn counted_among_five(
    nodes: &[(NodeId, &Status)],
    processes: &Processes,
) -> NodeSet {
    let used = || nodes.iter().filter(|(_, node)| is_used(node) && !node.restored);
    let joined = |node: &Status| node.joined.unwrap_or((Epoch::default(), node.place));
    let has_cluster_moved = used().all(|(_, node)| joined(node).1 != node.place);
    let answers = |&&(node, status): &&(NodeId, &Status)| {
        let (epoch, place) = joined(status);
        (place == status.place || has_cluster_moved)
            && !processes.places.has_other_after(node, epoch, place)
    };
    used().filter(answers).map(|&(node, _)| node).collect()
}

/// Earlier programs did not make a disk blank when it gave its data up.
fn is_used(node: &Status) -> bool {
    !node.blank && node.last_position.index > 0
}

/// An operator may waive that rule, but blank disks alone can only found a cluster with no data.
pub(in crate::protocol) fn can_be_forced<'a>(
    nodes: impl Iterator<Item = &'a Status>,
) -> Result<(), ForceError> {
    let (mut present, mut has_data) = (0, false);
    for node in nodes {
        if is_used(node) {
            return Ok(());
        }
        present += 1;
        has_data |= node.has_data;
    }
    match (present == NODES, has_data) {
        (false, _) => Err(ForceError::BlankAndAbsent),
        (true, true) => Err(ForceError::BlankWithCopy),
        (true, false) => Ok(()),
    }
}
