//! Without faults.

#![allow(clippy::disallowed_methods, reason = "this does not run in a simulation")]

use crate::device::{Device, Image};
use crate::model::{Contents, MANIFEST, open, tiny, used_device};
use bytes::Bytes;
use chainkv_core::Settings;
use chainkv_core::engine::{Change, StorageError};
use reprise::Rng;
use xxhash_rust::xxh3::xxh3_64;

fn kilobyte_values(keys: std::ops::Range<u32>) -> Vec<Change> {
    let value = |key: u32| Bytes::from(key.to_le_bytes().repeat(256));
    keys.map(|key| (Bytes::from(format!("{key:08}")), Some(value(key)))).collect()
}

#[test]
fn an_empty_directory_is_an_empty_engine() {
    assert!(Contents::on(&Device::new()).unwrap() == Contents::default());
}

#[test]
fn keys_are_read_singly_or_in_order_from_any_key() {
    let mut engine = open(Device::new(), tiny()).unwrap();
    let pairs = [("", "empty key"), ("a", ""), ("b", "2"), ("c", "3")];
    engine
        .checkpoint(pairs.map(|(key, value)| (key.into(), Some(value.into()))).into(), b"")
        .unwrap();
    let view = engine.view();
    for (key, value) in pairs {
        assert_eq!(view.get(key.as_bytes()), Ok(Some(value.into())));
    }
    assert_eq!(view.get(b"aa"), Ok(None));
    let mut seen = Vec::new();
    view.scan(b"a", &mut |key, _| {
        seen.push(key.to_vec());
        seen.len() < 2
    })
    .unwrap();
    assert_eq!(seen, [b"a", b"b"]);
}

#[test]
fn a_view_stands_still_while_another_thread_checkpoints() {
    let mut rng = Rng::new(1);
    let (device, mut contents) = used_device(&mut rng);
    let mut engine = open(device.clone(), tiny()).unwrap();
    let (view, frozen) = (engine.view(), contents.clone());
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            (0..200).try_for_each(|_| contents.checkpoint(&mut *engine, &mut rng)).unwrap();
        });
        while !writer.is_finished() {
            assert!(Contents::of(&*view).unwrap() == frozen);
        }
    });
    assert!(Contents::of(&*view).unwrap() == frozen);
    assert!(Contents::on(&device.copy()).unwrap() == contents);
}

#[test]
fn reading_and_dropping_write_nothing() {
    let mut rng = Rng::new(2);
    let (device, mut contents) = used_device(&mut rng);
    let mut engine = open(device.clone(), tiny()).unwrap();
    contents.checkpoint(&mut *engine, &mut rng).unwrap();
    let calls = device.state().calls;
    assert!(Contents::of(&*engine.view()).unwrap() == contents);
    drop(engine);
    assert_eq!(device.state().calls, calls);
}

#[test]
fn opening_a_large_engine_reads_little_of_it() {
    let (device, mut contents) = (Device::new(), Contents::default());
    let mut engine = open(device.clone(), Settings::default()).unwrap();
    for batch in 0..20 {
        let changes = kilobyte_values(batch * 2_000..(batch + 1) * 2_000);
        contents.note(&changes);
        engine.checkpoint(changes, b"").and_then(|()| engine.merge_all()).unwrap();
    }
    drop(engine);
    device.state().bytes_read = 0;
    let engine = open(device.clone(), tiny()).unwrap();
    let read = device.state().bytes_read;
    assert!(read < 5_000, "{read} bytes were read");
    assert!(Contents::of(&*engine.view()).unwrap() == contents);
}

#[test]
fn rewriting_the_same_keys_does_not_grow_the_files() {
    let device = Device::new();
    let mut engine = open(device.clone(), tiny()).unwrap();
    let mut size_after = |checkpoints| {
        for _ in 0..checkpoints {
            let _view_in_use = engine.view();
            engine.checkpoint(kilobyte_values(0..100), b"").unwrap();
            engine.merge_all().unwrap();
        }
        device.bytes_used()
    };
    let early = size_after(10);
    assert!(size_after(200) < 2 * early);
}

#[test]
fn the_same_calls_make_the_same_files() {
    let file = || used_device(&mut Rng::new(3)).0.image();
    assert!(file() == file());
}

#[test]
fn a_file_from_a_later_version_is_refused_and_left_alone() {
    let mut image = used_device(&mut Rng::new(4)).0.image();
    let bytes = image.get_mut(MANIFEST).unwrap();
    bytes[8] += 1;
    let checksum = xxh3_64(&bytes[..504]);
    bytes[504..512].copy_from_slice(&checksum.to_le_bytes());
    let device = Device::holding(&image);
    assert!(matches!(Contents::on(&device), Err(StorageError::Foreign(_))));
    assert!(device.image() == image);
}

#[test]
fn a_view_describes_its_files_well_enough_to_copy_and_verify_them() {
    let mut rng = Rng::new(5);
    let (device, contents) = used_device(&mut rng);
    let mut engine = open(device.clone(), tiny()).unwrap();
    let (view, mut later) = (engine.view(), contents.clone());
    let mut copy = Image::from([(MANIFEST.into(), device.image()[MANIFEST].clone())]);
    (0..50).for_each(|_| later.checkpoint(&mut *engine, &mut rng).unwrap());
    let image = device.image();
    for file in view.files() {
        let bytes = &image[&file.id.name()];
        assert_eq!((bytes.len() as u64, xxh3_64(bytes)), (file.bytes, file.checksum));
        copy.insert(file.id.name(), bytes.clone());
    }
    assert!(Contents::on(&Device::holding(&copy)).unwrap() == contents);
}
