//! One node's data: a log, the state that its committed entries produce, and checkpoints of that.
//!
//! This layer knows nothing of peers or clients. It is told what to append and what is committed.
//! After recovery its handlers make no disk calls, so that a stuck disk does not silence the node.

mod apply;
mod backup;
mod batch;
mod boot;
mod changes;
mod checkpoints;
mod count;
mod damage;
mod directory;
mod format_4;
mod free_space;
mod import;
mod incoming;
mod install;
pub(crate) mod job;
mod key;
mod log;
mod lookups;
mod offline;
mod outdated;
mod outgoing;
mod overwrite;
mod probe;
mod read_once;
mod records;
mod replies;
mod saving;
mod scan;
mod scrub;
mod sealed;
mod seat_file;
mod segment_format;
mod segments;
mod summary;
mod superseded;
mod table;
mod trial;
mod unseen_loss;
mod unsound_log;
mod values;
mod version;

pub(crate) use apply::Applied;
pub use backup::{
    BackupError, Provenance, import, is_backup, is_half_restored, restore, salvage, verify_backup,
};
pub(crate) use backup::{begin_backup, finish_backup, keep_only, lender_of, note_lender};
pub use batch::Batch;
pub(crate) use count::{Counted, PartId};
pub use directory::mark_damaged;
pub(crate) use directory::{mark_superseded, remove_set_aside};
pub use import::{Contents, import_checkpoint};
pub(crate) use incoming::{Incoming, PartialFile};
pub(crate) use log::Log;
pub(crate) use lookups::{Found, SavedSince};
pub use offline::{Recovered, recover};
pub(crate) use outgoing::{Catalog, Loan};
pub(crate) use overwrite::{Suffix, Unsettled};
pub(crate) use read_once::{Reading, Share};
pub(crate) use scrub::Scrubbed;
pub(crate) use seat_file::SeatFile;
pub use segment_format::{SegmentFormat, segment_number};
pub(crate) use segments::ReadError;
pub use summary::{Lane, Session, Summary};
pub(crate) use unseen_loss::report_loss;
pub use version::DISK_VERSION;

use crate::engine::{FileId, StorageError, View};
use crate::{Chain, Config, Entry, Position, command};
use alloc::sync::Arc;
use alloc::vec::Vec;
use count::Counts;
use damage::Damage;
use directory::trust;
use free_space::FreeSpace;
use job::JobOutput;
use lookups::Lookups;
use outgoing::Loans;
use reprise_host::{Host, buggify};
use saving::UnsavedAge;
use scrub::Scrub;
use table::Table;
use trial::Trial;
use unseen_loss::UnseenLoss;

pub(crate) struct Store {
    pub(crate) log: Log,
    pub(crate) config: Config,
    /// Whether this process set damaged data aside as it booted.
    pub(crate) found_damage: bool,
    /// Whether an operator has picked the data, and no voter has used it since.
    pub(crate) is_restored: bool,
    /// Whether an IO task is recording that.
    is_marking: bool,
    /// Where the log ended, if the data was picked by restoring a backup.
    restored_to: Option<Position>,
    /// The entries whose writes this process last saved, and whether it is saving more; see `overwrite.rs`.
    saved: Option<Suffix>,
    is_saving: bool,
    pub(crate) unseen_loss: UnseenLoss,
    table: Table,
    summary: Summary,
    /// The last index known to be committed. A restart forgets it back to the checkpoint.
    committed: u64,
    /// The last entry in the durable checkpoint, and in the one being written.
    checkpoint: Position,
    next_checkpoint: Position,
    /// The table has every change after this index in memory.
    remembers_after: u64,
    /// The weight of the entries applied since the latest checkpoint began.
    unsaved_bytes: u64,
    unsaved_age: UnsavedAge,
    /// How many merges have ended with memory full, since the latest checkpoint began.
    merges_awaited: u64,
    /// One more is to be counted. That waits for the next entry, since room that a backlog is about to
    /// take must not look like room for more.
    has_awaited_merge: bool,
    /// The files that the boot found, and that no manifest names, until they are removed.
    strays: Vec<FileId>,
    /// The part of a snapshot that the boot found, until its copy goes on.
    pub(crate) found_incoming: Incoming,
    loans: Loans,
    pub(crate) scrub: Scrub,
    pub(crate) damage: Damage,
    /// Whether not even an empty manifest fitted beside damaged files. Nothing may be written then.
    pub(crate) lacks_manifest: bool,
    /// An outdated state whose file stays until the log has been voided; see `outdated.rs`.
    deleted: Option<Table>,
    /// Jobs that hold a view of the engine, or must end for some other reason before a snapshot is installed.
    viewers: usize,
    lookups: Lookups,
    counts: Counts,
    /// Holds the long replies of the entry that was applied last.
    long_replies: Vec<u8>,
    pub(crate) free_space: FreeSpace,
}

