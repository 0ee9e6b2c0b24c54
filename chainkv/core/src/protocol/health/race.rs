//! The one rule by which a node is found slow: it takes far longer than the best chain of three would.
//!
//! Every node is timed at the same small pieces of work, and tells its times in its heartbeats. Clients'
//! work would not do, since it is unevenly shared: a busy tail is not a slow one. So when all nodes are slow
//! or overloaded, none stands out, and the chain stays as it is.
//!
//! All nodes see about the same times, so each can judge itself.

use super::Peers;
use crate::chain::{MAJORITY, NodeSet, all_nodes};
use crate::{Delays, NODES, Slowness};
use core::cmp::Reverse;
use reprise_host::{Instant, NodeId, Span};

/// A time is too long if it exceeds this many times the usual one, by more than `slow_ms` allows.
const TIMES_USUAL: u64 = 4;
/// A link may lose messages this often, beyond what is usual. Two short faults do not make it lossy.
const LOSSES_MAX: u64 = 2;
/// An event is never slow if it takes at most this fraction of `slow_ms`.
pub(super) const SLOW_OVER_EVENT: u64 = 50;
/// Where all processors are slow, any time may include a wait behind this many events.
const EVENTS_QUEUED: u64 = 128;
/// Where all nodes pause, an answer may take two pauses, of which a tick's lateness shows only a part.
pub(super) const TIMES_LATENESS: u64 = 8;

/// What one node knows of everybody's times.
pub(super) struct Race {
    me: NodeId,
    slow: Span,
    /// The times of each node that is heard, and whom that node hears.
    entrants: [Option<(Delays, NodeSet)>; NODES],
    /// This node and the others that do not call themselves slow, apart from the narrow ones.
    fit: NodeSet,
    narrow: NodeSet,
    last_chain: NodeSet,
}

impl Race {
    pub(super) fn new(
        (me, own): (NodeId, Delays),
        peers: &Peers,
        (last_chain, narrow): (NodeSet, NodeSet),
        slow: Span,
        now: Instant,
    ) -> Race {
        let mut race =
            Race { me, slow, entrants: [None; NODES], fit: NodeSet::default(), narrow, last_chain };
        let mut hears = NodeSet::default();
        for (node, peer) in peers.heard(now) {
            race.entrants[node.index()] = Some((peer.delays, peer.hears));
            hears.insert(node);
            if peer.slow.is_none() {
                race.fit.insert(node);
            }
        }
        race.entrants[me.index()] = Some((own, hears));
        race.fit = race.fit.iter().chain([me]).filter(|&node| !narrow.contains(node)).collect();
        race
    }

    /// What this node is too slow at, if the limits are divided by `divisor`.
    pub(super) fn lost_at(&self, divisor: u64) -> Option<Slowness> {
        let (own, _) = self.entrants[self.me.index()].expect("a node knows its own times");
        let exceeds = |took: Span, limit: Span| took > limit / divisor;
        // A read may wait behind each of this node's lookups, while the others' disks are idle.
        let queue = (u64::from(own.lookups) + 1).max(TIMES_USUAL);
        let usual_read = micros(self.usual(|delays| delays.read_us)) * queue;
        // One long probe is seen by many ticks, so a single job, like a single read, is allowed more.
        let usual_job = millis(self.usual(|delays| delays.job_ms)) * TIMES_USUAL;
        let usual_event = micros(self.usual(|delays| delays.event_us));
        let usual_tick = millis(self.usual(|delays| delays.tick_ms));
        if exceeds(micros(own.event_us), self.slow / SLOW_OVER_EVENT + usual_event * TIMES_USUAL)
            || exceeds(millis(own.tick_ms), self.limit(4, usual_tick))
        {
            Some(Slowness::Processor)
        } else if exceeds(millis(own.sync_ms), self.sync_max())
            || exceeds(micros(own.read_us), self.limit(2, usual_read))
        {
            Some(Slowness::Disk)
        } else if exceeds(millis(own.job_ms), self.limit(4, usual_job)) {
            Some(Slowness::Checkpoint)
        } else {
            let has_bad_link = self.is_kept_out_by_a_link(divisor) || self.loses_requests();
            (has_bad_link || self.narrow.contains(self.me)).then_some(Slowness::Link)
        }
    }

    /// The longest time that is not slow, given the usual one and a multiple of `slow_ms` that never is.
    fn limit(&self, times_slow: u64, usual: Span) -> Span {
        self.slow * times_slow + usual * TIMES_USUAL + self.queueing()
    }

