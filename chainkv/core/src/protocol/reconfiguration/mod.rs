//! Chain changes. This file decides when to propose a new chain, from what `health` finds. That
//! decision affects availability, but never safety.

mod acceptor;
mod patience;
mod proposer;
mod selection;

use super::Protocol;
use super::catch_up::Need;
use super::health::{EvictionReason, Verdict, are_linked};
use super::timeouts::{BACKOFF, FORCE_STANDS, PROPOSAL_TIMEOUT, SETTLING};
use crate::chain::MAJORITY;
use crate::io::{Io, Timer, warning};
use crate::quorum::{AllBlank, NoQuorum, Quorum, can_be_forced, find_quorum};
use crate::{BootId, CheckEvent, NODES, Position, Seat, Slowness, Status};
use acceptor::PendingReply;
use alloc::vec::Vec;
use proposer::{Phase, Proposal};
use reprise_host::{Instant, NodeId, Span, buggify, emit, sometimes};
use smallvec::SmallVec;

/// This node's part in a chain change, its own or another's.
#[derive(Default)]
pub(super) struct Reconfiguration {
    /// The reply that it has yet to send to the proposer of the epoch that it has promised.
    pending_reply: Option<PendingReply>,
    proposal: Option<Proposal>,
    /// Whether the proposer's timer is running down a backoff.
    backing_off: bool,
    /// Until when it leaves proposing to others, having kept them waiting.
    rests_until: Option<Instant>,
    force: Option<Force>,
    /// Whether only an order made a quorum of those that the last CONFIRM named.
    has_confirmed_fork: bool,
    /// The tick at which it last told a proposer that its copy had moved on.
    copy_reported_at: Option<u64>,
    /// The seat that each peer last sent with a heartbeat.
    heard_seats: [Option<Seat>; NODES],
}

impl Reconfiguration {
    pub(super) fn is_proposing(&self) -> bool {
        self.proposal.is_some()
    }

    /// Whether this node is proposing, or owes a proposer a reply.
    pub(super) fn is_under_way(&self) -> bool {
        self.proposal.is_some() || self.pending_reply.is_some()
    }

    pub(super) fn is_forcing(&self) -> bool {
        self.force.is_some()
    }

    /// Whether the chain change that [`Reconfiguration::need`] is for may lack committed entries.
    pub(super) fn is_forking(&self) -> bool {
        match self.pending_reply {
            Some(PendingReply::Join { .. }) => self.has_confirmed_fork,
            _ => self.proposal.as_ref().is_some_and(|it| it.forks),
        }
    }

    /// The end of the log that such a chain change has picked.
    pub(super) fn picked_log(&self) -> Option<Position> {
        match self.pending_reply {
            Some(PendingReply::Join { log, .. }) => Some(log),
            _ => self.proposal.as_ref().and_then(Proposal::best_log),
        }
    }

    /// Whether others have been asked to seal for this node's proposal.
    pub(super) fn is_public(&self) -> bool {
        self.proposal.as_ref().is_some_and(Proposal::is_public)
    }

    /// The log that this node must copy, if its own ends at `last`.
    pub(super) fn need(&self, me: NodeId, last: Position) -> Need {
        match (&self.pending_reply, &self.proposal) {
            (Some(PendingReply::Join { chain, log }), _) => {
                Need::Awaited((last < *log).then(|| chain.route().head))
            }
            (_, Some(proposal)) => Need::Awaited(proposal.source().filter(|&source| source != me)),
            _ => Need::Best,
        }
    }

    /// A copy has moved on, at this node or else at `peer`. A proposal that waits for it may go on
    /// waiting.
    pub(super) fn copy_advanced(&mut self, io: &mut Io<'_>, peer: Option<NodeId>) {
        let waits = |proposal: &&mut Proposal| peer.is_none_or(|peer| proposal.awaits(peer));
        if let Some(proposal) = self.proposal.as_mut().filter(waits) {
            proposal.note_progress(io.host.now());
            let waited = proposal.progress_at.since(proposal.waiting_since);
            sometimes!(io.host, waited >= PROPOSAL_TIMEOUT, "proposal.awaits_a_long_copy");
        }
    }

    /// This node has read the part of its log that follows `after`, for `peer`. One that asks for
    /// the same part again has not received it, and will not unless the link is still delivering.
    pub(super) fn log_served(&mut self, io: &mut Io<'_>, peer: NodeId, after: Position) {
        let served = self.proposal.as_mut().and_then(|it| it.served.get_mut(peer.index()));
        if served.is_some_and(|served| served.replace(after) != Some(after))
            || io.outbox.links.busy().contains(peer)
        {
            self.copy_advanced(io, Some(peer));
        }
    }

