//! Builds: put together from chunks, of which only those that the disk lacks are fetched.
//!
//! Nothing on the disk is synced, since it is verified whenever it is read.

use crate::api::{ChunkHash, Client, Error, assemble};
use crate::worker::spool::Spool;
use reprise_driver::runner::BuildId;
use rustix::fs::{MemfdFlags, memfd_create};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File, Permissions};
use std::io::{self, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, SystemTime};

const CACHED_BUILDS_MAX: usize = 128;
const CACHED_BYTES_MAX: u64 = 4 << 30;
/// So many of the latest builds are kept whole, if the disk would not take their chunks or they are
/// slow to put together.
const KEPT_BUILDS_MAX: usize = 4;
/// A build of more, or about 256 MiB, is run from the disk.
const CHUNKS_IN_MEMORY_MAX: usize = 1024;
/// How long a core waits for a download before it gives its lease back.
const FARM_TIMEOUT: Duration = Duration::from_secs(20);
/// A mirror is only a convenience, so the farm is soon asked instead.
const MIRROR_TIMEOUT: Duration = Duration::from_secs(5);

/// A verified executable, in a file with no name. It cannot be evicted while it runs. In memory it
/// also needs neither free space nor a disk that allows programs.
pub struct Executable(File);

/// A file that is on no disk. Its name shows only in `/proc`.
pub fn file_in_memory(name: &str) -> io::Result<File> {
    // Newer kernels want to be told that it may be run, and older ones refuse to be.
    let memory = memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::EXEC);
    Ok(memory.or_else(|_| memfd_create(name, MemfdFlags::CLOEXEC))?.into())
}

/// Where this process's children can find a file that it has open.
pub fn path_of(file: &File) -> PathBuf {
    format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd()).into()
}

impl Executable {
    /// A file that is open for writing cannot be run.
    fn new(file: File) -> io::Result<Executable> {
        file.set_permissions(Permissions::from_mode(0o755))?;
        File::open(path_of(&file)).map(Executable)
    }

    pub fn path(&self) -> PathBuf {
        path_of(&self.0)
    }
}

/// Locked while its build is loaded, so that many cores make one download.
type Slot = Arc<Mutex<Weak<Executable>>>;

pub struct Builds {
    farm: Client,
    mirror: Option<Client>,
    /// The list of each build's chunks, by its ID.
    lists: Cache,
    chunks: Cache,
    /// The builds of its failures stay, since the farm may have deleted them by the time that it hears.
    spool: Arc<Spool>,
    in_use: Mutex<BTreeMap<BuildId, Slot>>,
    /// A download may outlast the lease that asked for it, and must not be in vain.
    kept: Mutex<VecDeque<Arc<Executable>>>,
}

/// What one attempt to put a build together has taken.
#[derive(Default)]
struct Fetch {
    bytes: AtomicUsize,
    is_uncached: AtomicBool,
}

impl Builds {
    pub fn new(farm: Client, mirror: Option<Client>, work_dir: &Path, spool: Arc<Spool>) -> Builds {
        let [lists, chunks] = caches(work_dir);
        Builds {
            farm: farm.with_timeout(FARM_TIMEOUT),
            mirror: mirror.map(|it| it.with_timeout(MIRROR_TIMEOUT)),
            lists,
            chunks,
            spool,
            in_use: Mutex::default(),
            kept: Mutex::default(),
        }
    }

    /// The build, from memory, the disk or the farm.
    pub fn get(&self, id: &BuildId) -> Result<Arc<Executable>, Error> {
        let slot = self.slot(id);
        let mut slot = slot.lock().expect("loading does not panic");
        if let Some(executable) = slot.upgrade() {
            return Ok(executable);
        }
        let from_mirror = self.mirror.as_ref().and_then(|mirror| {
            let warn = |error: &Error| {
                tracing::warn!(%error, "--builds-from gave no build; asking the farm instead");
            };
            self.load(id, mirror).inspect_err(warn).ok()
        });
        let executable = from_mirror.map_or_else(|| self.load(id, &self.farm), Ok)?;
        *slot = Arc::downgrade(&executable);
        Ok(executable)
    }

    /// Those on disk, the most recently used first.
    pub fn cached(&self) -> Vec<BuildId> {
        let id = |(path, _): (PathBuf, _)| path.file_name()?.to_str()?.parse().ok();
        self.lists.files().into_iter().filter_map(id).take(CACHED_BUILDS_MAX).collect()
    }

    fn slot(&self, id: &BuildId) -> Slot {
        let mut in_use = self.in_use.lock().expect("nothing panics over the list");
        in_use.retain(|_, slot| {
            Arc::strong_count(slot) > 1 || slot.lock().is_ok_and(|it| it.strong_count() > 0)
        });
        Arc::clone(in_use.entry(id.clone()).or_default())
    }

