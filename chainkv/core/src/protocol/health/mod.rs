//! Failure detection, with no IO: heartbeats, probes' times and commits go in, and a [`Verdict`] on
//! the chain comes out. A wrong verdict costs availability, but never safety.
//!
//! A new chain helps only if it can leave out the cause. `race` decides whether a node is far slower than
//! the best three, and `lookout` whether one has stopped altogether. This file turns that into a verdict, and
//! says when a chain has stalled for no known cause.

mod blind_spots;
mod capacity;
mod distrust;
mod lookout;
mod losses;
mod meters;
mod peers;
mod race;
mod standing;
#[cfg(test)]
mod tests;
mod timing;
mod trials;

pub(super) use capacity::TIMES_WIDER;
pub(super) use lookout::{Missed, is_in_doubt};
pub(super) use peers::{Peers, are_linked};

use super::timeouts::{
    LATENESS_MEMORY, OUTAGE_MIN, PROBATION, RETRANSMISSION, START_STALL_MIN, STOP_MIN, TICK,
};
use crate::chain::{MAJORITY, NodeSet, all_nodes};
use crate::{Chain, Member, NODES, Settings, Slowness, Status};
use blind_spots::BlindSpots;
use capacity::{Capacity, MOVING};
use distrust::Distrust;
use lookout::Lookout;
use losses::Losses;
use meters::{EventMeter, Stopwatch, SyncMeter};
use race::TIMES_LATENESS;
use reprise_host::{Instant, NodeId, Span};

/// A link that carries fewer bytes a second than this is slow for some other reason than its load.
const TRICKLE: u32 = 4 << 10;

/// A member's assessment of its chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Healthy,
    /// A member takes no entries until it has applied more, and a new chain would do no better.
    Overloaded,
    /// Nothing commits, and no node is known to be the cause.
    Stalled,
    Evict(NodeId, EvictionReason),
}

/// Why a chain should go on without a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum EvictionReason {
    #[error("is silent")]
    Silent,
    #[error("no longer hears this node")]
    OneWayLink,
    #[error("has left the chain")]
    Left,
    #[error("is about to stop")]
    Stopping,
    #[error("has a slow {0}")]
    Slow(Slowness),
}

/// This node's state at a tick.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub(super) committed: u64,
    /// The last index in its log.
    pub(super) last: u64,
    /// Whether its chain has nothing to commit, or is still being started by this node.
    pub(super) is_idle: bool,
    /// Whether it is in a chain whose START has committed.
    pub(super) is_serving: bool,
    /// The nodes of the last chain that its log names.
    pub(super) last_chain: NodeSet,
    pub(super) is_voter: bool,
    pub(super) is_congested: bool,
    /// Whether a client's request, a lookup or a step of a checkpoint has taken long.
    pub(super) has_late_work: bool,
    /// For how long a checkpoint has been waiting for room.
    pub(super) roomless_for: Span,
    /// The lookups under way.
    pub(super) lookups: u32,
    /// The peers whose links are full, and the bytes a second that each link carries.
    pub(super) link_usage: (NodeSet, [u32; NODES]),
    /// The bytes a second that it sends to its clients, and receives from them.
    pub(super) client_traffic: [u32; 2],
    /// The peers that are taking in a backlog.
    pub(super) draining_links: NodeSet,
    pub(super) is_proposing: bool,
    /// The tail's open round of renewals, and those that have yet to answer.
    pub(super) open_round: Option<(u64, NodeSet)>,
}

