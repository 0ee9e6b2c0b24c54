//! Reads of the disk that are made only to be timed.

use super::Store;
use super::directory::STATE;
use crate::job::{self, JobOutput};
use reprise_host::{Disk, DiskError, Host};

impl Store {
    /// Makes so many reads, one after another, of which each must reach the device.
    pub(crate) fn probe_disk(&self, host: &mut dyn Host, reads: u32) {
        job::spawn_io(host, move |host| {
            // Nothing depends on the bytes, and a read that matters will meet any lasting error.
            _ = read_uncached(&*host.disk(), reads);
            JobOutput::DiskProbed
        });
    }
}

/// Only a boot needs the manifest, so nothing misses its cached pages.
fn read_uncached(disk: &dyn Disk, reads: u32) -> Result<(), DiskError> {
    let manifest = disk.open(STATE)?;
    (0..reads).try_for_each(|_| {
        manifest.drop_cache()?;
        manifest.read(0, &mut [0])
    })
}
