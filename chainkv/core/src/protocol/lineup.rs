//! Which of a quorum's nodes form the chain. Any three or more are safe; the choice only decides
//! how soon the chain starts and how long it lasts.

use super::peers::are_linked;
use crate::chain::MAJORITY;
use crate::io::Io;
use crate::{Chain, Member, NODES, Status};
use alloc::vec::Vec;
use core::cmp::Reverse;
use reprise_host::{NodeId, buggify, sometimes};

/// A sealed node, and what it said.
pub(super) type Report = (NodeId, Status);

pub(super) fn member(&(node, status): &Report) -> Member {
    Member { node, boot: status.boot }
}

/// This node as head, then every node that `is_ready` and is linked to the others.
/// With `take_all`, or to reach the shortest length, nodes are taken regardless.
pub(super) fn line_up(
    io: &mut Io<'_>,
    quorum: &[Report],
    is_ready: impl Fn(&Report) -> bool,
    take_all: bool,
) -> Vec<Member> {
    let take_all = take_all || buggify!(io.host, "chain.take_laggards");
    let longest = if buggify!(io.host, "chain.shortest") { MAJORITY } else { NODES };
    let (mut picked, mut candidates): (Vec<Report>, Vec<Report>) =
        quorum.iter().partition(|&&(node, _)| node == io.me);
    candidates.sort_by_key(|&(node, status)| (Reverse(status.rank), node));

    let mut spare = Vec::new();
    for (node, status) in candidates {
        let is_linked =
            picked.iter().all(|(other, its)| are_linked((node, &status), (*other, its)));
        let fits = picked.len() < longest && (take_all || (is_ready(&(node, status)) && is_linked));
        if fits { &mut picked } else { &mut spare }.push((node, status));
    }
    let lacking = MAJORITY.saturating_sub(picked.len());
    sometimes!(io.host, lacking > 0, "chain.padded_with_laggards");
    picked.extend(&spare[..lacking]);
    if buggify!(io.host, "chain.reversed") {
        picked[1..].reverse();
    }
    picked.iter().map(member).collect()
}

/// Gives the tail's place to whichever process was nearest to it in the `last` chain. A newcomer
/// has cold caches and checkpoints to make up, and reads would come on top of that.
pub(super) fn keep_tail(members: &mut [Member], last: &Chain) {
    let followers = &mut members[1..];
    let place = |old: &Member| followers.iter().position(|member| member == old);
    if let Some(place) = last.members.iter().rev().find_map(place) {
        followers[place..].rotate_left(1);
    }
}
