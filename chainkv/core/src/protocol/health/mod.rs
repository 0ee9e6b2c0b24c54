//! Failure detection, with no IO: heartbeats, sync times and commits go in, and a [`Verdict`] on
//! the chain comes out. A wrong verdict costs availability, but never safety.
//!
//! A new chain helps only if it can leave out the cause. So "slow" is always relative: a node
//! compares its [`Delays`] with the third best of the five, which even the best chain of three
//! would have. When all nodes are slow or overloaded, none stands out, and the chain stays as it
//! is.

mod blame;
mod blind_spots;
mod capacity;
mod distrust;
mod gaps;
mod losses;
mod meters;
mod outage;
mod peers;
mod round_trips;
#[cfg(test)]
mod tests;

pub(super) use capacity::TIMES_WIDER;
pub(super) use peers::{Peers, are_linked};

use super::timeouts::{
    GAP_KNOWN, PROBATION, PROBATION_MAX, RELAPSE, SLOW_FOR_MIN, STEP_ALLOWANCE, TICK,
};
use crate::chain::{MAJORITY, NodeSet};
use crate::{Chain, Delays, Member, NODES, Settings, Slowness, Status};
use blind_spots::BlindSpots;
use capacity::Capacity;
use distrust::Distrust;
use gaps::Gaps;
use losses::LossMeter;
use meters::{CheckpointMeter, LookupMeter, ReadMeter, SyncMeter};
use outage::Outage;
use reprise_host::{Instant, NodeId, Span};
use round_trips::RoundTrips;

/// A delay is too long if it exceeds this many times the usual one, by more than a setting allows.
const TIMES_USUAL: u64 = 4;
/// A node may miss this many heartbeats, beyond four times the usual number. Two short faults are
/// not yet a lossy link.
const MISSED_MAX: u64 = 2;
/// An answer may wait for the sync under way and then for its own, and a sync that begins a new log
/// file is really two.
const SYNCS_PER_ANSWER: u64 = 4;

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
    pub(super) applied: u64,
    /// The last index in its log, and the last that it knows all members before it to have synced.
    pub(super) last: u64,
    pub(super) synced_upstream: u64,
    /// Whether its chain has nothing to commit, or is still being started by this node.
    pub(super) is_idle: bool,
    /// Whether it is in a chain whose START has committed.
    pub(super) is_serving: bool,
    /// The nodes of the last chain that its log names.
    pub(super) last_chain: NodeSet,
    pub(super) is_voter: bool,
    pub(super) is_congested: bool,
    /// A number that changes with each step of a checkpoint, while one is under way.
    pub(super) checkpoint_step: Option<u64>,
    /// How long ago the latest of those steps began.
    pub(super) step_age: Span,
    /// Changes with each round of lookups that entries are waiting for.
    pub(super) lookup_round: Option<u64>,
    /// The lookups under way, and whether a client's has taken long.
    pub(super) lookups: u64,
    pub(super) has_late_read: bool,
    /// The peers whose links are full, and the bytes a second that each link carries.
    pub(super) link_usage: (NodeSet, [u32; NODES]),
    /// The bytes a second that it sends to its clients, and receives from them.
    pub(super) client_traffic: [u32; 2],
    /// The peers that are taking in a backlog.
    pub(super) draining_links: NodeSet,
    pub(super) is_proposing: bool,
    /// Whether it has sent long entries again, and nothing has committed since.
    pub(super) repeats_entries: bool,
    /// Whether requests wait at this node for their turn, or for its disk.
    pub(super) holds_requests: bool,
    /// The tail's open round of renewals, and those that have yet to answer.
    pub(super) open_round: Option<(u64, NodeSet)>,
}

pub(super) struct Health {
    me: NodeId,
    settings: Settings,
    pub(super) peers: Peers,
    pub(super) distrust: Distrust,
    pub(super) gaps: Gaps,
    pub(super) capacity: Capacity,
    pub(super) syncs: SyncMeter,
    pub(super) reads: ReadMeter,
    /// Whether this node's reads of its disk are being judged.
    pub(super) doubts_reads: bool,
    checkpoints: CheckpointMeter,
    lookups: LookupMeter,
    losses: LossMeter,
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
    blind_spots: BlindSpots,
    outage: Outage,
}

