//! Forms a new chain: send SEAL, fix ("freeze") a quorum of those that answer, fetch the quorum's
//! most advanced log, send CONFIRM, wait until any old lease has expired, and append START.
//!
//! A quorum is three voters, or all five nodes. Three voters include a running process from every
//! earlier chain, and five whose seats answer the rolls include the intact replica.
//! Either way, the quorum's most advanced log holds everything that was committed.

use super::Reason;
use super::selection::{Report, is_ready, keep_tail, member, select_members};
use crate::chain::{MAJORITY, NodeSet, all_nodes};
use crate::io::{Io, Timer, info};
use crate::protocol::Protocol;
use crate::protocol::health::Peers;
use crate::protocol::lease::LEASE_WAIT;
use crate::protocol::timeouts::{GRACE, PROPOSAL_TIMEOUT};
use crate::quorum::{NoQuorum, Quorum, can_be_forced, find_quorum, has_three_voters, next_era};
use crate::{
    Chain, CheckEvent, Entry, Epoch, Lineage, Member, Message, NODES, Position, Processes, Seat,
    Status,
};
use alloc::vec::Vec;
use reprise_host::{Instant, NodeId, Span, buggify, emit, sometimes};

/// With under three voters, a quorum may have forgotten STARTs that an old disk can bring back, and its
/// own must outrank them. An era begins only once all five have synced a promise in the one before, so
/// the intact replica is at most one era behind such a START. One new era might only draw level.
const ERAS_TO_BEGIN: u32 = 2;

pub(super) struct Proposal {
    epoch: Epoch,
    /// How many eras the proposer has begun on its way to that epoch.
    eras_begun: u32,
    /// The sealed nodes. Once the phase is past `Sealing`, this is the frozen quorum.
    pub(super) reports: Vec<Report>,
    /// The seats that came with those reports.
    seats: [Option<Seat>; NODES],
    pub(super) phase: Phase,
    /// Since when the others have been waiting: for the proposer, or else for confirmations.
    pub(super) waiting_since: Instant,
    /// Whether the chain begins a lineage, because only an order made them a quorum.
    pub(super) forks: bool,
    /// That lineage, once the log that it goes on from is picked.
    child: Option<Lineage>,
    pub(super) progress_at: Instant,
    /// The old tail's node, while its lease is being waited out.
    lease_holder: Option<NodeId>,
    /// For each report, when any lease that rests on an answer of that process will have ended.
    answers_lapse_at: Vec<(Member, Instant)>,
    /// For each node, where the last part of the log that it was sent began.
    pub(super) served: [Option<Position>; NODES],
    /// The nodes that were heard at the last tick as another process than the one that reported.
    restarted: NodeSet,
}

pub(super) enum Phase {
    Sealing { quorum_since: Option<Instant> },
    Fetching { frozen_at: Instant, source: NodeId, best: Position },
    Confirming { chain: Chain, log: Position, waiting_for: NodeSet, start_at: Instant },
}

impl Proposal {
    /// Others are sealed only once the proposer's own disk has shown that it works.
    pub(super) fn is_public(&self) -> bool {
        !self.reports.is_empty()
    }

    /// The end of the quorum's best log, while the proposer is copying that.
    pub(super) fn best_log(&self) -> Option<Position> {
        if let Phase::Fetching { best, .. } = self.phase { Some(best) } else { None }
    }

    /// The node whose log the proposer needs.
    pub(super) fn source(&self) -> Option<NodeId> {
        if let Phase::Fetching { source, .. } = self.phase { Some(source) } else { None }
    }

    /// Whether the proposal is waiting for `node` to confirm, and it still can.
    pub(super) fn awaits(&self, node: NodeId) -> bool {
        matches!(&self.phase, Phase::Confirming { waiting_for, .. } if waiting_for.contains(node))
            && !self.restarted.contains(node)
    }

    fn note_restarts(&mut self, peers: &Peers, now: Instant) {
        let has_restarted = |&(node, status): &Report| {
            peers.heard(now).any(|(peer, latest)| peer == node && latest.boot != status.boot)
        };
        let restarted = self.reports.iter().filter(|report| has_restarted(report));
        self.restarted = restarted.map(|&(node, _)| node).collect();
    }

