//! Writes within one epoch. Each member forwards an entry while it syncs it, so the members' syncs
//! overlap. [`Message::Synced`] then tells each member how far all before it have synced. An entry
//! commits when the tail knows that it is on every member's disk.

use super::Protocol;
use super::backlog::{EarlyEntries, Submissions};
use super::lease::Lease;
use super::pace::{Copier, Pace};
use super::reads::WaitingReads;
use crate::engine::StorageError;
use crate::io::{Io, info};
use crate::links::LONG_MESSAGE_BYTES;
use crate::storage::Applied;
use crate::{Chain, CheckEvent, Entry, Epoch, Message, Position};
use alloc::vec::Vec;

use reprise_host::{Instant, NodeId, Span, always, buggify, emit, sometimes};

/// A message of entries is cut off here, since the next member can pass on none of them until all
/// have arrived.
const APPEND_BYTES: u64 = 32 << 10;

/// A resend waits one more tick for each so many bytes, up to a number that lets the next member's
/// heartbeat show what it has received.
const BYTES_A_TICK: u64 = 64 << 10;
const PATIENCE_TICKS_MAX: u64 = 3;

/// This process's part in one epoch. It lives in memory only, from CONFIRM until the next seal.
pub(super) struct Membership {
    pub(super) chain: Chain,
    pub(super) upstream: Option<NodeId>,
    pub(super) downstream: Option<NodeId>,
    /// The index of the epoch's START. Every member already holds all before it.
    start: u64,
    /// The last index sent downstream.
    sent: u64,
    /// The last index that every member before this one has synced.
    synced_upstream: u64,
    /// The last index that the next member was told is synced on this one and all before it.
    synced_reported: u64,
    /// The committed and the sent index at the last tick.
    at_last_tick: (u64, u64),
    /// For how many ticks an acknowledgement has been overdue, with nothing resent.
    overdue_ticks: u64,
    submissions: Submissions,
    pace: Pace,
    early: EarlyEntries,
    pub(super) lease: Lease,
    pub(super) reads: WaitingReads,
}

impl Membership {
    pub(super) fn new(chain: Chain, me: NodeId, inherited: u64) -> Membership {
        let place = chain.nodes().position(|node| node == me).expect("a member is in its chain");
        Membership {
            upstream: place.checked_sub(1).map(|before| chain.members[before].node),
            downstream: chain.members.get(place + 1).map(|member| member.node),
            chain,
            start: inherited + 1,
            sent: inherited,
            synced_upstream: if place == 0 { u64::MAX } else { inherited },
            synced_reported: inherited,
            at_last_tick: (0, 0),
            overdue_ticks: 0,
            submissions: Submissions::default(),
            pace: Pace::default(),
            early: EarlyEntries::default(),
            lease: Lease::default(),
            reads: WaitingReads::default(),
        }
    }

    pub(super) fn slows_writes(&self) -> bool {
        self.pace.is_slowing()
    }

    /// Whether the epoch's START is at or before `index`.
    pub(super) fn has_started_by(&self, index: u64) -> bool {
        self.start <= index
    }
}

/// The membership, if it is of this epoch.
pub(super) fn within(membership: &mut Option<Membership>, epoch: Epoch) -> Option<&mut Membership> {
    membership.as_mut().filter(|membership| membership.chain.epoch == epoch)
}

impl Protocol {
    /// The head orders entries without evaluating them, so no reply can expose uncommitted state.
    pub(super) fn on_submit(
        &mut self,
        io: &mut Io<'_>,
        entry: Entry,
        time_left: Span,
        is_urgent: bool,
    ) {
        let last = self.store.log.last().index;
        let head = self.membership.as_mut().filter(|member| member.upstream.is_none());
        let Some(head) = head.filter(|head| head.has_started_by(last)) else {
            sometimes!(io.host, "write.sent_to_wrong_node");
            return;
        };
        // A slow chain makes gateways retry, and logging each try would make it slower still. The
        // tail answers only for what follows the START, so a request from before that is logged
        // again.
        let mut under_way =
            self.store.log.unapplied_after(self.store.applied().index.max(head.start));
        let is_retry =
            entry.request().is_some_and(|it| under_way.any(|logged| logged.request() == Some(it)));
        if is_retry && !buggify!(io.host, "head.log_again") {
            sometimes!(io.host, "write.already_under_way");
        } else if !matches!(entry, Entry::Start(_)) && !buggify!(io.host, "head.turn_away") {
            sometimes!(io.host, !head.submissions.is_empty(), "write.waits_for_window");
            head.submissions.push(entry, io.host.now() + time_left, is_urgent);
        }
    }

    pub(super) fn on_append(
        &mut self,
        io: &mut Io<'_>,
        epoch: Epoch,
        after: Position,
        entries: Vec<Entry>,
    ) {
        let Some(member) = within(&mut self.membership, epoch) else {
            sometimes!(io.host, "append.from_another_epoch");
            return;
        };
        if buggify!(io.host, "member.ignore_append") {
            return;
        }
        let last = self.store.log.last().index;
        sometimes!(io.host, after.index > last, "append.out_of_order");
        member.early.keep(after, entries);
        if after.index < last {
            // Upstream is resending, perhaps because an acknowledgement was lost.
            sometimes!(io.host, "append.repeated");
            self.acknowledge(io);
        }
    }

