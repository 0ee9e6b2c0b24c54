//! What heartbeats say about the other nodes. Only [`Peers::tail_has_left`] matters for safety, and
//! it depends on what a heartbeat said, not on when it came.

use super::trials::Trials;
use crate::chain::{NodeSet, all_nodes};
use crate::protocol::timeouts::{QUEUEING, TRIAL_MEMORY};
use crate::{Chain, NODES, Status};
use reprise_host::{Instant, NodeId, Span};

pub(in crate::protocol) struct Peers {
    me: NodeId,
    /// A peer is silent after this long.
    pub(super) silence: Span,
    latest: [Option<(Status, Instant)>; NODES],
    round_trips: [RoundTrip; NODES],
    pub(in crate::protocol) trials: Trials,
    /// When the cluster's own data last filled a link on the way to each peer.
    loaded_at: [Option<Instant>; NODES],
    /// When data last filled a thin network, which may hold up each peer.
    crowded_at: [Option<Instant>; NODES],
    /// For how long it may.
    allowance: Span,
    /// This node's own [`Status::busy_links`].
    pub(in crate::protocol) busy_links: NodeSet,
    /// Those that have stopped answering pings, and have sent nothing since. They count as silent.
    pub(in crate::protocol) lost: NodeSet,
}

#[derive(Clone, Copy, Default)]
struct RoundTrip {
    /// As the peer's latest status showed.
    latest: Span,
    /// Whether that may include time in queues that the cluster's own data fills.
    is_loaded: bool,
    /// The last two that did not, or any shorter one since. A single one may have met load that
    /// nobody had reported yet.
    unloaded: [Span; 2],
}

impl RoundTrip {
    fn record(&mut self, latest: Span, is_loaded: bool) {
        (self.latest, self.is_loaded) = (latest, is_loaded);
        self.unloaded = match is_loaded {
            true => self.unloaded.map(|it| it.min(latest)),
            false => [latest, self.unloaded[0]],
        };
    }

    /// How long it must be even without load, which may account for up to `queueing`.
    fn without(self, queueing: Span) -> Span {
        self.latest.saturating_sub(queueing).max(self.unloaded[0].min(self.unloaded[1]))
    }
}

impl Peers {
    pub(in crate::protocol) fn new(me: NodeId, silence: Span) -> Peers {
        Peers {
            me,
            silence,
            latest: [None; NODES],
            round_trips: Default::default(),
            trials: Trials::default(),
            loaded_at: [None; NODES],
            crowded_at: [None; NODES],
            allowance: Span::ZERO,
            busy_links: NodeSet::default(),
            lost: NodeSet::default(),
        }
    }

    /// A backlog for a node that has failed is no sign of load. So a link excuses only other nodes, and
    /// only while both ends are on time, unless it is seen to be `draining`.
    pub(super) fn tick(&mut self, allowance: Span, draining: NodeSet, now: Instant) {
        self.trials.tick(self.heard(now).map(|(node, _)| node).collect(), now);
        self.loaded(now).iter().for_each(|peer| self.loaded_at[peer.index()] = Some(now));
        self.allowance = allowance;
        if allowance == Span::ZERO {
            self.crowded_at = Default::default();
            return;
        }
        let on_time: NodeSet = self.on_time(now).map(|(node, _)| node).chain([self.me]).collect();
        let own = [(self.me, self.busy_links)];
        let busy = self.heard(now).map(|(node, it)| (node, it.busy_links)).chain(own);
        let links = busy.flat_map(|(from, to)| to.iter().map(move |to| [from, to]));
        let links = links.filter(|ends| ends.iter().all(|&end| on_time.contains(end)));
        let others = links.flat_map(|ends| all_nodes().filter(move |it| !ends.contains(it)));
        let crowded: NodeSet = others.chain(draining.iter()).collect();
        crowded.iter().for_each(|peer| self.crowded_at[peer.index()] = Some(now));
    }

    /// How much later than otherwise a peer's messages may be, with nothing wrong but the load. A
    /// peer that the others miss too has failed, and is not waited for.
    #[inline]
    pub(super) fn allowance(&self, peer: NodeId, now: Instant) -> Span {
        let is_crowded =
            self.crowded_at[peer.index()].is_some_and(|at| now.since(at) < self.silence);
        if is_crowded && self.has_witness(peer, now) { self.allowance } else { Span::ZERO }
    }

