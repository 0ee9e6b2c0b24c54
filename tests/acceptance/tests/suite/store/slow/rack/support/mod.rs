//! What the tests of the rack share. Times are seconds since the test began.

#[macro_use]
mod expectations;

mod ballast;
mod client;
mod cluster;
mod disk;
mod episode;
mod judge;
mod load;
mod network;
mod node;
mod record;
mod storm;
mod threads;
mod workload;

pub use acceptance::support::redis::Reply;
pub use ballast::*;
pub use client::*;
pub use cluster::*;
pub use disk::*;
pub use episode::*;
pub use expectations::*;
pub use judge::*;
pub use load::*;
pub use network::*;
pub use node::*;
pub use record::*;
pub use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
pub use std::fs;
pub use storm::*;
pub use threads::*;
pub use workload::*;

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// Ends a fault.
pub type Undo = Box<dyn FnOnce() + Send>;

/// Runs a test beside five empty machines. The folder `files` is in memory.
pub fn in_a_rack(test: impl FnOnce()) {
    crate::support::isolated(|_| {
        let seed = std::env::var("STORE_SEED").map_or(fastrand::u64(..), |it| it.parse().unwrap());
        eprintln!("STORE_SEED={seed}");
        fastrand::seed(seed);
        sh(r#"from=$ROOT/tests/acceptance/tests/suite/store/slow/rack/support
              cc -O2 -shared -fPIC -o shim.so "$from/shim.c" -ldl; cc -O2 -o delay "$from/delay.c"
              mkdir files; mount -t tmpfs -o size=6g files files"#);
        join_machines();
        spawn(watch_for_stalls);
        test();
        assert_expectations_held();
    });
}

pub fn note(text: impl std::fmt::Display) {
    eprintln!("{:7.3} {text}", now());
}

/// No two calls give the same one.
pub fn serial() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    NEXT.fetch_add(1, Relaxed)
}

/// The standard output of a script, or what it said of its failure.
fn try_sh(script: impl AsRef<str>) -> Result<String, String> {
    let script = script.as_ref();
    let output = std::process::Command::new("sh").args(["-ec", script]).output().unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(format!("{script}: {}", String::from_utf8_lossy(&output.stderr))),
    }
}

#[track_caller]
pub fn sh(script: impl AsRef<str>) -> String {
    try_sh(script).unwrap()
}

pub fn pick<T: Clone>(items: &[T]) -> T {
    items[fastrand::usize(..items.len())].clone()
}

/// Different ones, in random order.
pub fn sample<T: Clone, const N: usize>(items: &[T]) -> [T; N] {
    let mut items = items.to_vec();
    fastrand::shuffle(&mut items);
    std::array::from_fn(|nth| items[nth].clone())
}

pub fn chance(probability: f64) -> bool {
    fastrand::f64() < probability
}

pub fn median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}
