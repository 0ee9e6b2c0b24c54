//! The hook through which a farm's sandbox starts and watches a build that is not trusted.

use super::RunError;
use rustix::process::{Pid, Signal, kill_process};
use std::fmt::Debug;
use std::io;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// How often a process is looked at, and its supervisor consulted.
pub(super) const TICK: Duration = Duration::from_millis(100);

/// Starts a build's processes and watches over them. See
/// [`Build::supervised_by`](crate::runner::Build::supervised_by).
///
/// A build's own watchdog stops accidental hangs. A supervisor is for a hostile build, which may
/// have none.
pub trait Supervisor: Debug + Send + Sync {
    /// A command that becomes `executable`, and takes its arguments.
    fn command(&self, executable: &Path) -> Command;

    /// Starts such a command.
    fn spawn(&self, command: Command) -> io::Result<Child>;

    /// Says why a process has kept its driver waiting for too long, if it has.
    fn check_wait(&self, wait: Wait) -> Result<(), String>;

    /// Says why a process must be ended for what it uses, if it must. This is asked at every tick
    /// of its life, whether or not it has work.
    fn check_usage(&self, process: u32) -> Result<(), String>;
}

/// What a process is being waited for, and for how long so far. Time during which the driver
/// itself was frozen does not count.
#[derive(Clone, Copy, Debug)]
pub enum Wait {
    /// To say that it is ready.
    ToStart(Duration),
    /// To answer a request.
    ToAnswer(Duration),
}

/// Tracks how long one process has been waited for and what it uses, and consults the supervisor.
#[derive(Debug)]
pub(super) struct Watch {
    supervisor: Arc<dyn Supervisor>,
    wait: Wait,
    inspected: Instant,
    /// The thread that checks its usage, which ends once the sender is dropped.
    guard: Option<(Sender<()>, JoinHandle<()>)>,
    /// Why that thread killed it.
    excess: Arc<OnceLock<String>>,
}

impl Watch {
    pub fn new(supervisor: Arc<dyn Supervisor>, child: &Child) -> io::Result<Watch> {
        let ((running, stopped), excess) = (channel(), Arc::new(OnceLock::new()));
        let (judge, found) = (Arc::clone(&supervisor), Arc::clone(&excess));
        let (id, pid) = (child.id(), Pid::from_child(child));
        let thread = std::thread::Builder::new().spawn(move || {
            while stopped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
                if let Err(why) = judge.check_usage(id) {
                    found.get_or_init(|| why);
                    let _ = kill_process(pid, Signal::KILL);
                }
            }
        })?;
        let (wait, inspected) = (Wait::ToStart(Duration::ZERO), Instant::now());
        Ok(Watch { supervisor, wait, inspected, guard: Some((running, thread)), excess })
    }

    pub fn begin_request(&mut self) {
        self.wait = Wait::ToAnswer(Duration::ZERO);
    }

    /// Ends the checks. Do so before the process is reaped, since its ID may then be reused.
    pub fn stop(&mut self) {
        if let Some((running, thread)) = self.guard.take() {
            drop(running);
            let _ = thread.join();
        }
    }

    /// Fails if the process was killed for what it used.
    pub fn verdict(&self) -> Result<(), RunError> {
        self.excess.get().map_or(Ok(()), |why| Err(RunError::Ended(why.clone())))
    }

    /// Consults the supervisor about the wait, if a tick has passed.
    pub fn poll(&mut self) -> Result<(), RunError> {
        let passed = self.inspected.elapsed();
        if passed < TICK {
            return Ok(());
        }
        self.inspected += passed;
        let (Wait::ToStart(waited) | Wait::ToAnswer(waited)) = &mut self.wait;
        *waited += passed.min(3 * TICK);
        self.supervisor.check_wait(self.wait).map_err(RunError::Ended)
    }
}
