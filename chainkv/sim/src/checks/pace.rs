//! What a plan's own delays leave time for. No store can serve a command whose messages and disk
//! reads alone take longer than its timeout.

use chainkv_core::{NODES, Settings};
use reprise::{Setup, Span};

/// A write passes through every member and back to its gateway. A read goes to the tail and back,
/// and may wait for two rounds of renewals.
const HOPS: u64 = NODES as u64 + 1;

/// Enough for the way down a tree of small pages, with their checksums.
const READS_PER_KEY: u64 = 10;
/// A long value may take twice its length on the disk, which is read a page at a time.
const BYTES_PER_READ: u64 = 2_048;

/// One for a new file, and one for its directory.
const SYNCS_PER_JOB: u64 = 2;

/// A lease needs proof that clocks are this close, and each round trip blurs that proof.
const LEASE_SKEW: Span = Span::millis(500);

/// A run's typical delays. Half of all draws are shorter, so retries of a command that fits succeed.
#[derive(Clone, Copy)]
pub struct Pace {
    pub timeout: Span,
    network: Span,
    /// The longest that any message takes.
    pub network_worst: Span,
    sync: Span,
    sync_tail: Span,
    read: Span,
    job: Span,
}

impl Pace {
    pub fn new(setup: &Setup<'_>, settings: &Settings) -> Pace {
        let micros = |name: &str| Span::micros(setup.settings[name]);
        let network = micros("network_latency_us");
        Pace {
            timeout: Span::millis(settings.request_timeout_ms),
            network,
            network_worst: micros("network_tail_us").max(network * 2),
            sync: micros("sync_latency_us"),
            sync_tail: micros("sync_tail_us"),
            read: micros("read_latency_us"),
            job: micros("job_latency_us"),
        }
    }

    /// Whether there is time for a write that reads nothing. It waits for the slowest member, where a sync
    /// is mostly under way already.
    pub fn fits_write(&self) -> bool {
        self.network * HOPS + self.sync * 2 <= self.timeout
    }

    /// Whether there is time to read so many keys from the disk, where values may be so long.
    pub fn fits_read(&self, keys: usize, value_bytes: usize) -> bool {
        let reads = keys as u64 * (READS_PER_KEY + value_bytes as u64 / BYTES_PER_READ);
        self.network * HOPS + self.read * reads <= self.timeout
    }

    /// Whether a pause between two replies is far longer than a command's messages, reads and jobs take.
    /// Writes wait for checkpoints and merges, so the time of the `jobs` that one node ran meanwhile is added.
    /// So is the longest sync, if the awaited command `is_logged`.
    pub fn is_stall(&self, pause: Span, jobs: u32, is_logged: bool) -> bool {
        let sync_tail = if is_logged { self.sync_tail } else { Span::ZERO };
        let work = self.network * HOPS + self.sync + self.job + self.read * 512;
        let busy = (self.job + self.sync * SYNCS_PER_JOB) * jobs.into();
        pause > (work * 10 + self.network_worst + sync_tail).max(Span::millis(100)) + busy
    }

    /// Whether round trips are short enough to grant a lease.
    pub fn fits_lease(&self) -> bool {
        self.network * 4 <= LEASE_SKEW
    }
}
