//! The spool keeps a worker's unacknowledged updates on disk, in case the worker is killed.
//!
//! Each worker process has its own key and its own files:
//!
//! - Its sealed updates, in one file that is synced before a failure in it is sent.
//! - A file for each update that has a failure and is not sealed yet, written as the failure comes.
//! - A file for each time that it set updates aside, because the farm would not record them.
//!
//! The `courier` delivers the last kind, and whatever a dead process left. A file that is stale, or
//! is read twice, can only repeat updates, which changes nothing.

use crate::api::{Key, LeaseId, LeaseUpdate};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

const VERSION: u32 = 2;
/// A file ends with this field, which covers all that comes before it.
const CHECKSUM: &str = r#","checksum":"#;
/// How the name of a file ends until it is whole.
const DRAFT: &str = "draft";

/// The contents of a file. Those of version 1 have no version and no checksum.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SpooledReport {
    #[serde(default)]
    version: Option<u32>,
    pub key: Key,
    #[serde(rename = "pieces")]
    pub updates: Vec<LeaseUpdate>,
    #[serde(default, skip_serializing)]
    checksum: Option<String>,
}

pub struct Spool {
    pub key: Key,
    pub folder: PathBuf,
    /// How the names begin of the files that this process is still keeping up.
    prefix: String,
    /// What the file of sealed updates holds.
    written: Mutex<Vec<u8>>,
    /// The unsealed updates that have files, by their leases and numbers.
    unsealed: Mutex<BTreeSet<(LeaseId, u32)>>,
    /// Updates that were set aside when the disk would not take them.
    unwritten: Mutex<Vec<LeaseUpdate>>,
    is_failing: AtomicBool,
}

impl Spool {
    pub fn new(work_dir: &Path, key: Key) -> Spool {
        let (written, unsealed, unwritten, is_failing) = Default::default();
        let (folder, prefix) = (Spool::folder(work_dir), random_name());
        Spool { key, folder, prefix, written, unsealed, unwritten, is_failing }
    }

    pub fn folder(work_dir: &Path) -> PathBuf {
        work_dir.join("spool")
    }

    /// Whether this process is still keeping a file up.
    pub fn is_live(&self, file: &Path) -> bool {
        file.file_name().is_some_and(|name| name.to_string_lossy().starts_with(&self.prefix))
    }

    /// Replaces the sealed updates, and drops the files of those that are no longer `unsealed`. If
    /// the disk is full the updates are still sent, and at worst their seeds are run again.
    pub fn keep(&self, updates: Vec<LeaseUpdate>, unsealed: impl Fn(LeaseId, u32) -> bool) {
        let (file, mut written) = (self.file(""), lock(&self.written));
        let sync = updates.iter().any(needs_sync);
        let pending = BTreeSet::from_iter(updates.iter().map(|it| (it.lease, it.number)));
        let text = self.encode(updates);
        let is_kept = text == *written
            || match pending.is_empty() {
                true => fs::remove_file(&file).is_ok(),
                false => self.write(&file, &text, sync),
            };
        *written = if is_kept { text } else { Vec::new() };
        lock(&self.unsealed).retain(|&(lease, number)| {
            let is_needed =
                unsealed(lease, number) || (!is_kept && pending.contains(&(lease, number)));
            is_needed || fs::remove_file(self.unsealed_file(lease, number)).is_err_and(is_there)
        });
    }

    /// Keeps an update that may yet grow. That outlasts a kill at once, and a power cut once the
    /// update has been sealed.
    pub fn keep_unsealed(&self, update: LeaseUpdate) {
        let (lease, number) = (update.lease, update.number);
        if self.write(&self.unsealed_file(lease, number), &self.encode(vec![update]), false) {
            lock(&self.unsealed).insert((lease, number));
        }
    }

    /// Leaves updates to the courier.
    pub fn set_aside(&self, updates: Vec<LeaseUpdate>) {
        let file = self.folder.join(format!("{}.json", random_name()));
        if !updates.is_empty() && !self.write(&file, &self.encode(updates.clone()), true) {
            lock(&self.unwritten).extend(updates);
        }
    }

