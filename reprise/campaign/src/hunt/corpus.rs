//! A local hunt's corpus: loaded at the start, shared between cores, and saved as the hunt goes on.

use super::Resources;
use crate::guided::{CorpusFile, Shared};
use crate::{Campaign, Notice};
use reprise_plan::Seed;
use std::io::ErrorKind;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// See [`Shared::new`].
const CHECKED_PER_FAILURE_TYPE: u64 = 256;
/// The least time between saves, and so about the most learning that a kill can waste.
const SAVE_EVERY: Duration = Duration::from_secs(5);
/// A save waits at least this many times as long as the last one took, over the number of cores.
const IDLE_FACTOR: u32 = 100;

pub(super) struct HuntCorpus {
    /// One for each core. They are all the same one, unless the cores are isolated.
    shared: Vec<Arc<Mutex<Shared>>>,
    /// Where to save it, if anywhere.
    file: Option<CorpusFile>,
    next_save: Instant,
}

impl HuntCorpus {
    /// `failed` are the campaign's failures so far, which must not be recorded again.
    pub fn load(campaign: &Campaign, resources: Resources<'_>, failed: &[Seed]) -> HuntCorpus {
        let name = campaign.goal.corpus_name(&campaign.catalog.system);
        let mut file = name.map(|name| CorpusFile::new(resources.corpus, &name));
        let mut new = || {
            let mut shared = Shared::new(&campaign.build_id, CHECKED_PER_FAILURE_TYPE);
            shared.recorded.extend(failed);
            if let Some(file) = &mut file {
                file.load(&mut shared.corpus);
            }
            shared.corpus.merge(resources.precedents.iter().cloned());
            Arc::new(Mutex::new(shared))
        };
        let shared = match campaign.goal.isolated {
            true => std::iter::repeat_with(new).take(resources.jobs).collect(),
            false => vec![new(); resources.jobs],
        };
        let file = file.filter(|_| resources.saves_corpus);
        HuntCorpus { shared, file, next_save: Instant::now() + SAVE_EVERY }
    }

    pub fn for_each_core(&self) -> Vec<Arc<Mutex<Shared>>> {
        self.shared.clone()
    }

    pub fn save_if_due(&mut self) -> Option<Notice> {
        (Instant::now() >= self.next_save).then(|| self.save())?
    }

    /// A corpus can be recomputed, so an error in saving it is reported and does not stop the
    /// hunt. Only a save that another hunt held up is tried again.
    pub fn save(&mut self) -> Option<Notice> {
        let (file, start) = (self.file.as_mut()?, Instant::now());
        let saved = file.update(|others| {
            let corpus = &mut self.shared[0].lock().expect("no searcher panics over it").corpus;
            corpus.merge(others);
            // Each hunt reads its precedents from where their owner keeps them.
            (corpus.shares.clone(), corpus.best_found())
        });
        let rest = start.elapsed() * IDLE_FACTOR / self.shared.len() as u32;
        self.next_save = Instant::now() + rest.max(SAVE_EVERY);
        let error = saved.err()?;
        let notice = Notice::CorpusNotSaved(format!("{}: {error}", file.path().display()));
        self.file.take_if(|_| error.kind() != ErrorKind::TimedOut);
        Some(notice)
    }
}
