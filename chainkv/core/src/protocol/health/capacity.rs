//! Tells a node with narrow links from a network that is overloaded. In both cases one link is full
//! and the rest carry only what it lets through, so all nodes then probe their links with padding.
//!
//! A probe begins small, and grows only while it is answered quickly. So it costs little on a
//! network that is narrow throughout, and only links that have proved far wider change the chain.

use super::race::best_chain;
use super::{Peers, Sample};
use crate::chain::{NodeSet, all_nodes};
use crate::protocol::timeouts::{PROBE_PERIOD, PROBE_RETRY, RETRANSMISSION, TICK};
use crate::window::TICKS_A_SECOND;
use crate::{NODES, Rates};
use reprise_host::{Instant, NodeId, Span};

/// A node is left out only if the links between three others carry this many times what it did.
/// Four links may share one machine's capacity, so it must be well over four.
pub(in crate::protocol) const TIMES_WIDER: u32 = 8;
/// It may return once its own links carry this many times as much.
const TIMES_RECOVERED: u32 = 3;

/// A link that carries more bytes a second than this is never called narrow, which bounds a probe.
const LIMIT_MAX: u32 = 16 << 20;
/// A link that carries less counts as carrying this much. On a thin network TCP starves some links.
const LIMIT_MIN: u32 = THIN / TIMES_WIDER;

/// Where no link carries this many bytes a second, queues hold so few packets that load alone makes
/// TCP pause.
const THIN: u32 = 1_500_000;
/// Below this the pauses are longer still.
const THINNEST: u32 = THIN / 3;

/// A link that has failed may take a few bytes a second too, as it is tried again.
pub(super) const MOVING: u32 = 16 << 10;

/// Each step of a probe is this many times as long as the one before.
const GROWTH: u32 = 4;
/// A limit is too high for a second after a link has become narrow.
const FIRST_STEP_BYTES_MAX: u32 = 128 << 10;

#[derive(Default)]
pub(in crate::protocol) struct Capacity {
    own: Rates,
    links: [Link; NODES],
    /// Each node's [`Rates::limit`] when it was new.
    limits_seen: [u32; NODES],
    period_began: Option<Instant>,
    step: Option<Step>,
    steps_taken: u64,
}

#[derive(Clone, Copy, Default)]
struct Link {
    /// The most that it has carried in this period and in the two before. A probe can fail just
    /// because the link is in use, so one failure must not count.
    best: [u32; 3],
    /// When its last probe began, and for which limits.
    probed: Option<(Instant, Limits)>,
    /// What that probe showed.
    probed_rate: u32,
}

/// The lowest and the highest [`Rates::limit`] that nodes report.
#[derive(Clone, Copy)]
struct Limits {
    lowest: u32,
    highest: u32,
}

/// Padding that is to be sent, or is on its way.
#[derive(Clone, Copy)]
pub(in crate::protocol) struct Step {
    pub(in crate::protocol) to: NodeId,
    pub(in crate::protocol) number: u64,
    pub(in crate::protocol) bytes: u32,
    /// The length of the probe's last step, which a wide link carries within a tick.
    bytes_max: u32,
    sent_at: Instant,
}

impl Link {
    fn proven(&self) -> u32 {
        self.best.into_iter().max().unwrap_or(0)
    }

    fn record(&mut self, rate: u32) {
        self.best[0] = self.best[0].max(rate);
    }
}

impl Capacity {
    pub(in crate::protocol) fn rates(&self) -> Rates {
        Rates { proven: self.links.map(|it| it.proven()), ..self.own }
    }

    /// Takes what this node's links are carrying. A node that `is_suspect` keeps its limit, since
    /// outside the chain nothing fills its links.
    pub(super) fn tick(
        &mut self,
        (me, members): (NodeId, NodeSet),
        sample: &Sample,
        is_suspect: bool,
        peers: &Peers,
        now: Instant,
    ) {
        (self.own.full, self.own.carried) = sample.link_usage;
        let kept = if is_suspect { self.own.limit } else { 0 };
        let rates = self.all_rates(me, peers, now);
        self.own.limit = limit(me, members, &rates, sample.client_traffic).unwrap_or(kept);
        self.forget_contradicted(me, peers, now);
        if self.period_began.is_none_or(|at| now.since(at) >= PROBE_PERIOD) {
            self.period_began = Some(now);
            self.links.iter_mut().for_each(|it| it.best = [0, it.best[0], it.best[1]]);
        }
        self.links.iter_mut().zip(self.own.carried).for_each(|(link, rate)| link.record(rate));
        self.step.take_if(|step| now.since(step.sent_at) > TICK);
    }

