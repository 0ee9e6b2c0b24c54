//! What a running node does about damage, whichever job has met it.
//!
//! That job alone fails. The node is mended by setting its data aside and being rebuilt, but others may
//! have rotted in other places. So it gives its data up only while a chain serves without it, and until
//! then it keeps its vote and lends what it can. Three nodes therefore always keep their data.
//!
//! A member asks to be left out as one with a slow disk does. If the damage hinders its work, it does
//! that as soon as three others are ready. Otherwise the nodes take turns, while all five serve.

use super::Protocol;
use crate::chain::MAJORITY;
use crate::engine::StorageError;
use crate::io::Io;
use crate::{CheckEvent, NODES};
use reprise_host::{emit, sometimes};

/// For this long a node tells of its damage before it takes its turn, so that two do not go together.
const TICKS_OF_NOTICE: u64 = 8;
/// One that cannot merge takes ever more room, so it waits no longer than this for its turn.
const UNMERGED_TICKS_MAX: u64 = 240;

#[derive(Default)]
pub(super) struct Mending {
    /// For how many ticks it has been this node's turn.
    turn_ticks: u64,
    unmerged_ticks: u64,
    /// Whether damage has failed a client's read since the last tick.
    has_failed_read: bool,
}

impl Protocol {
    /// Gives what a job has made, or nothing if it has met damage.
    pub(super) fn unless_damaged<T>(
        &mut self,
        io: &mut Io<'_>,
        result: Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        result.map(Some).or_else(|error| self.store.damage.note(io.host, error).map(|()| None))
    }

    /// The same for a client's read, which its gateway will send again to the next tail.
    pub(super) fn unless_unanswerable<T>(
        &mut self,
        io: &mut Io<'_>,
        read: Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        self.mending.has_failed_read |= read.is_err();
        self.unless_damaged(io, read)
    }

    pub(crate) fn mend(&mut self, io: &mut Io<'_>) -> Result<(), StorageError> {
        self.store.cover_unsound_log(io.host);
        self.store.retry_failed_reads(io.host);
        let before = core::mem::take(&mut self.mending);
        let Some(what) = self.store.damage.describe() else { return Ok(()) };
        let (me, now) = (self.me.node, self.health.ticked_at());
        let serving = || self.health.peers.on_time(now).filter(|(_, peer)| peer.is_serving());
        let has_source = serving().any(|(_, peer)| !peer.damaged);
        let others_serve = has_source && serving().count() >= MAJORITY;
        if others_serve && self.has_handed_over(now) {
            return Err(StorageError::Damaged(what));
        }

        let is_whole = serving().count() == NODES - 1;
        let is_next = serving().all(|(node, peer)| !peer.damaged || node > me);
        sometimes!(io.host, is_whole && !is_next, "scrub.waits_its_turn");
        if is_whole && is_next && has_source {
            self.mending.turn_ticks = before.turn_ticks + 1;
        }
        if self.store.cannot_merge() {
            self.mending.unmerged_ticks = before.unmerged_ticks + 1;
        }
        let is_due = self.mending.turn_ticks > TICKS_OF_NOTICE
            || (self.mending.unmerged_ticks > UNMERGED_TICKS_MAX && has_source);
        let is_hindered = before.has_failed_read || self.store.cannot_apply() || self.lacks_room();
        // Such a node has promised a later chain than theirs. If that never starts, only another chain
        // lets it hand over, and none is proposed for a slow node.
        let is_out = others_serve && self.membership.is_none();
        if (is_due || is_hindered) && !is_out && self.health.can_do_without(me, now) {
            if self.health.slow().is_none() {
                emit!(io.host, CheckEvent::LeavesToMend);
            }
            self.health.doubt_own_disk();
            self.heartbeat(io);
        }
        Ok(())
    }
}
