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
    let mut nodes: Vec<_> = nodes.collect();
    let has_voters = has_three_voters(nodes.iter().copied(), processes);
    let absent = stand_ins(&nodes, processes);
    nodes.retain(|&(node, _)| !absent.contains(node));
    let present = nodes.iter().filter(|(_, node)| !node.lacks_recovery).count();
    let used = counted_among_five(&nodes, processes).iter().count();
    // With three blank or restored disks, a whole newer chain could have lived on them.
    has_voters || (present == NODES && used >= MAJORITY)
}

pub(super) fn has_three_voters<'a>(
    nodes: impl Iterator<Item = (NodeId, &'a Status)>,
    processes: &Processes,
) -> bool {
    nodes.filter(|&node| has_vote(node, processes)).count() >= MAJORITY
}

/// Places do not matter here. A recovery may have named another, but that made no voter in this lineage.
fn has_vote((node, status): (NodeId, &Status), processes: &Processes) -> bool {
    let process = Member { node, boot: status.boot };
    status.voted_in.is_some_and(|epoch| !processes.is_replaced(process, epoch))
}

/// The nodes for which chains may have counted on another process or machine than the one that is here.
/// That one may be the only intact replica, so the node does not make up all five.
pub(in crate::protocol) fn stand_ins(
    nodes: &[(NodeId, &Status)],
    processes: &Processes,
) -> NodeSet {
    let started = nodes.iter().map(|(_, it)| it.last_position.epoch).max().unwrap_or_default();
    let stands_in = |&&(node, status): &&(NodeId, &Status)| match status.voted_in {
        // Nodes that have restarted, or confirmed a recovery, know a replacement only by its place.
        Some(epoch) => {
            !has_vote((node, status), processes)
                || processes.places.has_other_after(node, epoch, status.place)
        }
        None => lacks_machine((node, status), processes, started),
    };
    nodes.iter().filter(stands_in).map(|&(node, _)| node).collect()
}

/// Whether another machine of this node may hold writes that neither this disk answers for, nor a log
/// that has the START of the epoch `started`.
fn lacks_machine((node, status): (NodeId, &Status), processes: &Processes, started: Epoch) -> bool {
    let named = || processes.places.of(node);
    let named_here = named().find(|&(_, place)| place == status.place).map(|(epoch, _)| epoch);
    // The quorum that named this place knew of the other's last chain, and a later START follows all of that.
    let has_handed_over = |epoch| Some(epoch) < named_here && epoch < started;
    let mut others =
        named().filter(|&(epoch, place)| place != status.place && !has_handed_over(epoch));
    match status.joined.last().filter(|_| !status.restored) {
        Some((joined, origin)) if origin == status.place => {
            processes.places.has_other_after(node, joined, origin)
        }
        Some((joined, origin)) => others.any(|(epoch, place)| place != origin && epoch > joined),
        None => others.next().is_some(),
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