/// The chain that this node is in.
struct Watched {
    chain: Chain,
    since: Instant,
    /// When it was last seen to commit, or to have a good reason not to.
    progress_at: Instant,
    has_served: bool,
    /// How many other members held the oldest uncommitted entry at the last tick.
    holders: usize,
}

impl Health {
    pub(super) fn new(me: NodeId, settings: Settings) -> Health {
        Health {
            me,
            settings,
            peers: Peers::new(me, Span::millis(settings.silence_ms)),
            distrust: Distrust::default(),
            gaps: Gaps::default(),
            capacity: Capacity::default(),
            syncs: SyncMeter::default(),
            reads: ReadMeter::default(),
            doubts_reads: false,
            checkpoints: CheckpointMeter::default(),
            lookups: LookupMeter::default(),
            losses: LossMeter::default(),
            sample: Sample::default(),
            ticked_at: Instant(Span::ZERO),
            lateness: [Span::ZERO; 2],
            score: Span::ZERO,
            slow: None,
            probation: PROBATION,
            recovered_at: None,
            watched: None,
            blind_spots: BlindSpots::default(),
            outage: Outage::default(),
        }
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
        self.watched =
            Some(Watched { chain, since: now, progress_at: now, has_served: false, holders: 0 });
    }

    pub(super) fn left(&mut self, now: Instant) {
        self.take_blame_on_leaving(now);
        self.watched = None;
        self.outage.leave_chain();
    }

    /// How long this node has been in its chain.
    pub(super) fn member_for(&self, now: Instant) -> Span {
        self.watched.as_ref().map_or(Span::ZERO, |watched| now.since(watched.since))
    }

    pub(super) fn ticked_at(&self) -> Instant {
        self.ticked_at
    }

    pub(super) fn tick(&mut self, now: Instant, sample: Sample) {
        // Time that the process spent paused says nothing about its disk or its links.
        let elapsed = now.since(self.ticked_at).min(TICK + TICK / 4);
        self.lateness = [now.since(self.ticked_at).saturating_sub(TICK), self.lateness[0]];
        let allowance = self.capacity.allowance(self.me, &self.peers, now);
        self.peers.tick(allowance, sample.draining_links, now);
        self.losses.tick(now, &self.peers, elapsed == now.since(self.ticked_at));
        let has_committed = sample.committed > self.sample.committed;
        let has_waited = self.sample.is_serving && sample.applied < self.sample.last;
        (self.sample, self.ticked_at) = (sample, now);
        self.checkpoints.tick(now, elapsed, &sample);
        self.lookups.tick(now, elapsed, &sample);
        self.tick_capacity(now);
        self.assess_self(now, elapsed);
        self.syncs.tick(self.sync_max(now), self.score > Span::ZERO);
        self.tick_reads(now);
        self.gaps.forget_restarted(&self.peers);
        self.watch_chain(now, has_committed);
        self.tick_outage(now, elapsed, has_waited);
        self.gaps.withholder = self.withholds_renewal(now);
        self.take_blame(now);
    }

    fn tick_capacity(&mut self, now: Instant) {
        let members = self.watched.iter().flat_map(|it| it.chain.nodes()).collect();
        let is_suspect = self.score > Span::ZERO;
        self.capacity.tick((self.me, members), &self.sample, is_suspect, &self.peers, now);
    }

    fn tick_reads(&mut self, now: Instant) {
        self.doubts_reads = self.sample.has_late_read
            || self.lookups.latency().max(self.checkpoints.holding_up_for()) > TICK
            || (self.doubts_reads && self.score > Span::ZERO);
        let is_asked = self.peers.heard(now).any(|(_, peer)| peer.doubts_reads);
        self.reads.tick(self.doubts_reads || is_asked);
    }

