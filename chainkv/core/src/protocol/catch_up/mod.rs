//! Catching up: a node outside the chain copies from any peer whose log is ahead of its own. If
//! that log has been trimmed, it first copies a snapshot (`snapshot.rs`). `sender.rs` and
//! `storage/outgoing.rs` are the sending sides.
//!
//! The node may be the last intact replica, so it drops only entries that the other log
//! contradicts, and no write that the other log does not settle (`unsettled.rs`).

mod rate;
mod sender;
mod snapshot;
mod unsettled;

pub(super) use sender::Sender;

use super::health::Health;
use super::timeouts::{CAUGHT_UP_FOR, REPEAT_WAIT_MAX, SOURCE_TIMEOUT, TICK};
use crate::constants::CHUNKS_MAX;
use crate::engine::StorageError;
use crate::io::{Io, info, warning};
use crate::links::LONG_MESSAGE_BYTES;
use crate::storage::{Store, Unsettled};
use crate::{CheckEvent, Entry, History, Message, Position};
use alloc::vec::Vec;
use rate::CopyRate;
use reprise_host::{Instant, NodeId, Span, always, buggify, emit, sometimes};
use snapshot::SnapshotReceiver;

/// Which log a non-member needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// The most advanced log that it has heard of.
    Best,
    /// The log that a chain change needs this node to have, and the peer that holds it, if a copy
    /// is needed now.
    Awaited(Option<NodeId>),
}

pub(super) struct CatchUp {
    source: Option<Source>,
    /// Whether to ask for more as soon as the last of it is durable.
    wants_more: bool,
    caught_up_at: Option<Instant>,
    rate: CopyRate,
    pub(super) snapshot: SnapshotReceiver,
}

struct Source {
    node: NodeId,
    /// The index up to which its log is known to be the same as ours.
    matched: u64,
    /// Its last position in its last answer, which is fresher than its heartbeats.
    last_position: Option<Position>,
    /// Whether its log begins too late for us, so that we are copying its snapshot.
    sends_snapshot: bool,
    /// Whether it called itself slow when it last sent part of that.
    is_slow: bool,
    /// Whether its snapshot has come, but nothing shows yet that entries do.
    owes_log: bool,
    /// What the link carried at once, beyond a chunk. Much log piles up while a snapshot is copied,
    /// so each request asks for this much more. Those chunks wait here until the first is durable.
    extra_bytes: u64,
    waiting: Vec<Fetched>,
    answered_at: Instant,
    /// When its heartbeats last showed that an answer was on its way.
    sending_at: Instant,
    asked_at: Option<Instant>,
    /// How long to wait before asking again. Each repeat may be answered with a whole chunk.
    repeat_after: Span,
}

pub(super) struct Fetched {
    pub(super) after: Position,
    pub(super) entries: Vec<Entry>,
    pub(super) last_position: Position,
    pub(super) committed: u64,
    pub(super) history: History,
}

impl Fetched {
    /// The first index of the log of `store` that this log would replace.
    fn first_cut(&self, store: &Store) -> Option<u64> {
        if self.last_position <= store.log.last() {
            return None;
        }
        let positions = self.entries.iter().scan(self.after, |last, entry| {
            *last = entry.position_after(*last);
            Some(*last)
        });
        let differs = |theirs: &Position| {
            store.log.position(theirs.index).is_some_and(|ours| ours != *theirs)
        };
        let first = core::iter::once(self.after).chain(positions).find(differs);
        // It ends in a later epoch, so it differs there even if this node has trimmed that entry.
        let is_shorter = self.last_position.index <= store.committed();
        first.or(is_shorter.then_some(self.last_position)).map(|theirs| theirs.index)
    }

    /// With the entries of `next` too, if they follow its own.
    fn joined(mut self, next: Fetched) -> Fetched {
        if Entry::end_of(&self.entries, self.after) == next.after {
            self.entries.extend(next.entries);
            self.last_position = next.last_position;
            self.committed = next.committed;
        }
        self
    }
}

impl CatchUp {
    pub(super) fn new(io: &mut Io<'_>, store: &mut Store) -> CatchUp {
        let snapshot = SnapshotReceiver::new(io, store);
        let rate = CopyRate::default();
        CatchUp { source: None, wants_more: false, caught_up_at: None, rate, snapshot }
    }

    /// For [`Status::copy_rate`].
    pub(super) fn rate(&self, now: Instant) -> u64 {
        self.rate.bytes_a_second(now)
    }

    pub(super) fn wake(&mut self) {
        self.wants_more = true;
    }

