//! The failures that the farm has acknowledged, in case its database loses them.
//!
//! Each file is in a folder that is named after a [`Mark`] which stands for it. Every change is a
//! rename, so that holds whenever a worker is killed, and the disk is all the state that there is.

use super::Spool;
use super::disk::list;
use crate::api::{MARKS_MAX, Mark};
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io};

const FOLDER: &str = "acknowledged";
/// Far longer than a standby should be behind. Beyond any of these limits the oldest files go, since a
/// database loses its latest commits.
const KEEP: Duration = Duration::from_secs(24 * 3600);
const FILES_MAX: usize = 50_000;
const BYTES_MAX: u64 = 256 << 20;
/// How long a forgotten mark whose folder could not be deleted is not shown.
const STUCK_FOR: Duration = Duration::from_secs(600);

pub struct Archive {
    folder: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The mark that the database was last seen to have. Only its files may be deleted.
    confirmed: Option<Mark>,
    /// When each forgotten mark was last found to have a folder that could not be deleted.
    stuck: BTreeMap<Mark, Instant>,
}

impl Archive {
    pub fn new(work_dir: &Path) -> Archive {
        Archive { folder: work_dir.join(FOLDER), state: Mutex::default() }
    }

    pub fn marks(&self) -> BTreeSet<Mark> {
        marks_in(&self.folder)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics over the spool")
    }

    fn folder_of(&self, Mark(mark): Mark) -> PathBuf {
        self.folder.join(mark.to_string())
    }
}

impl Spool {
    /// Takes these out of the spool, since their failures are on record. A disk that cannot keep one
    /// does without.
    pub fn acknowledge(&self, files: &[PathBuf], mark: Mark) {
        for file in files {
            // Once the file has been moved, another thread may bring it back with a new entry.
            self.entries().remove(file);
            if self.move_into(&self.archive.folder_of(mark), file).is_err() {
                self.disk.remove(file);
            }
        }
    }

    /// The marks to show the farm, the oldest first.
    pub fn marks(&self) -> Vec<Mark> {
        let folder = self.archive.folder.clone();
        let all = self.disk.guard.ask(move || marks_in(&folder)).unwrap_or_default();
        let stuck = &mut self.archive.state().stuck;
        stuck.retain(|_, since| since.elapsed() < STUCK_FOR);
        all.into_iter().filter(|mark| !stuck.contains_key(mark)).take(MARKS_MAX).collect()
    }

    /// Takes in that the database has the marks that were `shown`, and may have a `successor` for them.
    pub fn confirm(&self, shown: &[Mark], successor: Option<Mark>) {
        if let Some(successor) = successor {
            shown.iter().for_each(|&mark| self.merge(&self.archive.folder_of(mark), successor));
        }
        self.archive.state().confirmed = successor.or(shown.first().copied());
    }

    /// Gives the files of marks that the database lacks to the courier.
    pub fn send_again(&self, forgotten: &[Mark]) {
        self.archive.state().confirmed = None;
        for &mark in forgotten {
            let folder = self.archive.folder_of(mark);
            for file in self.list(&folder) {
                self.adopt_file(&self.move_into(&self.disk.folder, &file).unwrap_or(file));
            }
            // Otherwise the farm would serve none of this worker's exchanges.
            if self.disk.guard.call(move || fs::remove_dir(folder)).is_err() {
                self.archive.state().stuck.insert(mark, Instant::now());
            }
        }
    }

    /// Takes over the files of a dead worker's folder, under their own marks.
    pub(super) fn adopt_archive(&self, work_dir: &Path, marks: BTreeSet<Mark>) {
        let other = Archive::new(work_dir);
        if other.folder != self.archive.folder {
            marks.into_iter().for_each(|mark| self.merge(&other.folder_of(mark), mark));
        }
    }

    /// Deletes the files that are beyond the limits.
    pub fn trim_archive(&self, now: SystemTime) {
        let Some(mark) = self.archive.state().confirmed else { return };
        let folder = self.archive.folder_of(mark);
        // A rename sets a file's time of change, so that is never before its acknowledgement.
        let describe = |file: PathBuf| {
            let facts = file.metadata().ok()?;
            let changed = Duration::new(facts.ctime() as u64, facts.ctime_nsec() as u32);
            Some((SystemTime::UNIX_EPOCH + changed, facts.len(), file))
        };
        let mut files = Vec::from_iter(list(&folder).into_iter().filter_map(describe));
        files.sort_unstable();
        let mut bytes = 0;
        for (place, (changed, size, file)) in files.into_iter().rev().enumerate() {
            bytes += size;
            if changed + KEEP < now || place >= FILES_MAX || bytes > BYTES_MAX {
                let _ = fs::remove_file(file);
            }
        }
        self.remove_if_empty(folder);
    }

    /// Puts a folder's files under a mark. The first folder, which has the most, takes one rename.
    fn merge(&self, folder: &Path, mark: Mark) {
        let (from, to) = (folder.to_owned(), self.archive.folder_of(mark));
        let whole = to.clone();
        if self.disk.guard.call(move || fs::rename(from, whole)).is_err() {
            self.list(folder).iter().for_each(|file| drop(self.move_into(&to, file)));
            self.remove_if_empty(folder.to_owned());
        }
    }

    /// Gives the file's new path.
    fn move_into(&self, folder: &Path, file: &Path) -> io::Result<PathBuf> {
        let moved = folder.join(file.file_name().unwrap_or_default());
        let (folder, from, to) = (folder.to_owned(), file.to_owned(), moved.clone());
        self.disk.guard.call(move || {
            let attempt = || fs::create_dir_all(&folder).and_then(|()| fs::rename(&from, &to));
            // Another thread may rename or delete the folder between those two steps.
            attempt().or_else(|_| attempt())
        })?;
        Ok(moved)
    }

    fn list(&self, folder: &Path) -> Vec<PathBuf> {
        let folder = folder.to_owned();
        self.disk.guard.ask(move || list(&folder)).unwrap_or_default()
    }

    fn remove_if_empty(&self, folder: PathBuf) {
        let _ = self.disk.guard.call(move || fs::remove_dir(folder));
    }
}

fn marks_in(folder: &Path) -> BTreeSet<Mark> {
    let mark = |path: PathBuf| path.file_name()?.to_str()?.parse().ok().map(Mark);
    list(folder).into_iter().filter_map(mark).collect()
}
