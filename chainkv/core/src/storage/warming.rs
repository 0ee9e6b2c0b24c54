//! Jobs that read the engine. Among them are a checkpoint's scouts, which fetch its pages before
//! they are needed: jobs can wait for the disk side by side, which a checkpoint cannot.
//!
//! Warming decides nothing: the checkpoint still looks each key up afterwards, and meets any error.

use super::table::Opened;
use super::{Checkpointed, Staging, Store};
use alloc::boxed::Box;
use core::any::Any;
use reprise_host::{Host, sometimes};

/// Jobs that run ahead of a checkpoint.
const SCOUTS: usize = 8;
/// A slice of a checkpoint has one key for each eight pages of the engine's cache.
const CACHE_BYTES_PER_KEY: u64 = 32 << 10;
/// With fewer, starting a slice's nine jobs would take longer than their work.
const SLICE_KEYS_MIN: u64 = 64;
/// Each job is a thread, and a stuck disk must not gather them without end.
const JOBS_MAX: usize = 64;

/// The output of a job that only read from a view, wrapped round whatever else it has to say.
pub(crate) struct Viewed(pub(crate) Box<dyn Any + Send>);

impl Store {
    /// Whether the state is large enough for jobs to be worth their cost.
    pub(crate) fn is_large(&self) -> bool {
        self.table.view().file_bytes() >= self.config.settings.background_bytes
    }

    /// Runs `read` as a job, which answers with [`Viewed`]. Until [`Store::viewed`] has been told
    /// of that, the engine is not replaced, so its views stay usable.
    pub(crate) fn spawn_viewer<T: Any + Send>(
        &mut self,
        host: &mut dyn Host,
        read: impl FnOnce() -> T + Send + 'static,
    ) {
        self.viewers += 1;
        host.spawn(Box::new(move |_| Box::new(Viewed(Box::new(read())))));
    }

    pub(crate) fn viewed(&mut self) {
        self.viewers -= 1;
    }

    /// Writes a checkpoint's next slice in a job, while others fetch the pages for the one after.
    /// Any further ahead, and a small cache would lose those pages again before they were used.
    pub(crate) fn stage(&mut self, host: &mut dyn Host, staging: Staging) {
        let Staging { mut engine, changes, staged, summary } = staging;
        let slice =
            (self.config.settings.cache_bytes / CACHE_BYTES_PER_KEY).max(SLICE_KEYS_MIN) as usize;
        let [end, horizon] = [1, 2].map(|slices| changes.len().min(staged + slices * slice));
        self.staged_percent = (100 * end).checked_div(changes.len()).unwrap_or(100) as u64;
        let unscouted = if staged == 0 { 0 } else { end };
        // Neighbours share pages, so each scout takes one stretch.
        let stretch = (horizon - unscouted).div_ceil(SCOUTS).max(1);
        for first in
            (unscouted..horizon).step_by(stretch).take(JOBS_MAX.saturating_sub(self.viewers))
        {
            let (changes, view) = (changes.clone(), self.table.view().clone());
            self.spawn_viewer(host, move || {
                let mut share = changes[first..horizon].iter().take(stretch);
                _ = share.try_for_each(|(key, _)| view.prepare(key));
            });
        }
        host.spawn(Box::new(move |host| {
            if end == changes.len() {
                return Box::new(Checkpointed(
                    engine.finish(&changes[staged..], &summary).and_then(|()| Opened::new(engine)),
                ));
            }
            sometimes!(host, "checkpoint.staging");
            match engine.stage(&changes[staged..end]) {
                Ok(()) => Box::new(Staging { engine, changes, staged: end, summary }),
                Err(error) => Box::new(Checkpointed(Err(error))),
            }
        }));
    }
}