    /// Appends waiting entries for as long as there is room. There always is for the START.
    pub(super) fn admit(&mut self, io: &mut Io<'_>) {
        while let Some(member) = &mut self.membership {
            member.submissions.applied(self.store.applied().index, || io.host.now());
            let last = self.store.log.last();
            if self.store.is_congested() && member.has_started_by(last.index) {
                return;
            }
            // An entry after a START tells whoever sees the log that the START has committed.
            if member.upstream.is_none() && !member.has_started_by(self.store.committed()) {
                return;
            }
            let entry = if member.upstream.is_some() {
                let Some((after, entry)) = member.early.take_after(last.index) else { return };
                always!(io.host, after == last, "members_hold_one_log");
                entry
            } else if !member.submissions.is_empty()
                && member.pace.has_room()
                && last.index - self.store.committed() < self.settings.window_entries
            {
                let Some(entry) = member.submissions.pop(&self.store, member.start, io.host.now())
                else {
                    return;
                };
                member.pace.logged(last.index + 1, entry.weight());
                entry
            } else {
                return;
            };
            self.append_as_member(io, entry);
        }
    }

    pub(super) fn append_as_member(&mut self, io: &mut Io<'_>, entry: Entry) {
        if let Entry::Start(chain) = &entry {
            always!(io.host, chain.members.contains(&self.me), "start_names_its_members");
            sometimes!(io.host, "start.appended");
            // In the same batch as the START, so that no crash leaves a member's disk blank.
            self.store.log.clear_blank();
        }
        self.store.log.append(entry);
    }

    pub(super) fn on_synced(&mut self, epoch: Epoch, index: u64) {
        if let Some(member) = within(&mut self.membership, epoch) {
            member.synced_upstream = member.synced_upstream.max(index);
        }
    }

    /// Tells the next member how far this one and all before it have synced. The tail commits that.
    pub(super) fn pass_on_syncs(&mut self, io: &mut Io<'_>) {
        let durable = self.store.log.durable_index();
        let Some(member) = self.membership.as_mut().filter(|member| member.has_started_by(durable))
        else {
            return;
        };
        sometimes!(io.host, self.voted_in.is_none(), "start.makes_voter");
        let is_new = self.voted_in.replace(member.chain.epoch) != Some(member.chain.epoch);
        if is_new {
            self.voted_series = self.store.history().series();
        }
        // An operator may pick the disk of a member whose chain has fallen apart.
        if self.store.is_restored && (is_new || self.health.is_healthy(io.host.now())) {
            self.store.forget_restore(io.host);
        }
        let index = durable.min(member.synced_upstream);
        if index <= member.synced_reported {
            return;
        }
        sometimes!(io.host, index < durable, "write.synced_before_upstream");
        member.synced_reported = index;
        match member.downstream {
            None => self.commit_as_member(io, index),
            Some(_) if buggify!(io.host, "member.skip_synced") => {}
            Some(next) => io.send(next, Message::Synced { epoch: member.chain.epoch, index }),
        }
    }

    /// Sends the next member every entry that it has not been sent, synced or not.
    pub(super) fn forward(&mut self, io: &mut Io<'_>) {
        let (log, Some(member)) = (&self.store.log, &mut self.membership) else { return };
        let Some(downstream) = member.downstream else { return };
        while member.sent < log.last().index && !buggify!(io.host, "member.hold_forward") {
            let after = log.position(member.sent).expect("uncommitted entries are not trimmed");
            let mut room = if buggify!(io.host, "member.short_append") {
                1
            } else {
                self.settings.chunk_bytes.min(APPEND_BYTES)
            };
            let mut entries = Vec::new();
            for entry in log.unapplied_after(member.sent) {
                if room == 0 {
                    break;
                }
                room = room.saturating_sub(entry.weight());
                entries.push(entry);
                member.sent += 1;
            }
            io.send_append(downstream, member.chain.epoch, after, &entries);
        }
    }

    pub(super) fn on_ack(&mut self, io: &mut Io<'_>, epoch: Epoch, index: u64) {
        if within(&mut self.membership, epoch).is_some() {
            let is_durable = index <= self.store.log.durable_index();
            always!(io.host, is_durable, "acknowledged_entries_are_durable");
            self.commit_as_member(io, index);
        }
    }

    fn commit_as_member(&mut self, io: &mut Io<'_>, index: u64) {
        let before = self.store.committed();
        let Some(member) = self.membership.as_mut().filter(|_| index > before) else { return };
        self.store.commit(index);
        member.pace.committed(index);
        member.sent = member.sent.max(index);
        if !member.has_started_by(before) {
            sometimes!(io.host, "start.committed");
            info!(io.host, "chain {} of {:?} is serving", member.chain, member.chain.epoch);
            emit!(io.host, CheckEvent::StartCommitted(member.chain.epoch));
            let route = member.chain.route();
            self.learn_route(route);
            self.heartbeat(io);
        }
        if !buggify!(io.host, "member.skip_ack") {
            self.acknowledge(io);
        }
    }