    pub(super) fn note_progress(&mut self, now: Instant) {
        self.progress_at = now;
    }

    /// Whether these of its reports are a quorum.
    pub(super) fn find_quorum(
        &self,
        reports: &[Report],
        processes: &Processes,
    ) -> Result<Quorum, NoQuorum> {
        let nodes: Vec<_> = reports.iter().map(|(node, status)| (*node, status)).collect();
        find_quorum(&nodes, processes, |node| self.seats[node.index()].as_ref())
    }

    pub(super) fn has_report(&self, node: NodeId) -> bool {
        self.reports.iter().any(|&(reporter, _)| reporter == node)
    }

    /// Whether an earlier tail may still hold a lease. `last` is the last chain in the quorum's log.
    fn lease_may_stand(&self, last: Option<&Chain>, peers: &Peers) -> bool {
        match last {
            // Five empty logs found a new cluster.
            None if self.reports.len() == NODES => false,
            // The last START was created only after all earlier leases had ended, so only its tail
            // can hold one. Word from another process of that node proves nothing: it may be a spare.
            Some(last) if !self.forks => {
                let is_sealed = self.reports.iter().any(|it| member(it) == last.tail());
                !is_sealed && !peers.tail_has_left(last)
            }
            // A forced quorum may know nothing of the last chain.
            _ => true,
        }
    }

    /// When such a lease will have ended. It rests on an answer from each member of its chain, and a
    /// sealed member gives no more. Any other process knows nothing of it.
    fn lease_ends_at(&self, last: Option<&Chain>, frozen_at: Instant) -> Instant {
        let members = last.filter(|_| !self.forks).map_or(&[][..], |last| &last.members);
        let lapses = self.answers_lapse_at.iter().filter(|(process, _)| members.contains(process));
        lapses.map(|&(_, at)| at).max().unwrap_or(frozen_at + LEASE_WAIT)
    }

    /// Sends the present phase's request to those who have not answered it.
    fn ask(&self, io: &mut Io<'_>, processes: &Processes) {
        match &self.phase {
            Phase::Sealing { .. } if self.is_public() => {
                let unsealed = all_nodes().filter(|&node| !self.has_report(node));
                io.send_to_peers(unsealed, &Message::Seal { epoch: self.epoch });
            }
            Phase::Confirming { chain, log, waiting_for, .. } => {
                let quorum: Vec<Member> = self.reports.iter().map(member).collect();
                let confirm = Message::Confirm {
                    chain: chain.clone(),
                    quorum,
                    log: *log,
                    processes: processes.clone(),
                    child: self.child.as_ref().map(|lineage| lineage.id),
                };
                waiting_for.iter().for_each(|node| io.send(node, confirm.clone()));
            }
            Phase::Sealing { .. } | Phase::Fetching { .. } => {}
        }
    }
}

/// Whether three of these are voters of `series`. Voters of another know nothing of what it has committed,
/// though a node that has copied its log may bring that into their quorum.
fn has_voters_of(series: Epoch, reports: &[Report], processes: &Processes) -> bool {
    let of_series = reports.iter().filter(|(_, status)| status.voted_series == series);
    has_three_voters(of_series.map(|(node, status)| (*node, status)), processes)
}

impl Protocol {
    pub(super) fn propose(&mut self, io: &mut Io<'_>, reason: Reason) {
        let now = io.host.now();
        let promises = self.health.peers.heard(now).map(|(_, peer)| peer.promised);
        let highest = promises.fold(self.store.log.promised(), Epoch::max);
        let epoch = Epoch { counter: highest.counter + 1, proposer: self.me.boot };
        info!(io.host, "proposing {epoch:?} because {reason}");
        self.seal_for(io, epoch, 0, now);
        // Nobody is sealed until this node's disk has synced, and rivals should not begin meanwhile.
        if self.health.syncs.latency(now) > Span::millis(self.settings.slow_ms) {
            self.heartbeat(io);
        }
    }

