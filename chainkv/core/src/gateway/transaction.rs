//! `MULTI` to `EXEC`, which redis-py wraps around every pipeline unless it is told not to.
//!
//! The commands travel as one batch, and so in one log entry, which is applied as a whole.

use super::lanes::Load;
use super::resp::REQUEST_BYTES_MAX;
use crate::{Command, codec};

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
}

#[derive(Default)]
pub(super) struct Transaction {
    load: Load,
    count: u32,
    has_reads: bool,
    spoiled: bool,
}

impl Transaction {
    pub(super) fn queue(&mut self, command: &Command<'_>) -> Result<(), BadTransaction> {
        if self.spoiled {
            return Ok(());
        }
        codec::encode(command, &mut self.load.commands);
        self.load.keys += command.key_count();
        self.count += 1;
        self.has_reads |= command.is_read();
        if self.load.keys > KEYS_MAX || self.load.commands.len() > REQUEST_BYTES_MAX {
            self.abort();
            return Err(BadTransaction::TooLarge);
        }
        Ok(())
    }

    /// After any error, none of it is executed.
    pub(super) fn abort(&mut self) {
        *self = Transaction { spoiled: true, ..Transaction::default() };
    }

    pub(super) fn bytes(&self) -> usize {
        self.load.commands.capacity()
    }

    /// Its commands, and their number.
    pub(super) fn end(mut self) -> Result<(Load, u32), BadTransaction> {
        if self.has_reads {
            // It must not share a request: an entry's replies are limited in size, and an entry
            // that holds pipelined reads may stop at any read.
            self.load.keys = KEYS_MAX;
        }
        if self.spoiled { Err(BadTransaction::Spoiled) } else { Ok((self.load, self.count)) }
    }
}
