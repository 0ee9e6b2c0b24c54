//! The hook through which a farm's sandbox starts and watches a build that is not trusted.

use super::RunError;
use rustix::process::{Pid, Signal, kill_process};
use std::fmt::Debug;
use std::io;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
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
    /// of its life, whether or not it has work. `idle_cpu` is the CPU time that it has lately used
    /// while it had none.
    fn check_usage(&self, process: u32, idle_cpu: Duration) -> Result<(), String>;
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
    /// How many requests it has had.
    requests: u64,
    /// That count while it has no work, and [`BUSY`] while it has.
    idle_after: Arc<AtomicU64>,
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
        let idle_after = Arc::new(AtomicU64::new(BUSY));
        let mut idle = IdleCpu { idle_after: Arc::clone(&idle_after), ..IdleCpu::default() };
        let thread = std::thread::Builder::new().spawn(move || {
            while stopped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
                if let Err(why) = judge.check_usage(id, idle.sample(id)) {
                    found.get_or_init(|| why);
                    let _ = kill_process(pid, Signal::KILL);
                }
            }
        })?;
        let (wait, inspected) = (Wait::ToStart(Duration::ZERO), Instant::now());
        Ok(Watch {
            supervisor,
            wait,
            inspected,
            requests: 0,
            idle_after,
            guard: Some((running, thread)),
            excess,
        })
    }

    pub fn begin_request(&mut self) {
        self.wait = Wait::ToAnswer(Duration::ZERO);
        self.requests += 1;
        self.idle_after.store(BUSY, Relaxed);
    }

    pub fn end_request(&mut self) {
        self.idle_after.store(self.requests, Relaxed);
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

const BUSY: u64 = u64::MAX;

/// The CPU time that a process has used in whole ticks for which it had no work, less a fiftieth of
/// each such tick, which is far more than its watchdog needs.
#[derive(Default)]
struct IdleCpu {
    idle_after: Arc<AtomicU64>,
    /// The count of requests and the CPU time at the last tick, if it was idle then.
    last: Option<(u64, Duration)>,
    used: Duration,
}

impl IdleCpu {
    fn sample(&mut self, process: u32) -> Duration {
        let requests = self.idle_after.load(Relaxed);
        let cpu = (requests != BUSY).then(|| cpu_time(process)).flatten();
        let now =
            cpu.filter(|_| self.idle_after.load(Relaxed) == requests).map(|it| (requests, it));
        if let (Some(last), Some(now)) = (std::mem::replace(&mut self.last, now), now)
            && last.0 == now.0
        {
            self.used = (self.used + now.1.saturating_sub(last.1)).saturating_sub(TICK / 50);
        }
        self.used
    }
}

/// Of all its threads. The kernel counts in hundredths of a second.
fn cpu_time(process: u32) -> Option<Duration> {
    let stat = std::fs::read(format!("/proc/{process}/stat")).ok()?;
    // Its name, in brackets, may be any bytes.
    let stat = String::from_utf8_lossy(&stat);
    let times = stat.rsplit(')').next()?.split_whitespace().skip(11).take(2);
    Some(Duration::from_millis(10 * times.map(|it| it.parse::<u64>().ok()).sum::<Option<u64>>()?))
}
