//! Calls to a disk that may stall. Results go on without the disk, as they do when it is full.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// Well within the life of a lease.
const WAIT_MAX: Duration = Duration::from_secs(5);

type Call = Box<dyn FnOnce() -> io::Result<()> + Send>;

pub struct StallGuard(Mutex<Callers>);

struct Callers {
    idle: VecDeque<Caller>,
    /// Those whose calls were not waited for.
    late: Vec<Caller>,
}

/// A thread that makes one call at a time.
struct Caller {
    calls: Sender<Call>,
    results: Receiver<io::Result<()>>,
}

impl Caller {
    fn start() -> io::Result<Caller> {
        let ((calls, queue), (answers, results)) = (mpsc::channel::<Call>(), mpsc::channel());
        let serve = move || queue.iter().try_for_each(|call| answers.send(call()));
        std::thread::Builder::new().spawn(serve)?;
        Ok(Caller { calls, results })
    }
}

impl StallGuard {
    /// It has a thread from the start, so that a machine which runs out of them still has a spool.
    pub fn new() -> StallGuard {
        StallGuard(Mutex::new(Callers {
            idle: VecDeque::from_iter(Caller::start()),
            late: Vec::new(),
        }))
    }

    fn callers(&self) -> MutexGuard<'_, Callers> {
        self.0.lock().expect("nothing panics over the spool")
    }

    /// The same as [`StallGuard::call`], for a call that has an answer.
    pub fn ask<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let (sender, answer) = mpsc::channel();
        self.call(move || sender.send(call()).map_err(|_| io::ErrorKind::TimedOut.into())).ok()?;
        answer.recv().ok()
    }

    /// Makes a call in another thread, and gives an error if that is late. No other is made until it
    /// has returned.
    pub fn call(&self, call: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
        let stalled = || io::Error::new(io::ErrorKind::TimedOut, "the disk has stalled");
        let mut callers = self.callers();
        callers.late.retain(|it| matches!(it.results.try_recv(), Err(TryRecvError::Empty)));
        if !callers.late.is_empty() {
            return Err(stalled());
        }
        let caller = callers.idle.pop_front().map_or_else(Caller::start, Ok)?;
        drop(callers);
        caller.calls.send(Box::new(call)).expect("its thread ends only when it is dropped");
        let Ok(result) = caller.results.recv_timeout(WAIT_MAX) else {
            self.callers().late.push(caller);
            return Err(stalled());
        };
        self.callers().idle.push_back(caller);
        result
    }
}
