//! What a node pays for holding up a chain change. No chain serves during one, so nobody waits long
//! for a node that the others can do without, and such a node is then put on probation.
//!
//! None of this affects safety. A proposal may be given up and a seal lost at any time, and what is
//! left of a quorum here is still a quorum.

use super::Reason;
use super::proposer::{Phase, Proposal};
use super::selection::{Report, is_in, is_ready, member};
use crate::Status;
use crate::chain::{MAJORITY, NodeSet};
use crate::io::{Io, warning};
use crate::protocol::Protocol;
use crate::protocol::health::{EvictionReason, Verdict};
use crate::protocol::timeouts::{GRACE, PATIENCE, PROBATION};
use alloc::vec::Vec;
use reprise_host::{Instant, NodeId, sometimes};

impl Protocol {
    /// Ends a proposal that has waited too long for one node, if the others would do better alone.
    pub(super) fn bound_waits(&mut self, io: &mut Io<'_>, now: Instant) {
        let Some(proposal) = &self.reconfiguration.proposal else { return };
        if !proposal.is_public() || proposal.forks || self.reconfiguration.force.is_some() {
            return;
        }
        let allowed = PATIENCE + self.health.answer_time(now, |_| true);
        let mut waited = now.since(proposal.waiting_since);
        if let Some(slow) = self.awaited_in_vain(proposal) {
            sometimes!(io.host, "proposal.goes_on_without_slow_node");
            self.reconfiguration.proposal = None;
            return self.propose(io, Reason::Unconfirmed(slow));
        }
        if let Phase::Confirming { waiting_for, .. } = proposal.phase {
            let (late, prompt): (Vec<Report>, Vec<Report>) =
                proposal.reports.iter().partition(|&&(node, _)| waiting_for.contains(node));
            let Some(&(first, _)) = late.first() else { return };
            if late.iter().any(|&(node, _)| self.health.is_held_up_by_load(self.me.node, node, now))
            {
                return;
            }
            if waited >= allowed
                && self.are_enough(proposal, &prompt)
                && !self.health.should_step_aside(now)
            {
                sometimes!(io.host, "proposal.goes_on_without_late_node");
                late.iter().for_each(|it| self.health.distrust.add(member(it), now));
                self.reconfiguration.proposal = None;
                return self.propose(io, Reason::Unconfirmed(first));
            }
            // Nodes that are copying this one's log would have to copy it for any other head too.
            waited = now.since(proposal.progress_at);
        }
        let source = proposal.source();
        if source.is_some_and(|node| self.health.is_held_up_by_load(node, self.me.node, now)) {
            return;
        }
        if waited >= allowed + GRACE && self.health.others_may_do_better(now) {
            sometimes!(io.host, "proposal.left_to_others");
            warning!(io.host, "leaving the chain to others: their answers do not arrive in time");
            self.give_up_proposal(now);
            self.reconfiguration.rests_until = Some(now + PROBATION);
            self.health.doubt_own_links();
            self.heartbeat(io);
        }
    }

    /// A node that has found itself slow since it reported, and holds up a quorum that could do without it.
    fn awaited_in_vain(&self, proposal: &Proposal) -> Option<NodeId> {
        let is_slow =
            |node| self.health.peers.latest(node).is_some_and(|(peer, _)| peer.slow.is_some());
        let is_awaited = |node| proposal.source() == Some(node) || proposal.awaits(node);
        let (slow, rest): (Vec<Report>, Vec<Report>) =
            proposal.reports.iter().partition(|(node, status)| {
                status.slow.is_none() && is_slow(*node) && is_awaited(*node)
            });
        slow.first().map(|&(node, _)| node).filter(|_| self.are_enough(proposal, &rest))
    }

    /// The nodes whose reports are worth waiting for. A slow one would only be left out again.
    pub(super) fn stragglers(&self, proposal: &Proposal, now: Instant) -> NodeSet {
        let is_wanted =
            |peer: &Status| peer.slow.is_none() || !self.are_enough(proposal, &proposal.reports);
        let missing =
            self.health.peers.reachable(now).filter(|&(node, _)| !proposal.has_report(node));
        missing.filter(|(_, peer)| is_wanted(peer)).map(|(node, _)| node).collect()
    }

