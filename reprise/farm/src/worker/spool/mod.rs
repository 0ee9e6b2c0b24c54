//! The spool: every failure that the farm has not acknowledged, in memory and in a file of its own.
//!
//! A pass can be made again, but a failure may never repeat. A file is written once, and goes to the
//! `archive` once its failure is on record. One that is delivered twice changes nothing.

mod archive;
mod disk;
mod file;
mod stall;
#[cfg(test)]
mod tests;

pub use file::Contents;

use crate::api::{FAILURE_NAMES_MAX, FailureName, Key, Piece};
use reprise_campaign::{Goal, Tally};
use reprise_driver::runner::BuildId;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

pub struct Spool {
    pub key: Key,
    /// How the names of this process's files begin.
    prefix: String,
    count: AtomicU64,
    entries: Mutex<BTreeMap<PathBuf, Entry>>,
    disk: disk::Disk,
    archive: archive::Archive,
}

#[derive(Clone)]
pub struct Entry {
    pub contents: Arc<Contents>,
    pub bytes: usize,
    pub since: Instant,
    /// Whether it is for the courier to deliver, since no lease of this process has it.
    pub is_loose: bool,
}

impl Spool {
    pub fn new(work_dir: &Path, key: Key) -> Spool {
        let (prefix, (count, entries)) =
            (format!("{:016x}", fastrand::u64(..)), Default::default());
        let (disk, archive) = (disk::Disk::new(work_dir), archive::Archive::new(work_dir));
        Spool { key, prefix, count, entries, disk, archive }
    }

    /// By their files, which a full disk may have refused. Each process's are in order.
    pub fn entries(&self) -> MutexGuard<'_, BTreeMap<PathBuf, Entry>> {
        self.entries.lock().expect("nothing panics over the spool")
    }

    /// Keeps a piece that has a failure, and gives its file.
    pub fn keep(&self, mut piece: Piece, goal: &Goal) -> PathBuf {
        // It is also sent as part of a larger piece. Only seeds would tell the farm so.
        if piece.batch.checked.is_empty() {
            let failed = piece.batch.failures.len() as u64;
            (piece.id, piece.batch.tally) = (0, Tally::default());
            let totals = &mut piece.batch.tally.totals;
            (totals.seeds_failed, totals.guided.failed) = (failed, failed);
        }
        let names = piece.failure_names(|failure_type| goal.ignores(failure_type));
        let contents = Contents::new(self.key.clone(), vec![piece], names);
        let (text, number) = (contents.encode(), self.count.fetch_add(1, Relaxed));
        let file = self.disk.folder.join(format!("{}-{number:012}.json", self.prefix));
        self.entries().insert(file.clone(), Entry::new(contents, text.len(), false));
        self.disk.write(&file, text);
        file
    }

    /// Leaves these to the courier.
    pub fn set_aside(&self, files: &[PathBuf]) {
        let mut entries = self.entries();
        for file in files {
            entries.entry(file.clone()).and_modify(|entry| entry.is_loose = true);
        }
    }

    /// Deletes a file that has no failure worth keeping.
    pub fn remove(&self, file: &Path) {
        self.disk.remove(file);
        self.entries().remove(file);
    }

    /// The builds that its failures are of.
    pub fn builds(&self) -> BTreeSet<BuildId> {
        let entries = self.entries();
        let pieces = entries.values().flat_map(|entry| &entry.contents.pieces);
        pieces.filter_map(|piece| Some(piece.terms.as_ref()?.build.clone())).collect()
    }

    /// The names of this process's latest failures, apart from those in some files.
    pub fn names_besides(&self, is_sent: impl Fn(&PathBuf) -> bool) -> Vec<FailureName> {
        let entries = self.entries();
        let own = entries.iter().filter(|(file, it)| it.contents.key == self.key && !is_sent(file));
        own.flat_map(|(_, it)| &it.contents.names).rev().take(FAILURE_NAMES_MAX).copied().collect()
    }
}

impl Entry {
    fn new(contents: Contents, bytes: usize, is_loose: bool) -> Entry {
        Entry { contents: Arc::new(contents), bytes, since: Instant::now(), is_loose }
    }
}
