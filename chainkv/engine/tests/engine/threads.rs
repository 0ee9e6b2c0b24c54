//! In production, checkpoints, merges and reads run on different threads and share files. The
//! simulator runs each job as one event and cannot interleave them, so this test does.

#![allow(clippy::disallowed_methods, reason = "real threads are the point")]

use crate::device::Device;
use crate::model::{MANIFEST, open, tiny};
use bytes::Bytes;
use chainkv_core::engine::{Change, View};
use chainkv_engine::{Cores, open_on};
use reprise::Rng;
use std::sync::{Arc, RwLock};
use std::thread;

const KEYS: u64 = 3_000;
const CHECKPOINTS: u64 = 40;
const READERS: u64 = 4;

/// Each checkpoint writes or deletes every fifth key, and the first writes all.
fn change(key: u64, checkpoint: u64) -> Change {
    let written = (1..=checkpoint).rev().find(|it| (key + it).is_multiple_of(5)).unwrap_or(0);
    let value = format!("{key}@{written};").repeat(1 + (key * written % 20) as usize);
    (Bytes::from(format!("{key:06}")), (!(key + written).is_multiple_of(7)).then(|| value.into()))
}

fn check(view: &dyn View, checkpoint: u64, first: u64) {
    let (key, value) = change(first, checkpoint);
    assert_eq!(view.get(&key).unwrap(), value, "key {first} of checkpoint {checkpoint}");
    let mut expected = (first..KEYS).map(|it| change(it, checkpoint)).filter(|it| it.1.is_some());
    let mut left = 20;
    let mut visit = |key: &[u8], value: &[u8]| {
        let (expected_key, expected_value) = expected.next().expect("there is no such key");
        assert_eq!((key, Some(value)), (&expected_key[..], expected_value.as_deref()));
        left -= 1;
        left > 0
    };
    view.scan(&key, &mut visit).unwrap();
}

#[test]
fn readers_on_other_threads_see_their_own_checkpoint_while_later_ones_are_written() {
    let device = Device::new();
    let mut engine = open_on(Cores::Several, device.clone(), MANIFEST, &tiny(), 0).unwrap();
    engine.checkpoint((0..KEYS).map(|key| change(key, 0)).collect(), b"first").unwrap();
    let latest = Arc::new(RwLock::new((0, engine.view())));

    // A reader ends once `latest` is dropped, so a panic of the writer's ends the test too.
    let start_reader = |seed| {
        let (latest, mut rng) = (Arc::downgrade(&latest), Rng::new(seed));
        thread::spawn(move || {
            while let Some(latest) =
                latest.upgrade().filter(|it| it.read().unwrap().0 < CHECKPOINTS)
            {
                let (checkpoint, view) = latest.read().unwrap().clone();
                drop(latest);
                (0..rng.below(50)).for_each(|_| check(&*view, checkpoint, rng.below(KEYS)));
                view.release().unwrap();
            }
        })
    };
    let readers: Vec<_> = (0..READERS).map(start_reader).collect();
    for checkpoint in 1..=CHECKPOINTS {
        let keys = (0..KEYS).filter(|key| (key + checkpoint).is_multiple_of(5));
        let merge = engine.next_merge().map(thread::spawn);
        engine.checkpoint(keys.map(|key| change(key, checkpoint)).collect(), b"later").unwrap();
        if let Some(merge) = merge {
            engine.commit_merge(merge.join().unwrap().unwrap()).unwrap();
        }
        *latest.write().unwrap() = (checkpoint, engine.view());
    }
    readers.into_iter().for_each(|reader| reader.join().unwrap());

    drop((latest, engine));
    device.lose_power(&mut Rng::new(0));
    let engine = open(device, tiny()).unwrap();
    let view = engine.view();
    (0..KEYS).for_each(|key| check(&*view, CHECKPOINTS, key));
}