    /// Forgets the source. What has been received of a snapshot is kept.
    pub(super) fn stop(&mut self) {
        (self.source, self.wants_more, self.caught_up_at) = (None, false, None);
        self.rate.end_period();
    }

    /// What was received of a snapshot has been damaged since. This node's own data is not to blame.
    pub(super) fn begin_again(&mut self, io: &mut Io<'_>, damage: &StorageError) {
        warning!(io.host, "discarding the copy of a snapshot, because of {damage}");
        self.stop();
        self.snapshot.pause();
        self.snapshot.discard(io);
    }

    fn is_copying_snapshot(&self) -> bool {
        self.source.as_ref().is_some_and(|source| source.sends_snapshot)
    }

    /// Whether entries or an offer of a snapshot from this node would be taken.
    pub(super) fn awaits_log(&self, from: NodeId) -> bool {
        self.source.as_ref().is_some_and(|source| source.node == from && !source.sends_snapshot)
    }

    pub(super) fn awaits_store(&self) -> bool {
        self.is_copying_snapshot() && self.snapshot.awaits_store()
    }

    /// Whether this node would need only a moment to join a chain.
    pub(super) fn is_caught_up(&self, store: &Store, health: &Health, now: Instant) -> bool {
        let best = health.peers.heard(now).map(|(_, peer)| peer.last_position).max();
        // The node must still count as caught up after the proposer's sync and its own.
        let lasts = CAUGHT_UP_FOR + health.syncs.latency(now) * 4;
        let was_caught_up = self.caught_up_at.is_some_and(|at| now.since(at) < lasts);
        self.source.as_ref().is_none_or(|source| !source.sends_snapshot && !source.owes_log)
            && (was_caught_up || best.is_some_and(|best| best <= store.log.last()))
    }

    /// Notes that `from` answered with this many bytes that are new. Gives `None` unless that is whom
    /// this node is copying from.
    fn source_answered(&mut self, io: &mut Io<'_>, from: NodeId, new: u64) -> Option<&mut Source> {
        let source = self.source.as_mut().filter(|source| source.node == from)?;
        let now = io.host.now();
        if new >= LONG_MESSAGE_BYTES as u64 {
            source.repeat_after = (now.since(source.answered_at) * 2).clamp(TICK, REPEAT_WAIT_MAX);
        }
        self.rate.copied(new, now);
        (source.answered_at, source.asked_at) = (now, None);
        Some(source)
    }

    /// On a narrow link, one chunk can take longer to arrive than a source is given to answer.
    pub(super) fn wait_for_busy_source(&mut self, health: &Health, me: NodeId, now: Instant) {
        let mut sending = health.peers.heard(now).filter(|(_, peer)| peer.busy_links.contains(me));
        if let Some(source) = &mut self.source
            && sending.any(|(node, _)| node == source.node)
        {
            source.sending_at = now;
        }
        // A node that hears nobody has no reason to think another lender better.
        if health.peers.reachable(now).next().is_none() {
            self.snapshot.lender_failed_for = 0;
        }
    }

    pub(super) fn tick(&mut self, io: &mut Io<'_>, store: &Store, is_member: bool, now: Instant) {
        // It is no fault of the lender's if this node's disk is busy, or the link is.
        let is_excused = |it: &Source| it.asked_at.is_none() || it.sending_at == now;
        let lending = self.source.as_ref().filter(|it| it.sends_snapshot && !it.is_slow);
        self.snapshot.lender_failed_for += u64::from(!lending.is_some_and(is_excused));
        if let Some(source) = &self.source {
            let silence = now.since(source.answered_at.max(source.sending_at));
            let is_mute = source.asked_at.is_some() && silence >= SOURCE_TIMEOUT;
            if is_mute || buggify!(io.host, "copy.change_source") {
                sometimes!(io.host, source.sends_snapshot, "snapshot.abandoned");
                self.stop();
            }
        }
        if self.source.is_some() && store.is_congested() {
            self.rate.congested(now);
        }
        self.snapshot.tick(io, store, is_member);
        self.wake();
    }

