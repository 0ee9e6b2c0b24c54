//! One cache for data, indexes and filters, so that one setting bounds them all.
//!
//! It is split into shards by hash, and each evicts by the clock algorithm.

use crate::lock;
use bytes::Bytes;
use chainkv_core::engine::FileId;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Mutex;

const SHARD_BYTES: usize = 1 << 20;
/// What a block weighs beyond its bytes.
const OVERHEAD_BYTES: usize = 160;

/// How many times the clock's hand passes over an unused block before it evicts it.
#[derive(Clone, Copy)]
pub enum Priority {
    Data = 0,
    /// Each cold read brings in a block of data. Those must not push out the indexes and filters,
    /// without which it would take several reads.
    Index = 15,
}

/// A file, and an offset in it.
type Place = (FileId, u64);

pub struct Cache {
    shards: Vec<Mutex<Shard>>,
    shard_bytes: usize,
}

#[derive(Default)]
struct Shard {
    /// Each with the passes that it has left.
    blocks: HashMap<Place, (Bytes, u8), FixedState>,
    hand: VecDeque<Place>,
    bytes: usize,
}

impl Cache {
    pub fn new(bytes: usize) -> Cache {
        let count = (bytes / SHARD_BYTES).max(1);
        Cache { shards: (0..count).map(|_| Mutex::default()).collect(), shard_bytes: bytes / count }
    }

    fn shard(&self, place: Place) -> &Mutex<Shard> {
        if let [only] = &self.shards[..] {
            return only;
        }
        let hash = foldhash::quality::FixedState::with_seed(1).hash_one(place);
        &self.shards[hash as usize % self.shards.len()]
    }

    pub fn get(&self, place: Place, priority: Priority) -> Option<Bytes> {
        let mut shard = lock(self.shard(place));
        let (block, passes) = shard.blocks.get_mut(&place)?;
        *passes = priority as u8 + 1;
        Some(block.clone())
    }

    pub fn insert(&self, place: Place, block: &Bytes, priority: Priority) {
        // A long value would push out all else.
        if block.len() > self.shard_bytes / 2 {
            return;
        }
        let Shard { blocks, hand, bytes } = &mut *lock(self.shard(place));
        if blocks.insert(place, (block.clone(), priority as u8)).is_some() {
            return;
        }
        *bytes += block.len() + OVERHEAD_BYTES;
        while let Some(oldest) = hand.pop_front_if(|_| *bytes > self.shard_bytes) {
            let (block, passes) = blocks.get_mut(&oldest).expect("the hand names cached blocks");
            if *passes == 0 {
                *bytes -= block.len() + OVERHEAD_BYTES;
                blocks.remove(&oldest);
            } else {
                *passes -= 1;
                hand.push_back(oldest);
            }
        }
        hand.push_back(place);
    }
}
