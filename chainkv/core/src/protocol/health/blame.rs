//! Who leaves a chain that is in trouble because messages are lost. Each end of a bad link would
//! blame the other, and whichever proposed would become the head. So a node that may be the cause
//! declares a slow link, and the others propose. While the chain works, nobody does.

use super::{Health, Verdict};
use crate::Slowness;
use crate::chain::{MAJORITY, NodeSet};
use crate::protocol::timeouts::PROBATION;
use reprise_host::Instant;

impl Health {
    pub(super) fn take_blame(&mut self, now: Instant) {
        self.answer_accusation(now);
        let verdict = self.verdict(now);
        let is_stalled = verdict == Some(Verdict::Stalled);
        if (is_stalled || matches!(verdict, Some(Verdict::Evict(..))))
            && self.should_step_aside(now)
        {
            self.become_slow(now, Some(Slowness::Link));
        }
        // Where acknowledgements are lost, their receiver may be the only member that stalls.
        if is_stalled && self.gaps.sender().is_some() && self.can_do_without(self.me, now) {
            self.become_slow(now, Some(Slowness::Link));
        }
    }

    /// Another node may have been the first to notice. This one's report then keeps it out.
    pub(super) fn take_blame_on_leaving(&mut self, now: Instant) {
        if self.is_accused(now) || self.should_step_aside(now) {
            self.become_slow(now, Some(Slowness::Link));
        } else if let Some(sender) = self.gaps.sender()
            && self.can_do_without_all([self.me, sender.node].into_iter().collect(), now)
        {
            self.become_slow(now, Some(Slowness::Link));
        }
        self.gaps.close(now);
    }

    pub(in crate::protocol) fn missed_from(&self, now: Instant) -> NodeSet {
        self.losses.missed_from(now)
    }

    /// Whether this node's links are the ones that lose messages. What it holds against its peers is
    /// then its own fault, and as a proposer it would become the head.
    pub(in crate::protocol) fn should_step_aside(&self, now: Instant) -> bool {
        self.losses.stands_out(self.me, now, &self.peers) && self.others_may_do_better(now)
    }

    /// Whether three other voters seem to be up, and not slow.
    pub(in crate::protocol) fn others_may_do_better(&self, now: Instant) -> bool {
        let peers = &self.peers;
        let is_fit = |node| {
            peers.latest(node).is_some_and(|(it, _)| it.voted_in.is_some() && it.slow.is_none())
        };
        peers.seem_up(now).iter().filter(|&node| is_fit(node)).count() >= MAJORITY
    }

    /// The [`Status::lacks_from`](crate::Status::lacks_from) to send now.
    pub(in crate::protocol) fn lacks_from(&self, now: Instant, is_supplied: bool) -> NodeSet {
        let senders = self.gaps.senders(now, is_supplied);
        if senders.is_empty() && !self.complaints().is_empty() {
            return self.complaints().iter().chain([self.me]).collect();
        }
        let is_to_blame = !senders.is_empty() && self.losses.stands_out(self.me, now, &self.peers);
        if is_to_blame { NodeSet::default() } else { senders }
    }

    /// Whether a peer gets this node's heartbeats, but not what it needs from it.
    pub(super) fn is_accused(&self, now: Instant) -> bool {
        self.peers.heard(now).any(|(node, peer)| peer.accuses(node, self.me))
    }

    /// A member of a chain that commits has shown that it can send, whatever a peer says.
    pub(in crate::protocol) fn answer_accusation(&mut self, now: Instant) {
        if self.is_accused(now) && self.verdict(now).is_none_or(|it| it == Verdict::Stalled) {
            self.become_slow(now, Some(Slowness::Link));
        }
    }

    /// This node did not get what it needed from the others, as their proposer or as a member.
    pub(in crate::protocol) fn doubt_own_links(&mut self) {
        if self.slow.is_none() {
            (self.slow, self.score) = (Some(Slowness::Link), PROBATION);
        }
    }
}
