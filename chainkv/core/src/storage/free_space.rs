//! The room on the disk. Even asking for it can hang, so an IO task does that.

use crate::job::{self, JobOutput};
use reprise_host::Host;

const TICKS_BETWEEN: u8 = 4;

#[derive(Default)]
pub(crate) struct FreeSpace {
    /// The last answer, unless the host has never had one.
    pub(crate) bytes: Option<u64>,
    /// Ticks since that answer. They stop at [`TICKS_BETWEEN`] until the next.
    ticks: u8,
}

impl FreeSpace {
    pub(crate) fn tick(&mut self, host: &mut dyn Host) {
        if self.bytes.is_some() && self.ticks < TICKS_BETWEEN {
            self.ticks += 1;
            if self.ticks == TICKS_BETWEEN {
                job::spawn_io(host, |host| JobOutput::FreeSpace(host.disk().free_bytes()));
            }
        }
    }

    pub(crate) fn measured(&mut self, bytes: Option<u64>) {
        (self.bytes, self.ticks) = (bytes.or(self.bytes), 0);
    }
}
