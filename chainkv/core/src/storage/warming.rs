//! Fetching the engine's pages before they are needed. A key that is in no cache costs a wait for
//! the disk. Jobs can wait side by side, which neither the event loop nor a checkpoint can.
//!
//! Warming decides nothing: whoever needs a key still looks it up afterwards, and meets any error.

use super::{Checkpointed, Staging, Store};
use crate::Command;
use alloc::boxed::Box;
use alloc::vec::Vec;
use core::any::Any;
use reprise_host::{Host, Instant, Span, buggify, sometimes};

/// A job has a delay of its own, so reads are warmed only for a while after one was this slow.
const SLOW_LOOKUP: Span = Span::micros(500);
const WARM_FOR: Span = Span::secs(5);
/// Nor are they warmed if even the quickest job takes this many times as long as the slowest lookup.
const JOB_DELAY_FACTOR: u64 = 4;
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

/// A time in which lookups have held up the event loop.
pub(super) struct ColdSpell {
    until: Instant,
    slowest_lookup: Span,
    quickest_job: Option<Span>,
}

impl ColdSpell {
    fn is_worth_jobs(&self, now: Instant) -> bool {
        let limit = self.slowest_lookup * JOB_DELAY_FACTOR;
        now < self.until && self.quickest_job.is_none_or(|job| job <= limit)
    }
}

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

    pub(super) fn note_lookup(&mut self, began: Instant, ended: Instant) {
        let took = ended.since(began);
        if took >= SLOW_LOOKUP {
            self.cold_spell.take_if(|spell| spell.until <= ended);
            let new =
                ColdSpell { until: ended + WARM_FOR, slowest_lookup: took, quickest_job: None };
            let spell = self.cold_spell.get_or_insert(new);
            spell.slowest_lookup = spell.slowest_lookup.max(took);
        }
    }

    /// A job that warmed a read has come back after so long.
    pub(crate) fn note_warming(&mut self, took: Span) {
        if let Some(spell) = &mut self.cold_spell {
            spell.quickest_job = Some(spell.quickest_job.map_or(took, |job| job.min(took)));
        }
    }

    /// A task that fetches what these encoded reads need, unless they can as well be done at once.
    pub(crate) fn warming(
        &self,
        host: &mut dyn Host,
        commands: &[u8],
    ) -> Option<impl FnOnce() + Send + use<>> {
        if !self.is_large() || self.viewers >= JOBS_MAX {
            return None;
        }
        let is_cold = self.cold_spell.as_ref().is_some_and(|spell| spell.is_worth_jobs(host.now()));
        if !is_cold && !buggify!(host, "read.warm_anyway") {
            return None;
        }
        let keys = Command::decode_all(commands).flat_map(|command| match command {
            Command::Get(key) => alloc::vec![key],
            Command::GetMany(keys) | Command::Exists(keys) => keys,
            _ => Vec::new(),
        });
        let keys: Vec<_> =
            keys.filter(|key| !self.table.remembers(key)).map(|key| key.to_vec()).collect();
        let view = self.table.view().clone();
        (!keys.is_empty())
            .then_some(move || _ = keys.iter().try_for_each(|key| view.get(key).map(drop)))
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
                    engine.finish(&changes[staged..], &summary).map(|()| engine),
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