    /// A new limit may mean that any link has become narrower than it proved to be. A limit falls for
    /// a second after that, so what a probe has only just shown still counts.
    fn forget_contradicted(&mut self, me: NodeId, peers: &Peers, now: Instant) {
        for (node, rates) in all_nodes().zip(self.all_rates(me, peers, now)) {
            let (seen, limit) =
                (&mut self.limits_seen[node.index()], rates.map_or(0, |it| it.limit));
            if *seen != 0 && limit >= *seen / GROWTH {
                continue;
            }
            *seen = limit;
            let contradicted =
                self.links.iter_mut().filter(|it| limit > 0 && it.proven() / 2 > limit);
            for link in contradicted {
                link.probed.take_if(|(at, _)| now.since(*at) >= PROBE_RETRY);
                link.best = [link.probed.map_or(0, |_| link.probed_rate), 0, 0];
            }
        }
    }

    /// The first step of a probe, if one is due. Each node begins with the peer after itself, so
    /// that probes seldom meet.
    pub(in crate::protocol) fn begin_probe(
        &mut self,
        me: NodeId,
        peers: &Peers,
        now: Instant,
    ) -> Option<Step> {
        let rates = self.all_rates(me, peers, now);
        let all = || rates.iter().flatten();
        let limits = || all().filter(|it| it.limit > 0).map(|it| it.limit.min(LIMIT_MAX));
        let limits = Limits { lowest: limits().min()?, highest: limits().max()? };
        let wide = limits.lowest * TIMES_WIDER;
        let is_any_wide = all().flat_map(|it| it.proven).any(|rate| rate >= wide);
        let is_due = |link: &Link| {
            link.probed.is_none_or(|(at, then)| {
                let is_retried = is_any_wide && link.proven() < wide;
                now.since(at) >= if is_retried { PROBE_RETRY } else { PROBE_PERIOD }
                    || limits.lowest < then.lowest / GROWTH
                    || limits.highest > then.highest * 2
            })
        };
        let in_turn = (1..NODES).map(|offset| (me.index() + offset) % NODES);
        let due = in_turn.filter(|&to| rates[to].is_some() && is_due(&self.links[to]));
        let to = due.min_by_key(|&to| self.links[to].probed.map(|(at, _)| at));
        let to = to.filter(|_| self.step.is_none())?;
        (self.links[to].probed, self.links[to].probed_rate) = (Some((now, limits)), 0);
        let bytes_max = limits.highest * TIMES_WIDER / TICKS_A_SECOND as u32;
        let bytes = (limits.lowest / TIMES_WIDER).min(FIRST_STEP_BYTES_MAX);
        Some(self.take(Step { to: NodeId(to as u8), number: 0, bytes, bytes_max, sent_at: now }))
    }

    /// Notes that a step has arrived, and gives the next one if that can be in time too.
    pub(in crate::protocol) fn answered(
        &mut self,
        (from, number): (NodeId, u64),
        peers: &Peers,
        now: Instant,
    ) -> Option<Step> {
        let step = self.step.take_if(|step| step.to == from && step.number == number)?;
        let took = now.since(step.sent_at);
        // A short burst may pass at once where the rate is limited, so it proves only so much.
        let rate = u64::from(step.bytes) * 1_000_000 / took.max(TICK / 2).as_micros();
        let link = &mut self.links[from.index()];
        link.probed_rate = link.probed_rate.max(rate.try_into().unwrap_or(u32::MAX));
        link.record(link.probed_rate);
        let round_trip: Span = peers.round_trips(now)[from.index()];
        let is_quick = took <= TICK / GROWTH.into() + round_trip * 2;
        let bytes = step.bytes_max.min(step.bytes * GROWTH);
        (is_quick && bytes > step.bytes).then(|| self.take(Step { bytes, sent_at: now, ..step }))
    }

