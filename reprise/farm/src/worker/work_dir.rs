//! A folder that one worker has to itself, and that its successor will find.

use reprise_campaign::Lock;
use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

/// The first numbered folder that no living worker has, so that many can share a state directory.
pub struct WorkDir {
    pub path: PathBuf,
    _lock: Option<Lock>,
}

impl WorkDir {
    /// A disk that is full or read-only gives a home in which nothing can be written.
    pub fn claim(state: &Path) -> WorkDir {
        let workers = state.join("workers");
        first_free(&workers).unwrap_or_else(|error| {
            tracing::warn!(%error, folder = %workers.display(), "working without a spool or a cache");
            WorkDir { path: "/dev/null".into(), _lock: None }
        })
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