    /// A newer chain is serving, so an operator's order has done its work or is not needed.
    pub(super) fn end_force(&mut self) {
        self.force = None;
    }
}

/// An operator's order to treat these processes as a quorum.
struct Force {
    boots: Vec<BootId>,
    until: Instant,
}

/// Why a node proposes.
#[derive(Clone, Copy, Debug, thiserror::Error)]
enum Reason {
    #[error("{0} {1}")]
    Evict(NodeId, EvictionReason),
    #[error("the chain has stopped committing")]
    Stalled,
    #[error("{0} has caught up")]
    Joining(NodeId),
    #[error("{0} is ahead of the log that it was to confirm")]
    MemberAhead(NodeId),
    #[error("{0} is taking too long to confirm")]
    Unconfirmed(NodeId),
    #[error("no chain is serving")]
    NoChain,
    #[error("an operator forced recovery")]
    Forced,
    #[error("testing asked for it")]
    Injected,
}

/// Why `CHAINKV RECOVER` was refused.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ForceError {
    #[error("name {MAJORITY} to {NODES} different boot IDs, as CHAINKV STATUS gives them")]
    Count,
    #[error("this node's own boot ID must be among those named; it may have restarted")]
    NotNamed,
    #[error("a chain is serving, so there is nothing to recover")]
    Serving,
    #[error("these nodes hold data of different lineages; name only those of the one to keep")]
    Lineages,
    #[error(transparent)]
    AllBlank(#[from] AllBlank),
}

impl Protocol {
    /// Waives the quorum rule once, for the processes with these IDs.
    pub(crate) fn force(&mut self, io: &mut Io<'_>, order: Vec<BootId>) -> Result<(), ForceError> {
        let (now, mut boots) = (io.host.now(), order.clone());
        boots.sort_unstable();
        boots.dedup();
        if !(MAJORITY..=NODES).contains(&boots.len()) {
            return Err(ForceError::Count);
        } else if !boots.contains(&self.me.boot) {
            return Err(ForceError::NotNamed);
        } else if self.knows_sound_chain(now) {
            return Err(ForceError::Serving);
        }
        let is_rival =
            |peer: &Status| peer.lineage.id != self.lineage().id && (!peer.blank || peer.has_data);
        if self.heard_of_any_lineage(now).any(|(_, it)| boots.contains(&it.boot) && is_rival(it)) {
            return Err(ForceError::Lineages);
        }
        // This only spares the operator a wait. The sealed reports decide.
        let own = self.status(now);
        let heard = self.heard_of_any_lineage(now).map(|(_, peer)| peer).chain([&own]);
        let named: Vec<_> = heard.filter(|it| boots.contains(&it.boot)).collect();
        if named.len() == boots.len() {
            can_be_forced(named.into_iter())?;
        }
        // `chainkv recover` repeats its order until a chain serves.
        if self.reconfiguration.force.as_ref().is_none_or(|standing| standing.boots != boots) {
            warning!(io.host, "an operator forces recovery with {boots:?}");
        }
        self.reconfiguration.force = Some(Force { boots, until: now + FORCE_STANDS });
        emit!(io.host, CheckEvent::Ordered(order));
        sometimes!(io.host, !own.blank, "order.obeyed");
        // A healthy chain that does not serve yet may be the one that the order is forming.
        if self.reconfiguration.proposal.is_none() && !own.healthy {
            self.propose(io, Reason::Forced);
        }
        Ok(())
    }

    /// Asks the others to form a chain without this node. It still takes part in their quorum, so
    /// they need wait neither for a timeout nor for its lease.
    pub(crate) fn begin_leaving(&mut self, io: &mut Io<'_>) {
        self.health.begin_stop();
        self.heartbeat(io);
    }

    /// Whether the newest chain that this node has promised is serving without it.
    pub(crate) fn has_handed_over(&self, now: Instant) -> bool {
        let is_newest = self.route.is_some_and(|route| route.epoch >= self.store.log.promised());
        is_newest && self.membership.is_none() && self.knows_serving_chain(now)
    }

    /// Whether this node, or one that it hears, is in a chain that it finds no fault with.
    /// It may have yet to start, but some chain has served.
    pub(super) fn knows_sound_chain(&self, now: Instant) -> bool {
        self.knows_member(now, |member| member.route.is_some())
    }

