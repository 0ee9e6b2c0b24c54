//! Builds on this coordinator's disk.
//!
//! When a thousand workers want a new build, the database is asked for it once, and each download
//! costs one small buffer. The files have no names, so nothing is left behind.

use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::{App, Queue};
use crate::database::Error;
use axum::body::Body;
use reprise_driver::runner::BuildId;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use tokio::sync::OnceCell;

/// A build takes about 6 MiB, and a team has about one each in use.
const BUILDS_MAX: usize = 64;
const BUFFER_BYTES: u64 = 32 << 10;

/// The most recently wanted last.
#[derive(Default)]
pub(crate) struct BuildCache(Mutex<Vec<(BuildId, Arc<OnceCell<CachedBuild>>)>>);

#[derive(Clone)]
pub(crate) struct CachedBuild {
    file: Arc<File>,
    pub bytes: u64,
}

pub(crate) fn scratch_trouble(error: std::io::Error) -> Error {
    Error::Unavailable(format!("cannot use a temporary file: {error}"))
}

impl App {
    pub async fn build(&self, id: BuildId) -> Result<CachedBuild, ApiError> {
        let slot = self.build_cache.slot(&id);
        let fetch = || {
            self.ask(Queue::Bulk, move |db| {
                let file = tempfile::tempfile().map_err(scratch_trouble)?;
                Ok(CachedBuild { bytes: db.copy_build(&id, &file)?, file: Arc::new(file) })
            })
        };
        slot.get_or_try_init(fetch).await.cloned()
    }
}

impl BuildCache {
    fn slot(&self, id: &BuildId) -> Arc<OnceCell<CachedBuild>> {
        let mut slots = self.0.lock().expect("nothing panics over it");
        // Asking for builds that do not exist must not push out those that do.
        slots.retain(|(_, slot)| slot.initialized() || Arc::strong_count(slot) > 1);
        let found = slots.iter().position(|(its, _)| its == id);
        let slot = found.map(|index| slots.remove(index).1).unwrap_or_default();
        slots.push((id.clone(), Arc::clone(&slot)));
        if slots.len() > BUILDS_MAX {
            slots.remove(0);
        }
        slot
    }
}

impl CachedBuild {
    pub fn into_body(self) -> Body {
        // The file was just written or just read, so these reads come from the page cache.
        let read = move |offset: u64| {
            let mut buffer = vec![0; BUFFER_BYTES.min(self.bytes - offset) as usize];
            self.file.read_exact_at(&mut buffer, offset).map(|()| buffer)
        };
        let offsets = (0..self.bytes).step_by(BUFFER_BYTES as usize);
        Body::from_stream(futures_util::stream::iter(offsets.map(read)))
    }
}
