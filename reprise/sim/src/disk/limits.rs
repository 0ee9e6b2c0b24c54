//! A drive's limits on speed, room and open files.

use super::{Drive, FileSystem};
use crate::limits::{Descriptors, Limit, Limits, Pool};
use reprise_host::DiskError;

/// What a disk with no limit reports as its size.
const UNLIMITED_BYTES: u64 = 1 << 40;

#[derive(Default)]
pub(crate) struct DriveLimits {
    pub slow_syncs: Limits,
    pub slow_reads: Limits,
    pub throttles: Limits,
    /// What has been written under a throttle since the last sync began.
    dirty_bytes: usize,
    /// When a throttled device will have done all that it has been asked.
    busy_until: u64,
    capacities: Limits,
    pub reports_free_space: bool,
    pub descriptors: Descriptors,
}

impl DriveLimits {
    #[inline]
    pub(super) fn wrote(&mut self, bytes: usize, now: u64) {
        if self.throttles.least(now).is_some() {
            self.dirty_bytes += bytes;
        }
    }

    /// How much longer than usual a sync takes that begins now, and which fault is to blame.
    #[inline]
    pub fn begin_sync(&mut self, now: u64) -> Option<(u64, usize)> {
        let dirty = std::mem::take(&mut self.dirty_bytes);
        self.transfer(dirty, now).max(self.slow_syncs.delay(now))
    }

    /// The same for a read, of which the page cache lacks `missing` bytes.
    #[inline]
    pub(super) fn begin_read(&mut self, missing: usize, now: u64) -> Option<(u64, usize)> {
        let transfer = if missing > 0 { self.transfer(missing, now) } else { None };
        transfer.max(self.slow_reads.delay(now))
    }

    #[inline]
    fn transfer(&mut self, bytes: usize, now: u64) -> Option<(u64, usize)> {
        let throttle = self.throttles.least(now)?;
        self.busy_until = throttle.moved_by(self.busy_until.max(now), bytes);
        (self.busy_until > now).then(|| (self.busy_until - now, throttle.fault))
    }
}

impl FileSystem {
    pub fn open_handles(&self) -> usize {
        self.inodes.iter().flatten().map(|it| it.handles as usize).sum()
    }
}

impl Drive {
    /// Leaves room for `percent` of what the disk holds.
    pub fn nearly_fill(&mut self, percent: Limit) {
        let used = self.files.bytes_used() as u64;
        let amount = used.saturating_mul(100 + percent.amount) / 100;
        self.device_faults.limits.capacities.add(Limit { amount, ..percent });
    }

    #[inline]
    pub(super) fn keep_within_room(&mut self, growth: u64, now: u64) -> Result<(), DiskError> {
        let capacity = self.device_faults.limits.capacities.least(now);
        let is_cut = self.is_cut();
        let mut overflows =
            |it: &Limit| growth > 0 && self.files.bytes_used() as u64 + growth > it.amount;
        let Some(limit) = capacity.filter(|it| !is_cut && overflows(it)) else {
            return Ok(());
        };
        self.report.effects.push((limit.fault, "the disk was full"));
        Err(DiskError::Full)
    }

    pub(super) fn free_bytes(&mut self, now: u64) -> Option<u64> {
        let faults = &self.device_faults;
        let capacities = [
            faults.capacity,
            faults.full.filter(|full| now < full.until).map(|full| full.amount),
            faults.limits.capacities.least(now).map(|limit| limit.amount),
        ];
        let capacity = capacities.into_iter().flatten().fold(UNLIMITED_BYTES, u64::min);
        let free = || capacity.saturating_sub(self.files.bytes_used() as u64);
        faults.limits.reports_free_space.then(free)
    }

    /// Comes before a handler node opens a file.
    pub(super) fn take_descriptor(&mut self, now: u64) -> Result<(), DiskError> {
        if self.is_cut() {
            return Ok(());
        }
        let open = || self.files.open_handles();
        let refusal = self.device_faults.limits.descriptors.refusal(Pool::Files, now, open);
        let Some(fault) = refusal else { return Ok(()) };
        self.report.effects.push((fault, "a file could not be opened"));
        Err(DiskError::Io("too many open files".into()))
    }
}