    /// The same, if that very chain's START has committed.
    pub(super) fn knows_serving_chain(&self, now: Instant) -> bool {
        self.knows_member(now, Status::is_serving)
    }

    fn knows_member(&self, now: Instant, holds: impl Fn(&Status) -> bool) -> bool {
        let is_one = |status: &Status| status.healthy && holds(status);
        self.health.peers.heard(now).any(|(_, peer)| is_one(peer)) || is_one(&self.status(now))
    }

    /// A proposal that only the order could have given a quorum ends with it.
    fn let_order_lapse(&mut self, now: Instant) {
        let has_lapsed = self.reconfiguration.force.take_if(|force| force.until <= now).is_some();
        if has_lapsed && !self.sees_quorum(now) {
            self.reconfiguration.proposal.take_if(|it| matches!(it.phase, Phase::Sealing { .. }));
        }
    }

    pub(super) fn tick_reconfiguration(&mut self, io: &mut Io<'_>, now: Instant) {
        self.let_order_lapse(now);
        self.bound_waits(io, now);
        self.tick_proposal(io, now);
        self.consider_proposing(io, now);
        if self.ticks.is_multiple_of(128)
            && !self.reconfiguration.backing_off
            && self.reconfiguration.proposal.is_none()
            && self.sees_quorum(now)
            && buggify!(io.host, "proposal.needless")
        {
            self.propose(io, Reason::Injected);
        }
    }

    pub(super) fn consider_proposing(&mut self, io: &mut Io<'_>, now: Instant) {
        if self.reconfiguration.backing_off || self.reconfiguration.proposal.is_some() {
            return;
        }
        if self.reason_to_propose(now).is_some() {
            self.reconfiguration.backing_off = true;
            let hasty = buggify!(io.host, "proposal.no_backoff");
            let backoff = match self.first_survivor(now) {
                _ if hasty => Span::ZERO,
                Some(first) if first == self.me.node => Span::ZERO,
                Some(_) => BACKOFF / 2 + io.jitter(BACKOFF),
                None => io.jitter(BACKOFF),
            };
            io.set_timer(Timer::Proposer, backoff);
        }
    }

    /// All members find together that one is lost or slow. The first of the rest has the longest log, so it
    /// proposes at once, and the others only if it has not.
    fn first_survivor(&self, now: Instant) -> Option<NodeId> {
        let (chain, peers) = (&self.membership.as_ref()?.chain, &self.health.peers);
        let has_failed = |&node: &NodeId| {
            peers.lost.contains(node)
                || peers.latest(node).is_some_and(|(peer, _)| peer.slow.is_some())
        };
        chain.nodes().find(has_failed)?;
        self.health.best_linked(chain.nodes().filter(|node| !has_failed(node)), now)
    }

    pub(crate) fn proposer_timer(&mut self, io: &mut Io<'_>) {
        // A proposal's own waits are checked against the clock when the protocol next advances.
        if core::mem::take(&mut self.reconfiguration.backing_off)
            && self.reconfiguration.proposal.is_none()
            && let Some(reason) = self.reason_to_propose(io.host.now())
        {
            let slow = if let Reason::Evict(_, EvictionReason::Slow(it)) = reason {
                Some(it)
            } else {
                None
            };
            sometimes!(io.host, matches!(reason, Reason::Stalled), "proposal.after_stall");
            sometimes!(io.host, slow == Some(Slowness::Checkpoint), "proposal.to_drop_straggler");
            sometimes!(io.host, slow == Some(Slowness::Disk), "proposal.to_drop_slow_disk");
            sometimes!(io.host, slow == Some(Slowness::Link), "proposal.to_drop_slow_link");
            sometimes!(io.host, matches!(reason, Reason::Joining(_)), "proposal.to_grow");
            self.distrust_accused(io, reason);
            self.propose(io, reason);
        }
    }

