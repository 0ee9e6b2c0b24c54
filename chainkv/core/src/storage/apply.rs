//! Applying committed entries, and when memory is too full to take more.

use super::Store;
use crate::engine::StorageError;
use crate::{CheckEvent, Entry, Member, Position, RequestId, command};
use core::cmp::Ordering;
use reprise_host::{Host, Instruments, emit, sometimes};
use xxhash_rust::xxh3::xxh3_64;

/// With more entries than this waiting for a lookup, a node takes no more.
const BACKLOG_MAX: u64 = 256;

/// A restart executes all entries since the checkpoint again, and a short one can read megabytes. So
/// an entry counts towards the next checkpoint as no less than this fraction of what it has read.
const READ_BYTES_DIVISOR: u64 = 32;

/// See [`Store::is_full`].
const MERGES_FOR_HALF_SLACK: u64 = 8;

/// What the gateway that submitted an entry should be told.
pub(crate) enum Applied<'a> {
    Nothing,
    Registered { gateway: Member, session: u64 },
    Written { request: RequestId, replies: Option<&'a [u8]> },
}

impl Store {
    /// Whether applying has fallen so far behind that no entries should be taken for now.
    pub(crate) fn is_congested(&self) -> bool {
        let has_backlog =
            || self.ready() - self.applied().index > BACKLOG_MAX || !self.can_hold_unapplied();
        self.is_full() || ((self.lookups.for_writes > 0 || self.cannot_apply()) && has_backlog())
    }

    /// Whether memory is full until the checkpoint gets further.
    ///
    /// There is slack for a second checkpoint's worth. While the first waits for merges, that is given
    /// out merge by merge. So they slow writes down, where they would otherwise stop them until the last.
    pub(crate) fn is_full(&self) -> bool {
        let is_waiting = self.table.checkpoints.has_one_waiting();
        let withheld =
            || 100 * MERGES_FOR_HALF_SLACK / (MERGES_FOR_HALF_SLACK + self.merges_awaited);
        self.holds_percent_of_a_checkpoint(if is_waiting { 200 - withheld() } else { 200 })
    }

    pub(super) fn holds_percent_of_a_checkpoint(&self, percent: u64) -> bool {
        let settings = &self.config.settings;
        // A short entry may store a long value, such as a transaction's replies.
        100 * self.unsaved_bytes.max(self.table.recent_bytes) >= percent * settings.checkpoint_bytes
            || 100 * self.table.changed_keys() >= percent * settings.checkpoint_keys
    }

    /// Whether the log in memory has room for more entries, though they cannot be applied yet.
    pub(crate) fn can_hold_unapplied(&self) -> bool {
        self.unapplied_bytes() < self.config.settings.checkpoint_bytes
    }

    pub(crate) fn unapplied_bytes(&self) -> u64 {
        self.log.unapplied_after(self.applied().index).map(Entry::weight).sum()
    }

    /// The last index that may be applied.
    fn ready(&self) -> u64 {
        self.committed.min(self.log.durable_index())
    }

    /// Whether an entry can be applied now. If not, starts whatever it must wait for.
    pub(crate) fn prepare_next(&mut self, host: &mut dyn Host) -> bool {
        self.merges_awaited += u64::from(core::mem::take(&mut self.has_awaited_merge));
        // Checked before each entry, so that all members checkpoint at the same entry, however they
        // batch.
        if self.holds_percent_of_a_checkpoint(100) {
            self.begin_checkpoint(host);
        }
        self.summary.applied.index < self.ready() && !self.is_full() && self.look_up_next(host)
    }

    pub(crate) fn apply_next(
        &mut self,
        instruments: &mut dyn Instruments,
    ) -> Result<Applied<'_>, StorageError> {
        let entry = self.log.take_unapplied();
        self.summary.advance(&entry);
        let weight = entry.weight();
        self.unsaved_bytes += weight;
        self.loans.logged_bytes += weight;
        let Position { epoch, index } = self.summary.applied;
        let (request, commands) = match entry {
            Entry::Start(chain) => {
                self.summary.chain = Some(chain);
                return Ok(Applied::Nothing);
            }
            Entry::Register(gateway) => {
                return Ok(Applied::Registered {
                    gateway,
                    session: self.summary.register(gateway),
                });
            }
            Entry::Request { request, commands } => (request, commands),
        };
        let Some(lane) = self.summary.lane(request) else {
            sometimes!(instruments, "session.replaced");
            return Ok(Applied::Written { request, replies: None });
        };
        match request.sequence.cmp(&lane.sequence) {
            Ordering::Less => {
                sometimes!(instruments, "session.overtaken_request");
                return Ok(Applied::Nothing);
            }
            Ordering::Equal => sometimes!(instruments, "session.repeated_request"),
            Ordering::Greater => {
                lane.sequence = request.sequence;
                lane.replies.clear();
                let executed = command::write(&mut self.table, &commands, &mut lane.replies)?;
                let replies = &lane.replies;
                emit!(
                    instruments,
                    CheckEvent::Applied {
                        request,
                        index,
                        executed,
                        reply_hash: xxh3_64(replies),
                        epoch,
                        lineage: self.log.lineage().id
                    }
                );
                lane.keep_replies(request, &mut self.table);
                sometimes!(instruments, lane.has_long_replies, "session.long_replies");
            }
        }
        let replies = lane.replies(request, &self.table, &mut self.long_replies)?;
        let bytes_read = replies.map_or(0, command::bytes_read) as u64;
        self.unsaved_bytes += (bytes_read / READ_BYTES_DIVISOR).saturating_sub(weight);
        Ok(replies.map_or(Applied::Nothing, |it| Applied::Written { request, replies: Some(it) }))
    }
}
