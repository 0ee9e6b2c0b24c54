//! What this node is to be timed at, and the times with which it enters the race.

use super::Health;
use super::meters::Stopwatch;
use super::race::{Race, SLOW_OVER_EVENT, millis};
use crate::chain::all_nodes;
use crate::message::Traffic;
use crate::protocol::timeouts::{LATENESS_MEMORY, TICK, TRIAL_PERIOD};
use crate::{Delays, NODES, Slowness};
use reprise_host::{Instant, NodeId, Span};

/// A probe makes this many reads for each lookup of a node whose reads are late.
const READS_PER_LOOKUP: u32 = 4;
const READS_MAX: u32 = 128;
/// An answer may wait for the sync under way and then for its own, and a sync that begins a new log
/// file is really two.
const SYNCS_PER_ANSWER: u64 = 4;

impl Health {
    /// Decides what is to be timed until the next tick.
    pub(super) fn plan_probes(&mut self, now: Instant) {
        if self.sample.has_late_work {
            self.late_work_at = Some(now);
        }
        self.calls_race = self.score > Span::ZERO
            || self.late_work_at.is_some_and(|at| now.since(at) < LATENESS_MEMORY);
        self.is_racing = self.calls_race || self.peers.heard(now).any(|(_, peer)| peer.calls_race);
        if !self.races_disk() {
            self.reads.forget();
            self.jobs.forget();
        }
        if self.score > Span::ZERO {
            self.reads.hurry();
            self.jobs.hurry();
        }
        let race = self.race(now);
        self.tries_links = race.has_losses();
        self.syncs.tick(race.sync_max(), self.score > Span::ZERO);
        let round_trip = millis(race.usual(|delays| delays.round_trip_ms));
        let usual_write = millis(race.usual(|delays| delays.sync_ms)) + round_trip * 3;
        self.patience = Span::millis(self.settings.slow_ms) + usual_write;
        self.round_trip = round_trip;
    }

    /// A ping that is held up holds up what follows it, so a slow network gets one at a time.
    pub(in crate::protocol) fn trial_period(&self) -> Span {
        (self.round_trip * 2).clamp(TRIAL_PERIOD, TICK * 4)
    }

    /// On a slow processor, more probes and heartbeats would only time the queue of events, and lengthen it.
    pub(in crate::protocol) fn has_time_to_spare(&self) -> bool {
        self.events.latency <= Span::millis(self.settings.slow_ms) / SLOW_OVER_EVENT
    }

    pub(in crate::protocol) fn races_disk(&self) -> bool {
        self.is_racing && self.has_time_to_spare()
    }

    /// With no chain to judge, the links' times would decide nothing.
    pub(in crate::protocol) fn races_links(&self, now: Instant) -> bool {
        self.races_disk()
            && (self.watched.is_some() || self.peers.heard(now).any(|(_, peer)| peer.healthy))
    }

    /// A disk that is limited to a rate answers a single read at once. So where a peer's reads are late
    /// behind its lookups, this node is timed at as much work.
    pub(in crate::protocol) fn reads_to_time(&self, now: Instant) -> u32 {
        let peers = self.peers.heard(now).map(|(_, peer)| peer.delays);
        let late = peers.filter(|delays| u64::from(delays.read_us) > self.settings.slow_ms * 1_000);
        let lookups = late.map(|delays| delays.lookups).max().unwrap_or(0);
        lookups.saturating_mul(READS_PER_LOOKUP).clamp(1, READS_MAX)
    }

