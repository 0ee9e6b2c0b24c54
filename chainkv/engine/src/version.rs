//! The store's [`View`]: the runs that one manifest names. The newest that has a key decides.

use crate::cursor::walk;
use crate::files::{Files, Reach, ToCache, ToDisk};
use crate::filter::Fingerprint;
use crate::run::Run;
use crate::stack::Stack;
use crate::{Result, manifest};
use bytes::Bytes;
use chainkv_core::engine::{FileInfo, Keys, RESERVED_KEYS, StorageError, View, Visit};
use reprise_host::DiskError;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// A copy shares the runs, so it costs the same at any size. No run is empty.
#[derive(Clone)]
pub struct Version {
    pub files: Arc<Files>,
    /// The checkpoints that have not been merged yet, newest first.
    pub fresh: Vec<Arc<Run>>,
    /// What they are merged into, for each [`Stack`], newest and smallest first.
    pub levels: [Vec<Arc<Run>>; 2],
    pub summary: Bytes,
    /// Whether a checkpoint has come since a merge last found little waste.
    pub may_have_waste: bool,
}

impl Version {
    pub fn empty(files: Arc<Files>) -> Version {
        let (levels, summary, may_have_waste) = Default::default();
        Version { files, fresh: Vec::new(), levels, summary, may_have_waste }
    }

    /// Of two that have the same key, the newer comes first.
    pub fn runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.fresh.iter().chain(self.levels.iter().flatten())
    }

    /// Those that may have a key of this stack, newest first.
    pub fn runs_of(&self, stack: Stack) -> impl DoubleEndedIterator<Item = &Arc<Run>> {
        self.fresh.iter().chain(&self.levels[stack as usize])
    }

    fn find<R: Reach>(&self, key: &[u8]) -> Result<Option<Bytes>, R::Error> {
        let fingerprint = Fingerprint::of(key);
        let mut runs = self.runs_of(Stack::of(key)).peekable();
        while let Some(run) = runs.next() {
            if let Some(value) = run.get::<R>(key, fingerprint, runs.peek().is_none())? {
                return Ok(value);
            }
        }
        Ok(None)
    }

    fn tables(&self) -> impl Iterator<Item = FileInfo> {
        self.runs().flat_map(|run| &run.tables).map(|table| table.info.file)
    }
}

impl View for Version {
    fn summary(&self) -> &[u8] {
        &self.summary
    }

    fn files(&self) -> Vec<FileInfo> {
        self.tables().chain(self.runs().filter_map(|run| Some(run.list.get()?.0))).collect()
    }

    fn export(&self) -> (Vec<FileInfo>, Vec<u8>) {
        (self.tables().collect(), manifest::export(self))
    }

    fn verify_manifest(&self, name: &str) -> Result<()> {
        let missing = || StorageError::Damaged(format!("`{name}` is missing"));
        manifest::read_body(&self.files, name)?.map(drop).ok_or_else(missing)
    }

    fn file_bytes(&self) -> u64 {
        self.runs().map(|run| run.bytes).sum()
    }

    fn written_bytes(&self) -> u64 {
        self.files.written_bytes.load(Ordering::Relaxed)
    }

    /// The oldest run knows its count, so only the keys of the others are looked up.
    fn count(&self) -> Result<u64> {
        let mut newer = self.runs_of(Stack::Data);
        let Some(oldest) = newer.next_back() else { return Ok(0) };
        let mut count = oldest.counts.values - oldest.counts.reserved;
        walk(newer.map(|run| &run.tables[..]), &[], |(key, value), _| {
            if !RESERVED_KEYS.contains(&key) {
                let old = oldest.get::<ToDisk>(key, Fingerprint::of(key), true)?.flatten();
                count = count + u64::from(value.is_some()) - u64::from(old.is_some());
            }
            Ok(true)
        })?;
        Ok(count)
    }

    fn walk(&self, first: &[u8], visit: &mut Visit<'_>) -> Result<()> {
        let runs = self.runs().map(|run| &run.tables[..]);
        walk(runs, first, |(key, value), walked| Ok(visit(key, value, walked)))
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.find::<ToDisk>(key)
    }

    fn get_cached(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.find::<ToCache>(key).ok()
    }

    fn release(self: Arc<Self>) -> Result<(), DiskError> {
        let files = self.files.clone();
        drop(self);
        files.remove_unneeded()
    }
}

impl Keys for Version {
    fn keys_estimate(&self) -> u64 {
        self.runs().map(|run| run.counts.values).sum()
    }

    fn scan(&self, first: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<()> {
        self.walk(first, &mut |key, value, _| value.is_none_or(|value| visit(key, value)))
    }
}
