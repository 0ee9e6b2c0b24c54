//! Peers of another [`Lineage`]. A node takes nothing from them but heartbeats, and uses those only
//! to decide whether to follow them. It follows in place if its log fits theirs. If not, it gives
//! up its data and exits, so that no vote, route or session survives.

use super::Protocol;
use super::health::Verdict;
use crate::chain::{MAJORITY, all_nodes};
use crate::engine::StorageError;
use crate::io::{Io, info, warning};
use crate::{
    Ancestor, CheckEvent, Epoch, Lineage, LineageId, NODES, Position, Processes, Slowness, Status,
};
use alloc::format;
use reprise_host::{Instant, NodeId, Span, emit, sometimes};

/// By this many ticks after its boot, a node has heard every peer that it can.
pub(super) const TICKS_TO_LISTEN: u64 = 4;

/// Late heartbeats can send blank nodes to and fro. If each change were announced to all, they would
/// multiply. So any beyond this many wait for the next tick's heartbeat.
const ANNOUNCEMENTS_MAX: u32 = 4;

#[derive(Default)]
pub(super) struct Lineages {
    /// Each peer's latest heartbeat, whatever its lineage, and when it came.
    heard: [Option<(Status, Instant)>; NODES],
    /// The tick after which this node last changed its lineage, and how often it did.
    changes: (u64, u32),
}

/// How good a lineage's claim on a blank disk is. The fields are in order of importance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    /// Three disks that are not blank are of it, as they are wherever a chain serves.
    has_majority: bool,
    /// An operator has ordered its recovery, and there is a disk to recover from.
    is_recovering: bool,
    has_used_disk: bool,
    has_entries: bool,
    /// Lets blank disks agree where there is no other. Between used disks, they stay as they are.
    id: Option<LineageId>,
}

impl Protocol {
    pub(crate) fn lineage(&self) -> &Lineage {
        self.store.log.lineage()
    }

