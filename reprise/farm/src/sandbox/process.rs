//! The driver's side of the sandbox: starts launchers, and ends builds that exceed their limits.

use crate::sandbox::launcher::{ADDRESS_SPACE_BYTES, LAUNCH, PROBE};
use reprise_driver::runner::{Build, Supervisor, Wait};
use rustix::process::{Pid, Signal, kill_process};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Arc, mpsc};
use std::time::Duration;

/// A build has two: the simulation and its watchdog.
const THREADS_MAX: u64 = 2;
/// The CPU time that a build may use while it has no work, and more for each GiB that it has held,
/// which takes time to free.
const IDLE_CPU: Duration = Duration::from_secs(2);
const IDLE_CPU_A_GIB: Duration = Duration::from_secs(20);

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// The means to confine builds on this machine.
#[derive(Clone, Debug)]
pub struct Sandbox {
    launcher: PathBuf,
    timeouts: Timeouts,
    /// The kernel kills a build when the *thread* that started it ends, so one thread starts all.
    parent: mpsc::Sender<SpawnRequest>,
}

/// How long a build may keep its driver waiting.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// To say that it is ready.
    pub to_start: Duration,
    /// To finish one run.
    pub to_answer: Duration,
}

impl Default for Timeouts {
    fn default() -> Timeouts {
        Timeouts { to_start: Duration::from_secs(20), to_answer: Duration::from_secs(300) }
    }
}

/// Why this machine cannot confine a build.
#[derive(Debug, thiserror::Error)]
#[error(
    "this machine cannot confine a build, so none will be run: {0}. It needs Linux 4.14 or later \
     with seccomp filters allowed, and /proc"
)]
pub struct CannotConfine(String);

impl Sandbox {
    /// Checks that confinement works here. `launcher` is a program that calls
    /// [`launch_if_asked`](crate::sandbox::launch_if_asked), such as `/proc/self/exe`.
    pub fn new(launcher: impl Into<PathBuf>, timeouts: Timeouts) -> Result<Sandbox, CannotConfine> {
        let launcher = launcher.into();
        let probe = Command::new(&launcher).arg(PROBE).env_clear().output();
        let probe = probe.map_err(|error| CannotConfine(error.to_string()))?;
        if !probe.status.success() {
            let said = String::from_utf8_lossy(&probe.stderr);
            return Err(CannotConfine(format!("{} ({})", said.trim(), probe.status)));
        }
        let (parent, requests) = mpsc::channel::<SpawnRequest>();
        std::thread::spawn(move || {
            for (mut command, reply) in requests {
                let child = command.spawn();
                // It holds the child's end of the socket, which would hide the child's crash.
                drop(command);
                let _ = reply.send(child);
            }
        });
        Ok(Sandbox { launcher, timeouts, parent })
    }

    /// The same build, confined wherever it is run.
    pub fn confine(&self, build: &Build) -> Build {
        build.supervised_by(Arc::new(self.clone()))
    }
}

impl Supervisor for Sandbox {
    fn command(&self, executable: &Path) -> Command {
        let mut command = Command::new(&self.launcher);
        command.arg(LAUNCH).arg(std::process::id().to_string()).arg(executable);
        command
    }

    fn spawn(&self, command: Command) -> io::Result<Child> {
        let (reply, child) = mpsc::channel();
        self.parent.send((command, reply)).expect("the thread outlives its senders");
        child.recv().expect("every order is answered")
    }

    fn check_wait(&self, wait: Wait) -> Result<(), String> {
        let Timeouts { to_start, to_answer } = self.timeouts;
        match wait {
            Wait::ToStart(waited) if waited > to_start => {
                Err(format!("the build was not ready after {to_start:?}; is it a reprise build?"))
            }
            Wait::ToAnswer(waited) if waited > to_answer => {
                Err(format!("one run took over {to_answer:?}, which is all that a worker allows"))
            }
            _ => Ok(()),
        }
    }

    fn check_usage(&self, process: u32, idle_cpu: Duration) -> Result<(), String> {
        let Ok(status) = std::fs::read(format!("/proc/{process}/status")) else { return Ok(()) };
        // The build chooses its name, which may be any bytes. The kernel escapes a newline.
        let status = String::from_utf8_lossy(&status);
        let field = |name: &str| {
            status.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next())
        };
        let number = |name| field(name).and_then(|text| text.parse::<u64>().ok()).unwrap_or(0);
        if number("Threads:") > THREADS_MAX {
            return Err("the build started threads of its own, which a farm does not allow".into());
        }
        // Its pages, in memory or swapped out, and its page tables.
        if (number("VmRSS:") + number("VmSwap:") + number("VmPTE:")) << 10 > ADDRESS_SPACE_BYTES {
            return Err("the build used more memory than a farm allows".into());
        }
        if idle_cpu
            > IDLE_CPU + IDLE_CPU_A_GIB.mul_f64(number("VmHWM:") as f64 / f64::from(1 << 20))
        {
            return Err(
                "the build kept running after it had answered, which a farm does not allow".into(),
            );
        }
        // Once the first thread has ended, the status has no sizes. An honest process is then on its
        // way out, and killing it changes neither that nor its exit status.
        if let (Some("Z"), Some(pid)) = (field("State:"), Pid::from_raw(process.cast_signed())) {
            let _ = kill_process(pid, Signal::KILL);
        }
        Ok(())
    }
}
