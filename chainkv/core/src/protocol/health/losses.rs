//! Counts how often each link loses messages. Round trips do not show that, since they are short between
//! losses, and heartbeats may pass where entries do not.
//!
//! Each heartbeat says how many messages its sender has sent so far. Any that have not arrived are lost, or
//! else overtaken. Overtaking makes their number go up and down, while losses only raise it. So only a new
//! high counts, from the next heartbeat on, and until the number falls below it.

use crate::message::{Counts, Traffic};
use crate::protocol::timeouts::LOSS_MEMORY;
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
    /// Whether its messages have ever been seen to overtake each other, so that one high may be chance.
    reorders: bool,
}

#[derive(Default)]
struct Tally {
    received: u16,
    /// How many had not arrived by the last heartbeat. It wraps, so only its changes mean anything.
    missing: u16,
    /// How far that is below its recent high, and when it was last there.
    below_high: u16,
    high_at: Option<Instant>,
    /// Each new high, with the start of the interval between heartbeats that led to it. So a partition
    /// counts once, and a long one is forgotten as soon as it ends.
    highs: VecDeque<(Instant, u16)>,
    is_new_high: bool,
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
        for (tally, sent) in link.tallies.iter_mut().zip(sent) {
            let missing = sent.wrapping_sub(tally.received);
            link.reorders |=
                before.is_some() && missing.wrapping_sub(tally.missing).cast_signed() < 0;
            match before {
                Some((_, since)) => tally.update(missing, since, now),
                None => *tally = Tally { received: tally.received, missing, ..Tally::default() },
            }
        }
    }

    pub(super) fn tick(&mut self, now: Instant) {
        for tally in self.0.iter_mut().flat_map(|link| &mut link.tallies) {
            tally.highs.retain(|&(since, _)| now.since(since) < LOSS_MEMORY);
        }
    }

    /// For each peer, how often it has lately lost messages of this kind.
    pub(super) fn of(&self, traffic: Traffic) -> [u8; NODES] {
        self.0.each_ref().map(|link| {
            let tally = &link.tallies[traffic as usize];
            // A heartbeat may well overtake other messages, but not the heartbeat before it.
            let count = match traffic {
                Traffic::Heartbeats => tally.highs.len(),
                _ => tally
                    .highs
                    .len()
                    .saturating_sub(usize::from(tally.is_new_high) + usize::from(link.reorders)),
            };
            count.try_into().unwrap_or(u8::MAX)
        })
    }
}

impl Tally {
    fn update(&mut self, missing: u16, since: Instant, now: Instant) {
        if self.high_at.is_none_or(|at| now.since(at) >= LOSS_MEMORY) {
            (self.below_high, self.high_at) = (0, Some(now));
        }
        let high = self.missing.wrapping_add(self.below_high);
        let above_high = missing.wrapping_sub(high).cast_signed();
        self.missing = missing;
        self.below_high = above_high.min(0).unsigned_abs();
        self.is_new_high = above_high > 0;
        if above_high >= 0 {
            self.high_at = Some(now);
        }
        self.highs.retain(|&(_, high)| missing.wrapping_sub(high).cast_signed() >= 0);
        if self.is_new_high {
            self.highs.push_back((since, missing));
        }
    }
}
