//! When to propose a new chain. Any answer is safe; a good one keeps the chain serving.

use super::Protocol;
use super::congestion::Congestion;
use super::peers::are_linked;
use super::proposer::is_quorum;
use crate::chain::MAJORITY;
use crate::io::{Io, Timer, warning};
use crate::{BootId, NODES, Status};
use alloc::vec::Vec;
use core::iter;
use reprise_host::{Instant, NodeId, Span, buggify, sometimes};

/// The longest random wait before proposing, which makes rival proposals rare.
const BACKOFF: Span = Span::millis(200);
/// A chain gets this long to settle before it is changed merely to grow.
const SETTLING: Span = Span::secs(1);
/// How long an operator's order stands if no chain comes of it.
const FORCE_STANDS: Span = Span::secs(10);

/// An operator's order to take these processes for a quorum.
pub(super) struct Force {
    pub(super) boots: Vec<BootId>,
    until: Instant,
}

/// Why a node proposes.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) enum Reason {
    #[error("{0} is silent")]
    Silent(NodeId),
    #[error("{0} no longer hears this node")]
    Deaf(NodeId),
    #[error("{0} has left the chain")]
    Left(NodeId),
    #[error("the chain has stopped committing")]
    Stalled,
    #[error("{0} has fallen behind with its checkpoints")]
    Straggling(NodeId),
    #[error("{0} has caught up")]
    Joining(NodeId),
    #[error("no chain is serving")]
    NoChain,
    #[error("an operator forced recovery")]
    Forced,
    #[error("testing asked for it")]
    Whim,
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
}

impl Protocol {
    /// Waives the quorum rule once, for the processes with these IDs.
    pub(crate) fn force(
        &mut self,
        io: &mut Io<'_>,
        mut boots: Vec<BootId>,
    ) -> Result<(), ForceError> {
        let now = io.host.now();
        boots.sort_unstable();
        boots.dedup();
        if !(MAJORITY..=NODES).contains(&boots.len()) {
            return Err(ForceError::Count);
        } else if !boots.contains(&self.me.boot) {
            return Err(ForceError::NotNamed);
        } else if self.knows_serving_chain(now) {
            return Err(ForceError::Serving);
        }
        // `chainkv recover` repeats its order until a chain serves.
        if self.force.as_ref().is_none_or(|standing| standing.boots != boots) {
            warning!(io.host, "an operator forces recovery with {boots:?}");
        }
        self.force = Some(Force { boots, until: now + FORCE_STANDS });
        if self.proposal.is_none() {
            self.propose(io, Reason::Forced);
        }
        Ok(())
    }

    /// Whether this node, or one that it hears, is in a chain that it finds no fault with.
    pub(super) fn knows_serving_chain(&self, now: Instant) -> bool {
        let is_serving = |status: &Status| status.content && status.route.is_some();
        is_serving(&self.status(now)) || self.peers.heard(now).any(|(_, peer)| is_serving(peer))
    }

    pub(super) fn consider_proposing(&mut self, io: &mut Io<'_>, now: Instant) {
        self.force.take_if(|force| force.until <= now);
        if self.backing_off || self.proposal.is_some() {
            return;
        }
        if self.reason_to_propose(now).is_some() {
            self.backing_off = true;
            let hasty = buggify!(io.host, "proposal.no_backoff");
            let backoff = if hasty { Span::ZERO } else { io.jitter(BACKOFF) };
            io.set_timer(Timer::Proposer, backoff);
        } else if self.ticks.is_multiple_of(128)
            && self.sees_quorum(now)
            && buggify!(io.host, "proposal.needless")
        {
            self.propose(io, Reason::Whim);
        }
    }

    pub(crate) fn proposer_timer(&mut self, io: &mut Io<'_>) {
        // A proposal's own waits are checked against the clock when the protocol next advances.
        if core::mem::take(&mut self.backing_off)
            && self.proposal.is_none()
            && let Some(reason) = self.reason_to_propose(io.host.now())
        {
            sometimes!(io.host, matches!(reason, Reason::Stalled), "proposal.after_stall");
            sometimes!(
                io.host,
                matches!(reason, Reason::Straggling(_)),
                "proposal.to_drop_straggler"
            );
            sometimes!(io.host, matches!(reason, Reason::Joining(_)), "proposal.to_grow");
            self.propose(io, reason);
        }
    }

