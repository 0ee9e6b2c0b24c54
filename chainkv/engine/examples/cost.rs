//! Times the engine's calls at the size of a simulated run, on a file in memory:
//! `cargo run --release -p chainkv-engine --example cost`.

#![allow(clippy::disallowed_types, reason = "this does not run in a simulation")]

use bytes::Bytes;
use chainkv_core::engine::{Change, StorageError};
use reprise::Rng;
use std::time::Instant;

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/engine/device.rs"]
mod device;

const KEYS: u64 = 1_000;
const CACHE_BYTES: usize = 1 << 20;

fn time(
    what: &str,
    calls: u32,
    mut call: impl FnMut() -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    let start = Instant::now();
    (0..calls).try_for_each(|_| call())?;
    println!("{what:40} {:.2?}", start.elapsed() / calls);
    Ok(())
}

fn main() -> Result<(), StorageError> {
    let mut rng = Rng::new(0);
    let keys: Vec<Bytes> = (0..KEYS).map(|key| format!("key{key:04}").into()).collect();
    let values = [16, 24, 32, 40].map(|length| Bytes::from(vec![7; length]));
    let device = device::Device::new();
    let mut engine = chainkv_engine::open(device.clone(), CACHE_BYTES, u64::MAX)?;
    for step in [1, 2, 10] {
        time(&format!("checkpoint of {} keys", keys.len() / step), 1_000, || {
            let change = |key: &Bytes| (key.clone(), Some(values[rng.below(4) as usize].clone()));
            let changes: Vec<Change> = keys.iter().step_by(step).map(change).collect();
            engine.checkpoint(changes, &[1; 200])
        })?;
    }
    let view = engine.view()?;
    time("get", 1_000_000, || view.get(&keys[rng.below(KEYS) as usize]).map(drop))?;
    drop((view, engine));
    let size = device.state().durable.len();
    time("the device's share of an opening", 1_000, || {
        Ok(reprise_host::File::drop_cache(&*device)?)
    })?;
    time("open, read the summary and drop", 1_000, || {
        let engine = chainkv_engine::open(device.clone(), CACHE_BYTES, u64::MAX)?;
        engine.view()?.summary().map(drop)
    })?;
    println!("the file has {} KiB", size / 1024);
    Ok(())
}
