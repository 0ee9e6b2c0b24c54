//! Counts how often each link loses messages. Round trips do not show that, since they are short between
//! losses, and heartbeats may pass where entries do not.
//!
//! Each heartbeat says how many messages its sender has sent so far. Any that have not arrived are lost, or
//! else late. A late one takes the loss back when it comes, so a loss counts only from the next heartbeat on.

use super::Peers;
use crate::chain::all_nodes;
use crate::links::{Counts, Traffic};
use crate::protocol::timeouts::{HEARTBEAT_MISSED, LOSS_MEMORY};
use crate::{BootId, NODES};
use alloc::collections::VecDeque;
use reprise_host::{Instant, NodeId};

#[derive(Default)]
pub(in crate::protocol) struct Losses([Inbound; NODES]);

/// The link from one peer.
#[derive(Default)]
struct Inbound {
    /// The process whose heartbeat was last counted, and when that came.
    counted: Option<(BootId, Instant)>,
    tallies: [Tally; Traffic::KINDS],
    is_overdue: bool,
}

#[derive(Default)]
struct Tally {
    received: u16,
    /// How many had not arrived by the last heartbeat. It wraps, so only its changes mean anything.
    missing: u16,
    /// Each interval between two heartbeats in which more went missing: its start, and how many. So a
    /// partition counts once, and a long one is forgotten as soon as it ends.
    rises: VecDeque<(Instant, u16)>,
    /// Whether the last heartbeat made the last of them.
    has_just_risen: bool,
}

impl Losses {
    pub(in crate::protocol) fn received(&mut self, from: NodeId, traffic: Traffic) {
        let tally = &mut self.0[from.index()].tallies[traffic as usize];
        tally.received = tally.received.wrapping_add(1);
    }

    /// The process `boot` says in its newest heartbeat that it has `sent` so much to this node.
    pub(in crate::protocol) fn count(
        &mut self,
        from: NodeId,
        boot: BootId,
        sent: Counts,
        now: Instant,
    ) {
        let link = &mut self.0[from.index()];
        let before = link.counted.replace((boot, now)).filter(|&(counted, _)| counted == boot);
        link.is_overdue = false;
        for (tally, sent) in link.tallies.iter_mut().zip(sent) {
            let missing = sent.wrapping_sub(tally.received);
            let change = missing.wrapping_sub(tally.missing).cast_signed();
            tally.missing = missing;
            tally.has_just_risen = change > 0;
            match before {
                None => tally.rises.clear(),
                Some((_, since)) if change > 0 => {
                    tally.rises.push_back((since, change.unsigned_abs()))
                }
                Some(_) => tally.take_back(change.unsigned_abs()),
            }
        }
    }

    /// A node that is not `on_time` itself may have heartbeats waiting to be read.
    pub(super) fn tick(&mut self, peers: &Peers, is_on_time: bool, now: Instant) {
        for (node, link) in all_nodes().zip(&mut self.0) {
            for tally in &mut link.tallies {
                tally.rises.retain(|&(since, _)| now.since(since) < LOSS_MEMORY);
            }
            let silence = link.counted.map(|(_, at)| now.since(at));
            link.is_overdue = is_on_time
                && silence.is_some_and(|silence| {
                    silence >= HEARTBEAT_MISSED + peers.allowance(node, now)
                });
        }
    }

    /// For each peer, how often it has lately lost messages of this kind.
    pub(super) fn of(&self, traffic: Traffic) -> [u8; NODES] {
        self.0.each_ref().map(|link| {
            let tally = &link.tallies[traffic as usize];
            // A heartbeat may well overtake other messages, but not the heartbeat before it.
            let count = match traffic {
                Traffic::Heartbeats => tally.rises.len() + usize::from(link.is_overdue),
                _ => tally.rises.len().saturating_sub(tally.has_just_risen.into()),
            };
            count.try_into().unwrap_or(u8::MAX)
        })
    }
}

impl Tally {
    fn take_back(&mut self, mut arrived: u16) {
        while let Some((_, lost)) = self.rises.pop_back_if(|(_, lost)| *lost <= arrived) {
            arrived -= lost;
        }
        if let Some((_, lost)) = self.rises.back_mut() {
            *lost -= arrived;
        }
    }
}
