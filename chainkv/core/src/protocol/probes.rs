//! The pings and probes that give `health` its evidence. They are sent only while something is amiss.

use super::Protocol;
use super::health::{Missed, is_in_doubt};
use super::timeouts::TICK;
use crate::Message;
use crate::chain::NodeSet;
use crate::io::{Io, Timer, info};
use crate::job::{self, JobOutput};
use reprise_host::{Instant, NodeId, Span, sometimes};

impl Protocol {
    /// A message has come from a peer, of whatever lineage.
    pub(crate) fn note_message(&mut self, from: NodeId, message: &Message) {
        if let Some(traffic) = message.traffic() {
            self.health.losses.received(from, traffic);
        }
        let known = self.health.peers.latest(from).map(|(status, _)| status.boot);
        // A process that has taken another's place must not answer for it.
        if !matches!(message, Message::Ping { boot, .. } | Message::Pong { boot, .. } if Some(*boot) != known)
        {
            self.health.heard(from);
        }
    }

    /// The gateway has sent a request.
    pub(crate) fn await_answer(&mut self, io: &mut Io<'_>) {
        if !self.health.lookout.is_timer_set && self.health.has_time_to_spare() {
            self.set_lookout(io, self.health.patience);
        }
    }

    fn set_lookout(&mut self, io: &mut Io<'_>, after: Span) {
        self.health.lookout.is_timer_set = true;
        io.set_timer(Timer::Lookout, after);
    }

    /// The gateway's oldest request, if it has any, has `waited` so long.
    pub(crate) fn lookout_timer(&mut self, io: &mut Io<'_>, waited: Option<Span>) {
        let now = io.host.now();
        let waited = waited.filter(|_| self.health.has_time_to_spare());
        let watched = self.watched_members(now);
        let lookout = &mut self.health.lookout;
        (lookout.is_timer_set, lookout.is_hurried) = (false, false);
        for node in lookout.end_heat(watched).iter() {
            sometimes!(io.host, "health.loses_a_member");
            info!(io.host, "{node} has stopped answering");
            self.health.peers.lost.insert(node);
        }
        if is_in_doubt(self.health.lookout.missed, self.watched_members(now)) {
            self.ping(io, Span::ZERO, now);
        } else if let Some(waited) = waited.filter(|&waited| waited >= self.health.patience) {
            self.ping(io, waited, now);
        } else if self.health.races_links(now) {
            self.ping(io, TICK * 4, now);
        } else {
            self.health.lookout.abandon_heat();
            if let Some(waited) = waited {
                self.set_lookout(io, self.health.patience - waited);
            }
        }
        if self.membership.is_some() {
            self.consider_proposing(io, now);
        }
    }

    fn watched_members(&self, now: Instant) -> NodeSet {
        let members = self.store.last_chain().into_iter().flat_map(|chain| chain.nodes());
        let members: NodeSet = members.collect();
        let heard = self.health.peers.heard(now).map(|(node, _)| node);
        heard.filter(|&node| members.contains(node)).collect()
    }

    /// Pings come ever more rarely while all answer though a request has `waited`, or while too few do.
    fn ping(&mut self, io: &mut Io<'_>, waited: Span, now: Instant) {
        let longest =
            if self.health.races_links(now) { self.health.trial_period() } else { TICK * 2 };
        let lookout = &mut self.health.lookout;
        let (number, began) = lookout.open_heat(now);
        let shortest = Span::millis(self.settings.slow_ms);
        let lasts = (waited.max(now.since(began)) / 2).min(longest).max(shortest);
        lookout.is_hurried = waited <= shortest * 2;
        let ping = Message::Ping { boot: self.me.boot, number, missed: lookout.missed };
        let asked: NodeSet = self.health.peers.heard(now).map(|(node, _)| node).collect();
        io.send_to_peers(asked.iter(), &ping);
        self.health.peers.trials.sent(number, asked, now);
        self.set_lookout(io, lasts);
    }

    pub(super) fn on_ping(&mut self, io: &mut Io<'_>, from: NodeId, number: u64, missed: Missed) {
        let now = io.host.now();
        io.send(
            from,
            Message::Pong { boot: self.me.boot, number, missed: self.health.lookout.missed },
        );
        self.health.lookout.report(from, missed, None);
        if !self.health.lookout.is_hurried && is_in_doubt(missed, self.watched_members(now)) {
            self.health.lookout.abandon_heat();
            self.ping(io, Span::ZERO, now);
        }
    }

    /// Has this node timed at whatever some node is in doubt about.
    pub(super) fn tick_probes(&mut self, io: &mut Io<'_>, now: Instant) {
        self.probe_links(io, None, now);
        if self.health.is_racing {
            self.time_events(io);
        }
        if self.health.races_links(now) && !self.health.lookout.is_timer_set {
            self.ping(io, TICK * 4, now);
        }
        if !self.health.races_disk() {
            return;
        }
        let reads = self.health.reads_to_time(now);
        if self.health.reads.start(reads, now) {
            sometimes!(io.host, "health.times_a_read");
            self.store.probe_disk(io.host, reads);
        }
        if self.health.jobs.start(1, now) {
            job::spawn(io.host, |_| JobOutput::JobProbed);
        }
    }

    /// While some link loses messages, each heartbeat is answered by a dummy entry. All links then carry
    /// alike, so that it shows which end is at fault, and whether a node outside the chain still is.
    pub(super) fn try_link(&mut self, io: &mut Io<'_>, to: NodeId) {
        if self.health.tries_links && !io.outbox.links.busy().contains(to) {
            sometimes!(io.host, "health.tries_links");
            io.send_dummy_entry(to);
        }
    }

    /// Makes sure that two events follow each other at once.
    pub(crate) fn time_events(&mut self, io: &mut Io<'_>) {
        if self.health.events.wants_another() {
            io.set_timer(Timer::Stopwatch, Span::ZERO);
        }
    }

    /// An event is about to be handled.
    pub(crate) fn note_event(&mut self, io: &mut Io<'_>) {
        if self.health.is_racing {
            self.health.events.note(io.host.now());
        }
    }

    /// Goes on with a probe of a link's width whose last step has this answer, or begins the next one.
    pub(super) fn probe_links(
        &mut self,
        io: &mut Io<'_>,
        answer: Option<(NodeId, u64)>,
        now: Instant,
    ) {
        let super::Health { capacity, peers, .. } = &mut self.health;
        let next = answer.and_then(|answer| capacity.answered(answer, peers, now));
        if let Some(step) = next.or_else(|| capacity.begin_probe(self.me.node, peers, now)) {
            io.send_probe(step.to, step.number, step.bytes);
        }
    }
}
