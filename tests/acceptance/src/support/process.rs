//! Child processes, and waiting for things to happen.

use rustix::process::{Pid, WaitId, WaitIdOptions, kill_process, waitid};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

pub use rustix::process::Signal;

/// In seconds. Only a program that is stuck takes this long: no test judges speed.
pub const TIMEOUT: u64 = 400;
/// Replaces that for commands, in a test whose commands run a compiler.
pub static COMMAND_TIMEOUT: std::sync::OnceLock<u64> = std::sync::OnceLock::new();

/// A running program whose output goes to two files. It is killed when dropped.
pub struct Process {
    /// Its process ID.
    pub pid: u32,
    child: Mutex<Child>,
    logs: PathBuf,
}

impl Process {
    /// Appends standard output to `logs.out` and standard error to `logs.log`.
    pub fn start(command: &mut Command, logs: &Path) -> io::Result<Process> {
        let open = |kind| File::options().create(true).append(true).open(logs.with_extension(kind));
        let child =
            command.stdin(Stdio::null()).stdout(open("out")?).stderr(open("log")?).spawn()?;
        Ok(Process { pid: child.id(), child: child.into(), logs: logs.into() })
    }

    fn child(&self) -> MutexGuard<'_, Child> {
        self.child.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    fn read(&self, kind: &str) -> String {
        String::from_utf8_lossy(&fs::read(self.logs.with_extension(kind)).unwrap_or_default())
            .into()
    }

    /// Its standard output so far.
    pub fn stdout(&self) -> String {
        self.read("out")
    }

    /// Its standard error so far.
    pub fn stderr(&self) -> String {
        self.read("log")
    }

    /// How it ended, if it has.
    pub fn exit(&self) -> Option<ExitStatus> {
        self.child().try_wait().expect("it is our child")
    }

    /// Whether it has not ended.
    pub fn is_running(&self) -> bool {
        self.exit().is_none()
    }

    /// Does nothing if it has ended.
    pub fn signal(&self, signal: Signal) {
        if self.is_running() {
            send(self.pid, signal);
        }
    }

    /// Returns once every thread has stopped.
    pub fn pause(&self) -> io::Result<()> {
        if self.is_running() {
            send(self.pid, Signal::STOP);
            let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(&self.child())), until)?;
        }
        Ok(())
    }

    /// Returns once the process is gone.
    pub fn kill(&self) -> ExitStatus {
        self.signal(Signal::KILL);
        self.child().wait().expect("it is our child")
    }

    /// Its exit status, or -1 if a signal ended it. Panics if it runs for another `seconds`.
    #[track_caller]
    pub fn wait_within(&self, seconds: u64) -> i32 {
        let what = format!("the process that writes {} to end", self.logs.display());
        wait_for(&what, seconds, || self.exit()).code().unwrap_or(-1)
    }

    /// As `wait_within`, with the usual timeout.
    #[track_caller]
    pub fn wait(&self) -> i32 {
        self.wait_within(*COMMAND_TIMEOUT.get().unwrap_or(&TIMEOUT))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Signals a process that may already have ended.
pub fn send(pid: u32, signal: Signal) {
    let _ = kill_process(Pid::from_raw(pid as i32).expect("a process ID is positive"), signal);
}

/// Whether the process exists and is no zombie.
pub fn is_alive(pid: u32) -> bool {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").is_some_and(|(_, fields)| !fields.starts_with('Z'))
}

/// Its children, and then theirs. Any of them may end at any moment.
pub fn descendants(pid: u32) -> Vec<u32> {
    let mut children = Vec::new();
    for task in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
        let listed = fs::read_to_string(task.path().join("children")).unwrap_or_default();
        children.extend(listed.split_whitespace().flat_map(str::parse::<u32>));
    }
    let others: Vec<u32> = children.iter().flat_map(|&child| descendants(child)).collect();
    [children, others].concat()
}

/// Polls until `look` gives a value. Panics after `seconds`.
#[track_caller]
pub fn wait_for<T>(what: &str, seconds: u64, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed().as_secs() < seconds, "waited {seconds} s for {what}");
        std::thread::sleep((began.elapsed() / 4).min(Duration::from_millis(50)));
    }
}

/// Polls until the condition holds. Panics after `seconds`.
#[track_caller]
pub fn wait_until(what: &str, seconds: u64, mut condition: impl FnMut() -> bool) {
    wait_for(what, seconds, || condition().then_some(()));
}
