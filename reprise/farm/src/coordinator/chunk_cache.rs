//! Chunks in this coordinator's memory. When a thousand workers want a new build, the store is asked
//! for each chunk once.

use crate::api::ChunkHash;
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::{App, Queue};
use axum::body::Bytes;
use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};
use tokio::sync::OnceCell;

/// An edit changes a few megabytes of chunks.
const BYTES_MAX: usize = 128 << 20;

#[derive(Default)]
pub(crate) struct ChunkCache(Mutex<Slots>);

#[derive(Default)]
struct Slots {
    all: HashMap<ChunkHash, Arc<OnceCell<Bytes>>>,
    /// Those that have been asked for, and their sizes, the earliest first.
    order: VecDeque<(ChunkHash, usize)>,
    bytes: usize,
}

impl App {
    pub async fn chunk(&self, hash: ChunkHash) -> Result<Bytes, ApiError> {
        let slots = || self.chunk_cache.0.lock().expect("nothing panics over it");
        let slot = slots().slot(hash);
        let fetch = async || {
            let chunk = self.ask(Queue::Download, move |db| db.chunk(hash)).await?;
            slots().count(hash, chunk.len());
            Ok(chunk.into())
        };
        slot.get_or_try_init(fetch).await.cloned()
    }
}

impl Slots {
    fn slot(&mut self, hash: ChunkHash) -> Arc<OnceCell<Bytes>> {
        // One that stays empty takes room too.
        if !self.all.contains_key(&hash) {
            self.count(hash, 256);
        }
        Arc::clone(self.all.entry(hash).or_default())
    }

    fn count(&mut self, hash: ChunkHash, bytes: usize) {
        self.order.push_back((hash, bytes));
        self.bytes += bytes;
        while let Some((hash, bytes)) = self.order.pop_front_if(|_| self.bytes > BYTES_MAX) {
            self.all.remove(&hash);
            self.bytes -= bytes;
        }
    }
}
