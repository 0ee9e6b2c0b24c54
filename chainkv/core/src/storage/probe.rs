//! A read of the disk that is made only to be timed.

use super::Store;
use super::directory::STATE;
use crate::engine::View;
use crate::job::{self, JobOutput};
use reprise_host::{Disk, DiskError, Host};

impl Store {
    /// Reads from a random place in the data, which is cached as often as a client's key.
    pub(crate) fn probe_disk(&mut self, host: &mut dyn Host) {
        let (random, view) = (host.random(), self.acquire_view());
        job::spawn_io(host, move |host| {
            // Nothing depends on the bytes, and a read that matters will meet any lasting error.
            _ = read(&*host.disk(), &*view, random);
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
