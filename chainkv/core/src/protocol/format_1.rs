//! Disks of format 1 all have one [`Lineage`], although they may be from both sides of a forced
//! recovery. So no chain serves in it: the first begins a lineage of its own. Until then a node
//! copies only the log that a chain change needs, and looks out for signs of two histories.

use super::Protocol;
use super::catch_up::Fetched;
use crate::chain::{MAJORITY, NodeSet};
use crate::engine::StorageError;
use crate::io::Io;
use crate::storage::Incoming;
use crate::{Entry, Epoch, Lineage, NODES, Position, Status};
use reprise_host::{Instant, NodeId};

impl Protocol {
    pub(super) fn is_of_format_1(&self) -> bool {
        self.lineage().id == Lineage::FORMAT_1.id
    }

    /// The nodes whose logs may be from before a `recover` that another disk went through. They may
    /// as well be the right ones, and the others be old. Only an operator can know which.
    ///
    /// Such a log either contradicts this node's, or ends in a chain that some used disk has missed,
    /// and that fewer than three have reached or were waiting for. Or it cannot be compared with this
    /// node's, and the other four do not all hold it.
    pub(super) fn doubtful_nodes(&self, now: Instant) -> NodeSet {
        if !self.is_of_format_1() {
            return NodeSet::default();
        }
        let own = self.status(now);
        let nodes = || self.health.peers.heard(now).chain([(self.me.node, &own)]);
        let used = || nodes().map(|(_, it)| it).filter(|it| !it.blank && !it.restored);
        let is_doubtful = |node: &Status| {
            let epoch = node.last_position.epoch;
            let knows = |it: &&Status| it.last_position.epoch >= epoch || it.promised == epoch;
            let witnesses = used().filter(knows).count();
            let is_further = node.last_position > own.last_position;
            self.contradicted_by == Some(epoch)
                || (is_further && self.incomparable_with == Some(epoch) && !self.others_agree(now))
                || witnesses < used().count().min(MAJORITY)
        };
        nodes().filter(|(_, status)| is_doubtful(status)).map(|(node, _)| node).collect()
    }

    /// Whether this node must copy nothing, because a log that contradicts its own is still there.
    pub(super) fn is_contradicted(&self, now: Instant) -> bool {
        self.contradicted_by.is_some() && !self.doubtful_nodes(now).is_empty()
    }

    /// Two used disks that need a snapshot may be all that is left of a recovered cluster, beside three
    /// from before it. So a used disk gives way only to the log of all four others.
    pub(super) fn may_take_snapshot(
        &mut self,
        from: NodeId,
        snapshot: Position,
        now: Instant,
    ) -> bool {
        let is_at_stake = self.is_used_of_format_1() && !self.store.reaches(snapshot);
        let waits = is_at_stake && !self.others_agree(now);
        let sender = self.health.peers.latest(from).filter(|_| waits);
        self.incomparable_with = sender.map(|(status, _)| status.last_position.epoch);
        !waits
    }

    /// Whether the other four disks are used, and hold one log. Those that lag copy it for the first
    /// chain, and compare it with their own as they do.
    fn others_agree(&self, now: Instant) -> bool {
        let peers = || self.health.peers.heard(now).map(|(_, peer)| peer);
        let best = peers().map(|peer| peer.last_position).max();
        let agrees = |it: &&Status| !it.blank && !it.restored && Some(it.last_position) == best;
        peers().filter(agrees).count() == NODES - 1
    }

    fn is_used_of_format_1(&self) -> bool {
        self.is_of_format_1() && !self.store.log.is_blank() && !self.store.is_restored
    }

    /// Whether part of a more up-to-date log may be merged into this node's.
    pub(super) fn is_same_history(&mut self, fetched: &Fetched) -> Result<bool, StorageError> {
        let is_later = fetched.last_position > self.store.log.last();
        if !self.has_old_data() || !is_later || !self.would_undo_writes(fetched) {
            return Ok(true);
        }
        self.note_contradiction(fetched.last_position.epoch).map(|()| false)
    }

    /// Logs that have no part in common may still be told apart by what their checkpoints record.
    pub(super) fn refuse_snapshot_of_another_history(
        &mut self,
        io: &mut Io<'_>,
    ) -> Result<(), StorageError> {
        let file = self.catch_up.snapshot.file().filter(|_| self.has_old_data());
        // Only an operator can know whether such a disk was rolled back, or recovered from.
        let is_used = self.is_used_of_format_1();
        let is_other = |file: &&Incoming| {
            file.lacks_a_session_of(&self.store) || (is_used && file.had_other_disk(&self.store))
        };
        let Some(file) = file.filter(is_other) else {
            return Ok(());
        };
        let peers = self.health.peers.heard(io.host.now());
        let epochs = peers.map(|(_, peer)| peer.last_position.epoch);
        let epoch = epochs.fold(file.cursor().newest.epoch, Epoch::max);
        self.catch_up.stop();
        self.catch_up.snapshot.discard(io);
        self.note_contradiction(epoch)
    }

    /// Whether this node's log may be as format 1 left it.
    fn has_old_data(&self) -> bool {
        let (lineage, last) = (self.lineage(), self.store.log.last());
        self.is_of_format_1() || (lineage.descends_from(&Lineage::FORMAT_1) && last < lineage.fork)
    }

    /// A log that ends in `epoch` is of another history. The upgrade waits for an operator, and a
    /// node that has missed the upgrade gives up its data.
    fn note_contradiction(&mut self, epoch: Epoch) -> Result<(), StorageError> {
        if !self.is_of_format_1() {
            let why = "this node's data is from before a recovery that an earlier version made";
            return Err(StorageError::Superseded(why.into()));
        }
        self.contradicted_by = Some(epoch);
        Ok(())
    }

    /// Whether that log contradicts what is committed here, or lacks a chain that took requests. A
    /// boot knows only its checkpoint to be committed, and a recovery may be later than that.
    fn would_undo_writes(&self, Fetched { after, entries, last_position, .. }: &Fetched) -> bool {
        let (log, committed) = (&self.store.log, self.store.committed());
        let following = entries.iter().scan(*after, |position, entry| {
            *position = entry.position_after(*position);
            Some(*position)
        });
        let mut theirs = core::iter::once(*after).chain(following);
        let parting = theirs.find(|&it| log.position(it.index).is_some_and(|ours| ours != it));
        let is_final = |index: u64| {
            index <= committed
                || (log.unapplied_after(index - 1))
                    .skip_while(|entry| !matches!(entry, Entry::Start(_)))
                    .any(|entry| entry.request().is_some())
        };
        last_position.index < committed || parting.is_some_and(|it| is_final(it.index))
    }
}
