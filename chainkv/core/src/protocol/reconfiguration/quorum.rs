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

/// Such a process, or machine, has forgotten nothing, but chains may have counted on its replacement.
/// That may be the only intact replica, so the node is as good as absent.
pub(in crate::protocol) fn is_replaced(
    (node, status): (NodeId, &Status),
    processes: &Processes,
) -> bool {
    let process = Member { node, boot: status.boot };
    let is_old_machine = |(epoch, place)| {
        place == status.place && processes.places.has_other_after(node, epoch, place)
    };
    match status.voted_in {
        Some(epoch) => processes.is_replaced(process, epoch),
        None => !status.restored && status.joined.last().is_some_and(is_old_machine),
    }
}

/// The nodes whose disks answer for all that those nodes have done; see `roster.rs`.
pub(in crate::protocol) fn counted_among_five(
    nodes: &[(NodeId, &Status)],
    processes: &Processes,
) -> NodeSet {
    let used = || nodes.iter().filter(|(_, node)| is_used(node) && !node.restored);
    let moving = used().filter(|(_, node)| node.joined.is_moving_to(node.place));
    let has_cluster_moved = moving.count() == NODES;
    let answers = |&&(node, status): &&(NodeId, &Status)| {
        let (epoch, place) = status.joined.last().unwrap_or((Epoch::default(), status.place));
        // A chain that never started may have named this very disk in its new place.
        let has_rival = |own| processes.places.has_other_after(node, epoch, own);
        (place == status.place || has_cluster_moved)
            && !(has_rival(place) && has_rival(status.place))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Joined, Position};

    #[test]
    fn five_that_have_moved_are_a_quorum_however_many_logged_their_first_start() {
        let [before, after] = [1, 2].map(|counter| Epoch { counter, ..Epoch::default() });
        let (old, new) = (7, 8);
        let moved = Status {
            place: new,
            joined: Joined::Never.after_start(before, old),
            last_position: Position { epoch: before, index: 1 },
            ..Status::default()
        };
        let (mut nodes, mut processes) = ([moved; NODES], Processes::default());
        crate::chain::all_nodes().for_each(|node| processes.places.note(node, after, new));
        for next in 0..NODES {
            assert!(is_quorum((0..).map(NodeId).zip(&nodes), &processes), "{next} logged it");
            nodes[next].joined = moved.joined.after_start(after, new);
        }
    }
}
