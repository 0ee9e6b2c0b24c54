//! Builds: fetched once, kept on disk, and run from memory.

use crate::api::{Client, Error};
use reprise_driver::runner::BuildId;
use rustix::fs::{MemfdFlags, memfd_create};
use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, SystemTime};

const CACHED_BUILDS_MAX: usize = 128;
const CACHED_BYTES_MAX: u64 = 2 << 30;
/// So many of the latest builds that the disk would not take are kept in memory.
const UNCACHED_BUILDS_MAX: usize = 4;
/// How long a core waits for a download before it gives its lease back.
const FARM_TIMEOUT: Duration = Duration::from_secs(20);
/// A mirror is only a convenience, so the farm is soon asked instead.
const MIRROR_TIMEOUT: Duration = Duration::from_secs(5);

/// A verified executable in memory. There it cannot be damaged or evicted while it runs, and it
/// needs neither free space nor a disk that allows programs.
pub struct Executable(File);

impl Executable {
    fn new(contents: &[u8]) -> io::Result<Executable> {
        // Newer kernels want to be told that it will be run, and older ones refuse to be.
        let memory = memfd_create("reprise-build", MemfdFlags::CLOEXEC | MemfdFlags::EXEC)
            .or_else(|_| memfd_create("reprise-build", MemfdFlags::CLOEXEC))?;
        let mut file = File::from(memory);
        file.write_all(contents)?;
        Ok(Executable(file))
    }

    /// Where this process's children can find it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }
}

/// Locked while its build is loaded, so that many cores make one download.
type Slot = Arc<Mutex<Weak<Executable>>>;

pub struct Builds {
    farm: Client,
    mirror: Option<Client>,
    folder: PathBuf,
    in_use: Mutex<BTreeMap<BuildId, Slot>>,
    /// A download may outlast the lease that asked for it, and must not be in vain.
    uncached: Mutex<VecDeque<Arc<Executable>>>,
}

impl Builds {
    pub fn new(farm: Client, mirror: Option<Client>, work_dir: &Path) -> Builds {
        Builds {
            farm: farm.with_timeout(FARM_TIMEOUT),
            mirror: mirror.map(|it| it.with_timeout(MIRROR_TIMEOUT)),
            folder: work_dir.join("builds"),
            in_use: Mutex::default(),
            uncached: Mutex::default(),
        }
    }

    /// The build, from memory, the disk or the farm.
    pub fn get(&self, id: &BuildId) -> Result<Arc<Executable>, Error> {
        let slot = self.slot(id);
        let mut slot = slot.lock().expect("loading does not panic");
        if let Some(executable) = slot.upgrade() {
            return Ok(executable);
        }
        let contents = self.read(id).map_or_else(|| self.fetch(id), Ok)?;
        let executable = Executable::new(&contents)
            .map_err(|error| Error::Setup(format!("cannot hold the build in memory: {error}")))?;
        let executable = Arc::new(executable);
        *slot = Arc::downgrade(&executable);
        if !self.folder.join(id.as_str()).is_file() {
            let mut uncached = self.uncached.lock().expect("nothing panics over the list");
            uncached.push_front(Arc::clone(&executable));
            uncached.truncate(UNCACHED_BUILDS_MAX);
        }
        Ok(executable)
    }

    /// Those on disk, the most recently used first.
    pub fn cached(&self) -> Vec<BuildId> {
        let id = |(path, _): (PathBuf, _)| path.file_name()?.to_str()?.parse().ok();
        self.files().into_iter().filter_map(id).take(CACHED_BUILDS_MAX).collect()
    }

    fn slot(&self, id: &BuildId) -> Slot {
        let mut in_use = self.in_use.lock().expect("nothing panics over the list");
        in_use.retain(|_, slot| {
            Arc::strong_count(slot) > 1 || slot.lock().is_ok_and(|it| it.strong_count() > 0)
        });
        Arc::clone(in_use.entry(id.clone()).or_default())
    }

