//! Keeps a corpus directory in step with a farm's corpus, for `hunt --farm --corpus`.
//!
//! A corpus can be recomputed, so trouble here is noted and stops nothing.

use super::Farm;
use crate::show::note;
use anyhow::Result;
use reprise_campaign::guided::{Corpus, CorpusFile, Entry};
use reprise_driver::runner::BuildId;
use reprise_farm::api::{CORPUS_PART_ENTRIES_MAX, CorpusPart};
use std::path::Path;

/// Gives the farm the precedents, and the directory's plans if there is one. Either way the farm loads its
/// corpus now, so that a campaign's first leases can have it.
pub fn upload(farm: &Farm, directory: Option<&Path>, name: &str, precedents: Vec<Entry>) {
    let (shares, mut entries) =
        directory.map(|it| CorpusFile::new(it, name).read()).unwrap_or_default();
    entries.extend(precedents);
    loop {
        let rest = entries.split_off(entries.len().min(CORPUS_PART_ENTRIES_MAX));
        let part = CorpusPart { name: name.into(), shares: shares.clone(), entries };
        if let Err(error) = farm.client.upload_corpus(&part) {
            return note(format_args!("note: the farm did not take the corpus: {error}"));
        }
        entries = rest;
        if entries.is_empty() {
            return;
        }
    }
}

/// Adds the farm's plans to the directory.
pub fn download(farm: &Farm, directory: &Path, name: &str, build: &BuildId) {
    let save = || -> Result<()> {
        let CorpusPart { shares, entries, .. } = farm.client.download_corpus(name)?;
        Ok(CorpusFile::new(directory, name).update(|saved| {
            let mut corpus = Corpus::new(build);
            corpus.merge(entries.into_iter().chain(saved));
            (shares, corpus.best_found())
        })?)
    };
    if let Err(error) = save() {
        note(format_args!("note: the farm's corpus is not saved here: {error:#}"));
    }
}
