//! Catching up: a node outside the chain copies any log that outranks its own.
//!
//! It may be the last intact replica, so it drops only entries that the other log contradicts.

use super::Protocol;
use super::acceptor::Duty;
use super::snapshot_copy::SnapshotCopy;
use crate::io::{Io, TICK, info};
use crate::{Entry, Fact, Message, Position};
use alloc::vec::Vec;
use reprise_host::{Instant, NodeId, Span, always, announce, buggify, sometimes};

/// A node that had all of a peer's log this recently, apart from two syncs, counts as level.
const LEVEL_FOR: Span = Span::secs(1);
/// A source that has not answered for this long is given up.
const SOURCE_PATIENCE: Span = Span::secs(3);

#[derive(Default)]
pub(super) struct Copier {
    pub(super) source: Option<Source>,
    /// Whether to ask for more as soon as the last of it is durable.
    hungry: bool,
    level_at: Option<Instant>,
    pub(super) snapshot: Option<SnapshotCopy>,
    /// Whether a job is writing a chunk, perhaps of a snapshot that has since been given up, or an
    /// errand is moving the file that such jobs write.
    pub(super) writing: bool,
}

pub(super) struct Source {
    pub(super) node: NodeId,
    /// The index up to which its log is known to be the same as ours.
    pub(super) matched: u64,
    /// Its rank in its last answer, which is fresher than its heartbeats.
    rank: Option<Position>,
    pub(super) answered_at: Instant,
    asked_at: Option<Instant>,
}

pub(super) struct Fetched {
    pub(super) after: Position,
    pub(super) entries: Vec<Entry>,
    pub(super) rank: Position,
    pub(super) committed: u64,
}

impl Copier {
    pub(super) fn wake(&mut self) {
        self.hungry = true;
    }

    pub(super) fn stop(&mut self) {
        *self = Copier { writing: self.writing, ..Copier::default() };
    }
}

impl Protocol {
    /// Whether this node would need only a moment to join a chain.
    pub(super) fn is_level(&self, now: Instant) -> bool {
        let best = self.peers.heard(now).map(|(_, peer)| peer.rank).max();
        let level_for = LEVEL_FOR + self.sync_timer.last_sync(now) * 2;
        let was_level = self.copier.level_at.is_some_and(|at| now.since(at) < level_for);
        self.copier.snapshot.is_none()
            && (was_level || best.is_some_and(|best| best <= self.store.log.last()))
    }

    /// Notes that `from` answered. Gives `None` unless that is whom this node is copying from.
    pub(super) fn source_answered(&mut self, io: &mut Io<'_>, from: NodeId) -> Option<&mut Source> {
        let source = self.copier.source.as_mut().filter(|source| source.node == from)?;
        (source.answered_at, source.asked_at) = (io.host.now(), None);
        Some(source)
    }

    /// A proposal that needs this copy may go on waiting. A mere answer is not enough: the source
    /// may have lost the log for which it was chosen.
    pub(super) fn copy_advanced(&mut self, io: &mut Io<'_>) {
        if let Some(proposal) = &mut self.proposal {
            proposal.note_progress(io.host.now());
        }
    }

    pub(super) fn tick_copier(&mut self, io: &mut Io<'_>, now: Instant) {
        if let Some(source) = &self.copier.source {
            let is_mute =
                source.asked_at.is_some() && now.since(source.answered_at) >= SOURCE_PATIENCE;
            if is_mute || buggify!(io.host, "copy.change_source") {
                sometimes!(io.host, self.copier.snapshot.is_some(), "snapshot.abandoned");
                self.copier.stop();
            } else if let Some(copy) = &self.copier.snapshot {
                copy.reminder(&self.settings).into_iter().for_each(|it| io.send(source.node, it));
            }
        }
        self.copier.wake();
    }

    pub(super) fn advance_copier(&mut self, io: &mut Io<'_>) {
        self.write_snapshot(io);
        self.install_snapshot(io);
        let is_busy = !self.store.log.is_settled() || self.is_too_full_to_copy();
        if !self.copier.hungry || is_busy {
            return;
        }
        self.copier.hungry = false;
        let now = io.host.now();
        let Some(node) = self.best_source(now) else { return };
        if self.copier.source.as_ref().is_none_or(|source| source.node != node) {
            self.copier.snapshot = None;
            self.copier.source =
                Some(Source { node, matched: 0, rank: None, answered_at: now, asked_at: None });
        }
        let source = self.copier.source.as_mut().expect("it was just chosen");
        let request = match &self.copier.snapshot {
            Some(copy) => copy.request(&self.settings),
            None => {
                let matched = source.matched.max(self.store.committed());
                Some(Message::Fetch { last: self.store.log.last(), matched })
            }
        };
        // One request at a time, repeated if it goes unanswered.
        if let Some(request) =
            request.filter(|_| source.asked_at.is_none_or(|at| now.since(at) >= TICK))
        {
            if source.asked_at.replace(now).is_none() {
                source.answered_at = now;
            }
            io.send(node, request);
        }
    }

