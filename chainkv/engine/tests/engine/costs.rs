//! What must not grow with the data, counted in disk calls and bytes.

use crate::device::Device;
use crate::model::{Contents, key, open, tiny};
use bytes::Bytes;
use chainkv_core::Settings;
use chainkv_core::engine::{Change, Engine, ID_KEYS};
use reprise::{Disk, Rng};
use std::sync::Arc;

const RECORD_BYTES: u64 = 116;

fn record(key: u64) -> Change {
    (format!("{key:016}").into(), Some(Bytes::from_static(&[7; 100])))
}

fn random_records(rng: &mut Rng, count: u64, keys: u64) -> Vec<Change> {
    let mut changes = Vec::from_iter((0..count).map(|_| record(rng.below(keys))));
    changes.sort();
    changes
}

/// Loads the keys in order, a hundred at a time.
fn loaded(keys: u64, settings: Settings) -> (Arc<Device>, Box<dyn Engine>) {
    let device = Device::new();
    let mut engine = open(device.clone(), settings).unwrap();
    for first in (0..keys).step_by(100) {
        engine.checkpoint((first..first + 100).map(record).collect(), b"").unwrap();
        engine.merge_all().unwrap();
    }
    (device, engine)
}

fn bytes_written(device: &Device, work: impl FnOnce()) -> u64 {
    let before = device.state().bytes_written;
    work();
    (device.state().bytes_written - before) as u64
}

fn scaled_down(keys: u64) -> Settings {
    let cache_bytes = keys * RECORD_BYTES * 15 / 1000;
    Settings { table_bytes: 256 << 10, level_ratio: 8, cache_bytes, ..tiny() }
}

#[test]
fn a_checkpoint_costs_the_same_with_a_hundred_times_the_data() {
    for keys in [200, 20_000] {
        let (device, mut engine) = loaded(keys, tiny());
        let reads = device.state().reads;
        let written = bytes_written(&device, || engine.checkpoint(vec![record(0)], b"").unwrap());
        assert!(written < 4_000 && device.state().reads == reads, "{written} bytes");
    }
}

#[test]
fn under_uniform_writes_traffic_space_and_cold_reads_stay_small() {
    const KEYS: u64 = 200_000;
    let ((device, mut engine), mut rng) = (loaded(KEYS, scaled_down(KEYS)), Rng::new(0));
    let (data_bytes, files) = (KEYS * RECORD_BYTES, device.list().unwrap().len() as u64);
    assert!(
        data_bytes / files > scaled_down(KEYS).table_bytes / 3,
        "keys in order leave {files} files"
    );
    let written = bytes_written(&device, || {
        for _ in 0..KEYS / 500 {
            engine.checkpoint(random_records(&mut rng, 500, KEYS), b"").unwrap();
            engine.merge_all().unwrap();
        }
    });
    assert!(written < 18 * data_bytes, "{} bytes for each", written / data_bytes);
    assert!((device.bytes_used() as u64) < data_bytes * 13 / 10);

    let view = engine.view();
    let [_, reads] = [(); 2].map(|()| {
        device.state().reads = 0;
        (0..5_000).for_each(|_| drop(view.get(&record(rng.below(KEYS)).0).unwrap().unwrap()));
        device.state().reads
    });
    assert!(reads <= 6_000, "{reads} reads");
    assert!(device.state().open_files_max <= 3);
}

/// The IDs come to outweigh the accounts several times.
#[test]
fn ids_that_come_in_order_are_written_twice_and_leave_other_keys_cheap() {
    const KEYS: u64 = 50_000;
    const IDS: u64 = 400_000;
    let id = |number: u64| [ID_KEYS.start, format!("{number:036}").as_bytes()].concat();
    let [(written_without, _, gets_without), (written, lookups, gets)] = [0, 1_000].map(|batch| {
        let ((device, mut engine), mut rng) = (loaded(KEYS, scaled_down(4 * KEYS)), Rng::new(0));
        let mut lookups = 0;
        let written = bytes_written(&device, || {
            for round in 0..IDS / 1_000 {
                let (mut changes, reads) =
                    (random_records(&mut rng, 100, KEYS), device.state().reads);
                // Each batch overlaps the one before.
                for number in (0..batch).map(|nth| 2 * (round * 900 + nth) + round % 2) {
                    assert_eq!(engine.view().get(&id(number)), Ok(None));
                    changes.push((id(number).into(), Some(Bytes::from_static(&[7; 22]))));
                }
                lookups += device.state().reads - reads;
                engine.checkpoint(changes, b"").unwrap();
                engine.merge_all().unwrap();
            }
        });
        let view = engine.view();
        let [_, gets] = [(); 2].map(|()| {
            device.state().reads = 0;
            (0..5_000).for_each(|_| drop(view.get(&record(rng.below(KEYS)).0).unwrap().unwrap()));
            device.state().reads
        });
        (written, lookups as u64, gets)
    });
    let bytes_each = (written - written_without) / IDS;
    assert!(bytes_each < 300 && lookups < IDS / 20, "{bytes_each} bytes each, {lookups} reads");
    assert!(gets < gets_without * 21 / 20, "{gets} reads, against {gets_without}");
}

