//! Which sets of nodes may form a chain.

use super::ForceError;
use crate::chain::MAJORITY;
use crate::{Member, NODES, Processes, Status};
use reprise_host::NodeId;

/// Whether these nodes are sure to hold, between them, everything that was ever committed.
pub(super) fn is_quorum<'a>(
    nodes: impl Iterator<Item = (NodeId, &'a Status)>,
    processes: &Processes,
) -> bool {
    let (mut present, mut voters, mut used) = (0, 0, 0);
    for (_, node) in nodes.filter(|&node| !is_replaced(node, processes)) {
        present += 1;
        voters += usize::from(node.voted_in.is_some());
        used += usize::from(counts_among_five(node));
    }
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

pub(in crate::protocol) fn counts_among_five(node: &Status) -> bool {
    is_used(node) && !node.restored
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
