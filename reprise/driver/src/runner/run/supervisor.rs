//! The hook through which a farm's sandbox starts and watches a build that is not trusted.

use super::RunError;
use std::fmt::Debug;
use std::io;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How often a process that is waited for is looked at, and its supervisor consulted.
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

    /// Says why a process must be ended, if it must.
    fn inspect(&self, process: u32, wait: Wait) -> Result<(), String>;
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

/// Tracks how long one process has been waited for, and consults the supervisor.
#[derive(Debug)]
pub(super) struct Watch {
    supervisor: Arc<dyn Supervisor>,
    process: u32,
    wait: Wait,
    inspected: Instant,
}

impl Watch {
    pub fn new(supervisor: Arc<dyn Supervisor>, process: u32) -> Watch {
        Watch {
            supervisor,
            process,
            wait: Wait::ToStart(Duration::ZERO),
            inspected: Instant::now(),
        }
    }

    pub fn begin_request(&mut self) {
        self.wait = Wait::ToAnswer(Duration::ZERO);
    }

    /// Consults the supervisor, if a tick has passed.
    pub fn poll(&mut self) -> Result<(), RunError> {
        let passed = self.inspected.elapsed();
        if passed < TICK {
            return Ok(());
        }
        self.inspected += passed;
        let (Wait::ToStart(waited) | Wait::ToAnswer(waited)) = &mut self.wait;
        *waited += passed.min(3 * TICK);
        self.supervisor.inspect(self.process, self.wait).map_err(RunError::Ended)
    }
}