    /// The node with the best log would be every proposer's source, so it too pays if no copy came.
    pub(super) fn give_up_proposal(&mut self, now: Instant) {
        let Some(proposal) = self.reconfiguration.proposal.take() else { return };
        let is_source = |it: &&Report| Some(it.0) == proposal.source() && it.0 != self.me.node;
        if let Some(source) = proposal.reports.iter().find(is_source)
            && self.store.log.last() < source.1.last_position
            && self
                .health
                .peers
                .latest(source.0)
                .is_none_or(|it| !it.0.busy_links.contains(self.me.node))
        {
            self.health.distrust.add(member(source), now);
        }
    }

    /// Whether these nodes, with this one among them, can form a chain promptly by themselves.
    fn are_enough(&self, proposal: &Proposal, nodes: &[Report]) -> bool {
        let best = nodes.iter().map(|(_, status)| status.last_position).max().unwrap_or_default();
        nodes.iter().any(|&(node, _)| node == self.me.node)
            && proposal.find_quorum(nodes, &self.processes).is_ok()
            && nodes.iter().filter(|it| is_ready(it, best, &self.store)).count() >= MAJORITY
    }

    pub(super) fn is_on_probation(
        &self,
        report @ (_, status): &Report,
        members: usize,
        now: Instant,
    ) -> bool {
        status.slow.is_some() || self.health.distrust.excludes(member(report), members, now)
    }

    /// Even outside the chain, a node of the quorum is waited for: to confirm, and to send its log.
    pub(super) fn leave_out_probationers(&mut self, io: &mut Io<'_>, now: Instant) {
        let Some(proposal) = &self.reconfiguration.proposal else { return };
        let mut rest = proposal.reports.clone();
        let stays = |it: &&Report| {
            is_in(self.store.last_chain(), it) && !self.is_on_probation(it, MAJORITY, now)
        };
        let members = rest.iter().filter(stays).count();
        rest.retain(|it| it.0 == io.me || !self.is_on_probation(it, members, now));
        if rest.len() < proposal.reports.len() && self.are_enough(proposal, &rest) {
            sometimes!(io.host, "proposal.leaves_out_node_on_probation");
            self.reconfiguration.proposal.as_mut().expect("checked above").reports = rest;
        }
    }

    /// A member that is dropped without finding itself slow may well answer the seal. It stays out even so.
    pub(super) fn distrust_accused(&mut self, io: &mut Io<'_>, reason: Reason) {
        if let Reason::Evict(node, why) = reason
            && self.health.peers.latest(node).is_none_or(|(peer, _)| peer.slow.is_none())
            && why != EvictionReason::Left
            && node != self.me.node
            && let Some(own) = &self.membership
            && let Some(&accused) = own.chain.members.iter().find(|it| it.node == node)
        {
            self.health.distrust.add(accused, io.host.now());
        }
    }

    /// A slow node proposes only if it sees no other do so. It must not overtake one that it has missed.
    pub(super) fn prefers_own_proposer(&self, rival: NodeId, now: Instant) -> bool {
        let (own, peers) = (self.status(now), || self.health.peers.heard(now));
        let mut proposers = peers().map(|(_, it)| it).chain([&own]).filter(|it| it.proposing);
        peers().any(|(node, it)| node == rival && it.slow.is_some())
            && proposers.any(|it| it.boot == own.promised.proposer && it.slow.is_none())
    }

    /// A node proposes from outside a chain only if it hears of no sound one. If this node is in a
    /// sound chain all the same, it is the proposer that has missed something.
    pub(super) fn is_undisturbed_by(&self, io: &mut Io<'_>, proposer: NodeId) -> bool {
        let own = self.membership.as_ref();
        own.is_some_and(|own| own.chain.nodes().all(|node| node != proposer))
            && self.health.verdict(io.host.now()) == Some(Verdict::Healthy)
    }
}
