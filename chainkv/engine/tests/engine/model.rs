//! What an engine ought to hold.

use crate::device::Device;
use bytes::Bytes;
use chainkv_core::Settings;
use chainkv_core::engine::{Change, Engine, ID_KEYS, RESERVED_KEYS, StorageError, View};
use reprise::Rng;
use reprise_host::Disk;
use std::collections::BTreeMap;
use std::sync::Arc;

pub const MANIFEST: &str = "state";

/// So small that a few kilobytes make several levels, lists, partitions and evictions.
pub fn tiny() -> Settings {
    let (table_bytes, checkpoint_bytes, cache_bytes) = (1 << 10, 1 << 10, 16 << 10);
    Settings { table_bytes, checkpoint_bytes, cache_bytes, level_ratio: 2, ..Settings::default() }
}

/// The origin is always the same, so that files which a crash left behind get in the way.
pub fn open(disk: Arc<dyn Disk>, settings: Settings) -> Result<Box<dyn Engine>, StorageError> {
    disk.sync()?;
    chainkv_engine::open(disk, MANIFEST, &settings, 0)
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Contents {
    pub summary: Vec<u8>,
    pub values: BTreeMap<Bytes, Bytes>,
}

impl Contents {
    /// What a scan shows, with which lookups and counts must agree.
    pub fn of(view: &dyn View) -> Result<Contents, StorageError> {
        let mut values = BTreeMap::new();
        view.scan(b"", &mut |key, value| {
            assert!(values.last_key_value().is_none_or(|(last, _): (&Bytes, _)| **last < *key));
            values.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)).is_none()
        })?;
        for key in values.keys().cloned().chain((0..KEYS).map(key)) {
            assert_eq!(view.get(&key)?.as_ref(), values.get(&key));
        }
        let others = values.keys().filter(|key| !RESERVED_KEYS.contains(&&key[..]));
        assert_eq!(view.count()?, others.count() as u64);
        assert!(view.keys_estimate() >= values.len() as u64);
        Ok(Contents { summary: view.summary().into(), values })
    }

    pub fn on(device: &Arc<Device>) -> Result<Contents, StorageError> {
        Contents::of(&*open(device.clone(), tiny())?.view())
    }

    /// Makes some random changes, here and in `engine`, with a merge beside them. Now and then a
    /// value is longer than a block, or everything is deleted.
    pub fn checkpoint(
        &mut self,
        engine: &mut dyn Engine,
        rng: &mut Rng,
    ) -> Result<(), StorageError> {
        let mut changes: Vec<Change> = Vec::new();
        if rng.below(16) == 0 {
            changes.extend(self.values.keys().map(|key| (key.clone(), None)));
        }
        let (first, spread) = (rng.below(KEYS), 1 + rng.below(KEYS));
        let most = if rng.below(2) == 0 { 120 } else { 6 };
        for _ in 0..rng.below(most) {
            let longest = if rng.below(200) == 0 { 20_000 } else { 300 };
            let value = Bytes::from(vec![rng.next_u64() as u8; rng.below(longest) as usize]);
            let key = key((first + rng.below(spread)) % KEYS);
            changes.push((key, (rng.below(5) > 0).then_some(value)));
        }
        changes.sort_by(|a, b| a.0.cmp(&b.0));
        self.summary = rng.next_u64().to_le_bytes().to_vec();
        self.note(&changes);

        let mut merge = engine.next_merge();
        let early = merge.take_if(|_| rng.below(2) == 0).map(|merge| merge()).transpose()?;
        engine.checkpoint(changes, &self.summary)?;
        if let Some(merged) = merge.map(|merge| merge()).transpose()?.or(early) {
            engine.commit_merge(merged)?;
            engine.view().release()?;
        }
        if rng.below(4) == 0 { engine.merge_all() } else { Ok(()) }
    }

    pub fn note(&mut self, changes: &[Change]) {
        for (key, value) in changes {
            match value {
                Some(value) => self.values.insert(key.clone(), value.clone()),
                None => self.values.remove(key),
            };
        }
    }
}

const KEYS: u64 = 1_000;

/// Some are prefixes of others, and some are reserved. Those lie on both sides of the IDs.
pub fn key(number: u64) -> Bytes {
    match number {
        0 => Bytes::new(),
        1..800 => format!("key{number}").into(),
        800..990 => [ID_KEYS.start, number.to_string().as_bytes()].concat().into(),
        _ => [RESERVED_KEYS.start, &[(number * 25) as u8]].concat().into(),
    }
}

/// A device that has seen a few checkpoints, and what it holds.
pub fn used_device(rng: &mut Rng) -> (Arc<Device>, Contents) {
    let (device, mut contents) = (Device::new(), Contents::default());
    let mut engine = open(device.clone(), tiny()).unwrap();
    while contents.values.len() < 150 {
        contents.checkpoint(&mut *engine, rng).unwrap();
    }
    (device, contents)
}

#[test]
fn at_any_sizes_every_view_agrees_with_a_map() {
    for seed in 0..40 {
        let mut rng = Rng::new(seed);
        let (table_bytes, level_ratio) = (256 << rng.below(8), 2 + rng.below(3) * rng.below(4));
        let settings = Settings { table_bytes, level_ratio, ..tiny() };
        let (device, mut contents) = (Device::new(), Contents::default());
        for _ in 0..4 {
            let mut engine = open(device.clone(), settings).unwrap();
            let (old_view, old) = (engine.view(), contents.clone());
            for _ in 0..25 {
                contents.checkpoint(&mut *engine, &mut rng).unwrap();
                assert!(Contents::of(&*engine.view()).unwrap() == contents, "seed {seed}");
                let (first, mut next) = (key(rng.below(KEYS)), None);
                let mut visit = |key: &[u8], _: &[u8]| next.replace(key.to_vec()).is_some();
                engine.view().scan(&first, &mut visit).unwrap();
                assert_eq!(next, contents.values.range(first..).next().map(|it| it.0.to_vec()));
            }
            assert!(Contents::of(&*old_view).unwrap() == old, "seed {seed}");
            old_view.release().unwrap();
            assert_eq!(device.list().unwrap().len(), 1 + engine.view().files().len());
        }
    }
}
