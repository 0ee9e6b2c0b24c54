//! Keeps a transaction open for as long as its thread is working.
//!
//! The server ends a write transaction that has been silent for three seconds, which frees the lock
//! of a coordinator that is frozen or cut off. But a coordinator that computes on a busy machine is
//! silent too, and would be cut short at each attempt. So another thread pings the server while the
//! kernel says that the transaction's thread is running, or waiting for a core. A frozen process
//! sends no pings, and a thread that is stuck on a disk or a mutex earns none.

use rustix::thread::{Pid, gettid};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(250);
/// An endless loop must not hold the lock for ever either.
const COMPUTING_MAX: Duration = Duration::from_secs(60);

/// Which thread is between two statements of a transaction, and since when.
#[derive(Default)]
pub(super) struct Keepalive(Arc<Mutex<Option<(Pid, Instant)>>>);

impl Keepalive {
    /// The pings end when this is dropped.
    pub fn start(ping: impl Fn() + Send + 'static) -> Keepalive {
        let keepalive = Keepalive::default();
        let watched = Arc::downgrade(&keepalive.0);
        std::thread::spawn(move || {
            while let Some(holder) = watched.upgrade().map(|it| *it.lock().expect("none panics")) {
                let woke = Instant::now();
                if let Some((thread, since)) = holder
                    && (INTERVAL..COMPUTING_MAX).contains(&since.elapsed())
                    && is_runnable(thread)
                {
                    ping();
                }
                // On a busy machine each sleep ends with another wait for a core.
                std::thread::sleep(INTERVAL.saturating_sub(woke.elapsed()));
            }
        });
        keepalive
    }

    /// Notes whether the calling thread now leaves a transaction open while it does something else.
    pub fn set(&self, is_needed: bool) {
        *self.0.lock().expect("none panics") = is_needed.then(|| (gettid(), Instant::now()));
    }
}

fn is_runnable(thread: Pid) -> bool {
    let status = std::fs::read_to_string(format!("/proc/self/task/{thread}/status"));
    status.is_ok_and(|status| status.contains("\nState:\tR"))
}