    /// How long anything may wait for a processor, with none slower than the rest.
    pub(super) fn queueing(&self) -> Span {
        micros(self.usual(|delays| delays.event_us)) * EVENTS_QUEUED
            + millis(self.usual(|delays| delays.tick_ms)) * TIMES_LATENESS
    }

    pub(super) fn sync_max(&self) -> Span {
        self.limit(1, millis(self.usual(|delays| delays.sync_ms)))
    }

    /// Each node's times.
    pub(super) fn times(&self) -> impl Iterator<Item = (NodeId, &Delays)> {
        all_nodes().filter_map(|node| Some((node, &self.entrants[node.index()].as_ref()?.0)))
    }

    /// The third shortest of the nodes' times of one kind, or the longest if fewer are heard.
    pub(super) fn usual(&self, kind: impl Fn(&Delays) -> u32) -> u32 {
        let mut times = self.entrants.each_ref().map(|entrant| Some(kind(&entrant.as_ref()?.0)));
        times.sort_unstable();
        times.into_iter().flatten().take(MAJORITY).last().unwrap_or(0)
    }

    /// What each end of a link has measured, if they hear each other.
    fn of_link<T: Copy>(
        &self,
        link: Link,
        kind: impl Fn(&Delays) -> &[T; NODES],
    ) -> Option<[T; 2]> {
        let as_seen = |by: NodeId, to: NodeId| {
            let (delays, hears) = self.entrants[by.index()].as_ref()?;
            hears.contains(to).then(|| kind(delays)[to.index()])
        };
        Some([as_seen(link.0, link.1)?, as_seen(link.1, link.0)?])
    }

    /// The mean of both ends' round trips, in which their clocks' drifts cancel.
    fn round_trip(&self, link: Link) -> Option<Span> {
        let [one, other] = self.of_link(link, |delays| &delays.links_ms)?;
        Some((millis(one) + millis(other)) / 2)
    }

    fn losses(&self, link: Link) -> Option<u64> {
        let [one, other] = self.of_link(link, |delays| &delays.losses)?;
        Some(one.max(other).into())
    }

    fn is_kept_out_by_a_link(&self, divisor: u64) -> bool {
        let exceeds = |round_trip_max: Span, losses_max: u64, link: Link| {
            Some(self.round_trip(link)? > round_trip_max || self.losses(link)? > losses_max)
        };
        // Most calls end here, before any chains are compared.
        let (quick, few) = (self.slow * 3 / divisor, LOSSES_MAX / divisor);
        if links_of(self.me).all(|link| exceeds(quick, few, link) != Some(true)) {
            return false;
        }
        let round_trip_max = self.round_trip_max() / divisor;
        let losses_max = self.losses_max() / divisor;
        self.is_left_out(|link| exceeds(round_trip_max, losses_max, link))
    }

    /// The peers to which this node's messages take so much longer than is usual that they may be in a queue.
    pub(super) fn queueing_links(&self) -> NodeSet {
        let limit = self.limit(1, self.usual_round_trip());
        let slower = links_of(self.me).filter(|&link| self.round_trip(link) > Some(limit));
        slower.map(|(_, peer)| peer).collect()
    }

    fn usual_round_trip(&self) -> Span {
        usual_of_links(|link| self.round_trip(link)).unwrap_or_default()
    }

    fn round_trip_max(&self) -> Span {
        self.limit(3, self.usual_round_trip())
    }

    fn losses_max(&self) -> u64 {
        LOSSES_MAX + usual_of_links(|link| self.losses(link)).unwrap_or(0) * TIMES_USUAL
    }

    /// Whether this node has a bad link, and is not in the best chain that has none.
    fn is_left_out(&self, is_bad: impl Fn(Link) -> Option<bool>) -> bool {
        let best = || best_chain(self.fit, self.last_chain, |link| is_bad(link) == Some(false));
        links_of(self.me).any(|link| is_bad(link) == Some(true))
            && best().is_some_and(|chain| !chain.contains(self.me))
    }

    /// One gateway's own links may be at fault, and it must not drive out each head in turn. So it takes two.
    fn loses_requests(&self) -> bool {
        let is_lossy = |link: &Link| {
            let ends = self.of_link(*link, |delays| &delays.lost_requests);
            let lost = ends.map_or(0, |[one, other]| u64::from(one.max(other)));
            lost > LOSSES_MAX && lost > self.losses_max()
        };
        links_of(self.me).filter(is_lossy).count() >= 2
    }

