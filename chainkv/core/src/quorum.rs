//! Which sets of nodes may form a chain. `journal/the-roll.md` has the whole argument.

use crate::chain::{MAJORITY, NodeSet, all_nodes};
use crate::{Epoch, LineageId, Member, NODES, Origin, Processes, Roll, Seat, Status};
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

/// Why not even an operator's order makes some nodes a quorum.
#[derive(Debug, thiserror::Error)]
pub(crate) enum AllBlank {
    #[error("all of these disks are blank, and an absent node may hold the data")]
    AndAbsent,
    #[error("all of these disks are blank, and what they have copied may be a part of the data")]
    WithCopy,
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
    // Each node names only some of the ancestors, and the answer must not depend on which comes first.
    let ancestors: Vec<_> = nodes.iter().flat_map(|(_, node)| node.lineage.ancestry()).collect();
    let replaced = lacking(&seats, nodes[0].1.lineage.id, &ancestors);
    if replaced.is_empty() { Ok(Quorum::AllFive) } else { Err(NoQuorum::Replaced(replaced)) }
}

/// The epoch for which five that were sealed for `epoch` are sealed again. Signatures are ordered by
/// epoch, so it is above all on their rolls, even those that five old disks have forgotten.
pub fn next_era<'a>(epoch: Epoch, seats: impl Iterator<Item = &'a Seat>) -> Epoch {
    let highest = seats.map(Seat::highest_epoch).fold(epoch, Epoch::max);
    Epoch { counter: highest.counter, ..epoch }.first_of_next_era()
}

pub(crate) fn has_three_voters<'a>(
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
pub(crate) fn too_many_blank(nodes: &[(NodeId, &Status)]) -> Option<NodeSet> {
    let blank = nodes.iter().filter(|(_, status)| !is_used(status) || status.restored);
    let blank: NodeSet = blank.map(|&(node, _)| node).collect();
    let has_given_up = nodes.iter().any(|(_, status)| status.blank && status.restored);
    (has_given_up || blank.iter().count() >= MAJORITY).then_some(blank)
}

/// The nodes that keep these machines from going on in `lineage`: another machine of each may hold the
/// newest writes, or its own has served in another history.
///
/// If all five are here and none is lacking, they include every member of the newest chain. They
/// include those of the latest chain that is known to have committed. One of those confirmed the next
/// chain that started, and so asks for its members, and so on.
fn lacking(seats: &[(NodeId, &Seat)], lineage: LineageId, ancestors: &[LineageId]) -> NodeSet {
    let own_origin = origin_of(lineage, seats);
    if own_origin == Origin::Unproven {
        // Nothing shows that these machines have any part in this data. They may all have copies.
        return all_nodes().collect();
    }
    let mut lacking = NodeSet::default();
    for (keeper, roll) in rolls(seats) {
        let is_ancestor = ancestors.contains(&roll.lineage);
        let is_related = is_ancestor || roll.lineage == lineage;
        if is_ancestor && own_origin != Origin::Recovery {
            continue; // A recovery that has served has ended its ancestors.
        }
        if is_related || origin_of(roll.lineage, seats) == Origin::Recovery {
            unanswered(roll, seats).for_each(|node| lacking.insert(node));
        } else {
            lacking.insert(keeper); // That history has served, and may be the later one.
        }
    }
    lacking
}

/// Those of these nodes that may have served on other machines, in whatever lineage. If no seat has a
/// roll, any may have.
pub(crate) fn replaced(seats: &[(NodeId, &Seat)]) -> NodeSet {
    let asked_for: NodeSet = rolls(seats).flat_map(|(_, roll)| unanswered(roll, seats)).collect();
    let are_all_new = rolls(seats).next().is_none();
    seats
        .iter()
        .map(|&(node, _)| node)
        .filter(|&node| are_all_new || asked_for.contains(node))
        .collect()
}

/// The nodes whose signatures on this roll are not outdated, and are in none of these seats.
fn unanswered(roll: &Roll, seats: &[(NodeId, &Seat)]) -> impl Iterator<Item = NodeId> {
    let origin = origin_of(roll.lineage, seats);
    let is_unanswered = move |&&(process, epoch): &&(Member, Epoch)| {
        let is_signer = |&(node, seat): &(NodeId, &Seat)| {
            node == process.node && seat.has_signed(process.boot, epoch)
        };
        Origin::Commit(epoch) >= origin && !seats.iter().any(is_signer)
    };
    roll.signatures.iter().filter(is_unanswered).map(|(process, _)| process.node)
}

/// The most that any of these seats knows of a lineage.
fn origin_of(lineage: LineageId, seats: &[(NodeId, &Seat)]) -> Origin {
    let of_lineage = rolls(seats).filter(|(_, roll)| roll.lineage == lineage);
    of_lineage.map(|(_, roll)| roll.origin).max().unwrap_or(Origin::Unproven)
}

fn rolls<'a>(seats: &[(NodeId, &'a Seat)]) -> impl Iterator<Item = (NodeId, &'a Roll)> {
    seats.iter().flat_map(|&(node, seat)| seat.rolls.iter().map(move |roll| (node, roll)))
}

fn other_than(nodes: NodeSet) -> NodeSet {
    all_nodes().filter(|&node| !nodes.contains(node)).collect()
}

/// Earlier programs did not make a disk blank when it gave its data up.
fn is_used(node: &Status) -> bool {
    !node.blank && node.last_position.index > 0
}

/// An operator may waive that rule, but blank disks alone can only found a cluster with no data.
pub(crate) fn can_be_forced<'a>(nodes: impl Iterator<Item = &'a Status>) -> Result<(), AllBlank> {
    let (mut present, mut has_data) = (0, false);
    for node in nodes {
        if is_used(node) {
            return Ok(());
        }
        present += 1;
        has_data |= node.has_data;
    }
    match (present == NODES, has_data) {
        (false, _) => Err(AllBlank::AndAbsent),
        (true, true) => Err(AllBlank::WithCopy),
        (true, false) => Ok(()),
    }
}

#[test]
fn an_ancestor_that_only_one_node_names_counts_wherever_that_node_comes() {
    use crate::{Ancestor, BootId, Lineage, Position};
    let (own, distant, epoch) = (LineageId(3), LineageId(2), Epoch::default());
    let seats = [own, own, own, own, distant].map(|lineage| Seat {
        signed: Vec::from([(BootId(1), epoch)]),
        rolls: Vec::from([Roll { lineage, origin: Origin::Commit(epoch), signatures: Vec::new() }]),
    });
    let lineage = Lineage { id: own, ..Lineage::default() };
    let status =
        Status { lineage, last_position: Position { epoch, index: 1 }, ..Status::default() };
    let find = |statuses: [Status; NODES]| {
        let nodes: Vec<_> = all_nodes().zip(&statuses).collect();
        find_quorum(&nodes, &Processes::default(), |node| Some(&seats[node.index()]))
    };
    assert_eq!(find([status; NODES]), Err(NoQuorum::Replaced([NodeId(4)].into_iter().collect())));
    for place in 0..NODES {
        let mut statuses = [status; NODES];
        statuses[place].lineage =
            lineage.naming(Ancestor { id: distant, kept: Position::default() });
        assert_eq!(find(statuses), Ok(Quorum::AllFive));
    }
}
