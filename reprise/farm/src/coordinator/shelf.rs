//! Builds on this coordinator's disk.
//!
//! When a thousand workers want a new build, the database is asked for it once, and each download
//! costs one small buffer. The files have no names, so nothing is left behind.

use crate::coordinator::app::{App, Lane};
use crate::coordinator::refusal::Refusal;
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
pub(crate) struct Shelf(Mutex<Vec<(BuildId, Arc<OnceCell<Copy>>)>>);

#[derive(Clone)]
pub(crate) struct Copy {
    file: Arc<File>,
    pub bytes: u64,
}

pub(crate) fn scratch_trouble(error: std::io::Error) -> Error {
    Error::Unavailable(format!("cannot use a temporary file: {error}"))
}

impl App {
    pub async fn build(&self, id: BuildId) -> Result<Copy, Refusal> {
        let place = self.shelf.place(&id);
        let fetch = || {
            self.ask(Lane::Bulk, move |record| {
                let file = tempfile::tempfile().map_err(scratch_trouble)?;
                Ok(Copy { bytes: record.copy_build(&id, &file)?, file: Arc::new(file) })
            })
        };
        place.get_or_try_init(fetch).await.cloned()
    }
}

impl Shelf {
    fn place(&self, id: &BuildId) -> Arc<OnceCell<Copy>> {
        let mut places = self.0.lock().expect("nothing panics over it");
        // Asking for builds that do not exist must not push out those that do.
        places.retain(|(_, place)| place.initialized() || Arc::strong_count(place) > 1);
        let found = places.iter().position(|(its, _)| its == id);
        let place = found.map(|index| places.remove(index).1).unwrap_or_default();
        places.push((id.clone(), Arc::clone(&place)));
        if places.len() > BUILDS_MAX {
            places.remove(0);
        }
        place
    }
}

impl Copy {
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
