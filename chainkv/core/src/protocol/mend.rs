//! When a node acts on damage that its scrub has found, or a merge, or a read for a peer or a backup.
//!
//! It mends itself as for any other damage: it sets its data aside, and is rebuilt. But no client is
//! waiting for those bytes, and several nodes may have rotted in different places. If each gave its
//! data up at once, the cluster would stop. So they go one at a time, and only while all five serve.
//! A node that cannot merge would fill its disk, so after a while it does without an absent fifth.

use super::Protocol;
use crate::NODES;
use crate::chain::MAJORITY;
use crate::engine::StorageError;
use crate::io::Io;
use crate::message::is_node;
use reprise_host::{NodeId, sometimes};

/// For this long a node tells of its damage before it acts, so that two do not go together.
const TICKS_OF_NOTICE: u64 = 8;
/// The same while a node is absent, which may only be restarting for its own turn.
const TICKS_OF_NOTICE_AMONG_FOUR: u64 = 240;
/// After this long without a chain, the next one may be waiting for a copy that cannot succeed.
const TICKS_WITHOUT_CHAIN_MAX: u64 = 12;

impl Protocol {
    /// Gives what was read for `borrower`, or nothing if it is damaged, so that the borrower turns to
    /// another node. If this one gave its data up at once, its own rebuild could do the same to the next.
    pub(super) fn unless_damaged<T>(
        &mut self,
        io: &mut Io<'_>,
        borrower: NodeId,
        read: Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        let may_be_awaited =
            is_node(borrower) && self.ticks_without_chain > TICKS_WITHOUT_CHAIN_MAX;
        match read {
            Err(StorageError::Damaged(what)) if !may_be_awaited => {
                sometimes!(io.host, "copy.source_is_damaged");
                self.store.scrub.note_damage(io.host, what);
                Ok(None)
            }
            read => read.map(Some),
        }
    }

    pub(crate) fn mend(&mut self, io: &mut Io<'_>) -> Result<(), StorageError> {
        self.ticks_without_chain = if self.is_serving() { 0 } else { self.ticks_without_chain + 1 };
        let Some(what) = &self.store.scrub.damage else { return Ok(()) };
        let peers = || self.health.peers.on_time(self.health.ticked_at());
        let needed = if self.store.cannot_merge() { MAJORITY } else { NODES - 1 };
        let is_whole = peers().count() >= needed && peers().all(|(_, peer)| peer.is_serving());
        let has_all = peers().count() == NODES - 1;
        let is_next = peers().all(|(node, peer)| !peer.damaged || node > self.me.node);
        sometimes!(io.host, is_whole && !is_next, "scrub.waits_its_turn");
        let can_go = is_whole && is_next && peers().any(|(_, peer)| !peer.damaged);
        self.damaged_ticks = if can_go { self.damaged_ticks + 1 } else { 0 };
        let notice = if has_all { TICKS_OF_NOTICE } else { TICKS_OF_NOTICE_AMONG_FOUR };
        if self.damaged_ticks > notice { Err(StorageError::Damaged(what.clone())) } else { Ok(()) }
    }
}
