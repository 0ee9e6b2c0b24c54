//! The mark of writes that were set aside though no operator had accepted their loss.
//!
//! `chainkv status` fails until a person has removed it.

use super::directory;
use crate::io::warning;
use crate::job::{self, JobOutput};
use reprise_host::{Disk, DiskError, Host};

const MARK: &str = "superseded.unseen";

pub(crate) struct UnseenLoss {
    exists: bool,
    /// Whether the next tick should have an IO task look for the mark.
    is_due: bool,
}

impl UnseenLoss {
    pub(super) fn recover(disk: &dyn Disk) -> Result<UnseenLoss, DiskError> {
        let exists = is_marked(disk)?;
        Ok(UnseenLoss { exists, is_due: exists })
    }

    pub(crate) fn exists(&self) -> bool {
        self.exists
    }

    /// The mark has just been made.
    pub(super) fn marked(&mut self) {
        self.is_due |= !self.exists;
        self.exists = true;
    }

    pub(crate) fn tick(&mut self, host: &mut dyn Host) {
        if core::mem::take(&mut self.is_due) {
            job::spawn_io(host, |host| JobOutput::LossSeen(is_marked(&*host.disk()) == Ok(false)));
        }
    }

    pub(crate) fn looked(&mut self, is_seen: bool) {
        self.exists = !is_seen;
        self.is_due = !is_seen;
    }
}

fn is_marked(disk: &dyn Disk) -> Result<bool, DiskError> {
    Ok(disk.list()?.iter().any(|name| name == MARK))
}

pub(super) fn mark(disk: &dyn Disk) -> Result<(), DiskError> {
    directory::mark(disk, MARK)
}

/// Makes the mark for the next process. This one must end now.
pub(crate) fn report_loss(host: &mut dyn Host) {
    if let Err(error) = mark(&*host.disk()) {
        warning!(host, "`{MARK}` could not be created: {error}");
    }
}
