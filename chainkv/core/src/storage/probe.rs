//! A read of the disk that is made only to be timed.

use super::directory::STATE;
use crate::job::{self, JobOutput};
use alloc::vec;
use reprise_host::{Disk, DiskError, Host};

const BYTES: u64 = 512;

/// Reads from a random place in the engine's file, which is cached as often as a client's key.
pub(crate) fn probe_disk(host: &mut dyn Host) {
    let random = host.random();
    job::spawn_io(host, move |host| {
        // Nothing depends on the bytes, and a read that matters will meet any lasting error.
        _ = read(&*host.disk(), random);
        JobOutput::DiskProbed
    });
}

fn read(disk: &dyn Disk, random: u64) -> Result<(), DiskError> {
    let file = disk.open(STATE)?;
    let place = random.checked_rem(file.size()? / BYTES).map(|place| place * BYTES);
    place.map_or(Ok(()), |offset| file.read(offset, &mut vec![0; BYTES as usize]))
}
