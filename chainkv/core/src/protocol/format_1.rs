//! Disks of format 1 all have one [`Lineage`], although they may be from both sides of a forced
//! recovery. So no chain serves in it: the first begins a lineage of its own. Until then a node
//! copies only the log that a chain change needs, and looks out for signs of two histories.

use super::Protocol;
use super::catch_up::Fetched;
use crate::chain::{MAJORITY, NodeSet};
use crate::engine::StorageError;
use crate::{Entry, Lineage, Status};
use reprise_host::Instant;

impl Protocol {
    pub(super) fn is_of_format_1(&self) -> bool {
        self.lineage().id == Lineage::FORMAT_1.id
    }

    /// The nodes whose logs may be from before a `recover` that another disk went through. They may
    /// as well be the right ones, and the others be old. Only an operator can know which.
    ///
    /// Such a log either contradicts this node's, or ends in a chain that some used disk has missed,
    /// and that fewer than three have reached or were waiting for.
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
            self.contradicted_by == Some(epoch) || witnesses < used().count().min(MAJORITY)
        };
        nodes().filter(|(_, status)| is_doubtful(status)).map(|(node, _)| node).collect()
    }

    /// Whether this node must copy nothing, because a log that contradicts its own is still there.
    pub(super) fn is_contradicted(&self, now: Instant) -> bool {
        self.contradicted_by.is_some() && !self.doubtful_nodes(now).is_empty()
    }

    /// Whether part of a more up-to-date log may be merged into this node's. If it is of another
    /// history, the upgrade waits for an operator. After the upgrade, this node gives up its data.
    pub(super) fn is_same_history(&mut self, fetched: &Fetched) -> Result<bool, StorageError> {
        let (lineage, last) = (self.lineage(), self.store.log.last());
        let missed_upgrade = lineage.descends_from(&Lineage::FORMAT_1) && last < lineage.fork;
        let is_old = self.is_of_format_1() || missed_upgrade;
        if !is_old || fetched.last_position <= last || !self.would_undo_writes(fetched) {
            return Ok(true);
        }
        if missed_upgrade {
            let why = "this node's data is from before a recovery that an earlier version made";
            return Err(StorageError::Superseded(why.into()));
        }
        self.contradicted_by = Some(fetched.last_position.epoch);
        Ok(false)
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
