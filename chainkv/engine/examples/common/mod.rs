//! What the benchmarks share.

use bytes::Bytes;
use chainkv_core::engine::Change;
use reprise::Rng;
use std::time::Instant;

pub const RECORD_BYTES: u64 = 116;

pub fn record(key: u64) -> Change {
    (format!("{key:016}").into(), Some(Bytes::from(format!("{key:0100}"))))
}

/// The seconds that some work takes, and what it adds to one of the kernel's counts of IO.
pub fn measure(counter: &str, work: impl FnOnce()) -> (f64, f64) {
    let count = || -> f64 {
        let text = std::fs::read_to_string("/proc/self/io").unwrap();
        text.lines().find_map(|line| line.strip_prefix(counter)?[2..].parse().ok()).unwrap()
    };
    let (began, before) = (Instant::now(), count());
    work();
    (began.elapsed().as_secs_f64(), count() - before)
}

/// Picks a key by Zipf's law with an exponent of one, and with the hot keys scattered.
pub fn zipf(rng: &mut Rng, keys: u64) -> u64 {
    (keys as f64).powf(rng.next_u64() as f64 / 2f64.powi(64)) as u64 * 2_654_435_761 % keys
}