impl Store {
    pub(crate) fn committed(&self) -> u64 {
        self.committed
    }

    pub(crate) fn applied(&self) -> Position {
        self.summary.applied
    }

    pub(crate) fn checkpoint(&self) -> Position {
        self.checkpoint
    }

    /// The number of keys, in which one that was changed lately may be counted more than once.
    pub(crate) fn keys_estimate(&self) -> u64 {
        let (recent, frozen) = self.table.unsaved();
        self.table.view().keys_estimate() + (recent.len() + frozen.map_or(0, |it| it.len())) as u64
    }

    /// Roughly the size of the engine's files.
    pub(crate) fn state_bytes(&self) -> u64 {
        self.table.view().file_bytes()
    }

    /// Whether a cold cache would make reads much slower.
    pub(crate) fn is_large(&self) -> bool {
        self.state_bytes() >= self.config.settings.background_bytes
    }

    /// The chain named by the log's last START.
    pub(crate) fn last_chain(&self) -> Option<&Chain> {
        self.log.unapplied_chain().or(self.summary.chain.as_ref())
    }

    /// Whether the log has ever held anything but STARTs.
    pub(crate) fn has_had_clients(&self) -> bool {
        let mut unapplied = self.log.unapplied_after(self.applied().index);
        self.summary.has_sessions() || unapplied.any(|entry| !matches!(entry, Entry::Start(_)))
    }

    /// Whether the data is just what was restored from a backup.
    pub(crate) fn is_backup(&self) -> bool {
        self.restored_to == Some(self.log.last())
    }

    /// Makes the data count as restored, once an IO task has made that durable.
    pub(crate) fn mark_restored(&mut self, host: &mut dyn Host) {
        if !core::mem::replace(&mut self.is_marking, true) {
            job::spawn_io(host, |host| {
                JobOutput::MarkedRestored(directory::mark_restored(&*host.disk()))
            });
        }
    }

    pub(crate) fn marked_restored(&mut self) {
        (self.is_restored, self.is_marking) = (true, false);
    }

    /// The node has become a voter, so its data is as good as any other's.
    pub(crate) fn forget_restore(&mut self, host: &mut dyn Host) {
        if core::mem::take(&mut self.is_restored) {
            job::spawn_io(host, |host| {
                JobOutput::RestoreForgotten(directory::forget_restore(&*host.disk()))
            });
        }
    }

    pub(crate) fn commit(&mut self, index: u64) {
        assert!(index <= self.log.last().index, "only logged entries commit");
        self.committed = self.committed.max(index);
    }

    /// About how much a peer must copy if its log ends at index `held`.
    pub(crate) fn bytes_to_copy(&self, held: u64) -> u64 {
        if held >= self.log.base().index {
            self.log.bytes_after(held)
        } else {
            self.state_bytes() + self.log.bytes_after(self.checkpoint.index)
        }
    }

    /// Whether this node's own data already leads to the committed position `snapshot`.
    pub(crate) fn reaches(&self, snapshot: Position) -> bool {
        snapshot.index <= self.committed || self.log.contains(snapshot)
    }

    /// The encoded replies to encoded reads, or to the first of them, from the applied state. It
    /// stops at a read whose keys are not in memory.
    pub(crate) fn read(
        &self,
        host: &mut dyn Host,
        commands: &[u8],
    ) -> Result<Vec<u8>, StorageError> {
        let limit = if buggify!(host, "read.answer_in_part") { 16 } else { command::REPLIES_BYTES };
        command::read_some(&Trial::of(&self.table), commands, limit)
    }

    /// Starts to make the log's changes durable, and any job that the engine was waiting for.
    pub(crate) fn flush(&mut self, host: &mut dyn Host) {
        if self.table.checkpoints.has_met_full_disk() {
            self.end_outdated_loans(host);
        }
        self.table.checkpoints.resume(host);
        self.log.flush(host, self.config.settings.segment_bytes);
    }

    /// Has an IO task free a view, with its files, and `garbage`, which could hold up the event loop
    /// for many milliseconds.
    fn release(&mut self, host: &mut dyn Host, old: Arc<dyn View>, garbage: impl Send + 'static) {
        self.viewers += 1;
        job::spawn_io(host, move |_| {
            drop(garbage);
            JobOutput::ViewReleased(old.release())
        });
    }

    /// The last checkpoint, for a job. Until [`Store::view_released`] has been called for it, no
    /// snapshot replaces the engine, so the view stays usable.
    pub(crate) fn acquire_view(&mut self) -> Arc<dyn View> {
        self.viewers += 1;
        self.table.view().clone()
    }

    pub(crate) fn view_released(&mut self) {
        self.viewers -= 1;
    }
}
