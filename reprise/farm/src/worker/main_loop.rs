//! Starting and stopping a worker.

use crate::api::{self as api, Client, Exchange, Key};
use crate::sandbox::{CannotConfine, Sandbox, Timeouts};
use crate::worker::builds::Builds;
use crate::worker::core::Core;
use crate::worker::corpora::Corpora;
use crate::worker::courier::Courier;
use crate::worker::heartbeat;
use crate::worker::idle::Idle;
use crate::worker::lease_table::LeaseTable;
use crate::worker::spool::Spool;
use crate::worker::uploader::Uploader;
use reprise_campaign::Lock;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime};
use std::{io, thread};

const KEY_FILE: &str = "key";
/// How often dead workers' files are looked for.
const ADOPTION_INTERVAL: Duration = Duration::from_secs(1);
/// How often old copies of acknowledged failures are deleted.
const TRIMMING_INTERVAL: Duration = Duration::from_secs(30);

/// How a worker is set up.
pub struct Config {
    /// The farm, with a worker's token.
    pub client: Client,
    /// Where it asks for builds first.
    pub mirror: Option<Client>,
    /// What people call this worker.
    pub name: String,
    /// Its machine. Results are confirmed on another.
    pub machine: String,
    /// How many leases it runs at once.
    pub cores: u32,
    /// Where it keeps its spool and its cache. Workers may share one.
    pub state: PathBuf,
    /// A program that calls [`run_helper_if_asked`](crate::worker::run_helper_if_asked), such as
    /// `/proc/self/exe`.
    pub program: PathBuf,
    /// The longest that one run may take.
    pub run_limit: Duration,
}

/// Why a worker cannot work.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It will not run builds unconfined.
    #[error(transparent)]
    Sandbox(#[from] CannotConfine),
    /// Its name or size is not one that a farm takes.
    #[error("{0}")]
    Config(String),
    /// The farm does not take its token, or its version.
    #[error(
        "{0}; a worker needs the farm's version, and a token made with `reprise farm token create NAME --role worker`"
    )]
    Refused(#[from] api::Error),
}

/// Works until `stop` is set, through any outage. Then it gives its leases back, in at most eight
/// seconds. Its threads stay behind, idle, until the process ends.
pub fn work(config: Config, stop: &AtomicBool) -> Result<(), Error> {
    let Config { client, mirror, name, machine, cores, state, program, run_limit } = config;
    let identity = Exchange::new(name, machine, cores);
    identity.check().map_err(Error::Config)?;
    Sandbox::new(&program, Timeouts::default())?;

    let workers = state.join("workers");
    let work_dir = WorkDir::claim(&workers);
    let spool = Arc::new(Spool::new(&work_dir.path, identity.key.clone()));
    // A file that cannot be read may hold a failure, so its worker is left to count as silent.
    let is_all_read = spool.adopt(&workers);
    let predecessor = work_dir.succeed(&identity.key).filter(|_| is_all_read);
    tend_spool(&spool, &client, &identity, predecessor, workers);

    let lease_table = Arc::new(LeaseTable::default());
    let builds = Arc::new(Builds::new(client.clone(), mirror, &work_dir.path, Arc::clone(&spool)));
    let corpora = Arc::new(Corpora::new(&client));
    let idle = Arc::new(Idle::new(cores));
    for _ in 0..cores {
        let idle = Arc::clone(&idle);
        let (lease_table, builds, program) =
            (Arc::clone(&lease_table), Arc::clone(&builds), program.clone());
        let (client, spool, corpora) = (client.clone(), Arc::clone(&spool), Arc::clone(&corpora));
        thread::spawn(move || {
            Core { client, lease_table, builds, corpora, spool, idle, program, run_limit }.work()
        });
    }
    tracing::info!(name = identity.name, cores, "working");
    let client = client.with_timeout(Duration::ZERO);
    let worked =
        Uploader::new(client, identity, Arc::clone(&lease_table), builds, corpora, idle, spool)
            .run(stop);
    if std::mem::take(&mut *lease_table.leases()).is_empty() {
        let _ = fs::remove_file(work_dir.path.join(KEY_FILE));
    }
    tracing::info!("stopped");
    Ok(worked?)
}

/// Each of these has a thread, so that none waits for another's disk or request.
fn tend_spool(
    spool: &Arc<Spool>,
    client: &Client,
    identity: &Exchange,
    predecessor: Option<Key>,
    workers: PathBuf,
) {
    let copies = || (Arc::clone(spool), client.clone(), identity.clone());
    let (spool, client, identity) = copies();
    thread::spawn(move || Courier::new(client, identity, spool, predecessor).work());

    let (spool, client, identity) = copies();
    thread::spawn(move || heartbeat::work(&client.with_timeout(Duration::ZERO), &identity, &spool));

    let (spool, ..) = copies();
    thread::spawn(move || spool.keep_syncing());

    let (spool, ..) = copies();
    thread::spawn(move || {
        loop {
            thread::sleep(TRIMMING_INTERVAL);
            spool.trim_archive(SystemTime::now());
        }
    });

    let (spool, ..) = copies();
    thread::spawn(move || {
        loop {
            thread::sleep(ADOPTION_INTERVAL);
            spool.adopt(&workers);
        }
    });
}

/// The first numbered folder that no living worker has, so that many can share a state directory.
struct WorkDir {
    path: PathBuf,
    _lock: Option<Lock>,
}

impl WorkDir {
    /// If the disk is full or read-only, the result is a path at which nothing can be written.
    fn claim(workers: &Path) -> WorkDir {
        first_free(workers).unwrap_or_else(|error| {
            tracing::warn!(%error, folder = %workers.display(), "working without a spool or a cache");
            WorkDir { path: "/dev/null".into(), _lock: None }
        })
    }

    /// Leaves this worker's key for the next, and gives that of the last, if it left leases open.
    /// Without the file, those expire in time.
    fn succeed(&self, key: &Key) -> Option<Key> {
        let file = self.path.join(KEY_FILE);
        let last = fs::read_to_string(&file).ok().filter(|it| it.len() == key.0.len());
        let _ = fs::write(file, &key.0);
        last.map(Key)
    }
}

fn first_free(workers: &Path) -> io::Result<WorkDir> {
    for number in 0.. {
        let path = workers.join(number.to_string());
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        if let Some(lock) = Lock::take(&path.join("lock"))? {
            return Ok(WorkDir { path, _lock: Some(lock) });
        }
    }
    unreachable!("there are more numbers than workers")
}
