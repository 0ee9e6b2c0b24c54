//! What a node does for a [`Backup`](crate::Backup): one confirmed read, and the loan of a snapshot.
//! Neither changes what the node believes.

use super::Protocol;
use super::reads::Read;
use crate::engine::StorageError;
use crate::io::Io;
use crate::{Message, ReadMode};
use alloc::vec::Vec;
use reprise_host::{Instant, NodeId};

impl Protocol {
    pub(crate) fn serve_backup(
        &mut self,
        io: &mut Io<'_>,
        backup: NodeId,
        message: Message,
    ) -> Result<(), StorageError> {
        match message {
            Message::Read { read, .. } => {
                self.on_read(io, Read::new(backup, read, Vec::new()), ReadMode::ClockFree)
            }
            Message::SnapshotFetch { .. } => self.receive(io, backup, message),
            _ => Ok(()),
        }
    }

    /// Goes on with the copies, a peer's too, that have given way to this node's clients.
    pub(crate) fn read_chunks(&mut self, io: &mut Io<'_>, are_waiting: impl Fn(Instant) -> bool) {
        self.store.read_chunks(io.host, |host| are_waiting(host.now()));
    }

    pub(crate) fn backup_left(&mut self, io: &mut Io<'_>, backup: NodeId) {
        self.store.end_loan(io.host, backup, |_| true);
    }
}