    fn reason_to_propose(&self, now: Instant) -> Option<Reason> {
        let reason = match self.health.verdict(now) {
            Some(Verdict::Evict(node, reason)) => Reason::Evict(node, reason),
            Some(Verdict::Stalled) => Reason::Stalled,
            Some(Verdict::Healthy | Verdict::Overloaded) => Reason::Joining(self.joiner(now)?),
            None if self.health.peers.heard(now).any(|(_, peer)| peer.healthy) => return None,
            None if self.reconfiguration.force.is_some() => Reason::Forced,
            None => Reason::NoChain,
        };
        let has_rival = self.health.peers.heard(now).any(|(_, peer)| peer.proposing);
        // The proposer becomes the head, so a slow node leaves proposing to others if they can do
        // it.
        let yields = self.health.is_suspect(now) && self.health.can_do_without(self.me.node, now);
        let yields = yields || self.health.should_step_aside(now) || self.lacks_followers(now);
        let rests = self.reconfiguration.rests_until.is_some_and(|until| now < until);
        let holds_back =
            (yields || rests || self.leaves_it_to_members(now)) && !self.health.is_unled();
        let is_fit = !holds_back && (self.membership.is_some() || self.is_close(now));
        (!has_rival && is_fit && (self.reconfiguration.force.is_some() || self.sees_quorum(now)))
            .then_some(reason)
    }

    /// Whether this node reaches just two others, which do not hear each other. Its chain could not serve,
    /// but would look sound for long enough to keep better placed nodes from proposing.
    fn lacks_followers(&self, now: Instant) -> bool {
        let mut peers = self.health.peers.reachable(now);
        let first_three = (peers.next(), peers.next(), peers.next());
        matches!(first_three, (Some(one), Some(other), None) if !are_linked(one, other))
    }

    /// Whether this node was outside the last chain, and a member has begun the next. That one seals
    /// nobody until it has synced its entries, which this node would have to wait for, and then copy.
    fn leaves_it_to_members(&self, now: Instant) -> bool {
        let last = self.route.map(|it| it.epoch);
        let has_begun = |it: &Status| {
            it.voted_in >= last && Some(it.promised) > last && it.promised.proposer == it.boot
        };
        self.voted_in < last && self.health.peers.reachable(now).any(|(_, peer)| has_begun(peer))
    }

    /// A node that the head should add to the chain.
    fn joiner(&self, now: Instant) -> Option<NodeId> {
        let head = self.membership.as_ref().filter(|member| member.upstream.is_none())?;
        if self.health.served_for(now) < SETTLING {
            return None;
        }
        let length = head.chain.members.len();
        let is_member = |node| head.chain.nodes().any(|member| member == node);
        let members = || self.health.peers.heard(now).filter(|&(node, _)| is_member(node));
        self.health
            .peers
            .reachable(now)
            .filter(|&(node, status)| !is_member(node) && status.caught_up && !status.congested)
            .filter(|&(node, status)| !self.is_on_probation(&(node, *status), length, now))
            .find(|&non_member| members().all(|member| are_linked(member, non_member)))
            .map(|(node, _)| node)
    }

    /// Sealing without a quorum would stop a chain that might otherwise recover.
    pub(super) fn sees_quorum(&self, now: Instant) -> bool {
        self.quorum_in_sight(now).is_ok()
    }

    /// What a proposal would find, by the heartbeats. Those may be stale, so only sealed reports decide.
    pub(super) fn quorum_in_sight(&self, now: Instant) -> Result<Quorum, NoQuorum> {
        let own = self.status(now);
        let nodes = self.health.peers.reachable(now).chain([(self.me.node, &own)]);
        let nodes: SmallVec<[_; NODES]> = nodes.collect();
        find_quorum(&nodes, &self.processes, |node| self.heard_seat(node))
    }

    pub(super) fn heard_seat(&self, node: NodeId) -> Option<&Seat> {
        let heard = self.reconfiguration.heard_seats[node.index()].as_ref();
        if node == self.me.node { Some(self.seat.get()) } else { heard }
    }

    /// A node may have two processes, and its seat must be of the one whose status counts.
    pub(super) fn hear_seat(&mut self, from: NodeId, boot: BootId, seat: Option<Seat>) {
        if self.health.peers.latest(from).is_some_and(|(status, _)| status.boot == boot) {
            self.reconfiguration.heard_seats[from.index()] = seat;
        }
    }

    /// A node that is far behind leaves proposing to others, or all would wait while it copied.
    fn is_close(&self, now: Instant) -> bool {
        if self.status(now).cannot_copy() {
            let last = self.store.log.last();
            return self.health.peers.reachable(now).all(|(_, peer)| peer.last_position <= last);
        }
        let reach = self.store.log.last().index + self.settings.join_lag_entries;
        // The quorum will do without a slow node, and so without its log.
        let mut needed = self.health.peers.reachable(now).filter(|(_, peer)| peer.slow.is_none());
        self.catch_up.is_caught_up(&self.store, &self.health, now)
            || needed.all(|(_, peer)| peer.last_position.index <= reach)
    }
}
