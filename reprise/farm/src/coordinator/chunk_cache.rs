//! Chunks, and builds' lists of them, in this coordinator's memory. When a thousand workers want a new
//! build, each is read once.

use crate::api::ChunkHash;
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::{App, Queue};
use crate::database::Database;
use axum::body::Bytes;
use reprise_driver::runner::BuildId;
use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};
use tokio::sync::OnceCell;

/// An edit changes a few megabytes of chunks.
const BYTES_MAX: usize = 128 << 20;

#[derive(Default)]
pub(crate) struct ChunkCache(Mutex<Slots>);

#[derive(Default)]
struct Slots {
    all: HashMap<Name, Arc<OnceCell<Bytes>>>,
    /// Those that have been asked for, and their sizes, the earliest first.
    order: VecDeque<(Name, usize)>,
    bytes: usize,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Name {
    Chunk(ChunkHash),
    /// A build's list, in JSON.
    List(BuildId),
}

impl App {
    pub async fn cached(&self, name: Name) -> Result<Bytes, ApiError> {
        let slots = || self.chunk_cache.0.lock().expect("nothing panics over it");
        let (slot, wanted) = (slots().slot(&name), name.clone());
        let read = move |db: &Database| match wanted {
            Name::Chunk(hash) => db.chunk(hash),
            Name::List(id) => {
                Ok(serde_json::to_vec(&db.chunks_of(&id)?).expect("it is plain data"))
            }
        };
        let fetch = async || {
            let bytes = self.ask(Queue::Download, read).await?;
            slots().count(name, bytes.len());
            Ok(bytes.into())
        };
        slot.get_or_try_init(fetch).await.cloned()
    }
}

impl Slots {
    fn slot(&mut self, name: &Name) -> Arc<OnceCell<Bytes>> {
        // One that stays empty takes room too.
        if !self.all.contains_key(name) {
            self.count(name.clone(), 256);
        }
        Arc::clone(self.all.entry(name.clone()).or_default())
    }

    fn count(&mut self, name: Name, bytes: usize) {
        self.order.push_back((name, bytes));
        self.bytes += bytes;
        while let Some((name, bytes)) = self.order.pop_front_if(|_| self.bytes > BYTES_MAX) {
            self.all.remove(&name);
            self.bytes -= bytes;
        }
    }
}