    fn seal_for(&mut self, io: &mut Io<'_>, epoch: Epoch, eras_begun: u32, now: Instant) {
        self.promise(io, epoch);
        let phase = Phase::Sealing { quorum_since: None };
        self.reconfiguration.proposal = Some(Proposal {
            epoch,
            eras_begun,
            reports: Vec::new(),
            seats: Default::default(),
            phase,
            forks: false,
            child: None,
            waiting_since: now,
            lease_holder: None,
            answers_lapse_at: Vec::new(),
            served: [None; NODES],
            restarted: NodeSet::default(),
            progress_at: now,
        });
        io.send(io.me, Message::Seal { epoch });
    }

    pub(in crate::protocol) fn on_sealed(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        status: Status,
        seat: Seat,
        processes: &Processes,
        unrenewed_for: Span,
    ) {
        self.on_status(io, from, status);
        let Some(proposal) =
            self.reconfiguration.proposal.as_mut().filter(|it| it.epoch == status.promised)
        else {
            return;
        };
        if !matches!(proposal.phase, Phase::Sealing { .. }) {
            sometimes!(io.host, !proposal.has_report(from), "proposal.report_too_late");
            return self.reconfiguration.copy_advanced(io, Some(from));
        }
        if !proposal.is_public() {
            proposal.waiting_since = io.host.now();
        }
        if !proposal.has_report(from) {
            proposal.note_progress(io.host.now());
        }
        proposal.reports.retain(|&(node, _)| node != from);
        proposal.reports.push((from, status));
        proposal.seats[from.index()] = Some(seat);
        let lapse_at = io.host.now() + LEASE_WAIT.saturating_sub(unrenewed_for);
        proposal.answers_lapse_at.retain(|(process, _)| process.node != from);
        proposal.answers_lapse_at.push((member(&(from, status)), lapse_at));
        self.processes.merge(processes);
        if from == io.me {
            proposal.ask(io, &self.processes);
        }
    }

    pub(in crate::protocol) fn on_confirmed(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        epoch: Epoch,
    ) {
        if let Some(proposal) =
            self.reconfiguration.proposal.as_mut().filter(|proposal| proposal.epoch == epoch)
            && let Phase::Confirming { waiting_for, .. } = &mut proposal.phase
        {
            waiting_for.remove(from);
            sometimes!(io.host, waiting_for.is_empty(), "proposal.confirmed");
        }
    }

    pub(super) fn tick_proposal(&mut self, io: &mut Io<'_>, now: Instant) {
        let Some(proposal) = &mut self.reconfiguration.proposal else { return };
        proposal.note_restarts(&self.health.peers, now);
        let timeout = PROPOSAL_TIMEOUT + self.health.answer_time(now, |_| true);
        if now.since(proposal.progress_at) >= timeout || buggify!(io.host, "proposal.give_up") {
            sometimes!(io.host, "proposal.abandoned");
            info!(io.host, "gave up on {:?}", proposal.epoch);
            self.give_up_proposal(now);
        } else {
            proposal.ask(io, &self.processes);
            let holder = proposal.lease_holder.filter(|&node| !proposal.has_report(node));
            io.send_to_peers(holder, &Message::Seal { epoch: proposal.epoch });
        }
    }

    pub(in crate::protocol) fn advance_proposal(&mut self, io: &mut Io<'_>) {
        if self.reconfiguration.proposal.is_some() {
            let now = io.host.now();
            self.freeze_quorum(io, now);
            self.pick_chain(io, now);
            self.end_lease_wait(io, now);
            self.start_chain(io, now);
            self.restart_if_member_is_ahead(io);
        }
    }

