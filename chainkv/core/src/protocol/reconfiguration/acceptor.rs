//! A node's part in a chain change that another node, or itself, has proposed: it promises to leave
//! earlier epochs (the *seal*), reports its log, and confirms.

use crate::io::{Io, info};
use crate::protocol::Protocol;
use crate::protocol::catch_up::Need;
use crate::protocol::lease::LEASE_WAIT;
use crate::protocol::replication::Membership;
use crate::{Chain, Epoch, LineageId, Member, Message, Position, Processes};
use reprise_host::{NodeId, buggify, sometimes};

/// The reply that a node has yet to send to the proposer of the epoch that it has promised.
pub(super) enum PendingReply {
    /// Its status, once the promise, its signature and every pending append are durable.
    Report { proposer: NodeId },
    /// Its confirmation as a member of `chain`, once it holds exactly `log`.
    Join { chain: Chain, log: Position },
    /// Its confirmation from outside the chain, once the roll is durable.
    Confirm { head: NodeId },
}

impl Protocol {
    /// Leaves every epoch below `epoch`, and with it any lease.
    pub(in crate::protocol) fn promise(&mut self, io: &mut Io<'_>, epoch: Epoch) {
        self.store.log.promise(epoch);
        self.reconfiguration.pending_reply = None;
        if self.reconfiguration.proposal.take().is_some() {
            sometimes!(io.host, "proposal.overtaken");
        }
        if let Some(member) = self.membership.take() {
            info!(io.host, "left chain {} of {:?} for {epoch:?}", member.chain, member.chain.epoch);
            self.health.left(io.host.now());
            if self.health.is_suspect(io.host.now()) {
                // It may not report in time, but the others need wait neither for it nor for its
                // lease.
                self.heartbeat(io);
            }
        }
    }

    pub(in crate::protocol) fn on_seal(&mut self, io: &mut Io<'_>, from: NodeId, epoch: Epoch) {
        let promised = self.store.log.promised();
        if epoch < promised || buggify!(io.host, "seal.ignore") {
            sometimes!(io.host, epoch < promised, "seal.too_low");
            return;
        }
        if self.is_undisturbed_by(io, from) {
            sometimes!(io.host, "seal.from_outside_a_sound_chain");
            return;
        }
        if self.prefers_own_proposer(from, self.health.ticked_at()) {
            return;
        }
        if epoch > promised {
            sometimes!(io.host, "seal.promised");
            sometimes!(io.host, !self.store.log.is_settled(), "seal.with_appends_pending");
            self.promise(io, epoch);
        }
        if self.membership.is_none() && self.reconfiguration.pending_reply.is_none() {
            self.health.peers.note_proposer(from);
            self.seat.change(|seat| seat.sign(self.me.boot, epoch));
            self.reconfiguration.pending_reply = Some(PendingReply::Report { proposer: from });
        }
    }

    /// A confirmation shows that the process which reported is still running and still sealed.
    /// All of them together show that the whole quorum was sealed at one instant.
    pub(in crate::protocol) fn on_confirm(
        &mut self,
        io: &mut Io<'_>,
        chain: Chain,
        quorum: &[Member],
        log: Position,
        processes: &Processes,
        child: Option<LineageId>,
    ) {
        if chain.epoch != self.store.log.promised() || !quorum.contains(&self.me) {
            sometimes!(io.host, "confirm.refused");
            return;
        }
        self.processes.merge(processes);
        self.reconfiguration.has_confirmed_fork = child.is_some();
        if child.is_some() {
            // This process may never hear whether the new lineage began. With its vote, the absent
            // nodes could carry on the old one as well.
            self.voted_in = None;
        } else {
            quorum.iter().for_each(|&process| self.processes.note(chain.epoch, process));
        }
        let lineage = child.unwrap_or(self.lineage().id);
        self.seat.change(|seat| seat.confirm(&chain, lineage, child.is_some()));
        if self.membership.is_none() && chain.members.contains(&self.me) {
            sometimes!(io.host, self.store.log.last() < log, "confirm.needs_copying");
            self.reconfiguration.pending_reply = Some(PendingReply::Join { chain, log });
            self.catch_up.wake();
        } else if self.membership.is_none() && !self.seat.is_durable() {
            self.reconfiguration.pending_reply =
                Some(PendingReply::Confirm { head: chain.route().head });
        } else if !buggify!(io.host, "confirm.ignore") {
            io.send(chain.route().head, Message::Confirmed { epoch: chain.epoch });
        }
    }

