//! Measures the engine alone, on records of 116 bytes with a cache of 1.5% of the data:
//! `cargo run --release -p chainkv-engine --example cost -- DIRECTORY KEYS BATCH uniform|zipf [NAME=VALUE]...`
//!
//! It loads the keys in order, and then writes as many again twice, in checkpoints of `BATCH` writes.
//! Only the second round is counted. A write's cost depends on `KEYS / BATCH`, so a small batch
//! stands for a large store. `rocksdb.cc` does the same to RocksDB.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it is not simulated")]

mod common;

use chainkv_core::Settings;
use chainkv_engine::Cores;
use common::{RECORD_BYTES, measure, record, zipf};
use reprise::Rng;
use reprise_host::os::Directory;
use std::sync::Arc;

const GETS: u64 = 200_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [directory, keys, batch, distribution, changed @ ..] = &words[..] else {
        return Err("usage: cost DIRECTORY KEYS BATCH uniform|zipf [NAME=VALUE]...".into());
    };
    let (keys, batch): (u64, u64) = (keys.parse()?, batch.parse()?);
    let (data, checkpoint_bytes) = ((keys * RECORD_BYTES) as f64, batch * RECORD_BYTES);
    let cache_bytes = (0.015 * data) as u64;
    let mut settings = Settings { cache_bytes, checkpoint_bytes, ..Settings::default() };
    for (name, value) in changed.iter().filter_map(|it| it.split_once('=')) {
        settings.set(name, value.parse()?)?;
    }
    let disk = Arc::new(Directory::lock(directory.as_ref())?);
    let (mut engine, mut rng) =
        (chainkv_engine::open_on(Cores::Several, disk, "state", &settings, 0)?, Rng::new(1));
    let mut write_round = |key: &mut dyn FnMut(u64) -> u64| {
        let mut merging = (0.0, 0.0);
        let whole = measure("wchar", || {
            for first in (0..keys).step_by(batch as usize) {
                let mut keys = Vec::from_iter((first..keys.min(first + batch)).map(&mut *key));
                keys.sort_unstable();
                engine.checkpoint(keys.into_iter().map(record).collect(), b"").unwrap();
                let (seconds, bytes) = measure("wchar", || engine.merge_all().unwrap());
                merging = (merging.0 + seconds, merging.1 + bytes);
            }
        });
        (whole, merging.1 / merging.0)
    };
    let report = |what, ((seconds, bytes), merge_rate): ((f64, f64), f64)| {
        println!(
            "{what}: {:.1} bytes written for each, {:.0} MB/s; merges write {:.0} MB/s",
            bytes / data,
            data / seconds / 1e6,
            merge_rate / 1e6
        )
    };
    report("load in order", write_round(&mut |key| key));
    let mut pick = |_| match distribution.as_str() {
        "zipf" => zipf(&mut rng, keys),
        _ => rng.below(keys),
    };
    write_round(&mut pick);
    report("updates", write_round(&mut pick));

    let view = engine.view();
    println!(
        "space over data: {:.2}, in {} files",
        view.file_bytes() as f64 / data,
        view.files().len()
    );
    let get_many = |seed| {
        let mut rng = Rng::new(seed);
        for (key, value) in (0..GETS).map(|_| record(rng.below(keys))) {
            assert_eq!(view.get(&key), Ok(value));
        }
    };
    get_many(0);
    for threads in [1, 4] {
        let (seconds, reads) = measure("syscr", || {
            std::thread::scope(|scope| {
                (threads..2 * threads).for_each(|seed| _ = scope.spawn(move || get_many(seed)))
            })
        });
        let gets = (threads * GETS) as f64;
        println!(
            "cold GET, {threads} threads: {:.2} reads, {:.0} a second",
            reads / gets,
            gets / seconds
        );
    }
    let (seconds, _) = measure("syscr", || assert_eq!(view.count(), Ok(keys)));
    println!("count: {:.0} MB/s", data / seconds / 1e6);
    Ok(())
}
