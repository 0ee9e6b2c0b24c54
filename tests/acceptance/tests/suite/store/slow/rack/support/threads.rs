//! Time, and work in the background.

use std::sync::LazyLock;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

pub fn now() -> f64 {
    static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);
    BEGAN.elapsed().as_secs_f64()
}

pub fn rest(seconds: f64) {
    std::thread::sleep(Duration::from_secs_f64(seconds.max(0.0)));
}

/// What `look` finds within so many seconds.
pub fn poll<T>(seconds: f64, mut look: impl FnMut() -> Option<T>) -> Option<T> {
    let deadline = now() + seconds;
    loop {
        match look() {
            None if now() < deadline => rest(0.005),
            found => return found,
        }
    }
}

pub fn eventually(seconds: f64, mut condition: impl FnMut() -> bool) -> bool {
    poll(seconds, || condition().then_some(())).is_some()
}

/// A thread whose random draws follow from those of this one.
pub fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    let seed = fastrand::u64(..);
    std::thread::spawn(move || {
        fastrand::seed(seed);
        work()
    })
}

/// A thread that repeats a step, with a pause before each.
pub struct Repeating<T>(mpsc::Sender<()>, JoinHandle<Vec<T>>);

pub fn repeat<T: Send + 'static>(
    pause: f64,
    mut step: impl FnMut() -> T + Send + 'static,
) -> Repeating<T> {
    let (running, stop) = mpsc::channel();
    let goes_on =
        move || stop.recv_timeout(Duration::from_secs_f64(pause)) == Err(RecvTimeoutError::Timeout);
    Repeating(running, spawn(move || std::iter::from_fn(|| goes_on().then(&mut step)).collect()))
}

/// Lets each finish its step, and gives the results of all steps.
pub fn stop<T>(all: impl IntoIterator<Item = Repeating<T>>) -> Vec<T> {
    let threads = Vec::from_iter(all.into_iter().map(|Repeating(_running, thread)| thread));
    threads.into_iter().flat_map(|it| it.join().unwrap()).collect()
}
