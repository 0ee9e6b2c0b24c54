//! `MULTI` to `EXEC`, which redis-py wraps around every pipeline unless it is told not to.
//!
//! The commands travel as the parts of one, which is applied as a whole.

use super::buffers;
use super::lanes::Batch;
use super::request::{BadRequest, check_id};
use super::resp::{REQUEST_BYTES_MAX, Writer};
use crate::{Command, codec};
use alloc::vec::Vec;

/// Later entries wait while a replica looks up this one's keys, and each may cost it a disk read.
const KEYS_MAX: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub(super) enum BadTransaction {
    #[error(
        "ERR a transaction may have {KEYS_MAX} keys and {REQUEST_BYTES_MAX} bytes; for more, use \
         a pipeline without MULTI"
    )]
    TooLarge,
    #[error("ERR only commands that name their keys may come between MULTI and EXEC")]
    NotAllowed,
    #[error("ERR EXEC or DISCARD without MULTI")]
    NotBegun,
    #[error("EXECABORT Transaction discarded because of previous errors.")]
    Spoiled,
    #[error("ERR a transaction has one ID, which must come straight after MULTI")]
    MisplacedId,
    #[error("ERR that is the transaction's ID, which covers its transfers; leave it out here")]
    SharedId,
    #[error(transparent)]
    Request(#[from] BadRequest),
}

#[derive(Default)]
pub(super) struct Transaction {
    id: Option<Vec<u8>>,
    /// Whether that came as a command, which then has a place in the reply to `EXEC`.
    pub(super) is_id_queued: bool,
    commands: Vec<u8>,
    keys: usize,
    has_reads: bool,
    has_writes: bool,
    spoiled: bool,
}

impl Transaction {
    pub(super) fn has_id(&self) -> bool {
        self.id.is_some()
    }

    pub(super) fn set_id(&mut self, id: &[u8]) -> Result<(), BadTransaction> {
        if self.has_id() || !self.commands.is_empty() {
            return Err(BadTransaction::MisplacedId);
        }
        self.id = Some(check_id(id)?.into());
        Ok(())
    }

    pub(super) fn queue(&mut self, command: &Command<'_>) -> Result<(), BadTransaction> {
        if self.spoiled {
            return Ok(());
        }
        if matches!(*command, Command::TransferOnce { id, .. } if self.id.as_deref() == Some(id)) {
            return Err(BadTransaction::SharedId);
        }
        codec::encode(command, &mut self.commands);
        buffers::trim(&mut self.commands);
        self.keys += command.key_count();
        self.has_reads |= command.is_read();
        self.has_writes |= !command.is_read();
        if self.keys > KEYS_MAX || self.commands.len() > REQUEST_BYTES_MAX {
            return Err(BadTransaction::TooLarge);
        }
        Ok(())
    }

    /// After any error, none of it is executed.
    pub(super) fn abort(&mut self, error: BadTransaction, writer: &mut Writer<'_>) {
        (self.spoiled, self.commands) = (true, Vec::new());
        writer.error(error);
    }

    pub(super) fn bytes(&self) -> usize {
        self.commands.capacity()
    }

    /// Whether `EXEC` would succeed with nothing to do.
    pub(super) fn is_empty(&self) -> bool {
        !self.spoiled && self.commands.is_empty() && !self.has_id()
    }

    /// Whether it is a read. With an ID it is not, since that is written.
    pub(super) fn only_reads(&self) -> bool {
        !self.spoiled && self.has_reads && !self.has_writes && !self.has_id()
    }

    /// Adds it to an empty batch, unless it has nothing to do.
    pub(super) fn end(&self, mut batch: Batch) -> Result<Option<Batch>, BadTransaction> {
        if self.spoiled {
            return Err(BadTransaction::Spoiled);
        } else if self.is_empty() {
            return Ok(None);
        }
        batch.add(&Command::Transaction { id: self.id.as_deref(), commands: &self.commands });
        if self.has_reads {
            // It must not share a request, since an entry's replies are limited in size.
            batch.load.keys = KEYS_MAX;
        }
        Ok(Some(batch))
    }
}