    fn watch_chain(&mut self, now: Instant, has_committed: bool) {
        let Some(Watched { chain, .. }) = &self.watched else { return };
        let (sample, round_trip) = (self.sample, self.usual(now, |it| it.round_trip_ms));
        self.gaps.watch((self.me, chain), &sample, &self.peers, round_trip);
        let is_forming =
            self.peers.heard(now).any(|(_, it)| it.proposing && it.promised == chain.epoch);
        let has_reason = sample.is_idle || is_forming || self.is_congested(chain, now);
        let hops = || chain.nodes().zip(chain.nodes().skip(1));
        let has_reason = has_reason || hops().any(|(from, to)| self.is_crossing(from, to, now));
        let members = || self.peers.heard(now).filter(|it| chain.nodes().any(|node| node == it.0));
        let holders = members().filter(|(_, it)| it.last_position.index > sample.committed).count();
        let is_loaded = members().any(|(node, _)| self.peers.is_loaded(node, now));
        let watched = self.watched.as_mut().expect("checked above");
        // On narrow links a long entry takes a while over each of them.
        let is_on_its_way =
            holders > core::mem::replace(&mut watched.holders, holders) && is_loaded;
        if has_committed || has_reason || is_on_its_way {
            watched.progress_at = now;
        }
        watched.has_served = sample.is_serving;
    }

    /// Whether data is on its way over this link of a thin network.
    pub(super) fn is_crossing(&self, from: NodeId, to: NodeId, now: Instant) -> bool {
        self.capacity.is_crossing(self.me, (from, to), &self.peers, now)
    }

    fn assess_self(&mut self, now: Instant, elapsed: Span) {
        if self.slow == Some(Slowness::Stopping) {
            return;
        }
        let stall = Span::millis(self.settings.stall_ms);
        // This is judged on a single step, and those vary widely, so it gets more than other delays.
        let usual = self.usual(now, |it| it.checkpoint_ms) * TIMES_USUAL;
        let step_max = stall.max(usual).max(STEP_ALLOWANCE.min(usual * TIMES_USUAL));
        let (cause, score) = match self.slow {
            None if self.checkpoints.holding_up_for() >= step_max => {
                (Some(Slowness::Checkpoint), stall.max(SLOW_FOR_MIN))
            }
            Some(_) if self.checkpoints.step_age() >= step_max => {
                (Some(Slowness::Checkpoint), self.probation)
            }
            // Its round trips scatter, so once they have raised a suspicion its ticks decide.
            _ if self.score > Span::ZERO && self.is_short_of_cpu(now) => {
                (Some(Slowness::Link), self.score + TICK + millis(self.delays(now).tick_ms))
            }
            _ => match self.slowness_now(now) {
                None => (None, self.score.saturating_sub(elapsed)),
                // On probation, being slow a third of the time is enough to stay out.
                cause if self.slow.is_some() => (cause, self.score + elapsed * 2),
                cause => (cause, self.score + elapsed),
            },
        };
        self.score = score;
        let is_unsure = cause == Some(Slowness::Disk)
            && self.syncs.may_be_unlucky(now)
            && !self.is_slow_to_read(now, 1);
        let slow_for = stall.max(if is_unsure { SLOW_FOR_MIN * 2 } else { SLOW_FOR_MIN });
        if self.slow.is_some() {
            self.score = score.min(self.probation);
            self.slow = cause.or(self.slow).filter(|_| score > Span::ZERO);
            self.recovered_at = Some(now);
        } else if score >= slow_for && cause.is_some() {
            self.become_slow(now, cause);
        }
    }

    fn become_slow(&mut self, now: Instant, cause: Option<Slowness>) {
        if self.slow.is_none() {
            // Losses are remembered for a while anyway, and show whether the node is in a chain or not.
            let is_relapse = self.recovered_at.is_some_and(|at| now.since(at) < RELAPSE)
                && !self.is_lossy(now, 1)
                && !self.losses.stands_out(self.me, now, &self.peers);
            self.probation = match (is_relapse, &self.watched) {
                (false, _) => PROBATION,
                (true, Some(_)) => (self.probation * 2).min(PROBATION_MAX),
                (true, None) => self.probation,
            };
            (self.slow, self.score) = (cause, self.probation);
        }
    }

    /// What is slow about this node at this moment. A node that has been found slow must get down
    /// to half of the limit, so that one right at the limit does not go in and out.
    fn slowness_now(&self, now: Instant) -> Option<Slowness> {
        let (own, divisor) = (self.delays(now), if self.slow.is_some() { 2 } else { 1 });
        let floor = Span::millis(2 * self.settings.slow_ms);
        let round_trip_max = floor + self.usual(now, |it| it.round_trip_ms) * TIMES_USUAL;
        if self.is_slow_to_read(now, divisor) || millis(own.sync_ms) > self.sync_max(now) / divisor
        {
            Some(Slowness::Disk)
        } else {
            let is_far = millis(own.round_trip_ms) > round_trip_max / divisor
                || self.has_slow_link(now, divisor);
            let is_unproven = self.slow.is_some() && self.is_accused(now);
            (is_far || is_unproven || self.is_lossy(now, divisor)).then_some(Slowness::Link)
        }
    }

