//! The end of every excuse. The other rules compare nodes, and each has reasons to wait. These clocks
//! look only at what has not happened, and decide nothing until that has lasted long.

use super::{Health, Verdict};
use crate::chain::NodeSet;
use crate::protocol::timeouts::{COMPLAINT_STANDS, OUTAGE_MIN, RETRANSMISSION, TICK};
use crate::{Member, NODES, Route, Slowness};
use reprise_host::{Instant, NodeId, Span};

/// One gateway's own links may be at fault, and it must not drive out each head in turn.
const COMPLAINTS_MIN: usize = 2;

#[derive(Default)]
pub(super) struct Outage {
    /// For how long this node has known of no sound chain that it is in or could join, and of no proposer.
    unled_for: Span,
    /// Where the next member's log ends, while that lacks entries.
    undelivered: Standstill,
    /// The number of the tail's open round of renewals.
    unrenewed: Standstill,
    /// The serving chain to which the gateway sends, and since when it has been within reach.
    route: Option<(Route, Instant)>,
    /// By the node that owed the answers: when the first of a series of unanswered requests was sent,
    /// and when the last was still waiting.
    unanswered: [Option<(Instant, Instant)>; NODES],
    /// When load last could explain a request that waits.
    loaded_at: Option<Instant>,
}

impl Outage {
    pub(super) fn leave_chain(&mut self) {
        (self.undelivered, self.unrenewed) = Default::default();
    }
}

/// How long a number has stayed the same.
#[derive(Default)]
struct Standstill {
    at: Option<u64>,
    lasted: Span,
}

impl Standstill {
    fn tick(&mut self, at: Option<u64>, elapsed: Span) {
        let stands = at.is_some() && at == self.at;
        *self = Standstill { at, lasted: if stands { self.lasted + elapsed } else { Span::ZERO } };
    }
}

impl Health {
    fn outage_limit(&self) -> Span {
        OUTAGE_MIN.max(Span::millis(self.settings.stall_ms.max(self.settings.silence_ms)))
    }

    /// A request that has waited this long counts as unanswered.
    fn request_limit(&self) -> Span {
        self.outage_limit().min(Span::millis(self.settings.request_timeout_ms) - TICK)
    }

    /// `has_waited` says whether an entry has now been unapplied for a whole tick.
    pub(super) fn tick_outage(&mut self, now: Instant, elapsed: Span, has_waited: bool) {
        let (sample, peers) = (self.sample, || self.peers.heard(now).map(|(_, it)| it));
        let is_led = self.is_healthy(now)
            || sample.is_proposing
            || peers().any(|it| it.proposing || (it.healthy && self.watched.is_none()));
        let is_loaded = has_waited
            || sample.holds_requests
            || self.outage.unrenewed.lasted > Span::ZERO
            || sample.is_congested
            || !self.peers.busy_links.is_empty()
            || peers().any(|it| it.healthy && it.congested || !it.busy_links.is_empty());
        let next = self
            .next_member()
            .filter(|&next| sample.repeats_entries || !sample.draining_links.contains(next));
        let held = next.and_then(|next| self.peers.latest(next)).filter(|(it, _)| !it.congested);
        let held = held.map(|(it, _)| it.last_position.index).filter(|&it| it < sample.last);
        // A member that is silent, or deaf, may answer as soon as it is back.
        let is_up = |node| self.peers.reachable(now).any(|it| it.0 == node);
        let round = sample.open_round.filter(|(_, awaited)| awaited.iter().all(is_up));

        let outage = &mut self.outage;
        outage.unled_for = if is_led { Span::ZERO } else { outage.unled_for + elapsed };
        outage.loaded_at = is_loaded.then_some(now).or(outage.loaded_at);
        outage.undelivered.tick(held, elapsed);
        outage.unrenewed.tick(round.map(|(round, _)| round), elapsed);
        self.answer_complaints(now);
    }

    /// Whether all have left it to others for too long to form a chain.
    pub(in crate::protocol) fn is_unled(&self) -> bool {
        self.outage.unled_for >= self.outage_limit()
    }

    fn next_member(&self) -> Option<NodeId> {
        self.watched.as_ref()?.chain.nodes().skip_while(|&node| node != self.me).nth(1)
    }

    /// For how long the next member has lacked the same entry, with nothing new on its way to it.
    fn undelivered_for(&self) -> Span {
        let allowed = if self.sample.repeats_entries { Span::ZERO } else { RETRANSMISSION };
        self.outage.undelivered.lasted.saturating_sub(allowed)
    }