pub(super) struct Health {
    me: NodeId,
    settings: Settings,
    pub(super) peers: Peers,
    pub(super) distrust: Distrust,
    pub(super) capacity: Capacity,
    /// Whom that found narrow at the last tick.
    narrow: NodeSet,
    pub(super) lookout: Lookout,
    pub(super) losses: Losses,
    pub(super) syncs: SyncMeter,
    pub(super) reads: Stopwatch,
    pub(super) jobs: Stopwatch,
    pub(super) events: EventMeter,
    /// Whether this node asks for a race, and whether it or a peer does.
    pub(super) calls_race: bool,
    pub(super) is_racing: bool,
    /// When this node last had late work.
    late_work_at: Option<Instant>,
    /// Whether some link loses messages, so that all should be tried alike.
    pub(super) tries_links: bool,
    /// How long a client's request may take before the members are pinged.
    pub(super) patience: Span,
    /// The usual one, apart from load.
    pub(super) round_trip: Span,
    /// When this node last saw its chain's own work stand still, and whether any node has lately.
    late_at: Option<Instant>,
    pub(super) is_chain_late: bool,
    /// Whether it has seen that last for a second, or found the chain stalled.
    pub(super) has_stopped: bool,
    sample: Sample,
    ticked_at: Instant,
    /// How late the last two ticks were.
    lateness: [Span; 2],
    /// Rises while this node is slow and falls while it is not. Once it is high enough `slow` is
    /// set, until it has fallen to zero.
    score: Span,
    slow: Option<Slowness>,
    probation: Span,
    recovered_at: Option<Instant>,
    watched: Option<Watched>,
    /// For how long it has known of no sound chain that it is in or could join, and of no proposer.
    unled_for: Span,
    blind_spots: BlindSpots,
}

/// The chain that this node is in.
struct Watched {
    chain: Chain,
    since: Instant,
    /// When it was last seen to commit, or to have a good reason not to.
    progress_at: Instant,
    /// The longest that its disks and links may have needed since. It stands when they become quick again.
    answer_time: Span,
    serves_since: Option<Instant>,
    /// How many other members held the oldest uncommitted entry at the last tick.
    holders: usize,
    /// For how long the tail's round of renewals has been open, though all members are up.
    unrenewed_for: Span,
    /// For how long none of its entries has committed, though all members had room for them.
    uncommitted_for: Span,
    /// Rises for a member while it has the most bad links.
    scores: [Span; NODES],
}

impl Health {
    pub(super) fn new(me: NodeId, settings: Settings) -> Health {
        Health {
            me,
            settings,
            peers: Peers::new(me, Span::millis(settings.silence_ms)),
            distrust: Distrust::default(),
            capacity: Capacity::default(),
            narrow: NodeSet::default(),
            lookout: Lookout::default(),
            losses: Losses::default(),
            syncs: SyncMeter::default(),
            reads: Stopwatch::default(),
            jobs: Stopwatch::default(),
            events: EventMeter::default(),
            calls_race: false,
            is_racing: false,
            late_work_at: None,
            tries_links: false,
            patience: Span::millis(settings.slow_ms),
            round_trip: Span::ZERO,
            late_at: None,
            is_chain_late: false,
            has_stopped: false,
            sample: Sample::default(),
            ticked_at: Instant(Span::ZERO),
            lateness: [Span::ZERO; 2],
            score: Span::ZERO,
            slow: None,
            probation: PROBATION,
            recovered_at: None,
            watched: None,
            unled_for: Span::ZERO,
            blind_spots: BlindSpots::default(),
        }
    }

    /// Some message has come from a peer.
    pub(super) fn heard(&mut self, node: NodeId) {
        self.peers.lost.remove(node);
        self.lookout.heard(node);
    }

    pub(super) fn hear(&mut self, node: NodeId, status: Status, now: Instant) {
        let other = self.peers.latest(node).filter(|(it, _)| it.boot != status.boot);
        let other = other.map(|(it, at)| (*it, at));
        self.peers.record(node, status, now);
        if let Some((old, at)) = other
            && self.peers.latest(node).is_some_and(|(it, _)| it.boot == status.boot)
        {
            self.distrust.restarted(Member { node, boot: status.boot }, (&old, at), now);
        }
    }

    pub(super) fn joined(&mut self, chain: Chain, now: Instant) {
        self.distrust.joined(&chain, now);
        self.watched = Some(Watched {
            chain,
            since: now,
            progress_at: now,
            answer_time: Span::ZERO,
            serves_since: None,
            holders: 0,
            unrenewed_for: Span::ZERO,
            uncommitted_for: Span::ZERO,
            scores: [Span::ZERO; NODES],
        });
    }

    pub(super) fn left(&mut self, now: Instant) {
        // Another node may have been the first to notice. This one's report then keeps it out.
        self.take_blame(now);
        self.watched = None;
        self.has_stopped = false;
    }

