//! Waiting for a lock that all processes in a state directory share.
//!
//! Each holds it for milliseconds, unless it is paused meanwhile. So a process puts off a pause until
//! it holds none, and one that waits can still be interrupted.

use super::holder::{holder_of, let_finish_saving};
use crate::Error;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{PoisonError, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant};

/// How long to wait for another process.
pub(super) const TIMEOUT: Duration = Duration::from_secs(120);
/// The same after an interruption, which leaves time to save the last results.
const TIMEOUT_IF_INTERRUPTED: Duration = Duration::from_secs(5);
/// How often a process that waits looks whether the holder is frozen.
const LOOK_EVERY: Duration = Duration::from_secs(4);
const RETRY_EVERY: Duration = Duration::from_millis(3);

/// Shared by the threads that hold such a lock.
static HOLDERS: RwLock<()> = RwLock::new(());

/// A lock that is held. The fields are dropped in this order.
pub(super) struct Turn<Lock> {
    pub lock: Lock,
    _holder: RwLockReadGuard<'static, ()>,
}

/// Calls `pause` at a moment when this process holds no lock that others in a state directory need.
pub fn between_saves<T>(pause: impl FnOnce() -> T) -> T {
    let _none_held = HOLDERS.write().unwrap_or_else(PoisonError::into_inner);
    pause()
}

/// Calls `try_lock` until it gives the lock, which is on `file`.
pub(super) fn wait_for_turn<Lock>(
    file: &Path,
    interrupted: &AtomicBool,
    mut try_lock: impl FnMut() -> Result<Option<Lock>, Error>,
) -> Result<Turn<Lock>, Error> {
    // Only the waits are counted, and not a pause of this process.
    let (mut waited, mut next_look) = (Duration::ZERO, LOOK_EVERY);
    loop {
        let holder = HOLDERS.read().unwrap_or_else(PoisonError::into_inner);
        let began = Instant::now();
        if let Some(lock) = try_lock()? {
            return Ok(Turn { lock, _holder: holder });
        }
        std::thread::sleep(RETRY_EVERY);
        waited += began.elapsed();
        if waited > next_look {
            next_look += LOOK_EVERY;
            let_finish_saving(file);
        }
        let is_interrupted = interrupted.load(Ordering::Relaxed);
        if waited > if is_interrupted { TIMEOUT_IF_INTERRUPTED } else { TIMEOUT } {
            return Err(Error::Locked(holder_of(file)));
        }
    }
}
