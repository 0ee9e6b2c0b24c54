//! Keeps a core's corpus in step with its worker's copy, and offers the farm what it finds.

use crate::api::{CorpusPart, Piece, Search};
use reprise_campaign::guided::Searcher;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

const OFFER_EVERY: Duration = Duration::from_millis(500);

pub struct CorpusLink {
    file: Option<File>,
    /// How much of it has been merged.
    read: u64,
    offered: Instant,
}

impl CorpusLink {
    pub fn new() -> CorpusLink {
        CorpusLink { file: None, read: 0, offered: Instant::now() }
    }

    /// The worker may have fetched a new copy since the last lease.
    pub fn open(&mut self, path: Option<&Path>) {
        let file = path.and_then(|path| File::open(path).ok());
        let inode = |file: &Option<File>| Some(file.as_ref()?.metadata().ok()?.ino());
        if inode(&file) != inode(&self.file) {
            (self.file, self.read) = (file, 0);
        }
    }

    /// Merges the whole lines that the copy has gained.
    pub fn read_on(&mut self, searcher: &Searcher) {
        let (Some(mut file), mut text) = (self.file.as_ref(), Vec::new()) else { return };
        let _ = file.seek(SeekFrom::Start(self.read)).and_then(|_| file.read_to_end(&mut text));
        for line in text.split_inclusive(|&it| it == b'\n').filter(|it| it.ends_with(b"\n")) {
            self.read += line.len() as u64;
            if let Ok(CorpusPart { shares, entries, .. }) = serde_json::from_slice(line) {
                let own = &mut searcher.shared().corpus;
                own.merge_later(entries);
                if own.shares.is_empty() {
                    own.shares = shares;
                }
            }
        }
    }

    /// Adds the best of what the search has found to a piece, if that is due, or if `is_last`.
    pub fn offer(
        &mut self,
        searcher: &mut Searcher,
        search: &Search,
        piece: &mut Piece,
        is_last: bool,
    ) {
        let (Some(name), waited) = (&search.corpus, self.offered.elapsed()) else { return };
        let count = (search.room as f64 * waited.as_secs_f64().min(1.0)) as usize;
        if is_last || (waited >= OFFER_EVERY && count > 0 && piece.corpus.is_none()) {
            let entries = searcher.take_unshared(if is_last { search.room } else { count });
            let shares = searcher.shared().corpus.shares.clone();
            if !entries.is_empty() {
                let part = piece
                    .corpus
                    .get_or_insert(CorpusPart { shares, ..CorpusPart::new(name.clone()) });
                part.entries.extend(entries);
            }
            self.offered = Instant::now();
        }
    }
}
