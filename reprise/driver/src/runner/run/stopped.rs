//! Kills a build's process that a signal has stopped for long, so that its run is made again. The
//! process's own watchdog cannot help, since it is stopped too.

use super::supervisor::TICK;
use rustix::process::{Pid, Signal, kill_process};
use std::sync::mpsc::{RecvTimeoutError, channel};

/// Five seconds. Ticks do not pass while the driver is stopped as well.
const TICKS_MAX: u32 = 50;

/// For how many ticks in a row a process has been stopped.
#[derive(Debug, Default)]
pub struct StoppedTicks(u32);

impl StoppedTicks {
    /// Called after each tick of waiting for a child.
    pub fn tick(&mut self, child: u32) {
        let is_stopped = status(child, "State:").is_some_and(|state| state == "T");
        self.0 = if is_stopped { self.0 + 1 } else { 0 };
        if let Some(child) = Pid::from_raw(child.cast_signed()).filter(|_| self.0 >= TICKS_MAX) {
            let _ = kill_process(child, Signal::KILL);
        }
    }
}

/// Watches the child that `spawn` makes. Spawning does not return until the child has begun its own
/// program, and the child can be stopped before that.
pub fn while_spawning<T>(spawn: impl FnOnce() -> T) -> T {
    let thread = std::fs::read_link("/proc/thread-self").unwrap_or_default();
    let newest_child = || {
        let children = std::fs::read_to_string(format!("/proc/{}/children", thread.display()));
        children.ok()?.split_whitespace().last()?.parse().ok()
    };
    std::thread::scope(|scope| {
        let (_spawning, spawned) = channel::<()>();
        let watch = move || {
            let mut ticks = StoppedTicks::default();
            while spawned.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
                newest_child().into_iter().for_each(|child| ticks.tick(child));
            }
        };
        // If no thread can be had, spawning may still work.
        let _ = std::thread::Builder::new().spawn_scoped(scope, watch);
        spawn()
    })
}

/// The first word of one field of what the kernel says about a process.
pub fn status(process: u32, field: &str) -> Option<String> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    Some(status.split_once(field)?.1.split_whitespace().next()?.into())
}

#[test]
fn a_child_that_is_stopped_while_its_parent_cannot_look_at_it_is_killed() {
    use std::os::unix::process::ExitStatusExt;
    let mut command = std::process::Command::new("sh");
    let status = while_spawning(|| command.args(["-c", "kill -STOP $$"]).status());
    assert_eq!(status.unwrap().signal(), Some(Signal::KILL.as_raw()));
}
