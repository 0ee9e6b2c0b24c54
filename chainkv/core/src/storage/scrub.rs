//! Reading all the data again in the background, so that cold data cannot rot unnoticed on every
//! replica. `protocol/mend.rs` decides what to do about damage.

use super::Store;
use super::directory::STATE;
use super::segments::{LogFiles, ReadError};
use crate::constants::TICK;
use crate::engine::{FileId, FileInfo, StorageError, View};
use crate::job::{self, JobOutput};
use alloc::collections::BinaryHeap;
use reprise_host::{Disk, DiskError, Host};
use xxhash_rust::xxh3::xxh3_64;

/// The most that is read for each tick, whatever `scrub_ms` says. 12 TB then take about four days.
const TICK_BYTES_MAX: u64 = 8 << 20;

#[derive(Default)]
pub(crate) struct Scrub {
    /// Files are read in the order of their [`rank`], from this one on. That is a random order, and
    /// each process starts at a random place, so no file is passed over for ever.
    next: u64,
    /// How many bytes may be read now, in thousandths. A long file overdraws it.
    credit: i64,
    /// Ticks since the manifest and the log were read.
    ticks: u64,
    is_reading: bool,
    pub(crate) bytes_read: u64,
}

impl Scrub {
    pub(super) fn from(next: u64) -> Scrub {
        Scrub { next, ..Scrub::default() }
    }
}

/// The size of the files that a job has read, and where the next goes on.
pub(crate) type Scrubbed = (u64, u64);

impl Store {
    pub(crate) fn tick_scrub(&mut self, host: &mut dyn Host) {
        let ticks_a_pass = self.config.settings.scrub_ms.div_ceil(TICK.as_micros() / 1_000);
        let Some(share) = (1_000 * self.state_bytes()).checked_div(ticks_a_pass) else { return };
        let scrub = &mut self.scrub;
        if scrub.is_reading || self.damage.exists() {
            return;
        }
        scrub.credit = scrub.credit.min(0) + share.min(1_000 * TICK_BYTES_MAX) as i64;
        scrub.ticks = (scrub.ticks + 1) % ticks_a_pass;
        let (next, budget, ends_pass) = (scrub.next, scrub.credit.max(0) as u64, scrub.ticks == 0);
        if budget > 0 || ends_pass {
            scrub.is_reading = true;
            let log = ends_pass.then(|| self.log.files_after(self.checkpoint.index));
            let view = self.acquire_view();
            job::spawn_io(host, move |host| {
                JobOutput::Scrubbed(read(&*host.disk(), &*view, log, next, budget.div_ceil(1_000)))
            });
        }
    }

    pub(crate) fn scrubbed(
        &mut self,
        host: &mut dyn Host,
        result: Result<Scrubbed, ReadError>,
    ) -> Result<(), StorageError> {
        self.scrub.is_reading = false;
        if let Some((bytes, next)) = self.log_read(host, result)? {
            let scrub = &mut self.scrub;
            (scrub.next, scrub.bytes_read) = (next, scrub.bytes_read + bytes);
            scrub.credit -= 1_000 * bytes as i64;
        }
        Ok(())
    }
}

/// It goes by the name, since several tables may have the same bytes.
fn rank(file: FileId) -> u64 {
    file.with_name(|name| xxh3_64(name.as_bytes()))
}

fn read(
    disk: &dyn Disk,
    view: &dyn View,
    log: Option<LogFiles>,
    mut next: u64,
    budget: u64,
) -> Result<Scrubbed, ReadError> {
    // The page cache would hide what the device holds.
    let uncache = |name: &str| match disk.open(name) {
        Err(DiskError::NotFound) => Ok(()),
        file => file?.drop_cache(),
    };
    if let Some(log) = log {
        uncache(STATE)?;
        view.verify_manifest(STATE)?;
        log.verify(disk)?;
    }
    let (files, mut bytes) = (view.files(), 0);
    // A step takes only a few of them, so they are not sorted.
    let mut order: BinaryHeap<_> =
        files.iter().map(|file| !rank(file.id).wrapping_sub(next)).zip(0..).collect();
    while bytes < budget
        && let Some((_, place)) = order.pop()
    {
        let file: FileInfo = files[place];
        uncache(&file.id.name())?;
        file.verify(disk)?;
        (bytes, next) = (bytes + file.bytes, rank(file.id).wrapping_add(1));
    }
    Ok((bytes, next))
}