    fn freeze_quorum(&mut self, io: &mut Io<'_>, now: Instant) {
        let Some(proposal) = &self.reconfiguration.proposal else { return };
        let stragglers = self.stragglers(proposal, now);
        let grace = GRACE + self.health.answer_time(now, |node| stragglers.contains(node));
        let Some(proposal) = &mut self.reconfiguration.proposal else { return };
        if !matches!(proposal.phase, Phase::Sealing { .. }) {
            return;
        }
        let found = proposal.find_quorum(&proposal.reports, &self.processes);
        let Phase::Sealing { quorum_since } = &mut proposal.phase else { return };
        let reports = || proposal.reports.iter().map(|(_, status)| status);
        let is_forced = self.reconfiguration.force.as_ref().is_some_and(|force| {
            force.boots.iter().all(|&boot| reports().any(|status| status.boot == boot))
                && can_be_forced(reports()).is_ok()
        });
        let forks = found.is_err();
        if forks && !is_forced {
            return;
        }
        if !stragglers.is_empty() && !buggify!(io.host, "proposal.no_grace") {
            let since = *quorum_since.get_or_insert_with(|| {
                io.set_timer(Timer::Proposer, grace);
                now
            });
            sometimes!(
                io.host,
                (GRACE..grace).contains(&now.since(since)),
                "proposal.waits_for_slow_disk"
            );
            if now.since(since) < grace {
                return;
            }
        }
        if !is_forced {
            self.leave_out_probationers(io, now);
        }
        let proposal = self.reconfiguration.proposal.as_mut().expect("checked above");
        let voters =
            proposal.reports.iter().filter(|(_, status)| status.voted_in.is_some()).count();
        if found == Ok(Quorum::AllFive) && proposal.eras_begun < ERAS_TO_BEGIN {
            let epoch = next_era(proposal.epoch, proposal.seats.iter().flatten());
            let begun = proposal.eras_begun + 1;
            info!(io.host, "proposing {epoch:?} because only {voters} of the five are voters");
            return self.seal_for(io, epoch, begun, now);
        }
        sometimes!(io.host, "proposal.quorum_frozen");
        sometimes!(io.host, found == Ok(Quorum::AllFive), "proposal.quorum_of_all_five");
        sometimes!(io.host, proposal.reports.len() == MAJORITY, "proposal.bare_quorum");
        let last_positions =
            proposal.reports.iter().map(|(node, status)| (status.last_position, *node));
        let (best, source) = last_positions.max().expect("a quorum is not empty");
        sometimes!(io.host, best > self.store.log.last(), "proposal.fetches_log");
        let quorum: NodeSet = proposal.reports.iter().map(|&(node, _)| node).collect();
        info!(
            io.host,
            "froze quorum {quorum:?} with {voters} voters; {source} has the best log, {best:?}"
        );
        proposal.forks = forks;
        proposal.phase = Phase::Fetching { frozen_at: now, source, best };
        proposal.progress_at = now;
        self.catch_up.wake();
    }

    /// Any log that is as advanced as the quorum's best will do, since it too holds all that was
    /// committed.
    fn pick_chain(&mut self, io: &mut Io<'_>, now: Instant) {
        let Some(proposal) = &mut self.reconfiguration.proposal else { return };
        let Phase::Fetching { frozen_at, best, .. } = proposal.phase else { return };
        let log = self.store.log.last();
        if log < best || !self.store.log.is_settled() {
            return;
        }
        let is_ready = |report: &Report| is_ready(report, log, &self.store);
        let take_all = proposal.forks || self.reconfiguration.force.is_some();
        let mut members =
            select_members(io, &proposal.reports, self.store.last_chain(), is_ready, take_all);
        if let Some(last) = self.store.last_chain().filter(|_| self.store.is_large()) {
            keep_tail(&mut members, last);
        }
        let followers = members[1..].iter().rev().map(|member| member.node);
        let tail = self.health.best_linked(followers, now);
        members[1..].sort_by_key(|member| Some(member.node) == tail);
        let series = self.store.history().series();
        let by_voters =
            !proposal.forks && has_voters_of(series, &proposal.reports, &self.processes);
        let chain = Chain { epoch: proposal.epoch, members, by_voters };

        let lease_may_stand = proposal.lease_may_stand(self.store.last_chain(), &self.health.peers);
        let waits = lease_may_stand || buggify!(io.host, "proposal.wait_anyway");
        let ends_at = proposal.lease_ends_at(self.store.last_chain(), frozen_at);
        let wait = if waits { ends_at.since(frozen_at) } else { Span::ZERO };
        sometimes!(io.host, lease_may_stand, "proposal.waits_for_lease");
        info!(io.host, "picked chain {chain} with a log to {log:?}; the lease wait is {wait}");

        let (waiting_for, start_at) =
            (proposal.reports.iter().map(|&(node, _)| node).collect(), frozen_at + wait);
        proposal.waiting_since = now;
        let holder = self.store.last_chain().filter(|_| lease_may_stand);
        proposal.lease_holder = holder.map(|last| last.tail().node);
        if proposal.forks {
            proposal.child =
                Some(self.store.log.lineage().child(io.host.random(), chain.epoch, log));
        }
        emit!(
            io.host,
            CheckEvent::ConfirmSent {
                chain: chain.clone(),
                quorum: proposal.reports.iter().map(member).collect(),
                lineage: proposal.child.as_ref().map_or(io.outbox.lineage, |child| child.id),
            }
        );
        let lineage = io.outbox.lineage;
        emit!(io.host, CheckEvent::ChainPicked { epoch: chain.epoch, lineage, log });
        proposal.phase = Phase::Confirming { chain, log, waiting_for, start_at };
        proposal.progress_at = now;
        proposal.ask(io, &self.processes);
        io.set_timer(Timer::Proposer, start_at.since(now));
        self.catch_up.stop();
    }

