//! What a node does when the log or snapshot that it is copying does not settle all of its own writes.
//!
//! It keeps its data for as long as nothing needs the copy. Then it saves those writes to a file and goes
//! on, or sets its whole directory aside if it has applied them.

use super::Fetched;
use crate::engine::StorageError;
use crate::io::Io;
use crate::protocol::Protocol;
use crate::storage::{Unsettled, report_loss};
use reprise_host::{NodeId, sometimes};

impl Protocol {
    /// Whether this part of a log may be merged into this node's now.
    pub(in crate::protocol) fn may_merge(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        fetched: &Fetched,
    ) -> Result<bool, StorageError> {
        let first_cut = fetched.first_cut(&self.store).filter(|_| self.catch_up.awaits_log(from));
        let Some(first_cut) = first_cut else { return Ok(true) };
        let end = fetched.last_position;
        let is_picked = self.reconfiguration.picked_log().is_some_and(|log| log <= end);
        let has_served = self.route.is_some_and(|route| route.epoch == end.epoch);
        let unsettled = if first_cut <= self.store.committed() {
            // Usually that log ends in a START that never committed, and nothing will ever need it.
            sometimes!(io.host, "copy.source_is_a_dead_end");
            Unsettled::Applied
        } else if !self.store.log.contains(fetched.after) {
            return Ok(true); // The logs part earlier, and the next answer will show where.
        } else if fetched.history.is_empty() {
            return Ok(false); // It answers a request from before this log last changed.
        } else {
            let is_confirmed = has_served || (is_picked && !self.reconfiguration.is_forking());
            let confirmed = is_confirmed.then_some(end);
            match self.store.release_log(first_cut - 1, &fetched.history, confirmed) {
                Ok(()) => return Ok(true),
                Err(unsettled) => unsettled,
            }
        };
        let is_needed = is_picked || (has_served && self.is_serving());
        self.keep_unsettled(io, unsettled, is_needed)?;
        Ok(false)
    }

    pub(in crate::protocol) fn keep_unsettled(
        &mut self,
        io: &mut Io<'_>,
        unsettled: Unsettled,
        is_copy_needed: bool,
    ) -> Result<(), StorageError> {
        self.catch_up.stop();
        if !is_copy_needed || self.is_stopping() {
            sometimes!(io.host, "copy.awaits_proof");
            return Ok(());
        }
        match unsettled {
            Unsettled::Logged { after } => {
                self.store.save_writes(io.host, after, self.is_loss_unexpected());
                Ok(())
            }
            Unsettled::Applied => Err(self.set_data_aside(io)),
        }
    }

    /// Gives the error with which the process must end.
    pub(in crate::protocol) fn set_data_aside(&self, io: &mut Io<'_>) -> StorageError {
        if self.is_loss_unexpected() {
            report_loss(io.host);
        }
        self.name_successor(io, *self.lineage());
        StorageError::Superseded(
            "this node holds writes that the cluster's history may lack".into(),
        )
    }

    /// An operator who orders a recovery is warned that it may drop writes. Nobody is warned of any other loss.
    fn is_loss_unexpected(&self) -> bool {
        self.lineage().has_begun_by(self.store.log.last()) && !self.reconfiguration.is_forking()
    }
}
