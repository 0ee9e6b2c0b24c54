//! Writes and syncs a spool's files, and finds those that dead workers have left.

use super::archive::Archive;
use super::stall::StallGuard;
use super::{Contents, Entry, Spool};
use reprise_campaign::Lock;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// When runs keep failing, their files share a sync of the folder.
const SYNC_INTERVAL: Duration = Duration::from_millis(500);
/// A file system commits concurrent syncs together. One by one, a request's could outlast its leases.
const SYNCS_AT_ONCE: usize = 32;
/// How long a file is left alone after it could not be read or deleted.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
const FOLDER: &str = "spool";
/// How the name of a file ends until it is whole.
const DRAFT: &str = "draft";

pub struct Disk {
    pub folder: PathBuf,
    state: Mutex<State>,
    written: Condvar,
    pub guard: StallGuard,
}

#[derive(Default)]
struct State {
    /// A file is here until its sync has ended.
    unsynced: BTreeSet<PathBuf>,
    is_failing: bool,
    /// When each file that is in trouble was last tried.
    troubled: BTreeMap<PathBuf, Instant>,
}

impl Disk {
    pub fn new(work_dir: &Path) -> Disk {
        let ((state, written), guard) = (Default::default(), StallGuard::new());
        Disk { folder: work_dir.join(FOLDER), state, written, guard }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics over the spool")
    }

    /// The file outlasts a kill at once. Another thread syncs it, or else the next failures would wait
    /// in their pipe meanwhile, where a kill would lose them.
    pub fn write(&self, file: &Path, text: Vec<u8>) {
        let (folder, draft, whole) =
            (self.folder.clone(), file.with_extension(DRAFT), file.to_owned());
        self.note(self.guard.call(move || {
            if !folder.is_dir() {
                fs::create_dir_all(&folder)?;
                folder.ancestors().skip(1).take(3).for_each(|it| drop(sync(it)));
            }
            let written = fs::write(&draft, text).and_then(|()| fs::rename(&draft, whole));
            written.inspect_err(|_| drop(fs::remove_file(&draft)))
        }));
        self.sync_soon(file);
    }

    /// Does something to a file, which another worker may have delivered and deleted meanwhile.
    fn unless_gone(&self, file: &Path, act: fn(&Path) -> io::Result<()>) -> io::Result<()> {
        let file = file.to_owned();
        self.guard
            .call(move || act(&file).or_else(|it| if file.exists() { Err(it) } else { Ok(()) }))
    }

    fn sync_soon(&self, file: &Path) {
        self.state().unsynced.insert(file.into());
        self.written.notify_one();
    }

    fn wait_for_unsynced(&self) -> BTreeSet<PathBuf> {
        let state = self.written.wait_while(self.state(), |state| state.unsynced.is_empty());
        state.expect("nothing panics over the spool").unsynced.clone()
    }

    fn sync(&self, path: &Path) {
        if let error @ Err(_) = self.unless_gone(path, sync) {
            self.note(error);
        }
    }

    fn note(&self, written: io::Result<()>) {
        let was_failing = std::mem::replace(&mut self.state().is_failing, written.is_err());
        if let (false, Err(error)) = (was_failing, written) {
            tracing::warn!(%error, "cannot write the spool; results wait in memory");
        }
    }

    #[cfg(test)]
    pub fn unsynced(&self) -> usize {
        self.state().unsynced.len()
    }

    pub fn remove(&self, file: &Path) {
        if let Err(error) = self.unless_gone(file, |file| fs::remove_file(file)) {
            self.note_trouble(file, &error.to_string());
        }
    }

    /// Another worker may have delivered the file meanwhile.
    fn leave(&self, file: &Path, why: &str) {
        if file.exists() {
            self.note_trouble(file, why);
        }
    }

    fn note_trouble(&self, file: &Path, why: &str) {
        if self.state().troubled.insert(file.into(), Instant::now()).is_none() {
            tracing::warn!(file = %file.display(), why, "cannot use a spool file; it is kept");
        }
    }
}

impl Spool {
    /// Makes each file outlast a power cut: at once, unless it follows another closely.
    pub fn keep_syncing(&self) -> ! {
        loop {
            self.sync(&self.disk.wait_for_unsynced());
            std::thread::sleep(SYNC_INTERVAL);
        }
    }

    /// Returns once these files would outlast a power cut, or the disk has refused them. Whoever sends
    /// failures calls this first.
    pub fn sync<'a>(&self, files: impl IntoIterator<Item = &'a PathBuf>) {
        let disk = &self.disk;
        let files =
            Vec::from_iter(files.into_iter().filter(|it| disk.state().unsynced.contains(*it)));
        if files.is_empty() {
            return;
        }
        std::thread::scope(|scope| {
            for share in files.chunks(files.len().div_ceil(SYNCS_AT_ONCE)) {
                scope.spawn(move || share.iter().for_each(|file| disk.sync(file)));
            }
        });
        disk.sync(&disk.folder);
        for file in files {
            disk.state().unsynced.remove(file);
        }
    }

    /// Takes in the files of dead workers, in any of the `workers` folder's own. Says whether it
    /// could read them all.
    pub fn adopt(&self, workers: &Path) -> bool {
        let mut files = list(&self.disk.folder);
        for work_dir in list(workers) {
            // The files were listed first, so if nobody has the folder now, their writers are dead.
            let (left, marks) = (list(&work_dir.join(FOLDER)), Archive::new(&work_dir).marks());
            let has_any = !left.is_empty() || !marks.is_empty();
            if has_any && !Lock::is_held(&work_dir.join("lock")) {
                files.extend(left);
                self.adopt_archive(&work_dir, marks);
            }
        }
        for file in files {
            let is_own =
                file.file_name().is_some_and(|it| it.to_string_lossy().starts_with(&self.prefix));
            let tried = self.disk.state().troubled.get(&file).copied();
            let is_due = tried.is_none_or(|at| at.elapsed() > RETRY_INTERVAL);
            if !is_own && is_due && !self.entries().contains_key(&file) {
                self.adopt_file(&file);
            }
        }
        self.disk.state().troubled.is_empty()
    }

    /// Gives a file to the courier.
    pub(super) fn adopt_file(&self, file: &Path) {
        self.read(file).unwrap_or_else(|why| self.disk.leave(file, &why));
    }

    fn read(&self, file: &Path) -> Result<(), String> {
        let text = fs::read(file).map_err(|error| error.to_string())?;
        match Contents::decode(&text) {
            Ok(it) => {
                // Its writer may have been killed before the sync.
                self.disk.sync_soon(file);
                self.entries().insert(file.into(), Entry::new(it, text.len(), true));
            }
            // A kill or a power cut ended its writing.
            Err(_) if text.is_empty() || file.extension() == Some(DRAFT.as_ref()) => {
                self.disk.remove(file)
            }
            Err(why) => return Err(why),
        }
        Ok(())
    }
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

pub fn list(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

#[test]
fn a_worker_whose_lock_was_wiped_does_not_adopt_its_own_files() {
    let (workers, goal) =
        (tempfile::tempdir().unwrap(), crate::fixtures::fake::submission("", "0..1").goal);
    let [own, heir] =
        ["0", "1"].map(|it| Spool::new(&workers.path().join(it), super::Key::random()));
    let file = own.keep(super::Piece::new(crate::api::LeaseId(1)), &goal);
    for (spool, is_loose) in [(own, false), (heir, true)] {
        assert!(spool.adopt(workers.path()));
        assert_eq!(spool.entries()[&file].is_loose, is_loose);
    }
}