    /// A link's backlog excuses nothing if it stands still, or holds only repeats of what never arrives.
    /// That excuse ends in good time for both ends to see the gap before the chain changes.
    pub(in crate::protocol) fn set_busy_links(&mut self, mut links: NodeSet) {
        let is_futile = self.undelivered_for() >= self.outage_limit() / 3;
        self.next_member().filter(|_| is_futile).into_iter().for_each(|next| links.remove(next));
        self.peers.busy_links = links;
    }

    /// Whether a round of renewals has been open for this long, besides what the links need.
    fn is_unrenewed_for(&self, limit: Span, now: Instant) -> bool {
        let lasted = self.outage.unrenewed.lasted;
        lasted >= limit && lasted >= limit + self.answer_time(now, |_| true)
    }

    /// A member whose heartbeats reach the tail, while its answers to renewals do not.
    pub(super) fn withholds_renewal(&self, now: Instant) -> Option<Member> {
        let is_late = |_: &_| self.is_unrenewed_for(self.outage_limit() / 2, now);
        let (_, awaited) = self.sample.open_round.filter(is_late)?;
        let members = &self.watched.as_ref()?.chain.members;
        self.peers.on_time(now).filter(|(node, _)| awaited.contains(*node)).find_map(|(node, _)| {
            let (status, at) = self.peers.latest(node)?;
            // With a long `silence_ms`, a process that ended before the round may still count as heard.
            let has_spoken = now.since(at) < self.outage.unrenewed.lasted;
            Some(Member { node, boot: status.boot }).filter(|it| has_spoken && members.contains(it))
        })
    }

    /// Whether the chain is stalled, whatever excuses it.
    pub(super) fn is_overdue(&self, now: Instant) -> bool {
        let limit = self.outage_limit();
        let is_futile = self.sample.repeats_entries && self.undelivered_for() >= limit * 2 / 3;
        self.is_unrenewed_for(limit, now) || (is_futile && self.is_accused(now))
    }

    /// Notes when each of the gateway's requests was first sent, and who owes the answer. Only the time
    /// counts in which that one `route` has been serving.
    pub(in crate::protocol) fn watch_requests(
        &mut self,
        route: Option<Route>,
        requests: impl Iterator<Item = (NodeId, Instant)>,
        now: Instant,
    ) {
        if route != self.outage.route.map(|(route, _)| route) {
            self.outage.route = route.map(|route| (route, now));
            self.outage.unanswered = Default::default();
        }
        let Some((_, serving_since)) = self.outage.route else { return };
        let too_long = self.request_limit();
        for series in &mut self.outage.unanswered {
            series.take_if(|(_, last)| now.since(*last) > COMPLAINT_STANDS);
        }
        for (node, sent_at) in requests.map(|(node, at)| (node, at.max(serving_since))) {
            if now.since(sent_at) >= too_long {
                self.outage.unanswered[node.index()].get_or_insert((sent_at, now)).1 = now;
            }
        }
    }

    /// The peers that have left the gateway's requests unanswered for too long, though it repeated them.
    pub(super) fn complaints(&self) -> NodeSet {
        let limit = self.outage_limit().max(Span::millis(self.settings.retry_ms) * 4);
        let series = crate::chain::all_nodes().zip(self.outage.unanswered);
        let long =
            series.filter(|(_, it)| it.is_some_and(|(first, last)| last.since(first) >= limit));
        long.map(|(node, _)| node).filter(|&node| node != self.me).collect()
    }

    /// If this node has kept no request waiting, then the requests or its answers are being lost.
    fn answer_complaints(&mut self, now: Instant) {
        let Some(epoch) = self.watched.as_ref().map(|it| it.chain.epoch) else { return };
        let complaints = self.peers.heard(now).filter(|&(node, it)| {
            it.complains_of(node, self.me) && it.route.is_some_and(|route| route.epoch == epoch)
        });
        let memory = self.outage_limit() + COMPLAINT_STANDS;
        if complaints.count() >= COMPLAINTS_MIN
            && self.outage.loaded_at.is_none_or(|at| now.since(at) > memory)
            && self.answer_time(now, |_| true) < self.request_limit() / 4
            && self.verdict(now) == Some(Verdict::Healthy)
        {
            self.become_slow(now, Some(Slowness::Link));
        }
    }
}