    /// Whether another peer hears this one on time, or else there is none to ask.
    #[cold]
    fn has_witness(&self, peer: NodeId, now: Instant) -> bool {
        let witnesses = || self.on_time(now).filter(|&(node, _)| node != peer);
        witnesses().next().is_none() || witnesses().any(|(_, it)| it.hears_on_time.contains(peer))
    }

    /// The peers that are heard without any [`Self::allowance`].
    pub(in crate::protocol) fn on_time(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = (NodeId, &Status)> {
        all_nodes().filter_map(move |node| {
            let (status, at) = self.latest(node)?;
            (now.since(at) < self.silence).then_some((node, status))
        })
    }

    pub(in crate::protocol) fn record(&mut self, node: NodeId, status: Status, now: Instant) {
        // A heartbeat that a newer one has overtaken may tell of trouble that is long past. The
        // order is only a guess, so it counts only until the known process has fallen silent.
        let is_overtaken = self.latest(node).is_some_and(|(known, at)| {
            now.since(at) < self.silence && seems_older(node, &status, known)
        });
        if node == self.me || is_overtaken {
            return;
        }
        // A peer that was new to us may be echoing an earlier process on this machine.
        let was_known = self.latest[node.index()].replace((status, now)).is_some();
        let is_ours = was_known && status.hears.contains(self.me);
        // Clocks that drift can make a short round trip come out negative.
        let took = clock(now).wrapping_sub(status.clocks[self.me.index()]).cast_signed();
        let took = u64::try_from(took).ok().filter(|_| is_ours);
        let is_loaded = self.is_loaded(node, now);
        self.round_trips[node.index()].record(Span::millis(took.unwrap_or(0)), is_loaded);
    }

    /// Whether the cluster's own data fills a link from or to this node or that peer. All of a
    /// machine's links may share one queue.
    pub(super) fn is_loaded(&self, peer: NodeId, now: Instant) -> bool {
        self.loaded(now).contains(peer)
    }

    /// All the peers for which that holds.
    fn loaded(&self, now: Instant) -> NodeSet {
        let mut ends = NodeSet::default();
        if self.busy_links.is_empty()
            && self.latest.iter().flatten().all(|it| it.0.busy_links.is_empty())
        {
            return ends;
        }
        let own = [(self.me, self.busy_links)];
        for (from, to) in self.heard(now).map(|(node, it)| (node, it.busy_links)).chain(own) {
            if !to.is_empty() {
                ends = ends.iter().chain(to.iter()).chain([from]).collect();
            }
        }
        if ends.contains(self.me) { all_nodes().collect() } else { ends }
    }

    /// Whether some node has lately sent this one more than its link could take at once.
    pub(in crate::protocol) fn has_backlog_for(&self, node: NodeId, now: Instant) -> bool {
        self.busy_links.contains(node)
            || self.heard(now).any(|(_, it)| it.busy_links.contains(node))
    }

    /// The [`Status::clocks`] to send now.
    pub(in crate::protocol) fn clocks(&self, now: Instant) -> [u16; NODES] {
        core::array::from_fn(|node| match &self.latest[node] {
            Some((status, at)) => {
                status.clocks[node].wrapping_add(clock(now).wrapping_sub(clock(*at)))
            }
            None => clock(now),
        })
    }

    /// The second longest of the latest round trips.
    pub(super) fn round_trip(&self, now: Instant) -> Span {
        let mut longest = [Span::ZERO; 2];
        for (node, _) in self.heard(now) {
            let (trip, queueing) =
                (self.round_trips[node.index()], QUEUEING + self.allowance(node, now));
            let took = if trip.is_loaded { trip.without(queueing) } else { trip.latest };
            longest = [longest[0].max(took), longest[1].max(longest[0].min(took))];
        }
        longest[1]
    }

    /// The latest round trip to each peer. A single link may be the one that is full both ways.
    pub(super) fn round_trips(&self, now: Instant) -> [Span; NODES] {
        let loaded = self.loaded(now);
        core::array::from_fn(|peer| {
            let trip = self.round_trips[peer];
            let is_loaded = trip.is_loaded || loaded.contains(NodeId(peer as u8));
            let queueing = QUEUEING * 2 + self.allowance(NodeId(peer as u8), now);
            if is_loaded { trip.without(queueing) } else { trip.latest }
        })
    }

    /// The same, or the mean of each link's trials if that is longer. A heartbeat counts only as far as the
    /// latest trials bear it out, since every one of them may meet a pause that has the tick's period.
    pub(super) fn link_times(&self, now: Instant) -> [Span; NODES] {
        let mut times = self.round_trips(now);
        for (peer, time) in all_nodes().zip(&mut times) {
            let loaded_at = self.loaded_at[peer.index()];
            let was_loaded = loaded_at.is_some_and(|at| now.since(at) < TRIAL_MEMORY);
            let excused = (QUEUEING * 2 + self.allowance(peer, now)) * u64::from(was_loaded);
            let borne_out = self.trials.quickest_lately(peer).map_or(*time, |it| it.min(*time));
            *time = self.trials.mean(peer, excused, now).max(borne_out);
        }
        times
    }

    /// The most of a round trip to one of these nodes that is being put down to load.
    pub(super) fn queueing(&self, now: Instant, is_awaited: impl Fn(NodeId) -> bool) -> Span {
        let awaited = self.heard(now).filter(|&(node, _)| is_awaited(node));
        let unloaded = self.round_trips(now);
        let queueing = awaited.map(|(node, _)| {
            self.round_trips[node.index()].latest.saturating_sub(unloaded[node.index()])
        });
        queueing.max().unwrap_or(Span::ZERO)
    }

    /// A seal shows that its sender is proposing, before any heartbeat can.
    pub(in crate::protocol) fn note_proposer(&mut self, node: NodeId) {
        if let Some((status, _)) = &mut self.latest[node.index()] {
            status.proposing = true;
        }
    }

    /// A peer's last status, and when it came.
    pub(in crate::protocol) fn latest(&self, node: NodeId) -> Option<(&Status, Instant)> {
        self.latest[node.index()].as_ref().map(|(status, at)| (status, *at))
    }

    /// Whether the very process that was this chain's tail has told of a later promise. A lease
    /// lives in memory, so that ended it even if the promise never reaches the disk.
    pub(in crate::protocol) fn tail_has_left(&self, chain: &Chain) -> bool {
        let tail = chain.members.last().expect("a chain has members");
        let latest = self.latest(tail.node);
        latest.is_some_and(|(it, _)| it.boot == tail.boot && it.promised > chain.epoch)
    }

    /// The peers that have been heard from lately.
    pub(in crate::protocol) fn heard(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = (NodeId, &Status)> {
        all_nodes().filter_map(move |node| {
            let (status, at) = self.latest(node).filter(|_| !self.lost.contains(node))?;
            let age = now.since(at);
            (age < self.silence || age < self.silence + self.allowance(node, now))
                .then_some((node, status))
        })
    }

    /// For a node whose own links are in doubt. It takes its peers' word for who is up, and with no
    /// such word assumes that all are.
    pub(super) fn seem_up(&self, now: Instant) -> NodeSet {
        let is_up = |&node: &NodeId| {
            node == self.me
                || self.heard(now).next().is_none()
                || self.heard(now).any(|(peer, it)| peer == node || it.hears.contains(node))
        };
        all_nodes().filter(is_up).filter(|&node| !self.lost.contains(node)).collect()
    }

    /// The peers that have been heard from lately, and that hear this node too.
    pub(in crate::protocol) fn reachable(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = (NodeId, &Status)> {
        self.heard(now).filter(|(_, status)| status.hears.contains(self.me))
    }
}

/// Whether `node` seems to have sent `status` before `known`.
///
/// Promises come first, because the clock wraps within a minute and does not order two processes.
/// A member has made a promise that the processes before it had not. A process that boots from an
/// old disk seems older too, but only until it hears of the latest chain.
fn seems_older(node: NodeId, status: &Status, known: &Status) -> bool {
    if status.promised != known.promised {
        return status.promised < known.promised;
    }
    let later_by = status.clocks[node.index()].wrapping_sub(known.clocks[node.index()]);
    status.boot == known.boot && later_by.cast_signed() < 0
}

fn clock(time: Instant) -> u16 {
    (time.0.as_micros() / 1_000) as u16
}

/// Whether two nodes, as they describe themselves, hear each other.
pub(in crate::protocol) fn are_linked(a: (NodeId, &Status), b: (NodeId, &Status)) -> bool {
    a.1.hears.contains(b.0) && b.1.hears.contains(a.0)
}