    fn report(&self, io: &mut Io<'_>, proposer: NodeId) {
        let now = io.host.now();
        let (status, processes) = (self.status(now), self.processes.clone().into());
        let unrenewed_ms = (now.since(self.renewed_at).min(LEASE_WAIT).as_micros() / 1_000) as u32;
        let seat = self.seat.get().clone();
        io.send(proposer, Message::Sealed { status, seat, processes, unrenewed_ms });
    }

    /// This node's copy has moved on. A proposer that waits for it sees only what it sends itself, so
    /// a copy from another `source` is reported to it, once a tick.
    pub(in crate::protocol) fn copied_from(&mut self, io: &mut Io<'_>, source: NodeId) {
        self.reconfiguration.copy_advanced(io, None);
        if let Some(PendingReply::Join { chain, .. }) = &self.reconfiguration.pending_reply
            && chain.route().head != source
            && self.reconfiguration.copy_reported_at.replace(self.ticks) != Some(self.ticks)
        {
            self.report(io, chain.route().head);
        }
    }

    /// While a proposer has yet to name its log: the furthest that its quorum is known to hold. A node
    /// that copied more, from one that is left out, could not confirm.
    pub(in crate::protocol) fn copy_limit(&self) -> Option<Position> {
        if self.reconfiguration.need(self.me.node, self.store.log.last()) != Need::Best {
            return None;
        }
        let (promised, now) = (self.store.log.promised(), self.health.ticked_at());
        let peers = || self.health.peers.heard(now).map(|(_, peer)| peer);
        let proposer = peers().find(|it| it.proposing && it.boot == promised.proposer)?;
        let sealed = peers().filter(|it| it.promised == promised && it.slow.is_none());
        sealed.chain([proposer]).map(|it| it.last_position).max()
    }

    pub(in crate::protocol) fn advance_pending_reply(&mut self, io: &mut Io<'_>) {
        if !self.seat.is_durable() {
            return;
        }
        if let Some(PendingReply::Confirm { head }) = self.reconfiguration.pending_reply {
            self.reconfiguration.pending_reply = None;
            io.send(head, Message::Confirmed { epoch: self.store.log.promised() });
        }
        if self.reconfiguration.pending_reply.is_none() || !self.store.log.is_settled() {
            return;
        }
        let last = self.store.log.last();
        match self.reconfiguration.pending_reply.take() {
            Some(PendingReply::Report { proposer }) => {
                self.report(io, proposer);
                sometimes!(io.host, "seal.reported");
            }
            Some(PendingReply::Join { chain, log }) if last == log => {
                let (head, epoch) = (chain.route().head, chain.epoch);
                info!(io.host, "confirmed chain {chain} of {epoch:?} with a log to {log:?}");
                self.catch_up.stop();
                self.health.joined(chain.clone(), io.host.now());
                self.membership = Some(Membership::new(chain, io.me, log.index));
                io.send(head, Message::Confirmed { epoch });
                sometimes!(io.host, "confirm.joined");
            }
            Some(PendingReply::Join { chain, log }) if last > log => {
                sometimes!(io.host, "confirm.log_is_ahead");
                info!(io.host, "will not confirm {:?}: {last:?} is ahead of {log:?}", chain.epoch);
                // The heartbeat shows the proposer this log, so that it starts again at once.
                self.heartbeat(io);
            }
            still_copying => self.reconfiguration.pending_reply = still_copying,
        }
    }
}
