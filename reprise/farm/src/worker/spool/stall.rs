//! Calls to a disk that may stall. Results go on without the disk, as they do when it is full.

use std::io;
use std::sync::{Mutex, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

/// Well within the life of a lease.
const WAIT_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct StallGuard {
    /// The threads of the calls that were not waited for.
    late: Mutex<Vec<JoinHandle<()>>>,
}

impl StallGuard {
    /// Makes a call in a thread of its own, and gives an error if that is late. No other is made
    /// until it has returned.
    pub fn call(&self, call: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
        let stalled = || io::Error::new(io::ErrorKind::TimedOut, "the disk has stalled");
        let late = || self.late.lock().expect("nothing panics over the spool");
        late().retain(|thread| !thread.is_finished());
        if !late().is_empty() {
            return Err(stalled());
        }
        let (sender, result) = mpsc::channel();
        let thread = std::thread::Builder::new().spawn(move || drop(sender.send(call())))?;
        result.recv_timeout(WAIT_MAX).unwrap_or_else(|_| {
            late().push(thread);
            Err(stalled())
        })
    }
}