    fn load(&self, id: &BuildId, from: &Client) -> Result<Arc<Executable>, Error> {
        let list = self.lists.chunks_of(id);
        // That list may be damaged.
        if let Some(Ok(executable)) = list.map(|list| self.put_together(id, &list, from)) {
            return Ok(executable);
        }
        self.put_together(id, &from.chunks_of(id)?, from)
    }

    fn put_together(
        &self,
        id: &BuildId,
        list: &[ChunkHash],
        from: &Client,
    ) -> Result<Arc<Executable>, Error> {
        let no_room = |error| Error::Setup(format!("there is no room for it: {error}"));
        let (is_large, fetch) = (list.len() > CHUNKS_IN_MEMORY_MAX, Fetch::default());
        let file = is_large.then(|| self.chunks.runnable_file()).flatten();
        let file = file.map_or_else(|| file_in_memory("reprise-build"), Ok).map_err(no_room)?;
        assemble(id, list, |hash| self.contents(hash, from, &fetch), &file)?;
        let executable = Arc::new(Executable::new(file).map_err(no_room)?);

        let text = serde_json::to_vec(list).expect("hashes are plain data");
        let is_cached = self.lists.write(id.as_str(), &text) && !fetch.is_uncached.into_inner();
        let needed = self.needed_files();
        if let bytes @ 1.. = fetch.bytes.into_inner() {
            tracing::info!(build = id.short(), bytes, "fetched a build");
            self.chunks.trim(usize::MAX, CACHED_BYTES_MAX, &needed);
        }
        self.lists.trim(CACHED_BUILDS_MAX, CACHED_BYTES_MAX / 16, &needed);
        if !is_cached {
            tracing::warn!(build = id.short(), "cannot cache a build");
        }
        if is_large || !is_cached {
            let mut kept = self.kept.lock().expect("nothing panics over the list");
            kept.push_front(Arc::clone(&executable));
            kept.truncate(KEPT_BUILDS_MAX);
        }
        Ok(executable)
    }

    /// The lists and chunks of the builds that the spool's failures are of.
    fn needed_files(&self) -> BTreeSet<PathBuf> {
        let mut files = BTreeSet::new();
        for build in self.spool.builds() {
            let chunks = self.lists.chunks_of(&build).unwrap_or_default();
            files.extend(chunks.iter().map(|hash| self.chunks.0.join(hash.to_string())));
            files.insert(self.lists.0.join(build.as_str()));
        }
        files
    }

    fn contents(&self, hash: ChunkHash, from: &Client, fetch: &Fetch) -> Result<Vec<u8>, Error> {
        let name = hash.to_string();
        if let Some(contents) = self.chunks.contents_of(hash) {
            return Ok(contents);
        }
        let (packed, contents) = from.chunk(hash)?;
        fetch.bytes.fetch_add(packed.len(), Relaxed);
        fetch.is_uncached.fetch_or(!self.chunks.write(&name, &packed), Relaxed);
        Ok(contents)
    }
}

/// A build, if the cache in a worker's folder has all of it.
pub fn from_cache(work_dir: &Path, id: &BuildId) -> Option<File> {
    let [lists, chunks] = caches(work_dir);
    let mut file = chunks.runnable_file().or_else(|| file_in_memory("reprise-build").ok())?;
    let contents = |hash| chunks.contents_of(hash).ok_or(Error::Setup("it is not cached".into()));
    assemble(id, &lists.chunks_of(id)?, contents, &file).ok()?;
    file.rewind().ok().map(|()| file)
}

/// That of lists, and that of chunks.
fn caches(work_dir: &Path) -> [Cache; 2] {
    ["builds", "chunks"].map(|name| Cache(work_dir.join(name)))
}

/// A folder whose files may be lost or damaged.
struct Cache(PathBuf);

impl Cache {
    fn read(&self, name: &str) -> Option<Vec<u8>> {
        let path = self.0.join(name);
        File::open(&path).ok()?.set_modified(SystemTime::now()).ok();
        fs::read(path).ok()
    }

    fn chunks_of(&self, id: &BuildId) -> Option<Vec<ChunkHash>> {
        serde_json::from_slice(&self.read(id.as_str())?).ok()
    }

    fn contents_of(&self, hash: ChunkHash) -> Option<Vec<u8>> {
        hash.unpack(&self.read(&hash.to_string())?)
    }

    /// Says whether it could.
    fn write(&self, name: &str, contents: &[u8]) -> bool {
        let path = self.0.join(name);
        let written = fs::create_dir_all(&self.0).and_then(|()| fs::write(&path, contents));
        written.inspect_err(|_| drop(fs::remove_file(path))).is_ok()
    }

