//! The spool keeps a worker's unacknowledged updates on disk, in case the worker is killed.
//!
//! Each worker process has its own key and its own file. After a restart, the new process sends the
//! old file's updates under the old key, and does not continue the old leases. So a file that is
//! stale, or is read twice, can only repeat updates, which a coordinator ignores.

use crate::api::{Key, LeaseUpdate};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// A worker's unacknowledged updates, with one more to end each lease that they leave open.
#[derive(Serialize, Deserialize)]
pub struct SpooledReport {
    pub key: Key,
    #[serde(rename = "pieces")]
    pub updates: Vec<LeaseUpdate>,
}

pub struct Spool {
    folder: PathBuf,
    file: PathBuf,
    written: Vec<u8>,
    is_failing: bool,
}

impl Spool {
    /// A new spool, and the files that earlier worker processes left.
    pub fn open(work_dir: &Path) -> (Spool, Vec<PathBuf>) {
        let folder = work_dir.join("spool");
        let left = fs::read_dir(&folder).into_iter().flatten().flatten().map(|file| file.path());
        let file = folder.join(format!("{:016x}.json", fastrand::u64(..)));
        (Spool { folder, file, written: Vec::new(), is_failing: false }, left.collect())
    }

    /// Reads what an earlier worker process left. A file that is torn was never synced, and so had
    /// nothing in it but passes.
    pub fn read(file: &Path) -> Option<SpooledReport> {
        serde_json::from_slice(&fs::read(file).ok()?).ok()
    }

    /// Replaces what is kept. If the disk is full the updates are still sent, and at worst their
    /// seeds are run again.
    pub fn keep(&mut self, report: &SpooledReport) {
        let text = serde_json::to_vec(report).expect("updates are plain data");
        if text == self.written {
            return;
        }
        let kept = match &report.updates[..] {
            [] => fs::remove_file(&self.file).or(Ok(())),
            updates => self.write(&text, updates.iter().any(needs_sync)),
        };
        if let (Err(error), false) = (&kept, self.is_failing) {
            tracing::warn!(%error, "cannot write the spool; results wait in memory");
        }
        self.is_failing = kept.is_err();
        if kept.is_ok() {
            self.written = text;
        }
    }

    fn write(&self, text: &[u8], sync: bool) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        let mut draft = tempfile::NamedTempFile::new_in(&self.folder)?;
        draft.write_all(text)?;
        if sync {
            draft.as_file().sync_all()?;
        }
        draft.persist(&self.file)?;
        if sync { File::open(&self.folder)?.sync_all() } else { Ok(()) }
    }
}

/// Whether an update must be synced to the spool. A nondeterministic failure may never happen
/// again.
pub fn needs_sync(update: &LeaseUpdate) -> bool {
    !update.batch.failures.is_empty() || !update.batch.analyses.is_empty()
}