    fn take(&mut self, step: Step) -> Step {
        self.steps_taken += 1;
        *self.step.insert(Step { number: self.steps_taken, ..step })
    }

    /// The nodes without which three others have proved that a chain would be far faster. Of the two ends
    /// of a single narrow link, a member of the `last` chain stays.
    pub(super) fn narrow_nodes(
        &self,
        me: NodeId,
        last: NodeSet,
        peers: &Peers,
        now: Instant,
    ) -> NodeSet {
        if self.own.limit == 0 {
            return NodeSet::default();
        }
        let mut rates = self.all_rates(me, peers, now);
        for (node, _) in peers.heard(now).filter(|(_, peer)| peer.slow.is_some()) {
            rates[node.index()] = None;
        }
        let carries = |one: NodeId, other: NodeId, times: u32| {
            [(one, other), (other, one)].iter().all(|(from, to)| {
                rates[from.index()]
                    .is_some_and(|it| it.proven[to.index()] >= self.own.limit * times)
            })
        };
        let best = best_chain(all_nodes().collect(), last, |(one, other)| {
            carries(one, other, TIMES_WIDER)
        });
        let is_narrow = |&node: &NodeId| {
            best.is_some_and(|best| {
                !best.contains(node)
                    && best.iter().any(|other| !carries(node, other, TIMES_RECOVERED))
            })
        };
        all_nodes().filter(is_narrow).collect()
    }

    /// How long load may make TCP pause, judging by the widest link. It is zero unless the network
    /// is thin. A cut link is noticed this much later, so it is no longer than it need be.
    pub(super) fn allowance(&self, me: NodeId, peers: &Peers, now: Instant) -> Span {
        let rates = self.all_rates(me, peers, now);
        match rates.iter().flatten().flat_map(|it| it.proven).max().unwrap_or(0) {
            ..THINNEST => RETRANSMISSION,
            THINNEST..THIN => RETRANSMISSION / 2,
            THIN.. => Span::ZERO,
        }
    }

    /// The links with a backlog that may take them seconds, and what each carries apart from padding.
    pub(super) fn crawling_links(
        &self,
        me: NodeId,
        peers: &Peers,
        now: Instant,
    ) -> impl Iterator<Item = (NodeId, NodeId, u32)> {
        let heard = peers.heard(now).map(|(node, peer)| (node, peer.busy_links, peer.rates));
        let links =
            heard.chain([(me, peers.busy_links, self.own)]).flat_map(|(from, busy, rates)| {
                busy.iter().map(move |to| (from, to, rates.carried[to.index()]))
            });
        links.filter(|&(.., rate)| rate < THIN)
    }

    fn all_rates(&self, me: NodeId, peers: &Peers, now: Instant) -> [Option<Rates>; NODES] {
        let mut rates = [None; NODES];
        peers.heard(now).for_each(|(node, peer)| rates[node.index()] = Some(peer.rates));
        rates[me.index()] = Some(self.rates());
        rates
    }
}

/// The least rate at which a link between `me` and another member is full. The link may only have
/// had its share of either machine's capacity, so all that those sent or received counts. This
/// node's clients count only here, so that they cannot excuse the other end.
fn limit(
    me: NodeId,
    members: NodeSet,
    rates: &[Option<Rates>; NODES],
    [to_clients, from_clients]: [u32; 2],
) -> Option<u32> {
    let others = members.iter().filter(|&node| node != me && rates[node.index()].is_some());
    let limits = others.flat_map(|other| [(me, other), (other, me)]).filter_map(|(from, to)| {
        let sender = rates[from.index()].filter(|it| it.full.contains(to))?;
        let (sent, received) = if from == me { (to_clients, 0) } else { (0, from_clients) };
        let sent = sender.carried.into_iter().fold(sent, u32::saturating_add);
        let carried = rates.iter().flatten().map(|it| it.carried[to.index()]);
        Some(carried.fold(received, u32::saturating_add).max(sent).max(LIMIT_MIN))
    });
    limits.min().filter(|&limit| limit <= LIMIT_MAX)
}