    /// Word from the old tail ends the wait whenever it comes, so one lost message does not cost
    /// all of it.
    fn end_lease_wait(&mut self, io: &mut Io<'_>, now: Instant) {
        if let Some(proposal) = &mut self.reconfiguration.proposal
            && proposal.lease_holder.is_some()
            && !proposal.lease_may_stand(self.store.last_chain(), &self.health.peers)
            && let Phase::Confirming { start_at, .. } = &mut proposal.phase
        {
            sometimes!(io.host, now < *start_at, "proposal.lease_wait_cut_short");
            (*start_at, proposal.lease_holder) = (now, None);
        }
    }

    fn start_chain(&mut self, io: &mut Io<'_>, now: Instant) {
        let Some(Proposal {
            phase: Phase::Confirming { chain, waiting_for, start_at, .. },
            child,
            ..
        }) = &self.reconfiguration.proposal
        else {
            return;
        };
        if !waiting_for.is_empty() || now < *start_at {
            return;
        }
        if child.is_some() && !self.catch_up.snapshot.is_empty() {
            // It is of the old lineage. A member discards it at its next tick.
            return;
        }
        let (chain, child) = (chain.clone(), *child);
        (self.reconfiguration.proposal, self.reconfiguration.force) = (None, None);
        if let Some(lineage) = child {
            // This comes first, since peers may hear of the lineage just before a crash.
            emit!(io.host, CheckEvent::LineageBegun(lineage.into()));
            self.enter_lineage(io, lineage);
        }
        sometimes!(io.host, chain.members.len() == MAJORITY, "start.shortest_chain");
        info!(io.host, "starting chain {chain} of {:?}", chain.epoch);
        emit!(io.host, CheckEvent::ChainStarted(chain.clone()));
        self.append_as_member(io, Entry::Start(chain));
    }

    /// A node goes on catching up after it has reported, perhaps from a node outside the quorum. A
    /// member that passes the chain's log can never confirm, but a new quorum will adopt its log.
    fn restart_if_member_is_ahead(&mut self, io: &mut Io<'_>) {
        let Some(Proposal { phase: Phase::Confirming { chain, log, .. }, .. }) =
            &self.reconfiguration.proposal
        else {
            return;
        };
        let is_ahead = |it: &Status| it.promised == chain.epoch && it.last_position > *log;
        let peers = &self.health.peers;
        let ahead = chain.nodes().find(|&node| peers.latest(node).is_some_and(|it| is_ahead(it.0)));
        if let Some(node) = ahead {
            self.reconfiguration.proposal = None;
            self.propose(io, Reason::MemberAhead(node));
        }
    }
}

#[test]
fn voters_go_on_in_no_series_but_their_own() {
    let [ours, theirs] = [1, 2].map(|counter| Epoch { counter, ..Epoch::default() });
    let report = |(node, voted_series)| {
        (node, Status { voted_in: Some(voted_series), voted_series, ..Status::default() })
    };
    let reports: Vec<Report> = all_nodes().zip([ours, ours, ours, theirs]).map(report).collect();
    assert!(has_voters_of(ours, &reports, &Processes::default()));
    assert!(!has_voters_of(theirs, &reports, &Processes::default()));
}