    fn reason_to_propose(&self, now: Instant) -> Option<Reason> {
        let reason = if self.membership.is_some() {
            self.complaint(now).or_else(|| self.joiner(now).map(Reason::Joining))?
        } else if self.peers.heard(now).any(|(_, peer)| peer.content) {
            return None;
        } else if self.force.is_some() {
            Reason::Forced
        } else {
            Reason::NoChain
        };
        let has_rival = self.peers.heard(now).any(|(_, peer)| peer.proposing);
        let is_straggler = matches!(reason, Reason::Straggling(_)) && self.store.is_congested();
        // A head whose disk is stuck is the only member with anything to commit, so it must speak up.
        // Its proposal never becomes public, but takes it out of the chain for all to see.
        let is_able =
            self.membership.is_some() || (!self.sync_timer.is_stuck(now) && self.is_close(now));
        let is_fit = is_able && !is_straggler;
        (!has_rival && is_fit && (self.force.is_some() || self.sees_quorum(now))).then_some(reason)
    }

    /// What this member finds wrong with its chain.
    pub(super) fn complaint(&self, now: Instant) -> Option<Reason> {
        let member = self.membership.as_ref()?;
        let silence = Span::millis(self.settings.silence_ms);
        for other in member.chain.members.iter().filter(|&&other| other != self.me) {
            let word = self.peers.last_word(other.node).filter(|(_, at)| *at > member.since);
            let heard_at = word.map_or(member.since, |(_, at)| *at);
            if now.since(heard_at) >= silence {
                return Some(Reason::Silent(other.node));
            }
            if word.is_some_and(|(it, _)| it.boot != other.boot || it.promised > member.chain.epoch)
            {
                return Some(Reason::Left(other.node));
            }
            // It has its own complaint, but can form no quorum. If it is the head, nothing stalls.
            let is_deaf = word.is_some_and(|(it, _)| !it.hears.contains(self.me.node));
            if is_deaf && heard_at.since(member.since) >= silence {
                return Some(Reason::Deaf(other.node));
            }
        }
        let (waited, stall) = (now.since(member.progress_at), Span::millis(self.settings.stall_ms));
        if waited < stall || waited < stall + self.pass_time(&member.chain, now) {
            return None;
        }
        match self.congestion(now) {
            Congestion::None => Some(Reason::Stalled),
            Congestion::Straggler(node) => Some(Reason::Straggling(node)),
            Congestion::Overload => None,
        }
    }

    /// A node that the head should add to the chain.
    fn joiner(&self, now: Instant) -> Option<NodeId> {
        let head = self.membership.as_ref().filter(|member| member.upstream.is_none())?;
        if !head.has_started_by(self.store.committed()) || now.since(head.since) < SETTLING {
            return None;
        }
        let is_member = |node| head.chain.nodes().any(|member| member == node);
        let members = || self.peers.heard(now).filter(|&(node, _)| is_member(node));
        self.peers
            .reachable(now)
            .filter(|&(node, status)| !is_member(node) && status.level && !status.congested)
            .find(|&outsider| members().all(|member| are_linked(member, outsider)))
            .map(|(node, _)| node)
    }

    /// Sealing without a quorum would stop a chain that might otherwise recover.
    fn sees_quorum(&self, now: Instant) -> bool {
        let mine = self.status(now);
        is_quorum(self.peers.reachable(now).map(|(_, status)| status).chain(iter::once(&mine)))
    }

    /// A node that is far behind leaves proposing to others, or all would wait while it copied.
    fn is_close(&self, now: Instant) -> bool {
        let reach = self.store.log.last().index + self.settings.join_lag_entries;
        self.is_level(now) || self.peers.reachable(now).all(|(_, peer)| peer.rank.index <= reach)
    }
}
