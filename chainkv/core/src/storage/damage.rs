//! What is known to be wrong with the present state and log.
//!
//! Wrong bytes stay wrong. A failed read may be a bad sector or a passing outage, which only time tells
//! apart. So it is made again and again, and counts as damage only for as long as it fails.

use super::Store;
use crate::engine::{FailedRead, StorageError};
use crate::io::{info, warning};
use crate::job::{self, JobOutput};
use alloc::string::{String, ToString};
use alloc::vec::Vec;
use reprise_host::{Disk, DiskError, Host};

/// Only the latest are kept. If an older one lasts, the next job that needs those bytes meets it again.
const FAILED_READS_MAX: usize = 8;
/// A device may take seconds to fail a read. It then rests this many times as long, up to a limit.
const REST_FACTOR: u32 = 4;
const REST_TICKS_MAX: u32 = 40;

#[derive(Default)]
pub(crate) struct Damage {
    /// The first that a job has met.
    wrong_bytes: Option<String>,
    failed_reads: Vec<FailedRead>,
    is_rereading: bool,
    rest_ticks: u32,
}

impl Damage {
    pub(crate) fn exists(&self) -> bool {
        self.wrong_bytes.is_some() || !self.failed_reads.is_empty()
    }

    pub(crate) fn describe(&self) -> Option<String> {
        self.wrong_bytes.clone().or_else(|| self.failed_reads.first().map(ToString::to_string))
    }

    /// The state and the log have been replaced.
    pub(super) fn forget(&mut self) {
        *self = Damage { is_rereading: self.is_rereading, ..Damage::default() };
    }

    /// Keeps an error that is damage, and gives any other back.
    pub(crate) fn note(
        &mut self,
        host: &mut dyn Host,
        error: StorageError,
    ) -> Result<(), StorageError> {
        match error {
            StorageError::Damaged(what) if self.wrong_bytes.is_none() => {
                warning!(host, "{what}; this node will copy the data again once it can be spared");
                self.wrong_bytes = Some(what);
            }
            StorageError::Unreadable(read) if !self.failed_reads.contains(&read) => {
                if self.failed_reads.is_empty() {
                    warning!(host, "{read}; if that lasts, this node will copy the data again");
                } else if self.failed_reads.len() == FAILED_READS_MAX {
                    self.failed_reads.remove(0);
                }
                self.failed_reads.push(*read);
            }
            known if known.is_damage() => {}
            other => return Err(other),
        }
        Ok(())
    }
}

impl Store {
    /// To be called at each tick. An IO task answers with [`JobOutput::Reread`].
    pub(crate) fn retry_failed_reads(&mut self, host: &mut dyn Host) {
        let damage = &mut self.damage;
        if damage.is_rereading {
            damage.rest_ticks = (damage.rest_ticks + REST_FACTOR).min(REST_TICKS_MAX);
        } else if damage.rest_ticks > 0 {
            damage.rest_ticks -= 1;
        } else if !damage.failed_reads.is_empty() {
            damage.is_rereading = true;
            let mut reads = damage.failed_reads.clone();
            job::spawn_io(host, move |host| {
                reads.retain(|read| has_passed(&*host.disk(), read));
                JobOutput::Reread(reads)
            });
        }
    }

    /// If merges were stopped by something else, the next one meets that again.
    pub(crate) fn reread(&mut self, host: &mut dyn Host, passed: &[FailedRead]) {
        self.damage.is_rereading = false;
        if passed.is_empty() {
            return;
        }
        self.damage.failed_reads.retain(|read| !passed.contains(read));
        self.damage.rest_ticks = 0;
        self.table.checkpoints.merge_again();
        if !self.damage.exists() {
            info!(host, "the disk can be read again, so this node keeps its data");
        }
    }
}

/// A file that has been removed or replaced since is no longer needed. Checksums are left to whichever
/// job uses the bytes.
fn has_passed(disk: &dyn Disk, read: &FailedRead) -> bool {
    let mut bytes = alloc::vec![0; read.length];
    let result = disk.open(&read.name).and_then(|file| file.read(read.offset, &mut bytes));
    matches!(result, Ok(()) | Err(DiskError::NotFound | DiskError::PastEnd))
}