    /// Whether an idle disk should be made to sync, since a judgement depends on how long that
    /// takes.
    pub(in crate::protocol) fn wants_sync(&self, now: Instant) -> bool {
        let mut peers = self.peers.heard(now).filter(|(_, peer)| peer.slow.is_none());
        let floor = Span::millis(self.settings.slow_ms);
        let stands_out = |took| took > floor && took > self.race(now).sync_max();
        let is_being_assessed = self.score > Span::ZERO && self.slow.is_none();
        // Timeouts grow with the latest sync time, so an old slow sync must be replaced by a new
        // measurement.
        let is_in_doubt = self.score > Span::ZERO
            || self.syncs.latency(now) > TICK
            || peers.any(|(_, peer)| stands_out(millis(peer.delays.sync_ms)));
        is_being_assessed || (is_in_doubt && self.syncs.is_stale())
    }

    pub(super) fn race(&self, now: Instant) -> Race {
        let slow = Span::millis(self.settings.slow_ms);
        let sets = (self.sample.last_chain, self.narrow);
        Race::new((self.me, self.delays(now)), &self.peers, sets, slow, now)
    }

    /// This node's own times.
    pub(in crate::protocol) fn delays(&self, now: Instant) -> Delays {
        let lost = |kind| {
            let mut counts = self.losses.of(kind);
            let lossy = all_nodes().zip(&mut counts).filter(|(_, count)| **count > 0);
            let queued = lossy.filter(|&(peer, _)| self.may_share_a_queue(peer, self.me, now));
            queued.for_each(|(_, count)| *count = 0);
            counts
        };
        let heartbeats = self.losses.of(Traffic::Heartbeats);
        let [probes, chain, requests] =
            [Traffic::Probes, Traffic::Chain, Traffic::Requests].map(lost);
        // Only some links carry the chain's messages, so their losses count only while they do harm.
        let chain = if self.is_chain_late { chain } else { [0; NODES] };
        // A probe that outlasts its race has nothing to be compared with.
        let raced = |probe: &Stopwatch| probe.latency(now) * u64::from(self.races_disk());
        // An empty job needs no room. A full disk does no harm until it holds up writes.
        let is_held_up = self.sample.is_congested || self.slow == Some(Slowness::Checkpoint);
        let roomless_for = if is_held_up { self.sample.roomless_for } else { Span::ZERO };
        Delays {
            sync_ms: in_millis(self.syncs.latency(now)),
            read_us: in_micros(raced(&self.reads)),
            lookups: self.sample.lookups,
            job_ms: in_millis(raced(&self.jobs).max(roomless_for)),
            event_us: in_micros(self.events.latency),
            tick_ms: in_millis(self.lateness[0].min(self.lateness[1])),
            round_trip_ms: in_millis(self.peers.round_trip(now)),
            links_ms: self.peers.link_times(now).map(in_millis),
            losses: core::array::from_fn(|peer| {
                heartbeats[peer].max(probes[peer]).max(chain[peer])
            }),
            lost_requests: requests,
        }
    }

    /// Whether this node's disk is keeping up with the others'.
    pub(in crate::protocol) fn syncs_in_time(&self, now: Instant) -> bool {
        self.syncs.latency(now) <= self.race(now).sync_max()
    }

    /// How long the disks and links of these nodes may hold up an answer. A disk that is far slower
    /// than most is not waited for, since a chain could do without it.
    pub(in crate::protocol) fn answer_time(
        &self,
        now: Instant,
        is_awaited: impl Fn(NodeId) -> bool,
    ) -> Span {
        let race = self.race(now);
        let sync_max = race.sync_max();
        let syncs = race.times().filter(|&(node, _)| is_awaited(node));
        let slowest =
            syncs.map(|(_, it)| millis(it.sync_ms)).filter(|&took| took <= sync_max).max();
        slowest.unwrap_or(Span::ZERO) * SYNCS_PER_ANSWER
            + millis(race.usual(|delays| delays.round_trip_ms)) * 2
            + self.peers.queueing(now, is_awaited)
    }
}

fn in_micros(span: Span) -> u32 {
    span.as_micros().try_into().unwrap_or(u32::MAX)
}

fn in_millis(span: Span) -> u32 {
    (span.as_micros() / 1_000).try_into().unwrap_or(u32::MAX)
}