    fn acknowledge(&mut self, io: &mut Io<'_>) {
        let index = self.store.committed();
        if let Some(member) = self.membership.as_ref().filter(|member| member.has_started_by(index))
            && let Some(upstream) = member.upstream
        {
            io.send(upstream, Message::Ack { epoch: member.chain.epoch, index });
        }
    }

    /// Applies what is committed. The tail also answers for it.
    pub(super) fn apply(&mut self, io: &mut Io<'_>) -> Result<(), StorageError> {
        while self.store.prepare_next(io.host) {
            let index = self.store.applied().index + 1;
            let applied = self.store.apply_next(io.host)?;
            let Some(tail) = self.membership.as_ref().filter(|member| member.downstream.is_none())
            else {
                continue;
            };
            if !tail.has_started_by(index) {
                // Its gateway has to retry anyway, and may be long gone.
                sometimes!(io.host, "tail.applies_inherited_entry");
            } else if index == tail.start {
                self.renew_lease(io);
            } else if !buggify!(io.host, "tail.skip_reply") {
                answer(io, applied);
            }
        }
        Ok(())
    }

    /// Writes make way for the nodes that are catching up, unless those could not join anyway.
    pub(super) fn tick_pace(&mut self, io: &mut Io<'_>, now: Instant) {
        let Some(head) = self.membership.as_mut().filter(|it| it.upstream.is_none()) else {
            return;
        };
        // An answer takes one hop from the tail, and an acknowledgement one for each other member.
        head.submissions.after_answer =
            self.health.round_trip / 2 * (head.chain.members.len() as u64 - 2);
        let peers = &self.health.peers;
        let copiers = peers.reachable(now).filter(|(_, it)| it.slow.is_none() && it.copy_rate > 0);
        head.pace.tick(copiers.map(|(node, it)| Copier {
            bytes_a_second: it.copy_rate,
            is_sound: it.copy_rate >= self.settings.chunk_bytes
                && !peers.has_backlog_for(node, now),
        }));
        sometimes!(io.host, head.pace.is_slowing(), "pace.slows_writes");
    }

    pub(super) fn tick_replication(&mut self, io: &mut Io<'_>) {
        let Some(member) = &mut self.membership else { return };
        let committed = self.store.committed();
        let (was_committed, was_sent) = member.at_last_tick;
        let acknowledged = committed.max(member.start - 1);
        let is_overdue = committed == was_committed && was_sent > acknowledged;
        member.overdue_ticks = if is_overdue { member.overdue_ticks + 1 } else { 0 };
        if is_overdue || (member.sent > acknowledged && buggify!(io.host, "member.resend_early")) {
            sometimes!(io.host, "append.resent");
            self.resend_after(io, acknowledged);
        }
        self.forward(io);
        if let Some(member) = &mut self.membership {
            member.at_last_tick = (committed, member.sent);
        }
    }

    /// Repeats what has not been acknowledged. Of much data, it leaves out what the next member
    /// already holds, or what the link may still be delivering.
    fn resend_after(&mut self, io: &mut Io<'_>, acknowledged: u64) {
        let (log, Some(member)) = (&self.store.log, &mut self.membership) else { return };
        member.synced_reported = acknowledged;
        let bytes: u64 = log.unapplied_after(acknowledged).map(Entry::weight).sum();
        let Some(next) = member.downstream.filter(|_| bytes >= LONG_MESSAGE_BYTES as u64) else {
            // Even short repeats can fill a narrow link, so behind a backlog they come ever more rarely.
            let is_busy = member.downstream.is_some_and(|it| io.outbox.links.busy().contains(it));
            let ticks = member.overdue_ticks;
            if !is_busy || ticks <= PATIENCE_TICKS_MAX || ticks.is_power_of_two() {
                member.sent = acknowledged;
            }
            return;
        };
        let patience = (bytes / BYTES_A_TICK).min(PATIENCE_TICKS_MAX);
        if member.overdue_ticks <= patience || io.outbox.links.busy().contains(next) {
            return;
        }
        member.overdue_ticks = 0;
        let held = self.health.peers.latest(next).map(|(status, _)| status.last_position);
        let held = held.filter(|it| it.epoch == member.chain.epoch).map_or(0, |it| it.index);
        member.sent = member.sent.min(held.max(acknowledged));
        if member.sent > acknowledged {
            // The acknowledgement may be what was lost, and any repeat brings another.
            let after = log.position(acknowledged).expect("uncommitted entries are not trimmed");
            io.send_append(next, member.chain.epoch, after, &[]);
        }
    }
}

fn answer(io: &mut Io<'_>, applied: Applied<'_>) {
    match applied {
        Applied::Nothing => {}
        Applied::Registered { gateway, session } => {
            io.send(gateway.node, Message::Registered { boot: gateway.boot, session });
        }
        Applied::Written { request, replies } => {
            let replies = replies.map(Vec::from);
            io.send(request.node, Message::Written { request, replies });
        }
    }
}
