//! Giving up outdated data, when the disk cannot hold a snapshot beside it.
//!
//! The node leaves a mark and exits, so that no vote survives, and the next boot deletes the data.
//! The disk does not become blank. It has lost nothing that a quorum relies on, since every member of
//! the newest chain holds all that is committed, and this log did not reach the snapshot.

use super::directory::{self, OUTDATED};
use super::{Store, sealed};
use crate::io::warning;
use crate::{CheckEvent, Epoch, Lineage};
use reprise_host::{Disk, DiskError, Host, emit, sometimes};

/// What outlasts the data: the promise, the lineage, and whether the disk is blank.
pub(super) type Kept = ((Epoch, Lineage), bool);

impl Store {
    /// Tells the next process to delete the data. This one must end now.
    pub(crate) fn mark_outdated(&self, disk: &dyn Disk) -> Result<(), DiskError> {
        directory::remove_incoming(disk)?;
        let kept: Kept = ((self.log.promised(), *self.log.lineage()), self.log.is_blank());
        let mark = disk.create(OUTDATED)?;
        let written = sealed::write(&*mark, &kept).and_then(|()| mark.sync());
        disk.sync().and(written)
    }

    /// Carries that over to the new log. A crash before its first batch leaves a blank disk.
    pub(super) fn resume(&mut self, ((promised, lineage), blank): Kept) {
        if promised > self.log.promised() {
            self.log.promise(promised);
        }
        self.log.set_lineage(lineage);
        if !blank {
            self.log.clear_blank();
        }
    }
}

/// Deletes the marked data. The mark goes last, since half of a directory could pass for a
/// whole one.
pub(super) fn delete(host: &mut dyn Host) -> Result<Option<Kept>, DiskError> {
    let disk = host.disk();
    let kept = sealed::read(&*disk.open(OUTDATED)?)?;
    emit!(host, CheckEvent::Outdated);
    warning!(host, "deleting the outdated data, to make room for a copy of the present data");
    for name in disk.list()?.iter().filter(|name| directory::holds_data(name)) {
        disk.remove(name)?;
        sometimes!(host, "recovery.outdated_file_deleted");
    }
    directory::remove_incoming(&*disk)?;
    disk.sync()?;
    disk.remove(OUTDATED)?;
    disk.sync()?;
    Ok(kept)
}
