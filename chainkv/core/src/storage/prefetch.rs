//! A large checkpoint, written in slices. Other jobs prefetch each slice's pages, since they can
//! wait for the disk side by side, which a checkpoint cannot.
//!
//! Prefetching decides nothing: the checkpoint still looks each key up afterwards, and meets any
//! error.

use super::table::Opened;
use super::{Staging, Store};
use crate::job::{self, JobOutput};
use reprise_host::{Host, sometimes};

/// Jobs that run ahead of a checkpoint.
const PREFETCH_JOBS: usize = 8;
/// A slice of a checkpoint has one key for each eight pages of the engine's cache.
const CACHE_BYTES_PER_KEY: u64 = 32 << 10;
/// With fewer, starting a slice's nine jobs would take longer than their work.
const SLICE_KEYS_MIN: u64 = 64;
/// Each job is a thread, so their number must be bounded even if the disk hangs.
const JOBS_MAX: usize = 64;

impl Store {
    /// Whether the state is large enough for jobs to be worth their cost.
    pub(crate) fn is_large(&self) -> bool {
        self.table.view().file_bytes() >= self.config.settings.background_bytes
    }

    /// Writes a checkpoint's next slice in a job, while others fetch the pages for the one after.
    /// Any further ahead, and a small cache would lose those pages again before they were used.
    pub(crate) fn stage(&mut self, host: &mut dyn Host, staging: Staging) {
        let Staging { mut engine, changes, staged, summary } = staging;
        self.count_step(host);
        let slice =
            (self.config.settings.cache_bytes / CACHE_BYTES_PER_KEY).max(SLICE_KEYS_MIN) as usize;
        let [end, horizon] = [1, 2].map(|slices| changes.len().min(staged + slices * slice));
        self.staged_percent = (100 * end).checked_div(changes.len()).unwrap_or(100) as u64;
        let unfetched = if staged == 0 { 0 } else { end };
        // Neighbours share pages, so each job takes one stretch.
        let stretch = (horizon - unfetched).div_ceil(PREFETCH_JOBS).max(1);
        for first in
            (unfetched..horizon).step_by(stretch).take(JOBS_MAX.saturating_sub(self.viewers))
        {
            let (changes, view) = (changes.clone(), self.acquire_view());
            job::spawn(host, move |_| {
                let mut share = changes[first..horizon].iter().take(stretch);
                _ = share.try_for_each(|(key, _)| view.prepare(key));
                JobOutput::ViewReleased
            });
        }
        job::spawn(host, move |host| {
            if end == changes.len() {
                let written = engine.finish(&changes[staged..], &summary);
                return JobOutput::Checkpointed(written.and_then(|()| Opened::new(engine)));
            }
            sometimes!(host, "checkpoint.staging");
            match engine.stage(&changes[staged..end]) {
                Ok(()) => JobOutput::Staged(Staging { engine, changes, staged: end, summary }),
                Err(error) => JobOutput::Checkpointed(Err(error)),
            }
        });
    }
}