    /// How long this node has seen its chain serve.
    pub(super) fn served_for(&self, now: Instant) -> Span {
        let since = self.watched.as_ref().and_then(|watched| watched.serves_since);
        since.map_or(Span::ZERO, |since| now.since(since))
    }

    pub(super) fn ticked_at(&self) -> Instant {
        self.ticked_at
    }

    pub(super) fn tick(&mut self, now: Instant, sample: Sample) {
        // One long pause says nothing about this node, but ticks that are all late must count in full.
        let elapsed = now.since(self.ticked_at).min(TICK * 2 + self.lateness[0]);
        self.lateness = [now.since(self.ticked_at).saturating_sub(TICK), self.lateness[0]];
        let allowance = self.capacity.allowance(self.me, &self.peers, now);
        // If this node's tick is late, the others' may be too, before any heartbeat can say so.
        let silence = Span::millis(self.settings.silence_ms);
        let paused = (self.lateness[0] * TIMES_LATENESS).min(silence);
        self.peers.silence = silence + self.race(now).queueing().max(paused);
        self.peers.tick(allowance, sample.draining_links, now);
        self.losses.tick(now);
        let before = core::mem::replace(&mut self.sample, sample);
        self.ticked_at = now;
        self.tick_capacity(now);
        self.watch_chain(now, sample.committed > before.committed);
        self.watch_lateness(&before, elapsed, now);
        self.events.tick(self.is_racing);
        self.assess_self(now, elapsed);
        self.assess_members(now, elapsed);
        self.plan_probes(now);
        let verdict = self.verdict(now);
        self.has_stopped = verdict == Some(Verdict::Stalled)
            || self.watched.as_ref().is_some_and(|watched| watched.uncommitted_for >= STOP_MIN);
        if matches!(verdict, Some(Verdict::Evict(..))) || self.has_chain_stopped(now) {
            self.take_blame(now);
        }
        let peers = || self.peers.heard(now).map(|(_, peer)| peer);
        let is_led = self.is_healthy(now)
            || sample.is_proposing
            || peers().any(|peer| peer.proposing || (peer.healthy && self.watched.is_none()));
        self.unled_for = if is_led { Span::ZERO } else { self.unled_for + elapsed };
    }

    fn tick_capacity(&mut self, now: Instant) {
        let members = match &self.watched {
            Some(watched) => watched.chain.nodes().collect(),
            // While writes are slowed for a node that is catching up, its links set the pace too.
            None if self.slow.is_none()
                && self.peers.heard(now).any(|(_, peer)| peer.slows_writes) =>
            {
                all_nodes().collect()
            }
            None => NodeSet::default(),
        };
        let is_suspect = self.score > Span::ZERO;
        if self.is_racing {
            // The kernel holds the first few kilobytes, so a very narrow link fills with no backlog.
            let (queueing, (full, carried)) =
                (self.race(now).queueing_links(), &mut self.sample.link_usage);
            queueing
                .iter()
                .filter(|to| carried[to.index()] >= TRICKLE)
                .for_each(|to| full.insert(to));
        }
        self.capacity.tick((self.me, members), &self.sample, is_suspect, &self.peers, now);
        self.narrow = self.capacity.narrow_nodes(self.me, self.sample.last_chain, &self.peers, now);
    }

    /// The chain is late if no entry has committed for a whole tick, or the tail's round stays open.
    fn watch_lateness(&mut self, before: &Sample, elapsed: Span, now: Instant) {
        let limit = self.outage_limit();
        let is_congested =
            self.watched.as_ref().is_some_and(|it| self.is_congested(&it.chain, now));
        if let Some(watched) = &mut self.watched {
            // A member that is silent, or deaf, may answer as soon as it is back.
            let reachable: NodeSet = self.peers.reachable(now).map(|(node, _)| node).collect();
            let is_unrenewed = self.sample.open_round.is_some_and(|(round, awaited)| {
                before.open_round.is_some_and(|(earlier, _)| earlier == round)
                    && awaited.iter().all(|node| reachable.contains(node))
            });
            watched.unrenewed_for =
                if is_unrenewed { watched.unrenewed_for + elapsed } else { Span::ZERO };
            let stands_still = !before.is_idle
                && before.last > before.committed
                && self.sample.committed == before.committed;
            watched.uncommitted_for = if stands_still && !is_congested {
                watched.uncommitted_for + elapsed
            } else {
                Span::ZERO
            };
            if stands_still || watched.unrenewed_for >= limit / 2 {
                self.late_at = Some(now);
            }
        }
        self.is_chain_late =
            self.is_late(now) || self.peers.heard(now).any(|(_, peer)| peer.is_late);
    }