/// Each checkpoint spans all the keys, and its deletions make it urgent.
#[test]
fn no_merge_rewrites_much_of_the_data_for_a_sparse_table() {
    const KEYS: u64 = 20_000;
    let ((device, mut engine), mut longest) = (loaded(KEYS, tiny()), 0);
    for round in 0..4 {
        let keys = (round..KEYS).step_by(4);
        engine.checkpoint(keys.map(|key| (record(key).0, None)).collect(), b"").unwrap();
        // Those of a checkpoint's own size come first.
        engine.commit_merge(engine.next_merge().unwrap()().unwrap()).unwrap();
        while let Some(merge) = engine.next_merge() {
            device.state().bytes_read = 0;
            engine.commit_merge(merge().unwrap()).unwrap();
            longest = longest.max(device.state().bytes_read);
        }
    }
    assert!(longest < 60_000, "{longest} bytes");
    engine.view().release().unwrap();
    let left = device.bytes_used();
    assert!(left < 100_000, "deleted keys still take {left} bytes");
}

#[test]
fn checkpoints_are_told_to_wait_until_merging_has_caught_up() {
    let (_, mut engine) = loaded(1_000, tiny());
    let is_behind_after = |key| {
        engine.checkpoint(vec![record(key)], b"").unwrap();
        engine.is_behind()
    };
    assert!((0..20).any(is_behind_after));
    engine.merge_all().unwrap();
    assert!(!engine.is_behind());
}

#[test]
fn long_values_are_freed_though_what_replaces_them_is_short() {
    for replacement in [None, Some(Bytes::from_static(b"x"))] {
        let settings = Settings { checkpoint_bytes: 1 << 20, ..Settings::default() };
        let device = Device::new();
        let mut engine = open(device.clone(), settings).unwrap();
        let mut save = |changes: Vec<Change>| {
            engine.checkpoint(changes, b"").unwrap();
            engine.merge_all().unwrap();
            engine.view().release().unwrap();
        };
        save((0..200_000).map(record).collect());
        for value in [Some(Bytes::from(vec![7; 64 << 10])), replacement] {
            for part in 0..8 {
                save(
                    (0..50)
                        .map(|it| (format!("long{part}-{it:02}").into(), value.clone()))
                        .collect(),
                );
            }
        }
        let used = device.bytes_used() as u64;
        assert!(used < 200_000 * RECORD_BYTES * 14 / 10, "{used} bytes");
    }
}

#[test]
fn merges_that_do_not_fit_are_made_in_smaller_steps() {
    let settings = Settings { level_ratio: 8, table_bytes: 4 << 10, ..tiny() };
    let (device, mut rng, mut contents) = (Device::new(), Rng::new(0), Contents::default());
    let mut engine = open(device.clone(), settings).unwrap();
    for round in 0..200 {
        if round == 100 {
            // With room to spare, each merge rewrites all of the data.
            let capacity = device.bytes_used() * 8 / 5;
            device.state().capacity = Some(capacity);
        }
        let keys = (0..if round == 0 { 20_000 } else { 32 }).map(|_| key(rng.below(800)));
        let mut changes = Vec::from_iter(keys.map(|key| (key, Some(vec![round; 200].into()))));
        changes.sort();
        contents.note(&changes);
        engine.checkpoint(changes, b"").unwrap();
        engine.merge_all().unwrap();
    }
    assert!(Contents::of(&*engine.view()).unwrap() == contents);
}
