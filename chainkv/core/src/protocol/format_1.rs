//! Disks of format 1 all have one [`Lineage`], although they may be from both sides of a forced
//! recovery. So no chain serves in it: the first begins a lineage of its own. Until then a node
//! copies only the log that a chain change needs, and looks out for signs of two histories.

use super::Protocol;
use crate::chain::{MAJORITY, NodeSet};
use crate::engine::StorageError;
use crate::{Lineage, Position, Status};
use reprise_host::Instant;

impl Protocol {
    pub(super) fn is_of_format_1(&self) -> bool {
        self.lineage().id == Lineage::FORMAT_1.id
    }

    /// The nodes whose logs end in a chain that three used disks neither reached nor were waiting
    /// for. Either `recover` went on without that log, or some of those disks were rolled back, or
    /// the chain never served. Only an operator can know which.
    pub(super) fn doubtful_nodes(&self, now: Instant) -> NodeSet {
        if !self.is_of_format_1() {
            return NodeSet::default();
        }
        let own = self.status(now);
        let nodes = || self.health.peers.heard(now).chain([(self.me.node, &own)]);
        let is_doubtful = |node: &Status| {
            let epoch = node.last_position.epoch;
            let used = nodes().filter(|(_, it)| !it.blank && !it.restored);
            used.filter(|(_, it)| it.last_position.epoch < epoch && it.promised != epoch).count()
                >= MAJORITY
        };
        nodes().filter(|(_, status)| is_doubtful(status)).map(|(node, _)| node).collect()
    }

    /// Gives up this node's data if a more up-to-date log, which holds `after` and ends at `last`,
    /// contradicts what is committed here. Only a log of format 1 can be so contradicted.
    pub(super) fn check_same_history(
        &self,
        after: Position,
        last: Position,
    ) -> Result<(), StorageError> {
        let (log, committed) = (&self.store.log, self.store.committed());
        let is_old = self.is_of_format_1()
            || (self.lineage().descends_from(&Lineage::FORMAT_1)
                && log.last() < self.lineage().fork);
        let differs =
            after.index <= committed && log.position(after.index).is_some_and(|it| it != after);
        if is_old && last > log.last() && (differs || last.index < committed) {
            let why = "this node's data is from before a recovery that an earlier version made";
            return Err(StorageError::Superseded(why.into()));
        }
        Ok(())
    }
}