    pub(super) fn is_late(&self, now: Instant) -> bool {
        self.late_at.is_some_and(|at| now.since(at) < LATENESS_MEMORY)
    }

    fn watch_chain(&mut self, now: Instant, has_committed: bool) {
        let Some(Watched { chain, .. }) = &self.watched else { return };
        let sample = self.sample;
        let is_forming =
            self.peers.heard(now).any(|(_, it)| it.proposing && it.promised == chain.epoch);
        let has_reason = sample.is_idle || is_forming || self.is_congested(chain, now);
        let hops = || chain.nodes().zip(chain.nodes().skip(1));
        let has_reason = has_reason
            || hops().any(|(from, to)| {
                self.is_crossing(from, to, now) || self.may_share_a_queue(from, to, now)
            });
        let members = || self.peers.heard(now).filter(|it| chain.nodes().any(|node| node == it.0));
        let holders = members().filter(|(_, it)| it.last_position.index > sample.committed).count();
        let is_loaded = members().any(|(node, _)| self.peers.is_loaded(node, now));
        let is_member = |node| chain.nodes().any(|member| member == node);
        let answer_time = (!has_committed && !has_reason).then(|| self.answer_time(now, is_member));
        let watched = self.watched.as_mut().expect("checked above");
        watched.answer_time = answer_time.map_or(Span::ZERO, |time| time.max(watched.answer_time));
        // On narrow links a long entry takes a while over each of them.
        let is_on_its_way =
            holders > core::mem::replace(&mut watched.holders, holders) && is_loaded;
        if has_committed || has_reason || is_on_its_way {
            watched.progress_at = now;
        }
        watched.serves_since = watched.serves_since.or(sample.is_serving.then_some(now));
    }

    /// Whether data is on its way over this link, and no other link is known to be much quicker.
    pub(super) fn is_held_up_by_load(&self, from: NodeId, to: NodeId, now: Instant) -> bool {
        self.is_crossing(from, to, now) && self.is_network_thin(now)
    }

    fn is_network_thin(&self, now: Instant) -> bool {
        self.capacity.allowance(self.me, &self.peers, now) > Span::ZERO
    }

    /// Whether data is on its way over this link, at so low a rate that it can take seconds.
    fn is_crossing(&self, from: NodeId, to: NodeId, now: Instant) -> bool {
        let mut crawling = self.capacity.crawling_links(self.me, &self.peers, now);
        crawling.any(|(sender, receiver, rate)| (sender, receiver) == (from, to) && rate >= MOVING)
    }

    /// Whether messages that have left may be waiting behind what one end exchanges with another node.
    /// They may as well be lost, so this excuses only so long a stop.
    fn may_share_a_queue(&self, from: NodeId, to: NodeId, now: Instant) -> bool {
        let mut crawling = self.capacity.crawling_links(self.me, &self.peers, now);
        crawling.any(|(sender, receiver, _)| (sender == from) != (receiver == to))
            && !self.is_crossing(from, to, now)
            && self.watched.as_ref().is_none_or(|watched| watched.uncommitted_for < RETRANSMISSION)
    }

    fn has_chain_stopped(&self, now: Instant) -> bool {
        let Some(Watched { chain, .. }) = &self.watched else { return false };
        self.has_stopped
            || self
                .peers
                .heard(now)
                .any(|(_, peer)| peer.has_stopped && peer.promised == chain.epoch)
    }

    fn outage_limit(&self) -> Span {
        OUTAGE_MIN.max(Span::millis(self.settings.stall_ms.max(self.settings.silence_ms)))
    }

    /// Whether all have left it to others for too long to form a chain.
    pub(super) fn is_unled(&self) -> bool {
        self.unled_for >= self.outage_limit()
    }