    /// The nodes with which this one has a link that has lost messages more than once.
    pub(super) fn lossy_peers(&self, node: NodeId) -> NodeSet {
        let lossy = links_of(node).filter(|&link| self.losses(link) >= Some(LOSSES_MAX));
        lossy.map(|(_, peer)| peer).collect()
    }

    /// Whether any such link keeps this node out of the best chain.
    pub(super) fn is_left_out_by_losses(&self) -> bool {
        self.is_left_out(|link| Some(self.losses(link)? >= LOSSES_MAX))
    }

    /// Whether some link has lost enough for all links to be tried.
    pub(super) fn has_losses(&self) -> bool {
        let mut counts = self.times().flat_map(|(_, times)| [times.losses, times.lost_requests]);
        counts.any(|by_peer| by_peer.iter().any(|&count| u64::from(count) >= LOSSES_MAX))
    }

    /// How many of a node's links to those that are `up` are slow, lossy or silent.
    pub(super) fn bad_links(&self, node: NodeId, up: NodeSet) -> usize {
        let misses = |by: NodeId, from: NodeId| {
            self.entrants[by.index()].as_ref().is_some_and(|(times, hears)| {
                let took = millis(times.links_ms[from.index()]);
                (took > self.slow * 3 && took > self.round_trip_max())
                    || u64::from(times.losses[from.index()]) >= LOSSES_MAX
                    || !hears.contains(from)
            })
        };
        let links = links_of(node).filter(|&(_, peer)| up.contains(peer));
        links.filter(|&(one, other)| misses(one, other) || misses(other, one)).count()
    }

    /// Whether it has two or more, and three other nodes have fewer. Each end of one bad link would
    /// blame the other.
    pub(super) fn has_most_bad_links(&self, node: NodeId, up: NodeSet) -> bool {
        let own = self.bad_links(node, up);
        own >= 2 && up.iter().filter(|&other| self.bad_links(other, up) < own).count() >= MAJORITY
    }
}

/// Two nodes, and both directions between them.
type Link = (NodeId, NodeId);

/// The worst link of the best chain, by one measure.
fn usual_of_links<T: Ord + Copy>(measure: impl Fn(Link) -> Option<T>) -> Option<T> {
    // A longer chain has all the links of a shorter one, so the best has three nodes.
    const { assert!(MAJORITY == 3) };
    let mut measures = [[None; NODES]; NODES];
    let mut best: Option<T> = None;
    for last in 0..NODES {
        for middle in 0..last {
            measures[middle][last] = measure((NodeId(middle as u8), NodeId(last as u8)));
            for first in 0..middle {
                let links =
                    [measures[first][middle], measures[first][last], measures[middle][last]];
                if let [Some(one), Some(other), Some(third)] = links {
                    let worst = one.max(other).max(third);
                    best = Some(best.map_or(worst, |best| best.min(worst)));
                }
            }
        }
    }
    best
}

/// Of the sets of nodes whose links are all good, the one with most that are `fit`, then the largest, and
/// then the one with most of the `last` chain.
pub(super) fn best_chain(
    fit: NodeSet,
    last: NodeSet,
    is_good: impl Fn(Link) -> bool,
) -> Option<NodeSet> {
    let shared =
        |chain: NodeSet, other: NodeSet| chain.iter().filter(|&node| other.contains(node)).count();
    let good = possible_chains().filter(|&chain| links_in(chain).all(&is_good));
    good.min_by_key(|&chain| {
        Reverse((shared(chain, fit), chain.iter().count(), shared(chain, last)))
    })
}

/// The sixteen sets of three or more nodes.
fn possible_chains() -> impl Iterator<Item = NodeSet> {
    let sets = (0..1_u8 << NODES).filter(|bits| bits.count_ones() as usize >= MAJORITY);
    sets.map(|bits| all_nodes().filter(|node| bits >> node.0 & 1 == 1).collect())
}

fn links_of(node: NodeId) -> impl Iterator<Item = Link> {
    all_nodes().filter(move |&peer| peer != node).map(move |peer| (node, peer))
}

fn links_in(chain: NodeSet) -> impl Iterator<Item = Link> {
    chain
        .iter()
        .flat_map(links_of)
        .filter(move |&(one, other)| one < other && chain.contains(other))
}

pub(super) fn millis(count: u32) -> Span {
    Span::millis(count.into())
}

fn micros(count: u32) -> Span {
    Span::micros(count.into())
}