    fn is_slow_to_read(&self, now: Instant, divisor: u64) -> bool {
        let floor = Span::millis(2 * self.settings.slow_ms) + TICK;
        let lookup_max = floor + self.usual(now, |it| it.lookup_ms) * TIMES_USUAL;
        self.lookups.latency() > lookup_max / divisor
            || self.reads.latency(now) > self.read_max(now) / divisor
    }

    /// The rule for round trips misses one slow or narrow link, and takes two far nodes for the usual.
    fn has_slow_link(&self, now: Instant, divisor: u64) -> bool {
        let mut links = RoundTrips::default();
        let hears = self.peers.heard(now).map(|(node, _)| node).collect();
        links.add(self.me, hears, self.peers.round_trips(now).map(in_millis));
        for (node, peer) in self.peers.heard(now).filter(|(_, peer)| peer.slow.is_none()) {
            links.add(node, peer.hears, peer.delays.links_ms);
        }
        let limit = |usual| (self.settings.slow_ms + u64::from(usual)) * TIMES_USUAL / divisor;
        links.leave_out(self.me, self.sample.last_chain, limit)
            || self.capacity.is_narrow(self.me, self.sample.last_chain, &self.peers, now)
    }

    fn is_short_of_cpu(&self, now: Instant) -> bool {
        let floor = Span::millis(self.settings.slow_ms) * TIMES_USUAL;
        millis(self.delays(now).tick_ms) > floor + self.usual(now, |it| it.tick_ms) * TIMES_USUAL
    }

    fn is_lossy(&self, now: Instant, divisor: u64) -> bool {
        let usual = u64::from(self.usual_of(now, |it| it.missed_heartbeats));
        u64::from(self.losses.missed()) > (MISSED_MAX + usual * TIMES_USUAL) / divisor
    }

    /// A read may wait behind each of this node's lookups, while the others' disks are idle. Those may
    /// even answer at once, if all that limits them is a rate.
    fn read_max(&self, now: Instant) -> Span {
        let queue = self.sample.lookups + 1;
        Span::millis(self.settings.slow_ms) * TIMES_USUAL.max(queue / 2)
            + self.usual(now, |it| it.read_ms) * TIMES_USUAL * queue
    }

    /// Whether the latest read was slow, and only the usual time or this node's own lookups excuse it.
    pub(super) fn excuses_read(&self, now: Instant) -> bool {
        (self.slow_read()..=self.read_max(now)).contains(&self.reads.latency(now))
    }

    /// No shorter read is ever held against a disk.
    pub(super) fn slow_read(&self) -> Span {
        Span::millis(self.settings.slow_ms) * TIMES_USUAL
    }

    fn sync_max(&self, now: Instant) -> Span {
        Span::millis(self.settings.slow_ms) + self.usual(now, |it| it.sync_ms) * TIMES_USUAL
    }

    /// The third shortest of the nodes' delays of one kind, or the longest if fewer are heard.
    fn usual(&self, now: Instant, kind: impl Fn(Delays) -> u32) -> Span {
        millis(self.usual_of(now, kind))
    }

    fn usual_of(&self, now: Instant, kind: impl Fn(Delays) -> u32) -> u32 {
        let mut delays = [None; NODES];
        self.all_delays(now).for_each(|(node, it)| delays[node.index()] = Some(kind(it)));
        delays.sort_unstable();
        delays.into_iter().flatten().take(MAJORITY).last().unwrap_or(0)
    }

    #[inline(always)]
    fn all_delays(&self, now: Instant) -> impl Iterator<Item = (NodeId, Delays)> {
        let others = self.peers.heard(now).map(|(node, status)| (node, status.delays));
        others.chain([(self.me, self.delays(now))])
    }