    /// Writes and installs what has come of a snapshot, and asks for more of that or of the log.
    pub(super) fn advance(
        &mut self,
        io: &mut Io<'_>,
        store: &mut Store,
        health: &Health,
        need: Need,
    ) -> Result<(), Unsettled> {
        if let Some(source) = self
            .source
            .as_mut()
            .filter(|it| it.waiting.iter().any(|it| it.after == store.log.last()))
            && can_take_more(store, need)
        {
            let (from, mut chunks) = (source.node, core::mem::take(&mut source.waiting));
            chunks.sort_by_key(|it| it.after);
            let joined = chunks
                .into_iter()
                .skip_while(|it| it.after != store.log.last())
                .reduce(Fetched::joined);
            joined.into_iter().for_each(|it| _ = self.on_fetched(io, store, need, from, it));
        }
        self.ask(io, store, health, need);
        if let Some(source) = self.source.as_mut().filter(|source| source.sends_snapshot)
            && self.snapshot.advance(io, store, source.node)?
        {
            (source.sends_snapshot, source.asked_at, self.wants_more) = (false, None, true);
            source.owes_log = true;
        }
        Ok(())
    }

    fn ask(&mut self, io: &mut Io<'_>, store: &Store, health: &Health, need: Need) {
        if !self.wants_more || !can_take_more(store, need) {
            return;
        }
        self.wants_more = false;
        let now = io.host.now();
        let Some(node) = self.best_source(store, health, need, now) else { return };
        self.source.take_if(|source| source.node != node);
        let source = self.source.get_or_insert(Source {
            node,
            matched: 0,
            last_position: None,
            sends_snapshot: false,
            is_slow: false,
            owes_log: false,
            extra_bytes: 0,
            waiting: Vec::new(),
            answered_at: now,
            sending_at: now,
            asked_at: None,
            repeat_after: TICK,
        });
        let is_asking = if source.sends_snapshot {
            let download = &mut self.snapshot.download;
            download.advance(io, (node, store.committed() + 1), store.config.settings.chunk_bytes);
            source.asked_at.take_if(|_| !download.awaits_answer());
            download.awaits_answer()
        } else if source.asked_at.is_none_or(|at| now.since(at) >= source.repeat_after) {
            // One request at a time, repeated if it goes unanswered.
            let matched = source.matched.max(store.committed());
            let (last, extra_bytes) = (store.log.last(), source.extra_bytes);
            source.waiting.clear();
            io.send(node, Message::Fetch { last, matched, extra_bytes });
            true
        } else {
            false
        };
        if is_asking && source.asked_at.replace(now).is_none() {
            source.answered_at = now;
        }
    }

    fn best_source(
        &self,
        store: &Store,
        health: &Health,
        need: Need,
        now: Instant,
    ) -> Option<NodeId> {
        let last = store.log.last();
        let present = self.source.as_ref().map(|source| source.node);
        // A copy that stopped at the position in the last heartbeat would never catch up under
        // load.
        let has_more =
            self.source.as_ref().is_some_and(|it| it.owes_log || it.last_position > Some(last));
        let peers = health.peers.reachable(now);
        let ahead = peers
            .filter(|&(node, it)| it.last_position > last || (has_more && Some(node) == present));
        let lender = self.snapshot.lender();
        let best = ahead.max_by_key(|&(node, peer)| {
            let is_sound = (!peer.damaged, peer.slow.is_none());
            (is_sound, Some(node) == present, peer.last_position)
        });
        // A damaged node may never get its snapshot across.
        let is_damaged = |node| health.peers.latest(node).is_some_and(|(it, _)| it.damaged);
        let need = match (need, best) {
            (Need::Awaited(Some(source)), Some((other, it)))
                if is_damaged(source) && !it.damaged =>
            {
                Need::Awaited(Some(other))
            }
            _ => need,
        };
        match need {
            Need::Best => lender.or(best.map(|(node, _)| node)),
            // A snapshot holds only what is committed, so anybody's leads towards the awaited log.
            Need::Awaited(source) => source.map(|source| lender.unwrap_or(source)),
        }
    }

