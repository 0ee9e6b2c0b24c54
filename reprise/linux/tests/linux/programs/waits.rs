//! Without optimisation, each turn of this loop calls several functions.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

fn main() {
    let flag = Arc::new(AtomicBool::new(false));
    let setter = flag.clone();
    std::thread::spawn(move || setter.store(true, Relaxed));
    while !flag.load(Relaxed) {}
}