    /// No chain serves while a node is awaited, so it does not wait for its checkpoint if it can help it.
    fn is_too_full_to_copy(&self) -> bool {
        let is_awaited = self.duty.is_some() || self.proposal.is_some();
        self.store.is_congested() && !(is_awaited && self.store.can_hold_unapplied())
    }

    fn best_source(&self, now: Instant) -> Option<NodeId> {
        let last = self.store.log.last();
        // Changing source would restart a snapshot, so the present one is kept while it will do.
        let present = self.copier.source.as_ref().map(|source| source.node);
        // A snapshot holds only what is committed, so anybody's leads towards the log that is needed.
        let is_ahead = |node| self.peers.reachable(now).any(|it| it.0 == node && it.1.rank > last);
        let lender = present.filter(|&node| self.copier.snapshot.is_some() && is_ahead(node));
        if let Some(Duty::Join { chain, log }) = &self.duty {
            return (last < *log).then(|| lender.unwrap_or(chain.route().head));
        }
        if let Some(proposal) = &self.proposal {
            let source = proposal.source().filter(|&source| source != self.me.node);
            return source.map(|source| lender.unwrap_or(source));
        }
        // A copy that ended at the last heartbeat's rank would never draw level under load.
        let has_more = self.copier.source.as_ref().is_some_and(|source| source.rank > Some(last));
        let peers = self.peers.reachable(now);
        let ahead =
            peers.filter(|&(node, it)| it.rank > last || (has_more && Some(node) == present));
        ahead.max_by_key(|&(node, peer)| (Some(node) == present, peer.rank)).map(|(node, _)| node)
    }

    pub(super) fn on_fetched(&mut self, io: &mut Io<'_>, from: NodeId, fetched: Fetched) {
        let Fetched { after, entries, rank, committed } = fetched;
        self.learn_of_start(io, rank.epoch);
        if self.copier.snapshot.is_some() || self.source_answered(io, from).is_none() {
            return;
        }
        self.copier.source.iter_mut().for_each(|source| source.rank = Some(rank));
        let log = &self.store.log;
        if rank <= log.last() {
            sometimes!(io.host, rank < log.last(), "copy.source_is_behind");
            return;
        }
        if !log.is_settled() || self.is_too_full_to_copy() {
            self.copier.wake();
            return;
        }
        let matched = if log.contains(after) {
            let matched = self.merge(io, after, entries);
            self.store.commit(committed.min(matched));
            matched.max(self.copier.source.as_ref().map_or(0, |source| source.matched))
        } else {
            sometimes!(io.host, "copy.chunk_does_not_fit");
            0
        };
        let source = self.copier.source.as_mut().expect("the source has just answered");
        // A repeated chunk must not lead to a request, or each repeat starts a stream of its own.
        let is_news = matched > core::mem::replace(&mut source.matched, matched);
        if is_news {
            self.copy_advanced(io);
        }
        if self.store.log.last() < rank {
            self.copier.hungry |= is_news && !buggify!(io.host, "copy.slowly");
        } else {
            let now = io.host.now();
            if self.copier.level_at.replace(now).is_none_or(|at| now.since(at) >= LEVEL_FOR) {
                sometimes!(io.host, "copy.level");
                announce!(io.host, Fact::CaughtUp);
                info!(io.host, "caught up with {from}, to {rank:?}");
            }
        }
    }

    /// Adds part of a higher-ranked log to ours, and gives the index at which that part ends.
    fn merge(&mut self, io: &mut Io<'_>, mut after: Position, entries: Vec<Entry>) -> u64 {
        for entry in entries {
            let (position, last) = (entry.position_after(after), self.store.log.last());
            if !self.store.log.contains(position) {
                if after != last {
                    sometimes!(io.host, "copy.truncates_log");
                    info!(
                        io.host,
                        "cutting the log back from {last:?} to {after:?} for {position:?}"
                    );
                    let is_uncommitted = after.index >= self.store.committed();
                    always!(io.host, is_uncommitted, "committed_entries_are_final");
                    if !is_uncommitted {
                        break;
                    }
                    self.store.log.truncate(after);
                }
                self.store.log.append(entry);
            }
            after = position;
        }
        after.index
    }
}
