//! The position that a node's log had reached at its planned stop.
//!
//! A log that has lost its end looks like one that a crash interrupted. A booting node need not tell
//! them apart, because it catches up before it votes. A backup has no peers, so it needs this record.

use super::directory::PLANNED_STOP;
use super::sealed;
use crate::Position;
use reprise_host::{Disk, DiskError};

/// Records where the log ends. A record that power loss drops or tears only gets a backup refused,
/// so the stop does not wait for a sync.
pub fn record_stop(disk: &dyn Disk, position: Position) -> Result<(), DiskError> {
    sealed::write(&*disk.create(PLANNED_STOP)?, &position)
}

/// The recorded position, if there is a readable one.
pub fn recorded_stop(disk: &dyn Disk) -> Result<Option<Position>, DiskError> {
    match disk.open(PLANNED_STOP) {
        Err(DiskError::NotFound) => Ok(None),
        file => sealed::read(&*file?),
    }
}

/// Removes the record, which says nothing of the writes that a new process will acknowledge.
pub fn forget_stop(disk: &dyn Disk) -> Result<(), DiskError> {
    match disk.remove(PLANNED_STOP) {
        Err(DiskError::NotFound) => Ok(()),
        removed => removed.and_then(|()| disk.sync()),
    }
}
