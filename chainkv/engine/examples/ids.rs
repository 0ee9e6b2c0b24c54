//! Measures what IDs cost the engine, and what they do to cold reads of other keys:
//! `cargo run --release -p chainkv-engine --example ids -- DIRECTORY ACCOUNTS TRANSFERS none|timed|random`
//!
//! Sizes are a 64th of the defaults, so it stands for 64 times as many accounts and transfers. Each
//! transfer looks up and writes an ID of 36 bytes, and writes two accounts, picked by Zipf's law. Only
//! the second half of them is counted. An ID's cost is the difference from a run with `none`.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it is not simulated")]

mod common;

use bytes::Bytes;
use chainkv_core::Settings;
use chainkv_core::engine::{Change, ID_KEYS};
use common::{RECORD_BYTES, measure, record, zipf};
use reprise::Rng;
use reprise_host::os::Directory;
use std::sync::Arc;

const SCALE: u64 = 64;
const GETS: u64 = 200_000;
/// Clients' clocks differ, so a timed ID may come after this many later ones. At full scale that is
/// a quarter of a second's.
const DISORDER: u64 = 100;
/// A digest and a reply.
const ANSWER: Bytes = Bytes::from_static(&[7; 22]);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [directory, accounts, transfers, kind] = &words[..] else {
        return Err("usage: ids DIRECTORY ACCOUNTS TRANSFERS none|timed|random".into());
    };
    let (accounts, transfers): (u64, u64) = (accounts.parse()?, transfers.parse()?);
    let usual = Settings::default();
    let settings = Settings {
        checkpoint_bytes: usual.checkpoint_bytes / SCALE,
        table_bytes: usual.table_bytes / 8,
        cache_bytes: (accounts * RECORD_BYTES * 15 / 1000).max(usual.cache_bytes / SCALE),
        ..usual
    };
    let batch = usual.checkpoint_keys / SCALE / 2;
    let disk = Arc::new(Directory::lock(directory.as_ref())?);
    let mut engine = chainkv_engine::open(disk, "state", &settings, 0)?;
    for first in (0..accounts).step_by(batch as usize) {
        engine.checkpoint((first..accounts.min(first + batch)).map(record).collect(), b"")?;
        engine.merge_all()?;
    }

    let (mut payers, mut rng, mut reads) = (Rng::new(1), Rng::new(2), 0.0);
    let mut id_key = |number: u64| {
        let front = match kind.as_str() {
            "timed" => number + rng.below(DISORDER),
            "random" => rng.next_u64(),
            _ => return None,
        };
        let id = format!("{front:016x}{:020}", rng.next_u64());
        Some(Bytes::from([ID_KEYS.start, id.as_bytes()].concat()))
    };
    let [_, (written, reads)] = [0, transfers / 2].map(|start| {
        reads = 0.0;
        let (_, written) = measure("wchar", || {
            for first in (start..start + transfers / 2).step_by(batch as usize) {
                let ids = Vec::from_iter((first..first + batch).filter_map(&mut id_key));
                let look_up = |view: Arc<dyn chainkv_core::engine::View>| {
                    ids.iter().for_each(|id| assert_eq!(view.get(id), Ok(None)));
                };
                let (_, own_reads) = measure("syscr", || ());
                reads += measure("syscr", || look_up(engine.view())).1 - own_reads;
                let paid = (0..2 * batch).map(|_| record(zipf(&mut payers, accounts)));
                let answered = ids.into_iter().map(|id| (id, Some(ANSWER)));
                let mut changes: Vec<Change> = paid.chain(answered).collect();
                changes.sort();
                engine.checkpoint(changes, b"").unwrap();
                engine.merge_all().unwrap();
            }
        });
        (written, reads)
    });
    let (view, counted) = (engine.view(), (transfers / 2) as f64);
    println!(
        "a transfer: {:.0} bytes written, {:.3} reads for its ID",
        written / counted,
        reads / counted
    );
    println!("space: {} MB in {} files", view.file_bytes() / 1_000_000, view.files().len());

    let [_, (seconds, reads)] = [(); 2].map(|()| {
        measure("syscr", || {
            for (key, value) in (0..GETS).map(|_| record(payers.below(accounts))) {
                assert_eq!(view.get(&key), Ok(value));
            }
        })
    });
    println!("cold GET: {:.2} reads, {:.0} a second", reads / GETS as f64, GETS as f64 / seconds);
    Ok(())
}