    /// This node's own delays. Most callers want only one, and inlining spares them the others.
    #[inline(always)]
    pub(super) fn delays(&self, now: Instant) -> Delays {
        Delays {
            sync_ms: in_millis(self.syncs.latency(now)),
            round_trip_ms: in_millis(self.peers.round_trip(now)),
            links_ms: self.peers.round_trips(now).map(in_millis),
            checkpoint_ms: in_millis(self.checkpoints.longest_step()),
            lookup_ms: in_millis(self.lookups.longest()),
            read_ms: in_millis(self.reads.latency(now)),
            missed_heartbeats: self.losses.missed(),
            tick_ms: in_millis(self.lateness[0].min(self.lateness[1])),
        }
    }

    /// Has this node left out of every chain from now on.
    pub(super) fn begin_stop(&mut self) {
        (self.slow, self.score) = (Some(Slowness::Stopping), self.probation);
    }

    /// Has it left out for a while, because its data is damaged.
    pub(super) fn doubt_own_disk(&mut self) {
        self.slow.get_or_insert(Slowness::Disk);
        self.score = self.probation;
    }

    /// Why no chain should have this node.
    pub(super) fn slow(&self) -> Option<Slowness> {
        self.slow
    }

    /// Whether this node is slow, or may be about to be found so.
    pub(super) fn is_suspect(&self, now: Instant) -> bool {
        let is_at_gap = self.gaps.sender().is_some() || self.is_accused(now);
        self.score > Span::ZERO
            || self.slowness_now(now).is_some()
            || is_at_gap
            || self.should_step_aside(now)
    }

    /// Whether an idle disk should be made to sync, since a judgement depends on how long that
    /// takes.
    pub(super) fn wants_sync(&self, now: Instant) -> bool {
        let mut peers = self.peers.heard(now).filter(|(_, peer)| peer.slow.is_none());
        let floor = Span::millis(self.settings.slow_ms);
        let stands_out = |took| took > floor && took > self.sync_max(now);
        let is_being_assessed = self.score > Span::ZERO && self.slow.is_none();
        // Timeouts grow with the latest sync time, so an old slow sync must be replaced by a new
        // measurement.
        let is_in_doubt = self.score > Span::ZERO
            || self.syncs.latency(now) > TICK
            || peers.any(|(_, peer)| stands_out(millis(peer.delays.sync_ms)));
        is_being_assessed || (is_in_doubt && self.syncs.is_stale())
    }

    /// How long the disks and links of these nodes may hold up an answer. A disk that is far slower
    /// than most is not waited for, since a chain could do without it.
    pub(super) fn answer_time(&self, now: Instant, is_awaited: impl Fn(NodeId) -> bool) -> Span {
        let sync_max = self.sync_max(now);
        let syncs = self.all_delays(now).filter(|&(node, _)| is_awaited(node));
        let slowest =
            syncs.map(|(_, it)| millis(it.sync_ms)).filter(|&took| took <= sync_max).max();
        slowest.unwrap_or(Span::ZERO) * SYNCS_PER_ANSWER
            + self.usual(now, |it| it.round_trip_ms) * 2
            + self.peers.queueing(now, is_awaited)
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
        let Watched { chain, since, progress_at, has_served, .. } = self.watched.as_ref()?;
        let silence = Span::millis(self.settings.silence_ms);
        let mut slow = self.slow.map(|cause| (self.me, cause));
        for other in chain.members.iter().filter(|other| other.node != self.me) {
            let evict = |reason| Some(Verdict::Evict(other.node, reason));
            let latest = self.peers.latest(other.node).filter(|(_, at)| at > since);
            let heard_at = latest.map_or(*since, |(_, at)| at);
            if now.since(heard_at) >= silence + self.peers.allowance(other.node, now) {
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
            slow = slow.or(status.slow.map(|cause| (other.node, cause)));
        }
        let (waited, stall) = (now.since(*progress_at), Span::millis(self.settings.stall_ms));
        let stall = if *has_served { stall } else { stall.max(GAP_KNOWN) };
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
            _ if waited >= stall && waited >= stall + self.answer_time(now, is_member) => {
                Verdict::Stalled
            }
            _ if self.is_overdue(now) => Verdict::Stalled,
            _ => Verdict::Healthy,
        })
    }
}

fn millis(count: u32) -> Span {
    Span::millis(count.into())
}

fn in_millis(span: Span) -> u32 {
    (span.as_micros() / 1_000).try_into().unwrap_or(u32::MAX)
}
