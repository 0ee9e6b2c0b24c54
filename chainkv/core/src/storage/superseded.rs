//! Giving up data for another lineage. The process leaves a mark and exits, and the next sets the data aside.
//!
//! The disk becomes blank, since it knows that it lacks what its new lineage has committed. It starts
//! in that lineage, so that it does not copy the old history again from a node that has yet to yield.

use super::directory::{self, SUPERSEDED, SUPERSEDED_DATA};
use super::outdated::Kept;
use super::{Store, sealed};
use crate::io::warning;
use crate::{CheckEvent, Epoch, Lineage};
use reprise_host::{Disk, DiskError, Host, emit};

impl Store {
    /// Tells the next process to go on in `successor`, with an empty log. This one must end now.
    pub(crate) fn mark_successor(
        &self,
        disk: &dyn Disk,
        successor: Lineage,
    ) -> Result<(), DiskError> {
        if self.log.is_blank() {
            return Ok(());
        }
        let kept: Kept = ((Epoch::default(), successor), true);
        let mark = disk.create(SUPERSEDED)?;
        sealed::write(&*mark, &kept).and_then(|()| mark.sync())
    }
}

/// Sets the marked data aside. If the mark names no successor, the disk is like a new one.
pub(super) fn set_aside(host: &mut dyn Host, why: &str) -> Result<Option<Kept>, DiskError> {
    let disk = host.disk();
    let kept = sealed::read(&*disk.open(SUPERSEDED)?)?;
    emit!(host, CheckEvent::Superseded);
    warning!(host, "keeping the data as `superseded.*` to start afresh, because {why}");
    directory::set_aside(&disk, host, SUPERSEDED_DATA)?;
    Ok(kept)
}
