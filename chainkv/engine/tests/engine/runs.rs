//! What a large engine gains by keeping changes in runs, and that it loses nothing.

use super::model::{Contents, SMALL_CACHE, open};
use crate::device::Device;
use bytes::Bytes;
use chainkv_core::engine::Change;
use reprise::Rng;
use std::collections::BTreeMap;

const KEYS: u64 = 40_000;
const CACHE: usize = 1 << 20;

fn key(number: u64) -> Bytes {
    format!("{number:08}").into()
}

fn change(number: u64, rng: &mut Rng) -> Change {
    (key(number), Some(rng.next_u64().to_le_bytes().repeat(12).into()))
}

fn changes(numbers: impl IntoIterator<Item = u64>, rng: &mut Rng) -> Vec<Change> {
    let changes: BTreeMap<_, _> = numbers.into_iter().map(|it| change(it, rng)).collect();
    changes.into_iter().collect()
}

/// The writes to the disk, and the length of the file, after 100 checkpoints of scattered keys.
fn scatter(large_bytes: u64) -> (usize, usize) {
    let (device, mut contents, mut rng) = (Device::new(), Contents::default(), Rng::new(0));
    let mut engine = chainkv_engine::open(device.clone(), CACHE, large_bytes).unwrap();
    contents.apply(&mut *engine, &changes(0..KEYS, &mut rng)).unwrap();
    device.state().calls = 0;
    for _ in 0..100 {
        let numbers: Vec<_> = (0..500).map(|_| rng.below(KEYS)).collect();
        contents.apply(&mut *engine, &changes(numbers, &mut rng)).unwrap();
    }
    assert!(Contents::on(&device.copy()).unwrap() == contents);
    let state = device.state();
    (state.calls, state.durable.len())
}

#[test]
fn scattered_changes_cost_far_fewer_pages_and_no_more_room() {
    let (with_runs, without) = (scatter(0), scatter(u64::MAX));
    assert!(with_runs.0 * 2 < without.0 && with_runs.1 <= without.1, "{with_runs:?} {without:?}");
}

#[test]
fn every_lookup_and_scan_shows_the_newest_change() {
    for seed in 0..10 {
        let (device, mut contents, mut rng) = (Device::new(), Contents::default(), Rng::new(seed));
        let mut engine = open(device.clone(), SMALL_CACHE).unwrap();
        contents.apply(&mut *engine, &changes(0..1_000, &mut rng)).unwrap();
        for round in 0..80 {
            // The keys reach ever further, and a third of the changes delete.
            let reach = 1_000 + 5 * round;
            let numbers: Vec<_> = (0..rng.below(60)).map(|_| rng.below(reach)).collect();
            let mut changes = changes(numbers, &mut rng);
            changes.iter_mut().filter(|_| rng.below(3) == 0).for_each(|it| it.1 = None);
            contents.apply(&mut *engine, &changes).unwrap();
            if rng.below(20) == 0 {
                drop(engine);
                engine = open(device.clone(), SMALL_CACHE).unwrap();
            }

            let view = engine.view().unwrap();
            for key in (0..reach).map(key) {
                assert_eq!(view.get(&key).unwrap().as_ref(), contents.values.get(&key));
            }
            let (first, mut seen) = (key(rng.below(reach)), Vec::new());
            view.scan(&first, &mut |key, value| {
                seen.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
                seen.len() < 200
            })
            .unwrap();
            let expected = contents.values.range(first..).take(200);
            assert!(seen.iter().map(|(key, value)| (key, value)).eq(expected), "seed {seed}");
        }
    }
}

/// Keys that move on as fast as the sweep could keep it from ever coming round to a hot one.
#[test]
fn no_order_of_keys_lets_runs_pile_up() {
    let orders: [fn(u64) -> u64; 3] = [|at| at, |at| KEYS - 1 - at, |at| at % 100];
    for order in orders {
        let (device, mut rng) = (Device::new(), Rng::new(0));
        let mut engine = open(device.clone(), CACHE).unwrap();
        engine.checkpoint(changes(0..KEYS, &mut rng), b"").unwrap();
        for first in (0..KEYS).step_by(100) {
            let numbers = (first..first + 100).map(order).chain([0]);
            let due = engine.begin(changes(numbers, &mut rng)).unwrap();
            // The more runs there are, the more is due.
            assert!(due.len() <= 300, "{} changes were due at once", due.len());
            engine.finish(&due, b"").unwrap();
        }
    }
}

#[test]
fn of_several_changes_to_a_key_the_last_counts() {
    let (mut engine, mut rng) = (open(Device::new(), CACHE).unwrap(), Rng::new(0));
    engine.checkpoint(changes(0..1_000, &mut rng), b"").unwrap();
    let twice = [999, 999, 1_000, 1_000].map(|number| change(number, &mut rng));
    engine.checkpoint(twice.to_vec(), b"").unwrap();
    for (key, value) in [&twice[1], &twice[3]] {
        assert_eq!(engine.view().unwrap().get(key).as_ref(), Ok(value));
    }
}
