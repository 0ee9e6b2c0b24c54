//! Which of a quorum's nodes form the chain. Any three or more are safe; the choice only decides
//! how soon the chain starts and how long it lasts.

use crate::chain::{MAJORITY, NodeSet};
use crate::io::Io;
use crate::protocol::health::are_linked;
use crate::storage::Store;
use crate::{Chain, Member, NODES, Position, Status};
use alloc::vec::Vec;
use core::cmp::Reverse;
use reprise_host::{NodeId, buggify, sometimes};

/// Towards `join_lag_entries`, so much of the log counts as an entry.
const ENTRY_BYTES: u64 = 512;

/// A sealed node, and what it said.
pub(super) type Report = (NodeId, Status);

pub(super) fn member(&(node, status): &Report) -> Member {
    Member { node, boot: status.boot }
}

/// Whether a node would slow down neither the start of a chain with this log, nor its writes.
pub(super) fn is_ready(report @ (_, status): &Report, log: Position, store: &Store) -> bool {
    let (lag, held) = (store.config.settings.join_lag_entries, status.last_position.index);
    // What it copies in a second is little too.
    let lacks_little = || store.bytes_to_copy(held) <= (lag * ENTRY_BYTES).max(status.copy_rate);
    let is_near = status.caught_up || (held >= log.index.saturating_sub(lag) && lacks_little());
    // A member of the last chain lacks no more than was on its way down.
    let was_member = is_in(store.last_chain(), report);
    (is_near || was_member) && status.slow.is_none() && !status.cannot_copy()
}

pub(super) fn is_in(chain: Option<&Chain>, report: &Report) -> bool {
    chain.is_some_and(|it| it.members.contains(&member(report)))
}

/// This node as head, then as many as possible of those that are ready and linked to each other.
/// With `take_all`, or to reach the shortest length, nodes are taken regardless.
pub(super) fn select_members(
    io: &mut Io<'_>,
    quorum: &[Report],
    last: Option<&Chain>,
    is_ready: impl Fn(&Report) -> bool,
    take_all: bool,
) -> Vec<Member> {
    let longest = if !take_all && buggify!(io.host, "chain.shortest") { MAJORITY } else { NODES };
    let take_all = take_all || buggify!(io.host, "chain.take_laggards");
    let (mut picked, mut candidates): (Vec<Report>, Vec<Report>) =
        quorum.iter().partition(|&&(node, _)| node == io.me);
    candidates.sort_by_key(|&(node, status)| (Reverse(status.last_position), node));

    let is_eligible = |it: &&Report| is_ready(it) && picked.iter().all(|head| is_linked(head, it));
    let best = largest_linked(&candidates.iter().filter(is_eligible).collect::<Vec<_>>(), last);

    let mut spare = Vec::new();
    for (node, status) in candidates {
        let fits =
            picked.len() < longest && ((take_all && !status.cannot_copy()) || best.contains(node));
        if fits { &mut picked } else { &mut spare }.push((node, status));
    }
    spare.sort_by_key(|(_, status)| status.cannot_copy());
    let lacking = MAJORITY.saturating_sub(picked.len());
    sometimes!(io.host, lacking > 0, "chain.padded_with_laggards");
    if lacking > 0 {
        let followers: Vec<Report> = picked.drain(1..).chain(spare).collect();
        picked.extend(best_pair(&picked[0], &followers));
    }
    if buggify!(io.host, "chain.reversed") {
        picked[1..].reverse();
    }
    picked.iter().map(member).collect()
}

fn is_linked((one, its): &Report, (other, others): &Report) -> bool {
    one == other || are_linked((*one, its), (*other, others))
}

/// The earliest two `followers` with which a chain can start. A laggard only delays that, but a missing
/// link prevents it.
fn best_pair(head: &Report, followers: &[Report]) -> [Report; 2] {
    let later = |(at, one)| followers[at + 1..].iter().map(move |other| [one, other]);
    let flaws = |pair @ [one, other]: &[&Report; 2]| {
        let is_whole = is_linked(one, other) && pair.iter().all(|it| is_linked(head, it));
        (pair.iter().filter(|(_, status)| status.cannot_copy()).count(), !is_whole)
    };
    let best = followers.iter().enumerate().flat_map(later).min_by_key(flaws);
    best.expect("a quorum has three nodes").map(|it| *it)
}

/// Taking nodes one by one would not do: the first might hear only the head, and shut out all the
/// rest. There are at most sixteen sets to try, and a tie goes to the one with more members of the `last`
/// chain, or else with the earlier nodes.
fn largest_linked(nodes: &[&Report], last: Option<&Chain>) -> NodeSet {
    let set = |bits: u32| {
        let places = nodes.iter().rev().enumerate();
        places.filter(move |(place, _)| bits >> place & 1 == 1).map(|(_, report)| *report)
    };
    let is_whole = |bits: &u32| set(*bits).all(|one| set(*bits).all(|other| is_linked(one, other)));
    let worth = |bits: &u32| (bits.count_ones(), set(*bits).filter(|it| is_in(last, it)).count());
    let best = (0..1 << nodes.len()).filter(is_whole).max_by_key(worth);
    set(best.expect("the empty set is whole")).map(|&(node, _)| node).collect()
}

/// Makes the tail whichever process was nearest to the tail in the `last` chain. A new member has
/// cold caches and checkpoints to write, so it should not serve reads as well.
pub(super) fn keep_tail(members: &mut [Member], last: &Chain) {
    let followers = &mut members[1..];
    let place = |old: &Member| followers.iter().position(|member| member == old);
    if let Some(place) = last.members.iter().rev().find_map(place) {
        followers[place..].rotate_left(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_hears_only_the_head_shuts_out_no_other_wherever_it_ranks() {
        let (head, followers) = (NodeId(0), [1, 2, 3, 4].map(NodeId));
        for half_deaf in followers {
            let reports = followers.map(|node| {
                let others = followers.into_iter().filter(|&it| it != node && node != half_deaf);
                (node, Status { hears: others.chain([head]).collect(), ..Status::default() })
            });
            let rest: NodeSet = followers.into_iter().filter(|&it| it != half_deaf).collect();
            assert_eq!(largest_linked(&reports.each_ref(), None), rest, "{half_deaf} is half deaf");
        }
    }

    #[test]
    fn a_node_that_has_yet_to_hear_a_member_does_not_displace_it() {
        let followers = [1, 2, 3, 4].map(NodeId);
        let (newcomer, unheard) = (followers[0], followers[2]);
        let reports = followers.map(|node| {
            let heard = followers.into_iter().filter(|&it| (node, it) != (newcomer, unheard));
            (node, Status { hears: heard.collect(), ..Status::default() })
        });
        let members = reports[1..].iter().map(member).collect();
        let last = Chain { epoch: Default::default(), members, by_voters: true };
        assert_eq!(largest_linked(&reports.each_ref(), Some(&last)), last.nodes().collect());
    }
}