    /// Returns whether the copy made progress. An answer alone is not progress, since the source
    /// may have lost the log for which it was chosen.
    pub(super) fn on_fetched(
        &mut self,
        io: &mut Io<'_>,
        store: &mut Store,
        need: Need,
        from: NodeId,
        Fetched { after, entries, last_position, committed, history }: Fetched,
    ) -> bool {
        if self.is_copying_snapshot() {
            return false;
        }
        // A chunk for which there is no room comes again, and must not count twice towards the rate.
        let is_taken = after == store.log.last() && can_take_more(store, need);
        let new = if is_taken { entries.iter().map(Entry::weight).sum() } else { 0 };
        let asked_at = self.source.as_ref().map(|source| source.answered_at);
        let Some(source) = self.source_answered(io, from, new) else { return false };
        // While a long answer crossed a full link, the log grew by more than a new chain would wait for.
        let is_outdated =
            asked_at.is_some_and(|at| source.sending_at > at && source.answered_at > at + TICK);
        (source.last_position, source.owes_log) = (Some(last_position), false);
        if last_position <= store.log.last() {
            sometimes!(io.host, last_position < store.log.last(), "copy.source_is_behind");
            self.rate.end_period();
            return false;
        }
        let may_fit_later = after == store.log.last() || after.index > store.log.last().index;
        let is_early = source.extra_bytes > 0 && may_fit_later && !is_taken;
        if is_early && source.waiting.len() < CHUNKS_MAX {
            sometimes!(io.host, "copy.chunk_waits");
            source.waiting.push(Fetched { after, entries, last_position, committed, history });
            return false;
        }
        if !can_take_more(store, need) {
            self.wake();
            return false;
        }
        let matched = if store.log.contains(after) {
            let matched = merge(io, store, after, entries);
            store.commit(committed.min(matched));
            matched.max(source.matched)
        } else if after.index < store.committed() {
            // A late copy of what has been trimmed since.
            source.matched
        } else {
            sometimes!(io.host, "copy.chunk_does_not_fit");
            0
        };
        // A duplicate chunk must not cause a request, or each duplicate would start its own stream
        // of requests.
        let is_news = matched > core::mem::replace(&mut source.matched, matched);
        if store.log.last() < last_position || (is_outdated && is_news) {
            self.wants_more |= is_news && !buggify!(io.host, "copy.slowly");
        } else {
            let now = io.host.now();
            self.rate.reached_end();
            if self.caught_up_at.replace(now).is_none_or(|at| now.since(at) >= CAUGHT_UP_FOR) {
                sometimes!(io.host, "copy.finished");
                emit!(io.host, CheckEvent::CaughtUp);
                info!(io.host, "caught up with {from}, to {last_position:?}");
            }
        }
        is_news
    }

    pub(super) fn on_snapshot_offer(
        &mut self,
        io: &mut Io<'_>,
        store: &mut Store,
        from: NodeId,
        snapshot: Position,
    ) {
        if self.is_copying_snapshot() {
            return;
        }
        let Some(source) = self.source_answered(io, from, 0) else { return };
        if store.reaches(snapshot) {
            // What follows it in our log may be the last copy of something, so the log stays.
            sometimes!(io.host, "snapshot.not_needed");
            if snapshot.index <= store.committed() {
                return;
            }
            store.commit(snapshot.index);
        } else {
            sometimes!(io.host, "snapshot.begun");
            source.sends_snapshot = true;
            self.snapshot.download.forget_catalog();
            let (bytes, _) = self.snapshot.progress();
            info!(io.host, "copying a snapshot from {from}, with {bytes} bytes copied already");
        }
        self.wake();
    }

    /// The lender has sent this many bytes that were wanted.
    pub(super) fn lender_answered(
        &mut self,
        io: &mut Io<'_>,
        health: &Health,
        from: NodeId,
        bytes: u64,
    ) {
        let mut peers = health.peers.heard(io.host.now());
        let is_slow = peers.any(|(node, peer)| node == from && peer.slow.is_some());
        let window = self.snapshot.download.window;
        if let Some(source) = self.source_answered(io, from, bytes) {
            (source.is_slow, source.extra_bytes) = (is_slow, window);
            if !is_slow {
                self.snapshot.answered(from);
            }
        }
        self.snapshot.received_bytes += bytes;
        self.wake();
    }
}

/// No chain serves while a node is awaited, so it does not wait for its checkpoint if it can help
/// it.
fn can_take_more(store: &Store, need: Need) -> bool {
    let has_room = || !store.is_congested() || (need != Need::Best && store.can_hold_unapplied());
    store.log.is_settled() && has_room()
}

/// Adds part of a more advanced log to ours, and gives the index at which that part ends.
fn merge(io: &mut Io<'_>, store: &mut Store, mut after: Position, entries: Vec<Entry>) -> u64 {
    for entry in entries {
        let (position, last) = (entry.position_after(after), store.log.last());
        if !store.log.contains(position) {
            if after != last {
                sometimes!(io.host, "copy.truncates_log");
                info!(io.host, "cutting the log back from {last:?} to {after:?} for {position:?}");
                let is_uncommitted = after.index >= store.committed();
                always!(io.host, is_uncommitted, "committed_entries_are_final");
                if !is_uncommitted {
                    break;
                }
                emit!(
                    io.host,
                    CheckEvent::LogReplaced { lineage: io.outbox.lineage, last, kept: after }
                );
                store.log.truncate(after);
            }
            store.log.append(entry);
        }
        after = position;
    }
    after.index
}
