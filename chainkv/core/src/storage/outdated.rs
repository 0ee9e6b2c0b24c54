//! Giving up outdated data, when the disk cannot hold a snapshot beside it.
//!
//! The process keeps its vote. It has lost nothing that a quorum relies on, since every member of the
//! newest chain holds all that is committed, and this log did not reach the snapshot. The disk becomes
//! blank until it has that: were that chain's disks lost, it must not help an earlier state to a quorum.
//! A process that must exit leaves a mark, and the next deletes the data.

use super::directory::{self, OUTDATED};
use super::{Incoming, Store, sealed};
use crate::io::warning;
use crate::{CheckEvent, Epoch, Lineage};
use alloc::sync::Arc;
use reprise_host::{Disk, DiskError, Host, emit, sometimes};

/// What outlasts the data: the promise and the lineage. The flag is only part of the mark's layout.
pub(super) type Kept = ((Epoch, Lineage), bool);

impl Store {
    /// Replaces the state and the log with `empty`. As for a snapshot, the log is not settled until the
    /// disk has followed.
    ///
    /// The log is voided first. A crash then leaves the old checkpoint alone, on a blank disk.
    /// The old log beside an empty checkpoint would be taken for damage.
    pub(crate) fn delete_outdated(&mut self, host: &mut dyn Host, empty: Incoming) {
        announce(host);
        sometimes!(host, "snapshot.outdated_data_deleted");
        self.deleted = Some(self.replace_in_memory(host, empty));
        self.log.set_blank();
    }

    /// Whether the files stay only until a batch has voided the log.
    pub(crate) fn is_deleting(&self) -> bool {
        self.deleted.is_some()
    }

    /// Removes the files, if the batch that was just synced has voided the log.
    pub(crate) fn finish_deletion(&mut self, host: &mut dyn Host) {
        let Some(deleted) = self.deleted.take() else { return };
        let segments = self.log.trim(0, 0);
        self.log.touch();
        self.adopt(host, deleted, segments);
    }

    /// Tells the next process to delete the data. This one must end now.
    pub(crate) fn mark_outdated(&self, disk: &Arc<dyn Disk>) -> Result<(), DiskError> {
        assert!(self.log.may_drop_after(0), "only settled writes are deleted");
        directory::remove_incoming(&**disk)?;
        let kept: Kept = ((self.log.promised(), *self.log.lineage()), true);
        let mark = disk.create(OUTDATED)?;
        let written = sealed::write(&*mark, &kept).and_then(|()| mark.sync());
        disk.sync().and(written)
    }

    /// Carries that over to the new log. A crash before its first batch loses it, as a wipe would.
    pub(super) fn resume(&mut self, ((promised, lineage), _): Kept) {
        if promised > self.log.promised() {
            self.log.promise(promised);
        }
        self.log.set_lineage(lineage);
    }
}

/// Deletes the marked data. The mark goes last, since half of a directory could pass for a
/// whole one.
pub(super) fn delete(host: &mut dyn Host) -> Result<Option<Kept>, DiskError> {
    let disk = host.disk();
    let kept = sealed::read(&*disk.open(OUTDATED)?)?;
    announce(host);
    for name in disk.list()?.iter().filter(|name| directory::holds_data(name)) {
        disk.remove(name)?;
        sometimes!(host, "recovery.outdated_file_deleted");
    }
    directory::forget_incoming(&*disk)?;
    disk.sync()?;
    disk.remove(OUTDATED)?;
    disk.sync()?;
    Ok(kept)
}

fn announce(host: &mut dyn Host) {
    emit!(host, CheckEvent::Outdated);
    warning!(host, "deleting the outdated data, to make room for a copy of the present data");
}
