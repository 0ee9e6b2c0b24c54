//! Which sets of nodes may form a chain.

use super::ForceError;
use crate::chain::{MAJORITY, NodeSet, all_nodes};
use crate::{Epoch, Member, NODES, Processes, Seat, Status, seat};
use alloc::vec::Vec;
use reprise_host::NodeId;

/// Why some nodes are sure to hold, between them, everything that was ever committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quorum {
    /// Three are voters, so one was in the newest chain, and remembers it.
    Voters,
    /// They are all five, and include the machines of the newest chain.
    AllFive,
}

/// Why nodes with under three voters may lack something, and the nodes that this is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoQuorum {
    /// These are missing.
    Absent(NodeSet),
    /// These three or more are blank or restored, and a whole newer chain could have lived on them.
    Blank(NodeSet),
    /// These have not shown their seats.
    SeatsUnknown(NodeSet),
    /// The rolls ask for other machines of these.
    Replaced(NodeSet),
}

/// Whether these nodes, which are of one lineage, are a quorum. This is the whole rule.
pub fn find_quorum<'a>(
    nodes: &[(NodeId, &Status)],
    processes: &Processes,
    seat_of: impl Fn(NodeId) -> Option<&'a Seat>,
) -> Result<Quorum, NoQuorum> {
    if has_three_voters(nodes.iter().copied(), processes) {
        return Ok(Quorum::Voters);
    }
    let absent = other_than(nodes.iter().map(|&(node, _)| node).collect());
    if !absent.is_empty() {
        return Err(NoQuorum::Absent(absent));
    }
    if let Some(blank) = too_many_blank(nodes) {
        return Err(NoQuorum::Blank(blank));
    }
    let seats: Vec<_> = all_nodes().filter_map(|node| Some((node, seat_of(node)?))).collect();
    if seats.len() < NODES {
        return Err(NoQuorum::SeatsUnknown(other_than(
            seats.iter().map(|&(node, _)| node).collect(),
        )));
    }
    let replaced = seat::lacking(&seats, &nodes[0].1.lineage);
    if replaced.is_empty() { Ok(Quorum::AllFive) } else { Err(NoQuorum::Replaced(replaced)) }
}

/// The epoch for which five that were sealed for `epoch` are sealed again. Signatures are ordered by
/// epoch, so it is above all on their rolls, even those that five old disks have forgotten.
pub fn next_era<'a>(epoch: Epoch, seats: impl Iterator<Item = &'a Seat>) -> Epoch {
    let highest = seats.map(Seat::highest_epoch).fold(epoch, Epoch::max);
    Epoch { counter: highest.counter, ..epoch }.first_of_next_era()
}

pub(in crate::protocol) fn has_three_voters<'a>(
    nodes: impl Iterator<Item = (NodeId, &'a Status)>,
    processes: &Processes,
) -> bool {
    let has_vote = |&(node, status): &(NodeId, &Status)| {
        let process = Member { node, boot: status.boot };
        status.voted_in.is_some_and(|epoch| !processes.is_replaced(process, epoch))
    };
    nodes.filter(has_vote).count() >= MAJORITY
}

/// The blank or restored disks, if they are enough for a chain. One that an order has made blank is enough
/// by itself, since it may have been the intact replica.
pub(in crate::protocol) fn too_many_blank(nodes: &[(NodeId, &Status)]) -> Option<NodeSet> {
    let blank = nodes.iter().filter(|(_, status)| !is_used(status) || status.restored);
    let blank: NodeSet = blank.map(|&(node, _)| node).collect();
    let has_given_up = nodes.iter().any(|(_, status)| status.blank && status.restored);
    (has_given_up || blank.iter().count() >= MAJORITY).then_some(blank)
}

fn other_than(nodes: NodeSet) -> NodeSet {
    all_nodes().filter(|&node| !nodes.contains(node)).collect()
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
