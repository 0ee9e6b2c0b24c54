//! The driver's side of the sandbox: starts launchers, and ends builds that exceed their limits.

use crate::sandbox::launcher::{ADDRESS_SPACE_BYTES, LAUNCH, PROBE};
use reprise_driver::runner::{Build, Supervisor, Wait};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Arc, mpsc};
use std::time::Duration;

/// A build has two: the simulation and its watchdog.
const THREADS_MAX: u64 = 2;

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

    fn inspect(&self, process: u32, wait: Wait) -> Result<(), String> {
        let Timeouts { to_start, to_answer } = self.timeouts;
        match wait {
            _ if threads(process) > Some(THREADS_MAX) => {
                Err("the build started threads of its own, which a farm does not allow".into())
            }
            _ if memory_bytes(process) > Some(ADDRESS_SPACE_BYTES) => {
                Err("the build used more memory than a farm allows".into())
            }
            Wait::ToStart(waited) if waited > to_start => {
                Err(format!("the build was not ready after {to_start:?}; is it a reprise build?"))
            }
            Wait::ToAnswer(waited) if waited > to_answer => {
                Err(format!("one run took over {to_answer:?}, which is all that a worker allows"))
            }
            _ => Ok(()),
        }
    }
}

/// Its pages, in memory or swapped out, and its page tables.
fn memory_bytes(process: u32) -> Option<u64> {
    let status = std::fs::read(format!("/proc/{process}/status")).ok()?;
    let kibibytes = |line: &str| {
        let (name, value) = line.split_once(':')?;
        let counts = ["VmRSS", "VmSwap", "VmPTE"].contains(&name);
        value.trim().strip_suffix(" kB")?.parse::<u64>().ok().filter(|_| counts)
    };
    Some(String::from_utf8_lossy(&status).lines().filter_map(kibibytes).sum::<u64>() << 10)
}

fn threads(process: u32) -> Option<u64> {
    // The build chooses its name, which may be any bytes.
    let line = std::fs::read(format!("/proc/{process}/stat")).ok()?;
    let after_name = line.rsplit(|&byte| byte == b')').next()?;
    str::from_utf8(after_name).ok()?.split_whitespace().nth(17)?.parse().ok()
}
