//! Running a plan file by hand or under a debugger.

use crate::build::serve::THREAD_BYTES;
use crate::build::{Status, os_shim, sys, system_calls};
use crate::{Handler, OsCalls, OsShim, System, Watcher};
use reprise_host::Node;
use reprise_plan::Plan;
use std::path::Path;

pub fn run<S: System + 'static>(path: &Path, stop_at: Option<&str>) -> Status {
    let stop_at = stop_at.map(str::parse).transpose().map_err(|_| "EVENT must be a number")?;
    let text =
        std::fs::read_to_string(path).map_err(|error| format!("{}: {error}", path.display()))?;
    let mut stop =
        StopAt { event: stop_at, node_handle: <S::Node as Node>::handle as *const () as usize };
    let plan = Plan::from_json(&text)?;
    // A served run has the process's second thread, and some generators seed themselves from that.
    let thread = std::thread::Builder::new().name("simulation".into()).stack_size(THREAD_BYTES);
    let running = thread.spawn(move || {
        if S::OS_CALLS == OsCalls::Simulated {
            sys::find_generators();
            system_calls::trap_shimmed();
        }
        crate::run::<S>(&plan, &mut stop)
    })?;
    let outcome = running.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    println!("{}", serde_json::to_string(&outcome)?);
    Ok(outcome.violation.is_some().into())
}

struct StopAt {
    event: Option<u64>,
    node_handle: usize,
}

impl Watcher for StopAt {
    fn os_shim(&self) -> Option<&'static dyn OsShim> {
        os_shim::get()
    }

    fn entering(&mut self, handler: &Handler) {
        if self.event == Some(handler.number) {
            let Handler { number, at, actor, kind, label, .. } = handler;
            eprintln!("About to run event {number}, at {at} on {actor}: {kind:?} {label}");
            sys::reprise_stop(self.node_handle);
        }
    }
}