    fn read(&self, id: &BuildId) -> Option<Vec<u8>> {
        let path = self.folder.join(id.as_str());
        let contents = fs::read(&path).ok().filter(|contents| BuildId::of(contents) == *id)?;
        let _ = File::open(path).and_then(|file| file.set_modified(SystemTime::now()));
        Some(contents)
    }

    /// The copy on disk is not synced, since it is verified whenever it is read.
    fn fetch(&self, id: &BuildId) -> Result<Vec<u8>, Error> {
        let contents = self.download(id)?;
        tracing::info!(build = id.short(), bytes = contents.len(), "fetched a build");
        self.make_room(contents.len() as u64);
        let path = self.folder.join(id.as_str());
        if let Err(error) =
            fs::create_dir_all(&self.folder).and_then(|()| fs::write(&path, &contents))
        {
            tracing::warn!(%error, build = id.short(), "cannot cache a build");
            let _ = fs::remove_file(path);
        }
        Ok(contents)
    }

    fn download(&self, id: &BuildId) -> Result<Vec<u8>, Error> {
        match self.mirror.as_ref().map(|mirror| mirror.download(id)) {
            Some(Ok(contents)) => return Ok(contents),
            Some(Err(error)) => {
                tracing::warn!(%error, "--builds-from gave no build; asking the farm instead")
            }
            None => {}
        }
        self.farm.download(id)
    }

    fn make_room(&self, mut bytes: u64) {
        for (place, (path, size)) in self.files().into_iter().enumerate() {
            bytes += size;
            if bytes > CACHED_BYTES_MAX || place + 1 >= CACHED_BUILDS_MAX {
                let _ = fs::remove_file(path);
            }
        }
    }

    /// With their sizes, the most recently used first.
    fn files(&self) -> Vec<(PathBuf, u64)> {
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let mut files: Vec<_> =
            entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?))).collect();
        files.sort_by_key(|(_, facts)| std::cmp::Reverse(facts.modified().ok()));
        files.into_iter().map(|(path, facts)| (path, facts.len())).collect()
    }
}

#[test]
fn the_cache_drops_what_was_used_longest_ago_and_trusts_nothing_damaged() {
    let work_dir = tempfile::tempdir().unwrap();
    let nowhere = Client::new("http://127.0.0.1:9", "", None).unwrap();
    let builds = Builds::new(nowhere, None, work_dir.path());
    fs::create_dir(&builds.folder).unwrap();
    let ids: Vec<_> = (0..CACHED_BUILDS_MAX as u8).map(|byte| BuildId::of(&[byte])).collect();
    for (byte, id) in (0..).zip(&ids) {
        let mut file = File::create(builds.folder.join(id.as_str())).unwrap();
        file.write_all(&[byte]).unwrap();
        file.set_modified(std::time::UNIX_EPOCH + Duration::from_secs(byte.into())).unwrap();
    }
    assert_eq!(builds.read(&ids[0]), Some(vec![0]));
    builds.make_room(1);
    assert!(builds.cached().contains(&ids[0]) && !builds.cached().contains(&ids[1]));

    fs::write(builds.folder.join(ids[2].as_str()), "rot").unwrap();
    assert_eq!(builds.read(&ids[2]), None);
    builds.make_room(CACHED_BYTES_MAX);
    assert_eq!(builds.cached(), []);
}

#[test]
fn a_build_that_the_disk_will_not_take_is_downloaded_once() {
    use std::io::{BufRead, BufReader};
    let (id, packed) = crate::fixtures::fake::build("slow to come");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (number, mut stream) in listener.incoming().flatten().enumerate() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let (status, size) = (if number == 0 { 200 } else { 404 }, packed.len());
            let head =
                format!("HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: {size}");
            stream.write_all(&[head.as_bytes(), b"\r\n\r\n", &packed].concat()).unwrap();
        }
    });
    let builds = Builds::new(Client::new(&url, "", None).unwrap(), None, Path::new("/dev/null"));
    (0..2).for_each(|_| drop(builds.get(&id).unwrap()));
}