    /// A file with no name on its disk, if that allows programs.
    fn runnable_file(&self) -> Option<File> {
        fs::create_dir_all(&self.0).ok()?;
        let flags = rustix::fs::statvfs(&self.0).ok()?.f_flag;
        let may_run = !flags.contains(rustix::fs::StatVfsMountFlags::NOEXEC);
        tempfile::tempfile_in(&self.0).ok().filter(|_| may_run)
    }

    /// Deletes those that were used longest ago, unless they are `needed`.
    fn trim(&self, files_max: usize, bytes_max: u64, needed: &BTreeSet<PathBuf>) {
        let mut bytes = 0;
        for (place, (path, size)) in self.files().into_iter().enumerate() {
            bytes += size;
            if (bytes > bytes_max || place >= files_max) && !needed.contains(&path) {
                let _ = fs::remove_file(path);
            }
        }
    }

    /// With their sizes, the most recently used first.
    fn files(&self) -> Vec<(PathBuf, u64)> {
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let mut files: Vec<_> =
            entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?))).collect();
        files.sort_by_key(|(_, facts)| std::cmp::Reverse(facts.modified().ok()));
        files.into_iter().map(|(path, facts)| (path, facts.len())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Key, LeaseId, Piece};
    use crate::fixtures::{TestDatabase, fake, serve};

    fn builds_in(work_dir: &Path, farm: Client) -> Builds {
        Builds::new(farm, None, work_dir, Arc::new(Spool::new(work_dir, Key::random())))
    }

    #[test]
    fn the_build_of_a_spooled_failure_outlasts_any_number_of_others() {
        let (database, work_dir) = (TestDatabase::sqlite(), tempfile::tempdir().unwrap());
        let (_coordinator, client) = serve(&database);
        let builds = builds_in(work_dir.path(), client.clone());
        let [failing, passing] = [b"failing", b"passing"].map(|it| client.upload(it).unwrap());
        let mut assignment = fake::assignment(LeaseId(1));
        assignment.terms.build = failing.clone();
        let piece = Piece { terms: Some(assignment.terms), ..Piece::new(assignment.lease) };
        builds.spool.keep(piece, &assignment.goal);
        for build in [&failing, &passing] {
            builds.get(build).unwrap();
        }
        for cache in [&builds.lists, &builds.chunks] {
            cache.trim(0, 0, &builds.needed_files());
        }
        let is_cached = |build| from_cache(work_dir.path(), build).is_some();
        assert_eq!([&failing, &passing].map(is_cached), [true, false]);
    }

    #[test]
    fn the_cache_drops_what_was_used_longest_ago() {
        let folder = tempfile::tempdir().unwrap();
        let cache = Cache(folder.path().into());
        for age in 0..4 {
            cache.write(&age.to_string(), b"ten bytes.");
            let file = File::open(cache.0.join(age.to_string())).unwrap();
            file.set_modified(SystemTime::now() - Duration::from_secs(60 + age)).unwrap();
        }
        cache.read("3").unwrap();
        let left = || Vec::from_iter(cache.files().into_iter().map(|it| it.0));
        cache.trim(3, 100, &BTreeSet::new());
        assert_eq!(left(), ["3", "0", "1"].map(|name| cache.0.join(name)));
        cache.trim(3, 15, &BTreeSet::new());
        assert_eq!(left(), [cache.0.join("3")]);
    }

    #[test]
    fn an_edit_costs_only_its_own_chunks_and_nothing_damaged_is_trusted() {
        let (database, work_dir) = (TestDatabase::sqlite(), tempfile::tempdir().unwrap());
        let (_coordinator, client) = serve(&database);
        let (builds, mut random) =
            (builds_in(work_dir.path(), client.clone()), fastrand::Rng::with_seed(1));
        let mut executable = Vec::from_iter((0..8 << 20).map(|_| random.u8(..)));
        let cached = || builds.chunks.files().iter().map(|it| it.1).sum::<u64>();
        builds.get(&client.upload(&executable).unwrap()).unwrap();

        executable.insert(3 << 20, 7);
        let (before, (id, sent)) =
            (cached(), client.upload_from(io::Cursor::new(&executable)).unwrap());
        let is_whole = || {
            let got = builds.get(&id).unwrap();
            fs::read(got.path()).unwrap() == executable
        };
        assert!(is_whole() && (1..2 << 20).contains(&sent));
        assert_eq!(cached() - before, sent);

        builds.chunks.files().iter().take(3).for_each(|(path, _)| fs::write(path, "rot").unwrap());
        builds.lists.write(id.as_str(), b"[]");
        assert!(is_whole());
    }

    #[test]
    fn a_build_that_the_disk_will_not_take_is_downloaded_once() {
        let database = TestDatabase::sqlite();
        let (coordinator, client) = serve(&database);
        let id = client.upload(b"slow to come").unwrap();
        let builds = builds_in(Path::new("/dev/null"), client);
        builds.get(&id).unwrap();
        coordinator.stop().unwrap();
        builds.get(&id).unwrap();
    }
}
