//! A read of the disk that is made only to be timed.

use super::Store;
use super::directory::STATE;
use crate::engine::View;
use crate::job::{self, JobOutput};
use reprise_host::{Disk, DiskError, Host};

impl Store {
    /// Reads from a random place in the data, which is cached as often as a client's key. A node whose
    /// data is all cached would so make any disk seem slow, so some probes `must_reach_device`.
    pub(crate) fn probe_disk(&mut self, host: &mut dyn Host, must_reach_device: bool) {
        let (random, view) = (host.random(), self.acquire_view());
        job::spawn_io(host, move |host| {
            // Nothing depends on the bytes, and a read that matters will meet any lasting error.
            let disk = &*host.disk();
            _ = if must_reach_device { read_uncached(disk) } else { read(disk, &*view, random) };
            JobOutput::DiskProbed
        });
    }
}

fn read(disk: &dyn Disk, view: &dyn View, random: u64) -> Result<(), DiskError> {
    let mut offset = random % view.file_bytes().max(1);
    let mut files = view.files().into_iter();
    let file = files.find(|file| offset.checked_sub(file.bytes).map(|it| offset = it).is_none());
    disk.open(&file.map_or(STATE.into(), |file| file.id.name()))?.read(offset, &mut [0])
}

/// Only a boot needs the manifest, so nothing misses its cached pages.
fn read_uncached(disk: &dyn Disk) -> Result<(), DiskError> {
    let manifest = disk.open(STATE)?;
    manifest.drop_cache()?;
    manifest.read(0, &mut [0])
}
