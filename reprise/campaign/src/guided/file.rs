//! A corpus on disk: one file in the corpus directory for each system and profile.
//!
//! Each line is a checksum and some JSON: first the specialists' shares, and then one entry a line.
//! A line that is damaged is skipped, so damage costs only the time to find those plans again.
//!
//! The directory may be the user's. A file with no intact line is not ours, and is left alone.

use super::corpus::{Corpus, Entry};
use reprise_plan::Shares;
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use xxhash_rust::xxh3::xxh3_64;

const EXTENSION: &str = "corpus";
/// Each edit of a custom profile starts a new file, so the least recently saved ones are deleted.
const FILES_MAX: usize = 16;
/// How long to wait for another hunt to finish saving. That hunt may have been paused.
const WAIT_MAX: Duration = Duration::from_secs(5);

/// The file that holds one corpus.
#[derive(Clone, Debug)]
pub struct CorpusFile {
    path: PathBuf,
    /// The file as it was when this last read or wrote it.
    known: Option<Version>,
}

/// Tells one saved file from the next.
type Version = (u64, SystemTime);

impl CorpusFile {
    /// The file in `directory` for the corpus of this [name](crate::Goal::corpus_name).
    pub fn new(directory: &Path, name: &str) -> CorpusFile {
        let names = std::iter::once(name.into()).chain((1..).map(|n| format!("{name}.{n}")));
        let mut paths = names.map(|name: String| directory.join(format!("{name}.{EXTENSION}")));
        let path = paths.find(|path| !path.exists() || is_corpus(path)).expect("there is no end");
        CorpusFile { path, known: None }
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// What can be read of it, the most valuable entries first. A missing file is an empty corpus.
    pub fn read(&self) -> (Shares, Vec<Entry>) {
        let bytes = fs::read(&self.path).unwrap_or_default();
        let mut lines = bytes.split(|&byte| byte == b'\n');
        let shares = lines.next().and_then(decode).unwrap_or_default();
        (shares, lines.filter_map(decode).collect())
    }

    /// Adds what can be read of it to `corpus`.
    pub fn load(&mut self, corpus: &mut Corpus) {
        self.known = self.version();
        let (shares, entries) = self.read();
        corpus.shares.extend(shares);
        corpus.merge(entries);
    }

    /// Replaces the file. `merge` is given any entries that another hunt has saved there
    /// meanwhile, and returns what it is to hold. Hunts that share a directory take turns at this,
    /// and the error is [`io::ErrorKind::TimedOut`] if the turn does not come soon.
    pub fn update(
        &mut self,
        merge: impl FnOnce(Vec<Entry>) -> (Shares, Vec<Arc<Entry>>),
    ) -> io::Result<()> {
        let directory = self.path.parent().expect("the file is in a directory");
        fs::create_dir_all(directory)?;
        let _turn = wait_for_turn(directory)?;
        let (shares, entries) =
            merge(if self.version() == self.known { Vec::new() } else { self.read().1 });
        // The lock makes one name enough, so a hunt that is killed leaves no litter for long.
        let draft = directory.join(".reprise-corpus-draft");
        // Whoever shares the directory may have left a link there.
        let _ = fs::remove_file(&draft);
        let mut file = BufWriter::new(File::create_new(&draft)?);
        encode(&mut file, &shares)?;
        entries.iter().try_for_each(|entry| encode(&mut file, &**entry))?;
        file.into_inner()?.sync_all()?;
        fs::rename(&draft, &self.path)?;
        self.known = self.version();
        delete_oldest(directory)
    }

    fn version(&self) -> Option<Version> {
        let metadata = self.path.metadata().ok()?;
        Some((metadata.len(), metadata.modified().ok()?))
    }
}

fn wait_for_turn(directory: &Path) -> io::Result<File> {
    // The directory is the user's, so a file of this name must keep its contents.
    let lock = File::options().create(true).append(true).open(directory.join("lock"))?;
    let start = Instant::now();
    loop {
        match lock.try_lock() {
            Ok(()) => return Ok(lock),
            Err(TryLockError::Error(error)) => return Err(error),
            Err(TryLockError::WouldBlock) if start.elapsed() > WAIT_MAX => {
                return Err(io::Error::new(
                    io::ErrorKind::TimedOut,
                    "another process holds its lock",
                ));
            }
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(10)),
        }
    }
}

fn encode(file: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let json = serde_json::to_string(value)?;
    writeln!(file, "{:016x} {json}", xxh3_64(json.as_bytes()))
}

fn decode<T: DeserializeOwned>(line: &[u8]) -> Option<T> {
    let (checksum, json) = str::from_utf8(line).ok()?.split_once(' ')?;
    let is_intact = u64::from_str_radix(checksum, 16) == Ok(xxh3_64(json.as_bytes()));
    is_intact.then(|| serde_json::from_str(json).ok())?
}

fn is_corpus(path: &Path) -> bool {
    let Some(file) = path.is_file().then(|| File::open(path).ok()).flatten() else { return false };
    let mut lines = BufReader::new(file).split(b'\n').map_while(Result::ok);
    lines.any(|line| decode::<IgnoredAny>(&line).is_some())
}

/// Whether the name ends in a profile's hash. A copy that the user has made of one does not.
fn is_of_a_profile(path: &Path) -> bool {
    let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(EXTENSION));
    let hash = name.and_then(|name| name.strip_suffix('.')?.rsplit_once('-'));
    hash.is_some_and(|(_, hash)| hash.len() == 16 && u64::from_str_radix(hash, 16).is_ok())
}

fn delete_oldest(directory: &Path) -> io::Result<()> {
    let paths = fs::read_dir(directory)?.filter_map(|item| Some(item.ok()?.path()));
    let ours = paths.filter(|path| is_of_a_profile(path) && is_corpus(path));
    let mut files: Vec<_> =
        ours.filter_map(|path| Some((path.metadata().ok()?.modified().ok()?, path))).collect();
    files.sort();
    files.iter().rev().skip(FILES_MAX).try_for_each(|(_, path)| fs::remove_file(path))
}
