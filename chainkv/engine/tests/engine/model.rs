//! What an engine ought to hold.

use crate::device::Device;
use bytes::Bytes;
use chainkv_core::engine::{Change, Engine, RESERVED_KEYS, StorageError, View};
use reprise::Rng;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Small enough that redb evicts pages in the middle of a checkpoint.
pub const SMALL_CACHE: usize = 16 << 10;

pub fn open(device: Arc<Device>, cache_bytes: usize) -> Result<Box<dyn Engine>, StorageError> {
    chainkv_engine::open(device, cache_bytes, super::LARGE_BYTES)
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Contents {
    pub summary: Vec<u8>,
    pub values: BTreeMap<Bytes, Bytes>,
}

impl Contents {
    pub fn of(view: &dyn View) -> Result<Contents, StorageError> {
        let mut values = BTreeMap::new();
        view.scan(b"", &mut |key, value| {
            values.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)).is_none()
        })?;
        let others = values.keys().filter(|key| !RESERVED_KEYS.contains(&&key[..]));
        assert_eq!(view.count()?, others.count() as u64);
        Ok(Contents { summary: view.summary()?, values })
    }

    pub fn on(device: &Arc<Device>) -> Result<Contents, StorageError> {
        let engine = open(device.clone(), SMALL_CACHE)?;
        Contents::of(&*engine.view()?)
    }

    /// Makes some random changes, here and in `engine`. Now and then a value spans pages, or
    /// everything is deleted, which makes redb shrink.
    pub fn checkpoint(
        &mut self,
        engine: &mut dyn Engine,
        rng: &mut Rng,
    ) -> Result<(), StorageError> {
        let mut changes = BTreeMap::new();
        if rng.below(8) == 0 {
            changes.extend(self.values.keys().map(|key| (key.clone(), None)));
        }
        for _ in 0..rng.below(120) {
            let key = Bytes::from(format!("key{}", rng.below(300)));
            let longest = if rng.below(50) == 0 { 20_000 } else { 300 };
            let value = Bytes::from(vec![rng.next_u64() as u8; rng.below(longest) as usize]);
            changes.insert(key, (rng.below(5) > 0).then_some(value));
        }
        let changes: Vec<Change> = changes.into_iter().collect();
        self.summary = rng.next_u64().to_le_bytes().to_vec();
        // Half of all checkpoints come in slices.
        let staged = if rng.below(2) == 0 { rng.below(changes.len() as u64 + 1) } else { 0 };
        self.note(&changes);
        let due = engine.begin(changes)?;
        let (staged, rest) = due.split_at(due.len().min(staged as usize));
        staged.chunks(25).try_for_each(|slice| engine.stage(slice))?;
        engine.finish(rest, &self.summary)
    }

    pub fn apply(
        &mut self,
        engine: &mut dyn Engine,
        changes: &[Change],
    ) -> Result<(), StorageError> {
        self.note(changes);
        engine.checkpoint(changes.to_vec(), &self.summary)
    }

    fn note(&mut self, changes: &[Change]) {
        for (key, value) in changes {
            match value {
                Some(value) => self.values.insert(key.clone(), value.clone()),
                None => self.values.remove(key),
            };
        }
    }
}

/// A device that has seen a few checkpoints, and what it holds.
pub fn used_device(rng: &mut Rng) -> (Arc<Device>, Contents) {
    let (device, mut contents) = (Device::new(), Contents::default());
    let mut engine = open(device.clone(), SMALL_CACHE).unwrap();
    for _ in 0..5 {
        contents.checkpoint(&mut *engine, rng).unwrap();
    }
    (device, contents)
}