    /// Takes the updates that were set aside, and have no file.
    pub fn take_unwritten(&self) -> Vec<LeaseUpdate> {
        std::mem::take(&mut lock(&self.unwritten))
    }

    /// Reads a file. There is no report in one whose writing a kill or a power cut has ended,
    /// before any failure in it was synced.
    pub fn read(file: &Path) -> Result<Option<SpooledReport>, String> {
        let text = fs::read(file).map_err(|error| error.to_string())?;
        let is_draft = file.extension().is_some_and(|it| it == DRAFT);
        match decode(&text) {
            Err(_) if text.is_empty() || is_draft => Ok(None),
            report => report.map(Some),
        }
    }

    fn file(&self, suffix: &str) -> PathBuf {
        self.folder.join(format!("{}{suffix}.json", self.prefix))
    }

    fn unsealed_file(&self, lease: LeaseId, number: u32) -> PathBuf {
        self.file(&format!("-{lease}-{number}"))
    }

    fn encode(&self, updates: Vec<LeaseUpdate>) -> Vec<u8> {
        let (version, key) = (Some(VERSION), self.key.clone());
        let report = SpooledReport { version, key, updates, checksum: None };
        let mut text = serde_json::to_vec(&report).expect("updates are plain data");
        text.pop();
        text.extend(ending(&text).as_bytes());
        text
    }

    /// Says whether it could.
    fn write(&self, file: &Path, text: &[u8], sync: bool) -> bool {
        let draft = self.folder.join(format!("{}-{}.{DRAFT}", self.prefix, random_name()));
        let write = || {
            if !self.folder.is_dir() {
                fs::create_dir_all(&self.folder)?;
                self.folder.ancestors().skip(1).take(3).for_each(|it| drop(sync_folder(it)));
            }
            let mut open = File::create(&draft)?;
            open.write_all(text)?;
            if sync {
                open.sync_all()?;
            }
            fs::rename(&draft, file)?;
            if sync { sync_folder(&self.folder) } else { Ok(()) }
        };
        let written = write().inspect_err(|_| drop(fs::remove_file(&draft)));
        if let (false, Err(error)) = (self.is_failing.swap(written.is_err(), Relaxed), &written) {
            tracing::warn!(%error, "cannot write the spool; results wait in memory");
        }
        written.is_ok()
    }
}

/// Whether an update must be synced to the spool. A nondeterministic failure may never happen
/// again.
pub fn needs_sync(update: &LeaseUpdate) -> bool {
    update.has_failure() || !update.batch.analyses.is_empty()
}

fn ending(body: &[u8]) -> String {
    format!("{CHECKSUM}\"{}\"}}", blake3::hash(body))
}

fn decode(text: &[u8]) -> Result<SpooledReport, String> {
    let report: SpooledReport = serde_json::from_slice(text)
        .map_err(|error| format!("it is damaged, or is of another version: {error}"))?;
    let (body, end) = text.split_at(text.len().saturating_sub(ending(&[]).len()));
    match (report.version, &report.checksum) {
        (None, None) => Ok(report),
        (Some(VERSION), _) if end == ending(body).as_bytes() => Ok(report),
        (Some(VERSION) | None, _) => Err("it is damaged: its checksum is wrong".into()),
        (Some(other), _) => Err(format!("its version is {other}, and this program's is {VERSION}")),
    }
}

fn random_name() -> String {
    format!("{:016x}", fastrand::u64(..))
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn is_there(error: io::Error) -> bool {
    error.kind() != io::ErrorKind::NotFound
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics over the spool")
}

#[test]
fn a_change_of_any_bit_is_noticed() {
    let spool = Spool::new(Path::new("unused"), Key::random());
    let mut update = LeaseUpdate::new(LeaseId(1), 0);
    update.batch.checked.insert(8..9);
    let text = spool.encode(vec![update]);
    assert!(decode(&text).is_ok());
    for bit in 0..8 * text.len() {
        let mut damaged = text.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(decode(&damaged).is_err(), "{}", String::from_utf8_lossy(&damaged));
    }
}