    /// The peers that have been heard from lately, of any lineage.
    pub(super) fn heard_of_any_lineage(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = (NodeId, &Status)> {
        let silence = Span::millis(self.settings.silence_ms);
        all_nodes().filter_map(move |node| {
            let (status, at) = self.lineages.heard[node.index()].as_ref()?;
            (now.since(*at) < silence).then_some((node, status))
        })
    }

    /// Those of them that hold data of another lineage than this node's.
    pub(super) fn of_other_lineages(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = (NodeId, &Status)> {
        let heard = self.heard_of_any_lineage(now);
        heard.filter(|(_, peer)| !peer.blank && peer.lineage.id != self.lineage().id)
    }

    pub(super) fn on_heartbeat(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        status: Status,
    ) -> Result<(), StorageError> {
        let now = io.host.now();
        self.lineages.heard[from.index()] = Some((status, now));
        if status.lineage.id != self.lineage().id {
            self.recognise_ancestor(&status.lineage);
            self.consider_following(io, &status.lineage, now)?;
        }
        if status.lineage.id == self.lineage().id {
            self.on_status(io, from, status);
        }
        Ok(())
    }

    /// A peer can follow only a lineage that names its own as an ancestor, however many recoveries ago.
    fn recognise_ancestor(&mut self, other: &Lineage) {
        if !self.lineage().descends_from(other)
            && let Some(kept) = self.store.applied_history().end_of(other.epoch)
        {
            self.store.log.set_lineage(self.lineage().naming(Ancestor { id: other.id, kept }));
        }
    }

    fn consider_following(
        &mut self,
        io: &mut Io<'_>,
        other: &Lineage,
        now: Instant,
    ) -> Result<(), StorageError> {
        // The chain that the operator then orders begins a child of the kept lineage.
        let is_next = |kept| {
            kept == self.lineage().id
                && self.store.log.promised() == other.epoch
                && self.membership.is_some()
        };
        if self.kept(now).is_some_and(|kept| kept != other.id && !is_next(kept)) {
            return Ok(());
        }
        let is_ordered = self.kept(now) == Some(other.id);
        let may_give_up = if self.has_confirmed(other, now) && self.fits(other) {
            is_ordered
        } else if self.knows_sound_chain(now) || self.health.verdict(now) == Some(Verdict::Healthy)
        {
            return Ok(());
        } else if is_ordered {
            sometimes!(io.host, "lineage.kept_by_order");
            true
        } else if self.store.log.is_blank() && self.voted_in.is_none() {
            let (theirs, ours) = (self.claim(other.id, now), self.claim(self.lineage().id, now));
            if theirs <= ours || (!theirs.has_majority && self.ticks < TICKS_TO_LISTEN) {
                return Ok(());
            }
            // Its copy may be all that is left, and any number of disks may have been rolled back.
            let has_prevailed = theirs.has_majority && !self.lineage().descends_from(other);
            !self.has_data() || has_prevailed
        } else if self.is_superseded_by(other, now) {
            true
        } else if self.is_rolled_back_from(other, now) {
            // A restart would forget the route too. No disk is left of the chain that it names.
            let kept = other.kept_of(self.lineage());
            self.route.take_if(|it| it.epoch >= other.epoch && Some(self.store.log.last()) <= kept);
            self.must_yield_to(other, now)
        } else {
            return Ok(());
        };
        let is_kept = |kept| self.catch_up.snapshot.is_within(kept);
        let is_spare = (may_give_up || !self.store.log.is_blank())
            && other.kept_of(self.lineage()).is_some_and(is_kept);
        if self.fits(other) && self.catch_up.snapshot.is_empty() {
            self.follow(io, *other);
        } else if self.fits(other) && is_spare {
            // A later heartbeat finds the snapshot gone.
            self.catch_up.stop();
            self.catch_up.snapshot.discard(io);
        } else if may_give_up && !self.is_stopping() {
            self.name_successor(io, *other);
            let (ours, theirs) = (self.lineage().id, other.id);
            return Err(StorageError::Superseded(format!(
                "this node's data is of lineage {ours}, but the cluster has gone on in {theirs}"
            )));
        }
        Ok(())
    }

    /// Whether this node holds just the log that `other` began with, and was sealed for that. Such
    /// a node may have restarted since, or been sealed by a later order that came to nothing.
    fn has_confirmed(&self, other: &Lineage, now: Instant) -> bool {
        let (log, own) = (&self.store.log, self.lineage());
        // A backup, or a copy of one, ends at the fork of each earlier restore of it too.
        let is_copy = log.is_blank() || self.store.is_restored;
        let is_needed = || {
            self.membership.is_some()
                || self.knows_sound_chain(now)
                || self.claim(own.id, now).is_recovering
        };
        let was_sealed_again = || log.promised() > other.epoch && !is_copy && !is_needed();
        other.is_child_of(own)
            && log.last() == other.fork
            && (log.promised() == other.epoch || was_sealed_again())
    }

    /// Whether `other` descends from this node's lineage, and three disks hold its first START and
    /// show that it committed. So too few disks are left for another chain in this lineage. Mere
    /// copies of a START may have spread from a disk that this lineage has since done without.
    fn is_superseded_by(&self, other: &Lineage, now: Instant) -> bool {
        other.descends_from(self.lineage()) && self.witnesses(other, now) >= MAJORITY
    }

    /// Whether `other` has served, though all five nodes together have too few disks that show it:
    /// the rest are blank, or from before it began. Only all five in `other` can then form a chain.
    /// A restored disk or an order means that an operator has chosen to go back. If no disk holds
    /// more than `other` kept, one used disk in it is enough, since the older lineages have not gone on.
    /// Even its START may have been lost in a crash.
    fn is_rolled_back_from(&self, other: &Lineage, now: Instant) -> bool {
        let own = self.status(now);
        let nodes = || self.heard_of_any_lineage(now).map(|(_, peer)| peer).chain([&own]);
        let is_no_rival = |node: &&Status| {
            let is_older = other.descends_from(&node.lineage) && !node.forcing;
            !node.restored && (node.blank || node.lineage.id == other.id || is_older)
        };
        let has_gone_on = |node: &Status| {
            other.kept_of(&node.lineage).is_some_and(|kept| node.last_position > kept)
        };
        let has_entered = |node: &Status| !node.blank && node.lineage.id == other.id;
        let is_unopposed = || nodes().any(has_entered) && !nodes().any(has_gone_on);
        nodes().filter(is_no_rival).count() == NODES
            && (self.witnesses(other, now) > 0 || is_unopposed())
    }

    /// Whether two disks show that `other` has served, and at most two hold data that it dropped. That
    /// is what is left if its chain loses a disk before the absent nodes hear of it. One disk's word is
    /// not enough to give data up, and three disks may have served since.
    fn must_yield_to(&self, other: &Lineage, now: Instant) -> bool {
        let own = self.status(now);
        let nodes = self.heard_of_any_lineage(now).map(|(_, peer)| peer).chain([&own]);
        let holds_more = |node: &&Status| {
            !node.blank && other.kept_of(&node.lineage).is_some_and(|it| node.last_position > it)
        };
        self.witnesses(other, now) >= MAJORITY - 1 && nodes.filter(holds_more).count() < MAJORITY
    }

    /// How many peers hold the first START of `other` on a used disk, and show that it committed.
    fn witnesses(&self, other: &Lineage, now: Instant) -> usize {
        let is_witness = |(_, peer): &(NodeId, &Status)| {
            let has_served = peer.last_position.index > other.fork.index + 1
                || peer.route.is_some_and(|route| route.epoch >= other.epoch);
            holds_start(peer, other) && has_served
        };
        self.of_other_lineages(now).filter(is_witness).count()
    }

    fn claim(&self, id: LineageId, now: Instant) -> Claim {
        let own = self.status(now);
        let nodes = || {
            let peers = self.heard_of_any_lineage(now).map(|(_, peer)| peer);
            peers.chain([&own]).filter(|it| it.lineage.id == id)
        };
        let used = nodes().filter(|it| !it.blank).count();
        Claim {
            has_majority: used >= MAJORITY,
            is_recovering: used > 0 && nodes().any(|it| it.forcing),
            has_used_disk: used > 0,
            has_entries: nodes().any(|it| it.last_position.index > 0),
            id: (used == 0).then_some(id),
        }
    }

    /// Whether this node's log and route are just as true in `other`.
    fn fits(&self, other: &Lineage) -> bool {
        let last = self.store.log.last();
        // A START that never committed ranks above committed entries that go further than it does.
        let holds_ours =
            |kept: Position| last == kept || (last < kept && self.store.committed() < kept.index);
        let is_before_fork = other.kept_of(self.lineage()).is_some_and(holds_ours)
            && self.route.is_none_or(|route| route.epoch < other.epoch);
        is_before_fork || (last.index == 0 && self.route.is_none())
    }

    fn follow(&mut self, io: &mut Io<'_>, lineage: Lineage) {
        sometimes!(io.host, "lineage.followed");
        emit!(io.host, CheckEvent::LineageFollowed);
        let promised = self.store.log.promised();
        let is_engaged = self.membership.is_some() || self.reconfiguration.is_under_way();
        // Otherwise `has_confirmed` would take this node for one that helped to begin the lineage it leaves.
        let would_return = promised == self.lineage().epoch && self.lineage().is_child_of(&lineage);
        if (is_engaged || would_return) && promised != lineage.epoch {
            self.promise(io, Epoch { counter: promised.counter + 1, proposer: self.me.boot });
        }
        if self.membership.is_none() {
            // Later epochs of the old lineage mean nothing in the new one.
            self.processes = Processes::default();
        }
        self.catch_up.stop();
        self.enter_lineage(io, lineage);
    }

    /// An exit would cut its clients off, so it leaves giving data up to the next process.
    pub(super) fn is_stopping(&self) -> bool {
        self.health.slow() == Some(Slowness::Stopping)
    }

    /// The process must end next, as superseded.
    pub(super) fn name_successor(&self, io: &mut Io<'_>, successor: Lineage) {
        sometimes!(io.host, "lineage.data_given_up");
        // This comes first, since the mark counts even if the process dies while it is being written.
        emit!(io.host, CheckEvent::Superseded);
        if let Err(error) = self.store.mark_successor(&*io.host.disk(), successor) {
            warning!(io.host, "the lineage to go on in could not be saved: {error}");
        }
    }

    /// The log takes the lineage to the disk no later than any entry of it.
    pub(super) fn enter_lineage(&mut self, io: &mut Io<'_>, lineage: Lineage) {
        info!(io.host, "going on in lineage {}, after {}", lineage.id, self.lineage().id);
        self.store.log.set_lineage(lineage);
        io.outbox.lineage = lineage.id;
        (self.voted_in, self.keep) = (None, None);
        self.emptied_for = None;
        let (tick, earlier) = self.lineages.changes;
        let changes = if tick == self.ticks { earlier + 1 } else { 1 };
        self.lineages.changes = (self.ticks, changes);
        if changes <= ANNOUNCEMENTS_MAX {
            self.heartbeat(io);
        }
    }
}

fn holds_start(node: &Status, lineage: &Lineage) -> bool {
    !node.blank && node.lineage.id == lineage.id && node.last_position.epoch >= lineage.epoch
}
