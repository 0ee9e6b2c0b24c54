//! What a node does before a peer's log or snapshot replaces what may be the only copy of a write.
//!
//! A log that ranks higher need not hold all that was committed, since its last START may never have.
//! So the node's own entries may go only if a quorum or a commit shows that they were not committed
//! either, and if no earlier lineage may have committed them. Without that proof it waits for as long as
//! nothing needs it, and then sets its data aside.
//!
//! Nor is it proof if five nodes went on without this disk, since they may have lacked the intact replica.

use super::Protocol;
use super::catch_up::{Fetched, Need};
use crate::engine::StorageError;
use crate::io::Io;
use crate::{Entry, Epoch, Position};
use reprise_host::{NodeId, sometimes};

impl Protocol {
    /// Whether this part of a log may be merged into this node's now.
    pub(super) fn may_take_entries(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        fetched: &Fetched,
    ) -> Result<bool, StorageError> {
        if self.catch_up.awaits_log(from) && fetched.after.index <= fetched.committed {
            self.check_not_forked(io, fetched.after)?;
        }
        let first_cut = fetched.first_cut(&self.store).filter(|_| self.catch_up.awaits_log(from));
        let Some(first) = first_cut else { return Ok(true) };
        let (need, is_forced) = (self.need(), self.reconfiguration.is_forking());
        if first <= self.store.committed() {
            // The state cannot be taken back, so nothing is of use but a whole copy.
            let is_awaited = need == Need::Awaited(Some(from));
            let has_prevailed = fetched.last_position.epoch >= self.lineage().epoch
                && self.knows_sound_chain(io.host.now());
            let is_dropped = (is_awaited && is_forced)
                || ((is_awaited || has_prevailed) && self.may_hold_lost_writes());
            return if is_dropped && !self.is_stopping() {
                Err(self.set_lost_writes_aside(io))
            } else {
                Ok(true)
            };
        }
        let is_request = |entry: &Entry| entry.request().is_some();
        if !self.store.log.unapplied_after(first - 1).any(is_request) {
            Ok(true)
        } else if self.may_hold_lost_writes() {
            self.preserve_lost_writes(io)
        } else if self.was_left_out_of_five() {
            Ok(self.preserve_in_place(io))
        } else {
            let has_quorum = matches!(need, Need::Awaited(Some(_))) && !is_forced;
            Ok(first <= fetched.committed || has_quorum || self.preserve_in_place(io))
        }
    }

    /// A snapshot holds all that its own lineage had committed, but does not show what it replaces.
    pub(super) fn may_take_snapshot(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        snapshot: Position,
    ) -> Result<bool, StorageError> {
        if self.catch_up.awaits_log(from) {
            self.check_not_forked(io, snapshot)?;
        }
        let replaces = self.catch_up.awaits_log(from) && !self.store.reaches(snapshot);
        if replaces && self.may_hold_lost_writes() {
            self.preserve_lost_writes(io)
        } else if replaces && self.was_left_out_of_five() {
            Ok(self.preserve_in_place(io))
        } else {
            Ok(true)
        }
    }

    /// Every disk in a quorum of five promises its era before the chain starts. So if this one has not,
    /// another may have stood for its node.
    pub(super) fn note_missed_start(&mut self, epoch: Epoch) {
        if epoch >= self.store.log.promised().first_of_next_era() {
            self.missed_start = Some(epoch);
        }
    }

    /// Whether this disk has served, and its log ends before an era that began without it. Five
    /// nodes pass through two eras together, so a promise that skips one shows that too, whatever caused it.
    fn was_left_out_of_five(&self) -> bool {
        let store = &self.store;
        let missed = self.missed_start.max(store.log.skipped_to());
        missed.is_some_and(|it| it >= store.log.last().epoch.first_of_next_era())
            && !store.log.is_blank()
            && !store.is_backup()
            && store.has_had_clients()
    }

    /// Ends the process if those five have `committed` an entry in the place of one that this node has.
    fn check_not_forked(&self, io: &mut Io<'_>, committed: Position) -> Result<(), StorageError> {
        let is_forked = committed.index <= self.store.committed()
            && committed.epoch > self.store.log.last().epoch;
        if is_forked && self.was_left_out_of_five() && !self.is_stopping() {
            return Err(self.set_lost_writes_aside(io));
        }
        Ok(())
    }

    /// Whether this node followed its lineage in place, with a log that only ranks below the fork. That
    /// need not be a prefix, and an earlier lineage may have committed what it has beyond one.
    fn may_hold_lost_writes(&self) -> bool {
        self.lineage().may_have_dropped(self.store.log.last()) && self.store.has_had_clients()
    }

    /// Beside a serving chain the disk may as well become blank, which takes no time and no room.
    fn preserve_lost_writes(&mut self, io: &mut Io<'_>) -> Result<bool, StorageError> {
        if self.is_stopping() {
            return Ok(false);
        } else if self.knows_sound_chain(io.host.now()) && !self.store.has_duplicate() {
            return Err(self.set_lost_writes_aside(io));
        }
        Ok(self.preserve_in_place(io))
    }

    /// Whether the data has a duplicate. One is made only for a chain change that waits for this node,
    /// and that may need this very process, or a disk that is not blank. A disk that five left out has most
    /// likely just been rolled back, so it also makes one beside a serving chain, and stays a used disk.
    fn preserve_in_place(&mut self, io: &mut Io<'_>) -> bool {
        if self.store.has_duplicate() {
            return true;
        }
        let may_rejoin = self.was_left_out_of_five() && self.knows_sound_chain(io.host.now());
        if may_rejoin || matches!(self.need(), Need::Awaited(Some(_))) {
            self.store.begin_duplicate(io.host);
        } else {
            sometimes!(io.host, "copy.awaits_proof");
            self.catch_up.stop();
        }
        false
    }

    pub(super) fn set_lost_writes_aside(&self, io: &mut Io<'_>) -> StorageError {
        self.name_successor(io, *self.lineage());
        StorageError::Superseded("this node's log may hold writes that a recovery lacked".into())
    }
}