    /// Whether three voters, none of them slow, are ready to form a chain without `node`.
    pub(super) fn can_do_without(&self, node: NodeId, now: Instant) -> bool {
        self.can_do_without_all([node].into_iter().collect(), now)
    }

    fn can_do_without_all(&self, nodes: NodeSet, now: Instant) -> bool {
        let is_member = |node| {
            self.watched.as_ref().is_some_and(|it| it.chain.nodes().any(|member| member == node))
        };
        let others = self.peers.reachable(now).filter(|&(other, it)| {
            let is_ready = it.caught_up || it.healthy || is_member(other);
            !nodes.contains(other) && it.voted_in.is_some() && it.slow.is_none() && is_ready
        });
        let counts = !nodes.contains(self.me) && self.sample.is_voter && self.slow.is_none();
        others.count() + usize::from(counts) >= MAJORITY
    }

    fn is_congested(&self, chain: &Chain, now: Instant) -> bool {
        // One that damage keeps from joining will never get through its backlog.
        let is_busy =
            |peer: &crate::Status| peer.congested && (peer.healthy || !peer.cannot_copy());
        let mut congested = self.peers.heard(now).filter(|(_, peer)| is_busy(peer));
        self.sample.is_congested || congested.any(|(node, _)| chain.nodes().any(|it| it == node))
    }

    /// Whether this node is in a chain that it finds no fault with.
    pub(super) fn is_healthy(&self, now: Instant) -> bool {
        matches!(self.verdict(now), Some(Verdict::Healthy | Verdict::Overloaded))
    }

    /// `None` if this node is in no chain.
    pub(super) fn verdict(&self, now: Instant) -> Option<Verdict> {
        let Watched {
            chain,
            since,
            progress_at,
            answer_time,
            serves_since,
            unrenewed_for,
            scores,
            ..
        } = self.watched.as_ref()?;
        let silence = self.peers.silence;
        let mut slow = self.slow.map(|cause| (self.me, cause));
        for other in chain.members.iter().filter(|other| other.node != self.me) {
            let evict = |reason| Some(Verdict::Evict(other.node, reason));
            let latest = self.peers.latest(other.node).filter(|(_, at)| at > since);
            let heard_at = latest.map_or(*since, |(_, at)| at);
            if self.peers.lost.contains(other.node)
                || now.since(heard_at) >= silence + self.peers.allowance(other.node, now)
            {
                return evict(EvictionReason::Silent);
            }
            let Some((status, _)) = latest else { continue };
            if status.boot != other.boot || status.promised > chain.epoch {
                return evict(EvictionReason::Left);
            }
            // It finds this node silent, but can form no quorum. If it is the head, nothing stalls.
            if !status.hears.contains(self.me) && heard_at.since(*since) >= silence {
                return evict(EvictionReason::OneWayLink);
            }
            let has_lost = scores[other.node.index()] >= self.slow_for() + TICK * 2;
            let cause = status.slow.or(has_lost.then_some(Slowness::Link));
            slow = slow.or(cause.map(|cause| (other.node, cause)));
        }
        let (waited, stall) = (now.since(*progress_at), Span::millis(self.settings.stall_ms));
        let stall = if serves_since.is_some() { stall } else { stall.max(START_STALL_MIN) };
        let is_member = |node| chain.nodes().any(|member| member == node);
        Some(match slow {
            Some((node, cause)) if self.can_do_without(node, now) => {
                let is_stopping = cause == Slowness::Stopping;
                Verdict::Evict(
                    node,
                    if is_stopping {
                        EvictionReason::Stopping
                    } else {
                        EvictionReason::Slow(cause)
                    },
                )
            }
            _ if self.is_congested(chain, now) => Verdict::Overloaded,
            _ if waited >= stall + *answer_time
                && waited >= stall + self.answer_time(now, is_member) =>
            {
                Verdict::Stalled
            }
            _ if *unrenewed_for >= self.outage_limit()
                && *unrenewed_for >= self.outage_limit() + self.answer_time(now, is_member) =>
            {
                Verdict::Stalled
            }
            _ => Verdict::Healthy,
        })
    }
}
